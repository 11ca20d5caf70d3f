package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
)

func init() {
	// The collector kept its leaderships, so storage lagged and most reads failed.
	scenarios["collector-cut-off-from-storage"] = scenario{
		configure:          func(c *config.Config) { configureOnePartition(c); c.Partitions = 3 },
		hasTwoStorageNodes: true,
		run:                injector.cutCollectorFromStorage,
	}
}

// cutCollectorFromStorage blocks each direction, and then also the links to the controllers.
func (i injector) cutCollectorFromStorage() {
	storageNodes, controllers := i.listMachinesWithRole(cluster.RoleStorage), i.listMachinesWithRole(cluster.RoleController)
	target := i.listMachinesWithRole(cluster.RoleCollector)[2]
	// The control leader must not be the storage node among the controllers.
	start := controllers[0].holdDown(stopKill)
	i.sleep(3 * time.Second)
	start()
	series := &batchSeries{injector: i, entry: controllers[1]}
	for phase, peers := range [][]*machine{storageNodes, storageNodes, slices.Concat(storageNodes, controllers[1:])} {
		i.retryUntilSuccess("the return of a leadership", func(ctx context.Context, c *client.Client) error {
			description, err := c.GetCluster(ctx)
			if err == nil && !slices.ContainsFunc(description.Partitions, func(p client.Partition) bool { return p.Leader == target.name }) {
				err = errors.New("the collector leads no partition")
			}
			return err
		})
		var ends []func()
		for _, peer := range peers {
			if phase == 0 {
				ends = append(ends, i.blockLink(peer.name, target.name))
			} else {
				ends = append(ends, i.blockLink(target.name, peer.name))
			}
		}
		series.sendNewBatches(12)
		i.sleep(13 * time.Second)
		for _, m := range i.listMachines() {
			// A node without a controller cannot read the ledger head.
			if m != target || phase < 2 {
				if err := series.checkCount(i.ctx, m); err != nil {
					i.failf("count on %s in phase %d: %v", m.name, phase, err)
				}
			}
		}
		combineEnds(ends)()
	}
}
