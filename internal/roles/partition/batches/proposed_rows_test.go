package batches

import (
	"maps"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOnlyAppliedProposalsReachTheBuilder(t *testing.T) {
	makeBatch := func(name string) *Linked {
		return &Linked{Batch: record.Batch{Rows: []record.Row{{Signal: record.Logs, Name: []byte(name)}}}}
	}
	for _, testCase := range []struct{ offsets, expected map[string]uint64 }{
		{offsets: map[string]uint64{"first": 7, "second": 9}, expected: map[string]uint64{"first": 7, "second": 9}},
		{offsets: map[string]uint64{"first": 7, "not applied": 0}},
	} {
		var pool build.Pool
		var rows ProposedRows
		for name, offset := range testCase.offsets {
			rows.AddBatch(&pool, &ProposedEntry{Offset: offset}, makeBatch(name))
		}
		builder, addedOffsets := rows.TakeBuilder(&pool)
		rows.AddBatch(&pool, &ProposedEntry{Offset: 10}, makeBatch("after the build"))
		actual := map[string]uint64{}
		require.NoError(t, builder.ForEachRow(func(row *record.Row) error {
			actual[string(row.Name)] = row.Position.Offset
			return nil
		}))
		if !maps.Equal(actual, testCase.expected) || len(addedOffsets) != len(testCase.expected) {
			t.Errorf("the builder has the offsets %v and reports %v, expected %v", actual, addedOffsets, testCase.expected)
		}
	}
}
