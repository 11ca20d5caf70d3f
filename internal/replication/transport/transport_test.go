package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// blob has a binary encoding that aliases its input.
type blob struct{ data []byte }

func (b *blob) AppendBinary(dst []byte) ([]byte, error) { return append(dst, b.data...), nil }
func (b *blob) UnmarshalBinary(data []byte) error       { b.data = data; return nil }
func (b *blob) Release()                                {}

type sleepRequest struct{ Duration time.Duration }

var (
	echoMethod   = NewMethod[blob, blob]("test.echo")
	sleepMethod  = NewMethod[sleepRequest, sleepRequest]("test.sleep")
	streamMethod = NewStreamMethod[blob]("test.stream")
)

type testNetwork struct {
	*simnet.Network
	t      *testing.T
	secret security.Secret
}

type testNode struct {
	*Transport
	host *simnet.Host
	// runningCount is the number of running handlers of sleepMethod.
	runningCount atomic.Int32
}

func getHostName(id cluster.NodeID) string { return fmt.Sprintf("n%d", id) }

func resolveTestAddress(id cluster.NodeID) (string, bool) { return getHostName(id) + ":7000", id < 100 }

func (n *testNetwork) startNode(id cluster.NodeID, hostName string) *testNode {
	node := &testNode{host: n.AddHost(hostName)}
	var err error
	node.Transport, err = New(node.host.NewEnv(vfs.NewMem()), Config{LocalID: id, ListenAddress: hostName + ":7000", Secret: n.secret, ResolveAddress: resolveTestAddress})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { _ = node.Close() })
	handleEcho(node.Transport)
	sleepMethod.Handle(node.Transport, func(ctx context.Context, _ cluster.NodeID, request *sleepRequest) (*sleepRequest, error) {
		node.runningCount.Add(1)
		defer node.runningCount.Add(-1)
		select {
		case <-time.After(request.Duration):
			return request, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	return node
}

func handleEcho(t *Transport) {
	echoMethod.Handle(t, func(_ context.Context, _ cluster.NodeID, request *blob) (*blob, error) { return request, nil })
}

// runPair runs test in a bubble with the nodes 1 and 2.
func runPair(t *testing.T, test func(t *testing.T, network *testNetwork, caller, callee *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{Network: simnet.New(1), t: t, secret: security.GenerateSecret()}
		test(t, network, network.startNode(1, "n1"), network.startNode(2, "n2"))
	})
}

// runLocalAndRemote runs test with a callee that is the caller, and with another one.
func runLocalAndRemote(t *testing.T, test func(t *testing.T, caller, callee *testNode)) {
	t.Run("local", func(t *testing.T) {
		runPair(t, func(t *testing.T, _ *testNetwork, caller, _ *testNode) { test(t, caller, caller) })
	})
	t.Run("remote", func(t *testing.T) {
		runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) { test(t, caller, callee) })
	})
}

func makeRandomBytes(seed uint64, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func (n *testNode) callEcho(ctx context.Context, target Target, data []byte) error {
	response, err := echoMethod.Call(ctx, n.Transport, target, &blob{data})
	if err == nil && !bytes.Equal(response.data, data) {
		return fmt.Errorf("echo of %d bytes differs", len(data))
	}
	return err
}

func (n *testNode) callSleep(ctx context.Context, id cluster.NodeID, duration time.Duration) error {
	_, err := sleepMethod.Call(ctx, n.Transport, To(id), &sleepRequest{duration})
	return err
}

func (n *testNode) countConnections() int {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return len(n.connections)
}

func requireUnreachable(t *testing.T, err error) {
	t.Helper()
	if !IsUnreachable(err) || !status.Is(err, status.Unavailable) {
		t.Fatalf("error = %v, expected an unreachable callee", err)
	}
}

func TestConcurrentCallsOfEverySize(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, _ *testNode) {
		lengths := []int{0, 1, 100_000, socketBufferBytes, 3 << 20}
		for length := recordBytes - 50; length < recordBytes+5; length++ {
			lengths = append(lengths, length, length+recordBytes)
		}
		var calls sync.WaitGroup
		for index, length := range lengths {
			calls.Go(func() {
				for round := range 3 {
					if err := caller.callEcho(t.Context(), To(2), makeRandomBytes(uint64(3*index+round), length)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		calls.Wait()
	})
}

func TestErrorsKeepTheirCode(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, caller, callee *testNode) {
		method := NewMethod[struct{}, struct{}]("test.fail")
		_, err := method.Call(t.Context(), caller.Transport, To(callee.LocalID()), nil)
		requireUnreachable(t, err)

		for handlerErr, expected := range map[error]status.Error{
			&status.Error{Code: status.NotLeader, Message: "m", Leader: 1<<63 + 1}: {Code: status.NotLeader, Message: "m", Leader: 1<<63 + 1},
			newUnreachableError(To(9), io.EOF):                                     {Code: status.Unavailable, Message: "node 0000000000000009 is unreachable: EOF"},
		} {
			method.Handle(callee.Transport, func(_ context.Context, from cluster.NodeID, _ *struct{}) (*struct{}, error) {
				if from != 1 {
					t.Errorf("from = %s, expected 1", from)
				}
				return nil, handlerErr
			})
			_, err := method.Call(t.Context(), caller.Transport, To(callee.LocalID()), nil)
			if *status.FromError(err) != expected || IsUnreachable(err) {
				t.Errorf("error = %#v, expected %#v from a reachable callee", err, expected)
			}
		}
	})
}

func TestCancellationReachesHandler(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, caller, callee *testNode) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		if err := caller.callSleep(ctx, callee.LocalID(), time.Hour); !errors.Is(err, context.Canceled) || !status.Is(err, status.Unavailable) {
			t.Fatalf("error = %v, expected a canceled call", err)
		}
		time.Sleep(10 * time.Millisecond)
		if count := callee.runningCount.Load(); count != 0 {
			t.Fatalf("runningCount = %d, expected 0", count)
		}
	})
}

func TestDeadlineReachesHandlerWithoutNetwork(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		time.AfterFunc(500*time.Millisecond, func() { network.Isolate("n1") })
		if err := caller.callSleep(ctx, 2, time.Hour); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error = %v, expected a timeout", err)
		}
		time.Sleep(10 * time.Millisecond)
		if count := callee.runningCount.Load(); count != 0 {
			t.Fatalf("runningCount = %d, expected 0", count)
		}
	})
}

func TestCalleeMustHaveTheSecretAndTheID(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, _ *testNode) {
		require.NoError(t, caller.callEcho(t.Context(), Target{Address: "n2:7000"}, nil))
		requireUnreachable(t, caller.callEcho(t.Context(), Target{ID: 7, Address: "n2:7000"}, nil))

		network.secret = security.GenerateSecret()
		foreign := network.startNode(3, "n3")
		requireUnreachable(t, foreign.callEcho(t.Context(), To(1), nil))
		requireUnreachable(t, caller.callEcho(t.Context(), To(3), nil))

		// The callee refuses on its own, even if the caller skips its check.
		foreign.tlsConfig.VerifyConnection = nil
		requireUnreachable(t, foreign.callEcho(t.Context(), To(2), nil))
	})
}

func TestAnnouncedAddressReplacesUnknownOrStaleOne(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, _ *testNode) {
		for _, id := range []cluster.NodeID{200, 50} { // resolveTestAddress knows no address, and a wrong one.
			moved := network.startNode(id, "moved-"+getHostName(id))
			requireUnreachable(t, caller.callEcho(t.Context(), To(id), nil))
			require.NoError(t, moved.callEcho(t.Context(), To(1), nil))
			require.NoError(t, caller.callEcho(t.Context(), To(id), nil))
		}
	})
}

func TestSlowCallSurvives(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, _ *testNode) {
		network.SetLatency(200*time.Millisecond, 200*time.Millisecond)
		require.NoError(t, caller.callSleep(WithFailover(t.Context()), 2, 10*time.Minute))
	})
}

func TestSilentCalleeIsDetected(t *testing.T) {
	faults := map[string]func(*testNetwork, *testNode){
		"paused":           func(_ *testNetwork, callee *testNode) { callee.host.Pause() },
		"requests blocked": func(network *testNetwork, _ *testNode) { network.Block("n1", "n2") },
		"answers blocked":  func(network *testNetwork, _ *testNode) { network.Block("n2", "n1") },
	}
	for name, injectFault := range faults {
		for _, isConnected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, connected=%t", name, isConnected), func(t *testing.T) {
				runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
					if isConnected {
						require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
					}
					injectFault(network, callee)
					start := time.Now()
					for _, step := range []struct {
						ctx   context.Context
						limit time.Duration
					}{
						{WithFailover(t.Context()), 1500 * time.Millisecond},
						{WithFailover(t.Context()), 1500 * time.Millisecond}, // A second call fails at once.
						{t.Context(), deadPeerTimeout + callProbeInterval},
					} {
						requireUnreachable(t, caller.callSleep(step.ctx, 2, time.Hour))
						if elapsed := time.Since(start); elapsed > step.limit {
							t.Fatalf("detection took %s, expected at most %s", elapsed, step.limit)
						}
					}

					network.Heal()
					callee.host.Resume()
					require.NoError(t, caller.callEcho(WithFailover(t.Context()), To(2), nil))
				})
			})
		}
	}
}

func TestSilentCalleeGetsOnePing(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
		time.Sleep(time.Second)
		callee.host.Pause()
		before := countWrites(caller.Transport)
		requireUnreachable(t, caller.callSleep(t.Context(), 2, time.Hour))
		if writeCount := countWrites(caller.Transport) - before; writeCount != 2 {
			t.Errorf("the caller made %v writes, expected the request and one ping", writeCount)
		}
		callee.host.Resume()
	})
}

func TestRareLargeCallCostsOneWriteOnEachSide(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
		network.SetLatency(time.Millisecond, time.Millisecond)
		require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
		const callCount = 10
		before := countWrites(caller.Transport) + countWrites(callee.Transport)
		for range callCount {
			require.NoError(t, caller.callEcho(t.Context(), To(2), make([]byte, 2*progressBytes)))
			time.Sleep(idleTimeout / 2)
		}
		if writeCount := countWrites(caller.Transport) + countWrites(callee.Transport) - before; writeCount != 2*callCount {
			t.Errorf("%d calls took %v writes, expected %d", callCount, writeCount, 2*callCount)
		}
	})
}

func TestOutcomeIsUnknownOnlyIfRequestWasSent(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
			var runCount atomic.Int32
			method := NewMethod[struct{}, struct{}]("test.count")
			method.Handle(callee.Transport, func(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) {
				runCount.Add(1)
				return nil, nil
			})
			if isConnected {
				require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
			}
			callee.host.Pause()
			_, firstErr := method.Call(WithFailover(t.Context()), caller.Transport, To(2), nil)
			_, secondErr := method.Call(WithFailover(t.Context()), caller.Transport, To(2), nil)
			callee.host.Resume()
			time.Sleep(time.Second)
			if IsOutcomeUnknown(firstErr) != isConnected || IsOutcomeUnknown(secondErr) || runCount.Load() != map[bool]int32{true: 1}[isConnected] {
				t.Errorf("with connected=%t the errors are %#v and %#v, and the handler ran %d times", isConnected, firstErr, secondErr, runCount.Load())
			}
		})
	}
}

func TestHandlerOfSilentCallerIsCanceled(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		time.AfterFunc(time.Second, caller.host.Crash)
		requireUnreachable(t, caller.callSleep(t.Context(), 2, time.Hour))
		time.Sleep(deadPeerTimeout + time.Second)
		if count := callee.runningCount.Load(); count != 0 {
			t.Fatalf("runningCount = %d, expected 0", count)
		}
	})
}

func TestIdleConnectionClosesAndReopens(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
		caller.Send(To(2), "channel", []byte{1})
		time.Sleep(idleTimeout + 5*time.Second)
		if count := caller.countConnections() + callee.countConnections(); count != 0 {
			t.Fatalf("%d connections are open, expected 0", count)
		}
		require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
	})
}

// A close by the callee could meet a request in transit, whose outcome would be unknown.
func TestCallerClosesAnIdleConnectionAfterALateResponse(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		method := NewMethod[struct{}, struct{}]("test.late")
		method.Handle(callee.Transport, func(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) {
			time.Sleep(10 * time.Second)
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := method.Call(ctx, caller.Transport, To(2), nil); err == nil {
			t.Fatal("the call has succeeded, expected a timeout")
		}
		c := caller.findCallConnection(To(2))
		time.Sleep(3 * idleTimeout)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !strings.HasSuffix(fmt.Sprint(c.closeErr), errIdle.Error()) {
			t.Errorf("the connection has closed with %v, expected %v", c.closeErr, errIdle)
		}
	})
}

func TestUnauthenticatedConnectionTimesOut(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		socket, err := caller.host.Dial(t.Context(), "n2:7000")
		require.NoError(t, err)
		defer socket.Close()
		time.Sleep(deadPeerTimeout + time.Second)
		if count := callee.countConnections(); count != 0 {
			t.Fatalf("%d connections are open, expected 0", count)
		}
	})
}

func TestOverloadedCalleeRefusesLargeRequestsFirst(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		callee.requestBytes.Add(maxRequestBytes)
		if err := caller.callEcho(t.Context(), To(2), make([]byte, 100_000)); !status.Is(err, status.Unavailable) || IsUnreachable(err) {
			t.Fatalf("error = %v, expected an overload", err)
		}
		require.NoError(t, caller.callEcho(t.Context(), To(2), make([]byte, 100)))
		if excess := callee.requestBytes.Load() - maxRequestBytes; excess != 0 {
			t.Fatalf("%d bytes are still charged, expected 0", excess)
		}
	})
}

func TestMessagesKeepOrderAndResumeAfterPartition(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
		var lastReceived atomic.Uint64
		callee.HandleMessages("channel", func(_ cluster.NodeID, payload []byte) {
			if number := binary.BigEndian.Uint64(payload); lastReceived.Swap(number) >= number {
				t.Errorf("message %d arrived out of order", number)
			}
		})
		var lastSent uint64
		sendFor := func(duration time.Duration) {
			for range duration / (100 * time.Millisecond) {
				lastSent++
				caller.Send(To(2), "channel", binary.BigEndian.AppendUint64(nil, lastSent))
				time.Sleep(100 * time.Millisecond)
			}
		}
		for _, injectFault := range []func(){func() {}, func() { network.Isolate("n2") }, func() { network.ResetConnections("n2") }} {
			injectFault()
			sendFor(time.Minute)
			network.Heal()
			sendFor(500 * time.Millisecond)
			if lastReceived.Load() != lastSent {
				t.Fatalf("last received message = %d, expected %d", lastReceived.Load(), lastSent)
			}
		}
	})
}

func TestSendDropsWhenQueueIsFull(t *testing.T) {
	runPair(t, func(t *testing.T, _ *testNetwork, caller, callee *testNode) {
		callee.host.Pause()
		payload, acceptedCount := make([]byte, 1<<20), 0
		for range 100 {
			if caller.Send(To(2), "channel", payload) {
				acceptedCount++
			}
		}
		if expected := maxQueuedMessageBytes / len(payload); acceptedCount != expected {
			t.Fatalf("acceptedCount = %d, expected %d", acceptedCount, expected)
		}
	})
}

func TestStreamDeliversDataThenResult(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, caller, callee *testNode) {
		expected := makeRandomBytes(1, 3*streamWindowBytes)
		for _, handlerErr := range []error{nil, status.Errorf(status.OutOfRange, "gap")} {
			streamMethod.Handle(callee.Transport, func(_ context.Context, _ cluster.NodeID, _ *blob, w io.Writer) error {
				random := rand.New(rand.NewPCG(1, 1))
				for rest := expected; len(rest) > 0; {
					count, err := w.Write(rest[:min(len(rest), 1<<random.IntN(20))])
					if err != nil {
						return err
					}
					rest = rest[count:]
				}
				return handlerErr
			})
			stream, err := streamMethod.Open(t.Context(), caller.Transport, To(callee.LocalID()), nil)
			require.NoError(t, err)
			actual, err := io.ReadAll(stream)
			if !bytes.Equal(actual, expected) || (err == nil) != (handlerErr == nil) || (err != nil && !status.Is(err, status.OutOfRange)) {
				t.Fatalf("read %d bytes and error %v, expected %d bytes and %v", len(actual), err, len(expected), handlerErr)
			}
			require.NoError(t, stream.Close())
		}
	})
}

// handleEndlessStream returns the number of written bytes and a channel that is closed when the handler returns.
func handleEndlessStream(callee *testNode) (*atomic.Int64, <-chan struct{}) {
	writtenBytes, returned := new(atomic.Int64), make(chan struct{})
	streamMethod.Handle(callee.Transport, func(_ context.Context, _ cluster.NodeID, _ *blob, w io.Writer) error {
		defer close(returned)
		for {
			count, err := w.Write(make([]byte, 10_000))
			if writtenBytes.Add(int64(count)); err != nil {
				return err
			}
		}
	})
	return writtenBytes, returned
}

func TestUnreadStreamBlocksOnlyItsHandler(t *testing.T) {
	for _, usesContext := range []bool{false, true} {
		runLocalAndRemote(t, func(t *testing.T, caller, callee *testNode) {
			writtenBytes, returned := handleEndlessStream(callee)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			stream, err := streamMethod.Open(ctx, caller.Transport, To(callee.LocalID()), nil)
			require.NoError(t, err)
			time.Sleep(10 * time.Minute)
			if count := writtenBytes.Load(); count > streamWindowBytes {
				t.Fatalf("the handler wrote %d bytes, expected at most %d", count, streamWindowBytes)
			}
			require.NoError(t, caller.callEcho(t.Context(), To(callee.LocalID()), make([]byte, bulkRequestBytes)))
			_, err = io.CopyN(io.Discard, stream, 2*streamWindowBytes)
			require.NoError(t, err)

			if usesContext {
				cancel()
			} else {
				require.NoError(t, stream.Close())
			}
			<-returned
			if _, err := io.ReadAll(stream); err == nil {
				t.Fatal("a canceled stream ended without an error")
			}
		})
	}
}

func TestStreamOfClosedCalleeFails(t *testing.T) {
	runLocalAndRemote(t, func(t *testing.T, caller, callee *testNode) {
		handleEndlessStream(callee)
		stream, err := streamMethod.Open(t.Context(), caller.Transport, To(callee.LocalID()), nil)
		require.NoError(t, err)
		defer stream.Close()
		time.Sleep(time.Second)
		require.NoError(t, callee.Close())
		if _, err := io.ReadAll(stream); !status.Is(err, status.Unavailable) {
			t.Fatalf("error = %v, expected code %s", err, status.Unavailable)
		}
		requireUnreachable(t, caller.callEcho(t.Context(), To(callee.LocalID()), nil))
	})
}
