package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/commands/inspect"
)

func init() {
	configure := func(c *config.Config) { configureOnePartition(c); c.RepairDelay = 8 * time.Second }
	// The leader kept its partition although it could build no segment, so every query failed.
	scenarios["leader-cannot-spill"] = scenario{configure: configure, run: injector.failSpillOfLeader}
	// Such replicas stayed active, blocked erasures for ever, and left the health safe.
	scenarios["unwritable-replicas"] = scenario{configure: configure, run: injector.failWritesOfReplicas}
	// The leader accepted batches until the followers had no space for the entry that frees their spills.
	scenarios["followers-without-space"] = scenario{configure: configure, hasDedicatedControllers: true, hasDedicatedCollectors: true, run: injector.fillFollowers}
}

// waitForHealth returns the description of the cluster once isExpected accepts its health, which must take at most timeout.
func (i injector) waitForHealth(timeout time.Duration, isExpected func(client.Health) bool) (description *client.Cluster) {
	startedAt := time.Now()
	i.retryUntilSuccess("a change of the health", func(ctx context.Context, c *client.Client) (err error) {
		if description, err = c.GetCluster(ctx); err == nil && !isExpected(description.Health) {
			err = fmt.Errorf("health is %+v", description.Health)
		}
		if err != nil && time.Since(startedAt) > timeout {
			i.failf("after %v: %v", timeout, err)
		}
		return err
	})
	return description
}

// failAllocations fails the creation and growth of the files of target whose path contains pathPart, and waits until the health shows that.
func (i injector) failAllocations(series *batchSeries, target *machine, pathPart string) (end func()) {
	end = setFault(target, &target.faults.fullPathPart, pathPart)
	series.sendNewBatches(3)
	i.waitForHealth(20*time.Second, func(health client.Health) bool {
		return health.Data.State == client.DataDegraded && strings.Contains(health.Data.Description, target.name+" cannot write")
	})
	return end
}

func (i injector) failSpillOfLeader() {
	series := &batchSeries{injector: i, entry: i.listMachines()[0]}
	defer i.failAllocations(series, i.findMachine(i.waitUntilRepaired().Partitions[0].Leader), "/spill/")()
	i.sleep(20 * time.Second)
	if err := series.checkCount(i.ctx, series.entry); err != nil {
		i.failf("count while the former leader cannot spill: %v", err)
	}
}

func (i injector) failWritesOfReplicas() {
	i.addMachine([]cluster.Role{cluster.RoleCollector})
	series := &batchSeries{injector: i, entry: i.listMachines()[0]}
	for _, directory := range []string{datadir.Log, datadir.Storage} {
		partition := i.waitUntilRepaired().Partitions[0]
		replicas := partition.Storage
		if directory == datadir.Log {
			replicas = slices.DeleteFunc(partition.Log, func(replica client.Replica) bool { return replica.Node == partition.Leader })
		}
		end := i.failAllocations(series, i.findMachine(replicas[0].Node), getDirectoryPath(directory))
		id := ruleChange{injector: i}.fileErasure(inspect.Subject{Key: "device.id", Value: "d-" + directory})
		i.retryUntilSuccess("an erasure beside a replica that cannot write", func(ctx context.Context, c *client.Client) error {
			erasure, err := c.GetErasure(ctx, id)
			if err == nil && erasure.State != client.ErasureCompleted {
				err = fmt.Errorf("erasure is %s: %s", erasure.State, erasure.Reason)
			}
			return err
		})
		i.waitForHealth(30*time.Second, func(health client.Health) bool { return health.Data.State == client.DataSafe })
		end()
	}
}

func (i injector) fillFollowers() {
	series := &batchSeries{injector: i, entry: i.listMachines()[0]}
	leader := i.findMachine(i.waitUntilRepaired().Partitions[0].Leader)
	followers := slices.DeleteFunc(i.listMachinesWithRole(cluster.RoleCollector), func(m *machine) bool { return m == leader })
	endStall := i.stallEverywhere(datadir.Storage)
	series.sendNewBatches(3)
	i.sleep(10 * time.Second)

	// The quorum does not need the first follower, whose disk is not full of spill.
	defer setFault(followers[0], &followers[0].faults.isLow, true)()
	i.sleep(5 * time.Second)
	i.waitForHealth(0, func(health client.Health) bool { return health.Writes.State == client.WritesAccepted })
	series.sendNewBatches(3)
	defer setFault(followers[1], &followers[1].faults.isLow, true)()
	i.waitForHealth(5*time.Second, func(health client.Health) bool { return strings.Contains(health.Writes.Description, "the follower") })

	// The log of the first follower cannot store the durable offset.
	defer setFault(followers[0], &followers[0].faults.fullPathPart, getDirectoryPath(datadir.Log))()
	endStall()
	i.retryUntilSuccess("the release of the spill", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil && slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.Name == followers[0].name && node.SpillBytes > 0 }) {
			err = fmt.Errorf("%s still has a spill", followers[0].name)
		}
		return err
	})
}
