package partition

import (
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// erasedLink states that trace names a subject of the erasure with sequence.
type erasedLink struct {
	trace    record.TraceDigest
	sequence uint64
}

// encodeErasedLinks returns AppendResponse.ErasedLinks for the filtered batch of i.
func (i *inspection) encodeErasedLinks() string {
	if !i.isResent || len(i.erasedLinks)+len(i.drops) == 0 {
		return ""
	}
	distinct := map[erasedLink]bool{}
	for _, erased := range i.erasedLinks {
		distinct[erased] = true
	}
	for _, drop := range i.drops {
		distinct[erasedLink{sequence: drop.sequence}] = true
	}
	var rows []record.Row
	for erased := range distinct {
		rows = append(rows, record.Row{Signal: record.Links, TraceID: erased.trace, Owners: []record.Owner{link.NewPendingMarker(0, erased.sequence)}})
	}
	return string(record.AppendBatch(nil, rows))
}
