package test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var storedRecordPattern = regexp.MustCompile(`"(record|dictionary|text)_count": *[1-9]`)

// sendTraceBatch sends one span of trace for each of userIDs. An empty one names no rider.
// trace is also the session.id of each span, by which queries and inspect find it.
func sendTraceBatch(t *testing.T, node *harness.Node, ingestID, trace string, userIDs ...string) client.Ack {
	t.Helper()
	return sendLabelledTrace(t, node, ingestID, "session.id", trace, userIDs...)
}

// sendLabelledTrace is sendTraceBatch with trace as the value of the attribute labelKey.
func sendLabelledTrace(t *testing.T, node *harness.Node, ingestID, labelKey, trace string, userIDs ...string) client.Ack {
	t.Helper()
	traces := ptrace.NewTraces()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	for index, userID := range userIDs {
		var traceID pcommon.TraceID
		copy(traceID[:], trace)
		span := spans.AppendEmpty()
		span.SetTraceID(traceID)
		span.SetSpanID(pcommon.SpanID{1, byte(index)})
		span.SetStartTimestamp(1)
		span.Attributes().PutStr(labelKey, trace)
		if userID != "" {
			span.Attributes().PutStr("user.id", userID)
		}
	}
	body, err := (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	require.NoError(t, err)
	return sendBatch(t, node, client.Batch{ID: trace + "/" + ingestID, Signal: client.SignalTraces, Body: body})
}

func TestErasureRemovesWholeTracesFromCutSegments(t *testing.T) {
	t.Parallel()
	testWholeTraceErasure(t, "regroup_interval: 0s\n", func(*harness.Node) {})
}

func TestErasureRemovesWholeTracesFromShards(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	testWholeTraceErasure(t, "regroup_interval: 30s\n", func(node *harness.Node) { regroupRecords(t, node) })
}

func regroupRecords(t *testing.T, node *harness.Node) {
	t.Helper()
	earlier := harness.Retry(t, node.Client.GetCluster).Layout.CommittedRound
	require.NoError(t, node.Client.RequestCompaction(t.Context()))
	harness.WaitUntil(t, "the records are regrouped", func() error {
		description := harness.Retry(t, node.Client.GetCluster)
		isPending := func(node client.Node) bool { return node.PendingCompactionBytes > 0 }
		if description.Layout.CommittedRound == earlier || slices.ContainsFunc(description.Nodes, isPending) {
			return fmt.Errorf("a compaction is pending at round %d", description.Layout.CommittedRound)
		}
		return nil
	})
}

// testWholeTraceErasure calls settle whenever the records so far should reach their final stage.
func testWholeTraceErasure(t *testing.T, config string, settle func(*harness.Node)) {
	const erasedRider, childCount = "erased-rider", 4
	cluster := harness.StartCluster(t, harness.Options{Config: "cut_interval: 300ms\n" + config})
	entry := cluster.Nodes[0]
	ridersByTrace := map[string][]string{
		"own-trace": {erasedRider}, "pooled-trace": {erasedRider, "retained-rider"}, "other-trace": {"retained-rider"}, "offline-trace": nil,
		"shared-trace": {erasedRider, "a", "b", "c", "d", "e", "f", "g", "h"},
	}
	expectCount := func(trace string, expectedCount int) {
		t.Helper()
		if count := countRecords(t, entry, client.SignalTraces, "session.id", trace); count != expectedCount {
			t.Fatalf("trace %q has %d spans, expected %d", trace, count, expectedCount)
		}
	}
	isOnDisk := func(trace string) bool {
		return slices.ContainsFunc(cluster.Nodes, func(node *harness.Node) bool {
			// The link rows of an erased trace keep the digest of its session.
			_, report := node.Inspect("session.id", trace)
			return storedRecordPattern.MatchString(report)
		})
	}

	// The children settle and are downloaded before any record names their rider.
	for trace := range ridersByTrace {
		for index := range childCount {
			sendTraceBatch(t, entry, fmt.Sprint("child-", index), trace, "")
		}
		waitForCount(t, entry, client.SignalTraces, "session.id", trace, childCount)
	}
	settle(entry)
	selection := client.Selection{Signal: "traces", Filters: []client.Filter{{Key: "session.id", Op: "eq", Value: "own-trace"}}}
	exportID := createExport(t, entry, client.ExportRequest{Selection: selection})
	downloadExport(t, entry, exportID, t.TempDir(), nil)
	sendTraceBatch(t, entry, "root-with-child", "timely-trace", "", erasedRider)
	for trace, riders := range ridersByTrace {
		for _, rider := range riders {
			sendTraceBatch(t, entry, rider, trace, rider)
		}
	}
	settle(entry)
	if !isOnDisk("own-trace") {
		t.Fatal("inspect finds no linked span before the erasure")
	}

	erasureID := fileErasure(t, entry, erasedRider)
	waitUntilErased(t, entry, erasureID)
	for trace, expectedCount := range map[string]int{"own-trace": 0, "timely-trace": 0, "pooled-trace": 1, "other-trace": childCount + 1, "offline-trace": childCount, "shared-trace": childCount + 8} {
		expectCount(trace, expectedCount)
	}
	if isOnDisk("own-trace") || isOnDisk("timely-trace") {
		t.Error("inspect finds a linked span after the completion")
	}
	if export := downloadExport(t, entry, exportID, t.TempDir(), nil); export.RowCount != 0 {
		t.Errorf("the export has %d rows after the completion, expected 0", export.RowCount)
	}
	receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey))
	if receipt.LinkedSince == nil || len(receipt.DownloadedExports) != 1 {
		t.Errorf("receipt = %+v, expected linked_since and the download of export %s", receipt, exportID)
	}

	for trace, expectedCount := range map[string]int{"own-trace": 1, "timely-trace": 1, "shared-trace": 0} {
		if ack := sendTraceBatch(t, entry, "later-child", trace, ""); int(ack.RejectedCount) != expectedCount {
			t.Errorf("a later span of trace %q has the rejected count %d, expected %d", trace, ack.RejectedCount, expectedCount)
		}
	}
	sendTraceBatch(t, entry, "later-root", "offline-trace", erasedRider)
	harness.WaitUntil(t, "the late link is completed", func() error {
		count := countRecords(t, entry, client.SignalTraces, "session.id", "offline-trace")
		description := harness.Retry(t, entry.Client.GetCluster)
		if count > 0 || description.CompletedSequence < description.ErasureSequence {
			return fmt.Errorf("%d spans remain, and %d of %d sequences are completed", count, description.CompletedSequence, description.ErasureSequence)
		}
		return nil
	})
	if isOnDisk("offline-trace") {
		t.Error("inspect finds a span of the trace with a late link")
	}
	for _, node := range cluster.Nodes {
		if matchCount, report := node.Inspect("user.id", erasedRider); matchCount != 0 {
			t.Errorf("inspect finds %d matches on %s: %s", matchCount, node.Name, report)
		}
	}
}
