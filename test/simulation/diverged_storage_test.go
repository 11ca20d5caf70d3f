package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

func removeMachine(machines []*machine, removed *machine) []*machine {
	return slices.DeleteFunc(machines, func(m *machine) bool { return m == removed })
}

// rollBackBehindStorage restores a follower to before batches that the first holderCount storage nodes have taken. Those are
// down while it boots, and the controllers have restarted, so no witness answers. The old leader stays down.
func (i injector) rollBackBehindStorage(holderCount int) (series *batchSeries, startStorage, startLeader func()) {
	i.sleep(8 * time.Second)
	leader, storage := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader), i.listMachinesWithRole(cluster.RoleStorage)
	series = i.newBatchSeries()
	series.sendNewBatches(1)
	i.sleep(5 * time.Second)
	startOthers := cutPower(storage[holderCount:])
	startLeader = i.rollBackUnnoticed(leader, func() {
		series.sendSpacedBatches()
		startStorage = combineEnds([]func(){cutPower(storage[:holderCount]), startOthers})
		cutPower(i.listMachinesWithRole(cluster.RoleController))()
	})
	return series, startStorage, startLeader
}

// repairDivergedStorage lets the new leader use the offsets of the stored batches again.
func (i injector) repairDivergedStorage(holderCount int) {
	series, startStorage, startLeader := i.rollBackBehindStorage(holderCount)
	series.sendNewBatches(seriesBatchCount)
	startStorage()
	i.sleep(drawDuration(i.random, 0, 15*time.Second))
	startLeader()
	series.checkResent()
}

// repairBesideFullSpill starts the diverged storage replicas once the spill of the new leader refuses batches.
func (i injector) repairBesideFullSpill() {
	series, startStorage, startLeader := i.rollBackBehindStorage(2)
	for err := error(nil); err == nil; {
		ctx, cancel := context.WithTimeout(i.ctx, 12*time.Second)
		var ack client.Ack
		ack, err = series.sendUntilDone(ctx, len(series.positions))
		if cancel(); err == nil {
			series.positions = append(series.positions, ack.Position)
			i.sleep(time.Second)
		}
	}
	startStorage()
	startLeader()
	series.sendNewBatches(1)
	series.checkResent()
}

// resendFromLastStorageCopy also restores one storage node, so the other has the last copy. That
// returns after rounds have passed its offsets and it has been replaced.
func (i injector) resendFromLastStorageCopy() {
	i.sleep(8 * time.Second)
	leader, storage := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader), i.listMachinesWithRole(cluster.RoleStorage)
	series := &batchSeries{injector: i, entry: leader}
	startControllers := cutPower(i.listMachinesWithRole(cluster.RoleController))
	var startHolder func()
	startLeader := i.rollBackUnnoticed(leader, func() {
		var snapshot *simdisk.Disk
		storage[1].update(func() { snapshot = storage[1].disk.CrashClone(100, 0) })
		series.sendSpacedBatches()
		startHolder = cutPower(storage[:1])
		time.AfterFunc(time.Second, cutPower(storage[1:]))
		i.markDestroyed(i.swapDisk(storage[1], snapshot, true))
	})
	startControllers()
	i.addMachine([]cluster.Role{cluster.RoleStorage})
	series.entry = i.listMachines()[0]
	series.sendNewBatches(100)
	i.sleep(20 * time.Second)
	startHolder()
	startLeader()
	series.checkResent()
}

// keepRegroupedOffsets checks that the rolled-back logs elect no leader behind the shards.
func (i injector) keepRegroupedOffsets() {
	series, startStorage, startLeader := i.rollBackBehindStorage(2)
	time.AfterFunc(10*time.Second, startStorage)
	time.AfterFunc(20*time.Second, startLeader)
	series.sendNewBatches(seriesBatchCount)
	series.checkResent()
}

// recoverRegroupedOffsets is keepRegroupedOffsets with the disk of the old leader destroyed.
func (i injector) recoverRegroupedOffsets() {
	description := i.waitUntilRepaired()
	series, startStorage, startLeader := i.rollBackBehindStorage(2)
	i.sleep(10 * time.Second)
	startStorage()
	lost := []*machine{i.rollback.leader}
	i.rollback.isLeaderLost = true
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){startLeader, restorePower})()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(2)
	i.waitForCluster("the recovery", func(current *client.Cluster) bool { return len(current.Partitions[0].Recoveries) > 0 })
	series.sendNewBatches(seriesBatchCount)
	series.checkResent()
}

func init() {
	addScenario := func(name string, regroupInterval time.Duration, run func(injector)) {
		scenarios[name] = scenario{hasDedicatedControllers: true, hasDedicatedCollectors: true, run: run, configure: func(c *config.Config) {
			configureShortWindows(c)
			configureOnePartition(c)
			c.Window, c.RegroupInterval = time.Hour, regroupInterval
		}}
	}
	addScenario("rollback-behind-one-storage-replica", 0, func(i injector) { i.repairDivergedStorage(1) })
	addScenario("rollback-behind-storage", 0, func(i injector) { i.repairDivergedStorage(2) })
	addScenario("rollback-behind-a-replaced-storage-copy", time.Second, injector.resendFromLastStorageCopy)
	fullSpill := scenarios["rollback-behind-storage"]
	configure := fullSpill.configure
	fullSpill.run, fullSpill.configure = injector.repairBesideFullSpill, func(c *config.Config) {
		configure(c)
		c.SpillQuota = 16 << 10
	}
	scenarios["rollback-behind-storage-and-full-spill"] = fullSpill
	addScenario("rollback-behind-shards", time.Second, injector.keepRegroupedOffsets)
	addScenario("rollback-behind-shards-and-lost-leader", time.Second, injector.recoverRegroupedOffsets)
}
