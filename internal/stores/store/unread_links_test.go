package store

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// Discovery has read another copy, which has only the first of the two traces of the rider.
func TestCopyCommitsTheLinksThatDiscoveryHasNotRead(t *testing.T) {
	for name, hasRecords := range map[string]bool{"records and link rows": true, "link rows": false} {
		t.Run(name, func(t *testing.T) {
			committed := new(recordingLinkLedger)
			runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
				spans, rows := f.ledger.listTraceRows(1)
				rows = slices.DeleteFunc(rows, func(row record.Row) bool { return row.Position.Ordinal != 0 })
				for index := range rows {
					rows[index].Time = uint64(time.Hour)
				}
				if hasRecords {
					rows = append(rows, spans...)
				}
				readTrace, unreadTrace, rider := rows[6].TraceID, rows[7].TraceID, rows[6].Owners[0]
				require.NoError(t, buildRows(f.Store, rows, 1, watermark.Stamp{}))
				require.NoError(t, f.Close())
				f.ledger.erase(rider.Digest)
				subjectLink := tombstone.NewSubjectLink(tombstone.Tombstone{Sequence: 1, Digest: rider.Digest}, 0)
				subjectLink.Sequence = 3
				links := []tombstone.Link{{Sequence: 2, Erasure: 1, Owner: rider, Trace: readTrace}, subjectLink}
				if hasRecords {
					links = links[:1] // No recovery or expiry has shown that the copies may differ.
				}
				require.NoError(t, f.ledger.set.Apply(tombstone.Delta{After: 1, Through: 3, Links: links}))
				f.Store = openStore(t, f.fs, f.ledger, Config{Links: committed}, Options{})
				require.WaitUntil(t, time.Minute, time.Millisecond, "the erasure is acknowledged", func() bool { return f.Acknowledge(watermark.Unbounded).Sequence == 3 })
				if traces := slices.Compact(committed.listTraces()); !slices.Equal(traces, [][16]byte{unreadTrace}) {
					t.Errorf("the committed traces are %x, expected %x", traces, unreadTrace)
				}
			})
		})
	}
}
