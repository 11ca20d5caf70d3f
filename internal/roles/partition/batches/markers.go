package batches

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// EncodePendingMarkers returns AppendResponse.PendingMarkers for the filtered batch of d. It omits those of mentions if omitsMentions is set.
func (d *Decoded) EncodePendingMarkers(omitsMentions bool) (string, error) {
	if len(d.DroppedLinks) == 0 {
		return "", nil
	}
	var dropped record.Batch
	if err := record.DecodeBatch(&dropped, d.DroppedLinks); err != nil {
		return "", err
	}
	var rows []record.Row
	for _, row := range dropped.Rows {
		row.Owners = slices.DeleteFunc(slices.Clone(row.Owners), func(owner record.Owner) bool {
			return link.GetKind(owner) != link.Pending || omitsMentions && d.View.Matcher().KeyGroups().GetGroup(owner.Key).Level == link.Mention
		})
		if len(row.Owners) > 0 {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		return "", nil
	}
	return string(record.AppendBatch(nil, rows)), nil
}

// erasedLink states that trace names a subject of the erasure with sequence.
type erasedLink struct {
	trace    record.TraceDigest
	sequence logpos.Sequence
}

// EncodeErasedLinks returns AppendResponse.ErasedLinks for the filtered batch of d.
func (d *Decoded) EncodeErasedLinks() string {
	if !d.isResent || len(d.erasedLinks)+len(d.Drops) == 0 {
		return ""
	}
	distinct := map[erasedLink]bool{}
	for _, erased := range d.erasedLinks {
		distinct[erased] = true
	}
	for _, drop := range d.Drops {
		distinct[erasedLink{sequence: drop.Sequence}] = true
	}
	var rows []record.Row
	for erased := range distinct {
		rows = append(rows, record.Row{Signal: record.Links, TraceID: erased.trace, Owners: []record.Owner{link.NewPendingMarker(0, erased.sequence)}})
	}
	return string(record.AppendBatch(nil, rows))
}

// appendDisplacedRows appends to rows, the link rows of the namings dropped, further ones with the subjects that a Shared marker has
// replaced. No store has those records, so nothing else leads the erasure of such a subject to the trace that it keeps.
func (d *Decoded) appendDisplacedRows(rows []record.Row, dropped []record.Naming) []record.Row {
	subjectsByTrace := map[[16]byte][]record.Owner{}
	for _, naming := range dropped {
		traceID := &d.Batch.Rows[naming.RowIndex].TraceID
		if link.GetKind(naming.Owner) == link.Subject && link.IsShared(d.deriver.FindOwners(traceID), naming.Owner.Key) {
			subjectsByTrace[*traceID] = append(subjectsByTrace[*traceID], naming.Owner)
		}
	}
	for traceID, subjects := range subjectsByTrace {
		for _, owners := range link.SplitDisplaced(subjects) {
			rows = append(rows, record.Row{Signal: record.Links, Time: rows[0].Time, TraceID: d.View.Digester().DigestTrace(&traceID), Owners: owners})
		}
	}
	return rows
}
