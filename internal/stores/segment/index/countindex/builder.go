package countindex

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// The runs of one second are kept in chunks that double up to maxRunChunkLength.
	minRunChunkLength = 8
	maxRunChunkLength = 1024
	runSlabLength     = 64 * maxRunChunkLength
	// A Writer keeps retainedSlabCount slabs for its next segment.
	retainedSlabCount = 8
	secondSlotCount   = 4096

	// A counted run is adjacent rows with the same second, source and status class. It is stored
	// as ((source<<statusBits | status class)<<zonePageBits | page&zonePageMask)<<runLengthBits | length.
	// A source is the dictionary ID of a resource, or page.MaxDictionaryEntryCount plus a service.
	// The runs of each zone follow the marker zone<<runLengthBits.
	runLengthBits = 4
	runLengthMask = 1<<runLengthBits - 1
	runKeyShift   = zonePageBits + runLengthBits
	runKeyBits    = 32 - runKeyShift
)

func isZoneMarker(run uint32) bool { return run&runLengthMask == 0 }

// secondRuns holds the counted runs of one signal in one second.
type secondRuns struct {
	second uint64
	// current is the last of chunks, cut to the elements that are set.
	current []uint32
	// nextZone is that of the first marker in chunks, and lastZone that of the last.
	rowCount, nextZone, lastZone uint32
	chunks                       [][]uint32
}

// Builder collects the count index of a Writer. Call reset before the first use.
type Builder struct {
	// isOverLimit is set if the segment gets no count index.
	isOverLimit     bool
	services        encoding.Interner
	labelExceptions segment.LabelExceptions
	runsBySecond    [len(record.Signals)]map[uint64]*secondRuns
	// slots caches elements of the runsBySecond of slotSignal.
	slots      [secondSlotCount]*secondRuns
	slotSignal record.Signal

	slabs         [][]uint32
	usedSlabCount int
	// free is the end of the last used slab.
	free []uint32

	// serviceByIndex is the last result of listServices.
	serviceByIndex []uint16
	sources        []uint64
	// runEnds holds the last row of each run of a page.
	runKeys [page.MaxRowCount]uint64
	runEnds [page.MaxRowCount]uint16

	// numbers holds the stored number of each of services, and members the inverse for each block.
	numbers     []uint16
	members     [][]uint16
	blockValues encoding.StringList
	// partCounts holds the rows of each group in the current part of totals, and groupCounts those in the signal.
	partCounts, groupCounts []uint32
	totals                  [len(record.Signals)][]celltable.Cell
	// rareCells holds the counts by page of the first maxRareRowCount rows of each group.
	rareCells, timeFences []celltable.Cell
	timeCells             []uint32
	timeBlock             []byte
	summary               summaryBuilder
	// block is the buffer for a service block.
	block     []byte
	symbolRow record.Row
}

// Reset empties b, and frees the buffers that only a large segment needs.
func (b *Builder) Reset() {
	b.services.Reset()
	b.isOverLimit, b.slotSignal, b.labelExceptions = false, 0, 0
	clear(b.slots[:])
	for index := range b.runsBySecond {
		b.runsBySecond[index] = map[uint64]*secondRuns{}
	}
	b.rareCells, b.summary.outliersByPage, b.summary.outlierFingerprintCount = nil, nil, 0
	b.slabs, b.usedSlabCount, b.free = slices.Delete(b.slabs, min(len(b.slabs), retainedSlabCount), len(b.slabs)), 0, nil
}

// listServices returns the service of each of resources, in the memory of dst.
func (b *Builder) listServices(dst []uint16, resources *encoding.StringList) []uint16 {
	dst = encoding.Resize(dst, len(resources.Spans))
	for index := range dst {
		serviceValue, labelValue := findServiceValues(resources.Get(uint32(index)))
		dst[index] = uint16(b.services.Intern(serviceValue))
		b.labelExceptions |= findLabelExceptions(serviceValue, labelValue)
	}
	b.isOverLimit = b.isOverLimit || len(b.services.Spans) > maxServiceCount || len(b.services.Text) > maxServiceTextBytes
	return dst
}

// listSources returns the source of each row of a page.
func (b *Builder) listSources(resources *page.SymbolEncoder) []uint64 {
	references, inlineCount := resources.Inline.References, uint64(0)
	if len(references) == 0 {
		return resources.IDs
	}
	b.serviceByIndex, b.sources = b.listServices(b.serviceByIndex, &resources.Inline.Values), append(b.sources[:0], resources.IDs...)
	for index, id := range resources.IDs {
		if id != 0 {
			continue
		}
		number := max(references[0], 1) - 1
		if references[0] == encoding.ReferenceNew {
			inlineCount++
			number = inlineCount
		}
		b.sources[index], references = page.MaxDictionaryEntryCount+uint64(b.serviceByIndex[number]), references[1:]
	}
	return b.sources
}

// AddPage adds the page with number, whose rows are in e, to the count index.
// It reads the resources, times, statuses, subjects and owners of its rows.
func (b *Builder) AddPage(number int, signal record.Signal, e *page.Encoder) {
	if b.isOverLimit {
		return
	}
	if b.slotSignal != signal {
		clear(b.slots[:])
		b.slotSignal = signal
	}
	sources := b.listSources(&e.Symbols[page.SymbolResource])
	times, statuses := e.Values[page.ValueTime][:len(sources)], e.Values[page.ValueStatus][:len(sources)]
	b.summary.addOutliers(number, e, times)
	// Each row ends the current run or starts the next, which costs no branch.
	last, previous := -1, uint64(math.MaxInt64)
	for index, source := range sources {
		key := times[index]/page.NanosecondsPerSecond<<runKeyBits | source<<statusBits | min(statuses[index], page.OtherStatusClass)
		last += int(-(key ^ previous) >> 63)
		b.runKeys[last&(page.MaxRowCount-1)], b.runEnds[last&(page.MaxRowCount-1)], previous = key, uint16(index), key
	}
	start, zone, page := uint32(0), uint32(number)>>zonePageBits, uint32(number)&zonePageMask<<runLengthBits
	for index, key := range b.runKeys[:last+1] {
		second := key >> runKeyBits
		runs := b.slots[second%secondSlotCount]
		if runs == nil || runs.second != second {
			runs = b.findSecond(second, zone)
		}
		if runs.lastZone != zone {
			b.appendRun(runs, zone<<runLengthBits)
		}
		run, end := uint32(key)<<runKeyShift|page, uint32(b.runEnds[index])+1
		for runs.lastZone, runs.rowCount = zone, runs.rowCount+end-start; end-start > runLengthMask; start += runLengthMask {
			b.appendRun(runs, run|runLengthMask)
		}
		b.appendRun(runs, run|(end-start))
		start = end
	}
	b.isOverLimit = b.isOverLimit || len(b.runsBySecond[signal-1]) > maxIndexedSecondCount
}

// findSecond returns the runs of second, which it creates for a first run in zone.
func (b *Builder) findSecond(second uint64, zone uint32) *secondRuns {
	runsBySecond := b.runsBySecond[b.slotSignal-1]
	runs := runsBySecond[second]
	if runs == nil {
		runs = &secondRuns{second: second, nextZone: zone, lastZone: math.MaxUint32}
		runsBySecond[second] = runs
	}
	b.slots[second%secondSlotCount] = runs
	return runs
}

func (b *Builder) appendRun(runs *secondRuns, run uint32) {
	if len(runs.current) == cap(runs.current) {
		b.addChunk(runs)
	}
	runs.current = append(runs.current, run)
}

func (b *Builder) addChunk(runs *secondRuns) {
	length := min(max(2*cap(runs.current), minRunChunkLength), maxRunChunkLength)
	if len(b.free) < length {
		if b.usedSlabCount == len(b.slabs) {
			b.slabs = append(b.slabs, make([]uint32, runSlabLength))
		}
		b.free = b.slabs[b.usedSlabCount]
		b.usedSlabCount++
	}
	runs.current, runs.chunks, b.free = b.free[:0:length], append(runs.chunks, b.free[:length]), b.free[length:]
}

// getService returns the index in b.services of a source. It follows the listServices of the dictionary.
func (b *Builder) getService(source uint32) uint16 {
	if int(source) < len(b.serviceByIndex) {
		return b.serviceByIndex[source]
	}
	return uint16(source - page.MaxDictionaryEntryCount)
}
