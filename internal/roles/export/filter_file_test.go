package export_test

import (
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

func TestFiltersBeyondTheBudgetMoveToFilesAndStillFindErasedRows(t *testing.T) {
	rows := []record.Row{makeTraceLog(1, "user.id=1"), makeTraceLog(2, "address"), makeTraceLog(3, "address"), makeTraceLog(4, "address")}
	c := newTestCluster(t, rows)
	disk := c.crashHolder()
	previousLimit := debug.SetMemoryLimit(1) // The holder reads its budget when it opens.
	c.startHolder(disk)
	debug.SetMemoryLimit(previousLimit)
	listFilterFiles := func() []string {
		return slices.DeleteFunc(listFiles(t, c.holderFS), func(path string) bool { return !strings.HasSuffix(path, ".filter") })
	}
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	c.checkDownload(id, t.TempDir())
	expectState := func(sequence logpos.Sequence, expectedRowCount int64, expectedDownload string) {
		t.Helper()
		c.waitForCompletion()
		ready := c.waitForState(id, client.ExportReady)
		if ready.RowCount != expectedRowCount || c.downloads[sequence] != expectedDownload {
			t.Fatalf("erasure %d leaves %+v and lists the download %q, expected %d rows and %q", sequence, ready, c.downloads[sequence], expectedRowCount, expectedDownload)
		}
		partID := ready.Parts[0].URL[strings.LastIndexByte(ready.Parts[0].URL, '/'):]
		if paths := listFilterFiles(); len(paths) != 1 || !strings.HasSuffix(paths[0], partID+".filter") {
			t.Fatalf("the filter files are %v, expected only that of part %s", paths, partID)
		}
	}
	expectState(c.fileErasure(c.digestSubject("user.id", "nobody")), 4, "")
	expectState(c.fileErasure(c.digestSubject("user.id", "1")), 3, id)

	sequence := c.fileErasure(c.digestSubject("user.id", "2"))
	c.eraseTrace(sequence, 2)
	expectState(sequence, 2, id)

	damageFiles(t, c.holderFS, ".filter", flipMiddleBit)
	expectState(c.fileErasure(c.digestSubject("user.id", "3")), 2, "")
	sequence = c.fileErasure(c.digestSubject("user.id", "4"))
	c.eraseTrace(sequence, 3)
	expectState(sequence, 1, id)
}
