package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/torvik/tombline/internal/testsupport/require"
)

type roundTripFunction func(*http.Request) (*http.Response, error)

func (f roundTripFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request)
}

func TestAttemptTimeoutGrowsOnASlowLinkAndShrinksAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bytesPerSecond := int64(16 << 10)
		sender, err := NewSender(SenderConfig{HTTPClient: &http.Client{Transport: roundTripFunction(func(request *http.Request) (*http.Response, error) {
			select {
			case <-time.After(time.Duration(request.ContentLength/bytesPerSecond) * time.Second):
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(""))}, nil
			case <-request.Context().Done():
				return nil, request.Context().Err()
			}
		})}})
		require.NoError(t, err)
		defer sender.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		batch := Batch{Signal: SignalLogs, Body: make([]byte, 1<<20)}
		for _, maxAttemptCount := range []int{5, 1} {
			if ack, err := sender.Send(ctx, batch); err != nil || ack.AttemptCount > maxAttemptCount {
				t.Fatalf("Send() = %v after %d attempts, expected success after at most %d", err, ack.AttemptCount, maxAttemptCount)
			}
		}
		bytesPerSecond = 1 << 30
		_, err = sender.Send(ctx, batch)
		require.NoError(t, err)
		if timeout := sender.timeout.get(len(batch.Body)); timeout > defaultAttemptTimeout+time.Second {
			t.Errorf("the timeout on a fast link is %v, expected about %v", timeout, defaultAttemptTimeout)
		}
	})
}

func TestGRPCSenderLeavesAConnectionThatTimesOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var paused pausedConnection
	server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if caller, _ := peer.FromContext(stream.Context()); paused.isAddress(caller.Addr.String()) {
			<-stream.Context().Done()
			return stream.Context().Err()
		}
		return stream.SendMsg(new([]byte))
	}))
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	defer server.Stop()
	expectDelivery(t, SenderConfig{GRPCAddresses: []string{listener.Addr().String()}})
}

// pausedConnection is the first connection of a server, which gets no answer, as behind a load balancer with a paused node.
type pausedConnection struct {
	once    sync.Once
	address string
}

func (c *pausedConnection) isAddress(remoteAddress string) bool {
	c.once.Do(func() { c.address = remoteAddress })
	return c.address == remoteAddress
}

func expectDelivery(t *testing.T, config SenderConfig) {
	t.Helper()
	config.AttemptTimeout = 500 * time.Millisecond
	sender, err := NewSender(config)
	require.NoError(t, err)
	defer sender.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = sender.Send(ctx, Batch{Signal: SignalLogs})
	require.NoError(t, err)
}

// unreadableFS fails to open the file at path.
type unreadableFS struct {
	vfs.FS
	path string
}

func (fs *unreadableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if path == fs.path {
		return nil, os.ErrPermission
	}
	return fs.FS.Open(path, options...)
}

func TestDrainPassesMissingAndUnreadableFiles(t *testing.T) {
	fs := &unreadableFS{FS: vfs.NewMem()}
	buffer := openTestBuffer(t, fs, BufferConfig{})
	appendNumberedBatches(t, buffer, 0, 3)
	require.NoError(t, fs.Remove(buffer.getPath(0)))
	fs.path = buffer.getPath(1)
	var deliveredIDs []string
	deliver := func(_ context.Context, batch Batch) error {
		deliveredIDs = append(deliveredIDs, batch.ID)
		return nil
	}
	if result, err := buffer.Drain(t.Context(), deliver); !errors.Is(err, os.ErrPermission) || result != (DrainResult{DeliveredCount: 2, CorruptCount: 1}) {
		t.Fatalf("Drain() = %+v, %v, expected 2 delivered, 1 corrupt and the error of the read", result, err)
	}
	fs.path = ""
	_, err := buffer.Drain(t.Context(), deliver)
	if expected := []string{newNumberedBatch(2).ID, newNumberedBatch(3).ID, newNumberedBatch(1).ID}; err != nil || !slices.Equal(deliveredIDs, expected) || buffer.Len() != 0 {
		t.Fatalf("Drain() = %v after %v with %d left, expected %v and none", err, deliveredIDs, buffer.Len(), expected)
	}
}

func TestEmptyBatchWithoutAnIDIsDelivered(t *testing.T) {
	sender, err := NewSender(SenderConfig{OmitIngestID: true, HTTPClient: &http.Client{Transport: roundTripFunction(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(""))}, nil
	})}})
	require.NoError(t, err)
	defer sender.Close()
	require.NoError(t, sender.Deliver(t.Context(), Batch{Signal: SignalLogs}))
}

func TestHTTP2SenderLeavesAConnectionThatTimesOut(t *testing.T) {
	var paused pausedConnection
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if paused.isAddress(request.RemoteAddr) {
			<-request.Context().Done()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	expectDelivery(t, SenderConfig{URLs: []string{server.URL}, HTTPClient: server.Client()})
}
