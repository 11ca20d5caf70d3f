package node

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestJoiningNodeAnswersOTLPWithStatusMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret := simnet.New(1), security.GenerateSecret()
		startSecuredNode(t, network, "a", cluster.AllRoles, secret)
		time.Sleep(time.Second)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://a:4318/v1/traces", nil)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/x-protobuf")
		response, err := newTLSClient(t, network, secret).Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		var failure statuspb.Status
		if response.StatusCode != http.StatusServiceUnavailable || proto.Unmarshal(body, &failure) != nil || failure.GetMessage() != "node a is joining the cluster" {
			t.Fatalf("answer = %d %q, expected 503 with a google.rpc.Status", response.StatusCode, body)
		}
	})
}

func TestConnectionToAJoiningNodeIsAnsweredAfterItHasJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret := simnet.New(1), security.GenerateSecret()
		for _, name := range []string{"a", "b", "c"} {
			startSecuredNode(t, network, name, cluster.AllRoles, secret)
		}
		synctest.Wait()
		client := newTLSClient(t, network, secret)
		transport := client.Transport.(*http.Transport)
		transport.TLSClientConfig.ServerName = "a"
		// earlySocket is the last connection that precedes a 503.
		var earlySocket net.Conn
		require.WaitUntil(t, time.Minute, 10*time.Millisecond, "node a has joined", func() bool {
			socket, err := transport.DialContext(t.Context(), "tcp", "a:4318")
			require.NoError(t, err)
			t.Cleanup(func() { socket.Close() })
			response, err := client.Get("https://a:4318/api/v1/cluster")
			require.NoError(t, err)
			defer response.Body.Close()
			if response.StatusCode == http.StatusServiceUnavailable {
				earlySocket = tls.Client(socket, transport.TLSClientConfig)
			}
			return response.StatusCode == http.StatusUnauthorized
		})
		_, err := io.WriteString(earlySocket, "GET /healthz HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
		require.NoError(t, err)
		if reply, err := io.ReadAll(earlySocket); err != nil || !strings.HasPrefix(string(reply), "HTTP/1.1 200") {
			t.Fatalf("answer = %q, %v, expected 200", reply, err)
		}
	})
}

func TestRefusedRequestWithStalledBodyIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := simnet.New(1).AddHost("a").NewEnv(vfs.NewMem())
		listener, err := env.Network.Listen(t.Context(), "a:4318")
		require.NoError(t, err)
		server := (&node{env: env}).newHTTPServer(http.NotFoundHandler())
		defer server.Close()
		go func() { _ = server.Serve(listener) }()

		socket, err := env.Network.Dial(t.Context(), "a:4318")
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Hour)))
		_, err = io.WriteString(socket, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n")
		require.NoError(t, err)
		if reply, err := io.ReadAll(socket); err != nil || !strings.HasPrefix(string(reply), "HTTP/1.1 404") {
			t.Fatalf("answer = %q, %v, expected 404 and the end of the connection", reply, err)
		}
	})
}
