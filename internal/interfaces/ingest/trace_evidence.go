package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A trace that exceeds a limit by itself is stored in parts. Each of them carries the evidence of that trace: a few of its
// records, which name enough values to give the part the verdict of the whole. The evidence depends on the rules and the
// tombstones, so it is in no digest. The leader only links it, and a retry may select other records.

const (
	// maxEvidenceValueCount is the most values of one key that the evidence needs. The trace
	// stays shared if link.MaxValueCount of them are erased before a leader counts them.
	maxEvidenceValueCount = 2*link.MaxValueCount + 1
	// The evidence takes at most a share of each limit, so that it does not multiply the parts.
	// With MaxBodyBytes, maxEvidenceBytes stays below transport.MaxPayloadBytes.
	maxEvidenceBytes      = 24 << 20
	maxEvidenceRowCount   = otlp.MaxRowCount / 2
	maxEvidenceProbeCount = subject.MaxProbeCount / 2
	maxEvidenceTokenCount = subject.MaxInheritedTokenCount / 2
	// maxScannedProbeCount bounds the probes of several records that are scanned together. Their
	// node may be the leader of another batch at the same time, which can have subject.MaxProbeCount.
	maxScannedProbeCount = subject.MaxProbeCount / 8
	// chunkBytes is the size of the records that are scanned together, so that few scans exceed maxScannedProbeCount.
	chunkBytes = 256 << 10
	// probeBytes is the memory of the digest and the naming of one probe.
	probeBytes = 40
)

// valueGroup identifies the values that count together. An erased value vetoes, and does not make a trace shared.
type valueGroup struct {
	traceID  [16]byte
	key      record.KeyID
	isErased bool
}

// evidenceRecord is a record that names a value of the evidence.
type evidenceRecord struct {
	row       record.Row
	byteCount int
	// isCopied is set once row no longer aliases the batch of its part.
	isCopied bool
	// namesErasedSubject is set if row leaves a pending marker.
	namesErasedSubject bool
}

// evidenceValue is a value with the smallest record that names it.
type evidenceValue struct {
	digest record.SubjectDigest
	source *evidenceRecord
}

// evidenceSelector selects the evidence of the traces in one range of a request.
type evidenceSelector struct {
	splitter *requestSplitter
	view     *tombstone.View
	// values has those of each group that have the smallest records.
	values  map[valueGroup][]evidenceValue
	namings []record.Naming
	digests []record.SubjectDigest
	// reservedProbeBytes covers the namings above the usual number.
	reservedProbeBytes int
}

// selectEvidence returns the evidence of the records that keys selects. Its memory stays reserved.
func (r *requestSplitter) selectEvidence(ctx context.Context, keys otlp.KeyRange) (protocol.Evidence, error) {
	config := &r.service.config
	if r.request.signal == record.Metrics || !subject.TraceMatcherGate.IsOpen(config.View.Map().ClusterVersion) {
		return protocol.Evidence{}, nil
	}
	s := &evidenceSelector{splitter: r, view: config.GetTombstones(), values: map[valueGroup][]evidenceValue{}}
	defer func() { r.memory.shrink(s.reservedProbeBytes) }()
	if err := s.scanRange(ctx, keys); err != nil {
		return protocol.Evidence{}, err
	}
	return s.applyLimits()
}

func checkRequestContext(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return status.Errorf(status.Unavailable, "the request has ended: %v", err)
	}
	return nil
}

// scanRange adds the evidence among the records that keys selects. It skips a record that exceeds a limit by itself.
func (s *evidenceSelector) scanRange(ctx context.Context, keys otlp.KeyRange) error {
	if err := checkRequestContext(ctx); err != nil {
		return err
	}
	if err := s.scanPart(ctx, keys); !status.Is(err, status.TooLarge) {
		return err
	}
	bounds := s.splitter.slicer.NarrowRange(keys)
	if bounds.First >= bounds.Last {
		return nil
	}
	lower, upper := bounds.Split()
	if err := s.scanRange(ctx, lower); err != nil {
		return err
	}
	return s.scanRange(ctx, upper)
}

// scanPart is scanRange for records within the limits of one batch, and otherwise fails with status.TooLarge.
func (s *evidenceSelector) scanPart(ctx context.Context, keys otlp.KeyRange) error {
	signal, memory := s.splitter.request.signal, s.splitter.memory
	body, err := s.splitter.slicer.SliceRecords(keys)
	if err != nil {
		return err
	}
	recordCount := otlp.CountRecords(signal, body)
	if recordCount > otlp.MaxRowCount {
		return otlp.ErrTooManyRows
	}
	partBytes := parseExpansionFactor*len(body) + record.RowBytes*recordCount
	if err := memory.grow(partBytes); err != nil {
		return err
	}
	defer memory.shrink(partBytes)
	var batch record.Batch
	if _, err := otlp.ParseWithRejected(&batch, signal, body); err != nil {
		return err
	}
	otlp.ResolveTraceIDs(batch.Rows)
	for rows := batch.Rows; len(rows) > 0; {
		rowCount := countChunkRows(rows)
		if err := s.scanRows(ctx, rows[:rowCount], len(body)); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	return s.copyRecords()
}

// countChunkRows returns the length of the first chunk of rows, which is not empty.
// Each chunk scans its resource and scope again, so it may be as large as those.
func countChunkRows(rows []record.Row) int {
	remainingBytes := max(chunkBytes, len(rows[0].Resource)+len(rows[0].Scope))
	for index := range rows {
		if remainingBytes -= measureFields(&rows[index]); remainingBytes < 0 {
			return max(index, 1)
		}
	}
	return len(rows)
}

// scanRows adds the evidence among rows, which are of a part with bodyBytes. It skips a row that exceeds subject.MaxProbeCount by itself.
func (s *evidenceSelector) scanRows(ctx context.Context, rows []record.Row, bodyBytes int) error {
	if err := checkRequestContext(ctx); err != nil {
		return err
	}
	probeLimit := subject.MaxProbeCount
	if len(rows) > 1 {
		probeLimit = maxScannedProbeCount
	}
	chunk := record.Batch{Rows: rows, Digests: s.digests}
	_, err := s.fillNamings(&chunk, bodyBytes, probeLimit)
	switch s.digests = chunk.Digests; {
	case err == nil:
		return s.addValues(rows)
	case !status.Is(err, status.TooLarge):
		return err
	case len(rows) == 1:
		return nil
	}
	if err := s.scanRows(ctx, rows[:len(rows)/2], bodyBytes); err != nil {
		return err
	}
	return s.scanRows(ctx, rows[len(rows)/2:], bodyBytes)
}

// fillNamings sets s.namings to those of batch, for whose bodyBytes memory is reserved.
func (s *evidenceSelector) fillNamings(batch *record.Batch, bodyBytes, probeLimit int) (tokenCount int, err error) {
	fill := func(limit int) (int, error) {
		return s.view.Matcher().FillLoggedNamings(batch, &s.namings, limit, func(record.SubjectDigest) logpos.Sequence { return 0 })
	}
	usualLimit := min(batches.GetUsualProbeLimit(bodyBytes), probeLimit)
	if tokenCount, err = fill(usualLimit); !status.Is(err, status.TooLarge) || usualLimit == probeLimit {
		return tokenCount, err
	}
	if addedBytes := probeBytes*probeLimit - s.reservedProbeBytes; addedBytes > 0 {
		if err := s.splitter.memory.grow(addedBytes); err != nil {
			return 0, err
		}
		s.reservedProbeBytes += addedBytes
	}
	return fill(probeLimit)
}

// addValues adds s.namings, which refer to rows, to s.values.
func (s *evidenceSelector) addValues(rows []record.Row) error {
	var source *evidenceRecord
	for index, naming := range s.namings {
		if index == 0 || naming.RowIndex != s.namings[index-1].RowIndex {
			row := &rows[naming.RowIndex]
			source = &evidenceRecord{row: *row, byteCount: measureFields(row) + len(row.Resource) + len(row.Scope)}
		}
		_, isErased, err := s.view.Lookup(naming.Owner.Digest)
		if err != nil {
			return err
		}
		source.namesErasedSubject = source.namesErasedSubject || isErased
		group := valueGroup{source.row.TraceID, naming.Owner.Key, isErased}
		s.values[group] = addValue(s.values[group], evidenceValue{naming.Owner.Digest, source})
	}
	return nil
}

// addValue adds added to values, which is sorted by the size of the records, and keeps the first maxEvidenceValueCount.
func addValue(values []evidenceValue, added evidenceValue) []evidenceValue {
	position := sort.Search(len(values), func(index int) bool { return values[index].source.byteCount > added.source.byteCount })
	isAdded := func(value evidenceValue) bool { return value.digest == added.digest }
	if position == maxEvidenceValueCount || slices.ContainsFunc(values[:position], isAdded) {
		return values
	}
	values = slices.Insert(slices.DeleteFunc(values, isAdded), position, added)
	return slices.Delete(values, min(len(values), maxEvidenceValueCount), len(values))
}

// listRecords returns the distinct records of s.values, smallest first.
func (s *evidenceSelector) listRecords() []*evidenceRecord {
	isListed := map[*evidenceRecord]bool{}
	for _, values := range s.values {
		for _, value := range values {
			isListed[value.source] = true
		}
	}
	return slices.SortedFunc(maps.Keys(isListed), func(first, second *evidenceRecord) int { return cmp.Compare(first.byteCount, second.byteCount) })
}

func listRows(records []*evidenceRecord) (rows []record.Row) {
	for _, source := range records {
		rows = append(rows, source.row)
	}
	return rows
}

// copyRecords copies the records that the last part has added, which releases its others.
func (s *evidenceSelector) copyRecords() error {
	added := slices.DeleteFunc(s.listRecords(), func(source *evidenceRecord) bool { return source.isCopied })
	var copied record.Batch
	if err := record.DecodeBatch(&copied, record.AppendBatch(nil, listRows(added))); err != nil {
		return err
	}
	for index, source := range added {
		source.row, source.isCopied = copied.Rows[index], true
	}
	return s.splitter.memory.grow(len(copied.Buffer) + record.RowBytes*len(added))
}

// applyLimits returns the smallest records that are together within the limits of the evidence.
func (s *evidenceSelector) applyLimits() (evidence protocol.Evidence, err error) {
	records := s.listRecords()
	rows := listRows(records)
	exceedsLimits := func(lastIndex int) bool {
		batch := record.Batch{Rows: slices.Clone(rows[:lastIndex+1])}
		byteCount := measureRows(batch.Rows)
		if byteCount > maxEvidenceBytes || len(batch.Rows) > maxEvidenceRowCount {
			return true
		}
		tokenCount, fillErr := s.fillNamings(&batch, byteCount, maxEvidenceProbeCount)
		if !status.Is(fillErr, status.TooLarge) {
			err = cmp.Or(err, fillErr)
		}
		return fillErr != nil || tokenCount > maxEvidenceTokenCount
	}
	if evidence.Rows = rows; len(rows) > 0 && exceedsLimits(len(rows)-1) {
		// Incomplete evidence must start no late link, whose search would precede the values that it lacks.
		rows = listRows(slices.DeleteFunc(records, func(source *evidenceRecord) bool { return source.namesErasedSubject }))
		evidence.Rows = rows[:sort.Search(len(rows), exceedsLimits)]
	}
	evidence.ByteCount = measureRows(evidence.Rows)
	return evidence, err
}

// measureFields returns the size of row without its resource and scope.
func measureFields(row *record.Row) int {
	return len(row.Name) + len(row.Attributes) + len(row.Body) + len(row.Rest)
}

// measureRows returns the size of rows. Like their encoding, it counts equal resources and scopes once.
func measureRows(rows []record.Row) (byteCount int) {
	isCounted := map[uint64]bool{}
	previous := &record.Row{}
	for index := range rows {
		row := &rows[index]
		byteCount += measureFields(row)
		for _, values := range [...][2][]byte{{row.Resource, previous.Resource}, {row.Scope, previous.Scope}} {
			if record.EqualBytes(values[0], values[1]) {
				continue
			}
			if hash := xxh3.Hash(values[0]); !isCounted[hash] {
				isCounted[hash], byteCount = true, byteCount+len(values[0])
			}
		}
		previous = row
	}
	return byteCount
}
