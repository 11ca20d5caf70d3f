package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// blockedObservationTime is several times the time in which a healthy cluster completes an erasure.
const blockedObservationTime = 5 * time.Second

func TestErasureWaitsForAnAbsentNodeAndLeavesNoBytes(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	for index, fault := range []struct {
		name       string
		start, end func(*harness.Node)
	}{
		{"paused", (*harness.Node).Pause, (*harness.Node).Resume},
		{"killed", (*harness.Node).Kill, (*harness.Node).Restart},
	} {
		absent, entry := cluster.Nodes[index], cluster.Nodes[index+1]
		erasedID := "rider-" + fault.name
		keptID := erasedID + "-2"
		t.Logf("%s is %s", absent.Name, fault.name)
		// Enough ingest IDs to reach every partition, and so every node.
		const batchCountPerSignal = 16
		sendBatches := func(prefix string) (rejectedCount int64) {
			for batchIndex := range batchCountPerSignal * len(allSignals) {
				batch := newBatch(t, fmt.Sprint(prefix, fault.name, batchIndex), allSignals[batchIndex%len(allSignals)], erasedID, keptID)
				rejectedCount += sendBatch(t, entry, batch).RejectedCount
			}
			return rejectedCount
		}
		sendBatches("before-")
		for _, signal := range allSignals {
			waitForCount(t, entry, signal, "user.id", erasedID, batchCountPerSignal)
		}
		harness.WaitUntil(t, "inspect finds the rider on every node", func() error {
			for _, node := range cluster.Nodes {
				if matchCount, _ := node.Inspect("user.id", erasedID); matchCount == 0 {
					return fmt.Errorf("no match on %s", node.Name)
				}
			}
			return nil
		})

		fault.start(absent)
		erasureID := fileErasure(t, entry, erasedID)
		for _, signal := range allSignals {
			waitForCount(t, entry, signal, "user.id", erasedID, 0)
		}
		expectBlockedBy(t, entry, erasureID, absent)
		if matchCount, _ := absent.Inspect("user.id", erasedID); matchCount == 0 {
			t.Fatalf("inspect finds nothing on %s, which has not run since the erasure", absent.Name)
		}

		fault.end(absent)
		waitUntilErased(t, entry, erasureID)
		expectNoBytes(t, cluster, erasedID)
		if rejectedCount := sendBatches("after-"); int(rejectedCount) != batchCountPerSignal*len(allSignals) {
			t.Fatalf("%d late records were rejected, expected one in each batch", rejectedCount)
		}
		for _, node := range cluster.Nodes {
			for _, signal := range allSignals {
				waitForCount(t, node, signal, "user.id", keptID, 2*batchCountPerSignal)
				waitForCount(t, node, signal, "user.id", erasedID, 0)
			}
		}
		expectNoBytes(t, cluster, erasedID)
	}
}

// expectBlockedBy waits until absent is the only blocker, and checks that the erasure then stays blocked.
func expectBlockedBy(t *testing.T, entry *harness.Node, erasureID string, absent *harness.Node) {
	t.Helper()
	var firstSeen time.Time
	harness.WaitUntil(t, "the erasure has been blocked by "+absent.Name+" alone", func() error {
		erasure := getErasure(t, entry, erasureID)
		if erasure.State != client.ErasureBlocked || erasure.Reason == "" {
			t.Fatalf("erasure = %+v while %s is absent, expected blocked with a reason", erasure, absent.Name)
		}
		if len(erasure.Blockers) == 0 || slices.ContainsFunc(erasure.Blockers, func(blocker client.Blocker) bool { return blocker.Node != absent.Name }) {
			return fmt.Errorf("blockers = %+v", erasure.Blockers)
		}
		if firstSeen.IsZero() {
			firstSeen = time.Now()
		}
		if time.Since(firstSeen) < blockedObservationTime {
			return fmt.Errorf("observed for less than %v", blockedObservationTime)
		}
		return nil
	})
}

func expectNoBytes(t *testing.T, cluster *harness.Cluster, userIDs ...string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		if matchCount, report := node.Inspect("user.id", userIDs...); matchCount != 0 {
			t.Fatalf("inspect finds %d matches on %s after completion: %s", matchCount, node.Name, report)
		}
	}
}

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
