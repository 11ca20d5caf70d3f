package simulation

import (
	"path"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/roles/partition"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// seriesBatchCount is the number of batches that sendSpacedBatches sends.
const seriesBatchCount = 3

// sendSpacedBatches sends batches that get separate segments, and waits until the logs have dropped them.
func (b *batchSeries) sendSpacedBatches() {
	for range seriesBatchCount {
		b.sendNewBatches(1)
		b.sleep(2 * time.Second)
	}
	b.sleep(20 * time.Second)
}

func (i injector) newBatchSeries() *batchSeries {
	return &batchSeries{injector: i, entry: i.listMachines()[0]}
}

// removeLogFiles restarts targets without the log files of their replicas, and with their spills.
func (i injector) removeLogFiles(targets []*machine) {
	defer cutPower(targets)()
	for _, target := range targets {
		segments := i.listSegmentPaths(target, datadir.Log)
		if len(segments) == 0 {
			i.failf("the spill of %s is empty", target.name)
			return
		}
		i.removedLogStarts = append(i.removedLogStarts, i.readPartitionLog(target).Snapshot.GetMetadata().GetIndex())
		i.removeFiles(target, strings.TrimPrefix(path.Dir(path.Dir(segments[0])), dataDirectory+"/")+"/"+partition.LogDirectoryName)
	}
}

// recoverFromSpills damages the logs while only their spills hold batches. The first survivorCount collectors miss those, and stay intact.
func (i injector) recoverFromSpills(survivorCount int) {
	i.waitUntilRepaired()
	collectors := i.listMachinesWithRole(cluster.RoleCollector)
	restorePower := cutPower(append(i.listMachinesWithRole(cluster.RoleStorage), collectors[:survivorCount]...))
	series := i.newBatchSeries()
	series.sendSpacedBatches()
	i.removeLogFiles(collectors[survivorCount:])
	restorePower()
	i.recoverPartitions(len(collectors))
	i.requireCount(newSeriesCount(), seriesBatchCount)
	if survivorCount > 0 {
		series.checkRetries()
	}
}

// recoverFromSpillsAfterGap also destroys both storage disks, which hold the batches before those of the spills.
func (i injector) recoverFromSpillsAfterGap() {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	series.sendSpacedBatches()
	storage := i.listMachinesWithRole(cluster.RoleStorage)
	restorePower, removedDisks := i.removeDisks(storage)
	series.sendSpacedBatches()
	i.removeLogFiles(i.listMachinesWithRole(cluster.RoleCollector))
	restorePower()
	i.attestDisks(description, storage, removedDisks)
	i.recoverPartitions(len(storage))
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

// recoverFromQuarantinedStorage destroys one storage disk, and restores a snapshot of the other that has every batch.
func (i injector) recoverFromQuarantinedStorage() {
	i.waitUntilRepaired()
	i.newBatchSeries().sendSpacedBatches()
	description := i.waitUntilRepaired()
	replicas := description.Partitions[0].Storage
	restored, lost := i.findMachine(replicas[0].Node), []*machine{i.findMachine(replicas[1].Node)}
	var snapshot *simdisk.Disk
	restored.update(func() { snapshot = restored.disk.CrashClone(100, 0) })
	i.sleep(20 * time.Second)
	start := restored.holdDown(stopKill)
	restorePower, removedDisks := i.removeDisks(lost)
	i.noteCorruption(restored)
	restored.update(func() { restored.disk = snapshot })
	start()
	restorePower()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(2)
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

// retryLostBatches repeats batches whose idempotency records have survived the loss of both storage disks.
func (i injector) retryLostBatches() {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	series.sendSpacedBatches()
	i.replaceDisks(description, i.listMachinesWithRole(cluster.RoleStorage))
	i.recoverPartitions(2)
	i.requireCount(newSeriesCount(), 0)
	retries := i.newBatchSeries()
	retries.sendNewBatches(seriesBatchCount)
	retries.checkRetries()
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

func init() {
	addScenario := func(name string, regroupInterval time.Duration, run func(injector)) {
		scenarios[name] = scenario{hasDedicatedControllers: true, hasDedicatedCollectors: true, run: run, configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.CutInterval, c.Window, c.RegroupInterval = 1, time.Second, time.Hour, regroupInterval
			c.SpillQuota, c.RepairDelay = config.Default().SpillQuota, config.Default().RepairDelay
		}}
	}
	addScenario("spills-of-damaged-logs", time.Second, func(i injector) { i.recoverFromSpills(0) })
	addScenario("spills-of-damaged-logs-beside-a-seed", time.Second, func(i injector) { i.recoverFromSpills(1) })
	addScenario("spills-of-damaged-logs-after-a-gap", 0, injector.recoverFromSpillsAfterGap)
	addScenario("quarantined-last-storage-replica", 0, func(i injector) {
		i.addMachine([]cluster.Role{cluster.RoleStorage})
		i.recoverFromQuarantinedStorage()
	})
	addScenario("retry-of-a-lost-batch", 0, injector.retryLostBatches)
	addScenario("retry-of-a-lost-regrouped-batch", time.Second, injector.retryLostBatches)
}
