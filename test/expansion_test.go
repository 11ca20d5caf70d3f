package test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// Each request has under 100 KB, and 60 MB once each metric has a copy of the scope.
func TestFloodOfLargeMetricScopesStaysWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	const metricCount = 1000
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "flood")
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().Attributes().PutStr("configuration", strings.Repeat("some words ", 5500))
	for index := range metricCount {
		metric := scope.Metrics().AppendEmpty()
		metric.SetName(fmt.Sprint("metric_", index))
		metric.SetEmptyGauge().DataPoints().AppendEmpty().SetIntValue(1)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(body) // A bytes.Buffer does not fail.
	require.NoError(t, writer.Close())

	cluster := harness.StartCluster(t, harness.Options{Environment: []string{memoryLimitVariable}})
	headers := []string{"Content-Type", "application/x-protobuf"}
	storedCount := metricCount * (runFlood(t, cluster, floodRequest{"plain", "/v1/metrics", body, headers, http.StatusOK}) +
		runFlood(t, cluster, floodRequest{"gzip", "/v1/metrics", compressed.Bytes(), append(headers, "Content-Encoding", "gzip"), http.StatusOK}))
	harness.WaitUntil(t, "the acknowledged points are queryable", func() error {
		if count := countRecords(t, cluster.Nodes[0], client.SignalMetrics, "service.name", "flood"); count < storedCount {
			return fmt.Errorf("count = %d, expected at least %d", count, storedCount)
		}
		return nil
	})
	expectMemoryWithinCap(t, cluster)
}
