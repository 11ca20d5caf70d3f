package segment

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// generateServiceRows adds rare services, some only in resources that are stored in
// their pages, and resources without a service.
func generateServiceRows() []record.Row {
	rows := generateRows(1, 3000)
	for index := range 300 {
		resource := wire.AppendBytes(nil, 1, append(encodeAttribute("service.name", fmt.Sprint("rare-", index%40)), encodeAttribute("host", fmt.Sprint(index))...))
		switch {
		case index%40 >= 35 || index%9 == 0:
			resource = bytes.Repeat(resource, 200)
		case index%40 == 0:
			resource = wire.AppendBytes(nil, 1, encodeAttribute("host", fmt.Sprint(index)))
		case index%40 == 1:
			resource = nil
		}
		rows[index*10].Resource = resource
	}
	return rows
}

func listEveryThirdRider() (riders []int) {
	for rider := 0; rider < 400; rider += 3 {
		riders = append(riders, rider)
	}
	return riders
}

func TestServiceSearchSkipsPagesAndNoRow(t *testing.T) {
	rows := generateServiceRows()
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
	countPages := func() (count int) {
		require.NoError(t, f.NewScan(&Selection{Signal: record.Traces, ServiceNames: []string{"rare-2"}}, nil, nil).ForEachPage(func(PageSummary) { count++ }))
		return count
	}
	for range 2 {
		for index := range 41 {
			name := fmt.Sprint("rare-", index)
			for _, status := range []*int32{nil, new(int32(1)), new(int32(2))} {
				isRequired := func(r *record.Row) bool {
					return (status == nil || r.Status == *status) && (string(record.ServiceName(r.Resource)) == name || bytes.Contains(r.Attributes, []byte("override")))
				}
				actual, err := scanRows(f, Selection{ServiceNames: []string{name}, Status: status, Columns: AllColumns}, nil)
				require.NoError(t, err)
				recordtest.RequireSameRows(t, filterRows(actual, isRequired), filterRows(rows, isRequired))
			}
		}
		if count, totalCount := countPages(), int(f.Header().Signals[0].EndPage); count > totalCount/2 {
			t.Fatalf("page count = %d, expected under half of %d", count, totalCount)
		}
		if len(rows) < 3000 {
			break
		}
		require.NoError(t, scrubFile(f, newRiderPredicate(listEveryThirdRider()...)))
		if sizeBytes := f.cache.services.sizeBytes + f.cache.cells.sizeBytes; sizeBytes != 0 {
			t.Fatalf("the cache holds %d bytes of a scrubbed file, expected 0", sizeBytes)
		}
		rows = filterRows(rows, func(r *record.Row) bool { return r.Kind < 0 || r.Kind%3 != 0 })
	}
}

func TestTallyCountsEachSelectedRowOnce(t *testing.T) {
	rows := generateServiceRows()
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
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
		selection Selection
		getKey    func(*record.Row) string
	}{
		{Selection{}, func(*record.Row) string { return "" }},
		{Selection{Columns: ColumnName}, func(r *record.Row) string { return string(r.Name) }},
		{Selection{Columns: ColumnScope}, func(r *record.Row) string { return string(r.Scope) }},
		{Selection{Columns: ColumnResource | ColumnStatus, Status: new(int32(1))}, func(r *record.Row) string { return fmt.Sprint(r.Status, string(r.Resource)) }},
		{Selection{Columns: ColumnResource | ColumnAttributes, AttributeKeys: []string{"service.name"}, NeedsOnlyServiceName: true}, getService},
	} {
		checkTally(t, f, rows, test.selection, false, test.getKey)
		test.selection.StartTime = 1e18 + 2e8
		checkTally(t, f, rows, test.selection, true, test.getKey)
	}
}

func TestCountsAreCachedUntilAScrub(t *testing.T) {
	rows := generateServiceRows()
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
	for range 2 {
		for _, key := range []string{"service.name", "user.id"} {
			selection := Selection{Columns: ColumnResource | ColumnAttributes, AttributeKeys: []string{key}}
			getKey := func(r *record.Row) string {
				value, _ := record.FindAttribute(r.Attributes, key)
				return string(r.Resource) + string(value.Bytes())
			}
			firstCount := checkTally(t, f, rows, selection, false, getKey)
			if count := checkTally(t, f, rows, selection, false, getKey); count >= firstCount {
				t.Fatalf("the second count by %s read %d pages, expected fewer than %d", key, count, firstCount)
			}
		}
		require.NoError(t, scrubFile(f, newRiderPredicate(listEveryThirdRider()...)))
		rows = filterRows(rows, func(r *record.Row) bool { return r.Kind < 0 || r.Kind%3 != 0 })
	}
}

// checkTally compares a tally of the spans of selection with rows, and returns the
// number of pages that it read. isMasked hides every third rider.
func checkTally(t *testing.T, f *File, rows []record.Row, selection Selection, isMasked bool, getKey func(*record.Row) string) int {
	t.Helper()
	selection.Signal, selection.UsesTally, selection.OmitTime, selection.OmitPosition = record.Traces, true, true, true
	var erased *Predicate
	if isMasked {
		erased = newRiderPredicate(listEveryThirdRider()...)
	}
	expected := map[string]uint64{}
	for _, r := range rows {
		if r.Signal == record.Traces && r.Time >= selection.StartTime && (selection.Status == nil || r.Status == *selection.Status) && (!isMasked || r.Kind < 0 || r.Kind%3 != 0) {
			expected[getKey(&r)]++
		}
	}
	scan := f.NewScan(&selection, nil, erased)
	actual, pageCount := tallyRows(t, scan, getKey, func() {})
	if !maps.Equal(actual, expected) || !scan.HasTallied() {
		t.Fatalf("selection %+v: HasTallied() = %t, and %d groups differ from the %d expected", selection, scan.HasTallied(), len(actual), len(expected))
	}
	return pageCount
}
