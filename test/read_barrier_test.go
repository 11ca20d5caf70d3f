package test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestReadBarrierStopsNeitherMetricsNorPartialAnswers(t *testing.T) {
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
	sendBatch(t, node, newBatch(t, "later", client.SignalMetrics, "r-2"))
	waitForPartialCount("metrics", 2)
	if count := countPartially("traces"); count != 0 {
		t.Errorf("the partial count has %d spans of the erased trace, expected 0", count)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+"/prometheus/api/v1/query?query=1", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	if require.NoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
		t.Errorf("a PromQL query has the status %d, expected 200", response.StatusCode)
	}
}
