package export_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPartWithAProvisionalTraceWaitsForItsLinkTombstone(t *testing.T) {
	c := newTestCluster(t, []record.Row{makeTraceLog(1, "address"), makeTraceLog(2, "address")})
	addEntry := func(trace byte) {
		delta := provisional.Delta{Version: provisional.Version{AddedCount: c.provisional.View().AddedCount + 1}}
		delta.AppendHash(c.tombstones.View().Digester().HashTrace(&[16]byte{trace}))
		require.NoError(t, c.provisional.Apply(t.Context(), delta))
	}
	addEntry(3)
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	ready := c.checkDownload(id, t.TempDir())

	addEntry(1)
	described, err := c.client.GetExport(t.Context(), id)
	if require.NoError(t, err); described.State != client.ExportRunning || len(described.Parts) > 0 {
		t.Errorf("the export is %+v while it has a provisional trace, expected it to be running", described)
	}
	time.AfterFunc(100*time.Millisecond, func() {
		c.eraseTrace(c.fileErasure(c.digestSubject("user.id", "1")), 1)
		require.NoError(t, c.provisional.Apply(t.Context(), provisional.Delta{Version: provisional.Version{AddedCount: 2, RemovedCount: 2}, Sequence: 2}))
	})
	c.requireGone(ready.Parts[0])
	if revised := c.waitForState(id, client.ExportReady); revised.RowCount != 1 {
		t.Errorf("the export has %d rows, expected 1", revised.RowCount)
	}
}

func TestExportIsReadyWhileItsTraceIsAlwaysProvisional(t *testing.T) {
	c := newTestCluster(t, []record.Row{makeTraceLog(1, "address")})
	// Each step adds an entry, and removes the one before it.
	replayTrace := func() {
		previousCount := c.provisional.View().AddedCount
		delta := provisional.Delta{Version: provisional.Version{AddedCount: previousCount + 1, RemovedCount: previousCount}}
		delta.AppendHash(c.tombstones.View().Digester().HashTrace(&[16]byte{1}))
		if err := c.provisional.Apply(context.Background(), delta); err != nil {
			t.Error(err)
		}
	}
	replayTrace()
	ctx, cancel := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	sender.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			replayTrace()
		}
	})
	if ready := c.checkDownload(c.createExport("logs", client.FormatOTLPJSON, 0), t.TempDir()); ready.RowCount != 1 || c.provisional.View().CountEntries() != 1 {
		t.Errorf("the export has %d rows beside %d provisional entries, expected 1 and 1", ready.RowCount, c.provisional.View().CountEntries())
	}
}
