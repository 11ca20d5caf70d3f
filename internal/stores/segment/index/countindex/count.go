package countindex

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Count is the part of a count that the count index supplies. Only the rows of
// the two seconds that the time range cuts are read from pages.
type Count struct {
	File *segment.File
	// The caller applies filter.Status and filter.ServiceNames again to the reported rows.
	Filter Filter
	// Erased, unless nil, matches the rows that are not counted.
	Erased *match.FilePredicate
	// IsByService and IsByStatus state by what the counts are grouped.
	IsByService, IsByStatus bool
	// StepSeconds, unless 0, groups them by time too. Buckets start at StepPhaseSeconds plus a multiple of it.
	StepSeconds, StepPhaseSeconds uint64

	// seconds is those that the index counts, and cutSeconds those whose rows are read from pages.
	seconds     segment.SecondRange
	cutSeconds  []segment.SecondRange
	maskedPages []maskedPage
	// generation is that of File when maskedPages were listed.
	generation uint64
}

// Plan reports whether the content of the file allows the count. It requires the read lock and a count index.
func (c *Count) Plan() (isPossible bool, err error) {
	header, times := c.File.Header(), c.Filter.Times
	summary := &header.Signals[c.Filter.Signal-1]
	reader := acquireCountReader(c.File)
	defer reader.release()
	if c.IsByStatus {
		if hasOther, err := c.hasOtherStatus(reader); hasOther || err != nil {
			return false, err
		}
	}
	var cutTimes []uint64
	if c.seconds = segment.AllSeconds; times.MinTime > summary.MinTime {
		c.seconds.First, cutTimes = (times.MinTime-1)/page.NanosecondsPerSecond+1, append(cutTimes, times.MinTime)
	}
	if endTime := times.MaxTime + 1; times.MaxTime < summary.MaxTime {
		c.seconds.End, cutTimes = max(endTime/page.NanosecondsPerSecond, c.seconds.First), append(cutTimes, endTime)
	}
	for _, time := range cutTimes {
		second := segment.TimeRange{MinTime: time, MaxTime: time}.GetSeconds()
		if time%page.NanosecondsPerSecond != 0 && !header.NarrowTimes(c.Filter.Signal, second.GetTimes()).IsEmpty() {
			c.cutSeconds = append(c.cutSeconds, second)
		}
	}
	c.cutSeconds = slices.Compact(c.cutSeconds)
	if c.Erased != nil {
		return c.planMaskedPages(reader)
	}
	return true, nil
}

// ForEachCutPage visits the pages with a selected row that c does not cover. It follows plan under the same lock.
// usedSeconds is that of PageFinder.
func (c *Count) ForEachCutPage(visit boundedPageVisitor) (usedSeconds bool, err error) {
	if len(c.cutSeconds) == 0 {
		return false, nil
	}
	finder := PageFinder{File: c.File, Filter: c.Filter, isExact: true}
	err = finder.ForEachCountedPage(c.cutSeconds, visit)
	return finder.UsedSeconds, err
}

// CoversTime reports whether c counts the rows with time.
func (c *Count) CoversTime(time uint64) bool {
	return c.seconds.Contains(time / page.NanosecondsPerSecond)
}

// getOnlyService returns the value of the service if a count reads the cells of exactly one, else nil.
func (c *Count) getOnlyService() []byte {
	if values := listServiceValues(c.Filter.ServiceNames); len(values) == 1 && c.IsByService {
		return values[0]
	}
	return nil
}

// hasOtherStatus reports whether a counted row can have a status that OTLP does not define.
func (c *Count) hasOtherStatus(reader *countReader) (isFound bool, err error) {
	if value := c.getOnlyService(); value != nil {
		_, rowCount, err := reader.selectGroups(&Filter{Signal: c.Filter.Signal, Status: new(int32(page.OtherStatusClass))}, value)
		return rowCount > 0, err
	}
	err = reader.forEachCells(c.File.Header().Counts.Totals[c.Filter.Signal-1], segment.AllSeconds, func(cells []celltable.Cell) error {
		isFound = isFound || slices.ContainsFunc(cells, func(cell celltable.Cell) bool { return cell.Key&statusMask == page.OtherStatusClass })
		return nil
	})
	return isFound, err
}

// resetSums makes r.sums zero for each group. Without loaded services, those are of noService.
func (r *countReader) resetSums() {
	r.sums, r.groups = encoding.Resize(r.sums, max(len(r.services.Spans), 1)<<statusBits), r.groups[:0]
	clear(r.sums)
}

var errUnknownService = frame.NewCorruptionError("a count cell has an unknown service")

// sumTotalsPart adds each cell of one part of the totals to the element of r.sums for the
// bits of its group in mask. It does not maintain r.groups.
func (r *countReader) sumTotalsPart(signal record.Signal, part uint64, mask uint32) error {
	sums, firstKey, keyCount := r.sums, part<<groupBits|uint64(r.selectedService)<<statusBits, uint64(1<<groupBits)
	if r.selectedService != noService {
		keyCount = 1 << statusBits
	}
	return r.ForEachCellsByKey(r.file.Header().Counts.Totals[signal-1], firstKey, firstKey+keyCount, func(cells []celltable.Cell) error {
		for _, cell := range cells {
			if int(uint32(cell.Key)&mask) >= len(sums) {
				return errUnknownService
			}
			sums[uint32(cell.Key)&mask] += cell.Count
		}
		return nil
	})
}

// sumTimeCells adds factor times each of the encoded cells to the element of sums for the bits of its group in mask.
func sumTimeCells(sums []uint32, cells []byte, mask uint32, factor int32) error {
	for ; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
		cell := binary.LittleEndian.Uint32(cells)
		index := int(cell >> cellGroupShift & mask)
		if index >= len(sums) {
			return errUnknownService
		}
		sums[index] += uint32(factor) * (cell & cellCountMask)
	}
	return nil
}

// sumRange is sumTotalsPart for the rows of signal in seconds.
func (r *countReader) sumRange(signal record.Signal, seconds segment.SecondRange, mask uint32) error {
	table := &r.file.Header().Times.Tables[signal-1]
	dense := table.GetDenseSeconds()
	err := r.sumPart(signal, 0, []segment.SecondRange{{First: 0, End: dense.First}, {First: dense.End, End: segment.SecondLimit}}, seconds, mask)
	for first := dense.First; err == nil && first < dense.End; first += segment.PeriodSeconds {
		err = r.sumPart(signal, getTotalsPart(table, first), []segment.SecondRange{{First: first, End: first + segment.PeriodSeconds}}, seconds, mask)
	}
	return err
}

// sumPart is sumRange for the part of the totals that counts partRanges. It reads either the
// cells in seconds or the totals and the other cells, whichever are fewer.
func (r *countReader) sumPart(signal record.Signal, part uint64, partRanges []segment.SecondRange, seconds segment.SecondRange, mask uint32) (err error) {
	var inside, outside []segment.SecondRange
	for _, counted := range partRanges {
		inside = append(inside, counted.Intersect(seconds))
		outside = append(outside, counted.Intersect(segment.SecondRange{First: 0, End: seconds.First}), counted.Intersect(segment.SecondRange{First: seconds.End, End: segment.SecondLimit}))
	}
	hasNoRow := func(seconds segment.SecondRange) bool {
		return r.file.Header().NarrowTimes(signal, seconds.GetTimes()).IsEmpty()
	}
	if inside, outside = slices.DeleteFunc(inside, hasNoRow), slices.DeleteFunc(outside, hasNoRow); len(inside) == 0 {
		return nil
	}
	ranges, factor := outside, int32(-1)
	if len(outside) > 0 {
		insideCount, insideErr := r.countSectionBlocks(signal, inside)
		outsideCount, outsideErr := r.countSectionBlocks(signal, outside)
		if err = cmp.Or(insideErr, outsideErr); insideCount <= outsideCount {
			ranges, factor = inside, 1
		}
	}
	if err == nil && factor < 0 {
		err = r.sumTotalsPart(signal, part, mask)
	}
	for index := 0; err == nil && index < len(ranges); index++ {
		err = r.forEachSection(signal, ranges[index], func(_ uint64, _ uint32, cells []byte) error { return sumTimeCells(r.sums, cells, mask, factor) })
	}
	return err
}

// Report reports the rows of c: to visit if they are counted by time,
// else to services. It follows each ReadMaskedPage, and requires the read lock, so that no scrub comes between reading the
// index and subtracting the masked rows.
func (c *Count) Report(p *page.Page, evaluator *match.Evaluator, services *ServiceCounts, visit func(row *record.Row, count uint64) error) error {
	reader := acquireCountReader(c.File)
	defer reader.release()
	var mask uint32
	if c.IsByStatus {
		mask |= statusMask
	}
	switch {
	case !c.IsByService:
	case c.getOnlyService() != nil:
		// Without the service in mask, the sums of noService stand for it.
		if isFound, err := reader.selectService(c.getOnlyService()); !isFound {
			return err
		}
	default:
		if err := reader.loadServices(); err != nil {
			return err
		}
		mask |= groupMask &^ statusMask
	}
	if err := c.updateMaskedPages(reader, p, evaluator); err != nil {
		return err
	}
	if reader.resetSums(); c.StepSeconds > 0 {
		var masked []maskedRun
		c.forEachMaskedRun(reader, func(run maskedRun) { masked = append(masked, run) })
		slices.Sort(masked)
		return c.countByStep(reader, mask, masked, visit)
	}
	if err := reader.sumRange(c.Filter.Signal, c.seconds, mask); err != nil {
		return err
	}
	c.forEachMaskedRun(reader, func(run maskedRun) { reader.sums[run.getGroup()&mask] -= run.getRowCount() })
	services.addServices(c.Filter.Signal, reader)
	return nil
}
