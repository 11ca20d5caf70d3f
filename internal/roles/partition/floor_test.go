package partition

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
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

func (v leaderlessView) Completed() watermark.Stamp { return v.completed }

func (leaderlessView) Map() *cluster.Map { return &cluster.Map{Partitions: []cluster.Partition{{}}} }

func (leaderlessView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 0 }

func (leaderlessView) IsDown(cluster.NodeID) bool { return false }

func (leaderlessView) MapChanged() <-chan struct{} { return nil }

func runWithLeaderlessReplica(t *testing.T, completed, floor watermark.Stamp, test func(*replica)) {
	env := simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem())
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
	require.NoError(t, err)
	defer tombstones.Close()
	stores := store.NewManager(env, tombstones, store.Config{})
	defer stores.Close()
	database, err := idempotency.OpenDatabase(env, "/idempotency")
	require.NoError(t, err)
	defer database.Close()
	endpoint, err := transport.New(env, transport.Config{LocalID: 1, ListenAddress: "n1:1", Secret: security.GenerateSecret()})
	require.NoError(t, err)
	defer endpoint.Close()
	raftHost := multiraft.NewHost(env, endpoint, multiraft.Config{})
	defer raftHost.Close()

	view := leaderlessView{completed: completed}
	host := newHost(env, Config{
		View: view, Layouts: new(layout.Publisher), Router: routing.NewRouter(view), Raft: raftHost, Stores: stores, Tombstones: tombstones, Clock: clusterclock.New(0), ReportSoon: func() {},
	}, database)
	host.failedProbes.Store(&failedProbeCounts{})
	r, err := host.openReplica(&cluster.Partition{}, cluster.Replica{Epoch: 1, MinWatermark: floor}, "/replica")
	require.NoError(t, err)
	defer r.Close()
	test(r)
}

func TestSpillFloorCoversRegistrationAndCompletedStamp(t *testing.T) {
	runWithLeaderlessReplica(t, watermark.Stamp{Sequence: 5, Rules: 3}, watermark.Stamp{Sequence: 7}, func(r *replica) {
		if actual, expected := r.spill.Store.MinWatermark(), (watermark.Stamp{Sequence: 7, Rules: 3}); actual != expected {
			t.Fatalf("Floor() = %+v, expected %+v", actual, expected)
		}
	})
}

func TestReportHasTheLowestOverwrittenOffset(t *testing.T) {
	runWithLeaderlessReplica(t, watermark.Stamp{}, watermark.Stamp{}, func(r *replica) {
		r.overwrites.AddEntries([]multiraft.Entry{{Index: 9, Term: 2}, {Index: 7, Term: 3}})
		var report cluster.Report
		if r.AddToReport(&report); report.Replicas[0].OverwrittenOffset != 7 {
			t.Errorf("OverwrittenOffset = %d, expected 7", report.Replicas[0].OverwrittenOffset)
		}
	})
}
