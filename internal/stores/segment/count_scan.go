package segment

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// maxMaskedPageCount bounds the pages that a count from the index reads under one lock,
// which a scrub has to wait for.
const maxMaskedPageCount = 512

// indexedCount is the part of a count that the count index answers. Only the rows of
// the two seconds that the time range cuts are read from pages.
type indexedCount struct {
	seconds secondRange
	// maskedPages holds the pages that can have a row that is erased and not yet scrubbed.
	maskedPages []uint32
}

// canUseCountIndex reports whether s tallies rows by no more than the count index knows.
func (s *Scan) canUseCountIndex() bool {
	selection, header := s.selection, s.file.Header()
	if !selection.UsesTally || !selection.OmitPosition || !selection.CanMatch(header) || header.Counts.Services.Count == 0 {
		return false
	}
	columns := selection.Columns & AllColumns &^ ColumnStatus
	if selection.NeedsOnlyServiceName {
		columns &^= ColumnResource
	}
	if keys := selection.AttributeKeys; keys != nil && header.Counts.ServiceAttributePageCounts[selection.Signal-1] == 0 &&
		!slices.ContainsFunc(keys, func(key string) bool { return key != serviceNameKey }) {
		columns &^= ColumnAttributes
	}
	return columns == 0 && (selection.OmitTime || selection.StepSeconds > 0) && s.subject == nil && selection.TraceID == nil && s.coversOffsets()
}

// planIndexedCount sets s.indexed and visits the pages that it does not cover, unless the
// content of the file rules that out. It requires the read lock and canUseCountIndex.
func (s *Scan) planIndexedCount(visitor pageVisitor) error {
	f, selection, count := s.file, s.selection, &indexedCount{seconds: allSeconds}
	summary := &f.Header().Signals[selection.Signal-1]
	reader := f.acquireCountReader()
	defer reader.release()
	if selection.Columns&ColumnStatus != 0 {
		if hasOther, err := s.hasOtherStatus(reader); hasOther || err != nil {
			return err
		}
	}
	if s.erased != nil {
		var err error
		if count.maskedPages, err = s.listMaskedPages(reader); err != nil || len(count.maskedPages) > maxMaskedPageCount {
			return err
		}
	}
	var cutTimes []uint64
	if selection.StartTime > summary.MinTime {
		count.seconds.first, cutTimes = (selection.StartTime-1)/nanosecondsPerSecond+1, append(cutTimes, selection.StartTime)
	}
	if selection.EndTime != 0 && selection.EndTime <= summary.MaxTime {
		count.seconds.end, cutTimes = max(selection.EndTime/nanosecondsPerSecond, count.seconds.first), append(cutTimes, selection.EndTime)
	}
	var cutSeconds []secondRange
	for _, time := range cutTimes {
		if second := (TimeRange{time, time}).getSeconds(); time%nanosecondsPerSecond != 0 && !f.Header().narrowTimes(selection.Signal, second.getTimes()).IsEmpty() {
			cutSeconds = append(cutSeconds, second)
		}
	}
	if s.indexed = count; len(cutSeconds) == 0 {
		return nil
	}
	return s.forEachCountedPage(slices.Compact(cutSeconds), visitor)
}

// getOnlyService returns the value of the service if a count reads the cells of exactly one, else nil.
func (s *Selection) getOnlyService() []byte {
	if values := listServiceValues(s.ServiceNames); len(values) == 1 && s.Columns&ColumnResource != 0 {
		return values[0]
	}
	return nil
}

// listMaskedPages returns the pages that can have a counted row of s.erased. While scrubs lag, searching
// the indexes for every tombstone costs far more than reading the few pages of a rare service.
func (s *Scan) listMaskedPages(reader *countReader) (pages []uint32, err error) {
	anyStatus, rowCount := *s.selection, uint64(math.MaxUint64)
	anyStatus.Status = nil
	value := anyStatus.getOnlyService()
	if value != nil {
		_, rowCount, err = reader.selectGroups(&anyStatus, value)
	}
	var servicePages []uint32
	isRare := rowCount <= maxCachedRowCount
	if err == nil && isRare {
		err = (&Scan{file: s.file, selection: &anyStatus}).forEachServicePage(reader, value, []secondRange{anyStatus.getTimes().getSeconds()},
			func(number uint32, _ *pageEntry, _ TimeRange) { servicePages = append(servicePages, number) })
	}
	if err != nil || isRare && len(servicePages)*indexBlocksPerDetailFrame <= len(s.erased.TraceHashes) && len(servicePages) <= maxUnorderedPageCount {
		return servicePages, err
	}
	err = s.file.forEachCandidatePage(s.erased, func(number uint32, entry *pageEntry) {
		if _, hasService := slices.BinarySearch(servicePages, number); entry.signal == anyStatus.Signal && (hasService || !isRare) {
			pages = append(pages, number)
		}
	})
	return pages, err
}

// hasOtherStatus reports whether a counted row can have a status that OTLP does not define.
func (s *Scan) hasOtherStatus(reader *countReader) (isFound bool, err error) {
	if value := s.selection.getOnlyService(); value != nil {
		_, rowCount, err := reader.selectGroups(&Selection{Signal: s.selection.Signal, Status: new(int32(otherStatusClass))}, value)
		return rowCount > 0, err
	}
	err = reader.forEachCells(s.file.Header().Counts.Totals[s.selection.Signal-1], allSeconds, func(cells []countCell) error {
		isFound = isFound || slices.ContainsFunc(cells, func(cell countCell) bool { return cell.key&statusMask == otherStatusClass })
		return nil
	})
	return isFound, err
}

// resetSums makes r.sums zero for each group. Without loaded services, those are of noService.
func (r *countReader) resetSums() {
	r.sums, r.groups = resize(r.sums, max(len(r.services.spans), 1)<<statusBits), r.groups[:0]
	clear(r.sums)
}

var errUnknownService = newCorruptionError("a count cell has an unknown service")

// sumTotalsPart adds each cell of one part of the totals to the element of r.sums for the
// bits of its group in mask. It does not maintain r.groups.
func (r *countReader) sumTotalsPart(signal record.Signal, part uint64, mask uint32) error {
	sums, firstKey, keyCount := r.sums, part<<groupBits|uint64(r.selectedService)<<statusBits, uint64(1<<groupBits)
	if r.selectedService != noService {
		keyCount = 1 << statusBits
	}
	return r.forEachCellsByKey(r.file.Header().Counts.Totals[signal-1], firstKey, firstKey+keyCount, func(cells []countCell) error {
		for _, cell := range cells {
			if int(uint32(cell.key)&mask) >= len(sums) {
				return errUnknownService
			}
			sums[uint32(cell.key)&mask] += cell.count
		}
		return nil
	})
}

// sumTimeCells adds factor times each of the encoded cells to the element of sums for the bits of its group in mask.
func sumTimeCells(sums []uint32, cells []byte, mask uint32, factor int32) error {
	for ; len(cells) >= timeCellBytes; cells = cells[timeCellBytes:] {
		cell := littleEndian.Uint32(cells)
		index := int(cell >> cellGroupShift & mask)
		if index >= len(sums) {
			return errUnknownService
		}
		sums[index] += uint32(factor) * (cell & cellCountMask)
	}
	return nil
}

// sumRange is sumTotalsPart for the rows of signal in seconds.
func (r *countReader) sumRange(signal record.Signal, seconds secondRange, mask uint32) error {
	table := &r.file.Header().Times.Tables[signal-1]
	dense := table.getDenseSeconds()
	err := r.sumPart(signal, 0, []secondRange{{0, dense.first}, {dense.end, secondLimit}}, seconds, mask)
	for first := dense.first; err == nil && first < dense.end; first += periodSeconds {
		err = r.sumPart(signal, table.getTotalsPart(first), []secondRange{{first, first + periodSeconds}}, seconds, mask)
	}
	return err
}

// sumPart is sumRange for the part of the totals that counts partRanges. It reads either the
// cells in seconds or the totals and the other cells, whichever are fewer.
func (r *countReader) sumPart(signal record.Signal, part uint64, partRanges []secondRange, seconds secondRange, mask uint32) (err error) {
	var inside, outside []secondRange
	for _, counted := range partRanges {
		inside = append(inside, counted.intersect(seconds))
		outside = append(outside, counted.intersect(secondRange{0, seconds.first}), counted.intersect(secondRange{seconds.end, secondLimit}))
	}
	hasNoRow := func(seconds secondRange) bool {
		return r.file.Header().narrowTimes(signal, seconds.getTimes()).IsEmpty()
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

// listMaskedRuns returns the rows that the index still counts in s.indexed.seconds and
// that s.erased matches, in the order of their seconds.
func (s *Scan) listMaskedRuns(reader *countReader, buffer *PageBuffer) ([]countedRun, error) {
	f, p := s.file, &buffer.page
	var masked []countedRun
	for _, number := range s.indexed.maskedPages {
		if err := f.loadPage(p, number, 0); err != nil {
			return nil, err
		}
		buffer.selected = selectAll(buffer.selected, p)
		selected, err := f.filterRows(&buffer.evaluator, p, buffer.selected, s.erased, true)
		if err == nil {
			masked, err = reader.appendCountedRuns(masked, p, selected)
		}
		if err != nil {
			return nil, err
		}
	}
	masked = slices.DeleteFunc(masked, func(run countedRun) bool {
		return !s.indexed.seconds.contains(run.second) || !reader.isSelected(run.group)
	})
	slices.SortFunc(masked, func(first, second countedRun) int { return cmp.Compare(first.second, second.second) })
	return masked, nil
}

// countFromIndex reports the rows of s.indexed: to visit if they are counted by time,
// else to tally. It requires the read lock, so that no scrub comes between reading the
// index and subtracting the masked rows.
func (s *Scan) countFromIndex(buffer *PageBuffer, tally *Tally, visit func(row *record.Row, count uint64) error) error {
	selection, reader := s.selection, s.file.acquireCountReader()
	defer reader.release()
	var mask uint32
	if selection.Columns&ColumnStatus != 0 {
		mask |= statusMask
	}
	switch {
	case selection.Columns&ColumnResource == 0:
	case selection.getOnlyService() != nil:
		// Without the service in mask, the sums of noService stand for it.
		if isFound, err := reader.selectService(selection.getOnlyService()); !isFound {
			return err
		}
	default:
		if err := reader.loadServices(); err != nil {
			return err
		}
		mask |= groupMask &^ statusMask
	}
	masked, err := s.listMaskedRuns(reader, buffer)
	if err != nil {
		return err
	}
	if reader.resetSums(); !selection.OmitTime {
		return s.countByStep(reader, mask, masked, visit)
	}
	if err := reader.sumRange(selection.Signal, s.indexed.seconds, mask); err != nil {
		return err
	}
	for _, run := range masked {
		reader.sums[run.group&mask] -= run.rowCount
	}
	tally.addServices(selection.Signal, reader)
	return nil
}

// addServices adds reader.sums to the counts by service of t.
func (t *Tally) addServices(signal record.Signal, reader *countReader) {
	t.signal = signal
	for service := range uint32(len(reader.sums) >> statusBits) {
		sums := reader.sums[service<<statusBits:]
		if sums[0]|sums[1]|sums[2] == 0 {
			continue
		}
		value := reader.selectedValue
		if service != noService {
			if value = reader.services.get(service); len(value) == 0 {
				continue
			}
		}
		t.addService(value, statusCounts{uint64(sums[0]), uint64(sums[1]), uint64(sums[2])})
	}
}

// statusCounts is indexed by status. A count by an undefined status does not use the index.
type statusCounts [otherStatusClass]uint64

func (t *Tally) addService(value []byte, counts statusCounts) {
	if len(t.serviceCounts) == 0 {
		t.services.reset()
	}
	index := t.services.intern(value)
	for len(t.serviceCounts) <= int(index) {
		t.serviceCounts = append(t.serviceCounts, statusCounts{})
	}
	for status, count := range counts {
		t.serviceCounts[index][status] += count
	}
}

// TakeServices moves the counts by service of other into t.
func (t *Tally) TakeServices(other *Tally) {
	if len(t.serviceCounts) < len(other.serviceCounts) {
		t.serviceTally, other.serviceTally = other.serviceTally, t.serviceTally
	}
	for service, counts := range other.serviceCounts {
		t.addService(other.services.get(uint32(service)), counts)
	}
	other.serviceCounts = other.serviceCounts[:0]
}

// CountServices returns the number of services that t has counts of.
func (t *Tally) CountServices() int { return len(t.serviceCounts) }

// MeasureServices approximates the memory of the counts by service, in bytes.
func (t *Tally) MeasureServices() int { return len(t.services.text) + 96*len(t.serviceCounts) }

// ForEachService calls visit with the rows that Scan.ForEachTallied has left in t, one for each
// service and status, and removes them. The row is valid during the call, its slices for ever.
func (t *Tally) ForEachService(visit func(row *record.Row, count uint64) error) error {
	row, serviceCounts := record.Row{Signal: t.signal}, t.serviceCounts
	t.serviceCounts = t.serviceCounts[:0]
	resources := make([]byte, 0, len(t.services.text)+len(serviceCounts)*serviceResourceOverheadBytes)
	for service, counts := range serviceCounts {
		resources = appendServiceResource(resources[len(resources):], t.services.get(uint32(service)))
		row.Resource = slices.Clip(resources)
		for status, count := range counts {
			if row.Status = int32(status); count == 0 {
				continue
			}
			if err := visit(&row, count); err != nil {
				return err
			}
		}
	}
	return nil
}
