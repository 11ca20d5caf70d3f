package export_test

import (
	"net/http"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestExportIsRefusedUntilItsOffsetsAreFixed(t *testing.T) {
	c := newTestCluster(t, nil)
	c.isFlushFailing.Store(true)
	if created, err := c.client.CreateExport(t.Context(), client.ExportRequest{Selection: client.Selection{Signal: "traces"}}); !client.HasStatus(err, http.StatusServiceUnavailable) {
		t.Fatalf("CreateExport = %+v, %v, expected 503", created, err)
	}
	list, err := c.client.ListExports(t.Context(), "")
	if require.NoError(t, err); len(list.Exports) != 0 {
		t.Fatalf("the exports are %+v, expected none", list.Exports)
	}
	c.isFlushFailing.Store(false)
	c.waitForState(c.createExport("traces", client.FormatParquet, 0), client.ExportReady)
}
