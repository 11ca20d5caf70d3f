package tombstone

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestJournalForgetsExpiredLinkEntries(t *testing.T) {
	const entryCount, maxBytes = 1000, 4096
	synctest.Test(t, func(t *testing.T) {
		env := newTestEnv(vfs.NewMem())
		set := openTestSet(t, env)
		for after := range logpos.Sequence(entryCount) {
			delta := makeLinkDelta(after, after+1, 1)
			delta.LinksExpiredThrough = after
			require.NoError(t, set.Apply(delta))
		}
		synctest.Wait()
		info, err := env.FS.Stat(testDirectory + "/" + journalName)
		if require.NoError(t, err); info.Size() > maxBytes {
			t.Errorf("the journal has %d bytes after %d expired link entries, expected at most %d", info.Size(), entryCount, maxBytes)
		}
	})
}

// unexpiredEntryCount sequences follow the expired ones in makeMixedDelta.
const unexpiredEntryCount = 20

// makeMixedDelta returns the entry after sequence after: mostly a link entry, else an erasure or a rule change.
func makeMixedDelta(after logpos.Sequence) (delta Delta) {
	switch {
	case after%200 == 57:
		rules, _, _ := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "key"}}})
		delta = Delta{After: after, Through: after + 1, RuleChanges: []RuleChange{{Sequence: after + 1, Rules: rules}}}
	case after%9 == 0:
		delta = makeDelta(after, after+1)
	default:
		delta = makeLinkDelta(after, after+1, 1)
	}
	delta.LinksExpiredThrough = after - min(after, unexpiredEntryCount)
	return delta
}

// checkMixedView compares the tombstones, rules and unexpired link entries of view with those of makeMixedDelta.
func checkMixedView(view *View) error {
	var expected, actual []Tombstone
	var rules logpos.Sequence
	for after := range view.Stamp().Sequence {
		delta := makeMixedDelta(after)
		if expected = append(expected, delta.Tombstones...); len(delta.RuleChanges) > 0 {
			rules = delta.Through
		}
		for _, added := range delta.Links {
			if found, err := view.FindLinks(added.Trace); err != nil || len(found) == 0 && added.Sequence > view.ExpiredLinkSequence() {
				return errors.Join(err, fmt.Errorf("the view at %v lacks the link entry %d", view.Stamp(), added.Sequence))
			}
		}
	}
	err := view.ForEachTombstoneAfter(0, func(tombstone Tombstone) { actual = append(actual, tombstone) })
	if err != nil || !slices.Equal(actual, expected) || view.Stamp().Rules != rules {
		return errors.Join(err, fmt.Errorf("the view at %v has %d tombstones, expected %d and the rules %d", view.Stamp(), len(actual), len(expected), rules))
	}
	return nil
}

func TestViewsOutliveTheCompactionsOfTheirJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, err := OpenWithOptions(newTestEnv(vfs.NewMem()), testDirectory, [32]byte{1}, Options{FlushCount: 4})
		require.NoError(t, err)
		var views []*View
		var readers sync.WaitGroup
		for after := range logpos.Sequence(2000) {
			if require.NoError(t, set.Apply(makeMixedDelta(after))); after%100 == 0 {
				view := set.View()
				views = append(views, view, view.Truncate(after))
				readers.Go(func() {
					if err := checkMixedView(view); err != nil {
						t.Error(err)
					}
				})
			}
		}
		readers.Wait()
		if synctest.Wait(); views[0].journal == set.View().journal || views[0].journal.tryAcquire() {
			t.Error("the first journal is still open")
		}
		for _, view := range append(views, set.View()) {
			require.NoError(t, checkMixedView(view))
		}
		require.NoError(t, set.Close())
	})
}

func TestCompactionOfTheJournalSurvivesPowerLossesAndErrors(t *testing.T) {
	type crash struct {
		fs      *vfs.MemFS
		applied logpos.Sequence
	}
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			var applied atomic.Uint64
			var isCompacting, isApplying atomic.Bool
			var crashes []crash
			addCrash := func() {
				sequence := logpos.Sequence(applied.Load())
				for _, percent := range []int{0, 50} {
					crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), sequence})
				}
			}
			var mutex sync.Mutex
			set := openTestSet(t, newTestEnv(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				// The open file keeps this path after its rename.
				isCopy := operation.Path == testDirectory+"/"+journalName+".tmp"
				if isCopy && operation.Kind == errorfs.OpOpen {
					isCompacting.Store(true)
				}
				if isCompacting.Load() && operation.Kind != errorfs.OpFileReadAt {
					addCrash()
				}
				if isCopy && !isApplying.Load() && seed > 0 && operation.Kind != errorfs.OpFileClose && random.IntN(8) == 0 {
					return syscall.ENOSPC
				}
				return nil
			}))))
			first := set.View()
			for after := range logpos.Sequence(400) {
				// The calls of the next Apply are the last crashes of a compaction.
				endsCrashes := isCompacting.Load()
				isApplying.Store(true)
				require.NoError(t, set.Apply(makeMixedDelta(after)))
				isApplying.Store(false)
				applied.Store(uint64(after + 1))
				if endsCrashes {
					mutex.Lock()
					addCrash()
					mutex.Unlock()
					isCompacting.Store(false)
				}
				time.Sleep(time.Second)
			}
			if set.View().journal == first.journal || len(crashes) == 0 {
				t.Fatal("no compaction has finished, or none had a power loss")
			}
			for _, crashed := range crashes {
				view := openTestSet(t, newTestEnv(crashed.fs)).View()
				if require.NoError(t, checkMixedView(view)); view.Stamp().Sequence < crashed.applied {
					t.Fatalf("the set ends at sequence %d after a power loss, expected at least %d", view.Stamp().Sequence, crashed.applied)
				}
			}
		})
	}
}

// The frames that state the expiry can be lost, and the link files are gone.
func TestCompactedJournalEndsConsistentlyAtAnyDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		set := openTestSet(t, newTestEnv(disk))
		const entryCount = 300
		for after := range logpos.Sequence(entryCount) {
			require.NoError(t, set.Apply(makeMixedDelta(after)))
		}
		synctest.Wait()
		for offset := int64(0); offset < set.View().end.offset; offset += 97 {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, damaged, journalName, offset)
			reopened := openTestSet(t, newTestEnv(damaged))
			require.NoError(t, checkMixedView(reopened.View()))
			for after := reopened.View().Stamp().Sequence; after < entryCount; after++ {
				require.NoError(t, reopened.Apply(makeMixedDelta(after)))
			}
			require.NoError(t, checkMixedView(reopened.View()))
		}
	})
}
