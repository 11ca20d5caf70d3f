package segment

import (
	"math"
	"runtime"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
)

// A search asks hundreds of runs how many rows of a service they have. A row bound table answers
// with two cache misses, where the service block and the totals take over ten (journal/last-hour-queries.md).
const (
	// A slot holds 16 bits of the hash of a service, and below them rowBoundBits for each status class.
	// 0 is a free slot. A class with saturatedRowBound can have any number of rows.
	rowBoundBits      = 4
	saturatedRowBound = 1<<rowBoundBits - 1
	rowBoundTagShift  = rowBoundBits << statusBits
	rowBoundSlotCount = 2 * serviceBlockSize
)

// rowBoundBlock is an open-addressing table of the services of one service block that have a row of one signal.
type rowBoundBlock [rowBoundSlotCount]uint32

// rowBoundTable has the rowBoundBlocks of one file and signal that are loaded. It is an
// entry of Cache.cells, and the File points to it while it is, so that a search takes no lock.
type rowBoundTable struct {
	blocks [maxServiceBlockCount]atomic.Pointer[rowBoundBlock]
	// reference is the element of File.rowBounds.
	reference *atomic.Pointer[rowBoundTable]
}

func (t *rowBoundTable) noteAdded() { t.reference.Store(t) }

func (t *rowBoundTable) noteRemoved() { t.reference.Store(nil) }

// hashRowBoundKey returns the first slot and the tag of a result of getServiceValue.
func hashRowBoundKey(value []byte, indexKey uint64) (position, tag uint32) {
	hash := xxh3.HashSeed(value, indexKey)
	return uint32(hash>>32) % rowBoundSlotCount, uint32(hash >> 48)
}

// loadRowBounds adds the service block with the number block to the rowBoundTable of signal, unless that has it.
func (r *countReader) loadRowBounds(signal record.Signal, block uint32) error {
	f := r.file
	key := cacheKey{f, getSlot(slotRowBounds, signal, 0)}
	table, err := getCached(&f.cache.cells, key, func() (*rowBoundTable, int, error) {
		return &rowBoundTable{reference: &f.rowBounds[signal-1]}, 8 * maxServiceBlockCount, nil
	})
	if err != nil || block >= maxServiceBlockCount || table.blocks[block].Load() != nil {
		return err
	}
	values, err := r.getServiceBlock(block)
	if err != nil {
		return err
	}
	totals, err := r.getBlockTotals(signal, block)
	if err != nil {
		return err
	}
	slots := new(rowBoundBlock)
	for service := range values.spans {
		var bounds uint32
		for class, rowCount := range totals[service<<statusBits:][:1<<statusBits] {
			bounds |= uint32(min(rowCount, saturatedRowBound)) << (class * rowBoundBits)
		}
		if bounds == 0 {
			continue
		}
		position, tag := hashRowBoundKey(values.get(uint32(service)), f.indexKey)
		for slots[position] != 0 {
			position = (position + 1) % rowBoundSlotCount
		}
		slots[position] = tag<<rowBoundTagShift | bounds
	}
	if table.blocks[block].CompareAndSwap(nil, slots) {
		f.cache.cells.grow(key, table, 4*rowBoundSlotCount)
	}
	return nil
}

// ServiceProbe bounds the rows of one Selection in many files.
type ServiceProbe struct {
	selection *Selection
	values    [][]byte
	groups    groupSet
}

// NewServiceProbe returns the probe for the ServiceNames and the Status of s.
func (s *Selection) NewServiceProbe() ServiceProbe {
	return ServiceProbe{s, listServiceValues(s.ServiceNames), s.getStatusGroups()}
}

// PrefetchBounds loads what BoundRows reads of files into the CPU cache, in loops whose misses overlap. The files share their index key.
func (p ServiceProbe) PrefetchBounds(files []*File) {
	if len(p.values) == 0 || len(files) < 2 || p.selection.Signal == record.Links {
		return
	}
	signal, hash := p.selection.Signal, uint32(xxh3.HashSeed(p.values[0], files[0].indexKey))
	position, _ := hashRowBoundKey(p.values[0], files[0].indexKey)
	references := make([]*atomic.Pointer[rowBoundBlock], 0, 256)
	for _, f := range files {
		if table, blockCount := f.rowBounds[signal-1].Load(), f.Header().Counts.Services.Count; table != nil && blockCount > 0 {
			references = append(references, &table.blocks[hash%blockCount%maxServiceBlockCount])
		}
	}
	var union uint32
	for _, reference := range references {
		if slots := reference.Load(); slots != nil {
			union |= slots[position]
		}
	}
	runtime.KeepAlive(union)
}

// BoundRows returns at least the number of rows of f that pass p: math.MaxInt32 unless
// the Cache tells of few. It reads no file and needs no lock, because a patch adds no row.
func (p ServiceProbe) BoundRows(f *File) (maxRowCount int) {
	header, signal := f.Header(), p.selection.Signal
	if resolved := p.selection.resolveServiceLabel(header); resolved != p.selection {
		p = resolved.NewServiceProbe()
	}
	if len(p.values) == 0 || signal == record.Links {
		return math.MaxInt32
	}
	table, blockCount := f.rowBounds[signal-1].Load(), header.Counts.Services.Count
	if table == nil || blockCount == 0 || blockCount > maxServiceBlockCount || header.Counts.ServiceAttributePageCounts[signal-1] > 0 {
		return math.MaxInt32
	}
	for _, value := range p.values {
		slots := table.blocks[findServiceBlock(value, blockCount, f.indexKey)].Load()
		if slots == nil {
			return math.MaxInt32
		}
		// Another service with the same tag only raises the bound.
		for position, tag := hashRowBoundKey(value, f.indexKey); slots[position] != 0; position = (position + 1) % rowBoundSlotCount {
			for class := uint32(0); class <= statusMask && slots[position]>>rowBoundTagShift == tag; class++ {
				if !p.groups.contains(class) {
					continue
				}
				rowCount := int(slots[position] >> (class * rowBoundBits) & saturatedRowBound)
				if rowCount == saturatedRowBound {
					return math.MaxInt32
				}
				maxRowCount += rowCount
			}
		}
	}
	return maxRowCount
}
