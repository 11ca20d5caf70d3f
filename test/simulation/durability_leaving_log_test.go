package simulation

import (
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// recoverFromLeavingLog commits batches with a voter that the map has released, and destroys the other two of that quorum.
func recoverFromLeavingLog(i simulator.Injector) {
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	i.WaitUntilRegistered(i.ListMachines())
	leader, leaving := findLogMachines(i)
	series, description := &batchSeries{Injector: i, entry: leader}, i.WaitUntilRepaired()
	series.sendNewBatches(3)
	var lagging, replacement *simulator.Machine
	for _, m := range i.ListMachinesWithRole(cluster.RoleCollector) {
		if !slices.ContainsFunc(description.Partitions[0].Log, func(replica client.Replica) bool { return replica.Node == m.Name }) {
			replacement = m
		} else if m != leader && m != leaving {
			lagging = m
		}
	}
	controllers := i.ListMachinesWithRole(cluster.RoleController)
	go i.Drain(leaving)
	for isLeaving := false; !isLeaving && i.Ctx.Err() == nil; i.Sleep(time.Millisecond) {
		current, err := controllers[0].NewClient().GetCluster(i.Ctx)
		isLeaving = err == nil && slices.ContainsFunc(current.Partitions[0].Log, func(replica client.Replica) bool { return replica.State == string(cluster.ReplicaLeaving) })
	}
	ends := []func(){lagging.HoldDown(simulator.StopKill)}
	for _, m := range controllers {
		ends = append(ends, i.BlockLink(m.Name, leader.Name))
	}
	series.sendNewBatches(3)
	lost := []*simulator.Machine{leader, replacement}
	restorePower, removedDisks := i.RemoveDisks(lost)
	simulator.CombineEnds(append(ends, restorePower))()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	series.entry = lagging
	series.checkResent()
}

func init() {
	// The recovery preferred the shorter log of a member.
	scenarios["recovery-from-a-leaving-log"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: recoverFromLeavingLog,
	}
}
