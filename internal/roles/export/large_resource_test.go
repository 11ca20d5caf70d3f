package export_test

import (
	"fmt"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// journal/large-resource-stored-per-row.md has the cause.
func TestExportStoresALargeResourceForManyRows(t *testing.T) {
	const rowCount, maxCopyCount = 1000, 20
	attribute := wire.AppendBytes(wire.AppendBytes(nil, 1, "note"), 2, wire.AppendBytes(nil, 1, fmt.Sprint(newRandom().Perm(15_000))))
	rows, resource := make([]record.Row, rowCount), wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 1, attribute))
	for index := range rows {
		rows[index] = makeTraceLog(1, "address")
		rows[index].Resource = resource
	}
	c := newTestCluster(t, rows)
	c.waitForState(c.createExport("logs", client.FormatParquet, 0), client.ExportReady)
	fs, totalBytes := c.crashHolder(), 0
	for _, path := range listFiles(t, fs) {
		info, err := fs.Stat(path)
		require.NoError(t, err)
		totalBytes += int(info.Size())
	}
	var violation error
	if totalBytes > maxCopyCount*len(resource) {
		violation = fmt.Errorf("the export takes %d bytes, expected at most %d copies of its resource of %d", totalBytes, maxCopyCount, len(resource))
	}
	require.ExpectFailure(t, "an export copies a large resource for every few rows", violation)
}
