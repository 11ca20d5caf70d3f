package simulation

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// lostStorageCase destroys both storage disks while only the log files of collectors have another copy of a batch.
type lostStorageCase struct {
	// isHolderStopped leaves that copy to one follower, which stops before storage takes the batch.
	isHolderStopped bool
	// isRestarted restarts every collector after it has truncated its log.
	isRestarted bool
	// isErased files the erasure of the subject of the batch before the recovery.
	isErased bool
	// erasesOtherBatch files the erasure of a subject that only a second batch of the same log files names.
	erasesOtherBatch bool
	// restartsControllers restarts every controller before the recovery, so that they have to find the storage nodes down again.
	restartsControllers bool
	// hasStaleLeader delays the cluster map with the recovery on its way to the partition leader.
	hasStaleLeader bool
}

func (c lostStorageCase) run(i simulator.Injector) {
	i.Sleep(20 * time.Second)
	description, storage := i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleStorage)
	leader, follower := findLogMachines(i)
	// The next truncation is then a whole interval away.
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(15 * time.Second)
	if err := sendAttempt(i, leader, attemptEventName, time.Minute); err != nil {
		i.Failf("the batch fails: %v", err)
	}
	if c.erasesOtherBatch {
		sendResentSubjects(i, leader, "other", [16]byte{1, 2, 3}, 0)
	}
	startHolder := func() {}
	if i.Sleep(300 * time.Millisecond); c.isHolderStopped {
		startHolder = follower.HoldDown(simulator.StopKill)
		i.Sleep(25 * time.Second)
	}
	for i.Ctx.Err() == nil && slices.ContainsFunc(storage, func(m *simulator.Machine) bool { return !hasText(i, m, datadir.Storage, attemptEventName) }) {
		i.Sleep(100 * time.Millisecond)
	}
	i.Sleep(time.Second)
	restorePower, removedDisks := i.RemoveDisks(storage)
	simulator.CombineEnds([]func(){restorePower, startHolder})()
	if i.Sleep(30 * time.Second); c.isRestarted {
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleCollector))()
	}
	if c.restartsControllers {
		i.Sleep(10 * time.Second)
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
		i.Sleep(15 * time.Second)
	}
	expectedCount := int64(1)
	if c.isErased {
		simulator.RuleChange{Injector: i}.FileErasure(attemptSubject)
		expectedCount = 0
	}
	if c.erasesOtherBatch {
		simulator.RuleChange{Injector: i}.FileErasure(getResentSubject(0))
		i.RecordErasureRequest(getResentSubject(0).Value)
		i.Sleep(10 * time.Second)
	}
	i.AttestDisks(description, storage, removedDisks)
	if c.hasStaleLeader {
		i.Sleep(3 * time.Second)
		for _, controller := range i.ListMachinesWithRole(cluster.RoleController) {
			time.AfterFunc(3*time.Second, i.BlockLink(controller.Name, leader.Name))
		}
	}
	i.RecoverPartitions(len(storage))
	i.Sleep(10 * time.Second)
	requireCount(i, newEventCount(attemptEventName), expectedCount)
	if err := sendAttempt(i, leader, attemptEventName, time.Minute); err != nil {
		i.Failf("the retry fails: %v", err)
	}
	i.Sleep(6 * time.Second)
	requireCount(i, newEventCount(attemptEventName), expectedCount)
}

func init() {
	for name, lost := range map[string]lostStorageCase{
		"lost-storage-beside-running-logs":    {},
		"lost-storage-beside-a-stopped-log":   {isHolderStopped: true},
		"lost-storage-beside-a-restarted-log": {isHolderStopped: true, isRestarted: true},
		"lost-storage-beside-an-erased-log":   {isHolderStopped: true, isErased: true},
		"lost-storage-beside-a-stale-leader":  {isHolderStopped: true, hasStaleLeader: true},

		"lost-storage-beside-restarted-controllers": {isHolderStopped: true, restartsControllers: true},
		"lost-storage-beside-another-erased-batch":  {isHolderStopped: true, erasesOtherBatch: true},
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: lost.run,
			Configure: func(c *config.Config) { configureOnePartition(c); c.RegroupInterval = 0 },
		}
	}
}
