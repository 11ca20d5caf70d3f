package segment

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// FuzzSalvage checks that no content fails Salvage or makes it repeat a row.
func FuzzSalvage(f *testing.F) {
	f.Add(encodeRows(f, generateRows(1, 12), 0), false)
	f.Add(encodeRows(f, generateRows(2, 60), 700), true)
	f.Fuzz(func(t *testing.T, data []byte, hasValidChecksums bool) {
		if data = slices.Clone(data); hasValidChecksums {
			resealFrames(data)
		}
		file, err := openBytes(data)
		if err != nil {
			file, err = OpenWithoutHeader(vfs.NewMemFile(data))
			require.NoError(t, err)
		}
		isVisited := map[record.Position]bool{}
		_, err = file.Salvage(nil, func(row *record.Row) error {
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
