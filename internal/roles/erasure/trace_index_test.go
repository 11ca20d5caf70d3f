package erasure

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// indexedLedger is a control.Reader with only downloads, and the index of their traces.
type indexedLedger struct {
	testing.TB
	database *pebble.DB
	index    *traceIndex
	random   *rand.Rand
	// firstHashes has one hash of each set, by its Number.
	firstHashes []uint64
}

func openIndexedLedger(t testing.TB, fs vfs.FS, directory string) *indexedLedger {
	env := platform.NewSystemEnv()
	env.FS = fs
	database, err := pebble.Open(directory+"/ledger", &pebble.Options{FS: fs})
	require.NoError(t, err)
	l := &indexedLedger{TB: t, database: database, random: rand.New(rand.NewPCG(1, 2))}
	l.index = newTraceIndex(env, l, directory+"/index")
	t.Cleanup(func() {
		l.index.replaceRuns(slices.Clone(l.index.runs), nil)
		require.NoError(t, database.Close())
	})
	return l
}

func (l *indexedLedger) Get(key []byte) (value []byte, found bool, err error) {
	err = l.Scan(key, append(slices.Clip(key), 0), false, func(_, stored []byte) bool {
		value, found = slices.Clone(stored), true
		return false
	})
	return value, found, err
}

func (l *indexedLedger) Scan(start, end []byte, _ bool, visit func(key, value []byte) bool) error {
	iterator, err := l.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	require.NoError(l, err)
	for isValid := iterator.First(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
	return iterator.Close()
}

func (l *indexedLedger) addSets(setCount, traceCount int) {
	for range setCount {
		set, hashes := &traceSet{traceSetID: traceSetID{Number: uint64(len(l.firstHashes))}}, make([]uint64, traceCount)
		for index := range hashes {
			hashes[index] = l.random.Uint64()
		}
		l.firstHashes = append(l.firstHashes, hashes[0])
		slices.Sort(hashes)
		require.NoError(l, l.database.Set(set.makeKey(traceHashesPrefix), EncodeSortedHashes(hashes).encodeValue(), pebble.NoSync))
		require.NoError(l, l.database.Set(set.makeKey(traceSetPrefix), fmt.Appendf([]byte{valueVersion}, `{"number":%d}`, set.Number), pebble.NoSync))
	}
}

func makeLink(hash uint64) (erased tombstone.Link) {
	binary.BigEndian.PutUint64(erased.Trace[:], hash)
	return erased
}

func TestTraceIndexSelectsEveryMatchingSet(t *testing.T) {
	fs := vfs.NewMem()
	l := openIndexedLedger(t, fs, "")
	firstStored := 0
	expectCandidates := func(maxCount int) {
		t.Helper()
		for number := firstStored; number < len(l.firstHashes); number++ {
			sets, err := l.index.listCandidateSets([]tombstone.Link{makeLink(l.firstHashes[number])})
			require.NoError(t, err)
			if len(sets) > maxCount || !slices.ContainsFunc(sets, func(set *traceSet) bool { return set.Number == uint64(number) }) {
				t.Fatalf("listCandidateSets returns %d sets, expected set %d among at most %d", len(sets), number, maxCount)
			}
		}
	}
	deleteSets := func(end int) {
		for ; firstStored < end; firstStored++ {
			require.NoError(t, l.database.Delete(makeKey(traceSetPrefix, 0, uint64(firstStored)), pebble.NoSync))
		}
	}
	for range 20 {
		l.addSets(l.random.IntN(40), 10)
		deleteSets(len(l.firstHashes) - 150)
		expectCandidates(40 + minRunSetCount)
		require.NoError(t, l.index.updateRuns(t.Context()))
		expectCandidates(minRunSetCount)
	}

	run := l.index.runs[0]
	file, err := fs.OpenReadWrite(run.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, run.GetSizeBytes()), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	for range 2 {
		expectCandidates(150)
		require.NoError(t, l.index.updateRuns(t.Context()))
	}
	expectCandidates(minRunSetCount)

	deleteSets(len(l.firstHashes))
	require.NoError(t, l.index.updateRuns(t.Context()))
	if names, err := fs.List(l.index.directory); err != nil || len(names) > 0 {
		t.Errorf("the index has the files %v, %v, expected none without sets", names, err)
	}
}

// A download has a million spans in 155,000 traces and 16 parts, and a command the 1,500 traces of a rider.
func BenchmarkLinkCommand(b *testing.B) {
	l := openIndexedLedger(b, vfs.Default, b.TempDir())
	var indexDuration time.Duration
	for _, downloadCount := range []int{1, 10, 100, 1000} {
		for len(l.firstHashes) < 16*downloadCount {
			l.addSets(16, 155_000/16)
			startedAt := time.Now()
			require.NoError(b, l.index.updateRuns(b.Context()))
			indexDuration += time.Since(startedAt)
		}
		for _, index := range slices.Repeat([]*traceIndex{newTraceIndex(l.index.env, l, ""), l.index}, 3) {
			b.Run(fmt.Sprintf("downloads=%d/indexed=%t", downloadCount, index == l.index), func(b *testing.B) {
				for links := make([]tombstone.Link, 1500); b.Loop(); {
					for index := range links {
						links[index] = makeLink(l.random.Uint64())
					}
					sets, err := index.listCandidateSets(links)
					require.NoError(b, err)
					_, err = matchTraceSets(l, sets, links)
					require.NoError(b, err)
				}
				b.ReportMetric(indexDuration.Seconds()*1000/float64(downloadCount), "indexing-ms/download")
			})
		}
	}
}
