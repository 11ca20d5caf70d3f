package logentry

import (
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func TestBatchEntryKeepsRecordDropsAndRows(t *testing.T) {
	idempotencyRecord := idempotency.Record{ID: [16]byte{1}, PayloadDigest: [16]byte{2}, ArrivalSeconds: 3, ErasedCount: 4, MalformedCount: 5, MalformedCause: "cause"}
	drops := []DropCount{{Sequence: 7, Count: 1}, {Sequence: 900, Count: 3, Service: 1 << 60, Seconds: 1_800_000_000}}
	data := record.AppendBatch(AppendBatchHeader(nil, &idempotencyRecord, true, drops, nil, 1), []record.Row{{Signal: record.Traces, Time: 42, Name: []byte("span")}})

	decoded, err := Decode(data)
	if err != nil || decoded.Record != idempotencyRecord || !decoded.IsDeduplicated || !reflect.DeepEqual(decoded.Drops, drops) {
		t.Fatalf("Decode() = %+v, %v, expected record %+v and drops %v", decoded, err, idempotencyRecord, drops)
	}
	var batch record.Batch
	if err := DecodeRows(&batch, data); err != nil || len(batch.Rows) != 1 || batch.Rows[0].Time != 42 {
		t.Fatalf("DecodeRows() = %+v, %v, expected one row at time 42", batch.Rows, err)
	}
	data[0]++
	if _, err := Decode(data); err == nil {
		t.Fatal("Decode() accepted an unknown version")
	}
}

func FuzzDecodeEntry(f *testing.F) {
	erasureEntry, err := EncodeErasure(watermark.Stamp{Sequence: 1}, &tombstone.Delta{Through: 1})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(erasureEntry)
	f.Add(record.AppendBatch(AppendBatchHeader(nil, &idempotency.Record{}, true, []DropCount{{1, 2, 3, 4}}, nil, 1), []record.Row{{Signal: record.Logs}}))
	f.Add(EncodeUpdate(KindCut, Update{Durable: 5, Seal: &cluster.SlotRange{Last: 9}}))
	f.Add(EncodeImport([]idempotency.LoggedRecord{{}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := Decode(data)
		if err == nil && IsBoundary(data) != (decoded.Kind == KindCut || decoded.Kind == KindErasure) {
			t.Fatalf("IsBoundary() = %v for an entry of kind %d", IsBoundary(data), decoded.Kind)
		}
		_ = DecodeRows(new(record.Batch), data)
	})
}
