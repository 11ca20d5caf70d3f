package segment

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBuildersOfOneSegmentShareDictionaryEntries(t *testing.T) {
	output, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := NewWriter(t.Context(), output, WriterOptions{})
	var expected []record.Row
	for index, names := range [][]string{{"a", "b"}, {"c", "b"}, {"c", "a"}} {
		builder := NewBuilder()
		for ordinal, name := range names {
			position := record.Position{Offset: uint64(index + 1), Ordinal: uint32(ordinal)}
			expected = append(expected, record.Row{Signal: record.Traces, Position: position, Name: []byte(name)})
			builder.Add(expected[len(expected)-1:])
		}
		require.NoError(t, writer.AddBuilder(builder, nil))
	}
	if entryCount := len(writer.dictionaries[symbolName].firstUses) - 1; entryCount != 3 {
		t.Errorf("the name dictionary has %d entries, expected 3", entryCount)
	}
	require.NoError(t, writer.Finish(Metadata{Offsets: Range{Through: 3}}))
	file, err := Open(output, NewCache(1<<20), 0, nil)
	require.NoError(t, err)
	var actual []record.Row
	require.NoError(t, file.ForEachRow(func(row *record.Row) error {
		actual = append(actual, row.Clone())
		return nil
	}))
	recordtest.RequireSameRows(t, actual, expected)
}
