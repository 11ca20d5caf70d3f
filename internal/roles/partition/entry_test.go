package partition

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

func TestBatchEntryKeepsAnswerDropsAndRows(t *testing.T) {
	outcome := idempotency.Record{ID: Digest{1}, PayloadDigest: Digest{2}, ArrivalSeconds: 3, ErasedCount: 4, MalformedCount: 5, MalformedCause: "cause"}
	drops := []dropCount{{sequence: 7, count: 1}, {sequence: 900, count: 3, service: 1 << 60, seconds: 1_800_000_000}}
	data := record.AppendBatch(appendBatchHeader(nil, &outcome, true, drops, nil, 1), []record.Row{{Signal: record.Traces, Time: 42, Name: []byte("span")}})

	decoded, err := decodeEntry(data)
	if err != nil || decoded.outcome != outcome || !decoded.isDeduplicated || !reflect.DeepEqual(decoded.drops, drops) {
		t.Fatalf("decodeEntry() = %+v, %v, expected answer %+v and drops %v", decoded, err, outcome, drops)
	}
	var batch record.Batch
	if err := DecodeEntryRows(&batch, data); err != nil || len(batch.Rows) != 1 || batch.Rows[0].Time != 42 {
		t.Fatalf("DecodeEntryRows() = %+v, %v, expected one row at time 42", batch.Rows, err)
	}
	data[0]++
	if _, err := decodeEntry(data); err == nil {
		t.Fatal("decodeEntry() accepted an unknown version")
	}
}

func FuzzDecodeEntry(f *testing.F) {
	erasureEntry, err := encodeErasureEntry(watermark.Stamp{Sequence: 1}, &tombstone.Delta{Through: 1})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(erasureEntry)
	f.Add(record.AppendBatch(appendBatchHeader(nil, &idempotency.Record{}, true, []dropCount{{1, 2, 3, 4}}, nil, 1), []record.Row{{Signal: record.Logs}}))
	f.Add(encodeUpdateEntry(kindCut, update{Durable: 5, Seal: &cluster.SlotRange{Last: 9}}))
	f.Add(encodeImportEntry([]idempotency.LoggedRecord{{}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeEntry(data)
		if err == nil && isBoundary(data) != (decoded.kind == kindCut || decoded.kind == kindErasure) {
			t.Fatalf("isBoundary() = %v for an entry of kind %d", isBoundary(data), decoded.kind)
		}
		_ = DecodeEntryRows(new(record.Batch), data)
	})
}

func TestSlotSetMatchesModel(t *testing.T) {
	slots := []cluster.Slot{0, 1, 2, 3, 100, 101, cluster.SlotCount - 2, cluster.SlotCount - 1}
	rapid.Check(t, func(t *rapid.T) {
		var set slotSet
		expected := map[cluster.Slot]bool{}
		for range 12 {
			first, last := rapid.SampledFrom(slots).Draw(t, "first"), rapid.SampledFrom(slots).Draw(t, "last")
			changed, isOpen := cluster.SlotRange{First: min(first, last), Last: max(first, last)}, rapid.Bool().Draw(t, "isOpen")
			if isOpen {
				set = set.add(changed)
			} else {
				set = set.remove(changed)
			}
			if set.covers(changed) != isOpen {
				t.Fatalf("%v.covers(%v) = %v", set, changed, !isOpen)
			}
			for _, slot := range slots {
				if changed.Contains(slot) {
					expected[slot] = isOpen
				}
				if set.contains(slot) != expected[slot] {
					t.Fatalf("%v.contains(%d) = %v", set, slot, !expected[slot])
				}
			}
		}
	})
}
