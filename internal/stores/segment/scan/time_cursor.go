package scan

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// TimeCursor bounds the times of the selected rows of one segment that CutSlice has not returned.
type TimeCursor struct {
	segment.TimeRange
	// header is nil if a slice takes as long to plan as the whole segment.
	header *segment.Header
	signal record.Signal
	// cutRowCount estimates the rows in the slices so far.
	cutRowCount uint64
}

// NewTimeCursor returns the cursor for a header that CanMatch. It reads no file. isSubjectIndexed
// states that the subject index of the segment lists every row that matches s.Subject.
func (s *Selection) NewTimeCursor(header *segment.Header, isSubjectIndexed bool) TimeCursor {
	s = s.resolveServiceLabel(header)
	cursor := TimeCursor{TimeRange: s.getTimes(), signal: s.Signal}
	if header.HasTimeSummary(s.Signal) {
		filter, subject := s.getCountFilter(), s.Subject
		if !isSubjectIndexed {
			subject = nil
		}
		if regular := (segment.SecondRange{First: 0, End: header.Times.Tables[s.Signal-1].FutureSecond}); !regular.IsEmpty() && !filter.CanMatchFuture(header, subject) {
			cursor.TimeRange = cursor.Intersect(regular.GetTimes())
		}
		if s.Subject == nil && s.TraceID == nil {
			cursor.header = header
		}
	}
	cursor.TimeRange = header.NarrowTimes(s.Signal, cursor.TimeRange)
	return cursor
}

// CutSlice removes the newest times from c, or with oldestFirst the oldest, and returns them for
// Selection.PageTimes. A slice has about three times the rows of those before it, or minRowCount.
func (c *TimeCursor) CutSlice(minRowCount uint64, oldestFirst bool) segment.TimeRange {
	slice := c.TimeRange
	if c.TimeRange = segment.NoTimes; c.header == nil {
		return slice
	}
	intervals, endRowCount := c.header.FindIntervals(c.signal, slice), c.cutRowCount+max(minRowCount, 3*c.cutRowCount)
	for position := range intervals {
		index := position
		if !oldestFirst {
			index = len(intervals) - 1 - position
		}
		bounds, rowCount := c.header.GetIntervalTimes(c.signal, intervals[index]), uint64(intervals[index].RowCount)
		seconds, totalSeconds := bounds.Intersect(slice).GetSeconds(), max(bounds.GetSeconds().CountSeconds(), 1)
		cutSeconds := min(seconds.CountSeconds(), min(endRowCount-c.cutRowCount, rowCount)*totalSeconds/rowCount+1)
		c.cutRowCount += cutSeconds * rowCount / totalSeconds
		// The regular rows of most segments come after the last row of a search.
		isLastFuture := !oldestFirst && index > 0 && intervals[index].IsFuture() && !intervals[index-1].IsFuture()
		if cutSeconds == seconds.CountSeconds() && c.cutRowCount < endRowCount && !isLastFuture {
			continue
		}
		cut, rest := segment.SecondRange{First: seconds.End - cutSeconds, End: segment.SecondLimit}, segment.SecondRange{First: 0, End: seconds.End - cutSeconds}
		if oldestFirst {
			cut, rest = segment.SecondRange{First: 0, End: seconds.First + cutSeconds}, segment.SecondRange{First: seconds.First + cutSeconds, End: segment.SecondLimit}
		}
		c.TimeRange = c.header.NarrowTimes(c.signal, slice.Intersect(rest.GetTimes()))
		return slice.Intersect(cut.GetTimes())
	}
	return slice
}
