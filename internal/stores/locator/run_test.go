package locator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func newSliceSource(entries *[]Entry) Source {
	return func(dst []Entry, first, end uint64) ([]Entry, error) {
		return append(dst, sliceRange(*entries, first, end)...), nil
	}
}

func createWriter(t testing.TB, disk vfs.FS, path string, kind Kind, memberCount int, entryCount int64, sources ...Source) *Writer {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := NewWriter(file, kind, 0, make([]uint64, memberCount), entryCount, sources)
	t.Cleanup(func() { require.NoError(t, w.Run.Close()) })
	return w
}

func finishWriter(t testing.TB, w *Writer) *Run {
	for !w.IsDone() {
		require.NoError(t, w.WriteStep())
	}
	require.NoError(t, w.Finish())
	return w.Run
}

func TestRunsMatchAModelWhileEntriesAreRemovedDuringAMerge(t *testing.T) {
	for seed := range uint64(12) {
		random, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem()
		kind, memberCount := Kind(seed%2), []int{1, 5, MaxMemberCount}[seed%3]
		var expected []Entry
		for range []int{0, 3000, 100_000, 50}[seed/3] {
			expected = append(expected, NewEntry(random.Uint64N(kind.getKeyLimit()), random.IntN(memberCount)))
		}
		// Keys that every member has overflow their buckets.
		for member := range memberCount {
			expected = append(expected, NewEntry(0, member), NewEntry(kind.getKeyLimit()-1, member))
		}
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))
		var keys []uint64
		for _, entry := range expected {
			keys = append(keys, entry.Key())
		}
		input := finishWriter(t, createWriter(t, disk, "input", kind, memberCount, int64(len(expected)), newSliceSource(&expected), newSliceSource(&expected)))
		memberIndexes := make([]int, memberCount)
		for index := range memberIndexes {
			memberIndexes[index] = index
		}
		w := createWriter(t, disk, "output", kind, memberCount, int64(len(expected)), input.NewSource(memberIndexes))
		for !w.IsDone() {
			require.NoError(t, w.WriteStep())
			var obsolete []Entry
			expected = slices.DeleteFunc(expected, func(entry Entry) bool {
				if random.IntN(50) > 0 {
					return false
				}
				obsolete = append(obsolete, entry)
				return true
			})
			require.NoError(t, errors.Join(input.Remove(obsolete, 4), w.Run.Remove(obsolete, 1)))
		}
		reopened, err := Open(finishWriter(t, w).file)
		require.NoError(t, err)
		if actual, err := reopened.Find(slices.Compact(keys)); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: Find() = %d entries and %v, expected %d", seed, len(actual), err, len(expected))
		}
		auditedCount := 0
		require.NoError(t, AuditFile(disk, "output", func(uint64) { auditedCount++ }))
		if kind == Subjects && auditedCount != len(expected) {
			t.Fatalf("seed %d: AuditFile() visits %d entries, expected %d", seed, auditedCount, len(expected))
		}
	}
}

// FuzzRun gives the header and the first bucket valid checksums.
func FuzzRun(f *testing.F) {
	disk, entries := vfs.NewMem(), []Entry{NewEntry(7, 0), NewEntry(1<<39, 1)}
	finishWriter(f, createWriter(f, disk, "run", Subjects, 2, 2, newSliceSource(&entries)))
	valid, err := platform.ReadFile(disk, "run")
	require.NoError(f, err)
	f.Add(valid[:54], valid[blockBytes:blockBytes+40])
	f.Fuzz(func(t *testing.T, start, block []byte) {
		data, disk := make([]byte, 2*blockBytes), vfs.NewMem()
		copy(data, littleEndian.AppendUint32(slices.Clone(start), codec.ComputeChecksum(start)))
		copy(data[blockBytes:], block)
		littleEndian.PutUint32(data[blockBytes:], codec.ComputeChecksum(data[blockBytes+4:]))
		require.NoError(t, errors.Join(platform.WriteFileAtomically(disk, "/run", data), AuditFile(disk, "/run", func(uint64) {})))
		file, err := disk.OpenReadWrite("/run", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		r, err := Open(file)
		if err == nil {
			_, err = r.Find([]uint64{7, 1 << 39})
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("error = %v, expected %v", err, ErrDamaged)
		}
	})
}

// BenchmarkTraceRuns builds the runs of two blocks and merges them.
func BenchmarkTraceRuns(b *testing.B) {
	const entryCount = 6_000_000
	hashes := make([]uint64, entryCount)
	var buildTime, mergeTime time.Duration
	for b.Loop() {
		directory := b.TempDir()
		var sources []Source
		for member := range 2 {
			for index := range hashes {
				hashes[index] = rand.Uint64()
			}
			start := time.Now()
			var buffer TraceBuffer
			buffer.Add(hashes, 0)
			source, count := buffer.NewSource()
			built := finishWriter(b, createWriter(b, vfs.Default, fmt.Sprint(directory, "/", member), Traces, 1, count, source))
			sources, buildTime = append(sources, built.NewSource([]int{member})), buildTime+time.Since(start)
		}
		start := time.Now()
		merged := finishWriter(b, createWriter(b, vfs.Default, directory+"/merged", Traces, 2, 2*entryCount, sources...))
		mergeTime += time.Since(start)
		b.ReportMetric(float64(merged.GetSizeBytes())/2/entryCount, "B/entry")
	}
	b.ReportMetric(float64(buildTime)/float64(2*entryCount*b.N), "build-ns/entry")
	b.ReportMetric(float64(mergeTime)/float64(2*entryCount*b.N), "merge-ns/entry")
}

func TestRunOfAnUnknownVersionIsRefused(t *testing.T) {
	for version, expected := range map[uint8]error{formatVersion: nil, formatVersion + 1: ErrDamaged} {
		disk := vfs.NewMem()
		w := createWriter(t, disk, "run", Subjects, 1, 0)
		w.Run.Version = version
		finishWriter(t, w)
		file, err := disk.Open("run")
		require.NoError(t, err)
		if _, err := Open(file); !errors.Is(err, expected) {
			t.Errorf("Open of version %d = %v, expected %v", version, err, expected)
		}
		require.NoError(t, file.Close())
	}
}
