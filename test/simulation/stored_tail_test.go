package simulation

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

// retryAfterLogRecovery destroys the two logs with the idempotency records and drop counts of batches that storage has.
func (i injector) retryAfterLogRecovery() {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	collectors := i.listMachinesWithRole(cluster.RoleCollector)
	replays := ruleChange{injector: i, index: 50, attribute: verify.SubjectKey}
	erased := inspect.Subject{Key: verify.SubjectKey, Value: "rider-dropped-1-x"}
	erasureID := replays.fileErasure(erased)
	i.sleep(10 * time.Second)
	droppedCount := replays.sendBatch(0, []inspect.Subject{erased})
	startSurvivor := collectors[0].holdDown(stopKill)
	droppedCount += replays.sendBatch(1, []inspect.Subject{erased, erased})
	series.sendSpacedBatches()
	restorePower, removedDisks := i.removeDisks(collectors[1:])
	cutPower(i.listMachinesWithRole(cluster.RoleStorage))()
	startSurvivor()
	restorePower()
	i.attestDisks(description, collectors[1:], removedDisks)
	i.recoverPartitions(2)
	series.checkRetries()
	series.checkRetriesAfterSlotMove()
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), seriesBatchCount)
	i.retryUntilSuccess("the drop count", func(ctx context.Context, c *client.Client) error {
		var drops client.ErasureDrops
		err := c.DoJSON(ctx, http.MethodGet, "/api/v1/erasures/"+erasureID+"/drops", nil, &drops)
		if err == nil && (drops.DroppedRecordCount != 3 || droppedCount != 3) {
			i.failf("%d records are counted as dropped and %d were rejected, expected 3", drops.DroppedRecordCount, droppedCount)
		}
		return err
	})
}

// retryOverwrittenBatchOfSeed recovers a log from a deposed leader. Its last batch was
// never committed, and storage has taken that offset from the other two logs.
func (i injector) retryOverwrittenBatchOfSeed() {
	i.sleep(8 * time.Second)
	description := i.waitUntilRepaired()
	seed := i.findMachine(description.Partitions[0].Leader)
	lost := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), seed)
	endIsolation := i.isolate(seed)
	ctx, cancel := context.WithTimeout(i.ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := (&batchSeries{injector: i, entry: seed}).sendUntilDone(ctx, 0); err == nil {
		i.failf("an isolated leader has acknowledged a batch")
	}
	startSeed := seed.holdDown(stopKill)
	i.sleep(20 * time.Second)
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){endIsolation, startSeed, restorePower})()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(2)
	i.newBatchSeries().sendNewBatches(1)
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), 1)
}

// retryAfterInterruptedSnapshot recovers a log from a follower that has copied the idempotency
// records of a snapshot, and could not write the files with fullPathPart in their paths.
func (i injector) retryAfterInterruptedSnapshot(fullPathPart string) {
	i.sleep(8 * time.Second)
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	seed := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), i.findMachine(description.Partitions[0].Leader))[0]
	lost := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), seed)
	startStorage, endIsolation := cutPower(i.listMachinesWithRole(cluster.RoleStorage)), i.isolate(seed)
	series.sendSpacedBatches()
	i.sleep(25 * time.Second)
	restoreSpace := setFault(seed, &seed.faults.fullPathPart, fullPathPart)
	endIsolation()
	i.sleep(8 * time.Second)
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){restoreSpace, seed.holdDown(stopKill), startStorage, restorePower})()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(2)
	for number := range seriesBatchCount {
		series.sendBatch(number)
	}
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

// seedFault is what happens to a seed between its recovery and the retries.
type seedFault int

const (
	// seedFaultNone lets the table of the seed answer the retries.
	seedFaultNone seedFault = iota
	// seedFaultKill makes a new replica answer them.
	seedFaultKill
	// seedFaultRestart restarts the seed after it has built its spill, and before it has written its table.
	seedFaultRestart
)

// retryAfterSnapshotOfDeposedLeader is retryAfterInterruptedSnapshot for a seed with uncommitted batches. Its
// successor has stored other batches at their offsets, and then the retries of half of them.
func (i injector) retryAfterSnapshotOfDeposedLeader(fullPathPart string, fault seedFault) {
	const batchCount = 8
	i.sleep(8 * time.Second)
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	seed := i.findMachine(description.Partitions[0].Leader)
	lost := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), seed)
	startStorage, endIsolation := cutPower(i.listMachinesWithRole(cluster.RoleStorage)), i.isolate(seed)
	ctx, cancel := context.WithTimeout(i.ctx, 500*time.Millisecond)
	defer cancel()
	var senders sync.WaitGroup
	for number := range batchCount {
		senders.Go(func() { _, _ = (&batchSeries{injector: i, entry: seed}).sendUntilDone(ctx, batchCount+number) })
	}
	senders.Wait()
	series.sendNewBatches(batchCount + batchCount/2)
	i.sleep(25 * time.Second)
	restoreSpace := setFault(seed, &seed.faults.fullPathPart, fullPathPart)
	endIsolation()
	i.sleep(8 * time.Second)
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){restoreSpace, seed.holdDown(stopKill), startStorage})()
	if fault != seedFaultRestart {
		restorePower()
	}
	i.attestDisks(description, lost, removedDisks)
	if fault == seedFaultRestart {
		i.recoverAndRestartSeed(seed)
		restorePower()
	}
	i.recoverPartitions(2)
	if fault == seedFaultKill {
		time.AfterFunc(20*time.Second, seed.holdDown(stopKill))
	}
	for number := range 2 * batchCount {
		series.sendBatch(number)
	}
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), 2*batchCount)
}

// retryAfterLossOfAddedLog removes every log of an added partition. Partition 0 still has the idempotency records that it gave away.
func (i injector) retryAfterLossOfAddedLog() {
	series := i.newBatchSeries()
	series.sendNewBatches(10)
	i.retryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	i.sleep(10 * time.Second)
	i.waitUntilRepaired()
	collectors := i.listMachinesWithRole(cluster.RoleCollector)
	restorePower := cutPower(collectors)
	for _, m := range collectors {
		i.removeFiles(m, datadir.Log+"/1-*")
	}
	restorePower()
	i.sleep(5 * time.Second)
	i.recoverPartitions(len(collectors))
	series.checkRetries()
}

// stopStorageAfterLogRecovery stops one storage node before either has a segment of the recovered log.
func (i injector) stopStorageAfterLogRecovery() {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	series.sendNewBatches(1)
	i.sleep(6 * time.Second)
	collectors, storage := i.listMachinesWithRole(cluster.RoleCollector), i.listMachinesWithRole(cluster.RoleStorage)
	// Without batches, both storage replicas reach the same offset.
	var reconnects []func()
	for _, m := range i.listMachines() {
		reconnects = append(reconnects, i.blockLink(clientHostName, m.name))
	}
	i.sleep(8 * time.Second)
	restorePower, removedDisks := i.removeDisks(collectors[1:])
	combineEnds(append(reconnects, restorePower))()
	i.attestDisks(description, collectors[1:], removedDisks)
	reconnectStorage := i.blockLink(storage[0].name, collectors[0].name)
	i.recoverFirstPartition()
	start := storage[1].holdDown(stopKill)
	reconnectStorage()
	i.requireCount(newSeriesCount(), 1)
	start()
	i.recoverPartitions(2)
}

// recoverFirstPartition recovers partition 0 without waiting for its repair.
func (i injector) recoverFirstPartition() {
	i.retryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		_, err := i.recoverPartition(ctx, c, 0)
		return err
	})
}

// recoverAndRestartSeed recovers partition 0, and restarts seed, whose table has no space from its next spill segment until then.
func (i injector) recoverAndRestartSeed(seed *machine) {
	countSegments := func() (count int) {
		seed.stateMutex.Lock()
		defer seed.stateMutex.Unlock()
		// A missing directory has no segment.
		replicas, _ := seed.disk.List(path.Join(dataDirectory, datadir.Log))
		for _, replica := range replicas {
			names, _ := seed.disk.List(path.Join(dataDirectory, datadir.Log, replica, "spill"))
			count += len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") }))
		}
		return count
	}
	oldCount := countSegments()
	var recovery sync.WaitGroup
	recovery.Go(i.recoverFirstPartition)
	for deadline := time.Now().Add(30 * time.Second); countSegments() <= oldCount && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	restoreSpace := setFault(seed, &seed.faults.fullPathPart, getDirectoryPath(datadir.Idempotency))
	i.sleep(4 * time.Second)
	start := seed.holdDown(stopKill)
	restoreSpace()
	start()
	recovery.Wait()
}

func init() {
	for name, run := range map[string]func(injector){
		"retry-after-the-loss-of-an-added-log":         injector.retryAfterLossOfAddedLog,
		"stopped-storage-after-log-recovery":           injector.stopStorageAfterLogRecovery,
		"retry-after-a-snapshot-without-its-spill":     func(i injector) { i.retryAfterInterruptedSnapshot("/spill/") },
		"retry-after-a-snapshot-without-its-log":       func(i injector) { i.retryAfterInterruptedSnapshot("/wal/") },
		"deposed-seed-without-the-spill-of-a-snapshot": func(i injector) { i.retryAfterSnapshotOfDeposedLeader("/spill/", seedFaultNone) },
		"deposed-seed-with-the-spill-of-a-snapshot":    func(i injector) { i.retryAfterSnapshotOfDeposedLeader("/wal/", seedFaultNone) },
		"killed-seed-without-the-spill-of-a-snapshot":  func(i injector) { i.retryAfterSnapshotOfDeposedLeader("/spill/", seedFaultKill) },
		"killed-seed-with-the-spill-of-a-snapshot":     func(i injector) { i.retryAfterSnapshotOfDeposedLeader("/wal/", seedFaultKill) },
		"restart-of-a-seed-before-its-table-write":     func(i injector) { i.retryAfterSnapshotOfDeposedLeader("/spill/", seedFaultRestart) },
		"retry-after-log-recovery":                     injector.retryAfterLogRecovery,
		"retry-of-an-overwritten-batch-of-seed":        injector.retryOverwrittenBatchOfSeed,
	} {
		scenarios[name] = scenario{hasDedicatedControllers: true, hasDedicatedCollectors: true, run: run, configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.Window, c.StandbyRate = time.Hour, 1
		}}
	}
}
