package catalog

import "github.com/torvik/tombline/internal/base/layout"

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

// expireWindows removes the row shards of the windows that have left retention, and those windows unless an export pins them.
func (d *draft) expireWindows(input *Input) {
	isPinned := false
	for index, window := range d.Windows {
		hasRows := window.ID > d.RowsExpiredThrough
		if !window.IsClosed || hasRows && !window.IsEmpty() && input.Uptime-window.NewestArrival < input.Retention {
			return
		}
		d.RowsExpiredThrough = max(d.RowsExpiredThrough, window.ID)
		isPinned = isPinned || !window.IsEmpty() && input.GetLastUnpinnedWindow != nil && window.ID > input.GetLastUnpinnedWindow()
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
