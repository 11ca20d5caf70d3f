package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// These scenarios start with two partitions. Partition 0 is the owner of the diverted batches, and partition 1 their target.

const divertedSeriesCount = 24

func isOwnedByFirstPartition(number int) bool {
	return cluster.HashIngestID(fmt.Sprint(seriesEventName, number)) < cluster.SlotCount/2
}

// findLeaders returns the leaders of the two partitions, once they differ.
func findLeaders(i simulator.Injector) (owner, target *simulator.Machine) {
	i.RetryUntilSuccess("different leaders", func(context.Context, *client.Client) error {
		partitions := i.WaitUntilRepaired().Partitions
		if owner, target = i.FindMachine(partitions[0].Leader), i.FindMachine(partitions[1].Leader); owner == target {
			return fmt.Errorf("%s leads both partitions", owner.Name)
		}
		return nil
	})
	return owner, target
}

// sendDivertedBatches returns a series that the leader target has received, and that partition 1 has stored as a whole.
func sendDivertedBatches(i simulator.Injector, owner, target *simulator.Machine) *batchSeries {
	defer owner.Congest(simulator.DivertingDelay)()
	series := &batchSeries{Injector: i, entry: target}
	series.sendNewBatches(divertedSeriesCount)
	if slices.ContainsFunc(series.positions, func(position string) bool { return !strings.HasPrefix(position, "1:") }) {
		i.Failf("the batches have the positions %v, expected all in partition 1", series.positions)
	}
	series.entry = i.ListMachines()[0]
	return series
}

// checkConflicts requires a 409 for another payload with each ID of b, be it valid or not.
func (b *batchSeries) checkConflicts() {
	for number := range b.positions {
		b.RetryUntilSuccess("a conflict", func(ctx context.Context, _ *client.Client) error {
			body := []string{`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{}]}]}]}`, `{"resourceLogs":`}[number%2]
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, b.entry.GetURL()+"/v1/logs", strings.NewReader(body)) // The URL is valid.
			request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {fmt.Sprint(seriesEventName, number)}}
			response, err := b.HTTPClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode == http.StatusServiceUnavailable {
				return fmt.Errorf("batch %d got %s", number, response.Status)
			}
			if response.StatusCode != http.StatusConflict {
				b.Failf("another payload for batch %d got %s, expected 409", number, response.Status)
			}
			return nil
		})
	}
}

func (b *batchSeries) checkStoredOnce() {
	b.checkRetries()
	b.checkConflicts()
	b.Sleep(10 * time.Second)
	requireCount(b.Injector, newSeriesCount(), int64(len(b.positions)))
}

// raceDivertedBatches sends each new batch through every node at once, while the owner diverts about half of the arrivals.
func raceDivertedBatches(i simulator.Injector, series *batchSeries, owner *simulator.Machine) {
	defer owner.Congest(35 * time.Millisecond)()
	for range divertedSeriesCount {
		machines := i.ListMachines()
		acks := make([]client.Ack, len(machines))
		var senders sync.WaitGroup
		for index, m := range machines {
			senders.Go(func() { acks[index] = (&batchSeries{Injector: i, entry: m}).sendBatch(len(series.positions)) })
		}
		senders.Wait()
		if slices.ContainsFunc(acks, func(ack client.Ack) bool { return ack.Position != acks[0].Position }) {
			i.Failf("batch %d is answered with %+v, expected one position", len(series.positions), acks)
		}
		series.positions = append(series.positions, acks[0].Position)
	}
}

// retryDivertedBatchesAfterSlotMoves moves the slots of bindings and of their targets, some to the same partition.
func retryDivertedBatchesAfterSlotMoves(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	owner, target := findLeaders(i)
	series := sendDivertedBatches(i, owner, target)
	raceDivertedBatches(i, series, owner)
	series.checkRetries()
	i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 3) })
	raceDivertedBatches(i, series, owner)
	i.Sleep(10 * time.Second)
	series.checkRetriesAfterSlotMove()
	simulator.CutPower(i.ListMachines())()
	series.checkStoredOnce()
}

// removeLogsAndRecover removes the log of partition from lost, calls restart, and recovers the partition.
func removeLogsAndRecover(i simulator.Injector, partition int, lost []*simulator.Machine, restart ...func()) {
	restorePower := simulator.CutPower(lost)
	for _, m := range lost {
		removeFiles(i, m, fmt.Sprint(datadir.Log, "/", partition, "-*"))
	}
	simulator.CombineEnds(append(restart, restorePower))()
	i.Sleep(5 * time.Second)
	i.RecoverPartitions(len(lost))
}

// retryAfterLossOfBindings destroys every copy of some bindings. With hasSeed, a log replica that has missed them survives.
func retryAfterLossOfBindings(i simulator.Injector, hasSeed bool) {
	i.Sleep(8 * time.Second)
	owner, target := findLeaders(i)
	lost, stopped := i.ListMachinesWithRole(cluster.RoleCollector), i.ListMachinesWithRole(cluster.RoleStorage)
	if hasSeed {
		lost, stopped = []*simulator.Machine{owner, target}, append(stopped, removeMachine(removeMachine(lost, owner), target)...)
	}
	restorePower := simulator.CutPower(stopped)
	series := sendDivertedBatches(i, owner, target)
	removeLogsAndRecover(i, 0, lost, restorePower)
	series.checkStoredOnce()
}

// retryAfterLossOfTarget recovers the target from a log that has missed the batches. Their retries follow the bindings again.
func retryAfterLossOfTarget(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	owner, target := findLeaders(i)
	restorePower := simulator.CutPower(removeMachine(removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), owner), target))
	series := sendDivertedBatches(i, owner, target)
	i.Sleep(10 * time.Second) // Storage takes the batches and their idempotency records.
	removeLogsAndRecover(i, 1, []*simulator.Machine{owner, target}, restorePower)
	series.checkStoredOnce()
}

// retryAttemptsOfDeposedOwner recovers the owner from a deposed leader, whose attempts its successor has got again.
// With hasStorage, storage has taken the offsets of a few of those attempts from the successor.
func retryAttemptsOfDeposedOwner(i simulator.Injector, hasStorage bool, delay time.Duration) {
	const attemptCount = 20 * divertedSeriesCount
	i.Sleep(8 * time.Second)
	seed, _ := findLeaders(i)
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), seed)
	startStorage, endIsolation := func() {}, i.Isolate(seed)
	if !hasStorage {
		startStorage = simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	}
	ctx, cancel := context.WithTimeout(i.Ctx, 500*time.Millisecond)
	defer cancel()
	var senders sync.WaitGroup
	for number := range attemptCount {
		if isOwnedByFirstPartition(number) {
			senders.Go(func() { _, _ = (&batchSeries{Injector: i, entry: seed}).sendUntilDone(ctx, number) })
		}
	}
	senders.Wait()
	startSeed := seed.HoldDown(simulator.StopKill)
	// One of the two leads each partition after the controller has evened out the leaderships.
	i.Sleep(20 * time.Second)
	var successor *simulator.Machine
	i.RetryUntilSuccess("the successor", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err != nil {
			return err
		}
		if leaders := []string{description.Partitions[0].Leader, description.Partitions[1].Leader}; leaders[0] == leaders[1] || slices.Contains(leaders, "") || slices.Contains(leaders, seed.Name) {
			return fmt.Errorf("the leaders are %q, expected the two other collectors", leaders)
		}
		successor = i.FindMachine(description.Partitions[0].Leader)
		return nil
	})
	series := &batchSeries{Injector: i, entry: removeMachine(slices.Clone(lost), successor)[0]}
	series.sendNewBatches(divertedSeriesCount / 2)
	i.Sleep(8 * time.Second)
	endCongestion := successor.Congest(delay)
	series.sendNewBatches(divertedSeriesCount / 2)
	i.Sleep(8 * time.Second)
	removeLogsAndRecover(i, 0, lost, endCongestion, endIsolation, startSeed, startStorage)
	for number := range attemptCount {
		series.sendBatch(number)
	}
	i.Sleep(10 * time.Second)
	requireCount(i, newSeriesCount(), attemptCount)
}

// retryDivertedBatchesAfterRollback restores a snapshot without the bindings while all its witnesses are down. With keepsBatches,
// the lagging collector has missed only those, and otherwise the batches too. The retries precede the return of the old owner.
func retryDivertedBatchesAfterRollback(i simulator.Injector, keepsBatches bool) {
	i.Sleep(20 * time.Second)
	owner, target := findLeaders(i)
	restored, lagging := target, removeMachine(removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), owner), target)[0]
	var endLag func()
	if keepsBatches {
		restored, lagging = lagging, restored
		endLag = i.BlockLink(owner.Name, lagging.Name)
	} else {
		endLag = lagging.HoldDown(simulator.StopKill)
	}
	startControllers, startStorage := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController)), simulator.CutPower(i.ListMachinesWithRole(cluster.RoleStorage))
	var backup *simdisk.Disk
	restored.Update(func() { backup = restored.Disk.CrashClone(100, 0) })
	// The first batch of the target tells the entry its queue delay.
	firstNumber := 0
	for isOwnedByFirstPartition(firstNumber) {
		firstNumber++
	}
	(&batchSeries{Injector: i, entry: restored}).sendBatch(firstNumber)
	series := sendDivertedBatches(i, owner, restored)
	i.Sleep(300 * time.Millisecond)
	startOwner, startRestored, startLagging := owner.HoldDown(simulator.StopKill), restored.HoldDown(simulator.StopKill), lagging.HoldDown(simulator.StopKill)
	i.MarkDestroyed(i.SwapDisk(restored, backup, true))
	startControllers()
	startRestored()
	i.Sleep(20 * time.Second)
	simulator.CombineEnds([]func(){endLag, startLagging, startStorage})()
	i.Sleep(15 * time.Second)
	if keepsBatches {
		series.checkRetries()
	} else {
		for number := range divertedSeriesCount / 2 {
			series.positions[number] = series.sendBatch(number).Position
		}
	}
	startOwner()
	i.Sleep(2 * simulator.MaxResendDuration)
	series.checkStoredOnce()
}

// failOverAfterUpgrade kills the leader of a term from before the finalization. Its successor must need no other partition.
func failOverAfterUpgrade(i simulator.Injector) {
	for _, m := range i.ListMachines() {
		m.Update(func() { m.IsUpgraded = true })
	}
	simulator.CutPower(i.ListMachines())()
	i.Sleep(20 * time.Second)
	i.RetryUntilSuccess("the finalization", func(ctx context.Context, c *client.Client) error {
		finalized, err := c.FinalizeUpgrade(ctx)
		if err == nil && finalized.Version != uint32(version.Supported.Max) {
			return fmt.Errorf("the cluster has version %d", finalized.Version)
		}
		return err
	})
	i.Sleep(5 * time.Second)
	owner, _ := findLeaders(i)
	defer owner.HoldDown(simulator.StopKill)()
	newBatchSeries(i).sendNewBatches(divertedSeriesCount)
	if count := i.CountSteps("partition.fence"); count > 0 {
		i.Failf("the failover has made %d steps of an import of bindings, expected none", count)
	}
}

func init() {
	configure := func(c *config.Config) {
		configureShortWindows(c)
		c.Partitions, c.Window, c.SpillQuota, c.RepairDelay = 2, time.Hour, config.Default().SpillQuota, config.Default().RepairDelay
	}
	scenarios["diverted-workload-and-a-lost-quorum"] = simulator.Scenario{
		HasCongestion: true, Configure: func(c *config.Config) { c.Partitions = 3 },
		Run: func(i simulator.Injector) {
			i.Sleep(15 * time.Second)
			i.LoseLogQuorum()
			i.Sleep(10 * time.Second)
		},
	}
	scenarios["diverted-workload-and-a-rolling-upgrade"] = simulator.Scenario{
		HasCongestion: true, StartsAtBaseline: true, Configure: configure, ClientDuration: 2 * time.Minute, Run: upgradeAmongFaults,
	}
	for name, run := range map[string]func(simulator.Injector){
		"diverted-batches-beside-a-deposed-owner":       func(i simulator.Injector) { retryAttemptsOfDeposedOwner(i, false, simulator.DivertingDelay) },
		"diverted-batches-beside-a-long-deposed-suffix": func(i simulator.Injector) { retryAttemptsOfDeposedOwner(i, true, simulator.DivertingDelay) },
		"stored-batches-beside-a-long-deposed-suffix":   func(i simulator.Injector) { retryAttemptsOfDeposedOwner(i, true, 0) },
	} {
		scenarios[name] = simulator.Scenario{HasDedicatedControllers: true, HasDedicatedCollectors: true, Configure: configure, ClientDuration: 3 * time.Second, Run: run}
	}
	scenarios["diverted-batches-need-no-import-after-an-upgrade"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, StartsAtBaseline: true, Configure: configure, Run: failOverAfterUpgrade,
	}
	for name, keepsBatches := range map[string]bool{"diverted-batches-after-a-rollback-of-bindings": true, "diverted-batches-after-a-rollback-of-both-logs": false} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, Configure: configure, ClientDuration: 3 * time.Second,
			Run: func(i simulator.Injector) { retryDivertedBatchesAfterRollback(i, keepsBatches) },
		}
	}
	for name, run := range map[string]func(simulator.Injector){
		"diverted-batches-and-slot-moves":      retryDivertedBatchesAfterSlotMoves,
		"diverted-batches-after-a-lost-quorum": func(i simulator.Injector) { retryAfterLossOfBindings(i, true) },
		"diverted-batches-after-lost-logs":     func(i simulator.Injector) { retryAfterLossOfBindings(i, false) },
		"diverted-batches-after-a-lost-target": retryAfterLossOfTarget,
	} {
		scenarios[name] = simulator.Scenario{HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: run, Configure: configure}
	}
}
