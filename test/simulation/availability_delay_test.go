package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// startStutter pauses target for 0.7 s of every second.
func startStutter(i simulator.Injector, target *simulator.Machine) (end func()) {
	var stutter sync.WaitGroup
	var isEnded atomic.Bool
	stutter.Go(func() {
		for ; !isEnded.Load(); i.Sleep(300 * time.Millisecond) {
			resume := i.Pause(target)
			i.Sleep(700 * time.Millisecond)
			resume()
		}
	})
	return func() {
		isEnded.Store(true)
		stutter.Wait()
	}
}

// sendSteadily sends 25 batches a second for duration, and waits for their responses.
func (s *batchSeries) sendSteadily(duration time.Duration) {
	const interval = 40 * time.Millisecond
	var senders sync.WaitGroup
	first := len(s.positions)
	s.positions = append(s.positions, make([]string, duration/interval)...)
	for number := first; number < len(s.positions); number++ {
		senders.Go(func() { s.sendBatch(number) })
		s.Sleep(interval)
	}
	senders.Wait()
}

func stutterLeader(i simulator.Injector) {
	i.Network.SetLatency(simulator.MinNetworkLatency, simulator.MinNetworkLatency)
	defer i.Network.SetLatency(simulator.MinNetworkLatency, i.MaxNetworkLatency)
	target := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	series := &batchSeries{Injector: i, entry: collectors[slices.IndexFunc(collectors, func(m *simulator.Machine) bool { return m != target })]}
	series.sendSteadily(8 * time.Second)
	end := startStutter(i, target)
	checkLeaderships := func() {
		description := i.WaitForCluster("a description", func(*client.Cluster) bool { return true })
		if slices.ContainsFunc(description.Partitions, func(partition client.Partition) bool { return partition.Leader == target.Name }) {
			i.Failf("the stuttering node %s leads a partition", target.Name)
		}
	}
	series.sendSteadily(8 * time.Second)
	checkLeaderships()
	// Without a batch, only its probes keep the node from leading after the hold time.
	i.Sleep(90 * time.Second)
	checkLeaderships()
	end()
	waitUntilLeading(i, target, true)
	if err := series.checkCount(i.Ctx, series.entry); err != nil {
		i.Failf("count after the stutter: %v", err)
	}
}

func init() {
	// The probes of a node locked to the phase of its pauses, so it kept its leaderships.
	scenarios["stuttering-leader"] = simulator.Scenario{
		Seed: 1, Configure: func(c *config.Config) { c.Partitions = 0 }, ClientDuration: 10 * time.Second, Run: stutterLeader,
	}
}
