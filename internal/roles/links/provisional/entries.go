package provisional

import (
	"encoding/binary"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// The offsets of the fields of an entry, whose first is the trace digest.
const (
	keyOffset     = len(record.TraceDigest{})
	erasureOffset = keyOffset + 4
	arrivalOffset = erasureOffset + 8
	entryBytes    = arrivalOffset + 8
)

// Entries is a concatenation of provisional entries: one for each pending marker of a link row. They have a fixed
// size, so they pass from their batch through delegates, the control log and its database without being decoded.
type Entries []byte

// EncodeEntries returns the entries of rows, whose owners are pending markers.
func EncodeEntries(rows []record.Row) (entries Entries) {
	for index := range rows {
		for _, marker := range rows[index].Owners {
			entries = binary.LittleEndian.AppendUint32(append(entries, rows[index].TraceID[:]...), uint32(marker.Key))
			entries = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(entries, link.GetMarkerNumber(marker)), rows[index].Time)
		}
	}
	return entries
}

// Validate returns status.InvalidArgument unless e is at least one whole entry.
func (e Entries) Validate() error {
	if len(e) == 0 || len(e)%entryBytes != 0 {
		return status.Errorf(status.InvalidArgument, "the provisional entries have %d bytes, expected a positive multiple of %d", len(e), entryBytes)
	}
	return nil
}

// Count returns the number of entries.
func (e Entries) Count() int { return len(e) / entryBytes }

// GetTrace returns that of the entry at index.
func (e Entries) GetTrace(index int) record.TraceDigest {
	return record.TraceDigest(e[index*entryBytes:])
}

// GetArrival returns that of the batch of the entry at index.
func (e Entries) GetArrival(index int) time.Duration {
	return time.Duration(binary.LittleEndian.Uint64(e[index*entryBytes+arrivalOffset:]))
}

// AppendMarkers appends the marker of each entry.
func (e Entries) AppendMarkers(dst []link.Marker) []link.Marker {
	for index := range e.Count() {
		entry := e[index*entryBytes:]
		owner := link.NewPendingMarker(record.KeyID(binary.LittleEndian.Uint32(entry[keyOffset:])), logpos.Sequence(binary.LittleEndian.Uint64(entry[erasureOffset:])))
		dst = append(dst, link.Marker{Trace: e.GetTrace(index), Owner: owner, Arrival: e.GetArrival(index)})
	}
	return dst
}
