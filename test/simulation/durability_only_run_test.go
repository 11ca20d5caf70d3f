package simulation

import (
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// returnRunAfterLossOfAllShards is returnRunOfFailedRound for the first round, so that its holder has no committed shard.
func returnRunAfterLossOfAllShards(i simulator.Injector) {
	holder := i.ListMachinesWithRole(cluster.RoleStorage)[0]
	deliverLargeBatch(i.NewInjector(200))
	release := make(chan struct{})
	driver := blockAtStep(i, simulator.CommitStep, false, release)
	startHolder := holder.HoldDown(simulator.StopKill)
	driver.HoldDown(simulator.StopKill)()
	close(release)
	if !hasLargeSegment(i, holder, datadir.Shards) {
		i.Failf("the first round lacks the large batch")
	}
	i.AddMachineWithDisk([]cluster.Role{cluster.RoleStorage}, i.Disks.NewDisk(), false)
	i.Sleep(90 * time.Second)
	description := i.WaitForCluster("a round", func(current *client.Cluster) bool { return current.Layout.CommittedRound > 0 })
	lost := removeMachine(i.ListMachinesWithRole(cluster.RoleStorage), holder)
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds([]func(){startHolder, restorePower})()
	i.Sleep(10 * time.Second)
	i.AttestDisks(description, lost, removedDisks)
	if !hasLargeSegment(i, holder, datadir.Shards) {
		i.Failf("%s has no run with the large batch", holder.Name)
	}
	i.RecoverPartitions(len(lost))
	i.Sleep(time.Minute)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
	deliverLargeBatch(i.NewInjector(200))
	i.Sleep(6 * time.Second)
	requireCount(i, newLargeBatchCount(), largeBatchRowCount)
}

func init() {
	scenarios["last-copy-in-a-failed-first-round"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: returnRunAfterLossOfAllShards,
		Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RegroupInterval, c.RepairDelay = 1, time.Hour, 10*time.Second, time.Second
		},
	}
	// With this seed, a round opens the next window before the recovery.
	beforeWindow := scenarios["last-copy-in-a-failed-first-round"]
	beforeWindow.Seed = 4
	scenarios["last-copy-in-a-failed-round-before-a-surviving-window"] = beforeWindow
	// With this one, the workload also files an erasure between the recovery and the return of the rows.
	beforeWindow.Seed = 10
	scenarios["last-copy-in-a-failed-round-beside-a-later-erasure"] = beforeWindow
}
