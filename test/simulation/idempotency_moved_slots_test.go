package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/simulator"
)

// retryAfterTwoSlotMoves loses the log to which slots have moved, just as they move on. Only their first partition still has the idempotency records.
func retryAfterTwoSlotMoves(i simulator.Injector) {
	description := i.WaitUntilRepaired()
	controller, series := i.FindMachine(description.ControllerLeader).NewClient(), newBatchSeries(i)
	series.sendNewBatches(48)
	i.Sleep(3 * time.Second)
	growUntil := func(partitionCount int, isReached func(client.SlotRange) bool) {
		i.RetryUntilSuccess("adding a partition", func(ctx context.Context, _ *client.Client) error {
			return controller.SetPartitionCount(ctx, partitionCount)
		})
		for !slices.ContainsFunc(description.Slots, isReached) && i.Ctx.Err() == nil {
			if current, err := controller.GetCluster(i.Ctx); err == nil {
				description = current
			}
		}
	}
	growUntil(2, func(slots client.SlotRange) bool { return slots.Partition == 1 })
	collectors := i.ListMachinesWithRole(cluster.RoleCollector)
	seed := collectors[slices.IndexFunc(collectors, func(m *simulator.Machine) bool {
		return m != i.FindMachine(description.Partitions[0].Leader) && m != i.FindMachine(description.Partitions[1].Leader)
	})]
	restoreSeed := simulator.CutPower([]*simulator.Machine{seed})
	growUntil(2, func(slots client.SlotRange) bool { return slots.Partition == 1 && slots.MovingFrom == nil })
	growUntil(3, func(slots client.SlotRange) bool { return slots.MovingFrom != nil && *slots.MovingFrom == 1 })

	lost := removeMachine(collectors, seed)
	restoreLost, removedDisks := i.RemoveDisks(lost)
	restoreSeed()
	restoreLost()
	i.AttestDisks(description, lost, removedDisks)
	i.RecoverPartitions(len(lost))
	series.checkRetries()
}

func init() {
	scenarios["retry-after-two-slot-moves-and-a-lost-log"] = simulator.Scenario{
		Configure: configureOnePartition, HasDedicatedControllers: true, HasDedicatedCollectors: true, Run: retryAfterTwoSlotMoves,
	}
}
