package unaryhttp_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/unaryhttp"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

type fixture struct {
	*testing.T
	network platform.Network
	address string
	// runningCount counts the handlers of /block.
	runningCount atomic.Int32
	unblock      chan struct{}
}

func runWithServer(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		runOnNetwork(t, simnet.New(1).AddHost("a").NewEnv(vfs.NewMem()).Network, "a:4317", test)
	})
}

func runOnNetwork(t *testing.T, network platform.Network, address string, test func(f *fixture), configure ...func(*unaryhttp.Server)) {
	listener, err := network.Listen(t.Context(), address)
	require.NoError(t, err)
	f := &fixture{T: t, network: network, address: listener.Addr().String(), unblock: make(chan struct{})}
	server := &unaryhttp.Server{Handler: f, IOTimeout: 30 * time.Second, IdleTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	for _, apply := range configure {
		apply(server)
	}
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	defer func() {
		close(f.unblock)
		require.NoError(t, server.Close())
		require.NoError(t, <-served)
	}()
	test(f)
}

func (f *fixture) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/block":
		f.runningCount.Add(1)
		<-f.unblock
	case "/panic", "/service/panic":
		panic("test")
	case "/refuse":
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(10 * time.Second))
		hash := sha256.New()
		if _, err := io.Copy(hash, r.Body); err != nil {
			w.WriteHeader(http.StatusRequestTimeout)
		}
		w.Header().Set("Echo", r.Header.Get("Echo"))
		w.Header().Set(http.TrailerPrefix+"Hash", fmt.Sprintf("%x", hash.Sum(nil)))
		_, _ = w.Write(make([]byte, 5000))
	}
}

func TestConcurrentRequestsBeyondTheWindows(t *testing.T) {
	// The client of net/http waits for the network under a mutex, which stops a virtual clock.
	runOnNetwork(t, platform.NewSystemEnv().Network, "127.0.0.1:0", func(f *fixture) {
		transport := &http.Transport{
			Protocols: new(http.Protocols), MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1000},
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		var requests sync.WaitGroup
		for index := range 24 {
			requests.Go(func() {
				body, path, echo := bytes.Repeat([]byte{byte(index), 1, 2}, index*index*index*100), "/hash", strings.Repeat("~", index*1000)
				if index%3 == 2 {
					path = "/refuse"
				}
				request, _ := http.NewRequestWithContext(f.Context(), http.MethodPost, "http://"+f.address+path, bytes.NewReader(body))
				request.Header.Set("Echo", echo)
				response, err := transport.RoundTrip(request)
				require.NoError(f, err)
				defer response.Body.Close()
				content, err := io.ReadAll(response.Body)
				require.NoError(f, err)
				isHashed := len(content) == 5000 && response.Header.Get("Echo") == echo && response.Trailer.Get("Hash") == fmt.Sprintf("%x", sha256.Sum256(body))
				if path == "/hash" && !isHashed || path == "/refuse" && response.StatusCode != http.StatusServiceUnavailable {
					f.Errorf("%s of %d bytes: status %d, %d bytes and the trailer %v", path, len(body), response.StatusCode, len(content), response.Trailer)
				}
			})
		}
		requests.Wait()
	})
}

// rawClient sends single frames.
type rawClient struct {
	*http2.Framer
	socket net.Conn
}

func (f *fixture) dial() rawClient {
	socket, err := f.network.Dial(f.Context(), f.address)
	require.NoError(f, err)
	f.Cleanup(func() { _ = socket.Close() })
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(f, err)
	client := rawClient{http2.NewFramer(socket, socket), socket}
	client.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	require.NoError(f, client.WriteSettings())
	return client
}

func openStream(framer *http2.Framer, id uint32, path string) {
	writeHeaders(framer, id, ":method", "POST", ":scheme", "http", ":path", path)
}

// writeHeaders opens a stream. fields alternates between a name and its value.
func writeHeaders(framer *http2.Framer, id uint32, fields ...string) {
	var block bytes.Buffer
	for field := range slices.Chunk(fields, 2) {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
}

// describeFrames lists the statuses, resets, pings and GOAWAY frames until the connection ends.
func (c rawClient) describeFrames() (description string) {
	for {
		switch frame, _ := c.ReadFrame(); frame := frame.(type) {
		case nil:
			return description
		case *http2.MetaHeadersFrame:
			description += frame.PseudoValue("status") + " "
		case *http2.RSTStreamFrame:
			description += fmt.Sprintf("reset:%s ", frame.ErrCode)
		case *http2.PingFrame:
			description += fmt.Sprintf("ping:%d ", frame.Data[0])
		case *http2.GoAwayFrame:
			description += fmt.Sprintf("goaway:%s", frame.ErrCode)
		}
	}
}

func TestAnswersToFaultyClients(t *testing.T) {
	for expected, send := range map[string]func(c rawClient){
		"408  reset:NO_ERROR goaway:NO_ERROR":  func(c rawClient) { openStream(c.Framer, 1, "/hash") },
		"reset:CANCEL goaway:NO_ERROR":         func(c rawClient) { openStream(c.Framer, 1, "/panic") },
		"reset:PROTOCOL_ERROR goaway:NO_ERROR": func(c rawClient) { openStream(c.Framer, 1, "") },
		"goaway:PROTOCOL_ERROR":                func(c rawClient) { openStream(c.Framer, 2, "/hash") },
		"goaway:FRAME_SIZE_ERROR":              func(c rawClient) { _ = c.WriteData(1, true, make([]byte, 1<<14+1)) },
		"reset:STREAM_CLOSED goaway:PROTOCOL_ERROR": func(c rawClient) {
			openStream(c.Framer, 1, "/block")
			_, _, _ = c.WriteData(1, true, nil), c.WriteData(1, true, nil), c.WriteData(3, true, nil)
		},
		"ping:1 ping:3 ping:2 goaway:NO_ERROR": func(c rawClient) {
			for number := range byte(3) {
				_ = c.WritePing(false, [8]byte{number + 1})
			}
		},
		"200 reset:CANCEL goaway:NO_ERROR": func(c rawClient) {
			_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
			openStream(c.Framer, 1, "/hash")
			_ = c.WriteData(1, true, nil)
		},
		"goaway:FLOW_CONTROL_ERROR": func(c rawClient) {
			openStream(c.Framer, 1, "/block")
			for range 128 {
				_ = c.WriteData(1, false, make([]byte, 1<<14))
			}
			_ = c.WriteData(1, false, []byte{0})
		},
	} {
		runWithServer(t, func(f *fixture) {
			client := f.dial()
			if send(client); client.describeFrames() != expected {
				f.Errorf("the frames differ from %q", expected)
			}
		})
	}
}

func TestMalformedRequestsAreReset(t *testing.T) {
	for _, fields := range [][]string{
		{}, {":scheme", "http", "connection", "keep-alive"}, {":scheme", "http", "te", "deflate"},
		{":scheme", "http", "content-length", "1"}, {":scheme", "http", "content-length", "5"},
	} {
		runWithServer(t, func(f *fixture) {
			client := f.dial()
			writeHeaders(client.Framer, 1, append([]string{":method", "POST", ":path", "/hash"}, fields...)...)
			require.NoError(f, client.WriteData(1, true, []byte("body")))
			if frames := client.describeFrames(); frames != "reset:PROTOCOL_ERROR goaway:NO_ERROR" {
				f.Errorf("the fields %q get %q, expected a reset", fields, frames)
			}
		})
	}
}

func TestDecreasingStreamIDEndsTheConnection(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		client := f.dial()
		openStream(client.Framer, 3, "/refuse")
		openStream(client.Framer, 1, "/refuse")
		if frames := client.describeFrames(); !strings.HasSuffix(frames, "goaway:PROTOCOL_ERROR") {
			f.Errorf("the frames are %q, expected a connection error", frames)
		}
	})
}

func TestDataOnAClosedStreamIsIgnoredOnlyAfterAResetByTheServer(t *testing.T) {
	for path, expectsError := range map[string]bool{"/hash": true, "/refuse": false} {
		runWithServer(t, func(f *fixture) {
			client := f.dial()
			openStream(client.Framer, 1, path)
			for range 2 {
				time.Sleep(time.Second)
				require.NoError(f, client.WriteData(1, true, []byte("body")))
			}
			if frames := client.describeFrames(); strings.Contains(frames, "reset:STREAM_CLOSED") != expectsError {
				f.Errorf("the frames for %s are %q, expected STREAM_CLOSED: %t", path, frames, expectsError)
			}
		})
	}
}

func TestGRPCClientMayRetryAfterPanic(t *testing.T) {
	runOnNetwork(t, platform.NewSystemEnv().Network, "127.0.0.1:0", func(f *fixture) {
		client, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(f, err)
		defer client.Close()
		if err := client.Invoke(f.Context(), "/service/panic", new(emptypb.Empty), new(emptypb.Empty)); status.Code(err) != codes.Canceled {
			f.Errorf("error is %v, expected the code Canceled, which OTLP exporters retry", err)
		}
	})
}

func TestGRPCClientLosesNoCallToTheMaximumAge(t *testing.T) {
	var connectionCount atomic.Int32
	runOnNetwork(t, platform.NewSystemEnv().Network, "127.0.0.1:0", func(f *fixture) {
		client, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(f, err)
		defer client.Close()
		for deadline := time.Now().Add(time.Minute); connectionCount.Load() < 5; {
			if err := client.Invoke(f.Context(), "/service/method", new(emptypb.Empty), new(emptypb.Empty)); err != nil || time.Now().After(deadline) {
				f.Fatalf("a call on connection %d returned %v, expected success on 5 connections", connectionCount.Load(), err)
			}
		}
	}, func(server *unaryhttp.Server) {
		server.MaxConnectionAge = 10 * time.Millisecond
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/grpc")
			w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
			_, _ = io.Copy(w, r.Body)
		})
		server.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				connectionCount.Add(1)
			}
		}
	})
}

func TestStreamThatCrossesTheGoAwayOfAnOldConnectionIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runOnNetwork(t, simnet.New(1).AddHost("a").NewEnv(vfs.NewMem()).Network, "a:4317", func(f *fixture) {
			client := f.dial()
			for _, id := range []uint32{1, 3} {
				time.Sleep(time.Second)
				openStream(client.Framer, id, "/hash")
				require.NoError(f, client.WriteData(id, true, nil))
			}
			if frames := client.describeFrames(); strings.Count(frames, "200") != 2 || !strings.HasSuffix(frames, "goaway:NO_ERROR") {
				f.Errorf("the frames are %q, expected two responses and a final GOAWAY", frames)
			}
		}, func(server *unaryhttp.Server) { server.MaxConnectionAge = time.Millisecond })
	})
}

func TestResetStreamsCountUntilTheirHandlersEnd(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		client := f.dial()
		for id := uint32(1); id < 1000; id += 2 {
			openStream(client.Framer, id, "/block")
			require.NoError(f, client.WriteRSTStream(id, http2.ErrCodeCancel))
		}
		require.NoError(f, client.socket.SetReadDeadline(time.Now().Add(time.Second)))
		if refusedCount := strings.Count(client.describeFrames(), "REFUSED_STREAM"); refusedCount != 500-256 || f.runningCount.Load() != 256 {
			f.Errorf("%d streams were refused and %d handlers run, expected 244 and 256", refusedCount, f.runningCount.Load())
		}
	})
}

func TestEndlessHeadersEndTheConnection(t *testing.T) {
	var field bytes.Buffer
	require.NoError(t, hpack.NewEncoder(&field).WriteField(hpack.HeaderField{Name: "a", Value: strings.Repeat("~", 1000), Sensitive: true}))
	for _, fragment := range [][]byte{field.Bytes(), nil} {
		runWithServer(t, func(f *fixture) {
			client, start := f.dial(), time.Now()
			for err := client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}); err == nil; time.Sleep(100 * time.Millisecond) {
				if err = client.WriteContinuation(1, false, fragment); time.Since(start) > 70*time.Second {
					f.Fatalf("the connection outlasts its idle timeout with fragments of %d bytes", len(fragment))
				}
			}
		})
	}
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		client, pings := f.dial(), new(bytes.Buffer)
		for framer := http2.NewFramer(pings, nil); pings.Len() < 1<<20; {
			require.NoError(f, framer.WritePing(false, [8]byte{}))
		}
		for range 64 {
			if _, err := client.socket.Write(pings.Bytes()); err != nil {
				return
			}
		}
		f.Error("the server read 64 MiB of pings whose answers it cannot send")
	})
}

func FuzzFrames(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	openStream(framer, 1, "/hash")
	openStream(framer, 3, "/refuse")
	_, _ = framer.WriteDataPadded(1, false, []byte("a"), []byte{0}), framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 9})
	_, _, _ = framer.WriteData(1, true, []byte("b")), framer.WriteWindowUpdate(1, 9000), framer.WritePing(false, [8]byte{})
	_ = framer.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		runWithServer(t, func(f *fixture) {
			client, start := f.dial(), time.Now()
			_, _ = client.socket.Write(frames)
			if client.describeFrames(); time.Since(start) > 3*time.Minute {
				f.Errorf("the connection lasted %v, expected at most its timeouts", time.Since(start))
			}
		})
	})
}

func TestBandwidthPingWaitsAndDelaysNoKeepalive(t *testing.T) {
	runWithServer(t, func(f *fixture) {
		client, bandwidthPing := f.dial(), [8]byte{2, 4, 16, 16, 9, 14, 7, 7}
		measureResponse := func(data [8]byte) time.Duration {
			for start := time.Now(); ; {
				frame, err := client.ReadFrame()
				require.NoError(f, err)
				if ping, isPing := frame.(*http2.PingFrame); isPing {
					require.Equal(f, data, ping.Data)
					return time.Since(start).Truncate(time.Second)
				}
			}
		}
		require.NoError(f, client.WritePing(false, bandwidthPing))
		require.Equal(f, 0, measureResponse(bandwidthPing))
		require.NoError(f, client.WritePing(false, bandwidthPing))
		require.NoError(f, client.WritePing(false, [8]byte{}))
		require.Equal(f, 0, measureResponse([8]byte{}))
		require.Equal(f, 29*time.Second, measureResponse(bandwidthPing))
	})
}

func runWithBudget(t *testing.T, budgetBytes int64, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		runOnNetwork(t, simnet.New(1).AddHost("a").NewEnv(vfs.NewMem()).Network, "a:4317", test, func(s *unaryhttp.Server) {
			s.BudgetBytes, s.OverloadHeader = budgetBytes, http.Header{"Grpc-Status": {"14"}}
		})
	})
}

func TestStreamsOfAllConnectionsShareABudget(t *testing.T) {
	const maxStreamCount, connectionCount = 10, 3
	runWithBudget(t, maxStreamCount*17<<10, func(f *fixture) {
		for range 2 {
			for range connectionCount {
				client := f.dial()
				for id := uint32(1); id < 100; id += 2 {
					openStream(client.Framer, id, "/block")
				}
				time.Sleep(time.Second)
			}
			// The first connection has used the budget, and each other has one stream.
			runningCount := f.runningCount.Swap(0)
			if runningCount != maxStreamCount+connectionCount-1 {
				f.Errorf("%d handlers run, expected %d", runningCount, maxStreamCount+connectionCount-1)
			}
			for range runningCount {
				f.unblock <- struct{}{}
			}
			time.Sleep(time.Second)
		}
	})
}

func TestStreamBeyondTheBudgetGetsAResponse(t *testing.T) {
	runWithBudget(t, 1, func(f *fixture) {
		client := f.dial()
		openStream(client.Framer, 1, "/block")
		openStream(client.Framer, 3, "/block")
		require.NoError(f, client.WriteData(3, true, []byte("body")))
		require.NoError(f, client.WritePing(false, [8]byte{1}))
		require.NoError(f, client.socket.SetReadDeadline(time.Now().Add(time.Second)))
		require.Equal(f, "200 reset:NO_ERROR ping:1 ", client.describeFrames())
	})
}

func TestConnectionWithUnreadDataIsNotReadBeyondTheBudget(t *testing.T) {
	runWithBudget(t, 64<<10, func(f *fixture) {
		readFrames := func(client rawClient) string {
			require.NoError(f, client.socket.SetReadDeadline(time.Now().Add(time.Second)))
			return client.describeFrames()
		}
		sendBody := func(path string) rawClient {
			client := f.dial()
			openStream(client.Framer, 1, path)
			go func() {
				for index := range 16 {
					_ = client.WriteData(1, index == 15, make([]byte, 16<<10)) // The frames that are read show a failure.
				}
				_ = client.WritePing(false, [8]byte{1})
			}()
			return client
		}
		blocked := sendBody("/block")
		if frames := readFrames(blocked); frames != "" {
			f.Errorf("frames = %q, expected none: the ping follows unread data", frames)
		}
		if frames := readFrames(sendBody("/hash")); !strings.Contains(frames, "200") {
			f.Errorf("frames = %q for a handler that reads, expected its response", frames)
		}
		f.unblock <- struct{}{}
		if frames := readFrames(blocked); !strings.Contains(frames, "ping:1") {
			f.Errorf("frames = %q after the handler has ended, expected the ping", frames)
		}
	})
}
