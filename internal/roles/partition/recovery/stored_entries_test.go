package recovery

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/wal"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// observedLayoutView calls onLayout at each read of its empty layout.
type observedLayoutView struct {
	layout.View
	onLayout func()
}

func (v observedLayoutView) Layout() *layout.Layout {
	v.onLayout()
	return &layout.Layout{}
}

type emptyMapView struct{ cluster.View }

func (emptyMapView) Map() *cluster.Map { return &cluster.Map{} }

// The batch at offset 9 may be a replaced entry in a file that the checkpoint at offset 5 has removed.
func TestBatchesThatWereReadBeforeATruncationAreNotKept(t *testing.T) {
	env := platform.Env{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}
	files, _, err := wal.Open(env, "/wal", wal.Options{})
	require.NoError(t, err)
	data := logentry.AppendBatchHeader(nil, &idempotency.Record{}, false, nil, nil, 0)
	require.NoError(t, files.Append(t.Context(), wal.State{Term: 1}, []*raftpb.Entry{{Index: new(uint64(9)), Term: new(uint64(1)), Data: data}}))
	require.NoError(t, files.Close())

	log := &raftlog.Log{Node: &raftlog.Node{Env: env, View: emptyMapView{}}, Logger: env.Logger}
	log.Layouts = observedLayoutView{onLayout: func() { log.Checkpoint.Offset = 5 }}
	repair, err := OpenOverwriteRepair(log, "/", nil, Resender{})
	require.NoError(t, err)
	if err := repair.KeepLoggedBatches("/wal"); err == nil || repair.HasEntries() {
		t.Fatalf("KeepLoggedBatches returned %v and kept %v, expected an error and no entries", err, repair.Uncommitted.listEntries())
	}
	require.NoError(t, repair.KeepLoggedBatches("/wal"))
	if !repair.HasEntries() {
		t.Fatal("KeepLoggedBatches kept no entry under an unchanged checkpoint")
	}
}
