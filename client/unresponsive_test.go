package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSenderReturnsOnAnUntrustedCertificate(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	for protocol, addresses := range map[string][]string{"HTTP": nil, "gRPC": {server.Listener.Addr().String()}} {
		t.Run(protocol, func(t *testing.T) {
			sender, err := NewSender(SenderConfig{URLs: []string{server.URL}, GRPCAddresses: addresses})
			require.NoError(t, err)
			defer sender.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err = sender.Send(ctx, Batch{Signal: SignalLogs})
			if _, ok := errors.AsType[*tls.CertificateVerificationError](err); !ok || IsRejected(err) {
				t.Errorf("Send returned %v, expected a certificate error", err)
			}
		})
	}
}

func TestSenderAvoidsANodeWithAnUntrustedCertificate(t *testing.T) {
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	healthy := startIngestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Set(positionHeader, "healthy"); request.URL.Path == "/api/v1/routing" {
			_ = json.NewEncoder(writer).Encode(Routing{Ranges: []RoutingRange{{LastSlot: 65535, HTTPURL: untrusted.URL}}})
		}
	})
	for name, config := range map[string]SenderConfig{"leader": {URLs: []string{healthy.URL}, DirectRouting: true}, "configured": {URLs: []string{untrusted.URL, healthy.URL}}} {
		sender := newTestSender(t, config)
		if config.DirectRouting {
			require.NoError(t, sender.RefreshRouting(t.Context()))
		}
		if ack, err := sender.Send(t.Context(), Batch{Signal: SignalLogs}); err != nil || ack.Position != "healthy" || ack.AttemptCount != 2 {
			t.Errorf("%s: Send = %+v, %v, expected the healthy node at the second attempt", name, ack, err)
		}
	}
}

// newPipeClient returns a Client whose connections are served by serve, and then stay open without data.
func newPipeClient(t *testing.T, serve func(net.Conn)) *Client {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			serve(remote)
			_, _ = io.Copy(io.Discard, remote)
		}()
		return local, nil
	}}
	api, err := New(Config{HTTPClient: &http.Client{Transport: transport}})
	require.NoError(t, err)
	return api
}

func TestClientTimesOutOnAnUnresponsiveNode(t *testing.T) {
	for _, responsePrefix := range []string{"", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{"} {
		synctest.Test(t, func(t *testing.T) {
			api := newPipeClient(t, func(connection net.Conn) {
				_, _ = connection.Read(make([]byte, 4096))
				_, _ = io.WriteString(connection, responsePrefix)
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if err := api.DoJSON(ctx, http.MethodGet, "/", nil, new(any)); ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) || !IsTransient(err) {
				t.Errorf("after %q the error is %v, expected a transient timeout within an hour", responsePrefix, err)
			}
		})
	}
}

func TestClientCompletesSlowTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkCount, chunkBytes = 20, 32 << 10
		api := newPipeClient(t, func(connection net.Conn) {
			for range chunkCount {
				time.Sleep(time.Minute)
				_, _ = io.CopyN(io.Discard, connection, chunkBytes)
			}
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 20\r\n\r\n")
			for range chunkCount {
				time.Sleep(time.Minute)
				_, _ = io.WriteString(connection, "x")
			}
		})
		request, err := api.NewRequest(t.Context(), http.MethodPost, "/", strings.NewReader(strings.Repeat("x", chunkCount*chunkBytes)))
		require.NoError(t, err)
		response, err := api.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		time.Sleep(time.Hour) // The time between reads belongs to the caller.
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err)
	})
}
