package simulation

import (
	"log/slog"
	"path"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// rollBackUnnoticed is rollBackOneWrite for a log whose witnesses are down.
func rollBackUnnoticed(i simulator.Injector, leader *simulator.Machine, write func()) (startLeader func()) {
	copiedAt := time.Now()
	start := rollBackOneWrite(i, i.ListMachinesWithRole(cluster.RoleCollector), leader, write)
	i.Rollback = simulator.UnnoticedRollback{Leader: leader, CopiedAt: copiedAt, StoppedAt: time.Now(), CommittedThrough: readPartitionLog(i, leader).State.Commit}
	return func() {
		i.Rollback.StartedAt = time.Now()
		start()
	}
}

// readPartitionLog returns the only partition log of the stopped target.
func readPartitionLog(i simulator.Injector, target *simulator.Machine) (content wal.Content) {
	var disk *simdisk.Disk
	target.Update(func() { disk = target.Disk.CrashClone(100, 0) })
	names, err := disk.List(path.Join(simulator.DataDirectory, datadir.Log))
	if err != nil || len(names) != 1 {
		i.Failf("%s has the log replicas %v, expected one: %v", target.Name, names, err)
		return content
	}
	log, content, err := wal.Open(platform.Env{FS: disk, Logger: slog.New(slog.DiscardHandler)}, path.Join(simulator.DataDirectory, datadir.Log, names[0], partition.LogDirectoryName), wal.Options{})
	if err != nil {
		i.Failf("open the log of %s: %v", target.Name, err)
		return content
	}
	defer log.Close()
	return content
}

// recoverFromRolledBackLogs restores snapshots of restoredCount collectors, and destroys the disks of the others.
// Only the spills and logs of those snapshots hold the batches. Their witnesses quarantine the nodes.
func recoverFromRolledBackLogs(i simulator.Injector, restoredCount int) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	restored, lost := collectors[:restoredCount], collectors[restoredCount:]
	startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	series.sendSpacedBatches()
	series.sendNewBatches(1)
	i.Sleep(100 * time.Millisecond)
	snapshots := map[*simulator.Machine]*simdisk.Disk{}
	for _, m := range restored {
		m.Update(func() { snapshots[m] = m.Disk.CrashClone(100, 0) })
	}
	i.Sleep(5 * time.Second)
	startRestored := simulator.CutPower(restored)
	startLost, removedDisks := i.RemoveDisks(lost)
	for m, snapshot := range snapshots {
		i.MarkDestroyed(i.SwapDisk(m, snapshot, true))
	}
	simulator.CombineEnds([]func(){startRestored, startLost, startStorage})()
	i.AttestDisks(description, lost, removedDisks)
	i.Sleep(5 * time.Second)
	i.RecoverPartitions(len(collectors))
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), seriesBatchCount+1)
	series.checkRetries()
}

// retryBatchesAfterSnapshot recovers a log from a snapshot that precedes batches which all three logs had.
func retryBatchesAfterSnapshot(i simulator.Injector) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	i.Sleep(5 * time.Second)
	var snapshot *simdisk.Disk
	collectors[0].Update(func() { snapshot = collectors[0].Disk.CrashClone(100, 0) })
	// Each restart ends a file of outcomes.
	for range 3 {
		series.sendNewBatches(seriesBatchCount)
		i.Sleep(6 * time.Second)
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))()
	}
	i.Sleep(6 * time.Second)
	startRestored := simulator.CutPower(collectors[:1])
	startLost, removedDisks := i.RemoveDisks(collectors[1:])
	i.MarkDestroyed(i.SwapDisk(collectors[0], snapshot, true))
	simulator.CombineEnds([]func(){startRestored, startLost})()
	i.AttestDisks(description, collectors[1:], removedDisks)
	i.RecoverPartitions(len(collectors))
	series.checkRetries()
}

func init() {
	scenarios["retry-after-the-snapshot-of-a-seed"] = simulator.Scenario{Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: retryBatchesAfterSnapshot}
	for name, restoredCount := range map[string]int{"quarantined-last-log": 1, "quarantined-logs": 3} {
		scenarios[name] = simulator.Scenario{
			Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true,
			Run: func(i simulator.Injector) { recoverFromRolledBackLogs(i, restoredCount) },
		}
	}
}
