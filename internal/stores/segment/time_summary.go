package segment

import (
	"sort"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A key of the stored time summary is kind<<32 | value. The last two kinds are followed
// by those of the other signals.
const (
	// The value is the low 16 bits of a fingerprint that a future row can have.
	summaryKindSubject = 0
	// The value is a result of hashFutureGroup.
	summaryKindGroup = 1
	// The value is 2 × period, plus 1 for the future rows.
	SummaryKindPeriod = summaryKindGroup + uint64(len(record.Signals))

	// MaxIntervalCount bounds the memory of a timeSummary, approximately.
	MaxIntervalCount = 1024
)

// GetSubjectSummaryKey returns the key of the time summary for a fingerprint of a future row.
func GetSubjectSummaryKey(fingerprint uint64) uint64 { return uint64(uint16(fingerprint)) }

// GetGroupSummaryKey returns the key of the time summary for the hash of the service and status of a future row.
func GetGroupSummaryKey(signalIndex int, hash uint16) uint64 {
	return (summaryKindGroup+uint64(signalIndex))<<32 | uint64(hash)
}

func (t *timeIndex) GetPeriodSummaryKey(signalIndex int, second uint64) uint64 {
	key := (SummaryKindPeriod+uint64(signalIndex))<<32 | second/PeriodSeconds<<1
	if t.Tables[signalIndex].IsFuture(second) {
		key++
	}
	return key
}

// Interval is the regular or the future rows of consecutive periods. first and last are values of SummaryKindPeriod.
type Interval struct{ first, last, RowCount uint32 }

// IsFuture reports whether i has future rows.
func (i Interval) IsFuture() bool { return i.first&1 != 0 }

// timeSummary is the part of the count index that stays in memory. It tells in which periods a segment
// has rows, and whose the future rows are, so that outlying times do not make every query read it.
type timeSummary struct {
	// Each list is sorted.
	Intervals      [len(record.Signals)][]Interval
	FutureGroups   [len(record.Signals)][]uint16
	FutureSubjects []uint16
	IndexKey       uint64
}

// readTimeSummary returns nil if table is empty or unreadable. Queries then rule out
// fewer segments, and Verify reports any damage.
func (f *File) readTimeSummary(table frame.BlockTable) *timeSummary {
	var reader celltable.Reader
	reader.Reset(f.Frames)
	cells, err := reader.AppendAllCells(nil, table)
	if err != nil || table.Count == 0 {
		return nil
	}
	summary := &timeSummary{IndexKey: f.IndexKey}
	cutKind := func(kind uint64) (ofKind []celltable.Cell) {
		count := sort.Search(len(cells), func(index int) bool { return cells[index].Key>>32 > kind })
		ofKind, cells = cells[:count], cells[count:]
		return ofKind
	}
	summary.FutureSubjects = listHashes(cutKind(summaryKindSubject))
	for index := range summary.FutureGroups {
		summary.FutureGroups[index] = listHashes(cutKind(summaryKindGroup + uint64(index)))
	}
	for index := range summary.Intervals {
		summary.Intervals[index] = listIntervals(cutKind(SummaryKindPeriod + uint64(index)))
	}
	return summary
}

func listHashes(cells []celltable.Cell) []uint16 {
	hashes := make([]uint16, len(cells))
	for index, cell := range cells {
		hashes[index] = uint16(cell.Key)
	}
	return hashes
}

func listIntervals(cells []celltable.Cell) []Interval {
	cellsPerInterval := len(cells)/MaxIntervalCount + 1
	intervals := make([]Interval, 0, len(cells)/cellsPerInterval)
	for index, cell := range cells {
		next := Interval{uint32(cell.Key), uint32(cell.Key), cell.Count}
		if last := len(intervals) - 1; index%cellsPerInterval != 0 && intervals[last].IsFuture() == next.IsFuture() {
			intervals[last].last, intervals[last].RowCount = next.last, intervals[last].RowCount+next.RowCount
		} else {
			intervals = append(intervals, next)
		}
	}
	return intervals
}

// GetIntervalTimes bounds the times of the rows of signal in i.
func (h *Header) GetIntervalTimes(signal record.Signal, i Interval) TimeRange {
	seconds := SecondRange{uint64(i.first>>1) * PeriodSeconds, uint64(i.last>>1+1) * PeriodSeconds}
	if futureSecond := h.Times.Tables[signal-1].FutureSecond; i.IsFuture() {
		seconds.First = max(seconds.First, futureSecond)
	} else if futureSecond != 0 {
		seconds.End = min(seconds.End, futureSecond)
	}
	return seconds.GetTimes().Intersect(h.Signals[signal-1].getTimes())
}

// FindIntervals returns the intervals of signal that overlap times. It requires HasTimeSummary.
func (h *Header) FindIntervals(signal record.Signal, times TimeRange) []Interval {
	intervals, firstValue := h.Summary.Intervals[signal-1], uint32(times.MinTime/page.NanosecondsPerSecond/PeriodSeconds<<1)
	intervals = intervals[sort.Search(len(intervals), func(index int) bool { return intervals[index].last >= firstValue }):]
	for len(intervals) > 0 && h.GetIntervalTimes(signal, intervals[0]).MaxTime < times.MinTime {
		intervals = intervals[1:]
	}
	isAfter := func(index int) bool { return h.GetIntervalTimes(signal, intervals[index]).MinTime > times.MaxTime }
	if times.IsEmpty() || len(intervals) == 0 || isAfter(0) {
		return nil
	}
	return intervals[:sort.Search(len(intervals), isAfter)]
}

// HasTimeSummary reports whether the time summary is loaded and covers signal.
func (h *Header) HasTimeSummary(signal record.Signal) bool {
	return h.Summary != nil && signal != record.Links
}

// NarrowTimes returns bounds of the times of the rows of signal within times.
func (h *Header) NarrowTimes(signal record.Signal, times TimeRange) TimeRange {
	if times = times.Intersect(h.Signals[signal-1].getTimes()); times.IsEmpty() || !h.HasTimeSummary(signal) {
		return times
	}
	intervals := h.FindIntervals(signal, times)
	if len(intervals) == 0 {
		return NoTimes
	}
	return times.Intersect(TimeRange{h.GetIntervalTimes(signal, intervals[0]).MinTime, h.GetIntervalTimes(signal, intervals[len(intervals)-1]).MaxTime})
}

// IsSelectiveRange reports whether the time table finds the pages of times with less work than
// reading all that the page table admits: whether a tenth of the rows can be outside.
func (h *Header) IsSelectiveRange(signal record.Signal, times TimeRange) bool {
	if !h.HasTimeSummary(signal) {
		return false
	}
	var insideCount uint64
	for _, i := range h.FindIntervals(signal, times) {
		if bounds := h.GetIntervalTimes(signal, i); bounds.Intersect(times) == bounds {
			insideCount += uint64(i.RowCount)
		}
	}
	return 10*insideCount < 9*h.Signals[signal-1].RowCount
}
