package simulation

import (
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/records/record"
)

// loseSourcesOfJoiningReplica destroys both storage replicas while a third has copied
// only their first segments. The records of those must survive the recovery and a round.
func (i injector) loseSourcesOfJoiningReplica() {
	for range 2 {
		i.addMachine([]cluster.Role{cluster.RoleStorage, cluster.RoleQuery})
	}
	description := i.waitUntilRepaired()
	endStall := i.stallEverywhere(datadir.Shards)
	i.sleep(2 * time.Second)
	i.sendLinkedRecord()
	i.sleep(5 * time.Second)
	sources := i.waitUntilRepaired().Partitions[0].Storage
	for index := range 60 {
		i.deliverLogs([]record.Row{{Signal: record.Logs, Time: uint64(1 + index)}})
		i.sleep(i.config.CutInterval)
	}
	if i.ctx.Err() != nil {
		return
	}
	lost := []*machine{i.findMachine(sources[0].Node), i.findMachine(sources[1].Node)}
	var ends []func()
	for _, m := range i.listMachinesWithRole(cluster.RoleStorage) {
		if !slices.Contains(lost, m) {
			ends = append(ends, setFault(m, &m.faults.maxSyncDelay, 300*time.Millisecond))
		}
	}
	startFirst := lost[0].holdDown(stopKill)
	i.waitForCluster("a partial copy", func(current *client.Cluster) bool {
		return slices.ContainsFunc(current.Partitions[0].Storage, func(r client.Replica) bool { return r.State == "joining" && r.Offset >= sources[1].Offset })
	})
	restorePower, removedDisks := i.removeDisks(lost)
	combineEnds(append(ends, startFirst, restorePower, endStall))()
	i.attestDisks(description, lost, removedDisks)
	i.recoverPartitions(len(lost))
	recovered := i.waitUntilRepaired()
	if !slices.ContainsFunc(recovered.Partitions[0].Recoveries, func(r client.Recovery) bool { return r.LostThrough != nil }) {
		i.failf("no recovery reports a loss")
	}
	count := client.CountRequest{QueryRequest: client.QueryRequest{Selection: linkedSelection}}
	i.requireCount(count, 1)
	i.waitForCluster("a round", func(current *client.Cluster) bool {
		return current.Layout.CommittedRound > recovered.Layout.CommittedRound
	})
	i.requireCount(count, 1)
}

func init() {
	scenarios["lost-sources-of-joining-replica"] = scenario{
		configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window = 1, time.Hour
		},
		hasDedicatedControllers: true, hasDedicatedCollectors: true, clientDuration: 4 * time.Minute, run: injector.loseSourcesOfJoiningReplica,
	}
}
