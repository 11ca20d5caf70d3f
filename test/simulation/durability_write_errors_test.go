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
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// waitForHealth returns the description of the cluster once isExpected accepts its health, which must take at most timeout.
func waitForHealth(i simulator.Injector, timeout time.Duration, isExpected func(client.Health) bool) (description *client.Cluster) {
	startedAt := time.Now()
	i.RetryUntilSuccess("a change of the health", func(ctx context.Context, c *client.Client) (err error) {
		if description, err = c.GetCluster(ctx); err == nil && !isExpected(description.Health) {
			err = fmt.Errorf("health is %+v", description.Health)
		}
		if err != nil && time.Since(startedAt) > timeout {
			i.Failf("after %v: %v", timeout, err)
		}
		return err
	})
	return description
}

// failAllocations fails the creation and growth of the files of target whose path contains pathPart, and waits until the health shows that.
func failAllocations(i simulator.Injector, series *batchSeries, target *simulator.Machine, pathPart string) (end func()) {
	end = simulator.SetFault(target, &target.Faults.FullPathPart, pathPart)
	series.sendNewBatches(3)
	waitForHealth(i, 20*time.Second, func(health client.Health) bool {
		return health.Data.State == client.DataDegraded && strings.Contains(health.Data.Description, target.Name+" cannot write")
	})
	return end
}

func failSpillOfLeader(i simulator.Injector) {
	series := &batchSeries{Injector: i, entry: i.ListMachines()[0]}
	defer failAllocations(i, series, i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader), "/spill/")()
	i.Sleep(20 * time.Second)
	if err := series.checkCount(i.Ctx, series.entry); err != nil {
		i.Failf("count while the former leader cannot spill: %v", err)
	}
}

func failWritesOfReplicas(i simulator.Injector) {
	i.AddMachine([]cluster.Role{cluster.RoleCollector})
	series := &batchSeries{Injector: i, entry: i.ListMachines()[0]}
	for _, directory := range []string{datadir.Log, datadir.Storage} {
		partition := i.WaitUntilRepaired().Partitions[0]
		replicas := partition.Storage
		if directory == datadir.Log {
			replicas = slices.DeleteFunc(partition.Log, func(replica client.Replica) bool { return replica.Node == partition.Leader })
		}
		end := failAllocations(i, series, i.FindMachine(replicas[0].Node), simulator.GetDirectoryPath(directory))
		id := simulator.RuleChange{Injector: i}.FileErasure(inspect.Subject{Key: "device.id", Value: "d-" + directory})
		i.RetryUntilSuccess("an erasure beside a replica that cannot write", func(ctx context.Context, c *client.Client) error {
			erasure, err := c.GetErasure(ctx, id)
			if err == nil && erasure.State != client.ErasureCompleted {
				err = fmt.Errorf("erasure is %s: %s", erasure.State, erasure.Reason)
			}
			return err
		})
		waitForHealth(i, 30*time.Second, func(health client.Health) bool { return health.Data.State == client.DataSafe })
		end()
	}
}

func fillFollowers(i simulator.Injector) {
	series := &batchSeries{Injector: i, entry: i.ListMachines()[0]}
	leader := i.FindMachine(i.WaitUntilRepaired().Partitions[0].Leader)
	followers := slices.DeleteFunc(i.ListMachinesWithRole(cluster.RoleCollector), func(m *simulator.Machine) bool { return m == leader })
	endStall := i.StallEverywhere(datadir.Storage)
	series.sendNewBatches(3)
	i.Sleep(10 * time.Second)

	// The quorum does not need the first follower, whose disk is not full of spill.
	defer simulator.SetFault(followers[0], &followers[0].Faults.IsLow, true)()
	i.Sleep(5 * time.Second)
	waitForHealth(i, 0, func(health client.Health) bool { return health.Writes.State == client.WritesAccepted })
	series.sendNewBatches(3)
	defer simulator.SetFault(followers[1], &followers[1].Faults.IsLow, true)()
	waitForHealth(i, 5*time.Second, func(health client.Health) bool { return strings.Contains(health.Writes.Description, "the follower") })

	// The log of the first follower cannot store the durable offset.
	defer simulator.SetFault(followers[0], &followers[0].Faults.FullPathPart, simulator.GetDirectoryPath(datadir.Log))()
	endStall()
	i.RetryUntilSuccess("the release of the spill", func(ctx context.Context, c *client.Client) error {
		description, err := c.GetCluster(ctx)
		if err == nil && slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.Name == followers[0].Name && node.SpillBytes > 0 }) {
			err = fmt.Errorf("%s still has a spill", followers[0].Name)
		}
		return err
	})
}

func init() {
	configure := func(c *config.Config) { configureOnePartition(c); c.RepairDelay = 8 * time.Second }
	// The leader kept its partition although it could build no segment, so every query failed.
	scenarios["leader-cannot-spill"] = simulator.Scenario{Configure: configure, Run: failSpillOfLeader}
	// Such replicas stayed active, blocked erasures for ever, and left the health safe.
	scenarios["unwritable-replicas"] = simulator.Scenario{Configure: configure, Run: failWritesOfReplicas}
	// The leader accepted batches until the followers had no space for the entry that frees their spills.
	scenarios["followers-without-space"] = simulator.Scenario{Configure: configure, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: fillFollowers}
}
