package tombstone

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// readCountingFS counts the bytes that are read from the journal and the files of link entries.
type readCountingFS struct {
	vfs.FS
	readBytes *atomic.Int64
}

func (f readCountingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return readCountingFile{file, f.readBytes}, err
}

type readCountingFile struct {
	vfs.File
	readBytes *atomic.Int64
}

func (f readCountingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}

func TestLookupsAcrossManyEntriesReadNoWholeEntryAgain(t *testing.T) {
	// This cache has room for all indexes, and for few frames.
	if bytesPerLookup, entryBytes := measureLookupBytes(t, 4<<20); bytesPerLookup == 0 || bytesPerLookup > entryBytes/5 {
		t.Errorf("a lookup reads %d bytes, expected some, and at most a fifth of the %d of an entry", bytesPerLookup, entryBytes)
	}
}

func TestLookupsReadNoEntryWhoseFrameIsCached(t *testing.T) {
	if bytesPerLookup, _ := measureLookupBytes(t, maxEntryIndexCacheBytes); bytesPerLookup != 0 {
		t.Errorf("a lookup reads %d bytes, expected 0", bytesPerLookup)
	}
}

// measureLookupBytes returns what a lookup reads once each entry is indexed, and the size of an entry.
func measureLookupBytes(t *testing.T, cacheBytes int64) (bytesPerLookup, entryBytes int64) {
	const entryCount, entryLinkCount, lookupCount = 1100, 256, 4000
	readBytes, random := new(atomic.Int64), rand.New(rand.NewPCG(1, 1))
	set, err := Open(newTestEnv(readCountingFS{vfs.NewMem(), readBytes}), "tombstones", [32]byte{})
	require.NoError(t, err)
	defer set.Close()
	set.links.entryIndexes.maxBytes = cacheBytes
	ledger := makeLinkDelta(0, entryCount, entryLinkCount)
	require.NoError(t, set.Apply(ledger))
	requireLink := func(expected Link) {
		if found, err := set.View().FindLinks(expected.Trace); err != nil || !slices.Contains(found, expected) {
			t.Fatalf("FindLinks() = %+v, %v, expected %+v among them", found, err, expected)
		}
	}
	for links := range slices.Chunk(ledger.Links, entryLinkCount) {
		requireLink(links[len(links)-1])
	}
	runtime.GC()
	readBytes.Store(0)
	for range lookupCount {
		requireLink(ledger.Links[random.IntN(len(ledger.Links))])
	}
	return readBytes.Load() / lookupCount, int64(set.links.state.Load().entries[0].frameBytes)
}
