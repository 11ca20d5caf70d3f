package spill

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRecoveredLogContinuesASpillThatIsAhead(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
	require.NoError(t, err)
	defer tombstones.Close()
	stores := store.NewManager(env, tombstones, store.Config{})
	defer stores.Close()
	spill, err := stores.Open("/spill", store.Options{Spill: true})
	require.NoError(t, err)
	require.NoError(t, spill.Build(t.Context(), nil, store.Range{Through: 39}, watermark.Stamp{}, time.Now(), 0))

	w := NewWriter(&raftlog.Log{Node: &raftlog.Node{Tombstones: tombstones, Stores: stores}}, nil, spill, nil)
	// The payload is undecodable, so the build fails unless it skips the batch that the spill holds.
	firstRange := &state.Range{Offsets: store.Range{After: 6, Through: partitionrpc.ComputeOffset(1, 13)}, Batches: []batches.Logged{{Offset: 8, Payload: []byte{0xff}}}}
	require.NoError(t, w.buildSegment(t.Context(), firstRange))
	if actual := spill.Status(); actual.Through != firstRange.Offsets.Through || len(actual.Corrupt) > 0 {
		t.Fatalf("Status() = %+v, expected a whole spill through offset %d", actual, firstRange.Offsets.Through)
	}
}
