package link

import (
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

// Marker is one owner of a link row, usually a Pending marker, in a fraction of the memory of a record.Row.
type Marker struct {
	Trace   record.TraceDigest
	Owner   record.Owner
	Arrival time.Duration
}

// ListMarkers returns one for each owner of the link rows.
func ListMarkers(rows []record.Row) (markers []Marker) {
	for index := range rows {
		for _, owner := range rows[index].Owners {
			markers = append(markers, Marker{rows[index].TraceID, owner, time.Duration(rows[index].Time)})
		}
	}
	return markers
}
