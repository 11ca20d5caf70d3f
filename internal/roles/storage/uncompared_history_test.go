package storage

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

func TestHistoryComparisonFailsWithoutALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := simnet.New(1).AddHost("n2").NewEnv(vfs.NewMem())
		getAddress := func(id cluster.NodeID) (string, bool) { return fmt.Sprintf("n%d:1", uint64(id)), true }
		endpoint, err := transport.New(env, transport.Config{LocalID: 2, ListenAddress: "n2:1", Secret: security.GenerateSecret(), ResolveAddress: getAddress})
		require.NoError(t, err)
		defer endpoint.Close()
		tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
		require.NoError(t, err)
		defer tombstones.Close()
		stores := store.NewManager(env, tombstones, store.Config{})
		defer stores.Close()
		segments, err := stores.Open("/storage", store.Options{})
		require.NoError(t, err)
		var response atomic.Pointer[partitionrpc.PollResponse]
		partitionrpc.PollMethod.Handle(endpoint, func(context.Context, cluster.NodeID, *partitionrpc.PollRequest) (*partitionrpc.PollResponse, error) {
			if response.Load() == nil {
				return nil, status.Errorf(status.NotLeader, "partition 0 has no leader")
			}
			return response.Load(), nil
		})
		r := &replica{store: segments, host: &Host{env: env, Config: Config{View: joiningPeerView{}, Transport: endpoint, Router: routing.NewRouter(joiningPeerView{})}}}
		r.outcomes = &outcomeFiles{history: partitionrpc.History{Through: 5}}

		if _, err := r.compareHistory(t.Context()); err == nil {
			t.Error("compareHistory() succeeds without a leader, expected an error")
		}
		for _, divergedAfter := range []*logpos.Offset{nil, new(logpos.Offset(3))} {
			response.Store(&partitionrpc.PollResponse{DivergedAfter: divergedAfter})
			if hasDiverged, err := r.compareHistory(t.Context()); err != nil || hasDiverged != (divergedAfter != nil) {
				t.Errorf("compareHistory() = %v, %v, expected %v", hasDiverged, err, divergedAfter != nil)
			}
		}
	})
}
