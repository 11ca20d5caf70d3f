package simulation

import (
	"context"
	"slices"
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
}
