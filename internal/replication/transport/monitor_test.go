package transport

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSlowInputCausesPongsUnlessOtherFramesAreWritten(t *testing.T) {
	for isWriting, expectedCount := range map[bool]int{false: 5, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			const readCount, readBytes = 20, progressBytes / 2
			c := new(connection)
			reader := &progressReader{source: bytes.NewReader(make([]byte, readCount*readBytes)), connection: c}
			for range readCount {
				c.hasWritten.Store(isWriting)
				time.Sleep(100 * time.Millisecond)
				_, err := reader.Read(make([]byte, readBytes))
				require.NoError(t, err)
			}
			if len(c.queue) != expectedCount {
				t.Errorf("with isWriting=%t, 2 s of input caused %d pongs, expected %d", isWriting, len(c.queue), expectedCount)
			}
		})
	}
}

func TestSlowCalleesShareABudgetOfProbes(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
		callees := []*testNode{callee}
		for id := cluster.NodeID(3); id < 100; id++ {
			callees = append(callees, network.startNode(id, getHostName(id)))
		}
		var calls sync.WaitGroup
		for _, callee := range callees {
			calls.Go(func() {
				if err := caller.callSleep(WithFailover(t.Context()), callee.LocalID(), time.Hour); !IsUnreachable(err) {
					t.Errorf("the call of node %s returned %v, expected it to be unreachable", callee.LocalID(), err)
				}
			})
		}
		time.Sleep(5 * time.Second)
		before := countWrites(caller.Transport)
		time.Sleep(10 * time.Second)
		if writeRate := (countWrites(caller.Transport) - before) / 10; writeRate > 2*slowProbesPerSecond {
			t.Errorf("the caller made %v writes a second, expected at most %d", writeRate, 2*slowProbesPerSecond)
		}

		for _, callee := range callees {
			callee.host.Pause()
			defer callee.host.Resume()
		}
		pausedAt := time.Now()
		requireUnreachable(t, caller.callSleep(WithFailover(t.Context()), callee.LocalID(), time.Hour))
		newCallDuration := time.Since(pausedAt)
		calls.Wait()
		if limit := failoverTimeout + 2*callProbeInterval; newCallDuration > limit || time.Since(pausedAt) > limit+maxProbeDelay {
			t.Errorf("a new call failed after %s and the others after %s, expected at most %s and %s", newCallDuration, time.Since(pausedAt), limit, limit+maxProbeDelay)
		}
	})
}

func TestResetCountsAsSilenceOnlyJustBeforeTheTimeout(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{time.Second: false, deadPeerTimeout - callProbeInterval: true} {
		runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
			require.NoError(t, caller.callEcho(t.Context(), To(2), nil))
			callee.host.Pause()
			defer callee.host.Resume()
			time.AfterFunc(delay, func() { network.ResetConnections("n2") })
			if err := caller.callSleep(t.Context(), 2, time.Hour); !IsUnreachable(err) || IsSilent(err) != expected {
				t.Errorf("IsSilent(%v) = %t after a reset at %v, expected %t", err, IsSilent(err), delay, expected)
			}
		})
	}
}
