package layout

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

// Salvage reduces the runs of a round of lost controllers to the rows that no replica of their partition can supply.
type Salvage struct {
	Window WindowID `json:"window"`
	// After is the committed round before Round.
	After Round `json:"after"`
	Round Round `json:"round"`
	// Lost lacks the partitions that can supply every row.
	Lost map[cluster.PartitionID]LostOffsets `json:"lost"`
}

// LostOffsets are those that a recovery of a partition gives up: (GapAfter, GapThrough], and all above TailAfter.
type LostOffsets struct {
	GapAfter   logpos.Offset `json:"gap_after"`
	GapThrough logpos.Offset `json:"gap_through"`
	TailAfter  logpos.Offset `json:"tail_after"`
}

// IsLastCopy reports whether the row at offset of partition stays.
func (s *Salvage) IsLastCopy(partition cluster.PartitionID, offset logpos.Offset) bool {
	lost, isAffected := s.Lost[partition]
	return isAffected && (lost.GapAfter < offset && offset <= lost.GapThrough || offset > lost.TailAfter)
}
