package discovery

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// queuedMarkers holds the sorted hashMarker of the provisional entries that a pass leaves to their own search. Those can be a
// million. An erasure that repeats a subject depends on them, so the caller waits for that search.
// A collision leaves a marker to the next pass, as if it had been logged later.
type queuedMarkers []uint64

func hashMarker(trace record.TraceDigest, marker record.Owner) uint64 {
	return trace.Hash() ^ encoding.MixWords(uint64(marker.Key)^0xA0761D6478BD642F, link.GetMarkerNumber(marker)^0xE7037ED1A0B428DB)
}

func (p *pass) listQueuedMarkers() (queued queuedMarkers, err error) {
	if p.ScanQueuedMarkers == nil {
		return nil, nil
	}
	err = p.ScanQueuedMarkers(func(markers []link.Marker) {
		for _, marker := range markers {
			if erasure := link.GetMarkerNumber(marker.Owner); erasure <= uint64(p.After) || erasure > uint64(p.Through) {
				queued = append(queued, hashMarker(marker.Trace, marker.Owner))
			}
		}
	})
	return encoding.SortHashes(queued), err
}

// coversRow reports whether q has every erased owner of found, whose owners are a result of selectSoleMarkers.
func (q queuedMarkers) coversRow(found *row) bool {
	return len(found.owners) > 0 && !slices.ContainsFunc(found.owners, func(marker owner) bool {
		return !encoding.ContainsHash(q, hashMarker(found.trace, marker.Owner))
	})
}
