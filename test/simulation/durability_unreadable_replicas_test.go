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
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// seriesBatchCount is the number of batches that sendSpacedBatches sends.
const seriesBatchCount = 3

// sendSpacedBatches sends batches that get separate segments, and waits until the logs have dropped them.
func (b *batchSeries) sendSpacedBatches() {
	for range seriesBatchCount {
		b.sendNewBatches(1)
		b.Sleep(2 * time.Second)
	}
	b.Sleep(20 * time.Second)
}

func newBatchSeries(i simulator.Injector) *batchSeries {
	return &batchSeries{Injector: i, entry: i.ListMachines()[0]}
}

// removeLogFiles restarts targets without the log files of their replicas, and with their spills.
func removeLogFiles(i simulator.Injector, targets []*simulator.Machine) {
	defer simulator.CutPower(targets)()
	for _, target := range targets {
		segments := i.ListSegmentPaths(target, datadir.Log)
		if len(segments) == 0 {
			i.Failf("the spill of %s is empty", target.Name)
			return
		}
		i.RemovedLogStarts = append(i.RemovedLogStarts, readPartitionLog(i, target).Snapshot.GetMetadata().GetIndex())
		removeFiles(i, target, strings.TrimPrefix(path.Dir(path.Dir(segments[0])), simulator.DataDirectory+"/")+"/"+partition.LogDirectoryName)
	}
}

// recoverFromSpills damages the logs while only their spills hold batches. The first survivorCount collectors miss those, and stay intact.
func recoverFromSpills(i simulator.Injector, survivorCount int) {
	i.WaitUntilRepaired()
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	restorePower := simulator.CutPower(append(i.ListMachinesWithRole(cluster.RoleStorage), collectors[:survivorCount]...))
	series := newBatchSeries(i)
	series.sendSpacedBatches()
	removeLogFiles(i, collectors[survivorCount:])
	restorePower()
	i.RecoverPartitions(len(collectors))
	requireCount(i, newSeriesCount(), seriesBatchCount)
	if survivorCount > 0 {
		series.checkRetries()
	}
}

// recoverFromSpillsAfterGap also destroys both storage disks, which hold the batches before those of the spills.
func recoverFromSpillsAfterGap(i simulator.Injector) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	series.sendSpacedBatches()
	storage := i.ListMachinesWithRole(cluster.RoleStorage)
	restorePower, removedDisks := i.RemoveDisks(storage)
	series.sendSpacedBatches()
	removeLogFiles(i, i.ListMachinesWithRole(cluster.RoleCollector))
	restorePower()
	i.AttestDisks(description, storage, removedDisks)
	i.RecoverPartitions(len(storage))
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

// recoverFromQuarantinedStorage destroys one storage disk, and restores a snapshot of the other that has every batch.
func recoverFromQuarantinedStorage(i simulator.Injector) {
	i.WaitUntilRepaired()
	newBatchSeries(i).sendSpacedBatches()
	description := i.WaitUntilRepaired()
	replicas := description.Partitions[0].Storage
	restored, lost := i.FindMachine(replicas[0].Node), []*simulator.Machine{i.FindMachine(replicas[1].Node)}
	var snapshot *simdisk.Disk
	restored.Update(func() { snapshot = restored.Disk.CrashClone(100, 0) })
	i.Sleep(20 * time.Second)
	start := restored.HoldDown(simulator.StopKill)
	restorePower, removedDisks := i.RemoveDisks(lost)
	i.RecordCorruption(restored)
	restored.Update(func() { restored.Disk = snapshot })
	start()
	restorePower()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(2)
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

// retryLostBatches repeats batches whose idempotency records have survived the loss of both storage disks.
func retryLostBatches(i simulator.Injector) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	series.sendSpacedBatches()
	i.ReplaceDisks(description, i.ListMachinesWithRole(cluster.RoleStorage))
	i.RecoverPartitions(2)
	requireCount(i, newSeriesCount(), 0)
	retries := newBatchSeries(i)
	retries.sendNewBatches(seriesBatchCount)
	retries.checkRetries()
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

func init() {
	addScenario := func(name string, regroupInterval time.Duration, run func(simulator.Injector)) {
		scenarios[name] = simulator.Scenario{HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: run, Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.CutInterval, c.Window, c.RegroupInterval = 1, time.Second, time.Hour, regroupInterval
			c.SpillQuota, c.RepairDelay = config.Default().SpillQuota, config.Default().RepairDelay
		}}
	}
	addScenario("spills-of-damaged-logs", time.Second, func(i simulator.Injector) { recoverFromSpills(i, 0) })
	addScenario("spills-of-damaged-logs-beside-a-seed", time.Second, func(i simulator.Injector) { recoverFromSpills(i, 1) })
	addScenario("spills-of-damaged-logs-after-a-gap", 0, recoverFromSpillsAfterGap)
	addScenario("quarantined-last-storage-replica", 0, func(i simulator.Injector) {
		i.AddMachine([]cluster.Role{cluster.RoleStorage})
		recoverFromQuarantinedStorage(i)
	})
	addScenario("retry-of-a-lost-batch", 0, retryLostBatches)
	addScenario("retry-of-a-lost-regrouped-batch", time.Second, retryLostBatches)
}
