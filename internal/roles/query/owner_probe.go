package query

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	// With fewer than minProbeNodeCount nodes, a probe costs more than the reads that it spares.
	minProbeNodeCount = 4
	// A probe reads firstProbeWindowCount windows, and then probeGrowthFactor times as many in each step.
	firstProbeWindowCount = 2
	probeGrowthFactor     = 4
)

// probeOwnerShards returns a key that at least f.task.Limit matches of a search by subject
// precede, or nil. Most rows of a subject are in one shard of each window, so it reads only
// those, in result order. Without that bound, every node would read Limit rows of its own.
func (f *fanOut) probeOwnerShards(ctx context.Context, pinned *layout.Layout) *Cursor {
	index := slices.IndexFunc(f.task.Subjects, func(subject subjectFilter) bool { return !subject.IsNegated })
	if f.task.Operation != operationSearch || index < 0 || len(f.engine.listShardTargets(pinned)) < minProbeNodeCount {
		return nil
	}
	fingerprint := segment.FingerprintSubject(f.task.Subjects[index].Digest)
	windows := slices.DeleteFunc(slices.Clone(pinned.Windows), (*layout.Window).IsEmpty)
	if !f.task.OldestFirst {
		slices.Reverse(windows)
	}
	probed := newPartialResult(f.task)
	defer func() { _ = f.memory.add(-probed.measure()) }() // Only growth can fail.
	// A probe of the last windows would leave nothing to exclude.
	for count := firstProbeWindowCount; count < len(windows) && probed.top.next == nil; count *= probeGrowthFactor {
		var owned shardListBuilder
		for _, window := range windows[:count] {
			owned.add(layout.ShardID{Window: window.ID, Index: window.RouteKey(layout.RowShard, fingerprint)})
		}
		result, err := f.readStorage(ctx, retainShards(assignWindows(pinned, windows[:count]), owned.list), exclusion{cause: errNoStorageReplica}, f.reportFailure)
		if err != nil || f.merge(probed, result) != nil {
			return nil
		}
		if windows = windows[count:]; result.findFailure() != nil {
			break // Each further step would wait for the same nodes.
		}
	}
	return probed.top.next
}

// retainShards returns targets with only the shards in retained, which has at most one of each window.
func retainShards(targets []target, retained shardList) (narrowed []target) {
	indexByWindow := map[layout.WindowID]uint32{}
	for id := range retained.All() {
		indexByWindow[id.Window] = id.Index
	}
	for _, whole := range targets {
		var shards shardListBuilder
		for id := range whole.Shards.All() {
			if index, isFound := indexByWindow[id.Window]; isFound && index == id.Index {
				shards.add(id)
			}
		}
		if len(shards.list) > 0 {
			narrowed = append(narrowed, target{Shards: shards.list, Node: whole.Node})
		}
	}
	return narrowed
}
