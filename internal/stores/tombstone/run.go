package tombstone

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	runVersion       = 1
	runNameFormat    = "%016x-%016x.run"
	blockBytes       = 2048
	blockHeaderBytes = 8
	entryBytes       = digestBytes + 8
	entriesPerBlock  = (blockBytes - blockHeaderBytes) / entryBytes
	runBufferBytes   = 128 << 10
	lastBlockFlag    = 1
)

var blockPool = sync.Pool{New: func() any { return new(block) }}

// block is a page of a run: checksum, version, flags, entry count, entries.
type block [blockBytes]byte

func (b *block) entryCount() int { return int(binary.LittleEndian.Uint16(b[6:])) }

func (b *block) getEntry(index int) Tombstone {
	entry := b[blockHeaderBytes+index*entryBytes:]
	return Tombstone{Digest: record.SubjectDigest(entry), Sequence: binary.LittleEndian.Uint64(entry[digestBytes:])}
}

// computeChecksum is seeded with blockIndex, which detects a misplaced block.
func (b *block) computeChecksum(blockIndex int) uint32 {
	return codec.ComputeSeededChecksum(uint32(blockIndex), b[4:])
}

func (b *block) verify(blockIndex int) error {
	if b.computeChecksum(blockIndex) != binary.LittleEndian.Uint32(b[:]) || b[4] != runVersion || b.entryCount() > entriesPerBlock {
		return errCorrupt
	}
	return nil
}

func compareDigests(a, b *record.SubjectDigest) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[8:], b[8:])
}

// run is an immutable file with the earliest sequence of each digest of the
// ledger entries in (after, through], sorted by digest.
type run struct {
	after, through uint64
	path           string
	file           vfs.File
	entryCount     int
	// firstDigests holds the first digest of each block.
	firstDigests   []record.SubjectDigest
	referenceCount atomic.Int32
}

func newRun(fs vfs.FS, directory string, after, through uint64) *run {
	r := &run{after: after, through: through, path: fs.PathJoin(directory, fmt.Sprintf(runNameFormat, after, through))}
	r.referenceCount.Store(1)
	return r
}

func (r *run) release() {
	if r.referenceCount.Add(-1) == 0 {
		_ = r.file.Close() // The file is read-only.
	}
}

func (r *run) indexEntry(digest record.SubjectDigest) {
	if r.entryCount%entriesPerBlock == 0 {
		r.firstDigests = append(r.firstDigests, digest)
	}
	r.entryCount++
}

// load opens and verifies the file of r, and adds its digests to target.
func (r *run) load(fs vfs.FS, target *filter) (err error) {
	if r.file, err = fs.Open(r.path); err != nil {
		return err
	}
	input := r.newIterator()
	for input.next() {
		r.indexEntry(input.entry.Digest)
		target.add(&input.entry.Digest)
	}
	if input.err != nil {
		r.release()
	}
	return input.err
}

// write durably creates the file of r from entries, which are sorted and distinct.
func (r *run) write(fs vfs.FS, entries iter.Seq2[Tombstone, error]) error {
	temporaryPath := r.path + platform.TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s: %w", temporaryPath, err)
	}
	if err = r.writeBlocks(file, entries); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, r.path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // Open removes it otherwise.
		return fmt.Errorf("write %s: %w", r.path, err)
	}
	if err := platform.SyncDirectory(fs, fs.PathDir(r.path)); err != nil {
		return err
	}
	r.file, err = fs.Open(r.path)
	return err
}

func (r *run) writeBlocks(file io.Writer, entries iter.Seq2[Tombstone, error]) error {
	output := bufio.NewWriterSize(file, runBufferBytes)
	var current block
	blockIndex, entryCount := 0, 0
	writeBlock := func(flags byte) error {
		current[4], current[5] = runVersion, flags
		binary.LittleEndian.PutUint16(current[6:], uint16(entryCount))
		binary.LittleEndian.PutUint32(current[:], current.computeChecksum(blockIndex))
		_, err := output.Write(current[:])
		current, blockIndex, entryCount = block{}, blockIndex+1, 0
		return err
	}
	for entry, err := range entries {
		if err == nil && entryCount == entriesPerBlock {
			err = writeBlock(0)
		}
		if err != nil {
			return err
		}
		r.indexEntry(entry.Digest)
		target := current[blockHeaderBytes+entryCount*entryBytes:]
		copy(target, entry.Digest[:])
		binary.LittleEndian.PutUint64(target[digestBytes:], entry.Sequence)
		entryCount++
	}
	if err := writeBlock(lastBlockFlag); err != nil {
		return err
	}
	return output.Flush()
}

// lookup returns the sequence of digest, or 0. It reads at most one block.
func (r *run) lookup(digest record.SubjectDigest) (uint64, error) {
	blockIndex := sort.Search(len(r.firstDigests), func(index int) bool { return compareDigests(&r.firstDigests[index], &digest) > 0 }) - 1
	if blockIndex < 0 {
		return 0, nil
	}
	buffer := blockPool.Get().(*block)
	defer blockPool.Put(buffer)
	length, err := r.file.ReadAt(buffer[:], int64(blockIndex)*blockBytes)
	if length == blockBytes {
		err = buffer.verify(blockIndex)
	}
	if err != nil {
		return 0, fmt.Errorf("read block %d of %s: %w", blockIndex, r.path, err)
	}
	index, found := sort.Find(buffer.entryCount(), func(index int) int {
		entry := buffer.getEntry(index)
		return compareDigests(&digest, &entry.Digest)
	})
	if !found {
		return 0, nil
	}
	return buffer.getEntry(index).Sequence, nil
}

// runIterator reads a run in order. After next returns false, err tells whether the run was complete.
type runIterator struct {
	path                   string
	input                  io.Reader
	current                block
	blockIndex, entryIndex int
	entry                  Tombstone
	err                    error
}

func (r *run) newIterator() *runIterator {
	return &runIterator{path: r.path, input: bufio.NewReaderSize(io.NewSectionReader(r.file, 0, 1<<62), runBufferBytes)}
}

func (i *runIterator) next() bool {
	for i.entryIndex == i.current.entryCount() {
		if i.current[5] == lastBlockFlag {
			return false
		}
		_, err := io.ReadFull(i.input, i.current[:])
		if err == nil {
			err = i.current.verify(i.blockIndex)
		}
		if err != nil {
			i.err = fmt.Errorf("read block %d of %s: %w", i.blockIndex, i.path, err)
			return false
		}
		i.blockIndex, i.entryIndex = i.blockIndex+1, 0
	}
	i.entry = i.current.getEntry(i.entryIndex)
	i.entryIndex++
	return true
}
