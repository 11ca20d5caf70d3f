package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

func removeMachine(machines []*simulator.Machine, removed *simulator.Machine) []*simulator.Machine {
	return slices.DeleteFunc(machines, func(m *simulator.Machine) bool { return m == removed })
}

// rollBackBehindStorage restores a follower to before batches that the first holderCount storage nodes have taken. Those are
// down while it boots, and the controllers have restarted, so no witness answers. The old leader stays down.
func rollBackBehindStorage(i simulator.Injector, holderCount int) (series *batchSeries, startStorage, startLeader func()) {
	i.Sleep(8 * time.Second)
	leader, storage := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader), i.ListMachinesWithRole(cluster.RoleStorage)
	series = newBatchSeries(i)
	series.sendNewBatches(1)
	i.Sleep(5 * time.Second)
	startOthers := simulator.CutPower(storage[holderCount:])
	startLeader = rollBackUnnoticed(i, leader, func() {
		series.sendSpacedBatches()
		startStorage = simulator.CombineEnds([]func(){simulator.CutPower(storage[:holderCount]), startOthers})
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	})
	return series, startStorage, startLeader
}

// repairDivergedStorage lets the new leader use the offsets of the stored batches again.
func repairDivergedStorage(i simulator.Injector, holderCount int) {
	series, startStorage, startLeader := rollBackBehindStorage(i, holderCount)
	series.sendNewBatches(seriesBatchCount)
	startStorage()
	i.Sleep(simulator.DrawDuration(i.Random, 0, 15*time.Second))
	startLeader()
	series.checkResent()
}

// repairBesideFullSpill starts the diverged storage replicas once the spill of the new leader refuses batches.
func repairBesideFullSpill(i simulator.Injector) {
	series, startStorage, startLeader := rollBackBehindStorage(i, 2)
	for err := error(nil); err == nil; {
		ctx, cancel := context.WithTimeout(i.Ctx, 12*time.Second)
		var ack client.Ack
		ack, err = series.sendUntilDone(ctx, len(series.positions))
		if cancel(); err == nil {
			series.positions = append(series.positions, ack.Position)
			i.Sleep(time.Second)
		}
	}
	startStorage()
	startLeader()
	series.sendNewBatches(1)
	series.checkResent()
}

// resendFromLastStorageCopy also restores one storage node, so the other has the last copy. That
// returns after rounds have passed its offsets and it has been replaced.
func resendFromLastStorageCopy(i simulator.Injector) {
	i.Sleep(8 * time.Second)
	leader, storage := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader), i.ListMachinesWithRole(cluster.RoleStorage)
	series := &batchSeries{Injector: i, entry: leader}
	startControllers := simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))
	var startHolder func()
	startLeader := rollBackUnnoticed(i, leader, func() {
		var snapshot *simdisk.Disk
		storage[1].Update(func() { snapshot = storage[1].Disk.CrashClone(100, 0) })
		series.sendSpacedBatches()
		startHolder = simulator.CutPower(storage[:1])
		time.AfterFunc(time.Second, simulator.CutPower(storage[1:]))
		i.MarkDestroyed(i.SwapDisk(storage[1], snapshot, true))
	})
	startControllers()
	i.AddMachine([]cluster.Role{cluster.RoleStorage})
	series.entry = i.ListMachines()[0]
	series.sendNewBatches(100)
	i.Sleep(20 * time.Second)
	startHolder()
	startLeader()
	series.checkResent()
}

// keepRegroupedOffsets checks that the rolled-back logs elect no leader behind the shards.
func keepRegroupedOffsets(i simulator.Injector) {
	series, startStorage, startLeader := rollBackBehindStorage(i, 2)
	time.AfterFunc(10*time.Second, startStorage)
	time.AfterFunc(20*time.Second, startLeader)
	series.sendNewBatches(seriesBatchCount)
	series.checkResent()
}

// recoverRegroupedOffsets is keepRegroupedOffsets with the disk of the old leader destroyed.
func recoverRegroupedOffsets(i simulator.Injector) {
	description := i.WaitUntilRepaired()
	series, startStorage, startLeader := rollBackBehindStorage(i, 2)
	i.Sleep(10 * time.Second)
	startStorage()
	lost := []*simulator.Machine{i.Rollback.Leader}
	i.Rollback.IsLeaderLost = true
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){startLeader, restorePower})()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(2)
	i.WaitForCluster("the recovery", func(current *client.Cluster) bool { return len(current.Partitions[0].Recoveries) > 0 })
	series.sendNewBatches(seriesBatchCount)
	series.checkResent()
}

// rollBackManyOffsets gives the first holderCount storage nodes a lost history with the batches of write, and batchCount later ones.
// It returns when a new leader runs, with the functions that start those nodes and the old leader.
func rollBackManyOffsets(i simulator.Injector, holderCount, batchCount int, write func()) (series *batchSeries, startHolders, startLeader func()) {
	i.Sleep(8 * time.Second)
	leader, storage := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader), i.ListMachinesWithRole(cluster.RoleStorage)
	series = newBatchSeries(i)
	startOthers := simulator.CutPower(storage[holderCount:])
	startLeader = rollBackUnnoticed(i, leader, func() {
		write()
		series.sendNewBatches(batchCount)
		i.Sleep(6 * time.Second)
		startHolders = simulator.CutPower(storage[:holderCount])
		simulator.CutPower(i.ListMachinesWithRole(cluster.RoleController))()
	})
	series.sendNewBatches(1)
	startOthers()
	return series, startHolders, startLeader
}

// repairBesideLostHistory damages a segment of the new history under directory, while
// no leader runs, and a storage replica has other records at its offsets.
func repairBesideLostHistory(i simulator.Injector, directory string) {
	storage := i.ListMachinesWithRole(cluster.RoleStorage)
	series, startHolder, startLeader := rollBackManyOffsets(i, 1, 50, func() {})
	collectors := removeMachine(i.ListMachinesWithRole(cluster.RoleCollector), i.Rollback.Leader)
	target, others := storage[1], collectors
	startStorage := func() {}
	if directory == datadir.Log {
		target, others, startStorage = collectors[0], collectors[1:], simulator.CutPower(storage[1:])
	}
	sendLargeBatch(i)
	startOthers, startTarget := simulator.CutPower(others), simulator.CutPower([]*simulator.Machine{target})
	damageLargeSegment(i, client.Replica{Node: target.Name}, directory, 50)
	simulator.CombineEnds([]func(){startHolder, startTarget})()
	i.Sleep(30 * time.Second)
	startOthers()
	// Until storage has it, the large segment must stay on target.
	startHolder = simulator.CutPower(storage[:1])
	if i.Sleep(15 * time.Second); !hasLargeSegment(i, target, directory) {
		i.Failf("%s has replaced its segment with the records of a lost history", target.Name)
	}
	simulator.CombineEnds([]func(){startHolder, startStorage, startLeader})()
	series.checkResent()
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

// repairSegmentOfLostHistory damages one of two storage replicas of a lost history. It must not resend the records that the new one has at those offsets.
func repairSegmentOfLostHistory(i simulator.Injector) {
	series, startHolders, startLeader := rollBackManyOffsets(i, 2, 1, func() { sendLargeBatch(i) })
	series.sendNewBatches(50)
	i.Sleep(6 * time.Second)
	damaged := i.ListMachinesWithRole(cluster.RoleStorage)[0]
	damageLargeSegment(i, client.Replica{Node: damaged.Name}, datadir.Storage, 50)
	simulator.CombineEnds([]func(){startHolders, startLeader})()
	i.Sleep(30 * time.Second)
	erasureID := simulator.RuleChange{Injector: i}.FileErasure(linkedSubject)
	i.RetryUntilSuccess("an erasure", func(ctx context.Context, c *client.Client) error {
		_, err := c.GetReceipt(ctx, erasureID)
		if err != nil {
			_, recoveryErr := i.RecoverPartition(ctx, c, 0)
			err = errors.Join(err, recoveryErr)
		}
		return err
	})
	i.Sleep(6 * time.Second)
	requireCount(i, newSeriesCount(), int64(len(series.positions)))
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

func init() {
	addScenario := func(name string, regroupInterval time.Duration, run func(simulator.Injector)) {
		scenarios[name] = simulator.Scenario{HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: run, Configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.Window, c.RegroupInterval = time.Hour, regroupInterval
		}}
	}
	addScenario("rollback-behind-one-storage-replica", 0, func(i simulator.Injector) { repairDivergedStorage(i, 1) })
	addScenario("rollback-behind-storage", 0, func(i simulator.Injector) { repairDivergedStorage(i, 2) })
	addScenario("rollback-behind-a-replaced-storage-copy", time.Second, resendFromLastStorageCopy)
	fullSpill := scenarios["rollback-behind-storage"]
	configure := fullSpill.Configure
	fullSpill.Run, fullSpill.Configure = repairBesideFullSpill, func(c *config.Config) {
		configure(c)
		c.SpillQuota = 16 << 10
	}
	scenarios["rollback-behind-storage-and-full-spill"] = fullSpill
	addScenario("rollback-behind-shards", time.Second, keepRegroupedOffsets)
	addScenario("rollback-behind-shards-and-lost-leader", time.Second, recoverRegroupedOffsets)
	for name, run := range map[string]func(simulator.Injector){
		"damaged-storage-beside-a-lost-history": func(i simulator.Injector) { repairBesideLostHistory(i, datadir.Storage) },
		"damaged-spill-beside-a-lost-history":   func(i simulator.Injector) { repairBesideLostHistory(i, datadir.Log) },
		"damaged-storage-of-a-lost-history":     repairSegmentOfLostHistory,
	} {
		scenarios[name] = simulator.Scenario{
			HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: 3 * time.Second, Run: run,
			Configure: func(c *config.Config) { configureForLargeBatch(c); c.RegroupInterval = 0 },
		}
	}
}
