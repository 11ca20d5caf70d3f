package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func loseAllLogs(i simulator.Injector) {
	i.ReplaceDisks(i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleCollector))
	i.RecoverPartitions(3)
}

// retryAfterLossOfAllLogs destroys every log with the idempotency records and the drop count of batches that storage has.
func retryAfterLossOfAllLogs(i simulator.Injector) {
	i.WaitUntilRepaired()
	erasure, series := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject), newBatchSeries(i)
	series.sendSpacedBatches()
	sendNamingRecord(i)
	i.Sleep(6 * time.Second)
	// The second new log gets what the first has imported.
	for range 2 {
		loseAllLogs(i)
		if !isStatedAsDeduplicated(i, series.positions[0]) {
			i.Failf("the recovery states that the batch at %s is no longer deduplicated", series.positions[0])
		}
		series.checkRetries()
		i.Sleep(6 * time.Second)
		requireCount(i, newSeriesCount(), seriesBatchCount)
		requireDropCount(i, erasure, 1)
	}
}

func requireDropCount(i simulator.Injector, erasureID string, expected uint64) {
	i.RetryUntilSuccess("the drop count", func(ctx context.Context, c *client.Client) error {
		drops, err := c.GetDrops(ctx, erasureID)
		if err == nil && drops.DroppedRecordCount != expected {
			i.Failf("the erasure has dropped %d records, expected %d", drops.DroppedRecordCount, expected)
		}
		return err
	})
}

// retryAfterLossOfAllOutcomes also removes the copies of storage, as their expiry or a rebuild of its replicas does.
func retryAfterLossOfAllOutcomes(i simulator.Injector) {
	i.WaitUntilRepaired()
	series := newBatchSeries(i)
	series.sendNewBatches(1)
	i.Sleep(10 * time.Second)
	holders := i.ListMachinesWithRole(cluster.RoleStorage)
	restorePower := simulator.CutPower(holders)
	for _, holder := range holders {
		names, err := holder.Disk.List(simulator.DataDirectory + "/" + datadir.Storage)
		if err != nil {
			i.Failf("list the storage replicas of %s: %v", holder.Name, err)
		}
		for _, name := range names {
			removeFiles(i, holder, datadir.Storage+"/"+name+"/outcomes-*")
		}
	}
	restorePower()
	i.Sleep(10 * time.Second)
	loseAllLogs(i)
	series.sendBatch(0)
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), 2)
	if isStatedAsDeduplicated(i, series.positions[0]) {
		i.Failf("the recovery omits that the batch at %s is no longer deduplicated", series.positions[0])
	}
}

// isStatedAsDeduplicated reports whether position is above the offset that the first recovery states for lost idempotency records.
func isStatedAsDeduplicated(i simulator.Injector, position string) bool {
	description := i.WaitUntilRepaired().Partitions[0].Recoveries[0].Description
	_, statement, _ := strings.Cut(description, "at or below offset ")
	var offset, statedOffset uint64
	if _, err := fmt.Sscanf(position+" "+statement, "0:%d %d", &offset, &statedOffset); err != nil {
		i.Failf("parse the position %q and the description %q: %v", position, description, err)
	}
	return offset > statedOffset
}

// retryBesideRebuiltStorage loses all logs after one storage replica was rebuilt without the outcomes. The new log cannot reach the other at first.
func retryBesideRebuiltStorage(i simulator.Injector) {
	i.WaitUntilRepaired()
	series, storage := newBatchSeries(i), i.ListMachinesWithRole(cluster.RoleStorage)
	series.sendSpacedBatches()
	i.Sleep(10 * time.Second)
	i.ReplaceDisks(i.WaitUntilRepaired(), storage[:1])
	i.ReplaceDisks(i.WaitUntilRepaired(), i.ListMachinesWithRole(cluster.RoleCollector))
	for _, collector := range i.ListMachinesWithRole(cluster.RoleCollector) {
		time.AfterFunc(time.Minute, i.BlockLink(collector.Name, storage[1].Name))
	}
	i.RecoverPartitions(3)
	series.checkRetries()
}

func listLogNodes(description *client.Cluster, state string) (names []string) {
	for _, replica := range description.Partitions[0].Log {
		if replica.State == state {
			names = append(names, replica.Node)
		}
	}
	return names
}

// loseSeedOfRecovery destroys two of four voters, and then the seed of the recovery before
// it has a second replica. The next recovery must continue from the other survivor.
func loseSeedOfRecovery(i simulator.Injector) {
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.Sleep(15 * time.Second)
	description := i.WaitUntilRepaired()
	voters := listLogNodes(description, "active")
	lost := []*simulator.Machine{i.FindMachine(voters[0]), i.FindMachine(voters[1])}
	spare := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleCollector), func(m *simulator.Machine) bool { return slices.Contains(voters, m.Name) })[0]
	stallLog := func(m *simulator.Machine) (end func()) {
		return simulator.SetFault(m, &m.Faults.StalledDirectory, simulator.GetDirectoryPath(datadir.Log))
	}

	// The spare becomes the fourth voter while no controller can remove the first.
	endStall := stallLog(spare)
	requestDrain(i, description, lost[0])
	i.WaitForCluster("a joining log", func(current *client.Cluster) bool { return len(listLogNodes(current, "joining")) > 0 })
	i.Sleep(3 * time.Second)
	restoreControllers := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))
	endStall()
	i.Sleep(10 * time.Second)
	restorePower, removedDisks := i.RemoveDisks(lost)
	restoreControllers()
	restorePower()
	var ends []func()
	for _, m := range lost {
		ends = append(ends, i.BlockLink(voters[2], m.Name), i.BlockLink(spare.Name, m.Name))
	}
	i.AttestDisks(description, lost, removedDisks)
	i.Sleep(10 * time.Second)

	seed := []*simulator.Machine{i.FindMachine(recoverLog(i).Seed)}
	restorePower, removedDisks = i.RemoveDisks(seed)
	i.Sleep(40 * time.Second)
	restorePower()
	i.AttestDisks(description, seed, removedDisks)
	simulator.CombineEnds(ends)()
	if second := recoverLog(i); second.IdempotencyRecordsLost {
		i.Failf("the second recovery is %+v, expected the other survivor as its seed", second)
	}
	i.RecoverPartitions(3)
}

// recoverLog calls recover for partition 0 until that re-forms its log.
func recoverLog(i simulator.Injector) (recovery *client.Recovery) {
	for recovery == nil || recovery.MayBeLostAfter == nil {
		i.RetryUntilSuccess("the recovery of the log", func(ctx context.Context, c *client.Client) (err error) {
			recovery, err = i.RecoverPartition(ctx, c, 0)
			return err
		})
		if i.Ctx.Err() != nil {
			return &client.Recovery{Seed: i.ListMachines()[0].Name}
		}
	}
	return recovery
}

// retryBatchInTailOfSeed recovers a log from a follower that has a batch, but has not stored that it is committed.
// With restartsControllers, the controller leader has heard of no leader of that log.
func retryBatchInTailOfSeed(i simulator.Injector, restartsControllers bool) {
	description, series := i.WaitUntilRepaired(), newBatchSeries(i)
	leader := i.FindMachine(description.Partitions[0].Leader)
	followers := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleCollector), func(m *simulator.Machine) bool { return m == leader })
	restoreOthers := simulator.CutPower(append(i.ListMachinesWithRole(cluster.RoleStorage), followers[1]))
	i.Sleep(3 * time.Second)
	series.sendNewBatches(seriesBatchCount)
	restoreSeed, lost := simulator.CutPower(followers[:1]), []*simulator.Machine{leader, followers[1]}
	restoreLost, removedDisks := i.RemoveDisks(lost)
	if restartsControllers {
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	}
	simulator.CombineEnds([]func(){restoreOthers, restoreSeed, restoreLost})()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	series.checkRetries()
	series.checkRetriesAfterSlotMove()
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), seriesBatchCount)
}

// retryTailOfMovingSlots is retryBatchInTailOfSeed for batches whose slots have begun to move to an added partition.
// With isSecondLogStalled, the retries arrive while the seed is the only voter of their first partition.
func retryTailOfMovingSlots(i simulator.Injector, isSecondLogStalled bool) {
	const batchCount = 16
	description := i.WaitUntilRepaired()
	controller := i.FindMachine(description.ControllerLeader).NewClient()
	i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	for len(description.Slots) == 1 && i.Ctx.Err() == nil {
		if current, err := controller.GetCluster(i.Ctx); err == nil {
			description = current
		}
	}
	seed := i.FindMachine(description.Partitions[0].Leader)
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), seed)
	restoreLost, removedDisks := i.RemoveDisks(lost)
	ctx, cancel := context.WithTimeout(i.Ctx, 500*time.Millisecond)
	defer cancel()
	var senders sync.WaitGroup
	for number := range batchCount {
		senders.Go(func() { _, _ = (&batchSeries{Injector: i, entry: seed}).sendUntilDone(ctx, number) }) // No quorum answers.
	}
	senders.Wait()
	restoreLost()
	i.AttestDisks(description, lost, removedDisks)
	if isSecondLogStalled {
		for _, m := range lost {
			time.AfterFunc(9*time.Second, simulator.CombineEnds([]func(){
				simulator.SetFault(m, &m.Faults.StalledSuffix, ".wal"),
				simulator.SetFault(m, &m.Faults.StalledDirectory, simulator.GetDirectoryPath(datadir.Log)+"0-"),
			}))
		}
		senders.Go(func() { retryDuringRecovery(i, seed, batchCount) })
	}
	i.RecoverPartitions(len(lost))
	senders.Wait()
	newBatchSeries(i).sendNewBatches(batchCount)
	i.Sleep(10 * time.Second)
	requireCount(i, newSeriesCount(), batchCount)
}

// retryDuringRecovery requires that no retry of the first batchCount batches gets its 200 from the only log of partition 0.
func retryDuringRecovery(i simulator.Injector, entry *simulator.Machine, batchCount int) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for number := range batchCount {
		senders.Go(func() {
			ctx, cancel := context.WithTimeout(i.Ctx, 8*time.Second)
			defer cancel()
			for ; ctx.Err() == nil; i.Sleep(100 * time.Millisecond) {
				attemptContext, cancelAttempt := context.WithTimeout(ctx, time.Second)
				ack, err := (&batchSeries{Injector: i, entry: entry}).sendUntilDone(attemptContext, number)
				if cancelAttempt(); err == nil && strings.HasPrefix(ack.Position, "0:") {
					i.Failf("batch %d is acknowledged at %s, which one disk holds", number, ack.Position)
				}
			}
		})
	}
}

func (b *batchSeries) checkRetriesAfterSlotMove() {
	b.RetryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 4) })
	b.WaitUntilRepaired()
	b.checkRetries()
}

func init() {
	for name, run := range map[string]func(simulator.Injector){
		"retry-beside-rebuilt-storage":         retryBesideRebuiltStorage,
		"retry-after-the-loss-of-all-logs":     retryAfterLossOfAllLogs,
		"retry-after-the-loss-of-all-outcomes": retryAfterLossOfAllOutcomes,
	} {
		scenarios[name] = simulator.Scenario{HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: run, Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.StandbyRate = 1, time.Hour, 1
		}}
	}
	scenarios["lost-seed"] = simulator.Scenario{
		Configure: func(c *config.Config) {
			c.Partitions, c.RepairDelay, c.SpillQuota = 1, 10*time.Second, config.Default().SpillQuota
		},
		ClientDuration: 4 * time.Minute, Run: loseSeedOfRecovery,
	}
	for name, restartsControllers := range map[string]bool{"retry-of-the-tail-of-a-seed": false, "retry-of-the-tail-beside-restarted-controllers": true} {
		scenarios[name] = simulator.Scenario{
			Configure:               func(c *config.Config) { c.Partitions, c.SpillQuota = 1, config.Default().SpillQuota },
			HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: func(i simulator.Injector) { retryBatchInTailOfSeed(i, restartsControllers) },
		}
	}
	for name, isSecondLogStalled := range map[string]bool{"retry-of-the-tail-of-moving-slots": false, "retry-of-moving-slots-beside-one-log": true} {
		scenarios[name] = simulator.Scenario{
			Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true,
			Run: func(i simulator.Injector) { retryTailOfMovingSlots(i, isSecondLogStalled) },
		}
	}
}
