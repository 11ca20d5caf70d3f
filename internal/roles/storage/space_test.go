package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// fixedUsageFS reports that availablePercent of 100 MiB are free.
type fixedUsageFS struct {
	vfs.FS
	availablePercent uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availablePercent << 20, TotalBytes: 100 << 20}, nil
}

func TestBacklogLeavesSpaceForRounds(t *testing.T) {
	env := simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem())
	tombstones, err := tombstone.Open(env, "/tombstones", [32]byte{})
	require.NoError(t, err)
	defer tombstones.Close()
	stores := store.NewManager(env, tombstones, store.Config{})
	defer stores.Close()
	segments, err := stores.Open("/storage", store.Options{DefersMerges: true})
	require.NoError(t, err)
	for offset := range logpos.Offset(4) {
		builder := build.NewBuilder()
		builder.Add([]record.Row{{Signal: record.Logs, Time: 1, Position: record.Position{Offset: offset + 1}}})
		require.NoError(t, segments.Build(t.Context(), builder, store.Range{After: offset, Through: offset + 1}, watermark.Stamp{}, time.Unix(60*int64(offset+1), 0), 0))
	}
	for name, test := range map[string]struct {
		availablePercent uint64
		frontier         logpos.Offset
		expected         bool
	}{
		"3 minutes with free space":            {30, 0, true},
		"3 minutes within the second reserve":  {20, 0, false},
		"2 minutes are too few for a round":    {20, 1, true},
		"no segment within the first reserve":  {9, 4, false},
		"no segment within the second reserve": {11, 4, true},
	} {
		disk := diskspace.NewMonitor(fixedUsageFS{availablePercent: test.availablePercent}, "/", 0)
		r := &replica{host: &Host{Config: Config{Disk: disk, IsRegrouping: true}}, store: segments}
		if actual := r.canTakeSegment(test.frontier); actual != test.expected {
			t.Errorf("%s: canTakeSegment(%d) = %t, expected %t", name, test.frontier, actual, test.expected)
		}
	}
}
