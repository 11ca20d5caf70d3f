package execute

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	// With fewer than minProbeNodeCount nodes, a probe costs more than the reads that it spares.
	minProbeNodeCount = 4
	// A probe reads firstProbeWindowCount windows, and then probeGrowthFactor times as many in each step.
	firstProbeWindowCount = 2
	probeGrowthFactor     = 4
)

// probeOwnerShards returns a key that at least client.task.Search.Limit matches of a search by subject
// precede, or nil. Most rows of a subject are in one shard of each window, so it reads only
// those, in result order. Without that bound, every node would read Limit rows of its own.
func (e *Engine) probeOwnerShards(ctx context.Context, client *scanClient, policy fanout.Policy, pinned *layout.Layout) *query.Cursor {
	task := client.task
	index := slices.IndexFunc(task.Subjects, func(subject expression.SubjectFilter) bool { return !subject.IsNegated })
	if task.Operation != plan.OperationSearch || index < 0 || len(e.coordinator.ListRowShards(pinned)) < minProbeNodeCount {
		return nil
	}
	fingerprint := segment.FingerprintSubject(task.Subjects[index].Digest)
	windows := slices.DeleteFunc(slices.Clone(pinned.Windows), (*layout.Window).IsEmpty)
	if !task.Search.OldestFirst {
		slices.Reverse(windows)
	}
	probed, read := client.NewValue(), fanout.NewRead(e.coordinator, policy, fanout.NewPin(pinned), client)
	defer func() { client.Discard(probed) }()
	// A probe of the last windows would leave nothing to exclude.
	for count := firstProbeWindowCount; count < len(windows) && probed.top.next == nil; count *= probeGrowthFactor {
		result, err := read.ReadStorageOnce(ctx, e.coordinator.AssignOwnerShards(pinned, windows[:count], fingerprint))
		if err == nil {
			probed, err = client.Merge(probed, result.Value)
		}
		if err != nil {
			return nil
		}
		if windows = windows[count:]; result.FindFailure() != nil {
			break // Each further step would wait for the same nodes.
		}
	}
	return probed.top.next
}
