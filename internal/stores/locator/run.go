// Package locator implements runs: files that map subject fingerprints or trace hashes to the
// segments of one set that have them, with one read for each lookup. Package store decides
// which runs exist. docs/internals/format/locator.md describes the format.
//
// Invariants:
//   - A lookup returns every entry that was written and not removed, or an error.
//   - Remove overwrites in place, so the file keeps no trace of a removed entry.
package locator

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

// FileSuffix ends the name of a run.
const FileSuffix = ".loc"

// Kind is what the keys of a run are.
type Kind uint8

// The kinds.
const (
	// Subjects has the keys of segment.FingerprintSubject.
	Subjects Kind = iota
	// Traces has the keys of ConvertTraceHash.
	Traces
	// Links is Traces for link rows.
	Links
	KindCount
)

func (k Kind) String() string { return [...]string{"subjects", "traces", "links"}[k] }

const (
	subjectKeyBits = 40
	// traceKeyBits gives a node with 60 billion traces one false segment in 300 lookups.
	traceKeyBits = 44
	memberBits   = 12
	// MaxMemberCount is the most segments in one run.
	MaxMemberCount = 1 << memberBits
)

func (k Kind) getKeyLimit() uint64 {
	return [...]uint64{1 << subjectKeyBits, 1 << traceKeyBits, 1 << traceKeyBits}[k]
}

// ConvertTraceHash returns the key of a record.HashTrace.
func ConvertTraceHash(hash uint64) uint64 { return hash >> (64 - traceKeyBits) }

// Entry states that a member has a key. Entries sort by key, then by member.
type Entry uint64

// NewEntry returns the entry of key for the element of Run.Members with index member.
func NewEntry(key uint64, member int) Entry { return Entry(key<<memberBits | uint64(member)) }

// Key returns the key of e.
func (e Entry) Key() uint64 { return uint64(e) >> memberBits }

// Member returns the index of the member of e.
func (e Entry) Member() int { return int(e % MaxMemberCount) }

// Member is one segment of a run.
type Member struct {
	ID uint64
	// EntryCount is the number of its entries when the run was written.
	EntryCount int64
}

const (
	headerMagic   = "TLLO"
	formatVersion = 1
)

// header starts a file. The members and a checksum follow it, then zeros up to the first bucket.
type header struct {
	Magic                    [4]byte
	Version                  uint8
	Kind                     Kind
	MemberCount, BucketCount uint32
	// Rules is the version of the matching rules that the subjects of the members follow.
	Rules logpos.Sequence
}

func (h *header) getSizeBytes() int {
	return binary.Size(h) + int(h.MemberCount)*binary.Size(Member{}) + 4
}

// getBucketWidth returns the number of keys in each bucket.
func (h *header) getBucketWidth() uint64 { return (h.Kind.getKeyLimit()-1)/uint64(h.BucketCount) + 1 }

// ErrDamaged is the error of a read that finds a run damaged, or of an unknown version.
var ErrDamaged = errors.New("locator run is damaged")

const exclusiveWeight = 1 << 30

// Run is an open run. Find is safe for concurrent use; the other methods must not overlap each other.
type Run struct {
	header
	Members []Member

	file vfs.File
	// firstOffset locates block 0.
	firstOffset int64
	// readableCount buckets are written.
	readableCount uint32
	// lock is a read-write lock on the bytes of the file. It is a semaphore because it is held during I/O.
	lock     *semaphore.Weighted
	isClosed bool
}

func newRun(file vfs.File, h header, members []Member) *Run {
	firstOffset := int64(h.getSizeBytes()+blockBytes-1) / blockBytes * blockBytes
	return &Run{header: h, Members: members, file: file, firstOffset: firstOffset, lock: semaphore.NewWeighted(exclusiveWeight)}
}

// Open reads the header of file, and takes ownership of file if it succeeds.
func Open(file vfs.File) (*Run, error) {
	var h header
	err := binary.Read(io.NewSectionReader(file, 0, blockBytes), littleEndian, &h)
	if err != nil || string(h.Magic[:]) != headerMagic || h.Version != formatVersion || h.Kind >= KindCount || h.MemberCount > MaxMemberCount || h.BucketCount == 0 {
		return nil, errors.Join(ErrDamaged, err)
	}
	data := make([]byte, h.getSizeBytes())
	end := len(data) - 4
	if count, err := file.ReadAt(data, 0); count < len(data) || codec.ComputeChecksum(data[:end]) != littleEndian.Uint32(data[end:]) {
		return nil, errors.Join(ErrDamaged, err)
	}
	r := newRun(file, h, make([]Member, h.MemberCount))
	r.readableCount = h.BucketCount
	_, err = binary.Decode(data[binary.Size(h):], littleEndian, r.Members)
	return r, err
}

// Close waits for the lookups in progress and closes the file. Later lookups fail with os.ErrClosed.
func (r *Run) Close() error {
	err := r.withLock(exclusiveWeight, func() error {
		r.isClosed = true
		return r.file.Close()
	})
	if errors.Is(err, os.ErrClosed) {
		return nil
	}
	return err
}

func (r *Run) withLock(weight int64, use func() error) error {
	_ = r.lock.Acquire(context.Background(), weight) // Acquire fails only if its context ends.
	defer r.lock.Release(weight)
	if r.isClosed {
		return os.ErrClosed
	}
	return use()
}

func (r *Run) readBlocks(blocks []byte, first uint32) error {
	return r.withLock(1, func() error {
		if count, err := r.file.ReadAt(blocks, r.firstOffset+int64(first)*blockBytes); count < len(blocks) {
			return fmt.Errorf("%w: read block %d: %w", ErrDamaged, first, err)
		}
		return nil
	})
}

func (r *Run) writeBlocks(blocks []byte, first uint32) error {
	return r.withLock(exclusiveWeight, func() error {
		_, err := r.file.WriteAt(blocks, r.firstOffset+int64(first)*blockBytes)
		return err
	})
}

// bucketReader holds the buffers for reading buckets.
type bucketReader struct {
	blocks  []byte
	entries []Entry
}

// blockVisitor receives a block, whose entries it may modify until it returns.
type blockVisitor func(h blockHeader, entries []Entry) error

// forEachBlock visits the blocks of the buckets in [first, end), in key order.
func (b *bucketReader) forEachBlock(r *Run, first, end uint32, visit blockVisitor) error {
	b.blocks = slices.Grow(b.blocks[:0], int(end-first)*blockBytes)[:int(end-first)*blockBytes]
	err := r.readBlocks(b.blocks, first)
	for bucket := first; err == nil && bucket < end; bucket++ {
		block := b.blocks[int(bucket-first)*blockBytes:][:blockBytes]
		for number := bucket; err == nil; err = r.readBlocks(block, number) {
			entries, h, isIntact := decodeBlock(b.entries[:0], block)
			if !isIntact || h.number != number || h.next != 0 && h.next <= number {
				return fmt.Errorf("%w: block %d is invalid", ErrDamaged, number)
			}
			b.entries, number = entries, h.next
			if err = visit(h, entries); err != nil || number == 0 {
				break
			}
		}
	}
	return err
}

// prefetchBucketCount disk reads of one lookup can be in flight. Waiting for each takes three times the CPU time.
const prefetchBucketCount = 128

// forEachBlockOfKeys visits once each written block that can hold one of the sorted keys.
func (r *Run) forEachBlockOfKeys(keys []uint64, visit blockVisitor) error {
	var reader bucketReader
	var buckets []uint32
	for _, key := range keys {
		if bucket := key / r.getBucketWidth(); bucket < uint64(r.readableCount) {
			buckets = append(buckets, uint32(bucket))
		}
	}
	for batch := range slices.Chunk(slices.Compact(buckets), prefetchBucketCount) {
		for _, bucket := range batch[1:] {
			// The read reports any error.
			_ = r.withLock(1, func() error { return r.file.Prefetch(r.firstOffset+int64(bucket)*blockBytes, blockBytes) })
		}
		for _, bucket := range batch {
			if err := reader.forEachBlock(r, bucket, bucket+1, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// sliceRange returns those of the sorted entries with a key in [first, end).
func sliceRange(entries []Entry, first, end uint64) []Entry {
	low, _ := slices.BinarySearch(entries, NewEntry(first, 0))
	high, _ := slices.BinarySearch(entries, NewEntry(end, 0))
	return entries[low:max(low, high)]
}

// Find returns the sorted entries of the sorted keys.
func (r *Run) Find(keys []uint64) (found []Entry, err error) {
	err = r.forEachBlockOfKeys(keys, func(h blockHeader, entries []Entry) error {
		index, _ := slices.BinarySearch(keys, h.firstKey)
		for end := h.firstKey + r.getBucketWidth(); index < len(keys) && keys[index] < end; index++ {
			found = append(found, sliceRange(entries, keys[index], keys[index]+1)...)
		}
		return nil
	})
	slices.Sort(found)
	return slices.Compact(found), err
}

// Remove durably removes those of the sorted obsolete entries that r has, from up to concurrency
// goroutines. After an error or a crash, a block may be damaged.
func (r *Run) Remove(obsolete []Entry, concurrency int) error {
	// No two parts share a bucket.
	var parts [][]Entry
	for width := r.getBucketWidth(); len(obsolete) > 0; {
		count := min(prefetchBucketCount, len(obsolete))
		for count < len(obsolete) && obsolete[count].Key()/width == obsolete[count-1].Key()/width {
			count++
		}
		parts, obsolete = append(parts, obsolete[:count]), obsolete[count:]
	}
	hasWritten, errs := make([]bool, len(parts)), make([]error, len(parts))
	platform.RunConcurrently(len(parts), concurrency, func(index int) { hasWritten[index], errs[index] = r.removePart(parts[index]) })
	if err := cmp.Or(errs...); err != nil || !slices.Contains(hasWritten, true) {
		return err
	}
	return r.withLock(1, r.file.SyncData)
}

var changedBlocksPool = sync.Pool{New: func() any { return new([]byte) }}

// removePart is Remove without the sync. It takes the exclusive lock once, because that waits for every read in progress.
func (r *Run) removePart(obsolete []Entry) (hasWritten bool, err error) {
	keys := make([]uint64, len(obsolete))
	for index, entry := range obsolete {
		keys[index] = entry.Key()
	}
	blocks := changedBlocksPool.Get().(*[]byte)
	defer changedBlocksPool.Put(blocks)
	var numbers []uint32
	err = r.forEachBlockOfKeys(keys, func(h blockHeader, entries []Entry) error {
		retained := entries
		for _, entry := range sliceRange(obsolete, h.firstKey, h.firstKey+r.getBucketWidth()) {
			first, _ := slices.BinarySearch(retained, entry)
			end, _ := slices.BinarySearch(retained, entry+1)
			retained = slices.Delete(retained, first, end)
		}
		if start := len(numbers) * blockBytes; len(retained) < len(entries) {
			*blocks, numbers = slices.Grow((*blocks)[:start], blockBytes)[:start+blockBytes], append(numbers, h.number)
			h.encodeBlock((*blocks)[start:], retained)
		}
		return nil
	})
	if err != nil || len(numbers) == 0 {
		return false, err
	}
	return true, r.withLock(exclusiveWeight, func() (err error) {
		for index := 0; index < len(numbers) && err == nil; index++ {
			_, err = r.file.WriteAt((*blocks)[index*blockBytes:][:blockBytes], r.firstOffset+int64(numbers[index])*blockBytes)
		}
		return err
	})
}
