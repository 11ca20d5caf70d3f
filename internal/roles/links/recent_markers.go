package links

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

// A marker is remembered for at most three times recentMarkerPeriod. Its link tombstone settles the arrivals of at least 10 s.
const recentMarkerPeriod = 2 * time.Second

type traceMarker struct {
	trace  record.TraceDigest
	marker record.Owner
}

// recentMarkers is the pending markers that one leader has committed in the last seconds. A trace arrives in several
// batches, and the provisional entry of the first, or its link tombstone, also hides the records of the others (I14).
type recentMarkers struct {
	current, previous map[traceMarker]bool
	rotatedAt         time.Time
}

// selectUnknownRows returns those of rows that have a marker which neither r nor an earlier one of rows has.
func (r *recentMarkers) selectUnknownRows(rows []record.Row) (unknown []record.Row) {
	if age := time.Since(r.rotatedAt); age >= recentMarkerPeriod || len(r.current) >= maxGroupRowCount {
		if r.previous = r.current; age >= 2*recentMarkerPeriod {
			r.previous = nil
		}
		r.current, r.rotatedAt = map[traceMarker]bool{}, time.Now()
	}
	selected := map[traceMarker]bool{}
	for index, row := range rows {
		if slices.ContainsFunc(row.Owners, func(marker record.Owner) bool {
			key := traceMarker{row.TraceID, marker}
			return !r.current[key] && !r.previous[key] && !selected[key]
		}) {
			unknown = append(unknown, row)
			addMarkers(selected, rows[index:index+1])
		}
	}
	return unknown
}

// addCommittedRows must follow selectUnknownRows.
func (r *recentMarkers) addCommittedRows(rows []record.Row) { addMarkers(r.current, rows) }

func addMarkers(set map[traceMarker]bool, rows []record.Row) {
	for index := range rows {
		for _, marker := range rows[index].Owners {
			set[traceMarker{rows[index].TraceID, marker}] = true
		}
	}
}
