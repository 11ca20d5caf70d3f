package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// These scenarios have the faults of slow-flushes and slow-and-lost-tasks at any moment of overlapping rounds.
// Which event such a fault causes depends on that moment, so they require that rounds commit in spite of it.

// commitTimeout is less than the timeout of a round.
const commitTimeout = 45 * time.Second

// requireCommits calls inject, and fails unless two rounds commit before the call of its result. The first may precede the fault.
func requireCommits(i simulator.Injector, fault string, inject func() (end func())) {
	defer inject()()
	ctx, cancel := context.WithTimeout(i.Ctx, commitTimeout)
	defer cancel()
	// CountSteps counts the start and the end of a step.
	for before := i.CountSteps(simulator.CommitStep); i.CountSteps(simulator.CommitStep) < before+4 && i.Ctx.Err() == nil; i.Sleep(500 * time.Millisecond) {
		if ctx.Err() != nil {
			i.Failf("liveness: fewer than 2 rounds commit after %s", fault)
		}
	}
}

// holdFlushesAtRandomTimes requires that rounds take a batch which a flush has followed, but which only becomes due during a hold.
// A round may get that batch without omitting later rows, so the holds continue until one has caused the event flush_limited.
func holdFlushesAtRandomTimes(i simulator.Injector) {
	const minHoldCount, maxHoldCount = 3, 10
	defer startSteadySender(i)()
	hasLimitedRound := false
	for index := uint64(0); index < minHoldCount || !hasLimitedRound; index++ {
		if index == maxHoldCount {
			i.Failf("none of %d holds of a flush has caused the event flush_limited", maxHoldCount)
		}
		i.Sleep(simulator.DrawDuration(i.Random, 2*i.Config.RegroupInterval, 3*i.Config.RegroupInterval))
		batch := deliverLogsWithID(i, "", []record.Row{{Signal: record.Logs, Time: 1 + index}})
		var partition int
		var offset uint64
		if _, err := fmt.Sscanf(batch.Position, "%d:%d", &partition, &offset); err != nil {
			i.Failf("parse position %q: %v", batch.Position, err)
		}
		i.Sleep(i.Config.RegroupDelay * 3 / 4)
		release, heldAt := i.HoldStep("partition.flush"), time.Now()
		limitedCount := i.CountRoundEvents()["flush_limited"]
		i.WaitForCluster("the round of position "+batch.Position, func(description *client.Cluster) bool {
			if time.Since(heldAt) > commitTimeout {
				i.Failf("liveness: no round has taken position %s within %v of the hold of a flush", batch.Position, commitTimeout)
			}
			return description.Partitions[partition].RegroupedThrough >= offset
		})
		if !hasLimitedRound {
			i.Sleep(2 * i.Config.RegroupInterval)
			hasLimitedRound = i.CountRoundEvents()["flush_limited"] > limitedCount
		}
		release()
	}
}

// loseTasksOfOverlappingRounds waits neither for the moves of replicas nor for a pause between rounds, and its nodes return after 4 s.
func loseTasksOfOverlappingRounds(i simulator.Injector) {
	defer startWideRounds(i)()
	requireCommits(i, "a hold of a build", func() func() { return i.HoldStep("regroup.build") })
	// Only its own node can end these tasks. The watchdog of a stalled disk ends a real one, but not a hold.
	for _, step := range []string{"regroup.split", "regroup.scan"} {
		requireCommits(i, "a delay of "+step, func() func() {
			time.AfterFunc(8*time.Second, i.HoldStep(step))
			return func() {}
		})
	}
	const kill, powerLoss = 0, 16
	for _, step := range []string{"regroup.traces", "regroup.split", "regroup.build", "regroup.collect"} {
		requireCommits(i, "a stop in "+step, func() func() {
			ctx, cancel := context.WithTimeout(i.Ctx, simulator.LivenessTimeout)
			defer cancel()
			if !i.InjectStepFault(ctx, step, simulator.Pick(i.Random, kill, powerLoss), 4*time.Second) {
				i.Failf("liveness: no node reaches the step %s", step)
			}
			return func() {}
		})
	}
	if i.CountRoundEvents()["overlap"] == 0 {
		i.Failf("no round has overlapped with its predecessor")
	}
}

func init() {
	scenarios["slow-flushes-of-overlapping-rounds"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			configureLongWindow(c)
			c.RegroupDelay = c.RegroupInterval
		},
		ClientDuration: 3 * time.Minute, Run: holdFlushesAtRandomTimes, HasLargeClusterRounds: true,
	}
	scenarios["lost-tasks-of-overlapping-rounds"] = simulator.Scenario{
		Configure: configureLongWindow, ClientDuration: 10 * time.Minute, Run: loseTasksOfOverlappingRounds, HasLargeClusterRounds: true, HasSmallTasks: true, HasDedicatedControllers: true,
	}
}
