package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// loseStorageOfFailedRound destroys both storage replicas before the commit of the first round, whose run another node has.
func loseStorageOfFailedRound(i simulator.Injector) {
	for range 2 {
		i.AddMachineWithDisk([]cluster.Role{cluster.RoleStorage}, i.Disks.NewDisk(), false)
	}
	description := i.WaitUntilRepaired()
	deliverLargeBatch(i.NewInjector(200))
	release := make(chan struct{})
	driver := blockAtStep(i, simulator.CommitStep, false, release)
	var lost []*simulator.Machine
	for _, replica := range description.Partitions[0].Storage {
		lost = append(lost, i.FindMachine(replica.Node))
	}
	startDriver := driver.HoldDown(simulator.StopKill)
	restorePower, removedDisks := i.RemoveDisks(lost)
	close(release)
	simulator.CombineEnds([]func(){startDriver, restorePower})()
	i.AttestDisks(description, lost, removedDisks)
	// In about one run of five, the lost nodes are also the holders of that shard.
	hasRun := slices.ContainsFunc(i.ListMachinesWithRole(cluster.RoleStorage), func(m *simulator.Machine) bool { return hasLargeSegment(i, m, datadir.Shards) })
	i.RecoverPartitions(len(lost))
	i.Sleep(time.Minute)
	i.RetryUntilSuccess("the count", func(ctx context.Context, c *client.Client) error {
		response, err := c.Count(ctx, newLargeBatchCount())
		if err == nil && hasRun && response.Count != largeBatchRowCount {
			i.Failf("the count of the large batch is %d, expected %d", response.Count, largeBatchRowCount)
		}
		return err
	})
}

func init() {
	scenarios["run-of-lost-storage"] = simulator.Scenario{
		HasDedicatedControllers: true, HasDedicatedCollectors: true, ClientDuration: time.Second, Run: loseStorageOfFailedRound,
		Configure: func(c *config.Config) {
			configureShortWindows(c)
			c.Partitions, c.Window, c.RegroupInterval = 1, time.Hour, 40*time.Second
		},
	}
}
