package scan_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestServiceHintKeepsRowsWithThatRecordAttribute(t *testing.T) {
	rows := segmenttest.GenerateRows(1, 3000)
	f := segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 1000))
	isRequired := func(r *record.Row) bool {
		return string(record.ServiceName(r.Resource)) == "service-3" || bytes.Contains(r.Attributes, []byte("override"))
	}
	matchResource := func(resource []byte) bool { return string(record.ServiceName(resource)) == "service-3" }
	for _, selection := range []scan.Selection{{ServiceNames: []string{"service-3"}}, {MatchResource: matchResource, ResourceHintKeys: []string{"service.name"}}} {
		selection.Columns = page.AllColumns
		actual, err := segmenttest.ScanRows(f, selection, nil)
		require.NoError(t, err)
		recordtest.RequireSameRows(t, segmenttest.FilterRows(actual, isRequired), segmenttest.FilterRows(rows, isRequired))
		if len(actual) > len(rows)/2 {
			t.Fatalf("row count = %d of %d, expected the hint to omit most rows", len(actual), len(rows))
		}
	}
}

func TestScanDecodesOnlyTheSelectedColumnsAndKeys(t *testing.T) {
	rows := segmenttest.FilterRows(segmenttest.GenerateRows(1, 1000), func(r *record.Row) bool { return len(r.Attributes) < 100 && r.Rest == nil })
	actual, err := segmenttest.ScanRows(segmenttest.MustOpenBytes(t, segmenttest.EncodeRows(t, rows, 0)), scan.Selection{Columns: page.ColumnName | page.ColumnAttributes, AttributeKeys: []string{"user.id"}}, nil)
	require.NoError(t, err)
	for index, r := range rows {
		rows[index] = record.Row{Position: r.Position, Signal: r.Signal, Time: r.Time, Name: r.Name}
		if r.Kind >= 0 {
			rows[index].Attributes = segmenttest.EncodeAttribute("user.id", fmt.Sprint("r-", r.Kind))
		}
	}
	recordtest.RequireSameRows(t, actual, rows)
}
