package catalog

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/transport"
)

// SalvageMethod reduces the runs of an attempt to the rows that no replica of their partition can supply.
var SalvageMethod = transport.NewMethod[SalvageRequest, SalvageResponse]("shard.salvage_runs")

// SalvageRequest names the runs on one node.
type SalvageRequest struct {
	layout.Salvage
	Shards []layout.ShardID `json:"shards"`
}

// SalvageResponse is the result of a SalvageRequest.
type SalvageResponse struct {
	// RowCounts is parallel to Shards. It has 0 for a link shard, and for a shard without an intact run.
	RowCounts []int64 `json:"row_counts"`
}

// ListAttemptShards returns the shards of the open window by usable node, or nil if no attempt can
// have committed unnoticed. hasUnknownRun is set if only quarantined nodes have one of the row shards.
func ListAttemptShards(input Input) (shardsByNode map[cluster.NodeID][]layout.ShardID, hasUnknownRun bool) {
	window := input.Layout.FindOpenWindow()
	if window == nil || input.Layout.Attempt == input.Layout.Committed {
		return nil, false
	}
	shardsByNode = map[cluster.NodeID][]layout.ShardID{}
	for id, shard := range window.AllShards() {
		hasUsableHolder, hasQuarantinedHolder := false, false
		for _, holder := range slices.Concat(shard.Holders, shard.Joining) {
			switch node := input.findSuccessor(holder); {
			case node == 0:
			case input.getNode(node).Quarantined:
				hasQuarantinedHolder = true
			default:
				shardsByNode[node], hasUsableHolder = append(shardsByNode[node], id), true
			}
		}
		hasUnknownRun = hasUnknownRun || id.Kind == layout.RowShard && hasQuarantinedHolder && !hasUsableHolder
	}
	return shardsByNode, hasUnknownRun
}

// SkipVersion continues the versions at the result of skip, so that no layout of lost controllers can replace current.
func SkipVersion(current *Snapshot, skip func(last uint64) uint64) *Delta {
	d := newLayoutBuilder(current)
	d.Version, d.isChanged = layout.Version(skip(uint64(d.Version))), true
	return d.buildDelta()
}

// CommitSalvage commits the attempt with the rowCount rows that SalvageMethod has left in its runs. The
// frontier stays, so later rounds regroup the other rows, and a recovery still reports what may be lost.
func CommitSalvage(current *Snapshot, salvage layout.Salvage, rowCount int64, uptime time.Duration) *Delta {
	d := newLayoutBuilder(current)
	window := d.editWindow(len(d.Windows) - 1)
	if window.IsEmpty() {
		window.OldestArrival, window.FirstRoundArrival = window.OpenedAt, window.OpenedAt
	}
	window.NewestArrival = max(window.NewestArrival, window.OpenedAt, uptime)
	window.Through, window.RoundCount, window.RowCount = d.Attempt, window.RoundCount+1, window.RowCount+rowCount
	isExpired := func(earlier layout.Salvage) bool { return earlier.Window <= d.ExpiredThrough }
	d.Committed, d.Salvages = d.Attempt, append(slices.DeleteFunc(slices.Clone(d.Salvages), isExpired), salvage)
	return d.buildDelta()
}
