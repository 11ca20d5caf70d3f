package simulation

import (
	"bytes"
	"context"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/simdisk"
)

// snapshotControllers copies the disk of every controller. restore restarts them all on those
// copies. They must have no other role, so that no witness quarantines them.
func (i injector) snapshotControllers() (restore func()) {
	controllers := i.listMachinesWithRole(cluster.RoleController)
	snapshots := make([]*simdisk.Disk, len(controllers))
	for index, m := range controllers {
		m.update(func() { snapshots[index] = m.disk.CrashClone(100, 0) })
	}
	return func() {
		defer cutPower(controllers)()
		for index, m := range controllers {
			i.markDestroyed(i.swapDisk(m, snapshots[index], true))
		}
	}
}

// rollBackControllers makes the controllers forget a new node, new partitions, a rule change and an erasure.
func (i injector) rollBackControllers() {
	restore := func() {}
	var added *machine
	change := i.drawLostRuleChange()
	change.beginLoss = func() {
		i.reserveLedger(change, func() { restore = i.snapshotControllers() })
		added = i.growCluster()
		i.waitUntilRepaired()
		i.sleep(5 * time.Second)
	}
	change.endLoss = func() {
		i.waitForTombstones(added)
		restore()
		i.waitUntilRepaired()
		i.ledgerReservation.Store(nil)
	}
	change.run()
}

// loseSlotMove leaves every node with a map that has a new partition but not the move of its
// slots, which the partition logs have committed.
func (i injector) loseSlotMove() {
	const mapPath = dataDirectory + "/map"
	collectors := i.listMachinesWithRole(cluster.RoleCollector)
	readMap := func() (data []byte) {
		collectors[0].update(func() { data, _ = platform.ReadFile(collectors[0].disk.Clone(), mapPath) })
		return data
	}
	restore := func() {}
	i.reserveLedger(i.drawLostRuleChange(), func() { restore = i.snapshotControllers() })
	i.processes.Go(func() {
		i.retryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	})
	initialMap := readMap()
	grownMap := initialMap
	for bytes.Equal(grownMap, initialMap) && platform.Sleep(i.ctx, time.Millisecond) == nil {
		grownMap = readMap()
	}
	i.waitForCluster("the move of the slots", func(description *client.Cluster) bool { return len(description.Slots) > 1 })
	i.sleep(10 * time.Second)

	restorePower := cutPower(collectors)
	for _, m := range collectors {
		if err := platform.WriteFileAtomically(m.disk, mapPath, grownMap); err != nil {
			i.failf("replace the map of %s: %v", m.name, err)
		}
	}
	restore()
	restorePower()
	// With three partitions, the planner does not repeat the lost move.
	i.retryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 3) })
	i.waitUntilRepaired()
	i.ledgerReservation.Store(nil)
	i.sleep(15 * time.Second)
}
