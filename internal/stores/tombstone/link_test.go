package tombstone

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func makeTrace(number uint64) record.TraceDigest { return record.TraceDigest(makeDigest(number)) }

// makeLinkDelta returns a link entry for each sequence in (after, through], a minute
// apart, with linkCount consecutive traces. Its first trace is the last of its predecessor.
func makeLinkDelta(after, through logpos.Sequence, linkCount uint64) Delta {
	delta := Delta{After: after, Through: through}
	for sequence := after + 1; sequence <= through; sequence++ {
		for index := range linkCount {
			added := Link{
				Sequence: sequence, Erasure: 1, Owner: record.Owner{Digest: makeDigest(uint64(sequence)), Key: record.KeyID(index / 600)},
				SettledThrough: time.Duration(sequence) * time.Minute, CommittedRound: 90, Trace: makeTrace(uint64(sequence*logpos.Sequence(linkCount-1) + logpos.Sequence(index))), IsShared: index%7 == 0,
				Protection: link.Protection(index % 32), IsVetoed: index%7 == 3, OmitsEarlierRounds: index%5 == 2,
			}
			if index%50 == 1 {
				added.FirstRound, added.LastRound = 3, layout.Round(3+index)
			}
			delta.Links = append(delta.Links, added)
		}
	}
	return delta
}

// checkLinkView compares view with the prefix of ledger that it claims to hold.
func checkLinkView(t *testing.T, view *View, ledger Delta) {
	t.Helper()
	through := view.Stamp().Sequence
	expected := ledger.slice(min(view.ExpiredLinkSequence(), through), through).Links
	var listed []Link
	require.NoError(t, view.ForEachLinkAfter(0, func(found *Link) { listed = append(listed, *found) }))
	if !slices.Equal(listed, expected) || view.CountLinksAfter(0) != len(expected) || view.LastLinkSequence() != through {
		t.Fatalf("view %d lists %d link tombstones through sequence %d, expected %d", through, len(listed), view.LastLinkSequence(), len(expected))
	}
	expectedByTrace := map[record.TraceDigest][]Link{}
	for _, current := range expected {
		expectedByTrace[current.Trace] = append(expectedByTrace[current.Trace], current)
	}
	for _, current := range ledger.Links {
		colliding := current.Trace
		colliding[15]++
		for _, trace := range []record.TraceDigest{colliding, current.Trace} {
			if found, err := view.FindLinks(trace); err != nil || !slices.Equal(found, expectedByTrace[trace]) {
				t.Fatalf("view %d: FindLinks(%x) = %v, %v, expected %v", through, trace, found, err, expectedByTrace[trace])
			}
		}
	}
}

func countLinkFiles(t *testing.T, fs vfs.FS) int {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, linkFileSuffix) }))
}

func TestLinkTombstonesSurviveACrashAtEveryWrite(t *testing.T) {
	t.Run("merges between deltas", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { testCrashAtEveryLinkWrite(t, false) }) })
	t.Run("merges during deltas", func(t *testing.T) { synctest.Test(t, func(t *testing.T) { testCrashAtEveryLinkWrite(t, true) }) })
}

// With overlapsMerges, each write takes some time, so that those of Apply and of a merge alternate.
func testCrashAtEveryLinkWrite(t *testing.T, overlapsMerges bool) {
	ledger, random, fs := makeLinkDelta(0, 120, 4), rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	// crashLock serializes the writes of Apply and of a merge.
	crashLock := platform.NewSemaphore(1)
	var durableSequence logpos.Sequence
	var waitingWriteCount, overlapCount int
	set := openTestSet(t, newTestEnv(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		crashLock.AcquireUninterruptibly()
		defer crashLock.Release()
		if durableSequence == ledger.Through {
			return nil
		}
		if overlapsMerges {
			delay := time.Duration(1 + random.IntN(1000))
			overlapCount, waitingWriteCount = overlapCount+waitingWriteCount, waitingWriteCount+1
			crashLock.Release()
			time.Sleep(delay)
			crashLock.AcquireUninterruptibly()
			waitingWriteCount--
		}
		reopened := openTestSet(t, newTestEnv(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})))
		if sequence := reopened.View().Stamp().Sequence; sequence < durableSequence {
			t.Fatalf("the set ends at sequence %d after a crash, expected at least %d", sequence, durableSequence)
		}
		checkLinkView(t, reopened.View(), ledger)
		require.NoError(t, reopened.Apply(ledger))
		checkLinkView(t, reopened.View(), ledger)
		return reopened.Close()
	}))))
	for durableSequence < ledger.Through {
		crashLock.AcquireUninterruptibly()
		older, delta := set.View(), ledger.slice(durableSequence, min(durableSequence+1+logpos.Sequence(random.Uint64N(9)), ledger.Through))
		crashLock.Release()
		delta.LinksExpiredThrough = delta.After - min(delta.After, 50)
		require.NoError(t, set.Apply(delta))
		if !overlapsMerges {
			synctest.Wait()
		}
		crashLock.AcquireUninterruptibly()
		durableSequence = delta.Through
		crashLock.Release()
		checkLinkView(t, older, ledger)
		checkLinkView(t, set.View(), ledger)
	}
	time.Sleep(time.Second)
	if overlapsMerges && overlapCount < 10 {
		t.Errorf("%d writes began while another was in progress, expected at least 10", overlapCount)
	}
}

func TestExpiredLinkTombstonesLeaveDiskMemoryAndDeltas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env, ledger := newTestEnv(vfs.NewMem()), makeLinkDelta(0, 400, 50)
		set := openTestSet(t, env)
		measureTables := func() int {
			synctest.Wait()
			return measureLinkIndex(set)
		}
		for after := logpos.Sequence(0); after < 390; after += 10 {
			require.NoError(t, set.Apply(ledger.slice(after, after+10)))
			synctest.Wait()
		}
		if byteCount := measureTables(); byteCount > 7*390*50 {
			t.Fatalf("the tables take %d bytes, expected at most 7 for each link tombstone", byteCount)
		}
		checkLinkView(t, set.View(), ledger)
		if limited := set.View().LimitLinks(10, 149).Stamp().Sequence; limited != 12 {
			t.Fatalf("LimitLinks(10, 149) ends at sequence %d, expected 12", limited)
		}
		last := ledger.slice(390, 400)
		last.LinksExpiredThrough = 370
		require.NoError(t, set.Apply(last))
		// Each of the last three deltas has a run of 500 slots: 16 filter blocks and the first keys of 2 blocks.
		if fileCount, byteCount := countLinkFiles(t, env.FS), measureTables(); fileCount != 1 || byteCount != 3*(16*filterBlockBits/8+2*slotBytes) {
			t.Fatalf("%d files and %d index bytes remain, expected 1 and those of 3 runs", fileCount, byteCount)
		}
		if names := listLinkRunFiles(t, env.FS); len(names) != 3 || slices.Min(names) != fmt.Sprintf(linkRunNameFormat, 370, 380) {
			t.Fatalf("the runs %v remain, expected 3 after sequence 370", names)
		}

		follower := openTestSet(t, newTestEnv(vfs.NewMem()))
		for follower.View().Stamp().Sequence < 400 {
			delta, err := set.ReadDelta(follower.View().Stamp().Sequence, 120)
			if err != nil || len(delta.Links) != 100 || delta.LinksExpiredThrough != 370 {
				t.Fatalf("ReadDelta() has %d link tombstones after the expired sequence %d, %v, expected 100 after 370", len(delta.Links), delta.LinksExpiredThrough, err)
			}
			require.NoError(t, follower.Apply(delta))
		}
		checkLinkView(t, follower.View(), ledger)

		require.NoError(t, set.Apply(Delta{After: 400, Through: 401, LinksExpiredThrough: 400}))
		if fileCount, byteCount := countLinkFiles(t, env.FS), measureTables(); fileCount+byteCount+len(listLinkRunFiles(t, env.FS)) != 0 {
			t.Fatalf("%d files and %d table bytes remain, expected none", fileCount, byteCount)
		}
		require.NoError(t, set.Close())
		if view := openTestSet(t, env).View(); view.Stamp().Sequence != 401 || view.ExpiredLinkSequence() != 400 {
			t.Fatalf("the reopened set has the stamp %v and the expired sequence %d, expected 401 and 400", view.Stamp(), view.ExpiredLinkSequence())
		}
	})
}

func TestDamagedLinkFileIsNeverAMiss(t *testing.T) {
	env, ledger := newTestEnv(vfs.NewMem()), makeLinkDelta(0, 100, 4)
	var failure error
	env.Fail = func(err error) { failure = err }
	set := openTestSet(t, env)
	require.NoError(t, set.Apply(ledger.slice(0, 50)))
	require.NoError(t, set.Apply(ledger))
	flipByte(t, env.FS, "0"+linkFileSuffix, set.links.state.Load().entries[9].offset+20)
	if _, err := set.View().FindLinks(ledger.Links[9*4+1].Trace); err == nil || failure == nil {
		t.Fatalf("FindLinks in a damaged entry: error %v, node failure %v, expected both", err, failure)
	}
	for range 2 {
		require.NoError(t, set.Close())
		set = openTestSet(t, env)
		checkLinkView(t, set.View(), ledger)
		require.NoError(t, set.Apply(ledger))
		checkLinkView(t, set.View(), ledger)
		require.NoError(t, env.FS.Remove(set.links.state.Load().getLastEntry().file.path))
	}
}

func TestConcurrentLookupsMissNoLinkTombstone(t *testing.T) {
	const lastSequence, linkCount = 600, 100
	set := openTestSet(t, newTestEnv(vfs.NewMem()))
	var readers sync.WaitGroup
	for seed := range uint64(2) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for view := set.View(); view.Stamp().Sequence < lastSequence; view = set.View() {
				head := view.Stamp().Sequence
				for _, sequence := range []logpos.Sequence{max(head, 1), head + 1, logpos.Sequence(1 + random.Uint64N(lastSequence))} {
					found, err := view.FindLinks(makeTrace(uint64(sequence*(linkCount-1) + 1)))
					if err != nil || (len(found) == 1) != (sequence <= head) && sequence > view.ExpiredLinkSequence() {
						t.Errorf("view %d: FindLinks of sequence %d = %v, %v", head, sequence, found, err)
						return
					}
				}
			}
		})
	}
	for after := logpos.Sequence(0); after < lastSequence; after += 3 {
		delta := makeLinkDelta(after, after+3, linkCount)
		delta.LinksExpiredThrough = after / 2
		require.NoError(t, set.Apply(delta))
	}
	readers.Wait()
}

func FuzzDecodeLinkDelta(f *testing.F) {
	for _, delta := range []Delta{makeLinkDelta(5, 7, 3), makeLinkDelta(5, 7, 3).summarizeLinks()} {
		encoded, err := delta.AppendBinary(nil)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Delta
		if first.UnmarshalBinary(data) != nil {
			return
		}
		encoded, err := first.AppendBinary(nil)
		require.NoError(t, err)
		require.NoError(t, second.UnmarshalBinary(encoded))
		if !slices.Equal(first.Links, second.Links) || !slices.Equal(first.linkEntries, second.linkEntries) || first.LinksExpiredThrough != second.LinksExpiredThrough {
			t.Fatalf("decoded %+v, expected %+v", second, first)
		}
	})
}

// FuzzLinkFile frames two payloads with valid checksums, so that they reach the loader and the lookup table.
func FuzzLinkFile(f *testing.F) {
	first, second := makeLinkDelta(0, 1, 3), makeLinkDelta(1, 2, 60)
	firstFrame, err := appendFrame(nil, first)
	require.NoError(f, err)
	secondFrame, err := appendFrame(nil, second)
	require.NoError(f, err)
	f.Add(firstFrame[frameHeaderBytes:], secondFrame[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, firstPayload, secondPayload []byte) {
		env := newTestEnv(vfs.NewMem())
		set := openTestSet(t, env)
		require.NoError(t, set.Apply(makeLinkDelta(0, 2, 3)))
		require.NoError(t, set.Close())
		var content []byte
		for _, payload := range [][]byte{firstPayload, secondPayload} {
			content = binary.LittleEndian.AppendUint32(content, uint32(len(payload)))
			content = append(binary.LittleEndian.AppendUint32(content, codec.ComputeChecksum(payload)), payload...)
		}
		require.NoError(t, platform.WriteFileAtomically(env.FS, testDirectory+"/"+fmt.Sprintf(linkFileNameFormat, 0), content))
		reopened, err := OpenWithOptions(env, testDirectory, [32]byte{1}, Options{FlushCount: testFlushCount})
		if err != nil {
			return // An intact frame that cannot be decoded is refused.
		}
		defer reopened.Close()
		view := reopened.View()
		var links []Link
		require.NoError(t, view.ForEachLinkAfter(0, func(stored *Link) { links = append(links, *stored) }))
		for _, expected := range links {
			if found, err := view.FindLinks(expected.Trace); err != nil || !slices.Contains(found, expected) {
				t.Fatalf("FindLinks() = %+v, %v, expected %+v among them", found, err, expected)
			}
		}
	})
}

func FuzzEntryIndex(f *testing.F) {
	links := makeLinkDelta(0, 2, 60).Links
	// The bytes of a trace also occur as an owner, and as the trace of the last tombstone.
	links[3].Owner.Digest, links[119].Trace, links[119].LastRound = record.SubjectDigest(links[5].Trace), links[5].Trace, 1<<40
	f.Add(appendLinks(nil, links))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := appendFrame(nil, Delta{Through: 2, Links: links})
		require.NoError(t, err)
		rest, err := new(Delta).decodeUpToLinks(frame[frameHeaderBytes:])
		require.NoError(t, err)
		frame = append(frame[:len(frame)-len(rest.Data)], data...)
		binary.LittleEndian.PutUint32(frame[4:], codec.ComputeChecksum(frame[frameHeaderBytes:]))
		entry, reader := &linkEntry{file: newLinkFile("entry", vfs.NewMemFile(frame)), frameBytes: int32(len(frame))}, new(entryReader)
		index, err := reader.readIndex(entry)
		if err != nil {
			if bytes.Equal(data, appendLinks(nil, links)) {
				t.Fatal(err)
			}
			return
		}
		input := codec.Decoder{Data: data}
		decoded := readLinks(nil, &input)
		for _, selected := range decoded {
			expected := slices.DeleteFunc(slices.Clone(decoded), func(other Link) bool { return other.Trace != selected.Trace })
			if actual, err := reader.appendTraceLinks(nil, entry, index, selected.Trace); err != nil || !input.Failed && !slices.Equal(actual, expected) {
				t.Fatalf("appendTraceLinks() = %+v, expected %+v", actual, expected)
			}
		}
	})
}
