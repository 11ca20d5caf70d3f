package test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestNodeSurvivesIdleConnectionsAndHangup(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	const descriptorLimit, connectionCount = 512, 550
	cluster := harness.StartCluster(t, harness.Options{})
	node, limited := cluster.Nodes[0], cluster.Nodes[2]
	limited.Stop()
	limited.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit), "sh"}, limited.Command...)
	limited.Restart()

	// After its preamble a connection is idle for minutes, unless the node closes it.
	for address, preamble := range map[string]string{
		strings.TrimPrefix(limited.HTTPURL, "http://"):                    "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
		limited.GRPCAddress:                                               "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		limited.Command[slices.Index(limited.Command, "--peer-listen")+1]: "",
	} {
		for range connectionCount {
			socket, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			_, _ = io.WriteString(socket, preamble) // The node may have closed the connection.
		}
	}
	for roundIndex, send := range []func(client.Batch) (client.Ack, error){node.Send, limited.Send, limited.SendGRPC} {
		name := fmt.Sprint("round-", roundIndex)
		_, err := send(newBatch(t, name, client.SignalTraces, name))
		require.NoError(t, err)
		// Completion needs every log replica to open a new file.
		waitUntilErased(t, node, fileErasure(t, node, name))
		limited.WaitUntilReady()
		require.NoError(t, syscall.Kill(limited.PID, syscall.SIGHUP))
	}
}
