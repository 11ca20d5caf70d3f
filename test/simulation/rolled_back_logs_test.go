package simulation

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// recoverFromRolledBackLogs restores snapshots of restoredCount collectors, and destroys the disks of the others.
// Only the spills and logs of those snapshots hold the batches. Their witnesses quarantine the nodes.
func (i injector) recoverFromRolledBackLogs(restoredCount int) {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	collectors := i.listMachinesWithRole(cluster.RoleCollector)
	restored, lost := collectors[:restoredCount], collectors[restoredCount:]
	startStorage := cutPower(i.listMachinesWithRole(cluster.RoleStorage))
	series.sendSpacedBatches()
	series.sendNewBatches(1)
	i.sleep(100 * time.Millisecond)
	snapshots := map[*machine]*simdisk.Disk{}
	for _, m := range restored {
		m.update(func() { snapshots[m] = m.disk.CrashClone(100, 0) })
	}
	i.sleep(5 * time.Second)
	startRestored := cutPower(restored)
	startLost, removedDisks := i.removeDisks(lost)
	for m, snapshot := range snapshots {
		i.markDestroyed(i.swapDisk(m, snapshot, true))
	}
	combineEnds([]func(){startRestored, startLost, startStorage})()
	i.attestDisks(description, lost, removedDisks)
	i.sleep(5 * time.Second)
	i.recoverPartitions(len(collectors))
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), seriesBatchCount+1)
	series.checkRetries()
}

// retryBatchesAfterSnapshot recovers a log from a snapshot that precedes batches which all three logs had.
func (i injector) retryBatchesAfterSnapshot() {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	collectors := i.listMachinesWithRole(cluster.RoleCollector)
	i.sleep(5 * time.Second)
	var snapshot *simdisk.Disk
	collectors[0].update(func() { snapshot = collectors[0].disk.CrashClone(100, 0) })
	// Each restart ends a file of outcomes.
	for range 3 {
		series.sendNewBatches(seriesBatchCount)
		i.sleep(6 * time.Second)
		cutPower(i.listMachinesWithRole(cluster.RoleStorage))()
	}
	i.sleep(6 * time.Second)
	startRestored := cutPower(collectors[:1])
	startLost, removedDisks := i.removeDisks(collectors[1:])
	i.markDestroyed(i.swapDisk(collectors[0], snapshot, true))
	combineEnds([]func(){startRestored, startLost})()
	i.attestDisks(description, collectors[1:], removedDisks)
	i.recoverPartitions(len(collectors))
	series.checkRetries()
}

func init() {
	scenarios["retry-after-the-snapshot-of-a-seed"] = scenario{configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.retryBatchesAfterSnapshot}
	for name, restoredCount := range map[string]int{"quarantined-last-log": 1, "quarantined-logs": 3} {
		scenarios[name] = scenario{
			configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true,
			run: func(i injector) { i.recoverFromRolledBackLogs(restoredCount) },
		}
	}
}
