package store

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A store has a minimum watermark before its first acknowledgement: that of its registration,
// and whatever it may have acknowledged before a restart (I7).
func TestOpenedStoreRefusesAStampBelowItsMinWatermark(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, sender *fixture) {
		sender.append(1, 1)
		advanced := newLedger(t)
		advanced.erase(advanced.digestSubject("user.id", "r-1"))
		for _, receiver := range []*Store{
			openStore(t, vfs.NewMem(), newLedger(t), Config{}, Options{MinWatermark: watermark.Stamp{Sequence: 1}}),
			openStore(t, vfs.NewMem(), advanced, Config{}, Options{}),
		} {
			stale, err := openStream(sender.Store, Range{Through: math.MaxUint64}, watermark.Stamp{})
			require.NoError(t, err)
			requireCode(t, receiver.Receive(t.Context(), stale), status.Unavailable)
		}
	})
}
