// Package layout defines where regrouped rows and link state live. The controllers
// commit it, and every node follows it.
//
// Invariants (I12):
//   - A row of partition P is in a shard if its offset is at most Frontier[P], and in the
//     storage replicas or the spill of P otherwise. One commit moves the frontier.
//   - A shard is a chain of segments whose offsets are rounds. A segment that ends above
//     Layout.Committed belongs to an attempt, and no reader sees it.
//   - Only the last window is open.
package layout

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
)

// Version counts the changes of the layout.
type Version uint64

// Round numbers one attempt to regroup. It is the epoch of that attempt, so the
// numbers of committed rounds have gaps.
type Round uint64

// WindowID numbers the windows in order of creation, from 1. A recovery of the controllers leaves a gap.
type WindowID uint64

// ShardKind is what a shard holds.
type ShardKind uint8

// The kinds.
const (
	// RowShard holds the rows of one class of owner fingerprints.
	RowShard ShardKind = iota
	// LinkShard holds the link rows of one class of trace digests.
	LinkShard
)

// ShardKinds lists every ShardKind.
var ShardKinds = [...]ShardKind{RowShard, LinkShard}

func (k ShardKind) String() string { return [...]string{"rows", "links"}[k] }

// ShardID names one shard.
type ShardID struct {
	Window WindowID  `json:"window"`
	Kind   ShardKind `json:"kind"`
	Index  uint32    `json:"index"`
}

func (id ShardID) String() string { return fmt.Sprintf("%d.%v.%d", id.Window, id.Kind, id.Index) }

// Shard is the placement of one shard.
type Shard struct {
	// Version is that of the layout in which Holders or Joining last changed.
	Version Version
	// Holders have every committed round durably. The first one merges the runs.
	Holders []cluster.NodeID
	// Joining nodes copy the rounds that they lack, and can take the run of an attempt. They answer no read.
	Joining []cluster.NodeID
	// SizeBytes is the size of one copy.
	SizeBytes int64
	// IsLost is set once a recovery has declared every copy lost, or its rows have expired. The shard then reads as empty.
	IsLost bool
}

// Window is the rounds of about one hour of arrivals.
type Window struct {
	ID WindowID
	// Version is that of the layout in which the window last changed.
	Version Version
	// Each shard holds the rounds in (After, Through].
	After, Through Round
	// OldestArrival and NewestArrival are cluster uptimes. No row has arrived after the latter. One may precede the former,
	// by the span of a merged segment or by an outage of the controllers.
	OldestArrival, NewestArrival time.Duration
	// OldestUnixTime and NewestUnixTime bound it in seconds of wall time. They are read with GetPeriod.
	OldestUnixTime, NewestUnixTime int64
	// FirstRoundArrival is the NewestArrival of the first round, and OpenedAt the uptime at the creation.
	FirstRoundArrival, OpenedAt time.Duration
	// RowCount does not count link rows, nor does it fall with erasures.
	RoundCount, RowCount int64
	// Shards is indexed by ShardKind. The shards of a kind divide its keys evenly.
	Shards [len(ShardKinds)][]Shard
	// IsClosed is set once the window takes no further round. Each shard is then merged into one block.
	IsClosed bool
	// HasExpiredLinks is set once the link shards need only their retained rows.
	HasExpiredLinks bool
}

// RouteKey returns the index of the shard of kind for key. A shard is a hash class, not a
// range of keys: the indexes of its segments need keys whose high bits are uniform.
func (w *Window) RouteKey(kind ShardKind, key uint64) uint32 {
	return RouteKey(key, len(w.Shards[kind]))
}

// RouteKey is Window.RouteKey for shardCount shards.
func RouteKey(key uint64, shardCount int) uint32 {
	index, _ := bits.Mul64(key*0x9E3779B97F4A7C15, uint64(shardCount))
	return uint32(index)
}

// GetPeriod bounds the arrival of the rows in Unix seconds. For a window without wall times, as
// format version 1 has stored it, it adds the arrivals to uptimeOrigin.
func (w *Window) GetPeriod(uptimeOrigin time.Time) (oldest, newest int64) {
	if w.NewestUnixTime != 0 {
		return w.OldestUnixTime, w.NewestUnixTime
	}
	// An arrival and a Unix time are each truncated to seconds.
	const truncationSeconds = 2
	oldestArrival := w.OldestArrival
	if !w.IsEmpty() {
		oldestArrival = max(oldestArrival-MaxUnstoredArrivalSpan, 0)
	}
	return uptimeOrigin.Add(oldestArrival).Unix(), uptimeOrigin.Add(w.NewestArrival).Unix() + truncationSeconds
}

// Releases through 0.3.0 have stored only the newest arrival of a segment. Its oldest precedes
// that by at most MaxUnstoredRangeSpan, and after a merge by at most MaxUnstoredArrivalSpan.
const (
	MaxUnstoredRangeSpan   = 10 * time.Second
	MaxUnstoredArrivalSpan = time.Hour + MaxUnstoredRangeSpan
)

// IsEmpty reports whether w has no committed round. Its shards may then have no holder.
func (w *Window) IsEmpty() bool { return w.Through == w.After }

const (
	// IdleDelay is the time by which a round is overdue when the cluster counts as idle.
	IdleDelay = 10 * time.Second
	// Merging maxSmallShardBytes takes half a second.
	maxSmallShardBytes = 32 << 20
)

// IsSmall reports whether w stays open on an idle cluster, and has its runs merged anyway.
// A larger window closes, so that a trickle of rows does not merge it again.
func (w *Window) IsSmall() bool {
	for _, shard := range w.AllShards() {
		if shard.SizeBytes > maxSmallShardBytes {
			return false
		}
	}
	return true
}

// AllShards iterates over the shards of every kind.
func (w *Window) AllShards() iter.Seq2[ShardID, *Shard] {
	return func(yield func(ShardID, *Shard) bool) {
		for _, kind := range ShardKinds {
			for index := range w.Shards[kind] {
				if !yield(ShardID{Window: w.ID, Kind: kind, Index: uint32(index)}, &w.Shards[kind][index]) {
					return
				}
			}
		}
	}
}

// Layout is one version of the layout. It is immutable once published, and shares
// unchanged windows with other versions.
type Layout struct {
	Version Version `json:"version"`
	// Committed is the last committed round, or 0.
	Committed Round `json:"committed"`
	// Attempt is the last registered round. Only it can have runs that are not committed yet.
	Attempt Round `json:"attempt"`
	// Reserved is the last round that has started, or 0. Those above Attempt exist only in memory.
	Reserved Round `json:"reserved,omitempty"`
	// AttemptMinWatermark is the completed stamp at the registration of Attempt.
	AttemptMinWatermark watermark.Stamp `json:"attempt_floor"`
	// Frontier holds the last regrouped offset of each partition. Later partitions have 0.
	Frontier []logpos.Offset `json:"frontier"`
	// No round after OutdatedRound has a row that was logged under a rule version below Rules.
	Rules         logpos.Sequence `json:"rules,omitempty"`
	OutdatedRound Round           `json:"outdated_round,omitempty"`
	// UnownedFrontier is the Frontier of the last round that has omitted the owners of an unshared trace.
	UnownedFrontier []logpos.Offset `json:"unowned_frontier,omitempty"`
	// Windows is sorted by ID.
	Windows []*Window `json:"-"`
	// LastWindow is the highest ID that may have been used.
	LastWindow WindowID `json:"last_window"`
	// NewestNodeEpoch is the highest epoch of the nodes that a window could have used.
	NewestNodeEpoch cluster.Epoch `json:"newest_node_epoch"`
	// ExpiredThrough is the last window that retention has removed.
	ExpiredThrough WindowID `json:"expired_through"`
	// RowsExpiredThrough is the last window that has left retention. Above ExpiredThrough, its
	// row shards have IsLost, and its link shards stay for the copies of its rows elsewhere (I13).
	RowsExpiredThrough WindowID `json:"rows_expired_through,omitempty"`
	// Salvages lists the rounds whose runs count only after they are filtered.
	Salvages []Salvage `json:"salvages,omitempty"`
	// AcceptedDamage lists the IDs of the ShardReport.Damage whose loss an operator has accepted.
	AcceptedDamage []uint64 `json:"accepted_damage,omitempty"`
	// DamagedLinkWindows lists the windows of which a recovery has given up some pages of link rows.
	DamagedLinkWindows []WindowID `json:"damaged_link_windows,omitempty"`
}

// HasLostLinks reports whether a recovery has given up link rows of window. Only its records then show which traces are shared.
func (l *Layout) HasLostLinks(window *Window) bool {
	return slices.Contains(l.DamagedLinkWindows, window.ID) || slices.ContainsFunc(window.Shards[LinkShard], func(shard Shard) bool { return shard.IsLost })
}

// FindOutdatedRound returns a round after which none has a row that was logged before the rule version rules.
func (l *Layout) FindOutdatedRound(rules logpos.Sequence) Round {
	if l.Rules < rules {
		return math.MaxUint64
	}
	return l.OutdatedRound
}

// GetFrontier returns the last regrouped offset of partition.
func (l *Layout) GetFrontier(partition cluster.PartitionID) logpos.Offset {
	if int(partition) >= len(l.Frontier) {
		return 0
	}
	return l.Frontier[partition]
}

// MayLackOwners reports whether the row at offset of partition is not regrouped, or its round may have omitted its owners.
func (l *Layout) MayLackOwners(partition cluster.PartitionID, offset logpos.Offset) bool {
	return offset > l.GetFrontier(partition) || int(partition) < len(l.UnownedFrontier) && offset <= l.UnownedFrontier[partition]
}

// GetLastExpiredRound returns the round through which retention has removed the row shards.
func (l *Layout) GetLastExpiredRound() Round {
	for _, window := range l.Windows {
		if window.ID > l.RowsExpiredThrough {
			return window.After
		}
	}
	return l.Committed
}

// FindWindow returns the window with id, or nil.
func (l *Layout) FindWindow(id WindowID) *Window {
	index, found := slices.BinarySearchFunc(l.Windows, id, func(w *Window, id WindowID) int { return cmp.Compare(w.ID, id) })
	if !found {
		return nil
	}
	return l.Windows[index]
}

// FindOpenWindow returns the window that takes the next round, or nil.
func (l *Layout) FindOpenWindow() *Window {
	if len(l.Windows) == 0 || l.Windows[len(l.Windows)-1].IsClosed {
		return nil
	}
	return l.Windows[len(l.Windows)-1]
}

// FindShard returns the shard with id, or nil.
func (l *Layout) FindShard(id ShardID) *Shard {
	window := l.FindWindow(id.Window)
	if window == nil || int(id.Kind) >= len(window.Shards) || int(id.Index) >= len(window.Shards[id.Kind]) {
		return nil
	}
	return &window.Shards[id.Kind][id.Index]
}

// View is a node's current knowledge of the layout.
type View interface {
	// Layout returns the newest known layout. It is never nil, and its Version never decreases.
	Layout() *Layout
	// LayoutChanged returns a channel that is closed when Layout next changes.
	LayoutChanged() <-chan struct{}
	// WaitForLayout returns a layout of at least version, or status.Unavailable if ctx ends first.
	WaitForLayout(ctx context.Context, version Version) (*Layout, error)
}
