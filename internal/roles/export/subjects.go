package export

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// fingerprintList collects the first 8 bytes of subject digests or of trace digests.
type fingerprintList struct {
	values []uint64
	// sortedCount is the length of values after the last compact.
	sortedCount int
}

func getFingerprint(digest record.SubjectDigest) uint64 { return binary.LittleEndian.Uint64(digest[:]) }

// forEachFingerprint visits each subject and each owner of rows at least once.
func forEachFingerprint(rows []record.Row, visit func(uint64)) {
	for index := range rows {
		if index > 0 && slices.Equal(rows[index].Subjects, rows[index-1].Subjects) && slices.Equal(rows[index].Owners, rows[index-1].Owners) {
			continue
		}
		for _, digest := range rows[index].Subjects {
			visit(getFingerprint(digest))
		}
		for _, owner := range rows[index].Owners {
			visit(getFingerprint(owner.Digest))
		}
	}
}

func (l *fingerprintList) add(value uint64) {
	if len(l.values) == 0 || l.values[len(l.values)-1] != value {
		l.values = append(l.values, value)
	}
}

func (l *fingerprintList) addRows(rows []record.Row) {
	forEachFingerprint(rows, l.add)
	l.compactIfDoubled()
}

func (l *fingerprintList) compactIfDoubled() {
	if len(l.values) > 2*l.sortedCount {
		l.compact()
	}
}

// compact returns the distinct values in order.
func (l *fingerprintList) compact() []uint64 {
	if len(l.values) > l.sortedCount {
		l.values = slices.Clone(slices.Compact(segment.SortHashes(l.values)))
		l.sortedCount = len(l.values)
	}
	return l.values
}

// subjectFilter tells which subjects and traces a part may hold.
type subjectFilter struct {
	// fingerprints spares a download the reading of the part. Once it has more than wordCount
	// elements, it is replaced by words, a Bloom filter in which each sets 6 bits of one word.
	fingerprints *fingerprintList
	words        []uint64
	wordCount    int
	// The lists of traces are exact, because one erasure probes them with thousands of link
	// tombstones. erasure.DownloadReport defines the two.
	anonymousTraces, identifiedTraces fingerprintList
}

// newSubjectFilter returns a filter whose words take 4 bytes for each of rowCount rows.
func newSubjectFilter(rowCount int64) *subjectFilter {
	return &subjectFilter{wordCount: int(rowCount/2 + 64), fingerprints: new(fingerprintList)}
}

// cloneEmpty returns an empty filter of the size of f.
func (f *subjectFilter) cloneEmpty() *subjectFilter {
	return &subjectFilter{wordCount: f.wordCount, fingerprints: new(fingerprintList)}
}

func (f *subjectFilter) locate(fingerprint uint64) (word *uint64, mask uint64) {
	for shift := 28; shift < 64; shift += 6 {
		mask |= 1 << (fingerprint >> shift % 64)
	}
	return &f.words[fingerprint%uint64(len(f.words))], mask
}

func (f *subjectFilter) setBits(fingerprint uint64) {
	word, mask := f.locate(fingerprint)
	*word |= mask
}

func (f *subjectFilter) addRows(view *tombstone.View, rows []record.Row) {
	f.addTraces(view.Digester(), rows)
	f.addSubjects(rows)
}

func (f *subjectFilter) addSubjects(rows []record.Row) {
	if f.fingerprints == nil {
		forEachFingerprint(rows, f.setBits)
		return
	}
	if f.fingerprints.addRows(rows); f.fingerprints.sortedCount > f.wordCount {
		f.words = make([]uint64, f.wordCount)
		for _, fingerprint := range f.fingerprints.values {
			f.setBits(fingerprint)
		}
		f.fingerprints = nil
	}
}

func (f *subjectFilter) mayContain(digest record.SubjectDigest) bool {
	if f.fingerprints != nil {
		_, isFound := slices.BinarySearch(f.fingerprints.compact(), getFingerprint(digest))
		return isFound
	}
	word, mask := f.locate(getFingerprint(digest))
	return *word&mask == mask
}

// listFingerprintsLocked returns those of the subjects of p under the rules of view, or under
// newer ones. The caller holds the lock of p.
func (e *heldExport) listFingerprintsLocked(ctx context.Context, p *part, view *tombstone.View) ([]uint64, error) {
	if p.filter != nil && p.filter.fingerprints != nil && p.stamp.Rules >= view.Stamp().Rules {
		return p.filter.fingerprints.compact(), nil
	}
	var list fingerprintList
	err := readSource(ctx, e.manager.env.FS, e.getSourcePath(&p.version), p.RowCount, func(batch *record.Batch, _ []byte) error {
		view.Matcher().FillSubjects(batch)
		list.addRows(batch.Rows)
		return nil
	})
	return list.compact(), err
}

// recordSubjectsLocked stores in the ledger that the subjects and traces of p are in download, for the
// receipts of erasures that come after the files are gone. The caller holds the lock of p.
func (e *heldExport) recordSubjectsLocked(ctx context.Context, p *part, view *tombstone.View, download client.DownloadedExport) error {
	fingerprints, err := e.listFingerprintsLocked(ctx, p, view)
	if err != nil {
		return err
	}
	return e.manager.config.RecordDownload(ctx, erasure.DownloadReport{
		Export: download, Fingerprints: fingerprints, Rules: view.Stamp().Rules, CheckedSequence: p.stamp.Sequence,
		AnonymousTraces:  erasure.EncodeSortedHashes(p.filter.anonymousTraces.compact()),
		IdentifiedTraces: erasure.EncodeSortedHashes(p.filter.identifiedTraces.compact()),
	})
}

// recordNewSubjectsLocked records the subjects of the downloads of p again if view has newer
// rules. The caller holds the lock of p.
func (e *heldExport) recordNewSubjectsLocked(ctx context.Context, p *part, view *tombstone.View) error {
	if len(p.Downloads) == 0 || p.RecordedRules >= view.Stamp().Rules {
		return nil
	}
	fingerprints, err := e.listFingerprintsLocked(ctx, p, view)
	if err == nil {
		err = e.reportDownloads(ctx, p, erasure.DownloadReport{Fingerprints: fingerprints, Rules: view.Stamp().Rules})
	}
	if err == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		p.RecordedRules = view.Stamp().Rules
	}
	return err
}

// reportDownloads calls Config.RecordDownload with report for each download of p until it succeeds.
func (e *heldExport) reportDownloads(ctx context.Context, p *part, report erasure.DownloadReport) error {
	return e.manager.retryUntilDone(ctx, "report a downloaded export", func(ctx context.Context) error {
		for _, download := range p.Downloads {
			report.Export = download
			if err := e.manager.config.RecordDownload(ctx, report); err != nil {
				return err
			}
		}
		return nil
	})
}
