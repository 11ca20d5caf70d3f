package segment

import "slices"

const (
	// The regular rows end at the first gap after their median that is longer than
	// minFutureGapSeconds and than 1/futureGapDivisor of their interquartile range.
	minFutureGapSeconds = 4
	futureGapDivisor    = 16
	// With more than maxFutureSubjectCount of the 65,536 keys, too many subjects would match.
	maxFutureSubjectCount = 16384
)

// findFutureSecond returns the timeTable.FutureSecond of the sorted seconds, which have rowCount rows.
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
	cells, subjectCells []countCell
	// futureRuns holds the counted runs of the future rows of one signal.
	futureRuns   []uint32
	fingerprints []uint64

	outliersByPage          map[int]pageOutliers
	outlierFingerprintCount int
}

// addSubjects counts each of b.fingerprints count times.
func (b *summaryBuilder) addSubjects(count uint32) {
	for _, fingerprint := range b.fingerprints {
		b.subjectCells = append(b.subjectCells, countCell{getSubjectSummaryKey(fingerprint), count})
	}
}

// addSummaryTokens counts the inherited tokens of a dictionary entry count times.
func (w *Writer) addSummaryTokens(column int, id, count uint32) {
	b := &w.counts.summary
	b.fingerprints = w.options.FindTokens.appendTokens(b.fingerprints[:0], &w.symbolRow, column, w.dictionaries[column].values.get(id))
	b.addSubjects(count)
}

// summarizeSeconds counts the rows of one signal by period, and its future rows by group and by the
// tokens of their resource.
func (w *Writer) summarizeSeconds(signalIndex int, seconds []*secondRuns) {
	b, index := &w.counts.summary, &w.header.Times
	b.futureRuns = b.futureRuns[:0]
	for _, runs := range seconds {
		b.cells = append(b.cells, countCell{index.getPeriodSummaryKey(signalIndex, runs.second), runs.rowCount})
		if index.Tables[signalIndex].isFuture(runs.second) {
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
		hash := hashFutureGroup(w.counts.services.get(uint32(w.counts.getService(source))), key&statusMask, w.options.IndexKey)
		if b.cells = append(b.cells, countCell{getGroupSummaryKey(signalIndex, hash), rowCount}); source < maxDictionaryEntryCount {
			w.addSummaryTokens(symbolResource, source, rowCount)
		}
	}
}

// writeTimeSummary follows summarizeSeconds. It adds the future subjects of each page with a future
// row, and the tokens of every scope if there is such a page.
func (w *Writer) writeTimeSummary() {
	b, index, hasFutureRow := &w.counts.summary, &w.header.Times, false
	for number := range w.pages {
		if !index.hasFutureRow(&w.pages[number]) {
			continue
		}
		b.fingerprints, hasFutureRow = w.appendFutureSubjects(b.fingerprints[:0], number), true
		if b.addSubjects(1); len(b.subjectCells) > 4*maxFutureSubjectCount {
			if b.subjectCells = mergeCells(b.subjectCells); len(b.subjectCells) > maxFutureSubjectCount {
				break
			}
		}
	}
	for id := 1; hasFutureRow && id < len(w.dictionaries[symbolScope].values.spans); id++ {
		w.addSummaryTokens(symbolScope, uint32(id), 1)
	}
	subjectCells := mergeCells(b.subjectCells)
	b.outliersByPage = nil
	if index.HasFutureSubjects = len(subjectCells) <= maxFutureSubjectCount && b.outlierFingerprintCount <= maxOutlierFingerprintCount; index.HasFutureSubjects {
		w.writeCells(subjectCells)
	}
	w.writeCells(mergeCells(b.cells))
	index.Summary, _ = w.finishCountBlocks()
}
