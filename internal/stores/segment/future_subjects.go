package segment

import (
	"cmp"
	"math"
	"slices"
)

// The future subjects of a page with a future row are the subjects and owners of its future rows. A Writer
// learns only at its end which rows those are, so it remembers just the outliers: rows more than
// minOutlierNanoseconds after the oldest of their page. If a future row is no outlier, all rows count.
const (
	minOutlierNanoseconds = 24 * 3600 * nanosecondsPerSecond
	// maxOutlierFingerprintCount bounds the memory of a Writer at 16 MiB. Beyond it, no future subject is listed.
	maxOutlierFingerprintCount = 1 << 20
)

func isOutlier(time, minTime uint64) bool { return time-minTime > minOutlierNanoseconds }

// timedFingerprint has the time of the newest row with fingerprint.
type timedFingerprint struct{ fingerprint, time uint64 }

// pageOutliers describes a page with an outlier.
type pageOutliers struct {
	// maxOtherTime is that of the newest row which is no outlier.
	maxOtherTime uint64
	fingerprints []timedFingerprint
}

// addOutliers notes the outliers of the page with number, whose rows in e have times.
func (b *summaryBuilder) addOutliers(number int, e *pageEncoder, times []uint64) {
	minTime, maxTime := findBounds(times)
	if !isOutlier(maxTime, minTime) || b.outlierFingerprintCount > maxOutlierFingerprintCount {
		return
	}
	var outliers pageOutliers
	for _, time := range times {
		if !isOutlier(time, minTime) {
			outliers.maxOtherTime = max(outliers.maxOtherTime, time)
		}
	}
	e.forEachRowFingerprint(func(rowIndex int, fingerprint uint64) {
		if isOutlier(times[rowIndex], minTime) {
			outliers.fingerprints = append(outliers.fingerprints, timedFingerprint{fingerprint, times[rowIndex]})
		}
	})
	slices.SortFunc(outliers.fingerprints, func(first, second timedFingerprint) int {
		return cmp.Or(cmp.Compare(first.fingerprint, second.fingerprint), cmp.Compare(second.time, first.time))
	})
	outliers.fingerprints = slices.Clone(slices.CompactFunc(outliers.fingerprints, func(first, second timedFingerprint) bool { return first.fingerprint == second.fingerprint }))
	if b.outliersByPage == nil {
		b.outliersByPage = map[int]pageOutliers{}
	}
	b.outliersByPage[number], b.outlierFingerprintCount = outliers, b.outlierFingerprintCount+len(outliers.fingerprints)
}

// forEachRowFingerprint visits the named subjects, the mentions and the owners of each row.
func (e *pageEncoder) forEachRowFingerprint(visit func(rowIndex int, fingerprint uint64)) {
	var named []uint64
	pending := e.subjects
	for rowIndex, code := range e.getValues(valueSubjectCode) {
		if code > codeRepeat {
			named, pending = pending[:code-1], pending[code-1:]
		}
		for index := 0; code != codeAbsent && index < len(named); index++ {
			visit(rowIndex, named[index])
		}
	}
	references, valueCount := e.mentions.references, uint64(0)
	takeValueIndex := func() uint64 {
		distance := references[0]
		if references = references[1:]; distance == 0 {
			valueCount, distance = valueCount+1, 1
		}
		return valueCount - distance
	}
	for rowIndex, count := range e.mentions.counts {
		for range count {
			visit(rowIndex, e.mentions.values[takeValueIndex()])
		}
	}
	references, valueCount = e.owners.references, 0
	firstRow := 0
	for run, length := range e.owners.lengths {
		for range e.owners.counts[run] {
			fingerprint := FingerprintSubject(e.owners.values[takeValueIndex()].Digest)
			for index := range int(length) {
				visit(firstRow+index, fingerprint)
			}
		}
		firstRow += int(length)
	}
}

// appendFutureSubjects appends the distinct future subjects of a written page with a future row.
func (w *Writer) appendFutureSubjects(dst []uint64, number int) []uint64 {
	table := &w.header.Times.Tables[w.pages[number].signal-1]
	outliers, hasOutlier := w.counts.summary.outliersByPage[number]
	if !hasOutlier || table.isFuture(outliers.maxOtherTime/nanosecondsPerSecond) {
		for _, entry := range w.entriesByPage[number].subjects {
			dst = append(dst, entry>>pageNumberBits)
		}
		slices.Sort(dst)
		return slices.Compact(dst)
	}
	for _, outlier := range outliers.fingerprints {
		if table.isFuture(outlier.time / nanosecondsPerSecond) {
			dst = append(dst, outlier.fingerprint)
		}
	}
	return dst
}

// listFutureSubjects returns the sorted future subjects of a page with the selected rows of the loaded page.
func (n *patchPlanner) listFutureSubjects(selected []uint16) ([]uint64, error) {
	p := &n.page
	if !n.patch.header.Times.hasFutureRow(&p.entry) {
		return nil, nil
	}
	if err := n.file.decodePage(p, columnTime|columnSubjects|ColumnOwners); err != nil {
		return nil, err
	}
	minTime, minFutureTime := uint64(math.MaxUint64), uint64(math.MaxUint64)
	hasFutureRow := false
	for _, index := range selected {
		time := p.rows[index].time
		if minTime = min(minTime, time); n.patch.header.Times.Tables[p.signal-1].isFuture(time / nanosecondsPerSecond) {
			minFutureTime, hasFutureRow = min(minFutureTime, time), true
		}
	}
	var fingerprints []uint64
	for _, index := range selected {
		if r := &p.rows[index]; hasFutureRow && (r.time >= minFutureTime || !isOutlier(minFutureTime, minTime)) {
			fingerprints = appendOwnerFingerprints(append(fingerprints, p.getSubjects(r)...), p.getOwners(r))
		}
	}
	return sortDistinct(fingerprints), nil
}

// uncountFutureSubjects notes that the loaded page, which had the future subjects stored, keeps the rows retained.
func (n *patchPlanner) uncountFutureSubjects(stored []uint64, retained []uint16) error {
	remaining, err := n.listFutureSubjects(retained)
	// A count block has no room for a new key.
	if len(subtractSorted(remaining, stored)) > 0 {
		n.patch.header.Times.HasFutureSubjects = false
	}
	n.futureFingerprints = append(n.futureFingerprints, subtractSorted(stored, remaining)...)
	return err
}
