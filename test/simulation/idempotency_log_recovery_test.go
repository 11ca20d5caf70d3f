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
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// retryAfterLogRecovery destroys the two logs with the idempotency records and drop counts of batches that storage has.
func retryAfterLogRecovery(i simulator.Injector) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	replays := simulator.RuleChange{Injector: i, Index: 50, Attribute: verify.SubjectKey}
	erased := inspect.Subject{Key: verify.SubjectKey, Value: "rider-dropped-1-x"}
	erasureID := replays.FileErasure(erased)
	i.Sleep(10 * time.Second)
	droppedCount := replays.SendBatch(0, []inspect.Subject{erased})
	startSurvivor := collectors[0].HoldDown(simulator.StopKill)
	droppedCount += replays.SendBatch(1, []inspect.Subject{erased, erased})
	series.sendSpacedBatches()
	restorePower, removedDisks := i.RemoveDisks(collectors[1:])
	simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))()
	startSurvivor()
	restorePower()
	i.AttestDisks(description, collectors[1:], removedDisks)
	i.RecoverPartitions(2)
	series.checkRetries()
	series.checkRetriesAfterSlotMove()
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), seriesBatchCount)
	i.RetryUntilSuccess("the drop count", func(ctx context.Context, c *client.Client) error {
		var drops client.ErasureDrops
		err := c.DoJSON(ctx, http.MethodGet, "/api/v1/erasures/"+erasureID+"/drops", nil, &drops)
		if err == nil && (drops.DroppedRecordCount != 3 || droppedCount != 3) {
			i.Failf("%d records are counted as dropped and %d were rejected, expected 3", drops.DroppedRecordCount, droppedCount)
		}
		return err
	})
}

// retryOverwrittenBatchOfSeed recovers a log from a deposed leader. Its last batch was
// never committed, and storage has taken that offset from the other two logs.
func retryOverwrittenBatchOfSeed(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	description := i.WaitUntilRepaired()
	seed := i.FindMachine(description.Partitions[0].Leader)
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), seed)
	endIsolation := i.Isolate(seed)
	ctx, cancel := context.WithTimeout(i.Ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := (&batchSeries{Injector: i, entry: seed}).sendUntilDone(ctx, 0); err == nil {
		i.Failf("an isolated leader has acknowledged a batch")
	}
	startSeed := seed.HoldDown(simulator.StopKill)
	i.Sleep(20 * time.Second)
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){endIsolation, startSeed, restorePower})()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(2)
	newBatchSeries(i).sendNewBatches(1)
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), 1)
}

// retryAfterInterruptedSnapshot recovers a log from a follower that has copied the idempotency
// records of a snapshot, and could not write the files with FullPathPart in their paths.
func retryAfterInterruptedSnapshot(i simulator.Injector, fullPathPart string) {
	i.Sleep(8 * time.Second)
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	seed := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), i.FindMachine(description.Partitions[0].Leader))[0]
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), seed)
	startStorage, endIsolation := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage)), i.Isolate(seed)
	series.sendSpacedBatches()
	i.Sleep(25 * time.Second)
	restoreSpace := simulator.SetFault(seed, &seed.Faults.FullPathPart, fullPathPart)
	endIsolation()
	i.Sleep(8 * time.Second)
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){restoreSpace, seed.HoldDown(simulator.StopKill), startStorage, restorePower})()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(2)
	for number := range seriesBatchCount {
		series.sendBatch(number)
	}
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), seriesBatchCount)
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
func retryAfterSnapshotOfDeposedLeader(i simulator.Injector, fullPathPart string, fault seedFault) {
	const batchCount = 8
	i.Sleep(8 * time.Second)
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	seed := i.FindMachine(description.Partitions[0].Leader)
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), seed)
	startStorage, endIsolation := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage)), i.Isolate(seed)
	ctx, cancel := context.WithTimeout(i.Ctx, 500*time.Millisecond)
	defer cancel()
	var senders sync.WaitGroup
	for number := range batchCount {
		senders.Go(func() { _, _ = (&batchSeries{Injector: i, entry: seed}).sendUntilDone(ctx, batchCount+number) })
	}
	senders.Wait()
	series.sendNewBatches(batchCount + batchCount/2)
	i.Sleep(25 * time.Second)
	restoreSpace := simulator.SetFault(seed, &seed.Faults.FullPathPart, fullPathPart)
	endIsolation()
	i.Sleep(8 * time.Second)
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){restoreSpace, seed.HoldDown(simulator.StopKill), startStorage})()
	if fault != seedFaultRestart {
		restorePower()
	}
	i.AttestDisks(description, lost, removedDisks)
	if fault == seedFaultRestart {
		recoverAndRestartSeed(i, seed)
		restorePower()
	}
	i.RecoverPartitions(2)
	if fault == seedFaultKill {
		time.AfterFunc(20*time.Second, seed.HoldDown(simulator.StopKill))
	}
	for number := range 2 * batchCount {
		position := series.sendBatch(number).Position
		if other := slices.Index(series.positions, position); other >= 0 && other != number {
			i.Failf("batch %d gets the position %s, which the lost log has given batch %d", number, position, other)
		}
		if repeated := series.sendBatch(number).Position; repeated != position {
			i.Failf("batch %d gets the position %s, and then %s", number, position, repeated)
		}
	}
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), 2*batchCount)
}

// retryAfterLossOfAddedLog removes every log of an added partition. Partition 0 still has the idempotency records that it gave away.
func retryAfterLossOfAddedLog(i simulator.Injector) {
	series := newBatchSeries(i)
	series.sendNewBatches(10)
	i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	i.Sleep(10 * time.Second)
	i.WaitUntilRepaired()
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	restorePower := simulator.CutPower(collectors)
	for _, m := range collectors {
		removeFiles(i, m, datadir.Log+"/1-*")
	}
	restorePower()
	i.Sleep(5 * time.Second)
	i.RecoverPartitions(len(collectors))
	series.checkRetries()
}

// stopStorageAfterLogRecovery stops one storage node before either has a segment of the recovered log.
func stopStorageAfterLogRecovery(i simulator.Injector) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	series.sendNewBatches(1)
	i.Sleep(6 * time.Second)
	collectors, storage := i.ListMachinesWithRole(cluster.RoleCollector), i.ListMachinesWithRole(cluster.RoleStorage)
	// Without batches, both storage replicas reach the same offset.
	var reconnects []func()
	for _, m := range i.ListMachines() {
		reconnects = append(reconnects, i.BlockLink(simulator.ClientHostName, m.Name))
	}
	i.Sleep(8 * time.Second)
	restorePower, removedDisks := i.RemoveDisks(collectors[1:])
	simulator.CombineEnds(append(reconnects, restorePower))()
	i.AttestDisks(description, collectors[1:], removedDisks)
	reconnectStorage := i.BlockLink(storage[0].Name, collectors[0].Name)
	recoverFirstPartition(i)
	start := storage[1].HoldDown(simulator.StopKill)
	reconnectStorage()
	requireCount(i, newSeriesCount(), 1)
	start()
	i.RecoverPartitions(2)
}

// recoverFirstPartition recovers partition 0 without waiting for its repair.
func recoverFirstPartition(i simulator.Injector) {
	i.RetryUntilSuccess("the recovery", func(ctx context.Context, c *client.Client) error {
		_, err := i.RecoverPartition(ctx, c, 0)
		return err
	})
}

// recoverAndRestartSeed recovers partition 0, and restarts seed, whose table has no space from its next spill segment until then.
func recoverAndRestartSeed(i simulator.Injector, seed *simulator.Machine) {
	countSegments := func() (count int) {
		seed.StateMutex.Lock()
		defer seed.StateMutex.Unlock()
		// A missing directory has no segment.
		replicas, _ := seed.Disk.List(path.Join(simulator.DataDirectory, datadir.Log))
		for _, replica := range replicas {
			names, _ := seed.Disk.List(path.Join(simulator.DataDirectory, datadir.Log, replica, "spill"))
			count += len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") }))
		}
		return count
	}
	oldCount := countSegments()
	var recovery sync.WaitGroup
	recovery.Go(func() { recoverFirstPartition(i) })
	for deadline := time.Now().Add(30 * time.Second); countSegments() <= oldCount && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	restoreSpace := simulator.SetFault(seed, &seed.Faults.FullPathPart, simulator.GetDirectoryPath(datadir.Idempotency))
	i.Sleep(4 * time.Second)
	start := seed.HoldDown(simulator.StopKill)
	restoreSpace()
	start()
	recovery.Wait()
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"retry-after-the-loss-of-an-added-log":         retryAfterLossOfAddedLog,
		"stopped-storage-after-log-recovery":           stopStorageAfterLogRecovery,
		"retry-after-a-snapshot-without-its-spill":     func(i simulator.Injector) { retryAfterInterruptedSnapshot(i, "/spill/") },
		"retry-after-a-snapshot-without-its-log":       func(i simulator.Injector) { retryAfterInterruptedSnapshot(i, "/wal/") },
		"deposed-seed-without-the-spill-of-a-snapshot": func(i simulator.Injector) { retryAfterSnapshotOfDeposedLeader(i, "/spill/", seedFaultNone) },
		"deposed-seed-with-the-spill-of-a-snapshot":    func(i simulator.Injector) { retryAfterSnapshotOfDeposedLeader(i, "/wal/", seedFaultNone) },
		"killed-seed-without-the-spill-of-a-snapshot":  func(i simulator.Injector) { retryAfterSnapshotOfDeposedLeader(i, "/spill/", seedFaultKill) },
		"killed-seed-with-the-spill-of-a-snapshot":     func(i simulator.Injector) { retryAfterSnapshotOfDeposedLeader(i, "/wal/", seedFaultKill) },
		"restart-of-a-seed-before-its-table-write":     func(i simulator.Injector) { retryAfterSnapshotOfDeposedLeader(i, "/spill/", seedFaultRestart) },
		"retry-after-log-recovery":                     retryAfterLogRecovery,
		"retry-of-an-overwritten-batch-of-seed":        retryOverwrittenBatchOfSeed,
	} {
		scenarios[name] = simulator.Scenario{HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: run, Configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.Window, c.StandbyRate = time.Hour, 1
		}}
	}
}
