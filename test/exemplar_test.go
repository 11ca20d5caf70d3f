package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestErasureKeepsTheHistogramOfAnErasedExemplar(t *testing.T) {
	t.Parallel()
	const erasedRider, retainedRider = "erased-rider", "retained-rider"
	cluster := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 300ms\n"})
	entry, selection := cluster.Nodes[0], client.Selection{Signal: "metrics"}
	metrics := pmetric.NewMetrics()
	metric := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("request.duration")
	point := metric.SetEmptyHistogram().DataPoints().AppendEmpty()
	point.SetCount(4001)
	for _, rider := range []string{erasedRider, retainedRider} {
		point.Exemplars().AppendEmpty().FilteredAttributes().PutStr("user.id", rider)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)

	pointCount := 0
	// One node leads the partition, and the others forward to it.
	sendThroughEachNode := func(afterEach func()) {
		for _, node := range cluster.Nodes {
			pointCount++
			if ack := sendBatch(t, node, client.Batch{ID: fmt.Sprint(pointCount), Signal: client.SignalMetrics, Body: body}); ack.RejectedCount != 0 {
				t.Fatalf("rejected count = %d, expected 0", ack.RejectedCount)
			}
			afterEach()
		}
		waitForCount(t, entry, client.SignalMetrics, "name", metric.Name(), pointCount)
	}
	expectOnlyRetainedExemplars := func(description string, content []byte) {
		t.Helper()
		if text := string(content); strings.Contains(text, erasedRider) || strings.Count(text, retainedRider) != pointCount {
			t.Fatalf("%s has %s, expected %d points with only the exemplar of %s", description, text, pointCount, retainedRider)
		}
	}
	queryPoints := func() []byte {
		return harness.Retry(t, func(ctx context.Context) (response json.RawMessage, err error) {
			err = entry.Client.DoJSON(ctx, http.MethodPost, "/api/v1/query", selection, &response)
			return response, err
		})
	}

	sendThroughEachNode(func() {})
	exportID, directory := createExport(t, entry, client.ExportRequest{Selection: selection, Format: client.FormatOTLPJSON}), t.TempDir()
	downloadExport(t, entry, exportID, directory, nil)
	erasureID := fileErasure(t, entry, erasedRider)
	expectOnlyRetainedExemplars("a query after the 202", queryPoints())
	export := downloadExport(t, entry, exportID, directory, nil)
	var exported []byte
	for _, part := range export.Parts {
		content, err := os.ReadFile(filepath.Join(directory, client.GetPartFileName(export, part)))
		require.NoError(t, err)
		exported = append(exported, content...)
	}
	expectOnlyRetainedExemplars("the next revision of the export", exported)
	waitUntilErased(t, entry, erasureID)
	sendThroughEachNode(func() {
		for _, node := range cluster.Nodes {
			if matchCount, report := node.Inspect("user.id", erasedRider); matchCount != 0 {
				t.Fatalf("inspect finds %d matches on %s: %s", matchCount, node.Name, report)
			}
		}
	})
	expectOnlyRetainedExemplars("a query after late points", queryPoints())
}
