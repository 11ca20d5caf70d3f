package segment_test

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// FuzzFile feeds frames with valid checksums to every decoder.
func FuzzFile(f *testing.F) {
	f.Add(segmenttest.EncodeRows(f, segmenttest.GenerateRows(1, 12), 0))
	f.Add(segmenttest.EncodeRows(f, segmenttest.GenerateRows(2, 60), 700))
	f.Add(segmenttest.EncodeRows(f, segmenttest.GenerateRegroupedRows(3, 12), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Clone(data)
		segmenttest.ResealFrames(data)
		audit.VisitBytes(data, audit.Visitor{})
		file, err := segmenttest.OpenBytes(data)
		if err != nil {
			return
		}
		if _, err := segmenttest.ScanRows(file, scan.Selection{Columns: page.AllColumns, ServiceNames: []string{"service-1"}}, nil); err != nil || file.Verify(nil) != nil {
			return
		}
		if segmenttest.ScrubFile(file, segmenttest.NewRiderPredicate(0, 1)) == nil {
			require.NoError(t, file.Verify(nil))
		}
	})
}

func TestForEachTraceIDListsTheTracesOfARange(t *testing.T) {
	rows := append(segmenttest.GenerateRows(1, 2000), record.Row{Signal: record.Links, TraceID: [16]byte{1}, Position: record.Position{Offset: 13}})
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 2000))
	for _, offsets := range []segment.Range{{Through: 1000}, {After: 12, Through: 14}} {
		var actual, expected []uint64
		for _, r := range rows[:2000] {
			if offsets.Contains(r.Position.Offset) && r.TraceID != [16]byte{} {
				expected = append(expected, segmenttest.DigestTrace(r.TraceID).Hash())
			}
		}
		if offsets.After == 0 {
			require.NoError(t, f.ForEachTraceHash(func(hashes []uint64) error { actual = append(actual, hashes...); return nil }))
		} else {
			require.NoError(t, f.ForEachTraceID(offsets, func(ids [][16]byte) error {
				for _, id := range ids {
					actual = append(actual, segmenttest.DigestTrace(id).Hash())
				}
				return nil
			}))
		}
		if !slices.Equal(encoding.SortDistinct(actual), encoding.SortDistinct(expected)) {
			t.Fatalf("%d traces in %v, expected %d", len(encoding.SortDistinct(actual)), offsets, len(encoding.SortDistinct(expected)))
		}
	}
}

func TestGoldenFile(t *testing.T) {
	rows, f := segmenttest.GenerateRows(1, 600), segmenttest.MustOpenBytes(t, segmenttest.Version1Segment)
	expected := segmenttest.Metadata
	expected.ArrivalSpan = 10 * time.Second
	if f.Header().Metadata != expected {
		t.Fatalf("Metadata = %+v, expected %+v", f.Header().Metadata, expected)
	}
	segmenttest.RequireContent(t, f, rows)
	segmenttest.CheckSelections(t, f, rows)
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	rows := segmenttest.GenerateRows(3, 30)
	data := segmenttest.EncodeRows(t, rows, 400)
	for offset := range data {
		damaged := slices.Clone(data)
		damaged[offset] ^= 1 << (offset % 8)
		f, err := segmenttest.OpenBytes(damaged)
		if err == nil {
			if actual, err := segmenttest.ScanRows(f, scan.Selection{Columns: page.AllColumns}, nil); err == nil {
				recordtest.RequireSameRows(t, actual, rows)
			}
			err = f.Verify(nil)
		}
		if !errors.Is(err, frame.ErrCorrupt) {
			t.Fatalf("error for damage at byte %d = %v, expected ErrCorrupt", offset, err)
		}
	}
}

func TestOpenRefusesAnotherIndexKey(t *testing.T) {
	if _, err := segment.Open(segmenttest.CreateMemoryFile(segmenttest.EncodeRows(t, nil, 0)), segment.NewCache(0), segmenttest.IndexKey+1, nil); err == nil || errors.Is(err, io.EOF) {
		t.Fatalf("Open() error = %v, expected a key mismatch", err)
	}
}
