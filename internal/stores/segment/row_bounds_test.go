package segment

import (
	"math"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowBoundsEqualTheTotalsUntilAScrubDiscardsThem(t *testing.T) {
	rows := generateCountedRows(1, 3000)
	f := mustOpenBytes(t, encodeRows(t, rows, 500))
	names := map[string]bool{"absent": true}
	for index := range rows {
		names[string(record.ServiceName(rows[index].Resource))] = true
	}
	delete(names, "")
	looseCount := 0
	for name := range names {
		for _, status := range []*int32{nil, new(int32(0)), new(int32(2))} {
			selection := Selection{Signal: record.Traces, ServiceNames: []string{name}, Status: status}
			require.NoError(t, f.NewScan(&selection, nil, nil).ForEachPage(func(PageSummary) {}))
			expected := len(filterRows(rows, func(r *record.Row) bool {
				return r.Signal == record.Traces && (status == nil || r.Status == *status) && string(record.ServiceName(r.Resource)) == name
			}))
			if bound := selection.NewServiceProbe().BoundRows(f); bound < expected {
				t.Fatalf("BoundRows(%+v) = %d, expected at least %d", selection, bound, expected)
			} else if bound > expected && expected < saturatedRowBound {
				looseCount++
			}
		}
	}
	if looseCount > len(names)/20 {
		t.Fatalf("%d bounds of %d services exceed their rows, expected only those of equal tags", looseCount, len(names))
	}
	require.NoError(t, scrubFile(f, newRiderPredicate(int(rows[0].Kind))))
	absent := Selection{Signal: record.Traces, ServiceNames: []string{"absent"}}
	if bound := absent.NewServiceProbe().BoundRows(f); bound != math.MaxInt32 {
		t.Fatalf("BoundRows after a scrub = %d, expected no statistic of the removed rows", bound)
	}
}
