package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// loseAddedPartitionWithControllers destroys most controllers and every running replica of an added
// partition. The only survivor that has run since has no replica of it. recover must report its batches.
func loseAddedPartitionWithControllers(i simulator.Injector) {
	witness := i.AddMachineWithDisk([]cluster.Role{cluster.RoleQuery}, i.Disks.NewDisk(), false)
	i.Sleep(20 * time.Second)
	description := i.WaitUntilRepaired()
	controllers, collectors := i.ListMachinesWithRole(cluster.RoleController), i.ListMachinesWithRole(cluster.RoleCollector)
	startController := controllers[1].HoldDown(simulator.StopKill)
	i.Sleep(10 * time.Second)
	startCollector := collectors[2].HoldDown(simulator.StopKill)
	i.RetryUntilSuccess("adding a partition", func(ctx context.Context, c *client.Client) error { return c.SetPartitionCount(ctx, 2) })
	series, batch := &batchSeries{Injector: i, entry: collectors[0]}, simulator.SentBatch{}
	for number := 0; !strings.HasPrefix(batch.Position, "1:") && i.Ctx.Err() == nil; number++ {
		batch.Position = series.sendBatch(number).Position
		i.Sleep(time.Second)
	}
	lost := []*simulator.Machine{controllers[0], controllers[2], collectors[0], collectors[1]}
	// A node that runs until the recovery would store its map then.
	startWitness := witness.HoldDown(simulator.StopKill)
	restorePower, removedDisks := i.RemoveDisks(lost)
	i.RecoverControllers(controllers[1])
	simulator.CombineEnds([]func(){startController, startCollector, startWitness, restorePower})()
	i.WaitUntilRegistered(i.ListMachines())
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	var recoveries []client.Recovery
	for _, partition := range i.WaitUntilRepaired().Partitions {
		recoveries = slices.Concat(recoveries, partition.Recoveries)
	}
	// The loss of the shards has no bearing on a batch that no round has taken.
	for index := range recoveries {
		recoveries[index].WindowLosses = nil
	}
	if batch.BoundReportedLoss(recoveries, 1) == 0 {
		i.Failf("no recovery reports the batch at %s: %+v", batch.Position, recoveries)
	}
}

func init() {
	scenarios["added-partition-lost-with-the-controllers"] = simulator.Scenario{
		Configure: configureOnePartition, HasTwoStorageNodes: true, ClientDuration: time.Second, Run: loseAddedPartitionWithControllers,
	}
}
