package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// leaderlessView has one partition without replicas, so an opened replica makes no progress.
type leaderlessView struct {
	cluster.View
	completed watermark.Stamp
}

func (v leaderlessView) Completed() watermark.Stamp                   { return v.completed }
func (leaderlessView) Map() *cluster.Map                              { return &cluster.Map{Partitions: []cluster.Partition{{}}} }
func (leaderlessView) MapChanged() <-chan struct{}                    { return nil }
func (leaderlessView) IsDown(cluster.NodeID) bool                     { return true }
func (leaderlessView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 0 }

func TestStoreFloorCoversRegistrationAndCompletedStamp(t *testing.T) {
	env := simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem())
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
	require.NoError(t, err)
	defer tombstones.Close()
	stores := store.NewManager(env, tombstones, store.Config{})
	defer stores.Close()

	view := leaderlessView{completed: watermark.Stamp{Sequence: 5, Rules: 3}}
	host := &Host{comparisons: replicaset.NewRemovalTasks(), env: env, Config: Config{View: view, Layouts: new(layout.Publisher), Router: routing.NewRouter(view), Stores: stores, Clock: clusterclock.New(0)}}
	r, err := host.openReplica(&cluster.Partition{}, cluster.Replica{Epoch: 1, MinWatermark: watermark.Stamp{Sequence: 7}}, "/replica")
	require.NoError(t, err)
	defer r.Close()
	if actual, expected := r.store.MinWatermark(), (watermark.Stamp{Sequence: 7, Rules: 3}); actual != expected {
		t.Fatalf("Floor() = %+v, expected %+v", actual, expected)
	}
}
