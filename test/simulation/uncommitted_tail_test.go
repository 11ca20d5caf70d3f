package simulation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
)

// retryBatchInTailOfSeed recovers a log from a follower that has a batch, but has not stored that it is committed.
func (i injector) retryBatchInTailOfSeed() {
	description, series := i.waitUntilRepaired(), i.newBatchSeries()
	leader := i.findMachine(description.Partitions[0].Leader)
	followers := slices.DeleteFunc(i.listMachinesWithRole(cluster.RoleCollector), func(m *machine) bool { return m == leader })
	restoreOthers := cutPower(append(i.listMachinesWithRole(cluster.RoleStorage), followers[1]))
	i.sleep(3 * time.Second)
	series.sendNewBatches(seriesBatchCount)
	restoreSeed, lost := cutPower(followers[:1]), []*machine{leader, followers[1]}
	restoreLost, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){restoreOthers, restoreSeed, restoreLost})()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(len(lost))
	series.checkRetries()
	series.checkRetriesAfterSlotMove()
	i.sleep(6 * time.Second)
	i.requireCount(newSeriesCount(), seriesBatchCount)
}

// retryTailOfMovingSlots is retryBatchInTailOfSeed for batches whose slots have begun to move to an added partition.
func (i injector) retryTailOfMovingSlots() {
	const batchCount = 16
	description := i.waitUntilRepaired()
	controller := i.findMachine(description.ControllerLeader).newClient()
	i.retryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	for len(description.Slots) == 1 && i.ctx.Err() == nil {
		if current, err := controller.GetCluster(i.ctx); err == nil {
			description = current
		}
	}
	seed := i.findMachine(description.Partitions[0].Leader)
	lost := removeMachine(i.listMachinesWithRole(cluster.RoleCollector), seed)
	restoreLost, removedDisks := i.removeDisks(lost)
	ctx, cancel := context.WithTimeout(i.ctx, 500*time.Millisecond)
	defer cancel()
	var senders sync.WaitGroup
	for number := range batchCount {
		senders.Go(func() { _, _ = (&batchSeries{injector: i, entry: seed}).sendUntilDone(ctx, number) }) // No quorum answers.
	}
	senders.Wait()
	restoreLost()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(len(lost))
	i.newBatchSeries().sendNewBatches(batchCount)
	i.sleep(10 * time.Second)
	i.requireCount(newSeriesCount(), batchCount)
}

func (b *batchSeries) checkRetriesAfterSlotMove() {
	b.retryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 4) })
	b.waitUntilRepaired()
	b.checkRetries()
}

func init() {
	scenarios["retry-of-the-tail-of-a-seed"] = scenario{
		configure:               func(c *config.Config) { c.Partitions, c.SpillQuota = 1, config.Default().SpillQuota },
		hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.retryBatchInTailOfSeed,
	}
	scenarios["retry-of-the-tail-of-moving-slots"] = scenario{configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.retryTailOfMovingSlots}
}
