package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/storedir"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func readHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func newMovedKeySet(t *testing.T) *Set {
	// A file in memory would count as heap.
	env := platform.Env{FS: vfs.Default}
	return &Set{manager: &Manager{}, env: env, directory: &storedir.Directory{Env: env, Path: t.TempDir()}}
}

func TestMemoryOfMovedKeysIsBounded(t *testing.T) {
	s, keys := newMovedKeySet(t), make([]uint64, maxMovedRunKeyCount)
	for index := range keys {
		keys[index] = uint64(index) << 40
	}
	var runs []movedRun
	entries, initialBytes := []*entry{{}, {}}, readHeapBytes()
	for index := range 3 * maxMovedKeyBytes / movedKeyBytes / len(keys) {
		runs = append(runs, s.newMovedRun(entries[index%2], keys))
	}
	heapBytes := readHeapBytes() - initialBytes
	if t.Logf("%d keys take %d bytes", len(runs)*len(keys), heapBytes); heapBytes > maxMovedKeyBytes*5/4 {
		t.Errorf("the runs take %d bytes, expected about %d", heapBytes, maxMovedKeyBytes)
	}
	s.releaseMovedRuns(entries[0])
	if numbers, err := runs[len(runs)-1].appendPages(nil, []record.TraceDigest{{}}); err != nil || len(numbers) != 1 {
		t.Errorf("the other segment has the pages %v and the error %v, expected one page", numbers, err)
	}
	if s.releaseMovedRuns(entries[1]); s.movedKeys.file != nil || s.manager.movedKeyBytes.Load() != 0 {
		t.Errorf("%d bytes and the file %v are left, expected neither", s.manager.movedKeyBytes.Load(), s.movedKeys.file)
	}
}

func TestMovedKeysInAFileFindTheSamePages(t *testing.T) {
	s, e, random := newMovedKeySet(t), &entry{}, rand.New(rand.NewPCG(1, 2))
	defer s.releaseMovedRuns(e)
	s.manager.movedKeyBytes.Store(maxMovedKeyBytes)
	var run movedRun
	var traces []record.TraceDigest
	// With few traces, the keys of one fill several blocks.
	for _, traceCount := range []uint64{3, 40, 5000} {
		var keys []uint64
		for number := range uint64(5*movedBlockKeyCount + 7) {
			keys = append(keys, random.Uint64N(traceCount)<<32|number)
		}
		slices.Sort(keys)
		var expected []uint32
		traces = nil
		for prefix := uint64(0); prefix <= traceCount; prefix += 2 {
			traces = append(traces, record.TraceDigest(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, prefix<<32|math.MaxUint16), 0)))
		}
		for _, key := range keys {
			if key>>32%2 == 0 {
				expected = append(expected, uint32(key))
			}
		}
		run = s.newMovedRun(e, keys)
		for _, current := range []movedRun{run, {keys: keys}} {
			numbers, err := current.appendPages(nil, traces)
			if require.NoError(t, err); run.keys != nil || !slices.Equal(numbers, expected) {
				t.Errorf("%d traces have %d pages in a run of %d blocks, expected %d", traceCount, len(numbers), len(current.blocks), len(expected))
			}
		}
	}
	_, err := run.file.WriteAt([]byte{0xff, 0xff}, run.offset)
	require.NoError(t, err)
	if _, err := run.appendPages(nil, traces); err == nil {
		t.Error("a damaged block is read, expected an error")
	}
}
