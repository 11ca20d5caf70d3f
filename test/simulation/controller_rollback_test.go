package simulation

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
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

// eraseAfterLedgerRollback files an erasure with controllers that have forgotten the previous one,
// before any other node can tell them so. The nodes know the next sequence as scrubbed.
func (i injector) eraseAfterLedgerRollback() {
	change := i.drawLostRuleChange()
	change.attribute, change.prefix = verify.SubjectKey, ""
	var subjects []inspect.Subject
	for ordinal := range 2 {
		subjects = append(subjects, inspect.Subject{Key: verify.SubjectKey, Value: fmt.Sprintf("rider-rules-%d%d-x", change.index, ordinal)})
	}
	restore := func() {}
	i.reserveLedger(change, func() { restore = i.snapshotControllers() })
	change.fileErasure(subjects[0])
	isCompleted := func(description *client.Cluster) bool {
		return description.CompletedSequence == description.ErasureSequence
	}
	i.waitForCluster("the first erasure", isCompleted)

	controllers := i.listMachinesWithRole(cluster.RoleController)
	var unblocks []func()
	for _, collector := range i.listMachinesWithRole(cluster.RoleCollector) {
		for _, controller := range controllers {
			unblocks = append(unblocks, i.blockLink(collector.name, controller.name))
		}
	}
	restore()
	i.retryUntilSuccess("the start of the controllers", func(ctx context.Context, _ *client.Client) error {
		_, err := controllers[0].newClient().GetRules(ctx)
		return err
	})
	time.AfterFunc(1500*time.Millisecond, combineEnds(unblocks))
	i.retryUntilSuccess("filing the second erasure", func(ctx context.Context, _ *client.Client) error {
		_, err := controllers[0].newClient().FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{client.Subject(subjects[1])}})
		return err
	})
	i.waitForCluster("the second erasure", isCompleted)
	i.ledgerReservation.Store(nil)
	if rejectedCount := change.sendBatch(0, subjects); rejectedCount != len(subjects) {
		i.failf("%d records of erased subjects are rejected, expected %d", rejectedCount, len(subjects))
	}
}
