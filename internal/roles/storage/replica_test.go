package storage

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// allDownView reports each node as down. Node 3 is also quarantined.
type allDownView struct{ cluster.View }

func (allDownView) IsDown(cluster.NodeID) bool { return true }
func (allDownView) Map() *cluster.Map {
	return &cluster.Map{Nodes: []cluster.Node{{ID: 2}, {ID: 3, Quarantined: true}}}
}

func TestLogRecoveryIsNotCrossedWhileAPeerIsDown(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
	require.NoError(t, err)
	defer tombstones.Close()
	stores := store.NewManager(env, tombstones, store.Config{})
	defer stores.Close()
	segments, err := stores.Open("/storage", store.Options{})
	require.NoError(t, err)

	r := &replica{host: &Host{Config: Config{View: allDownView{}}}, store: segments}
	require.NoError(t, r.copyFromPeer(t.Context(), []transfer.SourceReplica{{Node: 3}}, false))
	if err := r.copyFromPeer(t.Context(), []transfer.SourceReplica{{Node: 2}}, false); err == nil {
		t.Fatal("copyFromPeer() = nil, expected an error, since nil lets the replica continue from the spill")
	}
}

// joiningPeerView has an active replica on node 1, and a joining one on node 2, which leads.
type joiningPeerView struct{ cluster.View }

func (joiningPeerView) IsDown(cluster.NodeID) bool                     { return false }
func (joiningPeerView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 2 }
func (joiningPeerView) Map() *cluster.Map {
	return &cluster.Map{Nodes: []cluster.Node{{ID: 1}, {ID: 2}}, Partitions: []cluster.Partition{{
		Log:     []cluster.Replica{{Node: 2, State: cluster.ReplicaActive}},
		Storage: []cluster.Replica{{Node: 1, Epoch: 1, State: cluster.ReplicaActive}, {Node: 2, Epoch: 2, State: cluster.ReplicaJoining}},
	}}}
}

// newHostStarter returns a function that starts a host without replicas. All hosts share one network.
func newHostStarter(t *testing.T, view cluster.View) func(cluster.NodeID) *Host {
	network, secret := simnet.New(1), security.GenerateSecret()
	getAddress := func(id cluster.NodeID) (string, bool) { return fmt.Sprintf("n%d:1", uint64(id)), true }
	return func(id cluster.NodeID) *Host {
		env := network.AddHost(fmt.Sprint("n", uint64(id))).NewEnv(vfs.NewMem())
		tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
		require.NoError(t, err)
		address, _ := getAddress(id)
		endpoint, err := transport.New(env, transport.Config{LocalID: id, ListenAddress: address, Secret: secret, ResolveAddress: getAddress})
		require.NoError(t, err)
		stores := store.NewManager(env, tombstones, store.Config{})
		t.Cleanup(func() { require.NoError(t, errors.Join(endpoint.Close(), stores.Close(), tombstones.Close())) })
		return &Host{env: env, Config: Config{
			View: view, Layouts: new(layout.Publisher), Transport: endpoint, Router: routing.NewRouter(view), Stores: stores, Disk: diskspace.NewMonitor(env.FS, "/", 0),
		}}
	}
}

func TestLogRecoveryIsCrossedWithTheRecordsOfAJoiningPeer(t *testing.T) {
	const lostOffset = 5
	recoveredOffset := partitionrpc.ComputeOffset(1, 1)
	startNode := newHostStarter(t, joiningPeerView{})
	local, peer := startNode(1), startNode(2)
	for kind, through := range map[*transfer.Kind]logpos.Offset{&transfer.Storage: lostOffset, &transfer.Spill: recoveredOffset} {
		sourceReplica, err := peer.Stores.Open(fmt.Sprint("/", through), store.Options{})
		require.NoError(t, err)
		builder := build.NewBuilder()
		builder.Add([]record.Row{{Signal: record.Logs, Time: 1, Position: record.Position{Offset: through}}})
		require.NoError(t, sourceReplica.Build(t.Context(), builder, store.Range{Through: through}, watermark.Stamp{}, time.Now(), 0))
		kind.Serve(peer.Transport, peer.Layouts, nil, func(cluster.PartitionID) (*store.Store, error) { return sourceReplica, nil })
	}
	partitionrpc.PollMethod.Handle(peer.Transport, func(context.Context, cluster.NodeID, *partitionrpc.PollRequest) (*partitionrpc.PollResponse, error) {
		return &partitionrpc.PollResponse{Through: recoveredOffset}, nil
	})
	segments, err := local.Stores.Open("/storage", store.Options{})
	require.NoError(t, err)

	var isConfirmed atomic.Bool
	confirmHistoryMethod.Handle(peer.Transport, func(context.Context, cluster.NodeID, *cluster.PartitionID) (*struct{}, error) {
		if !isConfirmed.Load() {
			return nil, errors.New("no leader answers")
		}
		return &struct{}{}, nil
	})
	r := &replica{host: local, epoch: 1, store: segments, outcomes: new(outcomeFiles)}
	if _, err = r.pull(t.Context()); err == nil || segments.Status().Through > 0 {
		t.Fatalf("pull() = %v and ends at offset %d, expected no copy from a peer that no leader has confirmed", err, segments.Status().Through)
	}

	isConfirmed.Store(true)
	_, err = r.pull(t.Context())
	if through := segments.Status().Through; err != nil || through != lostOffset {
		t.Fatalf("pull() = %v and ends at offset %d, expected the records of the joining replica through %d", err, through, lostOffset)
	}
}

// threeNodeView reports its nodes as up.
type threeNodeView struct{ joiningPeerView }

func (threeNodeView) Map() *cluster.Map {
	return &cluster.Map{Nodes: []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}}
}

func TestCopyStaysWithThePeerThatHasSuppliedASegment(t *testing.T) {
	const segmentCount = 4
	startNode := newHostStarter(t, threeNodeView{})
	local, failing, working := startNode(1), startNode(2), startNode(3)
	var failureCount atomic.Int64
	transfer.Storage.Serve(failing.Transport, failing.Layouts, nil, func(cluster.PartitionID) (*store.Store, error) {
		failureCount.Add(1)
		return nil, errors.New("injected failure")
	})
	sourceReplica, err := working.Stores.Open("/storage", store.Options{})
	require.NoError(t, err)
	transfer.Storage.Serve(working.Transport, working.Layouts, nil, func(cluster.PartitionID) (*store.Store, error) { return sourceReplica, nil })
	segments, err := local.Stores.Open("/storage", store.Options{})
	require.NoError(t, err)

	r := &replica{host: local, store: segments}
	peers := transfer.Storage.ListSourceReplicas(local.Transport, 0, []cluster.Replica{{Node: 2, State: cluster.ReplicaActive}, {Node: 3, State: cluster.ReplicaActive}})
	for offset := range logpos.Offset(segmentCount) {
		builder := build.NewBuilder()
		builder.Add([]record.Row{{Signal: record.Logs, Time: 1, Position: record.Position{Offset: offset + 1}}})
		require.NoError(t, sourceReplica.Build(t.Context(), builder, store.Range{After: offset, Through: offset + 1}, watermark.Stamp{}, time.Now(), 0))
		require.NoError(t, r.copyFromPeer(t.Context(), peers, true))
	}
	if through := segments.Status().Through; through != segmentCount || failureCount.Load() != 1 {
		t.Errorf("the replica ends at offset %d after %d failed calls, expected %d after 1", through, failureCount.Load(), segmentCount)
	}
}
