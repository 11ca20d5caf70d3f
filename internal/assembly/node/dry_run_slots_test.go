package node

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDryRunsBeyondTheSlotsOfANodeAreRefused(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.startNode("a", []cluster.Role{cluster.RoleQuery}, nil, "b", "c", "d")
		for _, name := range []string{"b", "c", "d"} {
			c.startNode(name, cluster.AllRoles, nil, "b", "c", "d")
		}
		c.requireIngest(c.adminToken, "user.id", "r-0", true)
		request := client.ErasureFileRequest{Content: []byte("user.id\n"), DryRun: true, CountMatches: true}
		for index := range 16 {
			request.Content = fmt.Appendln(request.Content, fmt.Sprint("r-", index))
		}
		// Each request then takes longer than another waits for its slot.
		c.network.SetLatency(250*time.Millisecond, 250*time.Millisecond)
		var clients sync.WaitGroup
		var refusedCount atomic.Int64
		for range max(platform.GetCoreCount()/2, 4) + 2 {
			clients.Go(func() {
				err := c.admin.DoJSON(t.Context(), http.MethodPost, "/api/v1/erasures/file", request, new(client.ErasureFileResponse))
				if client.HasStatus(err, http.StatusServiceUnavailable) && strings.Contains(err.Error(), "other dry runs") {
					refusedCount.Add(1)
				} else if err != nil {
					t.Errorf("a dry run returned %v, expected a result or a refusal", err)
				}
			})
		}
		if clients.Wait(); refusedCount.Load() != 2 {
			t.Errorf("%d dry runs are refused, expected 2", refusedCount.Load())
		}
		c.network.SetLatency(time.Millisecond, time.Millisecond)
		_, err := c.admin.EraseFile(t.Context(), request)
		require.NoError(t, err)
	})
}
