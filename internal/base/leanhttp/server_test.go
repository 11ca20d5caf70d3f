package leanhttp

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/net/http/httpguts"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const (
	uploadHead    = "POST /upload HTTP/1.1\r\nHost: a\r\n"
	upload        = uploadHead + "Content-Length: 4\r\n\r\nbody"
	headerTimeout = 10 * time.Second
	readTimeout   = 30 * time.Second
	idleTimeout   = 2 * time.Minute
	maxAge        = time.Hour
)

var testPaths = []string{"/upload"}

// serveEcho answers with the name of the server and the body. The field Action changes that.
func serveEcho(w http.ResponseWriter, r *http.Request) {
	switch r.Header.Get("Action") {
	case "refuse":
		w.WriteHeader(http.StatusUnauthorized)
		return
	case "abort":
		panic(http.ErrAbortHandler)
	case "delay":
		time.Sleep(time.Second)
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_, isLean := w.(*connection)
	fmt.Fprintf(w, "%s:%s", map[bool]string{true: "lean", false: "std"}[isLean], body)
}

func newFallback() *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(serveEcho), ConnState: func(net.Conn, http.ConnState) {}, ErrorLog: log.New(io.Discard, "", 0),
		ReadHeaderTimeout: headerTimeout, ReadTimeout: readTimeout, IdleTimeout: idleTimeout,
	}
}

func startServer(t *testing.T) (server *Server, dial func() net.Conn) {
	network := simnet.New(1).AddHost("a").NewEnv(vfs.NewMem()).Network
	listener, err := network.Listen(t.Context(), "a:80")
	require.NoError(t, err)
	server = NewServer(newFallback(), testPaths, maxAge)
	result := make(chan error)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		if err := <-result; !errors.Is(err, http.ErrServerClosed) {
			t.Errorf("Serve() = %v, expected %v", err, http.ErrServerClosed)
		}
	})
	return server, func() net.Conn {
		socket, err := network.Dial(t.Context(), "a:80")
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
}

// readResponses describes each response until the connection ends.
func readResponses(socket net.Conn) (descriptions []string) {
	for reader := bufio.NewReader(socket); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return descriptions
		}
		body, _ := io.ReadAll(response.Body)
		if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
			body = nil
		}
		descriptions = append(descriptions, strings.TrimSpace(fmt.Sprintf("%d %s", response.StatusCode, body)))
	}
}

func TestRequestsOfOneConnection(t *testing.T) {
	large := strings.Repeat("x", maxDrainBytes+1)
	for name, testCase := range map[string]struct {
		input, expected string
		// closedAfter is when the server ends the connection.
		closedAfter time.Duration
	}{
		"pipelined":        {upload + uploadHead + "content-length:0\r\n\r\n" + upload, "200 lean:body, 200 lean:, 200 lean:body", idleTimeout},
		"other path":       {upload + "GET /other HTTP/1.1\r\nHost: a\r\n\r\n" + upload, "200 lean:body, 200 std:, 200 std:body", idleTimeout},
		"chunked":          {uploadHead + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n", "200 std:ab", idleTimeout},
		"continue":         {uploadHead + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\nab", "100, 200 std:ab", idleTimeout},
		"bare line feeds":  {"POST /upload HTTP/1.1\nHost: a\nContent-Length: 2\n\nab", "200 std:ab", idleTimeout},
		"long head":        {uploadHead + "Content-Length: 2\r\nLong: " + large[:bufferBytes] + "\r\n\r\nab", "200 std:ab", idleTimeout},
		"two lengths":      {uploadHead + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", "400", 0},
		"close":            {uploadHead + "Connection: Close\r\nContent-Length: 2\r\n\r\nab" + upload, "200 lean:ab", 0},
		"unread body":      {fmt.Sprintf("%sAction: refuse\r\nContent-Length: %d\r\n\r\n%s%s", uploadHead, len(upload), upload, upload), "401, 200 lean:body", idleTimeout},
		"large body":       {fmt.Sprintf("%sAction: refuse\r\nContent-Length: %d\r\n\r\n%s", uploadHead, len(large), upload), "401", 0},
		"aborted":          {uploadHead + "Action: abort\r\nContent-Length: 0\r\n\r\n", "", 0},
		"silent":           {"", "", headerTimeout},
		"stalled head":     {upload + uploadHead, "200 lean:body", headerTimeout},
		"stalled body":     {upload[:len(upload)-1], "503", readTimeout},
		"stalled, refused": {uploadHead + "Action: refuse\r\nContent-Length: 1\r\n\r\n", "401", readTimeout},
	} {
		for _, pieceBytes := range []int{7, 1 << 20} {
			synctest.Test(t, func(t *testing.T) {
				_, dial := startServer(t)
				socket, start := dial(), time.Now()
				for input := testCase.input; input != ""; input = input[min(pieceBytes, len(input)):] {
					_, _ = io.WriteString(socket, input[:min(pieceBytes, len(input))]) // The server may have closed.
					time.Sleep(time.Millisecond)
				}
				actual := strings.Join(readResponses(socket), ", ")
				if elapsed := time.Since(start); actual != testCase.expected || elapsed < testCase.closedAfter || elapsed > testCase.closedAfter+time.Second {
					t.Errorf("%s in pieces of %d bytes: %q until %s, expected %q until %s", name, pieceBytes, actual, elapsed, testCase.expected, testCase.closedAfter)
				}
				time.Sleep(resetDelay)
			})
		}
	}
}

func TestUploadClosesItsConnectionByTheMaximumAge(t *testing.T) {
	const chunkedUpload = uploadHead + "Transfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"
	for request, expectsClose := range map[string]bool{upload: true, chunkedUpload: true, "GET /other HTTP/1.1\r\nHost: a\r\n\r\n": false} {
		synctest.Test(t, func(t *testing.T) {
			_, dial := startServer(t)
			socket, start, isClosed := dial(), time.Now(), false
			for reader := bufio.NewReader(socket); !isClosed && time.Since(start) < 2*maxAge; {
				time.Sleep(time.Second)
				_, err := io.WriteString(socket, request)
				require.NoError(t, err)
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				isClosed = response.Close
			}
			if age := time.Since(start); isClosed != expectsClose || isClosed && (age < maxAge/3 || age > maxAge+2*time.Second) {
				t.Errorf("the connection of %q is closed: %t, after %v; expected %t and a third of %v or more", request, isClosed, age, expectsClose, maxAge)
			}
		})
	}
}

func TestShutdownFinishesActiveRequestsAndClosesIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, dial := startServer(t)
		idle, active := dial(), dial()
		_, err := io.WriteString(active, uploadHead+"Action: delay\r\nContent-Length: 2\r\n\r\nab"+upload)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.NoError(t, server.Shutdown(ctx))
		if responses := append(readResponses(idle), readResponses(active)...); len(responses) != 1 || responses[0] != "200 lean:ab" || ctx.Err() != nil {
			t.Errorf("responses = %q, expected only that of the active request, and closed connections", responses)
		}
	})
}

// FuzzParse checks that net/http reads every accepted head in the same way, and to the same end.
func FuzzParse(f *testing.F) {
	for _, fields := range []string{"A: 1\r\na:\t2 ", "Connection: keep-alive, close", "A: 1\r\n folded", "A : 1", "Content-Length: +4", "A: 1\nB: 2", "Host: b"} {
		f.Add(uploadHead + "Content-Length: 04\r\n" + fields)
	}
	f.Fuzz(func(t *testing.T, head string) {
		head += lineEnd + lineEnd
		head = head[:strings.Index(head, lineEnd+lineEnd)]
		actual := newRequestParser(t.Context()).parse(head, testPaths)
		if actual == nil {
			return
		}
		reader := bufio.NewReader(strings.NewReader(head + lineEnd + lineEnd))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err)
		if reader.Buffered() > 0 || !reflect.DeepEqual(actual.Header, expected.Header) || actual.Host != expected.Host || !httpguts.ValidHostHeader(actual.Host) ||
			actual.ContentLength != expected.ContentLength || actual.Close != expected.Close || *actual.URL != *expected.URL {
			t.Fatalf("parse(%q) = %+v, expected %+v", head, actual, expected)
		}
	})
}

func TestLargeHeadsShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, dial := startServer(t)
		largeHead := "GET / HTTP/1.1\r\nHost: a\r\n" + strings.Repeat("a:b\r\n", 10_000)
		exchange := func(request string) string {
			socket := dial()
			go func() { _, _ = io.WriteString(socket, request) }() // A refusal can end the write.
			return strings.Join(readResponses(socket), ", ")
		}
		for range 40 {
			go func() { _, _ = io.WriteString(dial(), largeHead) }()
			time.Sleep(10 * time.Millisecond)
		}
		const end = "Connection: close\r\n\r\n"
		if responses := exchange(largeHead + end); !strings.HasPrefix(responses, "503") {
			t.Errorf("responses = %q beside 40 large heads, expected 503", responses)
		}
		largeUpload := "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 100000\r\n" + end + strings.Repeat("\n", 100_000)
		if responses := exchange(largeUpload); !strings.HasPrefix(responses, "200") {
			t.Errorf("responses = %.50q for a small head with a large body, expected 200", responses)
		}
		time.Sleep(2 * headerTimeout)
		if responses := exchange(largeHead + end); !strings.HasPrefix(responses, "200") {
			t.Errorf("responses = %q after their timeout, expected 200", responses)
		}
		if time.Sleep(time.Second); server.headBytes.Load() != 0 {
			t.Errorf("%d bytes are charged without a connection, expected 0", server.headBytes.Load())
		}
	})
}
