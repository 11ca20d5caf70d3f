package recovery

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// localLeaderView has node 1 as the leader of every partition.
type localLeaderView struct{ cluster.View }

func (localLeaderView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 1 }
func (localLeaderView) IsDown(cluster.NodeID) bool                     { return false }
func (localLeaderView) Map() *cluster.Map                              { return &cluster.Map{} }

// damagedLayoutView has regrouped partition 0 through offset 10, and a recovery has accepted the damage of a shard.
type damagedLayoutView struct{ layout.View }

func (damagedLayoutView) Layout() *layout.Layout {
	return &layout.Layout{Frontier: []logpos.Offset{10}, AcceptedDamage: []uint64{1}}
}

func TestRestorationWaitsUntilDamagedCopiesAreRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem())
		tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
		require.NoError(t, err)
		defer tombstones.Close()
		endpoint, err := transport.New(env, transport.Config{LocalID: 1, ListenAddress: "n1:1", Secret: security.GenerateSecret()})
		require.NoError(t, err)
		defer endpoint.Close()
		protocol.LookupMethod.Handle(endpoint, func(context.Context, cluster.NodeID, *protocol.LookupRequest) (*protocol.AppendResponse, error) {
			return nil, status.Errorf(status.NotFound, "the ID is unused")
		})
		var restoredCount atomic.Uint32
		protocol.AppendMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			restoredCount.Add(request.RecordCount)
			return &protocol.AppendResponse{}, nil
		})
		shardError := errors.New("a shard has a corrupt segment")
		restorer := &Restorer{
			View: localLeaderView{}, Layouts: damagedLayoutView{}, Router: routing.NewRouter(localLeaderView{}), Transport: endpoint,
			Clock: clusterclock.New(0), Retention: func() time.Duration { return time.Hour },
			ReadTombstones:    func(context.Context, bool) (*tombstone.View, error) { return tombstones.View(), nil },
			CheckShardsIntact: func(context.Context) error { return shardError },
			ScanRows:          func(context.Context, *tombstone.View, BatchSelection, func([]record.Row) error) error { return nil },
		}
		request := &protocol.AppendRequest{Signal: record.Logs, Rows: &protocol.EncodedRows{Payload: record.AppendBatch(nil, []record.Row{{Signal: record.Logs, Time: 1}})}}
		first := &protocol.AppendResponse{Offset: 5, PartialLossCount: 1, ArrivalSeconds: uint64(restorer.Clock.Now().Unix())}
		for _, expectedCount := range []uint32{0, 1} {
			if err := restorer.RestoreBatch(t.Context(), request, first, func() error { return nil }); !errors.Is(err, shardError) || restoredCount.Load() != expectedCount {
				t.Fatalf("RestoreBatch has restored %d records with the error %v, expected %d with %v", restoredCount.Load(), err, expectedCount, shardError)
			}
			shardError = nil
		}
	})
}
