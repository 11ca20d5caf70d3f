package fanout

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// mayHaveSalvagedRows reports whether the shards of pinned may have rows of partition above its frontier.
func mayHaveSalvagedRows(pinned *layout.Layout, partition cluster.PartitionID) bool {
	frontier := pinned.GetFrontier(partition)
	return slices.ContainsFunc(pinned.Salvages, func(salvage layout.Salvage) bool {
		lost, isAffected := salvage.Lost[partition]
		hasTail := lost.TailAfter != math.MaxUint64 && (lost.TailAfter == 0 || partitionrpc.GetRecoveryCount(frontier) <= partitionrpc.GetRecoveryCount(lost.TailAfter))
		return isAffected && (frontier < lost.GapThrough || hasTail)
	})
}

// runSalvagePass delivers the rows that a salvage has put into shards without moving the frontier. Later passes skip them.
func (s *runningStream) runSalvagePass(ctx context.Context, pinned *layout.Layout, windows []*layout.Window, partitions []Target) error {
	pin := NewPin(pinned)
	for _, partition := range partitions {
		offsets := store.Range{After: max(partition.After, pinned.GetFrontier(partition.Partition)), Through: cmp.Or(partition.Through, math.MaxUint64)}
		if offsets.After < offsets.Through && mayHaveSalvagedRows(pinned, partition.Partition) {
			pin.setPartitionOffsets(partition.Partition, offsets)
		}
	}
	if pin.PartitionOffsets == nil {
		return nil
	}
	var salvaged positionSet
	err := s.runPass(ctx, pin, s.listShardTargets(pinned, windows), func(rows []record.Row, afterRound layout.Round) error {
		s.mutex.Lock()
		for index := range rows {
			salvaged.add(rows[index].Position)
		}
		s.mutex.Unlock()
		return s.Visit(rows, afterRound)
	})
	s.delivered = salvaged
	s.delivered.sort()
	return err
}
