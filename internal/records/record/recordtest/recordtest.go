// Package recordtest compares rows in the tests of several packages.
package recordtest

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

// NormalizeRows returns a copy of rows in position order, without Subjects and with nil for each empty field.
func NormalizeRows(rows []record.Row) []record.Row {
	rows = slices.Clone(rows)
	for index := range rows {
		row := &rows[index]
		row.Subjects, row.MentionCount, row.InheritedTokenCount = nil, 0, 0
		row.Owners = record.SliceFrom(row.Owners, 0)
		for _, field := range []*[]byte{&row.Resource, &row.Scope, &row.Name, &row.Attributes, &row.Body, &row.Rest} {
			if len(*field) == 0 {
				*field = nil
			}
		}
	}
	slices.SortFunc(rows, func(a, b record.Row) int {
		return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.Position.Partition, b.Position.Partition), cmp.Compare(a.Signal, b.Signal),
			bytes.Compare(a.TraceID[:], b.TraceID[:]), cmp.Compare(a.Time, b.Time))
	})
	return rows
}

// RequireSameRows fails t unless actual and expected are equal after NormalizeRows.
func RequireSameRows(t testing.TB, actual, expected []record.Row) {
	t.Helper()
	if len(actual) != len(expected) {
		t.Fatalf("row count = %d, expected %d", len(actual), len(expected))
	}
	actual, expected = NormalizeRows(actual), NormalizeRows(expected)
	for index := range actual {
		if !reflect.DeepEqual(&actual[index], &expected[index]) {
			t.Fatalf("row %d = %+v, expected %+v", index, actual[index], expected[index])
		}
	}
}
