package regroup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A run beyond the weight limit times builderWeightFactor, or 2 million lean rows, is sorted in several parts.
	builderWeightFactor = 2
	maxBuilderBytes     = 384 << 20
	// A node builds one run for each coresPerBuild cores at a time, as far as they fit that size together.
	coresPerBuild = 3
	// minCopyBytesPerSecond extends the timeout of a copy.
	minCopyBytesPerSecond = 8 << 20
)

// buildRowShards builds the runs of the row shards whose first holder is this node. Their
// slices arrive one shard after another, so the memory does not depend on how uneven they are.
func (a *attempt) buildRowShards() error {
	indexes := a.listBuiltShards(layout.RowShard, a.host.localID)
	if len(indexes) == 0 {
		return nil
	}
	streams, readers := make([]peerStream, len(a.Sources)), make([]io.Reader, len(a.Sources))
	for index, node := range a.Sources {
		stream, err := a.openStream(slicesMethod, node, 0)
		if err != nil {
			return err
		}
		defer stream.Close()
		streams[index], readers[index] = stream, stream
	}
	maxLargeBytes := min(build.MaxLargeValueBytes, int(a.host.maxWeight))
	if a.IsSmallest {
		maxLargeBytes = math.MaxInt
	}
	reader, err := split.NewSliceReader(readers, maxLargeBytes)
	if errors.Is(err, build.ErrTooManyLargeValues) {
		return fmt.Errorf("%w: its resources, scopes and names above 4 KiB exceed %d bytes", errTooLarge, maxLargeBytes)
	} else if err != nil {
		return err
	}
	slots := platform.NewSemaphore(max(min(platform.GetCoreCount()/coresPerBuild, int(a.host.maxWeight)*builderWeightFactor/maxBuilderBytes), 1))
	for _, index := range indexes {
		if err := slots.Acquire(a.ctx); err != nil {
			return err
		}
		isRead := make(chan struct{})
		a.startTask(func() error {
			defer slots.Release()
			return a.buildRun(layout.RowShard, index, func(builder *build.Builder) (isComplete bool, err error) {
				if isComplete, err = reader.Fill(builder, a.host.maxBuilderBytes); isComplete {
					close(isRead)
				}
				return isComplete, err
			})
		})
		if err := a.waitFor(isRead); err != nil {
			return err
		}
	}
	a.updateResult(func(r *result) {
		r.Received.RowCount, r.Build.RowCount = reader.RowCount(), reader.RowCount()
		r.IsNearLimit = r.IsNearLimit || !a.IsSmallest && reader.GetLargeBytes() > maxLargeBytes/2
	})
	return a.forEachIndex(len(streams), func(index int) error { return streams[index].readEnd() })
}

// buildRun writes the run of a shard and starts its copies. fill adds the next rows to an empty builder.
func (a *attempt) buildRun(kind layout.ShardKind, index uint32, fill func(*build.Builder) (isComplete bool, err error)) error {
	pacer, pool := a.startPacer(), a.host.Stores.GetPool()
	defer pacer.stop()
	builder := pool.AcquireBuilder()
	defer pool.ReleaseBuilder(builder)
	defer func() { builder.Pace, builder.Refill = nil, nil }()
	var isComplete bool
	builder.Pace, builder.Refill = pacer.yieldIfDue, func() (bool, error) {
		if builder.Reset(); isComplete {
			return false, nil
		}
		return true, pacer.waitForPeer(func() (err error) {
			isComplete, err = fill(builder)
			return err
		})
	}
	if _, err := builder.Refill(); err != nil {
		return err
	}
	request := &copyRequest{
		Shard: layout.ShardID{Window: a.window.ID, Kind: kind, Index: index}, Rounds: store.Range{After: uint64(a.layout.Committed), Through: uint64(a.Round)},
	}
	startedAt := time.Now()
	built, err := a.host.Shards.BuildRun(a.ctx, request.Shard, request.Rounds, builder, a.stamp, time.Unix(0, int64(a.NewestArrival)))
	if kind == layout.RowShard {
		a.updateResult(func(r *result) { r.Build.Duration += time.Since(startedAt) })
	}
	if err == nil {
		a.startTask(func() error { return a.copyRun(request, built) })
	}
	return err
}

// copyRun has the other holders copy the run built, and adds it to the result.
func (a *attempt) copyRun(request *copyRequest, built store.SegmentInfo) error {
	run := builtRun{Run: catalog.Run{Holders: []cluster.NodeID{a.host.localID}, SizeBytes: built.SizeBytes}, Shard: request.Shard, Stamp: built.Stamp}
	for _, holder := range a.layout.FindShard(request.Shard).Holders[1:] {
		ctx, cancel := context.WithTimeout(a.ctx, stallTimeout+time.Duration(built.SizeBytes/minCopyBytesPerSecond)*time.Second)
		copied, err := callNode(ctx, a.host.Transport, holder, copyMethod, request)
		if cancel(); err != nil {
			return err
		}
		run.Holders, run.Stamp = append(run.Holders, holder), run.Stamp.Min(copied.Stamp)
	}
	a.updateResult(func(r *result) { r.Runs = append(r.Runs, run) })
	return nil
}
