package countindex

import (
	"cmp"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// countReader reads the count index of one file under one read lock.
type countReader struct {
	file *segment.File
	segment.BlockReader
	celltable.Reader
	// services holds the results of getServiceValue. An erased or unused number is empty.
	services encoding.StringList
	// sums is indexed by group; groups lists the elements that may not be 0.
	sums, groups []uint32
	// numberByValue holds the results of resolveService.
	numberByValue map[string]uint32
	// selectedService, unless noService, is the only one that forEachSection and sumTotalsPart
	// report. selectedValue is its value.
	selectedService uint32
	selectedValue   []byte
	// usesOnlyCache makes selectGroups fail with errNotCached instead of reading the file.
	usesOnlyCache bool

	// fences holds the cells of the segment.TimeTable.Fences at fencesOffset.
	fences       []celltable.Cell
	fencesOffset int64
	keyRanges    []keyRange
	blockSpans   []encoding.Span
	timeChunk    []byte
	foundIndexes []uint32
	// erasedRows and erasedRuns are the buffers of Count.readMaskedPage.
	erasedRows []uint16
	erasedRuns []countedRun
}

var countReaderPool = sync.Pool{New: func() any { return new(countReader) }}

func acquireCountReader(f *segment.File) *countReader {
	r := countReaderPool.Get().(*countReader)
	r.Reset(f.Frames)
	r.file, r.services = f, encoding.StringList{Text: r.services.Text[:0], Spans: r.services.Spans[:0]}
	r.fences, r.fencesOffset, r.usesOnlyCache = r.fences[:0], 0, false
	return r
}

func (r *countReader) release() {
	r.file, r.numberByValue, r.selectedService, r.selectedValue = nil, nil, noService, nil
	r.Reset(nil)
	countReaderPool.Put(r)
}

// loadServices sets r.services, unless an earlier call has.
func (r *countReader) loadServices() error {
	for block := uint32(len(r.services.Spans) / ServiceBlockSize); block < r.file.Header().Counts.Services.Count; block++ {
		values, err := r.getServiceBlock(block)
		if err != nil {
			return err
		}
		start := uint32(len(r.services.Text))
		r.services.Text, r.services.Spans = append(r.services.Text, values.Text...), append(r.services.Spans, make([]encoding.Span, ServiceBlockSize)...)
		for index, s := range values.Spans {
			r.services.Spans[int(block)*ServiceBlockSize+index] = encoding.Span{Start: start + s.Start, End: start + s.End}
		}
	}
	return nil
}

// findService returns the number of the service with value, or noService.
func (r *countReader) findService(value []byte) (uint32, error) {
	block := findServiceBlock(value, r.file.Header().Counts.Services.Count, r.file.IndexKey)
	values, err := r.getServiceBlock(block)
	if err != nil {
		return noService, err
	}
	if index, isFound := values.findValue(value); isFound {
		return block*ServiceBlockSize + uint32(index), nil
	}
	return noService, nil
}

// selectService sets r.selectedService, and reports whether the file can have a row with value.
func (r *countReader) selectService(value []byte) (isFound bool, err error) {
	r.selectedValue = value
	r.selectedService, err = r.findService(value)
	return err == nil && (r.selectedService != noService || len(value) == 0), err
}

// isSelected reports whether group passes r.selectedService.
func (r *countReader) isSelected(group uint32) bool {
	return r.selectedService == noService || group&groupMask>>statusBits == r.selectedService
}

// resolveService returns the number of the service of a stored row.
func (r *countReader) resolveService(value []byte) (uint32, error) {
	if number, isKnown := r.numberByValue[string(value)]; isKnown || len(value) == 0 {
		return number, nil
	}
	number, err := r.findService(value)
	if number == noService {
		return noService, cmp.Or(err, frame.NewCorruptionError("the count index lacks the service of a row"))
	}
	if r.numberByValue == nil {
		r.numberByValue = map[string]uint32{}
	}
	r.numberByValue[string(value)] = number
	return number, nil
}

// sumTotals returns the rows of signal with a group in [firstGroup, endGroup), or any number
// above limit if there are more.
func (r *countReader) sumTotals(signal record.Signal, firstGroup, endGroup uint32, limit uint64) (rowCount uint64, err error) {
	err = r.forEachTotals(signal, firstGroup, endGroup, func(cells []celltable.Cell) bool {
		for _, cell := range cells {
			rowCount += uint64(cell.Count)
		}
		return rowCount <= limit
	})
	return rowCount, err
}

// forEachTotals visits the totals of signal with a group in [firstGroup, endGroup). It reads no
// further part once visit returns false.
func (r *countReader) forEachTotals(signal record.Signal, firstGroup, endGroup uint32, visit func(cells []celltable.Cell) bool) (err error) {
	header, continues := r.file.Header(), true
	partCount := header.Times.Tables[signal-1].GetDenseSeconds().CountSeconds()/segment.PeriodSeconds + 1
	for part := uint64(0); part < partCount && continues && err == nil; part++ {
		err = r.ForEachCellsByKey(header.Counts.Totals[signal-1], part<<groupBits+uint64(firstGroup), part<<groupBits+uint64(endGroup), func(cells []celltable.Cell) error {
			continues = visit(cells)
			return nil
		})
	}
	return err
}

// forEachCells visits in order the cells of table with a second in seconds, some at a time.
func (r *countReader) forEachCells(table celltable.Table, seconds segment.SecondRange, visit func(cells []celltable.Cell) error) error {
	return r.ForEachCellsByKey(table, seconds.First<<groupBits, seconds.End<<groupBits, visit)
}
