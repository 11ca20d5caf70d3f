package tombstone

import (
	"context"
	"encoding/binary"
	"errors"
	"go/build"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	testDirectory  = "/data/tombstones"
	testFlushCount = 32
)

func makeDigest(number uint64) record.SubjectDigest {
	var input [8]byte
	binary.LittleEndian.PutUint64(input[:], number)
	return xxh3.Hash128(input[:]).Bytes()
}

// makeDelta returns one erasure for each sequence in (after, through], of the subject with that number.
func makeDelta(after, through logpos.Sequence) Delta {
	delta := Delta{After: after, Through: through}
	for sequence := after + 1; sequence <= through; sequence++ {
		delta.Tombstones = append(delta.Tombstones, Tombstone{Sequence: sequence, Digest: makeDigest(uint64(sequence))})
	}
	return delta
}

func newTestEnv(fs vfs.FS) platform.Env {
	env := platform.NewSystemEnv()
	env.FS = fs
	return env
}

func openTestSet(t testing.TB, env platform.Env) *Set {
	t.Helper()
	set, err := OpenWithOptions(env, testDirectory, [32]byte{1}, Options{FlushCount: testFlushCount})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	return set
}

// checkView compares view with the prefix of ledger that it claims to hold.
func checkView(t *testing.T, view *View, ledger Delta, random *rand.Rand) {
	t.Helper()
	visible := ledger.slice(0, view.Stamp().Sequence)
	earliest := map[record.SubjectDigest]logpos.Sequence{}
	for _, tombstone := range slices.Backward(visible.Tombstones) {
		earliest[tombstone.Digest] = tombstone.Sequence
	}
	var rows []record.Row
	for _, tombstone := range ledger.Tombstones {
		rows = append(rows, record.Row{Subjects: []record.SubjectDigest{makeDigest(random.Uint64()), tombstone.Digest}})
	}
	sequences, _, err := view.FindErasures(nil, rows)
	require.NoError(t, err)
	for index, tombstone := range ledger.Tombstones {
		if expected := earliest[tombstone.Digest]; sequences[index] != expected {
			t.Fatalf("view %d: tombstone %d has sequence %d, expected %d", visible.Through, index, sequences[index], expected)
		}
	}
	after := random.Uint64N(uint64(visible.Through + 1))
	expected := visible.slice(logpos.Sequence(after), visible.Through).Tombstones
	var actual []record.SubjectDigest
	require.NoError(t, view.ForEachAfter(logpos.Sequence(after), func(digest record.SubjectDigest) { actual = append(actual, digest) }))
	if !slices.EqualFunc(actual, expected, func(digest record.SubjectDigest, tombstone Tombstone) bool { return digest == tombstone.Digest }) {
		t.Fatalf("view %d: ForEachAfter(%d) visited %d digests that differ from the expected %d", visible.Through, after, len(actual), len(expected))
	}
	if count := view.CountAfter(logpos.Sequence(after)); count < len(expected) {
		t.Fatalf("view %d: CountAfter(%d) = %d, expected at least %d", visible.Through, after, count, len(expected))
	}
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		ledger := Delta{Through: 1500}
		for sequence := logpos.Sequence(1); sequence <= ledger.Through; sequence++ {
			for range random.IntN(4) {
				ledger.Tombstones = append(ledger.Tombstones, Tombstone{Sequence: sequence, Digest: makeDigest(random.Uint64N(2000))})
			}
		}
		fs := vfs.NewCrashableMem()
		var isDiskFull atomic.Bool
		var writeCount atomic.Int64
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate
			if isWrite && isDiskFull.Load() && writeCount.Add(1)%3 != 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		set := openTestSet(t, newTestEnv(errorfs.Wrap(fs, injector)))
		oldView := set.View()
		for head := logpos.Sequence(0); head < ledger.Through; head = set.View().Stamp().Sequence {
			isDiskFull.Store(random.IntN(5) == 0)
			delta := ledger.slice(head-min(head, logpos.Sequence(random.Uint64N(5))), min(ledger.Through, head+1+logpos.Sequence(random.Uint64N(40))))
			if err := set.Apply(delta); err == nil {
				head = delta.Through
			} else if !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			switch random.IntN(8) {
			case 0:
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				set = openTestSet(t, newTestEnv(errorfs.Wrap(fs, injector)))
				checkView(t, set.View(), ledger, random)
			case 1:
				checkView(t, oldView, ledger, random)
				oldView = set.View()
			}
			if actual := set.View().Stamp().Sequence; actual != head {
				t.Fatalf("seed %d: sequence = %d, expected %d", seed, actual, head)
			}
			after, maxCount := random.Uint64N(uint64(head+1)), random.IntN(200)
			actual, err := set.ReadDelta(logpos.Sequence(after), maxCount)
			require.NoError(t, err)
			if expected := ledger.slice(logpos.Sequence(after), head).limit(maxCount); actual.Through != expected.Through || !slices.Equal(actual.Tombstones, expected.Tombstones) {
				t.Fatalf("seed %d: ReadDelta(%d, %d) ends at %d, expected %d", seed, after, maxCount, actual.Through, expected.Through)
			}
		}
		checkView(t, set.View(), ledger, random)
	}
}

func TestViewMissesNothingDuringGrowthAndMerges(t *testing.T) {
	set, err := OpenWithOptions(newTestEnv(vfs.NewMem()), testDirectory, [32]byte{}, Options{FlushCount: 1000})
	require.NoError(t, err)
	defer set.Close()
	const lastSequence = 120_000
	var readers sync.WaitGroup
	for seed := range uint64(2) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for view := set.View(); view.Stamp().Sequence < lastSequence; view = set.View() {
				head := view.Stamp().Sequence
				for _, number := range []logpos.Sequence{head, head + 1, logpos.Sequence(1 + random.Uint64N(lastSequence))} {
					if _, found, err := view.Lookup(makeDigest(uint64(number))); err != nil || found != (number >= 1 && number <= head) {
						t.Errorf("view %d: Lookup(%d) = %t, %v", head, number, found, err)
						return
					}
				}
			}
		})
	}
	for after := logpos.Sequence(0); after < lastSequence; after += 400 {
		require.NoError(t, set.Apply(makeDelta(after, after+400)))
	}
	readers.Wait()
	checkView(t, set.View(), makeDelta(0, lastSequence), rand.New(rand.NewPCG(1, 0)))
}

func TestMaintenanceBoundsRunsAndFalsePositives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := openTestSet(t, newTestEnv(vfs.NewMem()))
		for after := logpos.Sequence(0); after < 100_000; after += 1000 {
			require.NoError(t, set.Apply(makeDelta(after, after+1000)))
			synctest.Wait()
		}
		if runCount := len(set.index.listRuns()); runCount > 12 {
			t.Errorf("run count = %d, expected at most 12", runCount)
		}
		passedCount := 0
		for number := range uint64(100_000) {
			if digest := makeDigest(1<<40 + number); set.index.filter.Load().mayContain(&digest) {
				passedCount++
			}
		}
		if passedCount > 150 {
			t.Errorf("false positive count = %d of 100000, expected at most 150", passedCount)
		}
	})
}

func flipByte(t *testing.T, fs vfs.FS, suffix string, offset int64) {
	t.Helper()
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	file, err := fs.OpenReadWrite(fs.PathJoin(testDirectory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestCorruptionIsNeverAMiss(t *testing.T) {
	env := newTestEnv(vfs.NewMem())
	var failure error
	env.Fail = func(err error) { failure = err }
	ledger, random := makeDelta(0, 80), rand.New(rand.NewPCG(1, 0))
	set := openTestSet(t, env)
	require.NoError(t, set.Apply(ledger.slice(0, 10)))
	require.NoError(t, set.Apply(ledger.slice(10, 80)))
	flipByte(t, env.FS, ".run", 100)
	if _, _, err := set.View().Lookup(makeDigest(5)); err == nil || failure == nil {
		t.Fatalf("Lookup in a corrupt run: error %v, node failure %v, expected both", err, failure)
	}
	require.NoError(t, set.Close())

	set = openTestSet(t, env)
	checkView(t, set.View(), ledger, random)
	require.NoError(t, set.Close())

	flipByte(t, env.FS, journalName, 400)
	set = openTestSet(t, env)
	if sequence := set.View().Stamp().Sequence; sequence != 10 {
		t.Fatalf("sequence after damage to the second frame = %d, expected 10", sequence)
	}
	require.NoError(t, set.Apply(ledger))
	checkView(t, set.View(), ledger, random)
}

func TestRuleChangeAppliesFromItsSequence(t *testing.T) {
	env := newTestEnv(vfs.NewMem())
	set := openTestSet(t, env)
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}})
	require.NoError(t, err)
	oldView := set.View()
	require.NoError(t, set.Apply(Delta{Through: 2, RuleChanges: []RuleChange{{Sequence: 1, Rules: rules}}}))
	if _, ok := oldView.Matcher().ResolveKey("driver.id"); ok {
		t.Error("an earlier view has the new key")
	}
	require.NoError(t, set.Close())
	view := openTestSet(t, env).View()
	if _, ok := view.Matcher().ResolveKey("driver.id"); !ok || view.Stamp().Rules != 1 {
		t.Errorf("after a restart: key resolved = %t, stamp = %+v, expected true and rules 1", ok, view.Stamp())
	}
	stored, err := ReadRules(env.FS, testDirectory)
	if err != nil || len(stored.Keys) != len(rules.Keys) {
		t.Errorf("ReadRules = %d keys, %v, expected %d keys", len(stored.Keys), err, len(rules.Keys))
	}
}

func TestWaitForRequestsItsSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := openTestSet(t, newTestEnv(vfs.NewMem()))
		if err := set.Apply(makeDelta(1, 2)); !status.Is(err, status.OutOfRange) {
			t.Fatalf("Apply after a gap = %v, expected out_of_range", err)
		}
		requested := set.RequestChanged()
		go func() {
			<-requested
			_ = set.Apply(makeDelta(0, set.RequestedSequence()))
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if view, err := set.WaitFor(ctx, 3); err != nil || view.Stamp().Sequence != 3 {
			t.Fatalf("WaitFor(3) failed: %v", err)
		}
		if _, err := set.WaitFor(ctx, 4); !status.Is(err, status.Unavailable) || set.RequestedSequence() != 0 {
			t.Fatalf("WaitFor(4) = %v with request %d, expected unavailable and no request", err, set.RequestedSequence())
		}
	})
}

// The tombstone check makes no RPC (I3): the package cannot reach the transport,
// and every other test runs here with an Env whose Network is never used.
func TestCheckMakesNoRemoteCall(t *testing.T) {
	const prefix = "github.com/torvik/tombline/internal/"
	allowed := []string{
		"base/platform", "base/status", "base/watermark", "base/codec", "base/layout", "base/logpos", "base/cluster", "base/diskspace", "base/settings", "base/version", "base/buildinfo",
		"base/phasetrace", "base/regexsize", "records/record", "records/subject", "records/wire", "records/link", "records/otlp",
	}
	for _, name := range append([]string{"stores/tombstone"}, allowed...) {
		info, err := build.ImportDir("../../"+name, 0)
		require.NoError(t, err)
		for _, path := range info.Imports {
			if imported, ok := strings.CutPrefix(path, prefix); ok && !slices.Contains(allowed, imported) {
				t.Errorf("package %s imports %s", name, path)
			}
		}
	}
	env := newTestEnv(vfs.NewMem())
	env.Network = nil
	set := openTestSet(t, env)
	require.NoError(t, set.Apply(makeDelta(0, 100)))
	checkView(t, set.View(), makeDelta(0, 200), rand.New(rand.NewPCG(1, 0)))
}

func FuzzDelta(f *testing.F) {
	seed := makeDelta(4, 7)
	seed.RuleChanges = []RuleChange{{Sequence: 5, Rules: subject.DefaultRules()}}
	encoded, err := seed.AppendBinary(nil)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Delta
		if first.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := first.AppendBinary(nil)
		require.NoError(t, err)
		require.NoError(t, second.UnmarshalBinary(encoded))
		if first.Through != second.Through || !reflect.DeepEqual(first.Tombstones, second.Tombstones) {
			t.Fatal("the delta changed in a round trip")
		}
	})
}

func FuzzOpen(f *testing.F) {
	frame, err := appendFrame(nil, makeDelta(0, 3))
	require.NoError(f, err)
	f.Add(frame, []byte{1})
	f.Fuzz(func(t *testing.T, journal, runContent []byte) {
		env := newTestEnv(vfs.NewMem())
		require.NoError(t, platform.CreateDirectory(env.FS, testDirectory))
		require.NoError(t, platform.WriteFileAtomically(env.FS, testDirectory+"/"+journalName, journal))
		require.NoError(t, platform.WriteFileAtomically(env.FS, newRun(env.FS, testDirectory, 0, 3).path, runContent))
		set := openTestSet(t, env)
		delta, err := set.ReadDelta(0, len(journal))
		require.NoError(t, err)
		checkView(t, set.View(), delta, rand.New(rand.NewPCG(1, 0)))
	})
}
