package regroup

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A run beyond the weight limit times builderWeightFactor, or 2 million lean rows, is sorted in several parts.
	builderWeightFactor = 2
	maxBuilderBytes     = 384 << 20
	// A node builds one run for each coresPerBuild cores at a time, as far as they fit that size together.
	coresPerBuild = 3
)

// buildRun writes the run of one shard.
func (t *task) buildRun(request *buildRequest) (*buildResult, error) {
	if _, err := t.host.Layouts.WaitForLayout(t.ctx, request.Version); err != nil {
		return nil, err
	}
	startedAt, buildOfKind := time.Now(), t.buildRowRun
	if request.Shard.Kind == layout.LinkShard {
		buildOfKind = t.buildLinkRun
	}
	result := new(buildResult)
	err := buildOfKind(request, result)
	result.Duration = time.Since(startedAt)
	return result, err
}

func (t *task) buildLinkRun(request *buildRequest, result *buildResult) error {
	messages, err := t.fetchLinkRows(t.Round, request.Shard.Index, request.Join)
	if err != nil {
		return err
	}
	var decoder linkRowDecoder
	result.Run, err = t.writeRun(request.Shard, func(builder *build.Builder) (isComplete bool, err error) {
		rows, err := decoder.decodeRows(messages[0], t.Round)
		builder.Add(rows)
		builder.Pace()
		messages = messages[1:]
		return len(messages) <= 1, err
	})
	return err
}

func (t *task) buildRowRun(request *buildRequest, result *buildResult) error {
	input, err := t.openSlices(request)
	if err != nil {
		return err
	}
	defer input.close()
	result.IsNearLimit = !t.IsSmallest && input.reader.GetLargeBytes() > t.getMaxLargeBytes()/2
	result.Run, err = t.writeRun(request.Shard, func(builder *build.Builder) (bool, error) { return input.fill(builder, t.host.maxBuilderBytes) })
	if result.RowCount = input.rowCount; err == nil {
		t.releaseSlices(request.Shard.Index)
	}
	return err
}

// writeRun stores the run of shard id, unless an earlier task has. fill adds the next rows to an empty builder.
func (t *task) writeRun(id layout.ShardID, fill func(*build.Builder) (isComplete bool, err error)) (store.SegmentInfo, error) {
	pacer, pool := t.startPacer(), t.host.Stores.GetPool()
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
		return store.SegmentInfo{}, err
	}
	rounds := store.Range{After: logpos.Offset(t.After), Through: logpos.Offset(t.Round)}
	built, err := t.host.Shards.BuildRun(t.ctx, id, rounds, builder, t.stamp, time.Unix(0, int64(t.NewestArrival)))
	if stored, isStored := t.host.Shards.FindRun(id, rounds); err != nil && isStored {
		// The caller counts the rows.
		for err = nil; err == nil && !isComplete; {
			_, err = builder.Refill()
		}
		return stored, err
	}
	return built, err
}

// copyRun stores the run that another node has, unless this node has it already.
func (h *Host) copyRun(ctx context.Context, _ cluster.NodeID, request *copyRequest) (*copyResponse, error) {
	if _, err := h.Layouts.WaitForLayout(ctx, request.Version); err != nil {
		return nil, err
	}
	run, err := h.Shards.CopyRun(ctx, request.Shard, request.Rounds, request.Source)
	if stored, isStored := h.Shards.FindRun(request.Shard, request.Rounds); err != nil && isStored {
		run, err = stored, nil
	}
	if transport.IsUnreachable(err) {
		return &copyResponse{Failure: asFailure(request.Source, err)}, nil
	}
	return &copyResponse{Result: &run}, err
}
