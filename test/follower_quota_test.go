package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestEveryLeaderRefusesAtTheSpillQuotaOfAFollower(t *testing.T) {
	t.Parallel()
	_, collectors, storage := startClusterWithStorageNodes(t, "cut_interval: 200ms\n")
	reconfigure := func(config string, nodes ...*harness.Node) {
		for _, node := range nodes {
			node.Kill()
			node.SetConfig(config)
			node.Restart()
		}
	}
	// Each batch has a new ID, so 32 equal responses in a row cover all partitions.
	batchCount := 0
	waitForStatusCode := func(expected int, cause string) {
		t.Helper()
		harness.WaitUntil(t, fmt.Sprint("every partition responds with ", expected), func() error {
			for range 32 {
				batchCount++
				batch := newBatch(t, fmt.Sprint("batch-", batchCount), client.SignalLogs, "rider-1")
				response := postOnce(t.Context(), collectors[0], "/v1/logs", batch.Body, "Content-Type", "application/x-protobuf", "Idempotency-Key", batch.ID)
				if response.statusCode != expected || !strings.Contains(response.text, cause) {
					return fmt.Errorf("response is %+v", response)
				}
			}
			return nil
		})
	}
	reconfigure("spill_quota: 1\n", collectors[2])
	reconfigure("disk_reserve: 1000TiB\n", storage...)
	waitForStatusCode(http.StatusServiceUnavailable, "spill quota")
	collectors[2].Kill()
	waitForStatusCode(http.StatusOK, "")
}
