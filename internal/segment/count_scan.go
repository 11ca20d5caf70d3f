package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/record"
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
func (s *Scan) planIndexedCount(visit func(number uint32, entry *pageEntry)) error {
	f, selection, count := s.file, s.selection, &indexedCount{seconds: allSeconds}
	index, summary := &f.Header().Counts, &f.Header().Signals[selection.Signal-1]
	reader := f.acquireCountReader()
	defer reader.release()
	if selection.Columns&ColumnStatus != 0 {
		isOther := func(cell countCell) bool { return cell.key&statusMask == otherStatusClass }
		if hasOther, err := reader.hasCell(index.Totals[selection.Signal-1], allSeconds, isOther); hasOther || err != nil {
			return err
		}
	}
	if s.erased != nil {
		if err := f.forEachCandidatePage(s.erased, func(number uint32, entry *pageEntry) {
			if entry.signal == selection.Signal {
				count.maskedPages = append(count.maskedPages, number)
			}
		}); err != nil || len(count.maskedPages) > maxMaskedPageCount {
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
	var cutSeconds []uint64
	for _, time := range cutTimes {
		if second := time / nanosecondsPerSecond; time%nanosecondsPerSecond != 0 {
			if hasRow, err := reader.hasCell(index.BySecond[selection.Signal-1], secondRange{second, second + 1}, func(countCell) bool { return true }); err != nil {
				return err
			} else if hasRow {
				cutSeconds = append(cutSeconds, second)
			}
		}
	}
	if s.indexed = count; len(cutSeconds) == 0 {
		return nil
	}
	return f.forEachPageEntry(summary.FirstPage, summary.EndPage, func(number uint32, entry *pageEntry) {
		if slices.ContainsFunc(cutSeconds, entry.canHaveSecond) {
			visit(number, entry)
		}
	})
}

func (r *countReader) hasCell(table countTable, seconds secondRange, isMatch func(countCell) bool) (isFound bool, err error) {
	err = r.forEachCells(table, seconds, func(cells []countCell) error {
		isFound = isFound || slices.ContainsFunc(cells, isMatch)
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

// sumCells adds factor times each cell in seconds to the element of r.sums for the
// bits of its group in mask. It does not maintain r.groups.
func (r *countReader) sumCells(table countTable, seconds secondRange, mask uint64, factor int32) error {
	sums := r.sums
	return r.forEachCells(table, seconds, func(cells []countCell) error {
		for _, cell := range cells {
			if cell.key&mask >= uint64(len(sums)) {
				return errUnknownService
			}
			sums[cell.key&mask] += uint32(factor) * cell.count
		}
		return nil
	})
}

// sumRange is sumCells for the rows of signal in seconds. It reads either their cells
// or the totals and the other cells, whichever are fewer.
func (r *countReader) sumRange(signal record.Signal, seconds secondRange, mask uint64) error {
	index := &r.file.Header().Counts
	table := index.BySecond[signal-1]
	firstBlock, err := r.findBlock(table, seconds.first<<groupBits)
	endBlock := table.Count
	if err == nil && seconds.end < secondLimit {
		endBlock, err = r.findBlock(table, seconds.end<<groupBits)
	}
	if err != nil {
		return err
	}
	if 2*(endBlock-firstBlock) <= table.Count {
		return r.sumCells(table, seconds, mask, 1)
	}
	for _, outside := range [...]secondRange{{0, seconds.first}, {seconds.end, secondLimit}} {
		if err := r.sumCells(table, outside, mask, -1); err != nil {
			return err
		}
	}
	return r.sumCells(index.Totals[signal-1], allSeconds, mask, 1)
}

// listMaskedKeys returns the sorted keys of the rows that the index still counts in
// s.indexed.seconds and that s.erased matches.
func (s *Scan) listMaskedKeys(reader *countReader, buffer *PageBuffer) ([]uint64, error) {
	f, p := s.file, &buffer.page
	var masked countedRows
	for _, number := range s.indexed.maskedPages {
		if err := f.loadPage(p, number, 0); err != nil {
			return nil, err
		}
		buffer.selected = selectAll(buffer.selected, p)
		selected, err := f.filterRows(&buffer.evaluator, p, buffer.selected, s.erased, true)
		if err == nil {
			err = masked.add(f, p, number, selected)
		}
		if err != nil {
			return nil, err
		}
	}
	err := masked.resolveServices(reader)
	return slices.DeleteFunc(masked.keys[s.selection.Signal-1], func(key uint64) bool { return !s.indexed.seconds.contains(key >> groupBits) }), err
}

// countFromIndex reports the rows of s.indexed: to visit if they are counted by time,
// else to tally. It requires the read lock, so that no scrub comes between reading the
// index and subtracting the masked rows.
func (s *Scan) countFromIndex(buffer *PageBuffer, tally *Tally, visit func(row *record.Row, count uint64) error) error {
	selection, reader := s.selection, s.file.acquireCountReader()
	defer reader.release()
	var mask uint64
	if selection.Columns&ColumnStatus != 0 {
		mask |= statusMask
	}
	if selection.Columns&ColumnResource != 0 {
		loadServices := reader.loadServices
		if selection.ServiceName != "" && len(s.indexed.maskedPages) == 0 {
			loadServices = func() error { return reader.loadServicesNear(encodeServiceName(selection.ServiceName)) }
		}
		if err := loadServices(); err != nil {
			return err
		}
		mask |= groupMask &^ statusMask
	}
	maskedKeys, err := s.listMaskedKeys(reader, buffer)
	if err != nil {
		return err
	}
	if reader.resetSums(); !selection.OmitTime {
		return s.countByStep(reader, mask, maskedKeys, visit)
	}
	if err := reader.sumRange(selection.Signal, s.indexed.seconds, mask); err != nil {
		return err
	}
	for _, key := range maskedKeys {
		reader.sums[key&mask]--
	}
	tally.addServices(selection.Signal, reader)
	return nil
}

// countByStep visits a row for each time bucket and each group within mask.
func (s *Scan) countByStep(reader *countReader, mask uint64, maskedKeys []uint64, visit func(row *record.Row, count uint64) error) error {
	selection, sums := s.selection, reader.sums
	row, resources := record.Row{Signal: selection.Signal}, make([][]byte, len(sums)>>statusBits)
	selectedValue := encodeServiceName(selection.ServiceName)
	// The current bucket ends before endKey.
	var endKey uint64
	flushBucket := func() error {
		for ; len(maskedKeys) > 0 && maskedKeys[0] < endKey; maskedKeys = maskedKeys[1:] {
			sums[maskedKeys[0]&mask]--
		}
		for _, group := range reader.groups {
			service, count := group>>statusBits, sums[group]
			if sums[group] = 0; count == 0 || service != noService && selection.ServiceName != "" && string(reader.services.get(service)) != string(selectedValue) {
				continue
			}
			if resources[service] == nil && service != noService {
				resources[service] = encodeServiceResource(reader.services.get(service))
			}
			row.Resource, row.Status = resources[service], int32(group&statusMask)
			if err := visit(&row, uint64(count)); err != nil {
				return err
			}
		}
		reader.groups = reader.groups[:0]
		return nil
	}
	err := reader.forEachCells(s.file.Header().Counts.BySecond[selection.Signal-1], s.indexed.seconds, func(cells []countCell) error {
		for _, cell := range cells {
			if cell.key >= endKey {
				if err := flushBucket(); err != nil {
					return err
				}
				second, step := cell.key>>groupBits, selection.StepSeconds
				row.Time, endKey = second*nanosecondsPerSecond, (second+step-(second+step-selection.StepPhaseSeconds)%step)<<groupBits
			}
			group := cell.key & mask
			if group >= uint64(len(sums)) {
				return errUnknownService
			}
			if sums[group] == 0 {
				reader.groups = append(reader.groups, uint32(group))
			}
			sums[group] += cell.count
		}
		return nil
	})
	if err != nil {
		return err
	}
	return flushBucket()
}

// addServices adds reader.sums to the counts by service of t, without the services that are not loaded.
func (t *Tally) addServices(signal record.Signal, reader *countReader) {
	t.signal = signal
	for service := range uint32(len(reader.sums) >> statusBits) {
		sums := reader.sums[service<<statusBits:]
		if sums[0]|sums[1]|sums[2] == 0 {
			continue
		}
		var value []byte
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

// MeasureServices approximates the memory of the counts by service, in bytes.
func (t *Tally) MeasureServices() int { return len(t.services.text) + 96*len(t.serviceCounts) }

// ForEachService calls visit with the rows that Scan.ForEachTallied has left in t, one for each
// service and status, and removes them. The row is valid during the call, its slices for ever.
func (t *Tally) ForEachService(visit func(row *record.Row, count uint64) error) error {
	row, serviceCounts := record.Row{Signal: t.signal}, t.serviceCounts
	t.serviceCounts = t.serviceCounts[:0]
	for service, counts := range serviceCounts {
		row.Resource = encodeServiceResource(t.services.get(uint32(service)))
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
