package simulation

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// cutCollectorFromStorage blocks each direction, and then also the links to the controllers.
func cutCollectorFromStorage(i simulator.Injector) {
	storageNodes, controllers := i.ListMachinesWithRole(cluster.RoleStorage), i.ListMachinesWithRole(cluster.RoleController)
	target := i.ListMachinesWithRole(cluster.RoleCollector)[2]
	// The control leader must not be the storage node among the controllers.
	start := controllers[0].HoldDown(simulator.StopKill)
	i.Sleep(3 * time.Second)
	start()
	series := &batchSeries{Injector: i, entry: controllers[1]}
	for phase, peers := range [][]*simulator.Machine{storageNodes, storageNodes, slices.Concat(storageNodes, controllers[1:])} {
		waitUntilLeading(i, target, true)
		var ends []func()
		for _, peer := range peers {
			if phase == 0 {
				ends = append(ends, i.BlockLink(peer.Name, target.Name))
			} else {
				ends = append(ends, i.BlockLink(target.Name, peer.Name))
			}
		}
		series.sendNewBatches(12)
		i.Sleep(13 * time.Second)
		for _, m := range i.ListMachines() {
			// A node without a controller cannot read the ledger head.
			if m != target || phase < 2 {
				if err := series.checkCount(i.Ctx, m); err != nil {
					i.Failf("count on %s in phase %d: %v", m.Name, phase, err)
				}
			}
		}
		simulator.CombineEnds(ends)()
	}
}

// waitUntilLeading returns once target leads a partition, or with isLeading false, none.
func waitUntilLeading(i simulator.Injector, target *simulator.Machine, isLeading bool) {
	i.RetryUntilSuccess("a move of a leadership", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil && isLeading != slices.ContainsFunc(description.Partitions, func(p client.Partition) bool { return p.Leader == target.Name }) {
			err = fmt.Errorf("%s leads a partition = %t, expected %t", target.Name, !isLeading, isLeading)
		}
		return err
	})
}

// handOverDuringBatches makes a leadership return to a collector while a batch arrives every 10 ms.
func handOverDuringBatches(i simulator.Injector) {
	target := i.ListMachinesWithRole(cluster.RoleCollector)[2]
	series := &batchSeries{Injector: i, entry: i.ListMachinesWithRole(cluster.RoleController)[1]}
	waitUntilLeading(i, target, true)
	start := i.ShutDown(target)
	waitUntilLeading(i, target, false)
	start()
	i.Sleep(3 * time.Second)
	i.Network.SetLatency(15*time.Millisecond, 20*time.Millisecond)
	var senders sync.WaitGroup
	var isReturned atomic.Bool
	senders.Go(func() {
		waitUntilLeading(i, target, true)
		isReturned.Store(true)
	})
	for ; !isReturned.Load(); i.Sleep(10 * time.Millisecond) {
		number := len(series.positions)
		series.positions = append(series.positions, "")
		senders.Go(func() {
			if ack := series.sendBatch(number); ack.AttemptCount != 1 || ack.Replayed {
				i.Failf("batch %d is answered with %+v, expected one attempt", number, ack)
			}
		})
	}
	senders.Wait()
	i.Network.SetLatency(simulator.MinNetworkLatency, i.MaxNetworkLatency)
	i.Sleep(10 * time.Second)
	if err := series.checkCount(i.Ctx, series.entry); err != nil {
		i.Failf("count after the handover: %v", err)
	}
}

func cutControllerLeaderFromStorage(i simulator.Injector) {
	leader := i.FindMachine(i.WaitUntilRepaired().ControllerLeader)
	for _, storage := range i.ListMachinesWithRole(cluster.RoleStorage) {
		defer i.BlockLink(leader.Name, storage.Name)()
		defer i.BlockLink(storage.Name, leader.Name)()
	}
	i.Sleep(25 * time.Second)
	// This text appears only if no copy and no controller is missing.
	expectedText := regexp.MustCompile(fmt.Sprintf(`^The records are readable, but erasures may be blocked\. Node (%[1]s cannot connect to \w+|\w+ cannot connect to %[1]s),`, leader.Name))
	description := waitForHealth(i, 0, func(health client.Health) bool { return expectedText.MatchString(health.Data.Description) })
	if description != nil && description.ControllerLeader == leader.Name {
		i.Failf("%s still leads the controllers", leader.Name)
	}
}

func sendAfterMissedSlotMove(i simulator.Injector) {
	i.WaitUntilRepaired()
	series := &batchSeries{Injector: i, entry: i.ListMachinesWithRole(cluster.RoleStorage)[0]}
	series.sendNewBatches(10)
	for _, controller := range i.ListMachinesWithRole(cluster.RoleController) {
		defer i.BlockLink(controller.Name, series.entry.Name)()
		defer i.BlockLink(series.entry.Name, controller.Name)()
	}
	i.RetryUntilSuccess("adding partitions", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 3) })
	i.WaitForCluster("the move of the slots", func(description *client.Cluster) bool { return len(description.Slots) > 1 })
	i.Sleep(5 * time.Second)
	series.sendNewBatches(10)
	series.checkRetries()
}

// sendToLeaderWithStaleMap isolates the leader of partition 0 during a slot move, so briefly that it stays the preferred leader.
func sendToLeaderWithStaleMap(i simulator.Injector) {
	leaderName, machines := i.WaitUntilRepaired().Partitions[0].Leader, i.ListMachines()
	leader := machines[slices.IndexFunc(machines, func(m *simulator.Machine) bool { return m.Name == leaderName })]
	series := &batchSeries{Injector: i, entry: leader}
	series.sendNewBatches(10)
	endIsolation := i.Isolate(leader)
	controllerClient := i.ListMachinesWithRole(cluster.RoleController)[0].NewClient()
	i.RetryUntilSuccess("adding partitions", func(ctx context.Context, _ *client.Client) error { return controllerClient.SetPartitionCount(ctx, 3) })
	i.Sleep(2500 * time.Millisecond)
	defer holdRoleDown(i, cluster.RoleController)()
	i.Sleep(5 * time.Second)
	endIsolation()
	i.Sleep(10 * time.Second)
	series.sendNewBatches(10)
	series.checkRetries()
}

func init() {
	// The collector kept its leaderships, so storage lagged and most reads failed.
	scenarios["collector-cut-off-from-storage"] = simulator.Scenario{
		Configure:          func(c *config.Config) { configureOnePartition(c); c.Partitions = 3 },
		HasTwoStorageNodes: true,
		Run:                cutCollectorFromStorage,
	}
	scenarios["handover-refuses-no-batch"] = simulator.Scenario{
		Configure:          func(c *config.Config) { configureOnePartition(c); c.Partitions = 3 },
		HasTwoStorageNodes: true,
		Run:                handOverDuringBatches,
	}
	// The leader counted the storage nodes as down for as long as the fault lasted, which blocked erasures.
	scenarios["controller-leader-cut-off-from-storage"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: cutControllerLeaderFromStorage,
	}
	// A node that had missed a slot move refused the batches of those slots until it reached a controller.
	scenarios["missed-slot-move"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: sendAfterMissedSlotMove,
	}
	// A leader that had the seal of a slot in its log, but not the move in its map, refused the batches of that slot.
	scenarios["leader-missed-slot-move"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: sendToLeaderWithStaleMap,
	}
}
