package partition

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// encodePendingMarkers returns AppendResponse.PendingMarkers for the filtered batch of i.
func (i *inspection) encodePendingMarkers() (string, error) {
	if len(i.droppedLinks) == 0 {
		return "", nil
	}
	var dropped record.Batch
	if err := record.DecodeBatch(&dropped, i.droppedLinks); err != nil {
		return "", err
	}
	var rows []record.Row
	for _, row := range dropped.Rows {
		row.Owners = slices.DeleteFunc(slices.Clone(row.Owners), func(owner record.Owner) bool { return link.GetKind(owner) != link.Pending })
		if len(row.Owners) > 0 {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		return "", nil
	}
	return string(record.AppendBatch(nil, rows)), nil
}

// encodeMarkersEntry returns the entry of a duplicate batch whose drops leave pendingMarkers: a batch without rows or an ID.
func encodeMarkersEntry(drops []dropCount, pendingMarkers string, arrivalSeconds uint64) []byte {
	return appendBatchHeader(nil, &idempotency.Record{ArrivalSeconds: arrivalSeconds}, false, drops, []byte(pendingMarkers), 0)
}
