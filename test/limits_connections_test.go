package test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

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

// Each connection stays within a request: in its headers, or in 256 calls without a message.
func TestConnectionsWithinRequestsStayWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	const connectionCount = 1000
	var calls, headers bytes.Buffer
	calls.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&calls, nil), hpack.NewEncoder(&headers)
	require.NoError(t, framer.WriteSettings())
	fields := []string{":method", "POST", ":scheme", "http", ":path", "/opentelemetry.proto.collector.logs.v1.LogsService/Export", "content-type", "application/grpc"}
	for id := uint32(1); id < 512; id += 2 {
		for field := range slices.Chunk(fields, 2) {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: headers.Next(headers.Len()), EndHeaders: true}))
	}
	cluster := harness.StartCluster(t, harness.Options{Environment: []string{memoryLimitVariable}})
	httpNode, grpcNode := cluster.Nodes[0], cluster.Nodes[1]
	for address, preamble := range map[string]string{
		strings.TrimPrefix(httpNode.HTTPURL, "http://"): "GET /healthz HTTP/1.1\r\nHost: localhost\r\n" + joinNumbered("a#:b\r\n", "", 20_000),
		grpcNode.GRPCAddress:                            calls.String(),
	} {
		for range connectionCount {
			socket, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			go func() {
				_, _ = io.WriteString(socket, preamble) // The node may have closed the connection.
				_, _ = io.Copy(io.Discard, socket)
			}()
		}
	}
	for index, send := range []func(client.Batch) (client.Ack, error){httpNode.Send, grpcNode.SendGRPC} {
		name := fmt.Sprint("beside-", index)
		_, err := send(newBatch(t, name, client.SignalTraces, name))
		require.NoError(t, err)
		waitUntilErased(t, httpNode, fileErasure(t, httpNode, name))
	}
	expectMemoryWithinCap(t, cluster)
}
