package execute

import (
	"cmp"
	"context"
	"fmt"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// source is the snapshot of a partition or a shard, and the offsets or rounds to read from it.
type source struct {
	snapshot  *store.Snapshot
	offsets   store.Range
	partition cluster.PartitionID
	isSpill   bool
	// shard is zero for a partition.
	shard layout.ShardID
	// peerCount is the number of shards in the window of shard, or task.Search.PartitionCount.
	peerCount int
}

func (s *source) isPartition() bool { return s.shard.Window == 0 }

func (s *source) String() string {
	if s.isPartition() {
		return fmt.Sprintf("partition %d", s.partition)
	}
	return fmt.Sprintf("shard %v", s.shard)
}

// openSources fills s.sources and s.report. Its only error is status.StaleLayout.
func (s *scan) openSources(ctx context.Context, request *scanRequest) error {
	for _, target := range request.Targets {
		var err error
		result := fanout.TargetResult{Partition: target.Partition}
		if target.IsPartition() {
			result.Start, result.Through, err = s.openPartition(ctx, target, request.FromSpill)
		} else if result.Shards, err = s.openShards(ctx, target.Shards); err == nil {
			continue
		}
		if status.Is(err, status.StaleLayout) {
			return err
		}
		if err != nil {
			result.Error = status.FromError(err)
		} else if request.Task.Search.ListsTerms {
			result.Terms = s.listTerms(target, result, request.FromSpill)
		}
		s.report.Targets = append(s.report.Targets, result)
	}
	return nil
}

// openPartition returns the offset above which the copy has every row, and the last offset that the scan reads.
func (s *scan) openPartition(ctx context.Context, target fanout.Target, fromSpill bool) (start, through logpos.Offset, err error) {
	if target.MinThrough <= target.After {
		target.MinThrough = 0 // The shards have those rows.
	}
	var snapshot *store.Snapshot
	replicas, isCurrent := s.server.replicas, true
	if fromSpill {
		snapshot, err = replicas.OpenSpill(ctx, target.Partition)
	} else {
		snapshot, isCurrent, err = replicas.OpenStorage(ctx, target.Partition, target.MinThrough)
	}
	if err != nil {
		return 0, 0, err
	}
	if snapshot.Through() < target.MinThrough || (target.Through == 0 && !isCurrent) {
		err = fmt.Errorf("the replica lags at offset %d", snapshot.Through())
	}
	if !fromSpill {
		err = cmp.Or(replicas.CheckFrontier(snapshot, target.Partition, target.After), checkStart(s.program.Task, snapshot.FindLastExpiredOffset(), target), err)
	}
	if err != nil {
		snapshot.Release()
		return 0, 0, err
	}
	if start = snapshot.Start(); fromSpill {
		start = max(start, partitionrpc.GetRecoveryOffset(snapshot.Through()))
	}
	offsets := store.Range{After: max(start, target.After), Through: cmp.Or(target.Through, snapshot.Through())}
	s.sources = append(s.sources, source{snapshot: snapshot, offsets: offsets, partition: target.Partition, isSpill: fromSpill, peerCount: s.program.Task.Search.PartitionCount})
	return start, offsets.Through, nil
}

// openShards returns those of shards that it cannot open, and the error of the first.
func (s *scan) openShards(ctx context.Context, shards fanout.ShardList) (_ fanout.ShardList, failure error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	task := s.program.Task
	selection := &store.ShardSelection{Selection: s.program.Selection, TraceIDs: task.TraceIDs, View: s.program.View}
	selection.Offsets = s.pin.Rounds
	var failed fanout.ShardListBuilder
	s.server.replicas.OpenShards(ctx, shards.All(), s.pin.LayoutVersion, selection, func(id layout.ShardID, shardCount int, snapshot *store.Snapshot, err error) {
		if err == nil {
			s.sources = append(s.sources, source{snapshot: snapshot, offsets: s.pin.Rounds, shard: id, peerCount: shardCount})
			return
		}
		if failed.Add(id); failure == nil || status.Is(err, status.StaleLayout) {
			failure = err
		}
	})
	return failed.List, failure
}
