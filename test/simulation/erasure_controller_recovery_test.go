package simulation

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/commands/inspect"
	"github.com/torvik/tombline/internal/loadtools/verify"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// snapshotControllers copies the disk of every controller. restore restarts them all on those
// copies. They must have no other role, so that no witness quarantines them.
func snapshotControllers(i simulator.Injector) (restore func()) {
	controllers := i.ListMachinesWithRole(cluster.RoleController)
	snapshots := make([]*simdisk.Disk, len(controllers))
	for index, m := range controllers {
		m.Update(func() { snapshots[index] = m.Disk.CrashClone(100, 0) })
	}
	return func() {
		defer simulator.CutPower(controllers)()
		for index, m := range controllers {
			i.MarkDestroyed(i.SwapDisk(m, snapshots[index], true))
		}
	}
}

// rollBackControllers makes the controllers forget a new node, new partitions, a rule change and an erasure.
func rollBackControllers(i simulator.Injector) {
	restore := func() {}
	var added *simulator.Machine
	change := i.DrawLostRuleChange()
	change.BeginLoss = func() {
		i.ReserveLedger(change, func() { restore = snapshotControllers(i) })
		added = i.GrowCluster()
		i.WaitUntilRepaired()
		i.Sleep(5 * time.Second)
	}
	change.EndLoss = func() {
		i.WaitForTombstones(added)
		restore()
		i.WaitUntilRepaired()
		i.LedgerReservation.Store(nil)
	}
	change.Run()
}

// loseSlotMove leaves every node with a map that has a new partition but not the move of its
// slots, which the partition logs have committed.
func loseSlotMove(i simulator.Injector) {
	const mapPath = simulator.DataDirectory + "/map"
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	readMap := func() (data []byte) {
		collectors[0].Update(func() { data, _ = platform.ReadFile(collectors[0].Disk.Clone(), mapPath) })
		return data
	}
	restore := func() {}
	i.ReserveLedger(i.DrawLostRuleChange(), func() { restore = snapshotControllers(i) })
	i.Processes.Go(func() {
		i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	})
	initialMap := readMap()
	grownMap := initialMap
	for bytes.Equal(grownMap, initialMap) && platform.Sleep(i.Ctx, time.Millisecond) == nil {
		grownMap = readMap()
	}
	i.WaitForCluster("the move of the slots", func(description *client.Cluster) bool { return len(description.Slots) > 1 })
	i.Sleep(10 * time.Second)

	restorePower := simulator.CutPower(collectors)
	for _, m := range collectors {
		if err := platform.WriteFileAtomically(m.Disk, mapPath, grownMap); err != nil {
			i.Failf("replace the map of %s: %v", m.Name, err)
		}
	}
	restore()
	restorePower()
	// With three partitions, the planner does not repeat the lost move.
	i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 3) })
	i.WaitUntilRepaired()
	i.LedgerReservation.Store(nil)
	i.Sleep(15 * time.Second)
}

// eraseAfterLedgerRollback files an erasure with controllers that have forgotten the previous one,
// before any other node can tell them so. The nodes know the next sequence as scrubbed.
func eraseAfterLedgerRollback(i simulator.Injector) {
	change := i.DrawLostRuleChange()
	change.Attribute, change.Prefix = verify.SubjectKey, ""
	var subjects []inspect.Subject
	for ordinal := range 2 {
		subjects = append(subjects, inspect.Subject{Key: verify.SubjectKey, Value: fmt.Sprintf("rider-rules-%d%d-x", change.Index, ordinal)})
	}
	restore := func() {}
	i.ReserveLedger(change, func() { restore = snapshotControllers(i) })
	change.FileErasure(subjects[0])
	isCompleted := func(description *client.Cluster) bool {
		return description.CompletedSequence == description.ErasureSequence
	}
	i.WaitForCluster("the first erasure", isCompleted)

	controllers := i.ListMachinesWithRole(cluster.RoleController)
	var unblocks []func()
	for _, collector := range i.ListMachinesWithRole(cluster.RoleCollector) {
		for _, controller := range controllers {
			unblocks = append(unblocks, i.BlockLink(collector.Name, controller.Name))
		}
	}
	restore()
	i.RetryUntilSuccess("the start of the controllers", func(ctx context.Context, _ *client.Client) error {
		_, err := controllers[0].NewClient().GetRules(ctx)
		return err
	})
	time.AfterFunc(1500*time.Millisecond, simulator.CombineEnds(unblocks))
	i.RetryUntilSuccess("filing the second erasure", func(ctx context.Context, _ *client.Client) error {
		_, err := controllers[0].NewClient().FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{client.Subject(subjects[1])}})
		return err
	})
	i.WaitForCluster("the second erasure", isCompleted)
	i.LedgerReservation.Store(nil)
	if rejectedCount := change.SendBatch(0, subjects); rejectedCount != len(subjects) {
		i.Failf("%d records of erased subjects are rejected, expected %d", rejectedCount, len(subjects))
	}
}

func setRepairDelay(delay time.Duration) func(*config.Config) {
	return func(c *config.Config) { c.RepairDelay = delay }
}

func loseTwoOfFourControllers(i simulator.Injector) {
	for len(i.ListMachinesWithRole(cluster.RoleController)) < 4 {
		i.AddMachine([]cluster.Role{cluster.RoleController})
	}
	i.LoseControllerMajority(true)
}

func init() {
	scenarios["stale-survivor-beside-clients"] = simulator.Scenario{Run: func(i simulator.Injector) { i.LoseControllerMajority(true) }}
	scenarios["stale-survivor-beside-a-current-one"] = simulator.Scenario{Configure: setRepairDelay(time.Hour), Run: loseTwoOfFourControllers}
	scenarios["stale-survivor-beside-a-stopped-one"] = simulator.Scenario{Configure: setRepairDelay(time.Hour), Run: simulator.Injector.RecoverBesideStoppedSurvivor}
	// With this seed the survivor is the added controller, which is in no join list and leaves the group while it is down.
	scenarios["survivor-that-the-group-has-replaced"] = simulator.Scenario{Seed: 13, Configure: setRepairDelay(time.Second), Run: loseTwoOfFourControllers}
}
