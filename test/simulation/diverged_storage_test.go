package simulation

import (
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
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
	addScenario("rollback-behind-shards", time.Second, injector.keepRegroupedOffsets)
	addScenario("rollback-behind-shards-and-lost-leader", time.Second, injector.recoverRegroupedOffsets)
}
