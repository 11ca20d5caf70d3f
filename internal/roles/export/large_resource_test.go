package export_test

import (
	"encoding/binary"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// makeRowsWithLargeResources returns rows that alternate between resourceCount resources. Each resource
// has numberCount numbers, and mentions the rider r-1000000 plus its index without a key.
func makeRowsWithLargeResources(rowCount, resourceCount, numberCount int) []record.Row {
	rows, random := make([]record.Row, rowCount), newRandom()
	for index := range rows {
		rows[index] = makeTraceLog(1, fmt.Sprint("user.id=r-", index%7))
		if index >= resourceCount {
			rows[index].Resource = rows[index%resourceCount].Resource
			continue
		}
		note := fmt.Sprint(random.Perm(numberCount), " r-", 1_000_000+index)
		attribute := wire.AppendBytes(wire.AppendBytes(nil, 1, "note"), 2, wire.AppendBytes(nil, 1, note))
		rows[index].Resource = wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 1, attribute))
	}
	return rows
}

// checkExportSize returns an error if the files of an export of rows exceed maxCopyCount times the size of a resource.
func checkExportSize(t *testing.T, rows []record.Row, format string, maxCopyCount int) error {
	c := newTestCluster(t, rows)
	if rowCount := c.waitForState(c.createExport("logs", format, 0), client.ExportReady).RowCount; int(rowCount) != len(rows) {
		t.Errorf("the export has %d rows, expected %d", rowCount, len(rows))
	}
	fs, totalBytes := c.crashHolder(), 0
	for _, path := range listFiles(t, fs) {
		info, err := fs.Stat(path)
		require.NoError(t, err)
		totalBytes += int(info.Size())
	}
	if totalBytes > maxCopyCount*len(rows[0].Resource) {
		return fmt.Errorf("the export takes %d bytes, expected at most %d copies of a resource of %d", totalBytes, maxCopyCount, len(rows[0].Resource))
	}
	return nil
}

func TestExportStoresALargeResourceForManyRows(t *testing.T) {
	for _, format := range []string{client.FormatParquet, client.FormatOTLPJSON} {
		for _, resourceCount := range []int{1, 3} {
			require.NoError(t, checkExportSize(t, makeRowsWithLargeResources(1000, resourceCount, 15_000), format, 10))
		}
	}
}

func TestExportStoresManyAlternatingLargeResourcesForManyRows(t *testing.T) {
	const resourceCount = 100
	require.NoError(t, checkExportSize(t, makeRowsWithLargeResources(6*resourceCount, resourceCount, 15_000), client.FormatParquet, 3*resourceCount))
}

func TestExportSharesAlternatingResourcesThatExceedItsMemory(t *testing.T) {
	const resourceCount = 100
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(96 << 20))
	rows := append(makeRowsWithLargeResources(6*resourceCount, resourceCount, 15_000), makeTraceLog(2, "small resource"))
	require.NoError(t, checkExportSize(t, rows, client.FormatParquet, 3*resourceCount))
}

// journal/bugs/export-repeats-large-resource.md has the cause.
func TestExportSharesResourcesThatAlternateAmongManyRows(t *testing.T) {
	const resourceCount = 200
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(96 << 20))
	rows := makeRowsWithLargeResources(12*resourceCount, resourceCount, 1200)
	for index := range rows {
		rows[index].Body = makeTraceLog(1, strings.Repeat("x", 4000)).Body
	}
	require.ExpectFailure(t, "an export copies its large resources each time that their rows fill its memory", checkExportSize(t, rows, client.FormatParquet, 3*resourceCount))
}

// Beyond the memory of the sort, a row may take a copy of its resource in the source file and in the part.
func TestExportOfMoreAlternatingResourcesThanItCanSortIsComplete(t *testing.T) {
	const resourceCount = 100
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(96 << 20))
	rows := makeRowsWithLargeResources(6*resourceCount, resourceCount, 15_000)
	require.NoError(t, checkExportSize(t, rows, client.FormatParquet, 2*len(rows)))
}

func TestErasuresReachRowsThatShareALargeValue(t *testing.T) {
	rows := makeRowsWithLargeResources(300, 4, 5000)
	for index := 3; index < len(rows); index += 4 {
		attribute, _ := wire.FindField(record.ResourceAttributes(rows[index].Resource), 1)
		rows[index].Resource, rows[index].Scope = nil, wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 3, attribute.Payload))
	}
	c := newTestCluster(t, append(rows, makeTraceLog(2, "address")))
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	rowCount := c.checkDownload(id, t.TempDir()).RowCount
	for _, rider := range []string{"r-1000002", "r-5", "r-1000003", "r-1000000"} {
		digest := c.digestSubject("user.id", rider)
		if !slices.Contains(c.downloadedFingerprints, binary.LittleEndian.Uint64(digest[:])) {
			t.Errorf("the download has not recorded rider %s", rider)
		}
		sequence := c.fileErasure(digest)
		c.waitForCompletion()
		remainingCount := c.checkDownload(id, t.TempDir()).RowCount
		if remainingCount >= rowCount || c.downloads[sequence] != id {
			t.Fatalf("the erasure of %s left %d of %d rows and reported %v, expected fewer rows and export %s", rider, remainingCount, rowCount, c.downloads, id)
		}
		rowCount = remainingCount
	}
}

func TestErasuresReachRowsThatWaitToBeSorted(t *testing.T) {
	c := newTestCluster(t, append(makeRowsWithLargeResources(300, 4, 5000), makeTraceLog(2, "address")))
	created, err := c.client.CreateExport(t.Context(), client.ExportRequest{Selection: client.Selection{Signal: "logs"}, Format: client.FormatOTLPJSON, RowsPerSecond: 300})
	require.NoError(t, err)
	for _, rider := range []string{"r-1000002", "r-5", "r-1000000"} {
		time.Sleep(100 * time.Millisecond)
		c.fileErasure(c.digestSubject("user.id", rider))
		c.waitForCompletion()
	}
	c.checkDownload(created.ID, t.TempDir())
}
