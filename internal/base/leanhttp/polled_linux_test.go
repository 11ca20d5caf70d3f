package leanhttp

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/socketpoll"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type pollableListener struct{ net.Listener }

func (l pollableListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return socketpoll.NewSocket(socket.(*net.TCPConn)), nil
}

const largeResponseBytes = 16 << 20

// deferNamedEcho answers with the kind of goroutine that has read the request, and the body.
func deferNamedEcho(r *http.Request, body []byte, responder Responder) bool {
	content := map[bool]string{true: "own:", false: "polled:"}[responder.MayBlock()] + string(body)
	respond := func() { responder.Respond(func(w http.ResponseWriter) { fmt.Fprint(w, content) }) }
	switch r.Header.Get("Action") {
	case "defer":
		time.AfterFunc(10*time.Millisecond, respond)
	case "block":
		responder.RunBlocking(respond)
	case "large":
		content = strings.Repeat("x", largeResponseBytes)
		time.AfterFunc(100*time.Millisecond, respond)
	default:
		return false
	}
	return true
}

// polledClient is a connection that the poller of server has taken.
type polledClient struct {
	t      *testing.T
	server *Server
	socket net.Conn
	reader *bufio.Reader
	// connect returns another client of server.
	connect func() *polledClient
}

func startPolledClient(t *testing.T, isTLS bool) *polledClient {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if listener = (pollableListener{listener}); isTLS {
		config, err := security.GenerateSecret().NewServerTLSConfig(nil)
		require.NoError(t, err)
		listener = tls.NewListener(listener, config)
	}
	server := NewServer(newFallback(), testPaths, deferNamedEcho)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	var connect func() *polledClient
	connect = func() *polledClient {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		if isTLS {
			socket = tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
		}
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		client := &polledClient{t, server, socket, bufio.NewReader(socket), connect}
		client.enterPoller()
		return client
	}
	return connect()
}

func (c *polledClient) sendInput(input string) {
	_, err := io.WriteString(c.socket, input)
	require.NoError(c.t, err)
}

// readBody returns the body of the next response, or "closed".
func (c *polledClient) readBody() string {
	if _, err := c.reader.Peek(1); err == io.EOF {
		return "closed"
	}
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

func (c *polledClient) requireSuffixes(expectedSuffixes ...string) {
	c.t.Helper()
	for _, expected := range expectedSuffixes {
		if actual := c.readBody(); !strings.HasSuffix(actual, expected) {
			c.t.Fatalf("response = %q, expected the suffix %q", actual, expected)
		}
	}
}

func (c *polledClient) enterPoller() {
	for c.sendInput(deferredUpload); c.readBody() != "polled:ab"; {
		c.sendInput(deferredUpload)
	}
}

func TestPolledConnection(t *testing.T) {
	for name, run := range map[string]func(*polledClient){
		"other handlers": func(c *polledClient) {
			c.sendInput(upload)
			c.requireSuffixes("lean:body")
			c.enterPoller()
			c.sendInput("GET / HTTP/1.0\r\n\r\n")
			c.requireSuffixes("std:", "closed")
		},
		"pipelined beyond the buffer": func(c *polledClient) {
			body := strings.Repeat("x", 3*bufferBytes)
			c.sendInput(fmt.Sprintf("%s%sContent-Length: %d\r\n\r\n%s", deferredUpload, uploadHead, len(body), body))
			c.requireSuffixes(":ab", body)
		},
		"pipelined during the deferral": func(c *polledClient) {
			c.sendInput(deferredUpload)
			time.Sleep(6 * time.Millisecond)
			c.sendInput(upload)
			c.requireSuffixes(":ab", "lean:body")
		},
		"late body": func(c *polledClient) {
			c.sendInput(strings.TrimSuffix(deferredUpload, "b"))
			time.Sleep(20 * time.Millisecond)
			c.sendInput("b")
			c.requireSuffixes(":ab")
		},
		"half-closed": func(c *polledClient) {
			c.sendInput(deferredUpload)
			require.NoError(c.t, closeWrite(c.socket))
			c.requireSuffixes(":ab", "closed")
		},
		"shutdown": func(c *polledClient) {
			require.NoError(c.t, c.server.Shutdown(context.Background()))
			c.requireSuffixes("closed")
		},
		"blocking requests": func(c *polledClient) {
			blockingUpload := strings.Replace(deferredUpload, "defer", "block", 1)
			for range minPolledStreak {
				c.sendInput(blockingUpload)
				c.requireSuffixes(":ab")
			}
			c.sendInput(blockingUpload)
			c.requireSuffixes("own:ab")
		},
		"idle": func(c *polledClient) {
			for delay := 3 * time.Second; ; delay *= 2 {
				time.Sleep(delay)
				if c.sendInput(deferredUpload); c.readBody() == "own:ab" {
					return
				}
			}
		},
		"full send buffer": func(c *polledClient) {
			c.sendInput(strings.Replace(deferredUpload, "defer", "large", 1))
			c.connect()
			if length := len(c.readBody()); length != largeResponseBytes {
				c.t.Errorf("the response has %d bytes, expected %d", length, largeResponseBytes)
			}
		},
	} {
		for _, isTLS := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", TLS ", isTLS), func(t *testing.T) {
				t.Parallel()
				run(startPolledClient(t, isTLS))
			})
		}
	}
}
