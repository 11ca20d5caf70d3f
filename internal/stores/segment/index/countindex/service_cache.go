package countindex

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// A query by service consults the count index of every run of the last hour. The Cache keeps
// the parts that it has decoded (journal/decisions/last-hour-queries.md).

const (
	serviceBlockGroupCount = ServiceBlockSize << statusBits
	// The time cells of a service are cached if it has at most maxCachedRowCount rows of a signal in a file.
	maxCachedRowCount = 4096
)

var errNotCached = errors.New("the cache lacks a part of the count index")

// BoundServiceRows returns at least the number of rows of f that pass s.ServiceNames and s.Status:
// math.MaxInt32 unless the Cache tells. It reads no file and needs no lock, because a patch adds no row.
func (s *Filter) BoundServiceRows(f *segment.File) (maxRowCount int) {
	header := f.Header()
	if len(s.ServiceNames) == 0 || s.Signal == record.Links || header.Counts.Services.Count == 0 || header.Counts.ServiceAttributePageCounts[s.Signal-1] > 0 {
		return math.MaxInt32
	}
	reader := acquireCountReader(f)
	defer reader.release()
	reader.usesOnlyCache = true
	for _, value := range listServiceValues(s.ServiceNames) {
		_, rowCount, err := reader.selectGroups(s, value)
		if err != nil || rowCount > math.MaxInt32 {
			return math.MaxInt32
		}
		maxRowCount += int(rowCount)
	}
	return maxRowCount
}

// selectGroups calls selectService, and returns the groups of value that pass filter and their countGroupRows.
func (r *countReader) selectGroups(filter *Filter, value []byte) (groups groupSet, rowCount uint64, err error) {
	if isFound, err := r.selectService(value); !isFound {
		return groups, 0, err
	}
	groups = filter.getStatusGroups()
	groups = groupSet{groups.mask | groupMask&^statusMask, groups.value | r.selectedService<<statusBits}
	rowCount, err = r.countGroupRows(filter.Signal, groups.value, groups.getEnd())
	return groups, rowCount, err
}

// serviceBlock is a decoded service block. It may have fewer than ServiceBlockSize values.
type serviceBlock struct {
	encoding.StringList
	// tags holds the computeServiceTag of each value.
	tags [ServiceBlockSize]byte
}

func computeServiceTag(value []byte) byte { return byte(xxh3.Hash(value)) }

func (b *serviceBlock) findValue(value []byte) (index int, isFound bool) {
	for tag := computeServiceTag(value); ; index++ {
		distance := bytes.IndexByte(b.tags[index:len(b.Spans)], tag)
		if index += distance; distance < 0 || bytes.Equal(b.Get(uint32(index)), value) {
			return index, distance >= 0
		}
	}
}

func (r *countReader) getServiceBlock(block uint32) (*serviceBlock, error) {
	f := r.file
	return segment.GetCached(&f.Cache.Services, segment.CacheKey{File: f, Slot: segment.GetSlot(segment.SlotServiceBlock, 0, block)}, func() (*serviceBlock, int, error) {
		if r.usesOnlyCache {
			return nil, 0, errNotCached
		}
		payload, _, err := f.ReadBlock(&r.BlockReader, f.Header().Counts.Services, frame.KindServices, block)
		if err != nil {
			return nil, 0, err
		}
		d, values := codec.Decoder{Data: payload}, &serviceBlock{StringList: encoding.StringList{Spans: make([]encoding.Span, 0, ServiceBlockSize)}}
		if r.Columns.ReadStrings(&d, &values.StringList, ServiceBlockSize); d.Failed {
			return nil, 0, frame.NewCorruptionError("invalid service block %d", block)
		}
		for index := range values.Spans {
			values.tags[index] = computeServiceTag(values.Get(uint32(index)))
		}
		return values, cap(values.Text) + 9*ServiceBlockSize, nil
	})
}

// countGroupRows returns the rows of signal in the groups [firstGroup, endGroup) of one
// service, or math.MaxUint64 if one of those has 65,535 or more.
func (r *countReader) countGroupRows(signal record.Signal, firstGroup, endGroup uint32) (rowCount uint64, _ error) {
	type blockTotals [serviceBlockGroupCount]uint16
	f, block := r.file, firstGroup/serviceBlockGroupCount
	totals, err := segment.GetCached(&f.Cache.Cells, segment.CacheKey{File: f, Slot: segment.GetSlot(segment.SlotTotals, signal, block)}, func() (*blockTotals, int, error) {
		if r.usesOnlyCache {
			return nil, 0, errNotCached
		}
		totals := new(blockTotals)
		return totals, 2 * len(totals), r.forEachTotals(signal, block*serviceBlockGroupCount, (block+1)*serviceBlockGroupCount, func(cells []celltable.Cell) bool {
			for _, cell := range cells {
				total := &totals[cell.Key%serviceBlockGroupCount]
				*total = uint16(min(uint64(*total)+uint64(cell.Count), math.MaxUint16))
			}
			return true
		})
	})
	for group := firstGroup; err == nil && group < endGroup; group++ {
		if totals[group%serviceBlockGroupCount] == math.MaxUint16 {
			return math.MaxUint64, nil
		}
		rowCount += uint64(totals[group%serviceBlockGroupCount])
	}
	return rowCount, err
}

// serviceCells is the time table of one service and signal.
type serviceCells struct {
	// keys holds the section key of each of the encoded cells. It is nil until they are loaded.
	keys  []uint64
	cells []byte
	// spentBlockCount is the work that loaded cells would have spared, in blocks of the time table.
	spentBlockCount atomic.Uint64
}

// getServiceCells returns the cells of r.selectedService, or nil if the caller should do blockCount blocks
// of work without them. It loads them once such work adds up to reading the whole time table.
func (r *countReader) getServiceCells(signal record.Signal, countBlocks func() (blockCount uint32, _ error)) (*serviceCells, error) {
	f, service := r.file, r.selectedService
	if service == noService || f.Header().IsVersion1 {
		return nil, nil
	}
	rowCount, err := r.countGroupRows(signal, service<<statusBits, (service+1)<<statusBits)
	if err != nil || rowCount > maxCachedRowCount {
		return nil, err
	} else if rowCount == 0 {
		return new(serviceCells), nil
	}
	key := segment.CacheKey{File: f, Slot: segment.GetSlot(segment.SlotServiceCells, signal, service)}
	cached := f.Cache.Cells.Add(key, new(serviceCells), segment.CacheEntryOverheadBytes).(*serviceCells)
	if cached.keys != nil {
		return cached, nil
	}
	table := &f.Header().Times.Tables[signal-1]
	if blockCount, err := countBlocks(); err != nil || cached.spentBlockCount.Add(uint64(blockCount)) < uint64(table.Blocks.Count) {
		return nil, err
	}
	loaded := &serviceCells{keys: make([]uint64, 0, rowCount), cells: make([]byte, 0, rowCount*timeCellBytes)}
	if err := r.forEachStoredSection(table, []keyRange{{0, segment.SecondLimit << zoneBits}}, func(second uint64, zone uint32, cells []byte) error {
		for range len(cells) / timeCellBytes {
			loaded.keys = append(loaded.keys, getSectionKey(table, second, zone))
		}
		loaded.cells = append(loaded.cells, cells...)
		return nil
	}); err != nil {
		return nil, err
	}
	f.Cache.Cells.Replace(key, loaded, int64(8*cap(loaded.keys)+cap(loaded.cells)+segment.CacheEntryOverheadBytes))
	return loaded, nil
}

// forEachSection visits the cells in the sorted ranges, one at a time.
func (c *serviceCells) forEachSection(table *segment.TimeTable, ranges []keyRange, visit sectionVisitor) error {
	for _, keys := range ranges {
		for index, _ := slices.BinarySearch(c.keys, keys.first); index < len(c.keys) && c.keys[index] < keys.end; index++ {
			second, zone := splitSectionKey(table, c.keys[index])
			if err := visit(second, zone, c.cells[index*timeCellBytes:][:timeCellBytes]); err != nil {
				return err
			}
		}
	}
	return nil
}
