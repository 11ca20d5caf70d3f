package catalog

import (
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
)

// LinkPin holds two fields of the layout at the start of an export. That export needs every link
// row after CommittedRound, and the late links of the windows after RowsExpiredThrough (I13).
type LinkPin struct {
	CommittedRound     layout.Round    `json:"committed_round,omitempty"`
	RowsExpiredThrough layout.WindowID `json:"rows_expired_through,omitempty"`
}

// NewLinkPin returns the pin of an export that starts with current.
func NewLinkPin(current *layout.Layout) LinkPin {
	return LinkPin{current.Committed, current.RowsExpiredThrough}
}

// Min returns the pin that keeps the links of both p and other.
func (p LinkPin) Min(other LinkPin) LinkPin {
	return LinkPin{min(p.CommittedRound, other.CommittedRound), min(p.RowsExpiredThrough, other.RowsExpiredThrough)}
}

// mayLinkStoredRecords reports whether a link row of window may have a linked record in a storage replica (I13).
func (i *Input) mayLinkStoredRecords(window *layout.Window) bool {
	return !window.HasExpiredLinks && i.RegroupedThrough < window.NewestArrival+min(i.LinkHorizon, i.Retention) &&
		i.Uptime-window.NewestArrival < link.ComputeRetention(i.Retention, i.LinkHorizon)
}

// mayHaveExpiringRows reports whether a holder may still read the expired rows of window for their links under later rules (I13).
func (d *layoutBuilder) mayHaveExpiringRows(input *Input, window *layout.Window) bool {
	return window.After < d.OutdatedRound && input.Uptime-window.NewestArrival < input.Retention+link.ComputeMaxExpiryDelay(input.Retention)
}

// expireWindows removes the row shards of the windows that have left retention, and those
// windows unless an export, an expiring row or a record that no round has taken needs their links.
func (d *layoutBuilder) expireWindows(input *Input) {
	isPinned := false
	for index, window := range d.Windows {
		hasRows := window.ID > d.RowsExpiredThrough
		if !window.IsClosed || hasRows && !window.IsEmpty() && input.Uptime-window.NewestArrival < input.Retention {
			return
		}
		d.RowsExpiredThrough = max(d.RowsExpiredThrough, window.ID)
		isPinned = isPinned || !window.IsEmpty() && (input.mayLinkStoredRecords(window) || d.mayHaveExpiringRows(input, window) ||
			input.GetLastUnpinnedWindow != nil && window.ID > input.GetLastUnpinnedWindow())
		if !isPinned {
			d.ExpiredThrough, d.isChanged = window.ID, true
		} else if hasRows {
			shards := d.editWindow(index).Shards[layout.RowShard]
			for shardIndex, shard := range shards {
				shards[shardIndex] = layout.Shard{Version: d.Version, SizeBytes: shard.SizeBytes, IsLost: true}
			}
		}
	}
}
