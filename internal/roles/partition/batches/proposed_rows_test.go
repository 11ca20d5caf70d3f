package batches

import (
	"maps"
	"reflect"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestOnlyAppliedProposalsReachTheBuilder(t *testing.T) {
	makeBatch := func(name string) *Linked {
		return &Linked{Batch: record.Batch{Rows: []record.Row{{Signal: record.Logs, Name: []byte(name)}}}}
	}
	for _, testCase := range []struct{ offsets, expected map[string]logpos.Offset }{
		{offsets: map[string]logpos.Offset{"first": 7, "second": 9}, expected: map[string]logpos.Offset{"first": 7, "second": 9}},
		{offsets: map[string]logpos.Offset{"first": 7, "not applied": 0}},
	} {
		var pool build.Pool
		var rows ProposedRows
		for name, offset := range testCase.offsets {
			rows.AddBatch(&pool, &ProposedEntry{Offset: offset}, makeBatch(name))
		}
		builder, addedOffsets := rows.TakeBuilder(&pool)
		rows.AddBatch(&pool, &ProposedEntry{Offset: 10}, makeBatch("after the build"))
		actual := map[string]logpos.Offset{}
		require.NoError(t, builder.ForEachRow(func(row *record.Row) error {
			actual[string(row.Name)] = row.Position.Offset
			return nil
		}))
		if !maps.Equal(actual, testCase.expected) || len(addedOffsets) != len(testCase.expected) {
			t.Errorf("the builder has the offsets %v and reports %v, expected %v", actual, addedOffsets, testCase.expected)
		}
	}
}

func TestLinkRowsStayReadableDuringTheBuild(t *testing.T) {
	var pool build.Pool
	var rows ProposedRows
	var expected []record.Row
	for trace := range byte(4) {
		row := record.Row{Signal: record.Links, Time: uint64(trace), TraceID: [16]byte{7: trace}, Owners: make([]record.Owner, trace+1)}
		row.Owners[trace].Digest[0] = trace
		if trace%2 == 1 {
			expected = append(expected, row)
		}
		rows.AddBatch(&pool, &ProposedEntry{Offset: logpos.Offset(trace) + 10}, &Linked{linkRows: []record.Row{row}})
	}
	rows.TakeBuilder(&pool)
	actual, entries := rows.FindLinkRows([]uint64{1, 3, 9})
	if !reflect.DeepEqual(actual, expected) || entries[0].Offset != 11 || entries[1].Offset != 13 {
		t.Errorf("the link rows are %+v of the entries %+v, expected %+v of the offsets 11 and 13", actual, entries, expected)
	}
}
