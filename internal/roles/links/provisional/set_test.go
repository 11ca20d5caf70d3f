package provisional

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// makeDelta returns the delta from known to version. The hash of an entry is 1000 times its epoch plus its number.
func makeDelta(version, known Version) Delta {
	delta := Delta{Version: version}
	for number := version.AddedCount - uint64(version.CountUnknown(known)) + 1; number <= version.AddedCount; number++ {
		delta.AppendHash(uint64(1000*version.Epoch + logpos.Sequence(number)))
	}
	return delta
}

// runWithSet passes a set whose refresh advances it to *newest.
func runWithSet(t *testing.T, test func(t *testing.T, set *Set, newest *Version)) {
	synctest.Test(t, func(t *testing.T) {
		tombstones, err := tombstone.Open(simnet.New(1).AddHost("n1").NewEnv(vfs.NewMem()), "/tombstones", [32]byte{1})
		require.NoError(t, err)
		defer func() { require.NoError(t, tombstones.Close()) }()
		var set *Set
		newest := new(Version)
		set = NewSet(tombstones, func(ctx context.Context, _ cluster.NodeID) error {
			return set.Apply(ctx, makeDelta(*newest, set.View().Version))
		})
		test(t, set, newest)
	})
}

func TestSetHasExactlyTheEntriesOfARisingVersion(t *testing.T) {
	runWithSet(t, func(t *testing.T, set *Set, newest *Version) {
		random, history := rand.New(rand.NewPCG(1, 0)), []Version{{}}
		var views []*View
		for range 2000 {
			switch random.IntN(20) {
			case 0:
				epoch := newest.Epoch
				*newest = history[random.IntN(len(history))]
				newest.Epoch = epoch + 1
			case 1, 2, 3:
				newest.RemovedCount += random.Uint64N(uint64(newest.CountEntries() + 1))
			default:
				newest.AddedCount += random.Uint64N(maxInlineCount / 4)
			}
			history = append(history, *newest)
			drawRecent := func() Version { return history[max(0, len(history)-1-random.IntN(8))] }
			previous, required := set.View().Version, drawRecent()
			if delta := makeDelta(required, drawRecent()); random.IntN(3) == 0 {
				require.NoError(t, set.CatchUp(t.Context(), 1, delta))
			} else {
				require.NoError(t, set.Apply(t.Context(), delta))
				required = previous
			}
			view := set.View()
			if previous.IsAfter(view.Version) || required.IsAfter(view.Version) {
				t.Fatalf("the version is %+v, expected at least %+v and %+v", view.Version, previous, required)
			}
			other := Version{Epoch: view.Epoch + 1}
			if !slices.Equal(view.ComputeDelta(other).Hashes, makeDelta(view.Version, other).Hashes) || view.ContainsAny(uint64(1000*view.Epoch+logpos.Sequence(view.AddedCount))) == view.IsEmpty() {
				t.Fatalf("version %+v has the hashes %v", view.Version, view.hashes)
			}
			views = append(views, view)
		}
		// The views share their arrays, which later ones have appended to.
		for _, view := range views {
			var expected []uint64
			for number := view.RemovedCount + 1; number <= view.AddedCount; number++ {
				expected = append(expected, uint64(1000*view.Epoch+logpos.Sequence(number)))
			}
			removed, later := 1000*view.Epoch+logpos.Sequence(view.RemovedCount), 1000*view.Epoch+logpos.Sequence(view.AddedCount)+1
			if !slices.Equal(view.ListHashes(), expected) || view.ContainsAny(uint64(later), uint64(removed)) || view.ContainsAny(uint64(later), uint64(removed+1), uint64(removed)) == view.IsEmpty() {
				t.Fatalf("version %+v has the hashes %v, expected %v", view.Version, view.ListHashes(), expected)
			}
		}
	})
}

func TestEntryStaysUntilTheNodeHasItsLinkTombstone(t *testing.T) {
	runWithSet(t, func(t *testing.T, set *Set, _ *Version) {
		require.NoError(t, set.Apply(t.Context(), makeDelta(Version{AddedCount: 1}, Version{})))
		go func() {
			require.NoError(t, set.Apply(t.Context(), Delta{Version: Version{AddedCount: 1, RemovedCount: 1}, Sequence: 1}))
		}()
		if synctest.Wait(); !set.View().ContainsAny(1) {
			t.Error("the entry is removed before the node has sequence 1")
		}
		require.NoError(t, set.tombstones.Apply(tombstone.Delta{Through: 1}))
		if synctest.Wait(); !set.View().IsEmpty() {
			t.Error("the entry stays although the node has sequence 1")
		}
	})
}

func TestOnlyTheFirstReadsWaitThroughAnOutage(t *testing.T) {
	runWithSet(t, func(t *testing.T, set *Set, newest *Version) {
		newest.AddedCount = 2
		require.NoError(t, set.Refresh(t.Context(), 1))
		awaited := set.View()
		expectTimeout := func(expectsWait bool) {
			t.Helper()
			startedAt := time.Now()
			if err := set.WaitUntilResolved(t.Context(), 1, awaited, ReadTimeout); !errors.Is(err, ErrUnresolved) || expectsWait != (time.Since(startedAt) >= ReadTimeout) {
				t.Errorf("WaitUntilResolved() = %v after %s, expected ErrUnresolved and a wait: %t", err, time.Since(startedAt), expectsWait)
			}
		}
		expectTimeout(true)
		newest.AddedCount++
		expectTimeout(false)
		newest.RemovedCount++
		expectTimeout(true)
		newest.RemovedCount++
		require.NoError(t, set.WaitUntilResolved(t.Context(), 1, awaited, ReadTimeout))
	})
}

func FuzzApplyDelta(f *testing.F) {
	f.Add(uint64(1), uint64(7), uint64(3), make([]byte, 2*hashBytes))
	f.Fuzz(func(t *testing.T, epoch, addedCount, removedCount uint64, hashes []byte) {
		view := new(View).apply(makeDelta(Version{1, 5, 2}, Version{}))
		if next := view.apply(Delta{Version: Version{logpos.Sequence(epoch), addedCount, removedCount}, Hashes: hashes}); next != nil && len(next.hashes) != hashBytes*next.CountEntries() {
			t.Fatalf("version %+v has %d entries", next.Version, len(next.hashes))
		}
	})
}
