package salvage

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// Copy is what another holder could read of a range of offsets.
type Copy struct {
	// Rows is an intact segment with those rows.
	Rows *segment.File
	// Report is the result of Salvage, or the zero value if the rows come from several files.
	Report DamageReport
}

// CombineCopies visits once each row that damaged or one of copies can supply. damaged is
// nil if its file is lost. It returns an upper bound of the rows of damaged that it has not
// visited and that are not erased, or UnknownRowCount.
//
// isErased must match every row that a scrub has removed from damaged by the time of its call.
func CombineCopies(damaged *segment.File, copies []Copy, isErased func(row *record.Row) (bool, error), visit func(row *record.Row) error) (lostRowCount int64, err error) {
	var reports []DamageReport
	for _, other := range copies {
		reports = append(reports, other.Report)
	}
	visited, report := newRowSet(), DamageReport{UnreadableRowCount: UnknownRowCount}
	if damaged != nil {
		report, err = ForEachRow(damaged, reports, func(row *record.Row) error {
			visited.add(row)
			return visit(row)
		})
	}
	var restoredCount int64
	for index := 0; err == nil && report.UnreadableRowCount > 0 && index < len(copies); index++ {
		err = copies[index].Rows.ForEachRow(func(row *record.Row) error {
			if !visited.add(row) {
				return nil
			}
			if erased, err := isErased(row); erased || err != nil {
				return err
			}
			restoredCount++
			return visit(row)
		})
	}
	return min(report.boundLostRows(restoredCount, reports), report.boundByPositions(reports)), err
}

// boundByPositions counts the rows of r that are also unreadable in each of peers that lists its own. Such a
// peer has supplied the other rows, or removed them. That holds whatever its layout and its erasures are.
func (r DamageReport) boundByPositions(peers []DamageReport) int64 {
	if len(r.UnreadablePositions) == 0 {
		return UnknownRowCount
	}
	lost := slices.Clone(r.UnreadablePositions)
	for _, peer := range peers {
		if len(peer.UnreadablePositions) == 0 || peer.Offsets.After > r.Offsets.After || peer.Offsets.Through < r.Offsets.Through {
			continue
		}
		isUnreadable := map[record.Position]bool{}
		for _, position := range peer.UnreadablePositions {
			isUnreadable[position] = true
		}
		lost = slices.DeleteFunc(lost, func(position record.Position) bool { return !isUnreadable[position] })
	}
	return int64(len(lost))
}

// boundLostRows returns the lower of two bounds. The count of the restored rows works for any
// copy, but falls short by the rows that only that copy has erased. The pages that are damaged in
// every copy do not depend on erasures, but can be compared only between equal layouts.
func (r DamageReport) boundLostRows(restoredCount int64, peers []DamageReport) int64 {
	if r.UnreadableRowCount == UnknownRowCount {
		return UnknownRowCount
	}
	var boundByPages int64
	for number, rowCount := range r.UnreadableRowCounts {
		for _, peer := range peers {
			if r.hasLayoutOf(peer) {
				rowCount = min(rowCount, peer.UnreadableRowCounts[number])
			}
		}
		boundByPages += rowCount
	}
	// A surplus comes from a copy with other rows, as after a log recovery, and proves nothing.
	if restoredCount > r.UnreadableRowCount {
		restoredCount = 0
	}
	return min(boundByPages, r.UnreadableRowCount-restoredCount)
}
