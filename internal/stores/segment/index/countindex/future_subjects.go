package countindex

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// The future subjects of a page with a future row are the subjects and owners of its future rows. A Writer
// learns only at its end which rows those are, so it remembers just the outliers: rows more than
// minOutlierNanoseconds after the oldest of their page. If a future row is no outlier, all rows count.
const (
	minOutlierNanoseconds = 24 * 3600 * page.NanosecondsPerSecond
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

// addOutliers records the outliers of the page with number, whose rows in e have times.
func (b *summaryBuilder) addOutliers(number int, e *page.Encoder, times []uint64) {
	minTime, maxTime := encoding.FindBounds(times)
	if !isOutlier(maxTime, minTime) || b.outlierFingerprintCount > maxOutlierFingerprintCount {
		return
	}
	var outliers pageOutliers
	for _, time := range times {
		if !isOutlier(time, minTime) {
			outliers.maxOtherTime = max(outliers.maxOtherTime, time)
		}
	}
	e.ForEachRowFingerprint(func(rowIndex int, fingerprint uint64) {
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

// appendFutureSubjects appends the distinct future subjects of a written page with a future row.
func (w *countWriter) appendFutureSubjects(dst []uint64, number int) []uint64 {
	table := &w.Header.Times.Tables[w.Pages[number].Signal-1]
	outliers, hasOutlier := w.counts.summary.outliersByPage[number]
	if !hasOutlier || table.IsFuture(outliers.maxOtherTime/page.NanosecondsPerSecond) {
		for _, entry := range w.GetSubjectEntries(number) {
			dst = append(dst, entry>>page.NumberBits)
		}
		slices.Sort(dst)
		return slices.Compact(dst)
	}
	for _, outlier := range outliers.fingerprints {
		if table.IsFuture(outlier.time / page.NanosecondsPerSecond) {
			dst = append(dst, outlier.fingerprint)
		}
	}
	return dst
}

// ListFutureSubjects returns the sorted future subjects of a page with the selected rows of the loaded page.
func (u *Updater) ListFutureSubjects(selected []uint16) ([]uint64, error) {
	p := u.page
	if !u.patch.Header.Times.HasFutureRow(&p.Entry) {
		return nil, nil
	}
	if err := u.file.DecodePage(p, page.ColumnTime|page.ColumnSubjects|page.ColumnOwners); err != nil {
		return nil, err
	}
	minTime, minFutureTime := uint64(math.MaxUint64), uint64(math.MaxUint64)
	hasFutureRow := false
	for _, index := range selected {
		time := p.Rows[index].Time
		if minTime = min(minTime, time); u.patch.Header.Times.Tables[p.Signal-1].IsFuture(time / page.NanosecondsPerSecond) {
			minFutureTime, hasFutureRow = min(minFutureTime, time), true
		}
	}
	var fingerprints []uint64
	for _, index := range selected {
		if r := &p.Rows[index]; hasFutureRow && (r.Time >= minFutureTime || !isOutlier(minFutureTime, minTime)) {
			fingerprints = page.AppendOwnerFingerprints(append(fingerprints, p.GetSubjects(r)...), p.GetOwners(r))
		}
	}
	return encoding.SortDistinct(fingerprints), nil
}

// UncountFutureSubjects records that the loaded page, which had the future subjects stored, keeps the rows retained.
func (u *Updater) UncountFutureSubjects(stored []uint64, retained []uint16) error {
	remaining, err := u.ListFutureSubjects(retained)
	// A count block has no room for a new key.
	if len(encoding.SubtractSorted(remaining, stored)) > 0 {
		u.patch.Header.Times.HasFutureSubjects = false
	}
	u.futureFingerprints = append(u.futureFingerprints, encoding.SubtractSorted(stored, remaining)...)
	return err
}
