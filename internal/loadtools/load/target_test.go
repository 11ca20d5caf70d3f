package load

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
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
		c := &connection{timeout: time.Minute}
		for _, url := range []string{"http://n1", "http://n2"} {
			node, err := client.New(client.Config{URL: url, HTTPClient: &http.Client{Transport: transport}})
			require.NoError(t, err)
			c.clients = append(c.clients, node)
		}
		for index := range 4 {
			if index == 2 {
				hosts["n1"].Crash()
			}
			start := time.Now()
			_, err := c.getCluster(t.Context())
			require.NoError(t, err)
			if duration, limit := time.Since(start), answerDelay+healthCheckInterval+healthCheckTimeout+time.Second; duration > limit {
				t.Fatalf("call %d took %v of virtual time, expected at most %v", index, duration, limit)
			}
		}
	})
}
