package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
)

func configureShortWindows(c *config.Config) {
	configureForLargeBatch(c)
	c.Partitions, c.CutInterval, c.RegroupInterval, c.RegroupDelay, c.Window = 3, 500*time.Millisecond, time.Second, time.Second, 2*time.Second
}

func (i injector) waitForWindows(count int) *client.Cluster {
	return i.waitForCluster(fmt.Sprint(count, " windows"), func(description *client.Cluster) bool { return description.Layout.WindowCount >= count })
}

// rollBackLayout makes the controllers forget rounds whose rows have left the storage replicas,
// and nothing else, so that only the layout of the nodes shows the rollback.
func (i injector) rollBackLayout() {
	restore := func() {}
	i.waitForWindows(2)
	i.reserveLedger(i.drawLostRuleChange(), func() { restore = i.snapshotControllers() })
	i.sendLargeBatch()
	i.sleep(10 * time.Second)
	lost := i.waitUntilRepaired().Layout
	restore()
	if adopted := i.waitUntilRepaired().Layout; adopted.CommittedRound < lost.CommittedRound-1 {
		i.failf("round %d is committed after the rollback, expected about %d", adopted.CommittedRound, lost.CommittedRound)
	}
	i.ledgerReservation.Store(nil)
	i.sendLargeBatch()
	i.waitForWindows(lost.WindowCount + 1)
	i.requireCount(newLargeBatchCount(), 2*largeBatchRowCount)
}

// loseTwoOfThreeCopies destroys a controller and a collector together, which must lose no record.
func (i injector) loseTwoOfThreeCopies() {
	i.waitForWindows(8)
	targets := []*machine{i.listMachinesWithRole(cluster.RoleController)[0], i.listMachinesWithRole(cluster.RoleCollector)[0]}
	i.replaceDisks(i.waitUntilRepaired(), targets)
	i.recoverPartitions(0)
}

// stopStorageNode requires storage and rounds to continue long before the repair delay has passed.
func (i injector) stopStorageNode() {
	i.waitForWindows(2)
	before := i.waitUntilRepaired()
	defer i.findMachine(before.Partitions[0].Storage[0].Node).holdDown(stopPowerLoss)()
	i.sleep(12 * time.Second)
	during := i.waitForWindows(2)
	i.sleep(8 * time.Second)
	after := i.waitForWindows(2)
	if after.Layout.CommittedRound <= during.Layout.CommittedRound {
		i.failf("no round has committed after round %d", during.Layout.CommittedRound)
	}
	for index, partition := range after.Partitions {
		if slices.ContainsFunc(partition.Storage, func(replica client.Replica) bool {
			return replica.Node == before.Partitions[0].Storage[0].Node && replica.State != string(cluster.ReplicaDestroying)
		}) {
			i.failf("the spill of partition %d waits for the stopped node: %+v", index, partition.Storage)
		}
	}
}
