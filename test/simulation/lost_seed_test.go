package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
)

func listLogNodes(description *client.Cluster, state string) (names []string) {
	for _, replica := range description.Partitions[0].Log {
		if replica.State == state {
			names = append(names, replica.Node)
		}
	}
	return names
}

// loseSeedOfRecovery destroys two of four voters, and then the seed of the recovery before
// it has a second replica. The next recovery must continue from the other survivor.
func (i injector) loseSeedOfRecovery() {
	i.addMachine([]cluster.Role{cluster.RoleCollector})
	i.sleep(15 * time.Second)
	description := i.waitUntilRepaired()
	voters := listLogNodes(description, "active")
	lost := []*machine{i.findMachine(voters[0]), i.findMachine(voters[1])}
	spare := slices.DeleteFunc(i.listMachinesWithRole(cluster.RoleCollector), func(m *machine) bool { return slices.Contains(voters, m.name) })[0]
	stallLog := func(m *machine) (end func()) {
		return setFault(m, &m.faults.stalledDirectory, getDirectoryPath(datadir.Log))
	}

	// The spare becomes the fourth voter while no controller can remove the first.
	endStall, startFirst := stallLog(spare), lost[0].holdDown(stopKill)
	i.waitForCluster("a joining log", func(current *client.Cluster) bool { return len(listLogNodes(current, "joining")) > 0 })
	i.sleep(3 * time.Second)
	restoreControllers := cutPower(i.listMachinesWithRole(cluster.RoleController))
	endStall()
	i.sleep(10 * time.Second)
	restorePower, removedDisks := i.removeDisks(lost)
	restoreControllers()
	startFirst()
	restorePower()
	var ends []func()
	for _, m := range lost {
		ends = append(ends, i.blockLink(voters[2], m.name), i.blockLink(spare.name, m.name))
	}
	i.attestDisks(description, lost, removedDisks)
	i.sleep(10 * time.Second)

	seed := []*machine{i.findMachine(i.recoverLog().Seed)}
	restorePower, removedDisks = i.removeDisks(seed)
	i.sleep(40 * time.Second)
	restorePower()
	i.attestDisks(description, seed, removedDisks)
	combineEnds(ends)()
	if second := i.recoverLog(); second.IdempotencyRecordsLost {
		i.failf("the second recovery is %+v, expected the other survivor as its seed", second)
	}
	i.recoverPartitions(3)
}

// recoverLog calls recover for partition 0 until that re-forms its log.
func (i injector) recoverLog() (recovery *client.Recovery) {
	for recovery == nil || recovery.MayBeLostAfter == nil {
		i.retryUntilSuccess("the recovery of the log", func(ctx context.Context, c *client.Client) (err error) {
			recovery, err = i.recoverPartition(ctx, c, 0)
			return err
		})
		if i.ctx.Err() != nil {
			return &client.Recovery{Seed: i.listMachines()[0].name}
		}
	}
	return recovery
}

func init() {
	scenarios["lost-seed"] = scenario{
		configure: func(c *config.Config) {
			c.Partitions, c.RepairDelay, c.SpillQuota = 1, 10*time.Second, config.Default().SpillQuota
		},
		clientDuration: 4 * time.Minute, run: injector.loseSeedOfRecovery,
	}
}
