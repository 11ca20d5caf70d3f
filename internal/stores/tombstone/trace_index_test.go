package tombstone

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// measureLinkIndex returns the bytes of the tables, filters and block indexes of set.
func measureLinkIndex(set *Set) (byteCount int) {
	state := set.links.state.Load()
	for _, table := range state.tables {
		byteCount += slotBytes * len(table.slots)
	}
	for _, r := range state.runs {
		byteCount += len(r.filter.Load().blocks)*filterBlockBits/8 + slotBytes*len(r.firstKeys)
	}
	return byteCount
}

func listLinkRunFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, linkRunSuffix) })
}

func TestLinkIndexStaysWithinItsMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, linkCount, maxFilterBytes = 200, 500, 32 << 10
		env, ledger, options := newTestEnv(vfs.NewMem()), makeLinkDelta(0, entryCount, linkCount), Options{FlushCount: linkCount, MaxLinkFilterBytes: maxFilterBytes}
		for _, through := range []logpos.Sequence{entryCount / 2, entryCount} {
			set, err := OpenWithOptions(env, testDirectory, [32]byte{}, options)
			require.NoError(t, err)
			for after := set.View().Stamp().Sequence; after < through; after++ {
				synctest.Wait()
				if byteCount := measureLinkIndex(set); byteCount > maxFilterBytes+4<<10 {
					t.Fatalf("the index of %d link tombstones takes %d bytes, expected about %d at most", after*linkCount, byteCount, maxFilterBytes)
				}
				require.NoError(t, set.Apply(ledger.slice(after, after+1)))
			}
			synctest.Wait()
			if runCount := len(set.links.state.Load().runs); runCount > 12 || len(listLinkRunFiles(t, env.FS)) != runCount {
				t.Fatalf("%d runs have the files %v, expected at most 12 with one file each", runCount, listLinkRunFiles(t, env.FS))
			}
			for index := 0; index < int(through)*linkCount; index += 37 {
				if found, err := set.View().FindLinks(ledger.Links[index].Trace); err != nil || !slices.Contains(found, ledger.Links[index]) {
					t.Fatalf("FindLinks() = %v, %v, expected %v among them", found, err, ledger.Links[index])
				}
			}
			require.NoError(t, set.Close())
		}
	})
}

func TestLinkFilterPassesFewMisses(t *testing.T) {
	const keyCount = 100_000
	for bitsPerSlot, maxPercent := range map[float64]float64{maxBitsPerSlot: 0.2, 10: 1.3, 4: 17} {
		filter, passedCount := newLinkFilter(keyCount, bitsPerSlot), 0
		for number := range uint64(keyCount) {
			filter.add(computeSlotKey(makeTrace(number).Hash()))
		}
		for number := range uint64(keyCount) {
			if filter.mayContain(computeSlotKey(makeTrace(keyCount + number).Hash())) {
				passedCount++
			}
		}
		if percent := float64(passedCount) * 100 / keyCount; percent > maxPercent {
			t.Errorf("%.2f%% of the misses pass a filter of %v bits a slot, expected at most %v%%", percent, bitsPerSlot, maxPercent)
		}
	}
}

// The ledger has sequence gaps that no slot can express, and one trace in more entries than a block holds.
func TestLinkRunsMatchModelAcrossGapsExpiryRestartsAndFullDisks(t *testing.T) {
	for seed := range uint64(4) {
		random, ledger := rand.New(rand.NewPCG(seed, 0)), Delta{}
		for range 3 * slotsPerBlock / 2 {
			if random.IntN(150) == 0 {
				ledger.Through += logpos.Sequence([]uint64{maxSlotOffset - 20, MinSequenceGap}[random.IntN(2)])
			}
			added := makeLinkDelta(ledger.Through, ledger.Through+1, 2+random.Uint64N(4))
			added.Links[0].Trace, added.Links[0].IsShared = makeTrace(0), false
			ledger.Links, ledger.Through = append(ledger.Links, added.Links...), added.Through
		}
		var isFull atomic.Bool
		env := newTestEnv(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})))
		set := openTestSet(t, env)
		for index := 0; index < len(ledger.Links); index += 1 + random.IntN(200) {
			delta := ledger.slice(0, ledger.Links[index].Sequence)
			delta.LinksExpiredThrough = ledger.Links[index*int(seed)/4].Sequence - 1
			isFull.Store(random.IntN(4) == 0)
			require.NoError(t, set.Apply(delta))
			if random.IntN(4) == 0 {
				require.NoError(t, set.Close())
				set = openTestSet(t, env)
			}
			checkLinkView(t, set.View(), ledger)
		}
	}
}

func TestDamagedLinkRunIsNeverAMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env, ledger := newTestEnv(vfs.NewMem()), makeLinkDelta(0, 7, testFlushCount)
		var failure error
		env.Fail = func(err error) { failure = err }
		set := openTestSet(t, env)
		for after := range ledger.Through {
			require.NoError(t, set.Apply(ledger.slice(after, after+1)))
			synctest.Wait()
		}
		flipByte(t, env.FS, "5"+linkRunSuffix, 20)
		if _, err := set.View().FindLinks(ledger.Links[4*testFlushCount+1].Trace); err == nil || failure == nil {
			t.Fatalf("FindLinks in a damaged run: error %v, node failure %v, expected both", err, failure)
		}
		require.NoError(t, set.Close())
		if set = openTestSet(t, env); set.View().Stamp().Sequence != ledger.Through {
			t.Fatalf("the reopened set has the stamp %v, expected the sequence %d", set.View().Stamp(), ledger.Through)
		}
		checkLinkView(t, set.View(), ledger)
	})
}
