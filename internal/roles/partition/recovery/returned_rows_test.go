package recovery

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

// linkLossView has one window, whose link shard is lost if isLost.
type linkLossView struct {
	layout.View
	isLost bool
}

func (v linkLossView) Layout() *layout.Layout {
	window := &layout.Window{}
	window.Shards[layout.LinkShard] = []layout.Shard{{IsLost: v.isLost}}
	return &layout.Layout{Windows: []*layout.Window{window}}
}

func TestFailedRunOmitsARowThatAnErasureMayHaveRemovedByALaterOwner(t *testing.T) {
	tombstones := tombstonetest.OpenSet(t, platform.Env{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}, "/tombstones")
	sequence := tombstonetest.ApplyErasure(t, tombstones, record.SubjectDigest{1})
	for _, c := range []struct {
		hasLostLinks  bool
		loss          layout.RunLoss
		expectedCount int
	}{
		{false, layout.RunLoss{}, 1},
		{true, layout.RunLoss{}, 0},
		{true, layout.RunLoss{LinkedThrough: sequence}, 1},
		{true, layout.RunLoss{IsTotal: true}, 1},
		{false, layout.RunLoss{HasExpiredLinks: true}, 0},
		{false, layout.RunLoss{HasExpiredLinks: true, IsTotal: true}, 0},
		{false, layout.RunLoss{HasExpiredLinks: true, LinkedThrough: sequence}, 1},
	} {
		restorer := &Restorer{
			Layouts:        linkLossView{isLost: c.hasLostLinks},
			ReadTombstones: func(context.Context, bool) (*tombstone.View, error) { return tombstones.View(), nil },
		}
		rows, err := restorer.removeErasedRows(t.Context(), []record.Row{{Signal: record.Logs, TraceID: [16]byte{1, 2, 3}, Time: 1}}, c.loss)
		require.NoError(t, err)
		if len(rows) != c.expectedCount {
			t.Errorf("%d rows return after %+v with hasLostLinks %t, expected %d", len(rows), c.loss, c.hasLostLinks, c.expectedCount)
		}
	}
}
