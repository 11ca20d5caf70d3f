package simulation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

func init() {
	maps.Copy(scenarios, map[string]scenario{
		"groups-of-small-batches": {configure: configureOnePartition, run: injector.failLeadersDuringBursts},
		// The index of a table is built from its records at each start, so every replica meets its damage.
		"damaged-idempotency-tables-at-start": {configure: configureOnePartition, run: func(i injector) {
			series := i.fillDatabaseTables(1200)
			i.damageOneBlockOfEachTable()
			cutPower(i.listMachinesWithRole(cluster.RoleCollector))()
			series.checkRetries()
		}},
	})
}

// sendBurst sends count new batches within about 100 ms, each twice at once. That makes the entry node group them.
func (b *batchSeries) sendBurst(count int) {
	acks := make([]client.Ack, 2*count)
	var senders sync.WaitGroup
	for index := range acks {
		senders.Go(func() {
			time.Sleep(time.Duration(index/50) * 25 * time.Millisecond)
			acks[index] = b.sendBatch(len(b.positions) + index/2)
		})
	}
	senders.Wait()
	for pair := range slices.Chunk(acks, 2) {
		if pair[0].Position != pair[1].Position || !pair[0].Replayed && !pair[1].Replayed {
			b.failf("batch %d is answered with %+v, expected one position and a replay", len(b.positions), pair)
		}
		b.positions = append(b.positions, pair[0].Position)
	}
}

func (i injector) failLeadersDuringBursts() {
	series := &batchSeries{injector: i}
	for _, fail := range []func(*machine) (end func()){i.pause, i.shutDown, func(target *machine) func() { return cutPower([]*machine{target}) }} {
		leader, machines := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader), i.listMachines()
		series.entry = machines[slices.IndexFunc(machines, func(m *machine) bool { return m != leader })]
		series.sendBurst(50)
		var burst sync.WaitGroup
		burst.Go(func() { series.sendBurst(100) })
		i.sleep(40 * time.Millisecond)
		end := fail(leader)
		i.sleep(5 * time.Second)
		end()
		burst.Wait()
	}
	series.checkRetries()
	i.sleep(30 * time.Second)
	i.retryUntilSuccess("the count of the numbered batches", func(ctx context.Context, _ *client.Client) error { return series.checkCount(ctx, series.entry) })
}
