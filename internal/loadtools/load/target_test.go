package load

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/health"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestCallLeavesADestroyedMachineAndWaitsForASlowOne(t *testing.T) {
	const answerDelay = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		network, hosts := simnet.New(1), map[string]*simnet.Host{}
		mux := http.NewServeMux()
		mux.HandleFunc("/api/v1/cluster", func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(answerDelay)
			_, _ = writer.Write([]byte("{}"))
		})
		for _, name := range []string{"n1", "n2", "client"} {
			hosts[name] = network.AddHost(name)
			defer hosts[name].Kill()
			listener, err := hosts[name].Listen(t.Context(), name+":80")
			require.NoError(t, err)
			go func() { _ = http.Serve(listener, mux) }()
		}
		transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return hosts["client"].Dial(ctx, address)
		}}
		c := &connection{timeout: time.Minute, urls: []string{"http://n1", "http://n2"}, httpClient: &http.Client{Transport: transport}}
		c.health = health.NewTracker(0, c.probeNode)
		defer c.health.Close()
		for _, url := range c.urls {
			node, err := client.New(client.Config{URL: url, HTTPClient: c.httpClient})
			require.NoError(t, err)
			c.clients = append(c.clients, node)
		}
		for index := range 8 {
			if index == 2 {
				hosts["n1"].Crash()
			}
			start := time.Now()
			_, err := c.getCluster(t.Context())
			require.NoError(t, err)
			// Only the first call that reaches the destroyed machine may wait for it.
			limit := answerDelay + time.Second
			if index < 4 {
				limit += healthCheckInterval + healthCheckTimeout
			}
			if duration := time.Since(start); duration > limit {
				t.Fatalf("call %d took %v of virtual time, expected at most %v", index, duration, limit)
			}
		}
	})
}
