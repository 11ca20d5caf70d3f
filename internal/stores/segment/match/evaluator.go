package match

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// Evaluator holds the buffers for evaluating a Predicate.
type Evaluator struct {
	Row    record.Row
	Arena  []byte
	Added  addedSubjects
	owners []record.Owner
	// ownerDigests is the buffer of reportOwnerMatch.
	ownerDigests []record.SubjectDigest
	// unknown and erased are the buffers of filterMaskedRows, and lastMask is its last result.
	unknown, erased []uint16
	lastMask        *pageMask
	// HasEditedRow is true if the last FilterRows has changed the exemplars or the owners of a row of the loaded page.
	HasEditedRow bool
}

// applyEdit gives the row of the loaded page p at rowIndex the Rest and the Subjects of e.Row.
func (e *Evaluator) applyEdit(change *RuleChange, p *page.Page, rowIndex uint16) {
	r, textStart, subjectsStart := &p.Rows[rowIndex], len(p.Text), len(p.Subjects)
	retained := p.GetSubjectList(r).Retain(e.Row.Subjects)
	p.Text, p.Subjects = append(p.Text, e.Row.Rest...), append(p.Subjects, retained.Fingerprints...)
	r.Rest, r.Subjects = encoding.Span{Start: uint32(textStart), End: uint32(len(p.Text))}, encoding.Span{Start: uint32(subjectsStart), End: uint32(len(p.Subjects))}
	if retained.NamedCount < r.NamedCount {
		r.NamedCount = retained.NamedCount
		p.Entry.Flags |= page.FlagUnclustered
	}
	if added := &e.Added; len(added.Get(rowIndex)) > 0 {
		start := len(added.Digests)
		added.Digests = change.appendAdded(added.Digests, &e.Row)
		added.Rows[rowIndex] = encoding.Span{Start: uint32(start), End: uint32(len(added.Digests))}
	}
	e.HasEditedRow = true
}

// ConfirmCompleteRow calls predicate for e.Row with a copy of its owners, which other rows share.
func (e *Evaluator) ConfirmCompleteRow(predicate *Predicate) (bool, error) {
	e.owners = append(e.owners[:0], e.Row.Owners...)
	e.Row.Owners = e.owners
	return predicate.Confirm(&e.Row)
}

// confirmWithoutSymbols reports whether the row r of the loaded page p matches by its own subjects outside the
// symbols, whose dictionary blocks would have to be read. More fields only add subjects. A symbol can
// keep a linked row, so predicate receives neither the trace nor the owners.
func (e *Evaluator) confirmWithoutSymbols(predicate *Predicate, f *segment.File, p *page.Page, r *page.Row) (bool, error) {
	if err := f.DecodePage(p, page.EveryColumn&^page.SymbolColumns); err != nil {
		return false, err
	}
	e.Row.Resource, e.Row.Scope, e.Row.Name, e.Row.TraceID, e.Row.Owners = nil, nil, nil, [16]byte{}, nil
	e.Arena = p.FillRow(&e.Row, r, page.RowColumns&^(page.SymbolColumns|page.ColumnTraceID|page.ColumnOwners), nil, e.Arena[:0])
	return predicate.Confirm(&e.Row)
}

// confirm calls predicate for the row at selected[0] of the loaded page p, and applies its edits.
func (e *Evaluator) confirm(predicate *Predicate, f *segment.File, p *page.Page, selected []uint16) (bool, error) {
	r := &p.Rows[selected[0]]
	if err := f.DecodeRows(p, page.EveryColumn, selected); err != nil {
		return false, err
	}
	e.Arena = p.FillRow(&e.Row, r, page.RowColumns, nil, e.Arena[:0])
	if isMatch, err := e.ConfirmCompleteRow(predicate); isMatch || err != nil {
		return isMatch, err
	}
	if len(e.Row.Rest) < r.Rest.Length() {
		e.applyEdit(predicate.Change, p, selected[0])
	}
	if !slices.Equal(e.Row.Owners, p.GetOwners(r)) {
		start := len(p.Owners)
		p.Owners = append(p.Owners, e.Row.Owners...)
		r.Owners, e.HasEditedRow = encoding.Span{Start: uint32(start), End: uint32(len(p.Owners))}, true
		p.Entry.Flags |= page.FlagUnclustered
	}
	return false, nil
}

// reportMatch passes the row r of the loaded page p to predicate.OnUnconfirmedMatch.
func reportMatch(predicate *Predicate, f *segment.File, p *page.Page, r *page.Row, subjects []record.SubjectDigest) error {
	if predicate.OnUnconfirmedMatch == nil {
		return nil
	}
	if err := f.DecodePage(p, page.ColumnPosition); err != nil {
		return err
	}
	return predicate.OnUnconfirmedMatch(r.GetPosition(), subjects)
}

func (e *Evaluator) reportOwnerMatch(predicate *Predicate, f *segment.File, p *page.Page, r *page.Row) error {
	e.ownerDigests = e.ownerDigests[:0]
	for _, owner := range p.GetOwners(r) {
		e.ownerDigests = append(e.ownerDigests, owner.Digest)
	}
	return reportMatch(predicate, f, p, r, e.ownerDigests)
}

// FilterRows returns those of selected, the row indexes of the loaded page p, for
// which predicate is expected. It decodes all columns only if p has a candidate.
// The rows of p get the edits of predicate.
func FilterRows(f *segment.File, e *Evaluator, p *page.Page, selected []uint16, predicate *FilePredicate, expected bool) ([]uint16, error) {
	if e.HasEditedRow, e.lastMask = false, nil; predicate.Mask != nil {
		return filterMaskedRows(f, e, p, selected, predicate, expected)
	}
	return filterRows(f, e, p, selected, predicate, expected)
}

func filterRows(f *segment.File, e *Evaluator, p *page.Page, selected []uint16, predicate *FilePredicate, expected bool) ([]uint16, error) {
	if err := e.Added.Find(predicate.Change, f, p); err != nil {
		return nil, err
	}
	entries, err := getMatchingEntries(f, predicate)
	if err != nil {
		return nil, err
	}
	checksTraces, err := canHaveCandidateTrace(f, predicate, p)
	if err != nil {
		return nil, err
	}
	columns, checksEntries := page.ColumnSubjects|page.ColumnOwners, !entries.isEmpty()
	if checksTraces {
		columns |= page.ColumnTraceID
	}
	if checksEntries {
		columns |= page.ColumnResource | page.ColumnScope
	} else if !checksTraces && !p.Entry.HasFingerprints() && len(e.Added.Rows) == 0 {
		if expected {
			return selected[:0], nil
		}
		return selected, nil
	}
	if err := f.DecodePage(p, columns); err != nil {
		return nil, err
	}
	if checksTraces {
		predicate.Filter.prefetchTraces(p, selected, f.IndexKey)
	}
	// Adjacent rows share their owners, their subjects and their trace.
	var owners, subjects encoding.Span
	var traceID [2]uint64
	var hasOwner, hasSubject, hasTrace, matchesUnnamed bool
	hasCurrentNamings := predicate.Change == nil && f.Header().Stamp.Rules >= predicate.Rules && !f.Header().HasOutdatedNamings
	isOwnerDecisive := predicate.MatchOwner != nil && p.Signal != record.Links && hasCurrentNamings
	retained := selected[:0]
	for position, index := range selected {
		r := &p.Rows[index]
		if r.Owners != owners {
			owners = r.Owners
			if hasOwner, err = predicate.matchOwners(p.Signal, p.GetOwners(r)); err != nil {
				return nil, err
			}
		}
		if r.Subjects != subjects && r.Subjects.Length() > 0 {
			subjects, hasSubject = r.Subjects, predicate.IsCandidate(p.GetSubjects(r))
		}
		if checksTraces && r.TraceID != traceID {
			traceID = r.TraceID
			if hasTrace, matchesUnnamed, err = predicate.classifyTrace(p.Signal, traceID, f.IndexKey); err != nil {
				return nil, err
			}
		}
		var isMatch, needsConfirmation bool
		if added := e.Added.Get(index); len(added) > 0 {
			isMatch, err = predicate.MatchSubjects(added)
		}
		switch {
		case isMatch || err != nil:
			if needsConfirmation = p.Signal == record.Metrics || predicate.NeedsCompleteRows; !needsConfirmation && err == nil {
				err = reportMatch(predicate.Predicate, f, p, r, e.Added.Get(index))
			}
		case hasOwner && isOwnerDecisive && r.NamedCount == 0 && !predicate.reportsSeveral(p.GetSubjects(r), 1):
			isMatch, err = true, e.reportOwnerMatch(predicate.Predicate, f, p, r)
		case matchesUnnamed && r.NamedCount == 0 && hasCurrentNamings && predicate.OnUnconfirmedMatch == nil:
			isMatch = true
		case hasSubject && r.Subjects.Length() > 0:
			if predicate.Candidates&AnySubject == 0 && !predicate.NeedsCompleteRows && !predicate.reportsSeveral(p.GetSubjects(r), 0) {
				isMatch, err = e.confirmWithoutSymbols(predicate.Predicate, f, p, r)
			}
			needsConfirmation = !isMatch
		default:
			needsConfirmation = hasOwner || hasTrace || checksEntries && entries.isUsedBy(r)
		}
		if needsConfirmation && err == nil {
			isMatch, err = e.confirm(predicate.Predicate, f, p, selected[position:position+1])
		}
		if err != nil {
			return nil, err
		}
		if isMatch == expected {
			retained = append(retained, index)
		}
	}
	return retained, nil
}
