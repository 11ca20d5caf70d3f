package layout

import "github.com/torvik/tombline/internal/base/cluster"

// Salvage reduces the runs of a round of lost controllers to the rows that no replica of their partition can supply.
type Salvage struct {
	Window WindowID `json:"window"`
	// After is the committed round before Round.
	After Round `json:"after"`
	Round Round `json:"round"`
	// Surviving lacks the partitions that can supply every row.
	Surviving map[cluster.PartitionID]SurvivingRange `json:"surviving"`
}

// SurvivingRange holds the offsets that the replicas of a partition may still supply: (0, CopiedThrough] and (After, Through].
type SurvivingRange struct {
	CopiedThrough uint64 `json:"copied_through"`
	After         uint64 `json:"after"`
	Through       uint64 `json:"through"`
}

// IsLastCopy reports whether the row at offset of partition stays.
func (s *Salvage) IsLastCopy(partition cluster.PartitionID, offset uint64) bool {
	surviving, isAffected := s.Surviving[partition]
	return isAffected && offset > surviving.CopiedThrough && (offset <= surviving.After || offset > surviving.Through)
}
