package simulation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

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
			b.Failf("batch %d is answered with %+v, expected one position and a replay", len(b.positions), pair)
		}
		b.positions = append(b.positions, pair[0].Position)
	}
}

func failLeadersDuringBursts(i simulator.Injector) {
	series := &batchSeries{Injector: i}
	for _, fail := range []func(*simulator.Machine) (end func()){i.Pause, i.ShutDown, func(target *simulator.Machine) func() { return simulator.CutPower([]*simulator.Machine{target}) }} {
		leader, machines := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader), i.ListMachines()
		series.entry = machines[slices.IndexFunc(machines, func(m *simulator.Machine) bool { return m != leader })]
		series.sendBurst(50)
		var burst sync.WaitGroup
		burst.Go(func() { series.sendBurst(100) })
		i.Sleep(40 * time.Millisecond)
		end := fail(leader)
		i.Sleep(5 * time.Second)
		end()
		burst.Wait()
	}
	series.checkRetries()
	i.Sleep(30 * time.Second)
	i.RetryUntilSuccess("the count of the numbered batches", func(ctx context.Context, _ *client.Client) error { return series.checkCount(ctx, series.entry) })
}

func init() {
	maps.Copy(scenarios, map[string]simulator.Scenario{
		"groups-of-small-batches": {Configure: configureOnePartition, Run: failLeadersDuringBursts},
		// The index of a table is built from its records at each start, so every replica meets its damage.
		"damaged-idempotency-tables-at-start": {Configure: configureOnePartition, Run: func(i simulator.Injector) {
			series := fillDatabaseTables(i, 1200)
			damageOneBlockOfEachTable(i)
			simulator.CutPower(i.ListMachinesWithRole(cluster.RoleCollector))()
			series.checkRetries()
		}},
	})
}
