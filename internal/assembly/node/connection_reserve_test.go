package node

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/leanhttp"
	"github.com/torvik/tombline/internal/interfaces/ingest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestUploadsThatUseEveryConnectionDelayNoOtherRequest(t *testing.T) {
	const timeout = 20 * time.Second
	limiter := newConnectionLimiter(prometheus.NewRegistry())
	limiter.maxBytes = connectionReserveDivisor * httpConnectionBytes
	started := make(chan struct{}, 64)
	fallback := &http.Server{
		Handler: limiter.refuseUploadsInReserve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			started <- struct{}{}
			_, _ = io.Copy(io.Discard, r.Body)
		})),
		ConnState: limiter.recordState, ErrorLog: log.Default(), ReadHeaderTimeout: time.Hour, ReadTimeout: time.Hour, IdleTimeout: time.Hour,
	}
	server := leanhttp.NewServer(fallback, ingest.ListHTTPPaths(), 0)
	plain, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(limiter.wrapListener(plain, httpConnectionBytes)) }()
	t.Cleanup(func() { _ = server.Close() })
	sendRequest := func(path, header string) net.Conn {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", plain.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(timeout)))
		_, err = fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: node\r\n%s\r\n\r\n", path, header)
		require.NoError(t, err)
		return socket
	}
	checkStatus := func(socket net.Conn, expected int) {
		t.Helper()
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		if _ = response.Body.Close(); response.StatusCode != expected {
			t.Errorf("the status is %d, expected %d", response.StatusCode, expected)
		}
	}

	var upload net.Conn
	for range connectionReserveDivisor {
		upload = sendRequest("/v1/logs", "Content-Length: 1")
		<-started
	}
	// The reserve has one connection, which each refusal must release. net/http serves the chunked upload.
	checkStatus(sendRequest("/v1/logs", "Content-Length: 1"), http.StatusServiceUnavailable)
	checkStatus(sendRequest("/v1/logs", "Transfer-Encoding: chunked"), http.StatusServiceUnavailable)
	checkStatus(sendRequest("/api/v1/erasures", "Content-Length: 0"), http.StatusOK)
	_, err = upload.Write([]byte{0})
	require.NoError(t, err)
	checkStatus(upload, http.StatusOK)
}
