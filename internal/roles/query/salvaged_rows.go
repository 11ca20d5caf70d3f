package query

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
func (s *rowStream) runSalvagePass(ctx context.Context, template *task, pinned *layout.Layout, partitions []target) error {
	task := template.withLayout(pinned)
	for _, partition := range partitions {
		offsets := store.Range{After: max(partition.After, pinned.GetFrontier(partition.Partition)), Through: cmp.Or(partition.Through, math.MaxUint64)}
		if offsets.After < offsets.Through && mayHaveSalvagedRows(pinned, partition.Partition) {
			task.setPartitionOffsets(partition.Partition, offsets)
		}
	}
	if task.PartitionOffsets == nil {
		return nil
	}
	pass := &rowStream{engine: s.engine, reportOutage: s.reportOutage, largeSlots: s.largeSlots, windows: s.windows, visit: func(rows []record.Row) error {
		s.mutex.Lock()
		for index := range rows {
			s.delivered.add(rows[index].Position)
		}
		s.mutex.Unlock()
		return s.visit(rows)
	}}
	err := pass.runPass(ctx, task, pass.listShardTargets(task, pinned))
	s.outcomes = pass.outcomes
	s.delivered.sort()
	return err
}
