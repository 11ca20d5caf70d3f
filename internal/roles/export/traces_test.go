package export_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func makeTraceLog(trace byte, body string, owners ...record.Owner) record.Row {
	return record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{trace}, Body: wire.AppendBytes(nil, 1, body), Owners: owners}
}

func (c *testCluster) eraseTrace(erasure logpos.Sequence, trace byte) {
	view := c.tombstones.View()
	sequence := view.Stamp().Sequence + 1
	links := []tombstone.Link{{Sequence: sequence, Erasure: erasure, Trace: view.Digester().DigestTrace(&[16]byte{trace})}}
	require.NoError(c.t, c.tombstones.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, Links: links}))
}

func TestExportLosesLinkedRowsAndReportsTheirDownload(t *testing.T) {
	c := newTestCluster(t, nil)
	owner, unlinked := record.Owner{Digest: c.digestSubject("user.id", "1")}, record.Owner{Digest: c.digestSubject("user.id", "2")}
	c.rows = []record.Row{makeTraceLog(1, "address", owner), makeTraceLog(2, "address"), makeTraceLog(3, "address"), makeTraceLog(3, "user.id=3", unlinked)}
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	c.checkDownload(id, t.TempDir())
	if recorded := c.downloadedFingerprints; len(recorded) != 2 || !slices.Contains(recorded, binary.LittleEndian.Uint64(owner.Digest[:])) {
		t.Fatalf("recorded fingerprints = %x, expected the named subject and the linked owner", recorded)
	}
	expectState := func(sequence logpos.Sequence, expectedRowCount int64, expectedDownload string) {
		t.Helper()
		c.waitForCompletion()
		if ready := c.waitForState(id, client.ExportReady); ready.RowCount != expectedRowCount || ready.Revision != 5-int(expectedRowCount) || c.downloads[sequence] != expectedDownload {
			t.Fatalf("erasure %d leaves %+v and lists the download %q, expected %d rows and %q", sequence, ready, c.downloads[sequence], expectedRowCount, expectedDownload)
		}
	}
	expectState(c.fileErasure(unlinked.Digest), 4, "")
	expectState(c.fileErasure(owner.Digest), 3, id)

	sequence := c.fileErasure(c.digestSubject("user.id", "4"))
	c.eraseTrace(sequence, 2)
	expectState(sequence, 2, id)

	disk := c.crashHolder()
	sequence = c.fileErasure(c.digestSubject("user.id", "5"))
	c.eraseTrace(sequence, 3)
	c.startHolder(disk)
	expectState(sequence, 1, id)
}

func TestOwnersAreReadThroughAFlushAfterThatOfTheRows(t *testing.T) {
	c := newTestCluster(t, []record.Row{makeTraceLog(1, "address")})
	c.waitForState(c.createExport("logs", client.FormatOTLPJSON, 0), client.ExportReady)
	if scanOffset, ownerOffset := c.scanOffset.Load(), c.ownerOffset.Load(); ownerOffset <= scanOffset {
		t.Fatalf("the rows are read through offset %d and their owners through %d, expected a later flush for the owners", scanOffset, ownerOffset)
	}
}

func TestRunningExportFailsOnceALinkTombstoneThatItNeedsHasExpired(t *testing.T) {
	c := newTestCluster(t, []record.Row{makeTraceLog(1, "address")})
	c.pauseScan = make(chan struct{})
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	c.eraseTrace(c.fileErasure(c.digestSubject("user.id", "1")), 1)
	require.NoError(t, c.tombstones.Apply(tombstone.Delta{After: 2, Through: 3, LinksExpiredThrough: 2}))
	close(c.pauseScan)
	if failed := c.waitForState(id, client.ExportFailed); !strings.Contains(failed.Reason, "link_horizon") {
		t.Fatalf("reason = %q, expected it to name link_horizon", failed.Reason)
	}
}
