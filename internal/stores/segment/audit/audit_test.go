package audit_test

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/segmenttest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestAuditReadsAFileWithoutHeaderTablesOrSummaries(t *testing.T) {
	rows := segmenttest.GenerateRows(1, 500)
	data := segmenttest.EncodeRows(t, rows, 2000)
	f := segmenttest.MustOpenBytes(t, data)
	var end int64
	require.NoError(t, f.ForEachPageEntry(0, f.Header().Pages.Count, func(number uint32, entry *page.Entry) {
		if end = entry.Offset + int64(entry.Length); number%2 == 0 {
			clear(data[entry.Offset:][:entry.SummaryLength])
		}
	}))
	audited, _, _ := segmenttest.ListDerivedData(data[segment.HeaderBytes:end])
	listAttributes := func(rows []record.Row) (attributes []string) {
		for _, r := range rows {
			attributes = append(attributes, string(r.Attributes)+string(r.Body))
		}
		return slices.Sorted(slices.Values(attributes))
	}
	if !slices.Equal(listAttributes(audited), listAttributes(rows)) {
		t.Fatalf("audit found %d rows, expected the attributes and bodies of all %d", len(audited), len(rows))
	}
}
