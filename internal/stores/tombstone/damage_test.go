package tombstone

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestJournalWithAnUnreadableSectorIsWrittenAgain(t *testing.T) {
	var isUnreadable atomic.Bool
	env := newTestEnv(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			isUnreadable.Store(false) // A disk remaps the sector.
		}
		if operation.Kind == errorfs.OpFileReadAt && isUnreadable.Load() {
			return syscall.EIO
		}
		return nil
	})))
	ledger, set := makeDelta(0, 10), openTestSet(t, env)
	require.NoError(t, set.Apply(ledger))
	require.NoError(t, set.Close())
	isUnreadable.Store(true)
	set = openTestSet(t, env)
	require.NoError(t, set.Apply(ledger))
	checkView(t, set.View(), ledger, rand.New(rand.NewPCG(1, 0)))
}
