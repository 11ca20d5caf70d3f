package node

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// No watermark covers a batch that waits for credit. Its leader filters it on arrival (I2).
func TestBatchThatIsHeldThroughAnErasureIsDropped(t *testing.T) {
	runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
		c.startNode("d", []cluster.Role{cluster.RoleQuery}, nil, restorableHosts...)
		time.Sleep(15 * time.Second)
		var leader string
		require.WaitUntil(t, 20*time.Minute, time.Second, "different nodes lead the partition and the controllers", func() bool {
			description := c.getCluster()
			if leader = description.Partitions[0].Leader; leader != description.ControllerLeader {
				return true
			}
			c.network.Isolate(leader)
			time.Sleep(4 * time.Second)
			c.network.Heal()
			time.Sleep(90 * time.Second)
			return false
		})
		// The first batch stays in the socket. Its failure makes d hold the later ones.
		c.network.Partition([]string{"d"}, []string{leader})
		c.postResources("d", c.adminToken, "first", formatServiceLogs("trips", 1, "r-1", 1))

		var senders sync.WaitGroup
		var responseCount atomic.Int64
		for trace := range 4 {
			senders.Go(func() {
				statusCode, _, body := c.postResources("d", c.adminToken, fmt.Sprint(trace),
					formatServiceLogs("trips", 10+trace, "r-1", 1), formatServiceLogs("fares", 10+trace, "", 2), formatServiceLogs("trips", 20+trace, "r-2", 1))
				if responseCount.Add(1); statusCode != http.StatusOK || !strings.Contains(body, `"rejectedLogRecords":"3"`) {
					t.Errorf("a held batch got %d %s, expected 200 with 3 rejected records", statusCode, body)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		c.eraseSubject("user.id", "r-1", "first")
		if count := responseCount.Load(); count != 0 {
			t.Fatalf("%d batches have ended before the completion, expected all to be held", count)
		}
		c.network.Heal()
		senders.Wait()
		time.Sleep(30 * time.Second)
		c.requireLogCount(4)
	})
}

func TestErasureEndsAStalledResponseWithServiceNames(t *testing.T) {
	const rider, service = "77113355", "phone-77113355"
	for _, path := range []string{"/api/v1/ingest/traffic", "/api/v1/ingest/rules", "/api/v1/erasures/drops"} {
		t.Run(path, func(t *testing.T) {
			runConfiguredCluster(t, nil, func(t *testing.T, c configuredCluster) {
				c.eraseSubject("user.id", "r-1", "first")
				c.changeRules(c.admin.DropService(t.Context(), client.ServiceDropRequest{Name: service}))
				c.requireResponse("rejected", "batch", formatServiceLogs(service, 1, "r-1", 1))
				if body := string(c.fetchBody(path)); !strings.Contains(body, service) {
					t.Fatalf("the response is %s, expected the name of the service", body)
				}
				// The next request uses the same connection, whose other direction still flows.
				c.network.Block("a", "client")
				var body []byte
				var reader sync.WaitGroup
				reader.Go(func() {
					request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://a:4318"+path, nil)
					request.Header.Set("Authorization", "Bearer "+c.adminToken)
					if response, err := c.httpClient.Do(request); err == nil {
						defer response.Body.Close()
						body, _ = io.ReadAll(response.Body)
					}
				})
				time.Sleep(time.Second)
				c.admin = c.newHostClient("b")
				c.eraseSubject("user.id", rider, "second")
				c.network.Heal()
				if reader.Wait(); strings.Contains(string(body), rider) {
					t.Errorf("the response %s has arrived after the completion", body)
				}
			})
		})
	}
}
