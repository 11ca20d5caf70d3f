package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// losePartitionsInRounds cuts the power of a source and of the other storage replicas of its partitions before its scan, among the erasures of the workload.
func losePartitionsInRounds(i simulator.Injector) {
	defer startWideRounds(i)()
	for range 3 {
		partitions := i.WaitUntilRepaired().Partitions
		waitForIdleRounds(i)
		requireRoundEvents(i, func() (end func()) {
			ctx, cancel := context.WithTimeout(i.Ctx, simulator.LivenessTimeout)
			defer cancel()
			sources, isReleased := make(chan *simulator.Machine, 1), make(chan struct{})
			defer close(isReleased)
			if !i.WaitForStep(ctx, &simulator.StepTrigger{Step: "regroup.scan", Machines: i.ListMachines(), Fire: func(m *simulator.Machine) <-chan struct{} {
				sources <- m
				return isReleased
			}}) {
				i.Failf("liveness: no node scans")
				return func() {}
			}
			source := <-sources
			return simulator.CutPower(slices.DeleteFunc(i.ListMachines(), func(m *simulator.Machine) bool {
				return !slices.ContainsFunc(partitions, func(partition client.Partition) bool {
					hasReplica := func(holder *simulator.Machine) bool {
						return slices.ContainsFunc(partition.Storage, func(replica client.Replica) bool { return i.FindMachine(replica.Node) == holder })
					}
					return hasReplica(source) && hasReplica(m)
				})
			}))
		}, "owners_omitted")
		i.Sleep(10 * time.Second)
	}
}

func init() {
	scenarios["lost-partitions-in-rounds"] = simulator.Scenario{
		Configure: configureLongWindow, ClientDuration: 3 * time.Minute, Run: losePartitionsInRounds, HasLargeClusterRounds: true, HasSmallTasks: true, HasDedicatedControllers: true,
	}
}
