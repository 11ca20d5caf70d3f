package countindex

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// The regular rows end at the first gap after their median that is longer than
	// minFutureGapSeconds and than 1/futureGapDivisor of their interquartile range.
	minFutureGapSeconds = 4
	futureGapDivisor    = 16
	// With more than maxFutureSubjectCount of the 65,536 keys, too many subjects would match.
	maxFutureSubjectCount = 16384
)

// findFutureSecond returns the segment.TimeTable.FutureSecond of the sorted seconds, which have rowCount rows.
func findFutureSecond(seconds []*secondRuns, rowCount uint64) uint64 {
	var quartiles [3]int
	var precedingCount uint64
	for index, runs := range seconds {
		for quartile := int(4 * precedingCount / rowCount); quartile < len(quartiles); quartile++ {
			quartiles[quartile] = index
		}
		precedingCount += uint64(runs.rowCount)
	}
	maxGap := max(minFutureGapSeconds, (seconds[quartiles[2]].second-seconds[quartiles[0]].second)/futureGapDivisor)
	for index := quartiles[1]; index+1 < len(seconds); index++ {
		if seconds[index+1].second-seconds[index].second > maxGap {
			return seconds[index].second + 1
		}
	}
	return 0
}

// summaryBuilder collects the cells of a time summary, in any order and with equal keys.
type summaryBuilder struct {
	cells, subjectCells []celltable.Cell
	// futureRuns holds the counted runs of the future rows of one signal.
	futureRuns   []uint32
	fingerprints []uint64

	outliersByPage          map[int]pageOutliers
	outlierFingerprintCount int
}

// addSubjects counts each of b.fingerprints count times.
func (b *summaryBuilder) addSubjects(count uint32) {
	for _, fingerprint := range b.fingerprints {
		b.subjectCells = append(b.subjectCells, celltable.Cell{Key: segment.GetSubjectSummaryKey(fingerprint), Count: count})
	}
}

// addSummaryTokens counts the inherited tokens of a dictionary entry count times.
func (w *countWriter) addSummaryTokens(column int, id, count uint32) {
	b := &w.counts.summary
	b.fingerprints = w.FindTokens.AppendTokens(b.fingerprints[:0], &w.counts.symbolRow, column, w.Dictionaries[column].Get(id))
	b.addSubjects(count)
}

// summarizeSeconds counts the rows of one signal by period, and its future rows by group and by the
// tokens of their resource.
func (w *countWriter) summarizeSeconds(signalIndex int, seconds []*secondRuns) {
	b, index := &w.counts.summary, &w.Header.Times
	b.futureRuns = b.futureRuns[:0]
	for _, runs := range seconds {
		b.cells = append(b.cells, celltable.Cell{Key: index.GetPeriodSummaryKey(signalIndex, runs.second), Count: runs.rowCount})
		if index.Tables[signalIndex].IsFuture(runs.second) {
			for _, chunk := range runs.chunks {
				b.futureRuns = append(b.futureRuns, chunk...)
			}
		}
	}
	futureRuns := slices.DeleteFunc(b.futureRuns, isZoneMarker)
	slices.Sort(futureRuns)
	for len(futureRuns) > 0 {
		key, rowCount := futureRuns[0]>>runKeyShift, uint32(0)
		for ; len(futureRuns) > 0 && futureRuns[0]>>runKeyShift == key; futureRuns = futureRuns[1:] {
			rowCount += futureRuns[0] & runLengthMask
		}
		source := key >> statusBits
		hash := hashFutureGroup(w.counts.services.Get(uint32(w.counts.getService(source))), key&statusMask, w.IndexKey)
		if b.cells = append(b.cells, celltable.Cell{Key: segment.GetGroupSummaryKey(signalIndex, hash), Count: rowCount}); source < page.MaxDictionaryEntryCount {
			w.addSummaryTokens(page.SymbolResource, source, rowCount)
		}
	}
}

// writeTimeSummary follows summarizeSeconds. It adds the future subjects of each page with a future
// row, and the tokens of every scope if there is such a page.
func (w *countWriter) writeTimeSummary() {
	b, index, hasFutureRow := &w.counts.summary, &w.Header.Times, false
	for number := range w.Pages {
		if !index.HasFutureRow(&w.Pages[number]) {
			continue
		}
		b.fingerprints, hasFutureRow = w.appendFutureSubjects(b.fingerprints[:0], number), true
		if b.addSubjects(1); len(b.subjectCells) > 4*maxFutureSubjectCount {
			if b.subjectCells = celltable.MergeCells(b.subjectCells); len(b.subjectCells) > maxFutureSubjectCount {
				break
			}
		}
	}
	for id := 1; hasFutureRow && id < len(w.Dictionaries[page.SymbolScope].Spans); id++ {
		w.addSummaryTokens(page.SymbolScope, uint32(id), 1)
	}
	subjectCells := celltable.MergeCells(b.subjectCells)
	b.outliersByPage = nil
	if index.HasFutureSubjects = len(subjectCells) <= maxFutureSubjectCount && b.outlierFingerprintCount <= maxOutlierFingerprintCount; index.HasFutureSubjects {
		w.cells.WriteCells(subjectCells)
	}
	w.cells.WriteCells(celltable.MergeCells(b.cells))
	index.Summary, _ = w.cells.FinishBlocks()
}

// hashFutureGroup returns 14 bits of the hash of a result of getServiceValue, followed by statusClass.
func hashFutureGroup(serviceValue []byte, statusClass uint32, indexKey uint64) uint16 {
	return uint16(xxh3.HashSeed(serviceValue, indexKey)>>48)&^statusMask | uint16(statusClass)
}
