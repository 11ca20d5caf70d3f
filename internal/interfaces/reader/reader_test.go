package reader

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// fixture is a server whose only handler calls Begin and then respond.
type fixture struct {
	t          *testing.T
	registry   *Registry
	tombstones *tombstone.Set
	network    platform.Network
	address    string
	tlsConfig  *tls.Config
	readHead   func(context.Context) (logpos.Sequence, error)
	respond    func(w http.ResponseWriter, response *Response) error
}

func startFixture(t *testing.T, env platform.Env, tlsConfig *tls.Config) *fixture {
	env.FS = vfs.NewMem()
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	f := &fixture{t: t, tombstones: tombstones, network: env.Network, tlsConfig: tlsConfig}
	f.readHead = func(context.Context) (logpos.Sequence, error) { return tombstones.View().Stamp().Sequence, nil }
	f.registry = NewRegistry(env, tombstones, func(ctx context.Context) (logpos.Sequence, error) { return f.readHead(ctx) })
	mux := api.NewMux(api.Config{})
	mux.Handle("GET /records", api.ScopeNone, func(w http.ResponseWriter, r *http.Request) error {
		response, err := f.registry.Begin(r)
		if err != nil {
			return err
		}
		return f.respond(w, response)
	})
	server := &http.Server{Handler: mux}
	f.registry.ConfigureServer(server)
	listener, err := env.Network.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	f.address, listener = listener.Addr().String(), f.registry.WrapListener(listener)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, errors.Join(server.Close(), f.registry.Close(), tombstones.Close())) })
	return f
}

func runSimulated(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, startFixture(t, simnet.New(1).AddHost("server").NewEnv(nil), nil)) })
}

func (f *fixture) erase() {
	sequence := f.tombstones.View().Stamp().Sequence + 1
	erased := []tombstone.Tombstone{{Sequence: sequence, Digest: record.SubjectDigest{byte(sequence)}}}
	require.NoError(f.t, f.tombstones.Apply(tombstone.Delta{After: sequence - 1, Through: sequence, Tombstones: erased}))
}

// sendRequest sends a request on a new connection, and reads nothing.
func (f *fixture) sendRequest(connectionHeader string) net.Conn {
	socket, err := f.network.Dial(f.t.Context(), f.address)
	require.NoError(f.t, err)
	raw := socket
	f.t.Cleanup(func() { _ = raw.Close() })
	if f.tlsConfig != nil {
		socket = tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	}
	_, err = io.WriteString(socket, "GET /records HTTP/1.1\r\nHost: server\r\nConnection: "+connectionHeader+"\r\n\r\n")
	require.NoError(f.t, err)
	return socket
}

func readResponse(socket net.Conn) (httpStatus int, bodyBytes int64, err error) {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		return 0, 0, err
	}
	defer response.Body.Close()
	bodyBytes, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, bodyBytes, err
}

func (f *fixture) requireBody(socket net.Conn, expectedBytes int64) {
	f.t.Helper()
	if httpStatus, bodyBytes, err := readResponse(socket); httpStatus != http.StatusOK || bodyBytes != expectedBytes || err != nil {
		f.t.Fatalf("response = %d, %d bytes, error %v, expected 200 and %d bytes", httpStatus, bodyBytes, err, expectedBytes)
	}
}

func (f *fixture) requireReset(socket net.Conn) (bodyBytes int64) {
	f.t.Helper()
	_, bodyBytes, err := readResponse(socket)
	if !errors.Is(err, syscall.ECONNRESET) {
		f.t.Fatalf("read %d bytes and error %v, expected a reset", bodyBytes, err)
	}
	return bodyBytes
}

func (f *fixture) requireWatermark(expected logpos.Sequence) {
	f.t.Helper()
	if actual := f.registry.Watermark().Sequence; actual != expected {
		f.t.Fatalf("watermark = %d, expected %d", actual, expected)
	}
}

// waitForWatermark relies on Changed, and returns the time that it waited.
func (f *fixture) waitForWatermark(expected logpos.Sequence, timeout time.Duration) time.Duration {
	f.t.Helper()
	start, expired := time.Now(), time.After(timeout)
	for changed := f.registry.Changed(); f.registry.Watermark().Sequence < expected; changed = f.registry.Changed() {
		select {
		case <-changed:
		case <-expired:
			f.t.Fatalf("no change announced watermark %d within %s", expected, timeout)
		}
	}
	return time.Since(start)
}

const largeBodyBytes = 4 * simnet.BufferBytes

func writeLargeBody(w http.ResponseWriter) error {
	_, err := w.Write(make([]byte, largeBodyBytes))
	return err
}

func TestResponseIsAliveDuringItsLedgerRead(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.readHead = func(ctx context.Context) (logpos.Sequence, error) { return 2, platform.Sleep(ctx, time.Second) }
		f.respond = func(_ http.ResponseWriter, response *Response) error {
			if response.Sequence() != 2 {
				t.Errorf("Sequence() = %d, expected the ledger head 2", response.Sequence())
			}
			return nil
		}
		socket := f.sendRequest("keep-alive")
		time.Sleep(500 * time.Millisecond)
		f.erase()
		f.requireWatermark(0)
		time.Sleep(time.Second)
		f.erase()
		f.requireBody(socket, 0)
		f.waitForWatermark(2, time.Second)
	})
}

func TestBeginFailsClosed(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.readHead = func(ctx context.Context) (logpos.Sequence, error) { return 0, platform.Sleep(ctx, time.Hour) }
		if httpStatus, _, err := readResponse(f.sendRequest("keep-alive")); httpStatus != http.StatusServiceUnavailable || err != nil {
			t.Fatalf("response without a ledger = %d, %v, expected 503", httpStatus, err)
		}
		f.erase()
		f.waitForWatermark(1, time.Second)
		if _, err := f.registry.Begin(httptest.NewRequest(http.MethodGet, "/", nil)); !status.Is(err, status.Unavailable) {
			t.Fatalf("Begin on an untracked connection = %v, expected code unavailable", err)
		}
	})
}

func TestComputingQueryHoldsWatermark(t *testing.T) {
	runSimulated(t, func(_ *testing.T, f *fixture) {
		f.respond = func(w http.ResponseWriter, _ *Response) error {
			time.Sleep(time.Minute)
			return writeLargeBody(w)
		}
		socket := f.sendRequest("keep-alive")
		time.Sleep(time.Second)
		f.erase()
		time.Sleep(50 * time.Second)
		f.requireWatermark(0)
		f.requireBody(socket, largeBodyBytes)
		f.waitForWatermark(1, time.Second)
	})
}

func TestStalledResponseMeetsErasure(t *testing.T) {
	newRecheck := func(isUntouched bool, failureCount int32) Recheck {
		var callCount atomic.Int32
		return func(context.Context, *tombstone.View) (bool, error) {
			if callCount.Add(1) <= failureCount {
				return true, io.ErrUnexpectedEOF
			}
			return isUntouched, nil
		}
	}
	for name, test := range map[string]struct {
		recheck       Recheck
		expectedDelay time.Duration
		isReset       bool
	}{
		"no recheck":         {nil, sendGracePeriod, true},
		"untouched":          {newRecheck(true, 0), 0, false},
		"touched":            {newRecheck(false, 0), 0, true},
		"recheck fails once": {newRecheck(true, 1), recheckRetryDelay, false},
		"recheck fails":      {newRecheck(true, 1000), sendGracePeriod, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.respond = func(w http.ResponseWriter, response *Response) error {
					if test.recheck != nil {
						response.SetRecheck(test.recheck)
					}
					return writeLargeBody(w)
				}
				socket := f.sendRequest("keep-alive")
				time.Sleep(time.Minute)
				f.erase()
				if delay := f.waitForWatermark(1, time.Hour); delay != test.expectedDelay {
					t.Errorf("the erasure waited %s, expected %s", delay, test.expectedDelay)
				}
				if test.isReset {
					f.requireReset(socket)
					return
				}
				f.erase()
				f.waitForWatermark(2, time.Second)
				f.requireBody(socket, largeBodyBytes)
			})
		})
	}
}

func TestStuckHandlerIsReset(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.respond = func(w http.ResponseWriter, _ *Response) error {
			<-t.Context().Done()
			return writeLargeBody(w)
		}
		socket := f.sendRequest("keep-alive")
		time.Sleep(time.Second)
		f.erase()
		if delay := f.waitForWatermark(1, time.Hour); delay != computeGracePeriod {
			t.Errorf("the erasure waited %s, expected %s", delay, computeGracePeriod)
		}
		f.requireReset(socket)
	})
}

func TestFailedHandlerResets(t *testing.T) {
	runSimulated(t, func(_ *testing.T, f *fixture) {
		f.respond = func(w http.ResponseWriter, _ *Response) error {
			_, _ = w.Write([]byte("record"))
			return io.ErrUnexpectedEOF
		}
		f.requireReset(f.sendRequest("keep-alive"))
	})
}
