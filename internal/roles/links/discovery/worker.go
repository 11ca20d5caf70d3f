package discovery

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
)

// worker reads one source of a scan after another.
type worker struct {
	*scan
	buffer    store.PageBuffer
	row       row
	frame     []byte
	flushedAt time.Time
}

func newWorker(current *scan) *worker {
	return &worker{scan: current, frame: newFrame(), flushedAt: time.Now()}
}

// readSources sets the result of each source that no other worker has started. It may leave rows in w.frame.
func (w *worker) readSources(ctx context.Context) error {
	for {
		index := int(w.startedCount.Add(1)) - 1
		if index >= len(w.sources) {
			return nil
		}
		if opened := &w.sources[index]; opened.result.Error == nil {
			opened.setError(w.readSource(ctx, opened))
		}
		if err := w.flushIfDue(); err != nil {
			return err
		}
	}
}

func (w *worker) readSource(ctx context.Context, opened *source) error {
	defer opened.snapshot.Release()
	if !opened.isShard {
		opened.result.Start, opened.result.ExpiredThrough = opened.snapshot.Start(), opened.snapshot.FindLastExpiredOffset()
	}
	scanSource, addRows := opened.snapshot.ScanLinks, w.addRows
	if w.request.ReadsRecords && w.selection.Traces == nil {
		scanSource, addRows = opened.snapshot.ScanOwnerRecords, w.addStoredOwners
	} else if w.request.ReviewsRecords {
		scanSource, addRows = opened.snapshot.ScanTraceRecords, w.addReviewedRecords
	} else if w.request.ReadsRecords || opened.isRowShard() {
		scanSource, addRows = opened.snapshot.ScanTraceRecords, w.addRecords
	}
	if w.request.ListsTraceIDs {
		addRows = w.addTraceIDs
	}
	visit := func(rows []record.Row, offsets store.Range) error {
		var rounds roundRange
		if opened.isShard {
			rounds = roundRange{layout.Round(offsets.After + 1), layout.Round(offsets.Through)}
		}
		return addRows(rows, rounds)
	}
	if err := scanSource(ctx, opened.selection, &w.buffer, visit); err != nil || w.request.MovedSince == 0 {
		return err
	}
	return opened.snapshot.ScanMovedRecords(ctx, w.view, w.request.MovedSince, opened.selection, &w.buffer, visit)
}

func (w *worker) addRows(rows []record.Row, rounds roundRange) error {
	for index := range rows {
		stored := &rows[index]
		if w.request.MaxArrival > 0 && time.Duration(stored.Time) > w.request.MaxArrival {
			continue
		}
		if _, err := w.view.CheckRow(stored); err != nil {
			return err
		}
		w.row = row{trace: stored.TraceID, arrival: time.Duration(stored.Time), rounds: rounds, owners: w.row.owners[:0]}
		hasErasure := false
		for _, current := range stored.Owners {
			erasure, err := w.findErasure(current)
			if err != nil {
				return err
			}
			w.row.owners, hasErasure = append(w.row.owners, owner{current, erasure}), hasErasure || erasure != 0
		}
		if w.selection.Traces != nil {
			w.frame = appendRow(w.frame, &w.row)
		} else if hasErasure {
			w.frame = appendRow(w.frame, &row{trace: w.row.trace, owners: selectSoleMarkers(w.row.owners)})
		}
	}
	return w.flushIfDue()
}

// selectSoleMarkers returns those of owners that have an erasure if all of them are pending markers, and else nil. It overwrites owners.
func selectSoleMarkers(owners []owner) []owner {
	erased := slices.DeleteFunc(owners, func(current owner) bool { return current.erasure == 0 })
	if slices.ContainsFunc(erased, func(current owner) bool { return link.GetKind(current.Owner) != link.Pending }) {
		return nil
	}
	return erased
}

// addRecords sends the link rows that records would have, under the current rules. Their
// owners have no erasure: the store that removes such a record derives its link.
func (w *worker) addRecords(records []record.Row, rounds roundRange) error {
	var namings []record.Naming
	if err := w.view.Matcher().FillNamings(&record.Batch{Rows: records}, &namings, math.MaxInt); err != nil {
		return err
	}
	var lookupError error
	isErased := func(digest record.SubjectDigest) bool {
		_, isFound, err := w.view.Lookup(digest)
		lookupError = cmp.Or(lookupError, err)
		return isFound
	}
	for index := range records {
		w.row = row{trace: w.view.Digester().DigestTrace(&records[index].TraceID), rounds: rounds, owners: w.row.owners[:0]}
		w.row.isUnlinked = records[index].Time < w.request.UnlinkedBefore
		for ; len(namings) > 0 && int(namings[0].RowIndex) == index; namings = namings[1:] {
			w.row.owners = append(w.row.owners, owner{Owner: namings[0].Owner})
		}
		if w.row.isUnlinked && len(w.row.owners) > 0 {
			// The affixed ID of an erased subject is no second person for evidence.namesSeveralPeople.
			w.row.owners = w.row.owners[:0]
			for _, named := range w.view.Matcher().AppendNamedSubjectsInTrace(nil, &records[index], isErased) {
				w.row.owners = append(w.row.owners, owner{Owner: named})
			}
		}
		// An owner outlives its link row, and can outlive its naming record.
		isFirst := index == 0 || records[index].TraceID != records[index-1].TraceID
		if isFirst || !slices.Equal(records[index].Owners, records[index-1].Owners) {
			for _, stored := range records[index].Owners {
				w.row.owners = append(w.row.owners, owner{Owner: stored})
			}
		}
		if len(w.row.owners) > 0 || isFirst {
			w.frame = appendRow(w.frame, &w.row)
		}
	}
	return cmp.Or(lookupError, w.flushIfDue())
}

// addDerivedLinks sends the values that removed records have named. As in addRecords, they have no erasure.
func (w *worker) addDerivedLinks(rows []record.Row) error {
	for index := range rows {
		w.appendOwners(rows[index].TraceID, rows[index].Owners)
	}
	return w.flushIfDue()
}

// appendOwners appends to w.frame a row of trace that has nothing but owners.
func (w *worker) appendOwners(trace record.TraceDigest, owners []record.Owner) {
	w.row = row{trace: trace, owners: w.row.owners[:0]}
	for _, named := range owners {
		w.row.owners = append(w.row.owners, owner{Owner: named})
	}
	w.frame = appendRow(w.frame, &w.row)
}

func (s *scan) findErasure(current record.Owner) (sequence logpos.Sequence, err error) {
	if len(s.subjects) > 0 {
		if _, isErased, err := s.view.Lookup(current.Digest); !s.subjects[current.Digest] || isErased || err != nil {
			return 0, err
		}
		return s.request.Through, nil
	}
	switch link.GetKind(current) {
	case link.Pending:
		sequence = logpos.Sequence(link.GetMarkerNumber(current))
	case link.Subject:
		sequence, _, err = s.erased.Lookup(current.Digest)
	default:
	}
	return sequence, err
}

func (w *worker) flushIfDue() error {
	if len(w.frame) < targetFrameBytes && time.Since(w.flushedAt) < progressInterval {
		return nil
	}
	return w.writeFrame()
}

// flush sends the remaining records, if there are any.
func (w *worker) flush() error {
	if len(w.frame) == frameHeaderBytes {
		return nil
	}
	return w.writeFrame()
}

func (w *worker) writeFrame() error {
	err := w.output.writeFrame(w.frame)
	w.frame, w.flushedAt = w.frame[:frameHeaderBytes], time.Now()
	return err
}
