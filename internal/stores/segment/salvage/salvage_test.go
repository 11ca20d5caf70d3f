package salvage_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/salvage"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// FuzzSalvage checks that no content fails Salvage or makes it repeat a row.
func FuzzSalvage(f *testing.F) {
	f.Add(segmenttest.EncodeRows(f, segmenttest.GenerateRows(1, 12), 0), false)
	f.Add(segmenttest.EncodeRows(f, segmenttest.GenerateRows(2, 60), 700), true)
	f.Fuzz(func(t *testing.T, data []byte, hasValidChecksums bool) {
		if data = slices.Clone(data); hasValidChecksums {
			segmenttest.ResealFrames(data)
		}
		file, err := segmenttest.OpenBytes(data)
		if err != nil {
			file, err = segment.OpenWithoutHeader(vfs.NewMemFile(data))
			require.NoError(t, err)
		}
		isVisited := map[record.Position]bool{}
		_, err = salvage.ForEachRow(file, nil, func(row *record.Row) error {
			if isVisited[row.Position] {
				t.Fatalf("row %v is visited twice", row.Position)
			}
			isVisited[row.Position] = true
			return nil
		})
		// A frame with a valid checksum and another version is refused.
		if !hasValidChecksums {
			require.NoError(t, err)
		}
	})
}

func TestSalvageKeepsLinkRowsAndPartitionsApart(t *testing.T) {
	rows := segmenttest.GenerateRegroupedRows(1, 500)
	for index := range rows {
		if rows[index].Signal != record.Links {
			rows[index].Position = record.Position{Offset: 1, Partition: uint32(index)}
		}
	}
	f, err := segment.OpenWithoutHeader(segmenttest.CreateMemoryFile(segmenttest.EncodeRows(t, rows, 2000)))
	require.NoError(t, err)
	recordtest.RequireSameRows(t, segmenttest.CollectRows(t, func(visit func(*record.Row) error) error {
		_, err := salvage.ForEachRow(f, nil, visit)
		return err
	}), rows)
}
