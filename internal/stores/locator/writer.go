package locator

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

// stepBucketCount buckets are written at a time. Their entries fit the CPU cache.
const stepBucketCount = 64

// fillPercents is the mean use of a bucket. The entries of one subject share a bucket, so their count varies more.
var fillPercents = [KindCount]int64{Subjects: 70, Traces: 90, Links: 90}

// Writer writes a run in steps, and keeps no entry between two of them. So an entry that is
// removed from its source and from Run between two steps is in neither the file nor memory.
type Writer struct {
	// Run has the buckets that are written so far.
	Run *Run

	sources []Source
	// template has the fields that all blocks share.
	template   blockHeader
	blockCount uint32
	sorter     entrySorter
	entries    []Entry
	blocks     []byte
}

// NewWriter starts a run in file, which Run owns, for about entryCount entries of sources.
// memberIDs has from 1 to MaxMemberCount elements.
func NewWriter(file vfs.File, kind Kind, rules logpos.Sequence, memberIDs []uint64, entryCount int64, sources []Source) *Writer {
	h := header{Magic: [4]byte([]byte(headerMagic)), Version: formatVersion, Kind: kind, MemberCount: uint32(len(memberIDs)), BucketCount: 1, Rules: rules}
	template := blockHeader{kind: kind, memberBits: uint8(bits.Len(uint(len(memberIDs) - 1)))}
	// More buckets need fewer bits for each entry.
	for ; ; h.BucketCount += h.BucketCount/64 + 1 {
		template.offsetBits = uint8(bits.Len64(h.getBucketWidth()))
		if int64(h.BucketCount)*int64(template.getCapacity())*fillPercents[kind]/100 >= entryCount {
			break
		}
	}
	members := make([]Member, len(memberIDs))
	for index, id := range memberIDs {
		members[index].ID = id
	}
	return &Writer{Run: newRun(file, h, members), sources: sources, template: template, blockCount: h.BucketCount}
}

// IsDone reports whether every bucket is written.
func (w *Writer) IsDone() bool { return w.Run.readableCount == w.Run.BucketCount }

// WriteStep writes the next buckets. After an error, the run must be discarded.
func (w *Writer) WriteStep() (err error) {
	r, width := w.Run, w.Run.getBucketWidth()
	first, end := r.readableCount, min(r.readableCount+stepBucketCount, r.BucketCount)
	var entries []Entry
	if firstKey, endKey := uint64(first)*width, min(uint64(end)*width, r.Kind.getKeyLimit()); firstKey < endKey {
		w.entries = w.entries[:0]
		for _, source := range w.sources {
			if w.entries, err = source(w.entries, firstKey, endKey); err != nil {
				return err
			}
		}
		entries = w.sorter.sortDistinct(w.entries, firstKey, endKey)
	}
	for _, entry := range entries {
		r.Members[entry.Member()].EntryCount++
	}
	w.blocks = slices.Grow(w.blocks[:0], int(end-first)*blockBytes)[:int(end-first)*blockBytes]
	for bucket := first; bucket < end; bucket++ {
		h := w.template
		h.number, h.firstKey = bucket, uint64(bucket)*width
		if err := w.encodeBucket(w.blocks[int(bucket-first)*blockBytes:], h, sliceRange(entries, h.firstKey, h.firstKey+width)); err != nil {
			return err
		}
	}
	if err := r.writeBlocks(w.blocks, first); err != nil {
		return err
	}
	r.readableCount = end
	// Writeback in small parts keeps the sync of a removal short.
	if end%(16*stepBucketCount) == 0 {
		_, err = r.file.SyncTo(r.firstOffset + int64(end)*blockBytes)
	}
	return err
}

// encodeBucket encodes the first of entries into block, and writes the others to overflow blocks at the end of the file.
func (w *Writer) encodeBucket(block []byte, h blockHeader, entries []Entry) error {
	count := min(len(entries), h.getCapacity())
	if count < len(entries) {
		overflow, overflowBlock := h, make([]byte, blockBytes)
		overflow.number, h.next, w.blockCount = w.blockCount, w.blockCount, w.blockCount+1
		if err := w.encodeBucket(overflowBlock, overflow, entries[count:]); err != nil {
			return err
		}
		if err := w.Run.writeBlocks(overflowBlock, overflow.number); err != nil {
			return err
		}
	}
	h.encodeBlock(block, entries[:count])
	return nil
}

// Finish writes the header after the last step, and makes the file durable.
func (w *Writer) Finish() error {
	// Append fails only for a type without a fixed size.
	data, _ := binary.Append(nil, littleEndian, &w.Run.header)
	data, _ = binary.Append(data, littleEndian, w.Run.Members)
	return w.Run.withLock(1, func() error {
		if _, err := w.Run.file.WriteAt(codec.AppendChecksum(data, 0), 0); err != nil {
			return err
		}
		return w.Run.file.SyncData()
	})
}

// GetSizeBytes returns the size of r without its overflow blocks.
func (r *Run) GetSizeBytes() int64 { return r.firstOffset + int64(r.BucketCount)*blockBytes }
