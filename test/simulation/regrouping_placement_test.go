package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func configureShortWindows(c *config.Config) {
	configureForLargeBatch(c)
	c.Partitions, c.CutInterval, c.RegroupInterval, c.RegroupDelay, c.Window = 3, 500*time.Millisecond, time.Second, time.Second, 2*time.Second
}

func waitForWindows(i simulator.Injector, count int) *client.Cluster {
	return i.WaitForCluster(fmt.Sprint(count, " windows"), func(description *client.Cluster) bool { return description.Layout.WindowCount >= count })
}

// rollBackLayout makes the controllers forget rounds whose rows have left the storage replicas,
// and nothing else, so that only the layout of the nodes shows the rollback.
func rollBackLayout(i simulator.Injector) {
	restore := func() {}
	waitForWindows(i, 2)
	i.ReserveLedger(i.DrawLostRuleChange(), func() { restore = snapshotControllers(i) })
	sendLargeBatch(i)
	i.Sleep(10 * time.Second)
	lost := i.WaitUntilRepaired().Layout
	restore()
	if adopted := i.WaitUntilRepaired().Layout; adopted.CommittedRound < lost.CommittedRound-1 {
		i.Failf("round %d is committed after the rollback, expected about %d", adopted.CommittedRound, lost.CommittedRound)
	}
	i.LedgerReservation.Store(nil)
	sendLargeBatch(i)
	waitForWindows(i, lost.WindowCount+1)
	requireCount(i, newLargeBatchCount(), 2*largeBatchRowCount)
}

// loseTwoOfThreeCopies destroys a controller and a collector together, which must lose no record.
func loseTwoOfThreeCopies(i simulator.Injector) {
	waitForWindows(i, 8)
	targets := []*simulator.Machine{i.ListMachinesWithRole(cluster.RoleController)[0], i.ListMachinesWithRole(cluster.RoleCollector)[0]}
	i.ReplaceDisks(i.WaitUntilRepaired(), targets)
	i.RecoverPartitions(0)
}

// stopStorageNode requires storage and rounds to continue long before the repair delay has passed.
func stopStorageNode(i simulator.Injector) {
	waitForWindows(i, 2)
	before := i.WaitUntilRepaired()
	defer i.FindMachine(before.Partitions[0].Storage[0].Node).HoldDown(simulator.StopPowerLoss)()
	i.Sleep(12 * time.Second)
	during := waitForWindows(i, 2)
	i.Sleep(8 * time.Second)
	after := waitForWindows(i, 2)
	if after.Layout.CommittedRound <= during.Layout.CommittedRound {
		i.Failf("no round has committed after round %d", during.Layout.CommittedRound)
	}
	for index, partition := range after.Partitions {
		if slices.ContainsFunc(partition.Storage, func(replica client.Replica) bool {
			return replica.Node == before.Partitions[0].Storage[0].Node && replica.State != string(cluster.ReplicaDestroying)
		}) {
			i.Failf("the spill of partition %d waits for the stopped node: %+v", index, partition.Storage)
		}
	}
}
