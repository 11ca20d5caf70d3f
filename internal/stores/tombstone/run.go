package tombstone

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	runNameFormat   = "%016x-%016x.run"
	entryBytes      = digestBytes + 8
	entriesPerBlock = (blockBytes - blockHeaderBytes) / entryBytes
)

func decodeRunEntry(entry []byte) Tombstone {
	return Tombstone{Digest: record.SubjectDigest(entry), Sequence: logpos.Sequence(binary.LittleEndian.Uint64(entry[digestBytes:]))}
}

func (b *block) getEntry(index int) Tombstone {
	return decodeRunEntry(b[blockHeaderBytes+index*entryBytes:])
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
	after, through logpos.Sequence
	path           string
	file           vfs.File
	entryCount     int
	// firstDigests holds the first digest of each block.
	firstDigests   []record.SubjectDigest
	referenceCount atomic.Int32
}

func newRun(fs vfs.FS, directory string, after, through logpos.Sequence) *run {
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
func (r *run) write(fs vfs.FS, entries iter.Seq2[Tombstone, error]) (err error) {
	r.file, err = writeBlockFile(fs, r.path, entryBytes, func(writer *blockWriter) error {
		for entry, err := range entries {
			if err != nil {
				return err
			}
			r.indexEntry(entry.Digest)
			target := writer.addEntry()
			copy(target, entry.Digest[:])
			binary.LittleEndian.PutUint64(target[digestBytes:], uint64(entry.Sequence))
		}
		return nil
	})
	return err
}

// lookup returns the sequence of digest, or 0. It reads at most one block.
func (r *run) lookup(digest record.SubjectDigest) (logpos.Sequence, error) {
	blockIndex := sort.Search(len(r.firstDigests), func(index int) bool { return compareDigests(&r.firstDigests[index], &digest) > 0 }) - 1
	if blockIndex < 0 {
		return 0, nil
	}
	buffer := blockPool.Get().(*block)
	defer blockPool.Put(buffer)
	if err := buffer.readFrom(r.file, r.path, blockIndex, entryBytes); err != nil {
		return 0, err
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
	*blockReader
	entry Tombstone
}

func (r *run) newIterator() *runIterator {
	return &runIterator{blockReader: newBlockReader(r.file, r.path, entryBytes)}
}

func (i *runIterator) next() bool {
	entry := i.readEntry()
	if entry != nil {
		i.entry = decodeRunEntry(entry)
	}
	return entry != nil
}
