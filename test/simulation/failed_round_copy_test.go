package simulation

import (
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
)

// returnRunOfFailedRound stops a holder with the large batch in the run of a round that then fails.
// It returns after both copies of the shard that a later round has written are destroyed.
func (i injector) returnRunOfFailedRound() {
	for range 2 {
		i.addMachine([]cluster.Role{cluster.RoleStorage})
	}
	i.waitUntilRepaired()
	i.newBatchSeries().sendSpacedBatches()
	i.sleep(10 * time.Second)
	holder := i.listMachines()[0]
	i.deliverLargeBatch()
	startHolder := func() {}
	for isStopped := false; !isStopped && i.ctx.Err() == nil; {
		release := make(chan struct{})
		driver := i.blockAtStep(commitStep, false, release)
		if holders := i.listLargeSegmentHolders(datadir.Shards); len(holders) > 0 {
			holder, isStopped = holders[0], true
			startHolder = holder.holdDown(stopKill)
			driver.holdDown(stopKill)()
		}
		close(release)
	}
	for range 20 {
		i.sendLinkedRecord()
		i.sleep(2 * time.Second)
	}
	description := i.waitForCluster("the nodes", func(*client.Cluster) bool { return true })
	lost := removeMachine(i.listLargeSegmentHolders(datadir.Shards), holder)
	// The holder keeps its copy until it has compared it with the current ones.
	for _, other := range removeMachine(i.listMachinesWithRole(cluster.RoleStorage), holder) {
		time.AfterFunc(40*time.Second, i.blockLink(holder.name, other.name))
	}
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds([]func(){startHolder, restorePower})()
	i.sleep(10 * time.Second)
	i.attestDisks(description, lost, removedDisks)
	hasRun := i.hasLargeSegment(holder, datadir.Shards)
	i.recoverPartitions(2)
	if hasRun {
		i.expectCount(newLargeBatchCount(), largeBatchRowCount)
	}
}

func init() {
	scenarios["known-issue-last-copy-in-a-failed-round"] = scenario{
		seed: 1, hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: time.Second, run: injector.returnRunOfFailedRound,
		configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RepairDelay = 1, time.Hour, time.Second
		},
	}
}
