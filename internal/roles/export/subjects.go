package export

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// fingerprintList collects the first 8 bytes of subject digests or of trace digests.
type fingerprintList struct {
	values []uint64
	// sortedCount is the length of values after the last compact.
	sortedCount int
}

// forEachDigest visits the subjects and the owners of rows[index], without inherited tokens that repeat those of the previous row.
func forEachDigest(rows []record.Row, index int, visit func(record.SubjectDigest)) {
	subjects := rows[index].Subjects
	if index > 0 {
		subjects = tombstone.TrimRepeatedTokens(&rows[index], &rows[index-1])
	}
	for _, digest := range subjects {
		visit(digest)
	}
	for _, owner := range rows[index].Owners {
		visit(owner.Digest)
	}
}

func (l *fingerprintList) add(value uint64) {
	if len(l.values) == 0 || l.values[len(l.values)-1] != value {
		l.values = append(l.values, value)
	}
}

func (l *fingerprintList) addRows(rows []record.Row) {
	for index := range rows {
		forEachDigest(rows, index, func(digest record.SubjectDigest) { l.add(binary.LittleEndian.Uint64(digest[:])) })
	}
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
		l.values = slices.Clone(slices.Compact(encoding.SortHashes(l.values)))
		l.sortedCount = len(l.values)
	}
	return l.values
}

// subjectFilter tells which subjects and traces a part may hold.
type subjectFilter struct {
	bloomFilter
	// fingerprints spares a download the reading of the part. It is nil once it
	// has outgrown the first layer of bloomFilter.
	fingerprints *fingerprintList
	// The lists of traces are exact, because one erasure probes them with thousands of link
	// tombstones. ledger.DownloadReport defines the two.
	anonymousTraces, identifiedTraces fingerprintList
	// hasOmittedTraces is set once the lists have been emptied to save memory. With isInFile, the filter file has them and the layers.
	hasOmittedTraces, isInFile bool
}

// newSubjectFilter returns a filter for about rowCount rows. The caller must release it.
func (m *Manager) newSubjectFilter(rowCount int64) *subjectFilter {
	return &subjectFilter{bloomFilter: newBloomFilter(rowCount, &m.filterLayerBytes), fingerprints: new(fingerprintList)}
}

// release returns the memory of f, which may be nil, to the budget of the node.
func (f *subjectFilter) release() {
	if f != nil {
		f.nodeBytes.Add(-f.addedBytes)
		f.addedBytes = 0
	}
}

func (f *subjectFilter) addRows(view *tombstone.View, rows []record.Row) {
	f.addDigests(rows)
	if !f.hasOmittedTraces {
		f.addTraces(view.Digester(), rows)
	}
	if f.fingerprints == nil {
		return
	}
	if f.fingerprints.addRows(rows); f.fingerprints.sortedCount > len(f.layers[0]) {
		f.fingerprints = nil
	}
}

// listFingerprintsLocked returns those of the subjects of p under the rules of view, or under
// newer ones. The caller holds the lock of p.
func (e *localExport) listFingerprintsLocked(ctx context.Context, p *part, view *tombstone.View) ([]uint64, error) {
	if p.filter != nil && p.filter.fingerprints != nil && p.stamp.Rules >= view.Stamp().Rules {
		return p.filter.fingerprints.compact(), nil
	}
	var list fingerprintList
	err := readSource(ctx, e.manager.env.FS, e.getSourcePath(&p.version), p.RowCount, func(batch *record.Batch, _ []byte) error {
		return matchInChunks(view.Matcher(), batch, func(rows []record.Row) error {
			list.addRows(rows)
			return nil
		})
	})
	return list.compact(), err
}

// buildReportLocked returns what the ledger needs to know of download, for the receipts of erasures that come
// after the files are gone. It shares no memory with p. The caller holds the lock of p, which is examined.
func (e *localExport) buildReportLocked(ctx context.Context, p *part, view *tombstone.View, download client.DownloadedExport) (*ledger.DownloadReport, error) {
	filter := e.loadFilterLocked(p)
	if filter == nil {
		return nil, status.Errorf(status.Unavailable, "the holder is checking part %s again", p.ID)
	}
	fingerprints, err := e.listFingerprintsLocked(ctx, p, view)
	report := &ledger.DownloadReport{
		Export: download, Fingerprints: slices.Clone(fingerprints), Rules: view.Stamp().Rules, CheckedSequence: p.stamp.Sequence,
		AnonymousTraces:  ledger.EncodeTraceHashes(filter.anonymousTraces.compact()),
		IdentifiedTraces: ledger.EncodeTraceHashes(filter.identifiedTraces.compact()),
	}
	switch {
	case len(report.AnonymousTraces)+len(report.IdentifiedTraces) == 0:
	case e.getIncompleteArrival() != nil:
		report.OwnerRules = new(logpos.Sequence(ledger.UnknownRules))
	case e.ownerRules < report.Rules:
		report.OwnerRules = &e.ownerRules
	}
	return report, err
}

// recordNewSubjectsLocked records the subjects of the downloads of p again if view has newer
// rules. The caller holds the lock of p.
func (e *localExport) recordNewSubjectsLocked(ctx context.Context, p *part, view *tombstone.View) error {
	if len(p.Downloads) == 0 || p.RecordedRules >= view.Stamp().Rules {
		return nil
	}
	fingerprints, err := e.listFingerprintsLocked(ctx, p, view)
	if err == nil {
		err = e.reportDownloads(ctx, p, ledger.DownloadReport{Fingerprints: fingerprints, Rules: view.Stamp().Rules})
	}
	if err == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		p.RecordedRules = view.Stamp().Rules
	}
	return err
}

// reportDownloads calls Config.RecordDownload with report for each download of p until it succeeds.
func (e *localExport) reportDownloads(ctx context.Context, p *part, report ledger.DownloadReport) error {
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
