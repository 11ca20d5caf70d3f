package batches

import (
	"bytes"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// FilterEntry returns the batch entry as its resend would be stored under view, or nil if that changes nothing.
// Its idempotency record counts the removed rows. Its drops do not, because each holder of entry resends the same ones.
func FilterEntry(view *tombstone.View, entry *logentry.Entry) (data []byte, err error) {
	d := &Decoded{Linked: Linked{ProbeLimit: UnlimitedProbes}, resentLinks: entry.DroppedLinks}
	if entry.RowCount > 0 {
		err = logentry.DecodePayload(&d.Batch, entry.Payload)
	}
	if err == nil {
		err = d.Filter(view, time.Duration(entry.Record.ArrivalSeconds)*time.Second)
	}
	if err != nil || !d.IsModified && bytes.Equal(d.DroppedLinks, entry.DroppedLinks) {
		return nil, err
	}
	idempotencyRecord := entry.Record
	idempotencyRecord.ErasedCount += uint32(d.ErasedCount)
	data = logentry.AppendBatchHeader(nil, &idempotencyRecord, entry.IsDeduplicated, entry.Drops, d.DroppedLinks, len(d.Batch.Rows))
	if len(d.Batch.Rows) > 0 {
		data = record.AppendBatch(data, d.Batch.Rows)
	}
	return data, nil
}
