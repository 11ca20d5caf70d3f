package export_test

import (
	"path"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestWithdrawnDownloadOutlivesItsExport(t *testing.T) {
	c := newSmallCluster(t)
	id := c.createExport("traces", client.FormatOTLPJSON, 0)
	expectedName := path.Base(c.checkDownload(id, t.TempDir()).Parts[0].URL) + ".jsonl"
	// The second erasure withdraws a replacement that nobody downloaded.
	for _, rider := range c.listRiders()[:2] {
		c.fileErasure(rider)
		c.waitForCompletion()
	}
	c.startHolder(c.crashHolder())
	ready := c.waitForState(id, client.ExportReady)
	deleted, err := c.client.DeleteExport(t.Context(), id)
	require.NoError(t, err)
	list, err := c.client.ListExports(t.Context(), "")
	require.NoError(t, err)
	for _, described := range []*client.Export{ready, deleted, &list.Exports[0]} {
		if downloads := described.WithdrawnDownloads; len(downloads) != 1 || downloads[0].FileName != expectedName || ready.Revision != 3 {
			t.Errorf("the %s export lists %+v after revision %d, expected only %s after revision 3", described.State, downloads, ready.Revision, expectedName)
		}
	}
}
