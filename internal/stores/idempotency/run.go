package idempotency

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

// A run is an immutable file of sorted index entries; docs/internals/format/idempotency.md has the layout.
const (
	runVersion = 1
	// hashBits gives a new ID a needless chunk read once in 256 lookups among 2^28 records.
	hashBits       = 36
	pageEntryCount = 1024
	// pageTrailerBytes is the least group, the entry count, two bit widths and a checksum.
	pageTrailerBytes = 8 + 2 + 1 + 1 + 4
	maxPageBytes     = pageEntryCount*(hashBits+maxBitWidth)/8 + 2 + pageTrailerBytes
	// maxBitWidth is what one unaligned word holds, and the width of the highest group.
	maxBitWidth = 64 - groupShift
	// runFooterBytes is a runSummary, the page count, the version and a checksum.
	runFooterBytes   = 4*8 + 8 + 4 + 4
	writeBufferBytes = 64 << 10
)

var errRunDamaged = errors.New("the index file is damaged")

// indexEntry states that group may hold a record whose ID has hash.
type indexEntry struct{ hash, group uint64 }

// hashID skips the slot. The other bytes of an ID are a keyed digest.
func hashID(id *[16]byte) uint64 { return binary.BigEndian.Uint64(id[2:]) >> (64 - hashBits) }

func compareEntries(a, b indexEntry) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return cmp.Compare(a.group, b.group)
}

// runSummary describes the entries of a run.
type runSummary struct {
	EntryCount, MinGroup, MaxGroup uint64
	// Covered is a log offset through which this run and the earlier ones index every record.
	Covered logpos.Offset
}

// pageLocation is an element of the directory of a run.
type pageLocation struct{ FirstHash, EndPosition uint64 }

type run struct {
	runSummary
	name  runName
	file  vfs.File
	pages []pageLocation
}

// appendBits appends the low width bits of each of count values.
func appendBits(dst []byte, count, width int, getValue func(index int) uint64) []byte {
	var pending uint64
	pendingBits := 0
	for index := range count {
		pending |= getValue(index) << pendingBits
		for pendingBits += width; pendingBits >= 8; pendingBits -= 8 {
			dst, pending = append(dst, byte(pending)), pending>>8
		}
	}
	if pendingBits > 0 {
		dst = append(dst, byte(pending))
	}
	return dst
}

// readBits returns a value of appendBits. Eight bytes must follow the values in data.
func readBits(data []byte, index, width int) uint64 {
	return binary.LittleEndian.Uint64(data[index*width/8:]) >> (index * width % 8) & (1<<width - 1)
}

// page is a verified page of a run.
type page struct {
	first                             indexEntry
	entryCount, hashWidth, groupWidth int
	hashes, groups                    []byte
}

func (p *page) getEntry(index int) indexEntry {
	return indexEntry{p.first.hash + readBits(p.hashes, index, p.hashWidth), p.first.group + readBits(p.groups, index, p.groupWidth)}
}

func appendPage(dst []byte, entries []indexEntry) []byte {
	start, firstHash, minGroup, maxGroup := len(dst), entries[0].hash, entries[0].group, entries[0].group
	for _, entry := range entries {
		minGroup, maxGroup = min(minGroup, entry.group), max(maxGroup, entry.group)
	}
	hashWidth, groupWidth := bits.Len64(entries[len(entries)-1].hash-firstHash), bits.Len64(maxGroup-minGroup)
	dst = appendBits(dst, len(entries), hashWidth, func(index int) uint64 { return entries[index].hash - firstHash })
	dst = appendBits(dst, len(entries), groupWidth, func(index int) uint64 { return entries[index].group - minGroup })
	dst = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(dst, minGroup), uint16(len(entries)))
	dst = append(dst, byte(hashWidth), byte(groupWidth))
	return binary.LittleEndian.AppendUint32(dst, codec.ComputeSeededChecksum(uint32(firstHash), dst[start:]))
}

// decodePage returns a page that aliases data.
func decodePage(data []byte, firstHash uint64) (page, error) {
	if len(data) < pageTrailerBytes {
		return page{}, errRunDamaged
	}
	trailer := data[len(data)-pageTrailerBytes:]
	p := page{
		first:      indexEntry{firstHash, binary.LittleEndian.Uint64(trailer)},
		entryCount: int(binary.LittleEndian.Uint16(trailer[8:])), hashWidth: int(trailer[10]), groupWidth: int(trailer[11]),
	}
	hashBytes := (p.entryCount*p.hashWidth + 7) / 8
	if codec.ComputeSeededChecksum(uint32(firstHash), data[:len(data)-4]) != binary.LittleEndian.Uint32(trailer[12:]) ||
		max(p.hashWidth, p.groupWidth) > maxBitWidth || hashBytes+(p.entryCount*p.groupWidth+7)/8+pageTrailerBytes != len(data) {
		return page{}, errRunDamaged
	}
	p.hashes, p.groups = data, data[hashBytes:]
	return p, nil
}

// readPage reads the page with pageIndex into buffer, which has maxPageBytes.
func (r *run) readPage(buffer []byte, pageIndex int) (page, error) {
	var start uint64
	if pageIndex > 0 {
		start = r.pages[pageIndex-1].EndPosition
	}
	length := r.pages[pageIndex].EndPosition - start
	if length > maxPageBytes {
		return page{}, errRunDamaged
	}
	if _, err := r.file.ReadAt(buffer[:length], int64(start)); err != nil {
		return page{}, err
	}
	return decodePage(buffer[:length], r.pages[pageIndex].FirstHash)
}

// appendGroups appends the groups of the entries with hash.
func (r *run) appendGroups(dst []uint64, hash uint64) ([]uint64, error) {
	buffer := bufferpool.Get(maxPageBytes)
	defer buffer.Release()
	// The entries of one hash can begin in the page before the one that starts with it.
	pageIndex := max(sort.Search(len(r.pages), func(index int) bool { return r.pages[index].FirstHash >= hash })-1, 0)
	for ; pageIndex < len(r.pages) && r.pages[pageIndex].FirstHash <= hash; pageIndex++ {
		p, err := r.readPage(buffer.Bytes, pageIndex)
		if err != nil {
			return nil, err
		}
		index := sort.Search(p.entryCount, func(index int) bool { return p.getEntry(index).hash >= hash })
		for ; index < p.entryCount && p.getEntry(index).hash == hash; index++ {
			dst = append(dst, p.getEntry(index).group)
		}
	}
	return dst, nil
}

// readDirectory sets the summary and the pages of r from r.file.
func (r *run) readDirectory() error {
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	footer := make([]byte, runFooterBytes)
	if _, err := r.file.ReadAt(footer, max(info.Size()-runFooterBytes, 0)); err != nil {
		return err
	}
	pageCount, version := binary.LittleEndian.Uint64(footer[32:]), binary.LittleEndian.Uint32(footer[40:])
	if version != runVersion || pageCount > uint64(info.Size()-runFooterBytes)/16 {
		return fmt.Errorf("%w: it has version %d and %d pages", errRunDamaged, version, pageCount)
	}
	data := make([]byte, 16*pageCount+runFooterBytes)
	if _, err := r.file.ReadAt(data, info.Size()-int64(len(data))); err != nil {
		return err
	}
	if codec.ComputeChecksum(data[:len(data)-4]) != binary.LittleEndian.Uint32(footer[44:]) {
		return errRunDamaged
	}
	r.pages = make([]pageLocation, pageCount)
	_, pagesError := binary.Decode(data, binary.LittleEndian, r.pages)
	_, err = binary.Decode(footer, binary.LittleEndian, &r.runSummary)
	return errors.Join(pagesError, err)
}

// mergeInput is the unread entries of a run, or of a slice if run is nil.
type mergeInput struct {
	run           *run
	nextPageIndex int
	entries       []indexEntry
	entryBuffer   []indexEntry
	pageBuffer    []byte
}

// refill leaves i.entries empty only at the end of the input.
func (i *mergeInput) refill() error {
	for len(i.entries) == 0 && i.run != nil && i.nextPageIndex < len(i.run.pages) {
		if i.pageBuffer == nil {
			i.pageBuffer = make([]byte, maxPageBytes)
		}
		p, err := i.run.readPage(i.pageBuffer, i.nextPageIndex)
		if err != nil {
			return &runError{i.run, err}
		}
		i.entryBuffer = i.entryBuffer[:0]
		for index := range p.entryCount {
			i.entryBuffer = append(i.entryBuffer, p.getEntry(index))
		}
		i.entries = i.entryBuffer
		i.nextPageIndex++
	}
	return nil
}

// runError is a failed read of run.
type runError struct {
	run *run
	err error
}

func (e *runError) Error() string { return fmt.Sprintf("read %s: %v", e.run.name, e.err) }

// writeRun writes the distinct entries of inputs whose group is at least minGroup.
// checkCanceled is called for each page.
func writeRun(destination io.Writer, inputs []*mergeInput, minGroup uint64, covered logpos.Offset, checkCanceled func() error) error {
	var (
		writer   = bufio.NewWriterSize(destination, writeBufferBytes)
		summary  = runSummary{MinGroup: math.MaxUint64, Covered: covered}
		pages    []pageLocation
		entries  []indexEntry
		data     []byte
		position uint64
	)
	writePage := func() error {
		data = appendPage(data[:0], entries)
		position += uint64(len(data))
		pages, entries = append(pages, pageLocation{entries[0].hash, position}), entries[:0]
		_, err := writer.Write(data)
		return errors.Join(err, checkCanceled())
	}
	for {
		var least *mergeInput
		for _, input := range inputs {
			if len(input.entries) == 0 {
				if err := input.refill(); err != nil {
					return err
				}
			}
			if len(input.entries) > 0 && (least == nil || compareEntries(input.entries[0], least.entries[0]) < 0) {
				least = input
			}
		}
		if least == nil {
			break
		}
		entry := least.entries[0]
		if least.entries = least.entries[1:]; entry.group < minGroup || len(entries) > 0 && entry == entries[len(entries)-1] {
			continue
		}
		if len(entries) == pageEntryCount {
			if err := writePage(); err != nil {
				return err
			}
		}
		entries = append(entries, entry)
		summary.EntryCount, summary.MinGroup, summary.MaxGroup = summary.EntryCount+1, min(summary.MinGroup, entry.group), max(summary.MaxGroup, entry.group)
	}
	if len(entries) > 0 {
		if err := writePage(); err != nil {
			return err
		}
	}
	data = data[:0]
	for _, field := range []any{pages, summary, uint64(len(pages)), uint32(runVersion)} {
		data, _ = binary.Append(data, binary.LittleEndian, field) // Each field has a fixed size.
	}
	_, err := writer.Write(codec.AppendChecksum(data, 0))
	return errors.Join(err, writer.Flush())
}
