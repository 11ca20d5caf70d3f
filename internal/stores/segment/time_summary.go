package segment

import (
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
)

// A key of the stored time summary is kind<<32 | value. The last two kinds are followed
// by those of the other signals.
const (
	// The value is the low 16 bits of a fingerprint that a future row can have.
	summaryKindSubject = 0
	// The value is a result of hashFutureGroup.
	summaryKindGroup = 1
	// The value is 2 × period, plus 1 for the future rows.
	summaryKindPeriod = summaryKindGroup + uint64(len(record.Signals))

	// maxIntervalCount bounds the memory of a timeSummary, approximately.
	maxIntervalCount = 1024
)

func getSubjectSummaryKey(fingerprint uint64) uint64 { return uint64(uint16(fingerprint)) }

// hashFutureGroup returns 14 bits of the hash of a result of getServiceValue, followed by statusClass.
func hashFutureGroup(serviceValue []byte, statusClass uint32, indexKey uint64) uint16 {
	return uint16(xxh3.HashSeed(serviceValue, indexKey)>>48)&^statusMask | uint16(statusClass)
}

func getGroupSummaryKey(signalIndex int, hash uint16) uint64 {
	return (summaryKindGroup+uint64(signalIndex))<<32 | uint64(hash)
}

func (t *timeIndex) getPeriodSummaryKey(signalIndex int, second uint64) uint64 {
	key := (summaryKindPeriod+uint64(signalIndex))<<32 | second/periodSeconds<<1
	if t.Tables[signalIndex].isFuture(second) {
		key++
	}
	return key
}

// TimeRange is the times from MinTime through MaxTime.
type TimeRange struct{ MinTime, MaxTime uint64 }

var (
	allTimes = TimeRange{0, math.MaxUint64}
	noTimes  = TimeRange{math.MaxUint64, 0}
)

// IsEmpty reports whether r has no time.
func (r TimeRange) IsEmpty() bool { return r.MinTime > r.MaxTime }

func (r TimeRange) intersect(other TimeRange) TimeRange {
	return TimeRange{max(r.MinTime, other.MinTime), min(r.MaxTime, other.MaxTime)}
}

// getSeconds returns the seconds that r overlaps.
func (r TimeRange) getSeconds() secondRange {
	if r.IsEmpty() {
		return secondRange{}
	}
	return secondRange{r.MinTime / nanosecondsPerSecond, r.MaxTime/nanosecondsPerSecond + 1}
}

// interval is the regular or the future rows of consecutive periods. first and last are values of summaryKindPeriod.
type interval struct{ first, last, rowCount uint32 }

func (i interval) isFuture() bool { return i.first&1 != 0 }

// timeSummary is the part of the count index that stays in memory. It tells in which periods a segment
// has rows, and whose the future rows are, so that outlying times do not make every query read it.
type timeSummary struct {
	// Each list is sorted.
	intervals      [len(record.Signals)][]interval
	futureGroups   [len(record.Signals)][]uint16
	futureSubjects []uint16
	indexKey       uint64
}

// readTimeSummary returns nil if table is empty or unreadable. Queries then rule out
// fewer segments, and Verify reports any damage.
func (f *File) readTimeSummary(table blockTable) *timeSummary {
	reader := f.acquireCountReader()
	defer reader.release()
	cells, err := reader.appendAllCells(reader.fences, table)
	if reader.fences = cells[:0]; err != nil || table.Count == 0 {
		return nil
	}
	summary := &timeSummary{indexKey: f.indexKey}
	cutKind := func(kind uint64) (ofKind []countCell) {
		count := sort.Search(len(cells), func(index int) bool { return cells[index].key>>32 > kind })
		ofKind, cells = cells[:count], cells[count:]
		return ofKind
	}
	summary.futureSubjects = listHashes(cutKind(summaryKindSubject))
	for index := range summary.futureGroups {
		summary.futureGroups[index] = listHashes(cutKind(summaryKindGroup + uint64(index)))
	}
	for index := range summary.intervals {
		summary.intervals[index] = listIntervals(cutKind(summaryKindPeriod + uint64(index)))
	}
	return summary
}

func listHashes(cells []countCell) []uint16 {
	hashes := make([]uint16, len(cells))
	for index, cell := range cells {
		hashes[index] = uint16(cell.key)
	}
	return hashes
}

func listIntervals(cells []countCell) []interval {
	cellsPerInterval := len(cells)/maxIntervalCount + 1
	intervals := make([]interval, 0, len(cells)/cellsPerInterval)
	for index, cell := range cells {
		next := interval{uint32(cell.key), uint32(cell.key), cell.count}
		if last := len(intervals) - 1; index%cellsPerInterval != 0 && intervals[last].isFuture() == next.isFuture() {
			intervals[last].last, intervals[last].rowCount = next.last, intervals[last].rowCount+next.rowCount
		} else {
			intervals = append(intervals, next)
		}
	}
	return intervals
}

// getIntervalTimes bounds the times of the rows of signal in i.
func (h *Header) getIntervalTimes(signal record.Signal, i interval) TimeRange {
	seconds := secondRange{uint64(i.first>>1) * periodSeconds, uint64(i.last>>1+1) * periodSeconds}
	if futureSecond := h.Times.Tables[signal-1].FutureSecond; i.isFuture() {
		seconds.first = max(seconds.first, futureSecond)
	} else if futureSecond != 0 {
		seconds.end = min(seconds.end, futureSecond)
	}
	return seconds.getTimes().intersect(h.Signals[signal-1].getTimes())
}

// findIntervals returns the intervals of signal that overlap times. It requires hasTimeSummary.
func (h *Header) findIntervals(signal record.Signal, times TimeRange) []interval {
	intervals, firstValue := h.summary.intervals[signal-1], uint32(times.MinTime/nanosecondsPerSecond/periodSeconds<<1)
	intervals = intervals[sort.Search(len(intervals), func(index int) bool { return intervals[index].last >= firstValue }):]
	for len(intervals) > 0 && h.getIntervalTimes(signal, intervals[0]).MaxTime < times.MinTime {
		intervals = intervals[1:]
	}
	isAfter := func(index int) bool { return h.getIntervalTimes(signal, intervals[index]).MinTime > times.MaxTime }
	if times.IsEmpty() || len(intervals) == 0 || isAfter(0) {
		return nil
	}
	return intervals[:sort.Search(len(intervals), isAfter)]
}

func (h *Header) hasTimeSummary(signal record.Signal) bool {
	return h.summary != nil && signal != record.Links
}

// narrowTimes returns bounds of the times of the rows of signal within times.
func (h *Header) narrowTimes(signal record.Signal, times TimeRange) TimeRange {
	if times = times.intersect(h.Signals[signal-1].getTimes()); times.IsEmpty() || !h.hasTimeSummary(signal) {
		return times
	}
	intervals := h.findIntervals(signal, times)
	if len(intervals) == 0 {
		return noTimes
	}
	return times.intersect(TimeRange{h.getIntervalTimes(signal, intervals[0]).MinTime, h.getIntervalTimes(signal, intervals[len(intervals)-1]).MaxTime})
}

// isSelectiveRange reports whether the time table finds the pages of times with less work than
// reading all that the page table admits: whether a tenth of the rows can be outside.
func (h *Header) isSelectiveRange(signal record.Signal, times TimeRange) bool {
	if !h.hasTimeSummary(signal) {
		return false
	}
	var insideCount uint64
	for _, i := range h.findIntervals(signal, times) {
		if bounds := h.getIntervalTimes(signal, i); bounds.intersect(times) == bounds {
			insideCount += uint64(i.rowCount)
		}
	}
	return 10*insideCount < 9*h.Signals[signal-1].RowCount
}

// canMatchFuture reports whether a future row can pass the hints of s. It requires hasTimeSummary.
func (s *Selection) canMatchFuture(header *Header, isSubjectIndexed bool) bool {
	summary := header.summary
	if s.Subject != nil && isSubjectIndexed && header.Times.HasFutureSubjects {
		if _, isFound := slices.BinarySearch(summary.futureSubjects, uint16(FingerprintSubject(*s.Subject))); !isFound {
			return false
		}
	}
	if len(s.ServiceNames) == 0 || header.Counts.ServiceAttributePageCounts[s.Signal-1] > 0 {
		return true
	}
	return slices.ContainsFunc(listServiceValues(s.ServiceNames), func(value []byte) bool {
		first, count := hashFutureGroup(value, 0, summary.indexKey), uint16(1<<statusBits)
		if s.Status != nil {
			first, count = first|uint16(getStatusClass(*s.Status)), 1
		}
		hashes := summary.futureGroups[s.Signal-1]
		index, _ := slices.BinarySearch(hashes, first)
		return index < len(hashes) && hashes[index]-first < count
	})
}

// TimeCursor bounds the times of the selected rows of one segment that CutSlice has not returned.
type TimeCursor struct {
	TimeRange
	// header is nil if a slice takes as long to plan as the whole segment.
	header *Header
	signal record.Signal
	// cutRowCount estimates the rows in the slices so far.
	cutRowCount uint64
}

// NewTimeCursor returns the cursor for a header that CanMatch. It reads no file. isSubjectIndexed
// states that the subject index of the segment lists every row that matches s.Subject.
func (s *Selection) NewTimeCursor(header *Header, isSubjectIndexed bool) TimeCursor {
	s = s.resolveServiceLabel(header)
	cursor := TimeCursor{TimeRange: s.getTimes(), signal: s.Signal}
	if header.hasTimeSummary(s.Signal) {
		if regular := (secondRange{0, header.Times.Tables[s.Signal-1].FutureSecond}); !regular.isEmpty() && !s.canMatchFuture(header, isSubjectIndexed) {
			cursor.TimeRange = cursor.intersect(regular.getTimes())
		}
		if s.Subject == nil && s.TraceID == nil {
			cursor.header = header
		}
	}
	cursor.TimeRange = header.narrowTimes(s.Signal, cursor.TimeRange)
	return cursor
}

// CutSlice removes the newest times from c, or with oldestFirst the oldest, and returns them for
// Selection.PageTimes. A slice has about three times the rows of those before it, or minRowCount.
func (c *TimeCursor) CutSlice(minRowCount uint64, oldestFirst bool) TimeRange {
	slice := c.TimeRange
	if c.TimeRange = noTimes; c.header == nil {
		return slice
	}
	intervals, endRowCount := c.header.findIntervals(c.signal, slice), c.cutRowCount+max(minRowCount, 3*c.cutRowCount)
	for position := range intervals {
		index := position
		if !oldestFirst {
			index = len(intervals) - 1 - position
		}
		bounds, rowCount := c.header.getIntervalTimes(c.signal, intervals[index]), uint64(intervals[index].rowCount)
		seconds, totalSeconds := bounds.intersect(slice).getSeconds(), max(bounds.getSeconds().countSeconds(), 1)
		cutSeconds := min(seconds.countSeconds(), min(endRowCount-c.cutRowCount, rowCount)*totalSeconds/rowCount+1)
		c.cutRowCount += cutSeconds * rowCount / totalSeconds
		// The regular rows of most segments come after the last row of a search.
		isLastFuture := !oldestFirst && index > 0 && intervals[index].isFuture() && !intervals[index-1].isFuture()
		if cutSeconds == seconds.countSeconds() && c.cutRowCount < endRowCount && !isLastFuture {
			continue
		}
		cut, rest := secondRange{seconds.end - cutSeconds, secondLimit}, secondRange{0, seconds.end - cutSeconds}
		if oldestFirst {
			cut, rest = secondRange{0, seconds.first + cutSeconds}, secondRange{seconds.first + cutSeconds, secondLimit}
		}
		c.TimeRange = c.header.narrowTimes(c.signal, slice.intersect(rest.getTimes()))
		return slice.intersect(cut.getTimes())
	}
	return slice
}
