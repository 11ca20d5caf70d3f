package simulation

import (
	"context"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

func init() {
	// A node that had missed a slot move refused the batches of those slots until it reached a controller.
	scenarios["missed-slot-move"] = scenario{
		configure: configureOnePartition, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.sendAfterMissedSlotMove,
	}
}

func (i injector) sendAfterMissedSlotMove() {
	i.waitUntilRepaired()
	series := &batchSeries{injector: i, entry: i.listMachinesWithRole(cluster.RoleStorage)[0]}
	series.sendNewBatches(10)
	for _, controller := range i.listMachinesWithRole(cluster.RoleController) {
		defer i.blockLink(controller.name, series.entry.name)()
		defer i.blockLink(series.entry.name, controller.name)()
	}
	i.retryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 3) })
	i.waitForCluster("the move of the slots", func(description *client.Cluster) bool { return len(description.Slots) > 1 })
	i.sleep(5 * time.Second)
	series.sendNewBatches(10)
	series.checkRetries()
}
