package export_test

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLargeExportWaitsForMemory(t *testing.T) {
	const limitBytes = 500 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	var rows []record.Row
	for index := range 100 {
		rows = append(rows, makeTraceLog(byte(index), "address"))
	}
	c := newTestCluster(t, rows)
	ballast := make([]byte, limitBytes*82/100)
	runtime.GC()
	ids := []string{c.createExport("logs", client.FormatOTLPJSON, 10), c.createExport("logs", client.FormatOTLPJSON, 10)}
	c.waitForState(c.createExport("logs", client.FormatOTLPJSON, 0), client.ExportReady)
	for _, id := range ids {
		waitUntil(t, "the export with many parts waits", func() bool {
			actual, err := c.client.GetExport(t.Context(), id)
			if require.NoError(t, err); actual.RowCount > 0 {
				t.Fatalf("the export is %+v, expected no rows while memory is low", actual)
			}
			return strings.Contains(actual.Reason, "the holder")
		})
	}
	runtime.KeepAlive(ballast)
	runtime.GC()
	for _, id := range ids {
		if ready := c.waitForState(id, client.ExportReady); ready.RowCount != int64(len(rows)) {
			t.Errorf("row count = %d, expected %d", ready.RowCount, len(rows))
		}
	}
}

func TestLargeRecordIsWrittenBeforeTheScanContinues(t *testing.T) {
	rows := make([]record.Row, 600)
	for index := range rows {
		rows[index] = makeTraceLog(1, "address")
	}
	rows[0] = makeTraceLog(1, strings.Repeat(" ", 2*execute.LargeFrameBytes))
	c := newTestCluster(t, rows)
	c.pauseScan = make(chan struct{})
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	waitUntil(t, "the scan is paused", func() bool {
		actual, err := c.client.GetExport(t.Context(), id)
		require.NoError(t, err)
		if actual.Reason != "" && actual.RowCount == 0 {
			t.Fatal("the scan has continued while the large record is in a queue")
		}
		return actual.Reason != ""
	})
	close(c.pauseScan)
	if ready := c.waitForState(id, client.ExportReady); ready.RowCount != int64(len(rows)) {
		t.Errorf("row count = %d, expected %d", ready.RowCount, len(rows))
	}
}

// Each row has a copy of the 16-byte digest of each token of its resource.
func TestInheritedTokensOfFewRowsAreInMemory(t *testing.T) {
	const rowCount, tokenCount = 300, 5000
	var tokens bytes.Buffer
	for index := range tokenCount {
		fmt.Fprintf(&tokens, "7c9e6679-7425-40de-944b-%012x ", index)
	}
	attribute := wire.AppendBytes(wire.AppendBytes(nil, 1, "classpath"), 2, wire.AppendBytes(nil, 1, tokens.Bytes()))
	rows, resource := make([]record.Row, rowCount), wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 1, attribute))
	for index := range rows {
		rows[index] = makeTraceLog(1, "address")
		rows[index].Resource = resource
	}
	c := newTestCluster(t, rows)
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	readLiveBytes := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	runtime.GC()
	initialBytes, peakBytes := readLiveBytes(), uint64(0)
	id := c.createExport("logs", client.FormatParquet, 0)
	waitUntil(t, "the export is ready", func() bool {
		peakBytes = max(peakBytes, readLiveBytes())
		actual, err := c.client.GetExport(t.Context(), id)
		return err == nil && actual.State == client.ExportReady
	})
	const maxGrowthBytes = 60 << 20
	if peakBytes > initialBytes+maxGrowthBytes {
		t.Errorf("the live heap grew by %d bytes, expected at most %d", peakBytes-initialBytes, maxGrowthBytes)
	}
}
