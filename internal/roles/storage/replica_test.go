package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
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
	require.NoError(t, r.copyFromPeer(t.Context(), []transfer.Donor{{Node: 3}}, false))
	if err := r.copyFromPeer(t.Context(), []transfer.Donor{{Node: 2}}, false); err == nil {
		t.Fatal("copyFromPeer() = nil, expected an error, since nil lets the replica continue from the spill")
	}
}
