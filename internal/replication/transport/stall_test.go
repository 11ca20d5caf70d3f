package transport

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestLinkIsStalledWithoutFurtherTrafficUntilItWorksAgain(t *testing.T) {
	for name, faults := range map[string][2]simnet.LinkFault{
		"dropped connections":  {{DropsConnections: true}, {}},
		"lost large requests":  {{MaxPacketBytes: 4000}, {}},
		"lost large responses": {{}, {MaxPacketBytes: 4000}},
	} {
		t.Run(name, func(t *testing.T) {
			runPair(t, func(t *testing.T, network *testNetwork, caller, _ *testNode) {
				caller.RaiseClusterVersion(version.GetRelease().Versions.Max)
				network.SetLinkFault("n1", "n2", faults[0])
				network.SetLinkFault("n2", "n1", faults[1])
				if caller.callEcho(t.Context(), To(2), make([]byte, 8000)) == nil {
					t.Fatal("the call succeeds, expected an error")
				}
				for range 60 {
					if time.Sleep(slowCheckDuration); !caller.IsStalled(2) {
						t.Fatalf("the stalled links are %+v, expected a failed check of node 2", caller.ListStalledLinks())
					}
				}
				network.Heal()
				if time.Sleep(deadPeerTimeout); len(caller.ListStalledLinks()) > 0 {
					t.Errorf("the stalled links are %+v, expected none", caller.ListStalledLinks())
				}
			})
		})
	}
}

func TestSlowHandlerAndSlowLinkCauseNoStall(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, _ *testNode) {
		caller.RaiseClusterVersion(version.GetRelease().Versions.Max)
		network.SetLinkFault("n1", "n2", simnet.LinkFault{BytesPerSecond: 256 << 10})
		require.NoError(t, caller.callEcho(t.Context(), To(2), make([]byte, 8<<20)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := sleepMethod.Call(ctx, caller.Transport, To(2), &sleepRequest{Duration: time.Hour}); err == nil || len(caller.ListStalledLinks()) > 0 {
			t.Errorf("the error is %v and the stalled links are %+v, expected a timeout and none", err, caller.ListStalledLinks())
		}
	})
}

func TestRestartedPeerEndsItsStallAtItsFirstConnection(t *testing.T) {
	runPair(t, func(t *testing.T, network *testNetwork, caller, callee *testNode) {
		callee.host.Kill()
		if _ = caller.callEcho(t.Context(), To(2), nil); len(caller.ListStalledLinks()) > 0 {
			t.Fatal("a link is stalled before its gate is open")
		}
		caller.RaiseClusterVersion(version.GetRelease().Versions.Max)
		_ = caller.callEcho(t.Context(), To(2), nil)
		if time.Sleep(time.Minute); !caller.IsStalled(2) {
			t.Fatal("the link to a killed node is not stalled")
		}
		require.NoError(t, network.startNode(2, "n2").callEcho(t.Context(), To(1), nil))
		if time.Sleep(2 * minCheckDelay); caller.IsStalled(2) {
			t.Error("the link to the restarted node is still stalled")
		}
	})
}
