package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var partialRequest = client.QueryRequest{Selection: client.Selection{Signal: "traces"}, AllowPartial: true}

func TestPartialAnswersHoldTheSpillWhileStorageIsUnreadable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 1})
	node, storageNodes := cluster.Nodes[0], cluster.Nodes[3:]
	sendBatch(t, node, newBatch(t, "regrouped", client.SignalTraces, "r-1", "r-2"))
	require.NoError(t, node.Client.RequestCompaction(t.Context()))
	harness.WaitUntil(t, "the batch is in shards", func() error {
		if harness.Retry(t, node.Client.GetCluster).Partitions[0].RegroupedThrough == 0 {
			return errors.New("no round is committed")
		}
		return nil
	})
	for _, storageNode := range storageNodes {
		storageNode.Pause()
		defer storageNode.Kill()
	}
	sendBatch(t, node, newBatch(t, "spilled", client.SignalTraces, "r-3", "r-4", "r-5", "r-6"))
	fileErasure(t, node, "r-6")
	harness.WaitUntil(t, "a cut has moved the batch into the spill", func() error {
		counted, err := node.Client.Count(t.Context(), client.CountRequest{QueryRequest: partialRequest})
		if require.NoError(t, err); counted.Count == 0 {
			return errors.New("the count is 0")
		}
		return nil
	})
	expectSpilledSpans(t, node, 3)
	for _, storageNode := range storageNodes {
		storageNode.Kill()
	}
	expectSpilledSpans(t, cluster.Nodes[1], 3)

	output, _ := runCommand(t, "query", "--url", node.HTTPURL, "--trace", "01"+strings.Repeat("0", 30), "--allow-partial")
	if text := string(output); strings.Count(text, "batch=spilled") != 3 || strings.Contains(text, "r-6") {
		t.Errorf("tombline query --trace printed\n%s\nexpected the 3 spilled spans that are not erased", text)
	}
	harness.WaitUntil(t, "the data is unavailable and writes are accepted", func() error {
		if health := harness.Retry(t, node.Client.GetCluster).Health; health.Data.State != client.DataUnavailable || health.Writes.State != client.WritesAccepted {
			return fmt.Errorf("the health is %+v", health)
		}
		return nil
	})
}

// expectSpilledSpans checks that the first attempt of a count, a search and a trace lookup each has expectedCount spans.
func expectSpilledSpans(t *testing.T, node *harness.Node, expectedCount int) {
	t.Helper()
	// A query that waited for storage would take its timeout of 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	counted, countErr := node.Client.Count(ctx, client.CountRequest{QueryRequest: partialRequest})
	page, queryErr := node.Client.Query(ctx, partialRequest)
	trace, traceErr := node.Client.GetPartialTrace(ctx, "01"+strings.Repeat("0", 30))
	require.NoError(t, errors.Join(countErr, queryErr, traceErr))
	var traceCoverage client.Coverage
	require.NoError(t, json.Unmarshal(trace, &traceCoverage))
	for _, coverage := range []client.Coverage{counted.Coverage, page.Coverage, traceCoverage} {
		if !coverage.Partial || len(coverage.MissingShards) == 0 || len(coverage.MissingPartitions) != 1 {
			t.Errorf("the coverage is %+v, expected missing shards", coverage)
		}
	}
	if traceCount := strings.Count(string(trace), `"spilled"`); int(counted.Count) != expectedCount || len(page.Records) != expectedCount || traceCount != expectedCount {
		t.Errorf("the count, the search and the trace have %d, %d and %d spans, expected %d", counted.Count, len(page.Records), traceCount, expectedCount)
	}
}

func TestUnresolvedLateLinkHidesOnlyItsTraceFromPartialReads(t *testing.T) {
	t.Parallel()
	const rider, trace = "erased-rider", "offline-trace"
	cluster := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 1, Config: "cut_interval: 300ms\n"})
	node := cluster.Nodes[0]
	waitUntilErased(t, node, fileErasure(t, node, rider))
	sendTraceBatch(t, node, "regrouped", "other-trace", "other-rider")
	regroupRecords(t, node)
	for _, storageNode := range cluster.Nodes[3:] {
		storageNode.Kill()
	}
	sendTraceBatch(t, node, "earlier-child", trace, "")
	sendBatch(t, node, newBatch(t, "spilled", client.SignalMetrics, "r-1"))
	countPartially := func(signal string) uint64 {
		request := client.QueryRequest{Selection: client.Selection{Signal: signal}, AllowPartial: true, PartialTimeout: "1s"}
		counted, err := node.Client.Count(t.Context(), client.CountRequest{QueryRequest: request})
		if require.NoError(t, err); !counted.Partial {
			t.Fatalf("the count of %s is %+v without storage, expected a partial one", signal, counted)
		}
		return counted.Count
	}
	waitForPartialCount := func(signal string, expectedCount uint64) {
		harness.WaitUntil(t, "the spill has the records", func() error {
			if count := countPartially(signal); count != expectedCount {
				return fmt.Errorf("the count of %s is %d, expected %d", signal, count, expectedCount)
			}
			return nil
		})
	}
	waitForPartialCount("traces", 1)

	sendTraceBatch(t, node, "root", trace, rider)
	sendTraceBatch(t, node, "later-child", trace, "")
	sendTraceBatch(t, node, "bystander", "bystander-trace", "")
	sendBatch(t, node, newBatch(t, "later", client.SignalMetrics, "r-2"))
	waitForPartialCount("metrics", 2)
	if count := countPartially("traces"); count != 1 {
		t.Errorf("the partial count has %d spans, expected only the one outside the erased trace", count)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+"/prometheus/api/v1/query?query=1", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	if require.NoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
		t.Errorf("a PromQL query has the status %d, expected 200", response.StatusCode)
	}
}
