package node

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countLinesAfterProxyStall sends one log line and, after the exporter's timeout, its retry. A proxy holds
// requests for stallDuration and keeps their connections to the node open, also that of the abandoned attempt.
func countLinesAfterProxyStall(t *testing.T, stallDuration time.Duration) (lineCount int) {
	const retryDelay = 11 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		body := formatLogs("", fmt.Sprintf(`{"timeUnixNano":"%d"}`, time.Now().Truncate(time.Millisecond).UnixNano()), 1)
		var attempts sync.WaitGroup
		for _, sendDelay := range []time.Duration{0, retryDelay} {
			attempts.Go(func() {
				time.Sleep(max(sendDelay, stallDuration))
				if code, _ := c.postLogs("member", "", "application/json", body); code != http.StatusOK {
					t.Errorf("the attempt after %v got %d, expected 200", sendDelay, code)
				}
			})
		}
		attempts.Wait()
		time.Sleep(10 * time.Second)
		_, response := c.sendRequest("a", http.MethodPost, "/api/v1/count", `{"signal":"logs"}`, http.StatusOK)
		lineCount = int(decodeJSON[client.CountResponse](t, response).Count)
	})
	return lineCount
}

// journal/log-retry-after-a-pause.md shows why the node cannot recognize this retry.
func TestRetryOfALogLineBehindAStalledProxyIsStoredOnce(t *testing.T) {
	if lineCount := countLinesAfterProxyStall(t, 10*time.Second); lineCount != 1 {
		t.Fatalf("%d lines are stored after a stall that ends before the retry, expected 1", lineCount)
	}
	var violation error
	switch lineCount := countLinesAfterProxyStall(t, 13*time.Second); lineCount {
	case 1:
	case 2:
		violation = fmt.Errorf("%d lines are stored, expected 1", lineCount)
	default:
		t.Fatalf("%d lines are stored after 2 attempts, expected 1", lineCount)
	}
	require.ExpectFailure(t, "a log line and its retry that a stalled proxy delivers together are both stored", violation)
}
