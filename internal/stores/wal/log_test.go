package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const testDirectory = "/wal"

func isBoundary(data []byte) bool { return data[0] == 'B' }

func newEnv(fs vfs.FS) platform.Env {
	env := platform.NewSystemEnv()
	env.FS = fs
	return env
}

func openLog(t testing.TB, fs vfs.FS) (*Log, Content) {
	t.Helper()
	log, content, err := Open(newEnv(fs), testDirectory, Options{IsBoundary: isBoundary})
	require.NoError(t, err)
	return log, content
}

func newEntry(index, term uint64, data string) *raftpb.Entry {
	return &raftpb.Entry{Index: new(index), Term: new(term), Data: []byte(data)}
}

func newSnapshot(index uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: []byte("state"), Metadata: &raftpb.SnapshotMetadata{Index: new(index)}}
}

func listFiles(t testing.TB, fs vfs.FS) map[string][]byte {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		path := fs.PathJoin(testDirectory, name)
		files[path], err = readFile(fs, path)
		require.NoError(t, err)
	}
	return files
}

func containsText(t testing.TB, fs vfs.FS, text string) bool {
	for _, data := range listFiles(t, fs) {
		if bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

// model is the comparable part of a Content.
type model struct {
	Term, SnapshotIndex uint64
	Entries             []string
}

func newModel(content Content) model {
	result := model{Term: content.State.Term, SnapshotIndex: content.Snapshot.GetMetadata().GetIndex()}
	for _, entry := range content.Entries {
		result.Entries = append(result.Entries, fmt.Sprintf("%d/%d/%d/%.12s", entry.GetIndex(), entry.GetTerm(), len(entry.Data), entry.Data))
	}
	return result
}

// modelRun applies random operations to a log and to the expected content.
type modelRun struct {
	t       *testing.T
	random  *rand.Rand
	log     *Log
	content Content
	// allowed lists what a crash during the current operation may leave.
	allowed []model
	// labels lists the entries ever written, in order.
	labels []string
}

func (r *modelRun) getSnapshotIndex() uint64 { return r.content.Snapshot.GetMetadata().GetIndex() }
func (r *modelRun) getLastIndex() uint64 {
	return r.getSnapshotIndex() + uint64(len(r.content.Entries))
}

func (r *modelRun) appendEntries() {
	state, first := &r.content.State, r.getLastIndex()+1
	if r.random.IntN(4) == 0 {
		state.Term++
		first -= r.random.Uint64N(first - state.Commit)
	}
	r.content.Entries = slices.Clone(r.content.Entries[:first-r.getSnapshotIndex()-1])
	var entries []*raftpb.Entry
	for remaining := 1 + r.random.IntN(4); remaining > 0; remaining-- {
		label := fmt.Sprintf("%c<%06d>", "BDDD"[r.random.IntN(4)], len(r.labels))
		r.labels = append(r.labels, label)
		entry := newEntry(r.getLastIndex()+1, state.Term, label+strings.Repeat("x", r.random.IntN(3000)))
		entries, r.content.Entries = append(entries, entry), append(r.content.Entries, entry)
		if isBoundary(entry.Data) || remaining == 1 {
			r.allowed = append(r.allowed, newModel(r.content))
		}
	}
	state.Commit += r.random.Uint64N(r.getLastIndex() - state.Commit + 1)
	require.NoError(r.t, r.log.Append(r.t.Context(), *state, entries))
}

// compact returns the labels that must be gone from the disk.
func (r *modelRun) compact() []string {
	count := r.content.State.Commit - r.getSnapshotIndex()
	if count == 0 {
		return nil
	}
	count = 1 + r.random.Uint64N(count)
	last := r.content.Entries[count-1]
	r.content.Snapshot, r.content.Entries = newSnapshot(last.GetIndex()), r.content.Entries[count:]
	r.allowed = append(r.allowed, newModel(r.content))
	require.NoError(r.t, compactAndRemove(r.t.Context(), r.log, r.content.Snapshot, r.content.Entries))
	return r.labels[:slices.Index(r.labels, string(last.Data[:9]))+1]
}

func (r *modelRun) runOperation() (removedLabels []string) {
	r.allowed = []model{newModel(r.content)}
	switch choice := r.random.IntN(20); {
	case choice < 11:
		r.appendEntries()
	case choice < 14:
		r.content.State.Commit = r.getLastIndex()
		require.NoError(r.t, r.log.Append(r.t.Context(), r.content.State, nil))
	case choice < 19:
		return r.compact()
	default:
		index := r.getLastIndex() + 5
		r.content = Content{State: State{Term: r.content.State.Term + 1, Commit: index}, Snapshot: newSnapshot(index)}
		r.allowed = append(r.allowed, newModel(r.content))
		require.NoError(r.t, r.log.Reset(r.t.Context(), r.content.State, r.content.Snapshot, nil))
		return r.labels
	}
	return nil
}

// TestCrashAtEveryOperation reopens a crash image taken before each file
// system call, and at times continues from it.
func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(12) {
		run := &modelRun{t: t, random: rand.New(rand.NewPCG(seed, 0))}
		memory := vfs.NewCrashableMem()
		cloneAfterCrash := func(fs *vfs.MemFS) *vfs.MemFS {
			return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: run.random.IntN(3) * 50, RNG: run.random})
		}
		for range 15 {
			var images []*vfs.MemFS
			fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				images = append(images, cloneAfterCrash(memory))
				return nil
			}))
			run.log, run.content = openLog(t, fs)
			run.allowed = []model{newModel(run.content)}
			next := memory
			for range 8 {
				images = nil
				removedLabels := run.runOperation()
				for _, image := range images {
					next = cloneAfterCrash(image)
					_, content := openLog(t, image)
					if actual := newModel(content); !slices.ContainsFunc(run.allowed, func(m model) bool { return reflect.DeepEqual(m, actual) }) {
						t.Fatalf("seed %d: content after a crash is %v, expected one of %v", seed, actual, run.allowed)
					}
				}
				durable := memory.CrashClone(vfs.CrashCloneCfg{})
				for _, label := range removedLabels[max(0, len(removedLabels)-30):] {
					if containsText(t, durable, label) {
						t.Fatalf("seed %d: entry %s is on disk after its compaction", seed, label)
					}
				}
				if _, content := openLog(t, durable); !reflect.DeepEqual(newModel(content), newModel(run.content)) {
					t.Fatalf("seed %d: durable content is %v, expected %v", seed, newModel(content), newModel(run.content))
				}
			}
			memory = next
		}
	}
}

func TestSyncCounts(t *testing.T) {
	syncCount := 0
	log, _, err := Open(newEnv(vfs.NewMem()), testDirectory, Options{IsBoundary: isBoundary, OnSync: func() { syncCount++ }})
	require.NoError(t, err)
	ctx := t.Context()
	expectSyncs := func(name string, expected int, err error) {
		t.Helper()
		if require.NoError(t, err); syncCount != expected {
			t.Errorf("%s made %d fsyncs, expected %d", name, syncCount, expected)
		}
		syncCount = 0
	}
	expectSyncs("open and reset", 4, log.Reset(ctx, State{Term: 1}, newSnapshot(1), nil))
	expectSyncs("append", 1, log.Append(ctx, State{Term: 1}, []*raftpb.Entry{newEntry(2, 1, "D"), newEntry(3, 1, "D")}))
	expectSyncs("commit", 0, log.Append(ctx, State{Term: 1, Commit: 3}, nil))
	expectSyncs("vote", 1, log.Append(ctx, State{Term: 2, Vote: 7, Commit: 3}, nil))
	expectSyncs("boundary", 1, log.Append(ctx, State{Term: 2, Commit: 4}, []*raftpb.Entry{newEntry(4, 2, "B")}))
	suffix := []*raftpb.Entry{newEntry(5, 2, "D")}
	expectSyncs("append to a new file", 1, log.Append(ctx, State{Term: 2, Commit: 4}, suffix))
	expectSyncs("compaction", 2, compactAndRemove(ctx, log, newSnapshot(4), suffix))
}

func compactAndRemove(ctx context.Context, log *Log, snapshot *raftpb.Snapshot, suffix []*raftpb.Entry) error {
	removeFiles, err := log.Compact(ctx, snapshot, suffix)
	if err != nil {
		return err
	}
	return removeFiles(ctx)
}

func TestAppendsAreDurableBeforeTheRemovalHasRun(t *testing.T) {
	fs, ctx, state := vfs.NewCrashableMem(), t.Context(), State{Term: 1, Commit: 1}
	log, _ := openLog(t, fs)
	require.NoError(t, log.Append(ctx, state, []*raftpb.Entry{newEntry(1, 1, "B-compacted")}))
	removeFiles, err := log.Compact(ctx, newSnapshot(1), nil)
	require.NoError(t, err)
	require.NoError(t, log.Append(ctx, state, []*raftpb.Entry{newEntry(2, 1, "B-second"), newEntry(3, 1, "D-in the spare file")}))
	if _, content := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{})); len(content.Entries) != 2 {
		t.Errorf("the log has %d entries after a crash, expected 2", len(content.Entries))
	}
	require.NoError(t, removeFiles(ctx))
	if containsText(t, fs.CrashClone(vfs.CrashCloneCfg{}), "compacted") {
		t.Error("the compacted entry is on disk after the removal")
	}
}

// writeSampleLog writes two files; the second has three batches.
func writeSampleLog(t testing.TB) vfs.FS {
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	require.NoError(t, log.Reset(context.Background(), State{Term: 1}, newSnapshot(1), nil))
	for position, data := range []string{"B-first", "D-second", "D-third", "D-fourth"} {
		require.NoError(t, log.Append(context.Background(), State{Term: 1}, []*raftpb.Entry{newEntry(uint64(position)+2, 1, data)}))
	}
	require.NoError(t, log.Close())
	return fs
}

func TestEveryDamagedByteIsCorruptionOrTornTail(t *testing.T) {
	for path, original := range listFiles(t, writeSampleLog(t)) {
		lastBatchOffset := bytes.Index(original, []byte("D-fourth")) - frameHeaderBytes
		paddingOffset := lastBatchOffset + 2*frameHeaderBytes + len("D-fourth") + len(trailer{}.encode().payload)
		for offset := range original {
			fs, damaged := writeSampleLog(t), bytes.Clone(original)
			damaged[offset] ^= 0x10
			require.NoError(t, platform.WriteFileAtomically(fs, path, damaged))
			_, content, err := Open(newEnv(fs), testDirectory, Options{})
			if lastBatchOffset < 0 || offset < lastBatchOffset {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatalf("damage at %s:%d gave %v, expected ErrCorrupt", path, offset, err)
				}
			} else if offset >= paddingOffset {
				if err != nil || len(content.Entries) != 4 {
					t.Fatalf("damage to the padding at %s:%d gave %d entries and %v, expected 4", path, offset, len(content.Entries), err)
				}
			} else if err != nil || len(content.Entries) != 3 || containsText(t, fs, "four") {
				t.Fatalf("torn tail at %s:%d gave %d entries and %v, or was not zeroed", path, offset, len(content.Entries), err)
			}
		}
	}
}

func TestMissingOrShortenedFileIsCorruption(t *testing.T) {
	const path = testDirectory + "/0000000000000001.wal"
	for _, keptBytes := range []int{-1, 0, 100} {
		fs := writeSampleLog(t)
		if keptBytes < 0 {
			require.NoError(t, fs.Remove(path))
		} else {
			require.NoError(t, platform.WriteFileAtomically(fs, path, listFiles(t, fs)[path][:keptBytes]))
		}
		if _, _, err := Open(newEnv(fs), testDirectory, Options{}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("first file of %d bytes gave %v, expected ErrCorrupt", keptBytes, err)
		}
	}
}

func TestFullDiskBlocksUntilSpaceReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, freeTime := vfs.NewMem(), time.Now().Add(time.Minute)
		log, _ := openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && time.Now().Before(freeTime) {
				return syscall.ENOSPC
			}
			return nil
		})))
		large := strings.Repeat("D", bufferBytes)
		require.NoError(t, log.Append(t.Context(), State{Term: 1}, []*raftpb.Entry{newEntry(1, 1, large)}))
		if _, content := openLog(t, memory); time.Now().Before(freeTime) || string(content.Entries[0].Data) != large {
			t.Fatal("Append returned early or stored other data")
		}
	})
}

func TestFailedSyncFailsTheNode(t *testing.T) {
	var failure error
	env := newEnv(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})))
	env.Fail = func(err error) { failure = err }
	log, _, err := Open(env, testDirectory, Options{})
	require.NoError(t, err)
	if err := log.Append(t.Context(), State{Term: 1}, nil); !errors.Is(err, syscall.EIO) || !errors.Is(failure, syscall.EIO) {
		t.Fatalf("error is %v and failure is %v, expected EIO", err, failure)
	}
}

func TestAuditFindsOverwrittenAndTornEntries(t *testing.T) {
	const path = testDirectory + "/0000000000000001.wal"
	fs := vfs.NewMem()
	log, _ := openLog(t, fs)
	for term, data := range []string{"overwritten", "live", "torn-entry"} {
		require.NoError(t, log.Append(t.Context(), State{Term: uint64(term)}, []*raftpb.Entry{newEntry(1, uint64(term), data)}))
	}
	data := listFiles(t, fs)[path]
	require.NoError(t, platform.WriteFileAtomically(fs, path, append([]byte("garbage"), data[:bytes.Index(data, []byte("-entry"))]...)))
	var actual []string
	require.NoError(t, AuditFile(fs, path, func(entryData []byte) { actual = append(actual, string(entryData)) }))
	if expected := []string{"overwritten", "live", "torn"}; !slices.Equal(actual, expected) {
		t.Fatalf("audit found %q, expected %q", actual, expected)
	}
}

func FuzzOpen(f *testing.F) {
	files := listFiles(f, writeSampleLog(f))
	f.Add(files[testDirectory+"/0000000000000001.wal"], files[testDirectory+"/0000000000000002.wal"])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll(testDirectory, 0o700))
		for position, data := range [][]byte{first, second} {
			path := fmt.Sprintf("%s/%016x.wal", testDirectory, position+1)
			require.NoError(t, platform.WriteFileAtomically(fs, path, data))
			require.NoError(t, AuditFile(fs, path, func([]byte) {}))
		}
		if _, content, err := Open(newEnv(fs), testDirectory, Options{}); err == nil {
			if _, again := openLog(t, fs); !reflect.DeepEqual(newModel(again), newModel(content)) {
				t.Fatalf("second Open returned %v, expected %v", newModel(again), newModel(content))
			}
		}
	})
}

// BenchmarkAppend measures one batch on the real disk, with a compaction every 16 MiB.
func BenchmarkAppend(b *testing.B) {
	for _, shape := range []struct{ entryCount, entryBytes int }{{1, 1 << 10}, {100, 1 << 10}, {1, 20 << 10}, {10, 20 << 10}, {1, 500 << 10}} {
		b.Run(fmt.Sprintf("%dx%dKiB", shape.entryCount, shape.entryBytes>>10), func(b *testing.B) {
			log, _, err := Open(platform.NewSystemEnv(), b.TempDir(), Options{})
			require.NoError(b, err)
			defer log.Close()
			entries := make([]*raftpb.Entry, shape.entryCount)
			for position := range entries {
				entries[position] = newEntry(0, 1, strings.Repeat("D", shape.entryBytes))
			}
			b.SetBytes(int64(shape.entryCount * shape.entryBytes))
			b.ReportAllocs()
			for index := uint64(0); b.Loop(); {
				for _, entry := range entries {
					index++
					*entry.Index = index
				}
				require.NoError(b, log.Append(b.Context(), State{Term: 1}, entries))
				if log.length > 16<<20 {
					require.NoError(b, compactAndRemove(b.Context(), log, newSnapshot(index), nil))
				}
			}
		})
	}
}

func TestLossOfTheSyncedEndIsCorruption(t *testing.T) {
	const lastPath = testDirectory + "/0000000000000002.wal"
	for name, damage := range map[string]func(vfs.FS) error{
		"directory": func(fs vfs.FS) error { return fs.RemoveAll(testDirectory) },
		"last file": func(fs vfs.FS) error { return fs.Remove(lastPath) },
		"last batch": func(fs vfs.FS) error {
			return platform.WriteFileAtomically(fs, lastPath, bytes.Replace(listFiles(t, fs)[lastPath], []byte("third"), []byte("THIRD"), 1))
		},
	} {
		fs := vfs.NewMem()
		options := Options{IsBoundary: isBoundary}
		options.OnDurable = func(position uint64) { options.MinPosition = position }
		log, _, err := Open(newEnv(fs), testDirectory, options)
		require.NoError(t, err)
		for index, data := range []string{"B-first", "D-second", "D-third"} {
			require.NoError(t, log.Append(t.Context(), State{Term: 1}, []*raftpb.Entry{newEntry(uint64(index+1), 1, data)}))
		}
		require.NoError(t, log.Close())
		log, _, err = Open(newEnv(fs), testDirectory, options)
		require.NoError(t, err)
		require.NoError(t, errors.Join(log.Close(), damage(fs)))
		if _, _, err := Open(newEnv(fs), testDirectory, options); !errors.Is(err, ErrCorrupt) {
			t.Errorf("the loss of the %s gave %v, expected ErrCorrupt", name, err)
		}
	}
}
