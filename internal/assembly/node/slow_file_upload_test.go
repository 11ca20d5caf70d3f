package node

import (
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSlowUploadsDelayNoSmallErasureFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for index := range 8 {
			stalled, writer := io.Pipe()
			defer writer.Close()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://a:4318/api/v1/erasures/file", stalled)
			require.NoError(t, err)
			request.Header, request.ContentLength = http.Header{"Authorization": {"Bearer " + c.token}}, [...]int64{100 << 10, 10 << 20}[index%2]
			uploads.Go(func() {
				if response, err := c.client.Do(request); err == nil {
					_ = response.Body.Close()
				}
			})
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		// The content is "user.id\nr-1000050\n".
		c.sendRequest("a", http.MethodPost, "/api/v1/erasures/file", `{"content":"dXNlci5pZApyLTEwMDAwNTAK","dry_run":true}`, http.StatusOK)
		if delay := time.Since(startedAt); delay > 5*time.Second {
			t.Errorf("the file took %v, expected at most 5s", delay)
		}
	})
}
