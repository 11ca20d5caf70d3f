package scan_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTallyCountsEachSelectedRowOnce(t *testing.T) {
	rows := segmenttest.GenerateServiceRows()
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 500))
	getService := func(r *record.Row) string {
		if value, found := record.FindAttribute(r.Attributes, "service.name"); found {
			return string(value.Bytes())
		}
		if name := record.ServiceName(r.Resource); name != nil {
			return string(name)
		}
		return string(r.Resource)
	}
	for _, test := range []struct {
		selection scan.Selection
		getKey    func(*record.Row) string
	}{
		{scan.Selection{}, func(*record.Row) string { return "" }},
		{scan.Selection{Columns: page.ColumnName}, func(r *record.Row) string { return string(r.Name) }},
		{scan.Selection{Columns: page.ColumnScope}, func(r *record.Row) string { return string(r.Scope) }},
		{scan.Selection{Columns: page.ColumnResource | page.ColumnStatus, Status: new(int32(1))}, func(r *record.Row) string { return fmt.Sprint(r.Status, string(r.Resource)) }},
		{scan.Selection{Columns: page.ColumnResource | page.ColumnAttributes, AttributeKeys: []string{"service.name"}, NeedsOnlyServiceName: true}, getService},
	} {
		checkTally(t, f, rows, test.selection, false, test.getKey)
		test.selection.StartTime = 1e18 + 2e8
		checkTally(t, f, rows, test.selection, true, test.getKey)
	}
}

func TestCountsAreCachedUntilAScrub(t *testing.T) {
	rows := segmenttest.GenerateServiceRows()
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 500))
	for range 2 {
		for _, key := range []string{"service.name", "user.id"} {
			selection := scan.Selection{Columns: page.ColumnResource | page.ColumnAttributes, AttributeKeys: []string{key}}
			getKey := func(r *record.Row) string {
				value, _ := record.FindAttribute(r.Attributes, key)
				return string(r.Resource) + string(value.Bytes())
			}
			firstCount := checkTally(t, f, rows, selection, false, getKey)
			if count := checkTally(t, f, rows, selection, false, getKey); count >= firstCount {
				t.Fatalf("the second count by %s read %d pages, expected fewer than %d", key, count, firstCount)
			}
		}
		require.NoError(t, segmenttest.ScrubFile(f, segmenttest.NewRiderPredicate(segmenttest.ListEveryThirdRider()...)))
		rows = segmenttest.FilterRows(rows, func(r *record.Row) bool { return r.Kind < 0 || r.Kind%3 != 0 })
	}
}

// checkTally compares a tally of the spans of selection with rows, and returns the
// number of pages that it read. isMasked hides every third rider.
func checkTally(t *testing.T, f *segment.File, rows []record.Row, selection scan.Selection, isMasked bool, getKey func(*record.Row) string) int {
	t.Helper()
	selection.Signal, selection.UsesGroupCounts, selection.OmitTime, selection.OmitPosition = record.Traces, true, true, true
	var erased *match.Predicate
	if isMasked {
		erased = segmenttest.NewRiderPredicate(segmenttest.ListEveryThirdRider()...)
	}
	expected := map[string]uint64{}
	for _, r := range rows {
		if r.Signal == record.Traces && r.Time >= selection.StartTime && (selection.Status == nil || r.Status == *selection.Status) && (!isMasked || r.Kind < 0 || r.Kind%3 != 0) {
			expected[getKey(&r)]++
		}
	}
	scan := scan.New(f, &selection, nil, erased)
	actual, pageCount := segmenttest.CountGroupRows(t, scan, getKey, func() {})
	if !maps.Equal(actual, expected) || !scan.HasTallied() {
		t.Fatalf("selection %+v: HasTallied() = %t, and %d groups differ from the %d expected", selection, scan.HasTallied(), len(actual), len(expected))
	}
	return pageCount
}
