package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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
	scenarios["handover-refuses-no-batch"] = scenario{
		configure:          func(c *config.Config) { configureOnePartition(c); c.Partitions = 3 },
		hasTwoStorageNodes: true,
		run:                injector.handOverDuringBatches,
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
		i.waitUntilLeading(target, true)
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

// waitUntilLeading returns once target leads a partition, or with isLeading false, none.
func (i injector) waitUntilLeading(target *machine, isLeading bool) {
	i.retryUntilSuccess("a move of a leadership", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil && isLeading != slices.ContainsFunc(description.Partitions, func(p client.Partition) bool { return p.Leader == target.name }) {
			err = fmt.Errorf("%s leads a partition = %t, expected %t", target.name, !isLeading, isLeading)
		}
		return err
	})
}

// handOverDuringBatches makes a leadership return to a collector while a batch arrives every 10 ms.
func (i injector) handOverDuringBatches() {
	target := i.listMachinesWithRole(cluster.RoleCollector)[2]
	series := &batchSeries{injector: i, entry: i.listMachinesWithRole(cluster.RoleController)[1]}
	i.waitUntilLeading(target, true)
	start := i.shutDown(target)
	i.waitUntilLeading(target, false)
	start()
	i.sleep(3 * time.Second)
	i.network.SetLatency(15*time.Millisecond, 20*time.Millisecond)
	var senders sync.WaitGroup
	var isReturned atomic.Bool
	senders.Go(func() {
		i.waitUntilLeading(target, true)
		isReturned.Store(true)
	})
	for ; !isReturned.Load(); i.sleep(10 * time.Millisecond) {
		number := len(series.positions)
		series.positions = append(series.positions, "")
		senders.Go(func() {
			if ack := series.sendBatch(number); ack.AttemptCount != 1 || ack.Replayed {
				i.failf("batch %d is answered with %+v, expected one attempt", number, ack)
			}
		})
	}
	senders.Wait()
	i.network.SetLatency(minNetworkLatency, i.maxNetworkLatency)
	i.sleep(10 * time.Second)
	if err := series.checkCount(i.ctx, series.entry); err != nil {
		i.failf("count after the handover: %v", err)
	}
}
