package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// Candidates states which rows a Predicate has to examine.
type Candidates uint8

// The values of Candidates, from the fewest rows to the most.
const (
	// ListedSubjects is the rows with a subject or an owner in Predicate.Fingerprints.
	ListedSubjects Candidates = iota
	// AnySubject is the rows that had a subject when they were indexed, or have an owner.
	AnySubject
	// AnySubjectOrTrace is those of AnySubject and the rows with a TraceID.
	AnySubjectOrTrace
)

// Predicate selects rows by subject, owner or trace: fingerprints find candidates, and Confirm decides.
type Predicate struct {
	Candidates Candidates
	// Fingerprints is sorted.
	Fingerprints []uint64
	// IgnoresOwners makes no row a candidate for its owners.
	IgnoresOwners bool
	// TraceHashes is sorted. It adds the rows and the link rows of the traces with these record.HashTrace to Candidates.
	TraceHashes []uint64
	// Confirm receives each candidate, from any goroutine, and may use row.Subjects
	// as a buffer. It may first receive a part of the row, always without TraceID and Owners,
	// and must then match only if it matches the complete row. To remove only exemplars,
	// it returns false with a shorter row.Rest and the remaining row.Subjects. To change
	// the owners, it returns false with other row.Owners, which it may edit in place.
	Confirm func(row *record.Row) (bool, error)
	// MatchOwner, unless nil, narrows the candidate owners of spans and log records, from any goroutine. Confirm
	// must match each row that has an accepted owner and names no subject, so it may not be called for those.
	MatchOwner func(owner record.Owner) (bool, error)
	// OnUnconfirmedMatch, unless nil, receives each row that matches without Confirm, from any goroutine.
	// subjects holds its owners, or the subjects that Change adds to it.
	OnUnconfirmedMatch func(position record.Position, subjects []record.SubjectDigest) error
	// NeedsCompleteRows makes Confirm receive the whole of each matching row that may name a subject.
	NeedsCompleteRows bool
	// Rules is the version of the rules of Confirm. In a file with older ones, any row may name a subject.
	Rules uint64
	// Change is set for a file that is indexed under older matching rules. A row then also
	// matches if MatchSubjects, from any goroutine, accepts the subjects that Change adds to it.
	// For a data point, Confirm then decides.
	Change        *RuleChange
	MatchSubjects func(subjects []record.SubjectDigest) (bool, error)
}

func (p *Predicate) isCandidate(subjects []uint64) bool {
	if p.Candidates != ListedSubjects {
		return len(subjects) > 0
	}
	for _, fingerprint := range subjects {
		if _, isListed := slices.BinarySearch(p.Fingerprints, fingerprint); isListed {
			return true
		}
	}
	return false
}

// reportsSeveral reports whether p tracks its matches and a row has several, among subjects and
// otherCount others. Confirm then gets the complete row, so that it learns of each.
func (p *Predicate) reportsSeveral(subjects []uint64, otherCount int) bool {
	if p.OnUnconfirmedMatch == nil || len(subjects)+otherCount < 2 {
		return false
	}
	for index := range subjects {
		if p.isCandidate(subjects[index : index+1]) {
			otherCount++
		}
	}
	return otherCount > 1
}

// predicateEvaluator holds the buffers for evaluating a Predicate.
type predicateEvaluator struct {
	row    record.Row
	arena  []byte
	added  addedSubjects
	owners []record.Owner
	// ownerDigests is the buffer of reportOwnerMatch.
	ownerDigests []record.SubjectDigest
	// hasEditedRow is true if the last filterRows has changed the exemplars or the owners of a row of the loaded page.
	hasEditedRow bool
}

// applyEdit gives the row of the loaded page p at rowIndex the Rest and the Subjects of e.row.
func (e *predicateEvaluator) applyEdit(change *RuleChange, p *page, rowIndex uint16) {
	r, textStart, subjectsStart := &p.rows[rowIndex], len(p.text), len(p.subjects)
	retained := p.getSubjectList(r).retain(e.row.Subjects)
	p.text, p.subjects = append(p.text, e.row.Rest...), append(p.subjects, retained.fingerprints...)
	r.rest, r.subjects = span{uint32(textStart), uint32(len(p.text))}, span{uint32(subjectsStart), uint32(len(p.subjects))}
	if retained.namedCount < r.namedCount {
		r.namedCount = retained.namedCount
		p.entry.flags |= flagUnclustered
	}
	if added := &e.added; len(added.get(rowIndex)) > 0 {
		start := len(added.digests)
		added.digests = change.appendAdded(added.digests, &e.row)
		added.rows[rowIndex] = span{uint32(start), uint32(len(added.digests))}
	}
	e.hasEditedRow = true
}

// confirmCompleteRow calls predicate for e.row with a copy of its owners, which other rows share.
func (e *predicateEvaluator) confirmCompleteRow(predicate *Predicate) (bool, error) {
	e.owners = append(e.owners[:0], e.row.Owners...)
	e.row.Owners = e.owners
	return predicate.Confirm(&e.row)
}

// confirmWithoutSymbols reports whether the row r of the loaded page p matches by its own subjects outside the
// symbols, whose dictionary blocks would have to be read. More fields only add subjects. A symbol can
// keep a linked row, so predicate receives neither the trace nor the owners.
func (e *predicateEvaluator) confirmWithoutSymbols(predicate *Predicate, f *File, p *page, r *row) (bool, error) {
	if err := f.decodePage(p, everyColumn&^symbolColumns); err != nil {
		return false, err
	}
	e.row.Resource, e.row.Scope, e.row.Name, e.row.TraceID, e.row.Owners = nil, nil, nil, [16]byte{}, nil
	e.arena = p.fillRow(&e.row, r, rowColumns&^(symbolColumns|ColumnTraceID|ColumnOwners), nil, e.arena[:0])
	return predicate.Confirm(&e.row)
}

// confirm calls predicate for the row at selected[0] of the loaded page p, and applies its edits.
func (e *predicateEvaluator) confirm(predicate *Predicate, f *File, p *page, selected []uint16) (bool, error) {
	r := &p.rows[selected[0]]
	if err := f.decodeRows(p, everyColumn, selected); err != nil {
		return false, err
	}
	e.arena = p.fillRow(&e.row, r, rowColumns, nil, e.arena[:0])
	if isMatch, err := e.confirmCompleteRow(predicate); isMatch || err != nil {
		return isMatch, err
	}
	if len(e.row.Rest) < r.rest.length() {
		e.applyEdit(predicate.Change, p, selected[0])
	}
	if !slices.Equal(e.row.Owners, p.getOwners(r)) {
		start := len(p.owners)
		p.owners = append(p.owners, e.row.Owners...)
		r.owners, e.hasEditedRow = span{uint32(start), uint32(len(p.owners))}, true
		p.entry.flags |= flagUnclustered
	}
	return false, nil
}

// reportMatch passes the row r of the loaded page p to predicate.OnUnconfirmedMatch.
func reportMatch(predicate *Predicate, f *File, p *page, r *row, subjects []record.SubjectDigest) error {
	if predicate.OnUnconfirmedMatch == nil {
		return nil
	}
	if err := f.decodePage(p, columnPosition); err != nil {
		return err
	}
	return predicate.OnUnconfirmedMatch(r.getPosition(), subjects)
}

func (e *predicateEvaluator) reportOwnerMatch(predicate *Predicate, f *File, p *page, r *row) error {
	e.ownerDigests = e.ownerDigests[:0]
	for _, owner := range p.getOwners(r) {
		e.ownerDigests = append(e.ownerDigests, owner.Digest)
	}
	return reportMatch(predicate, f, p, r, e.ownerDigests)
}

// filterRows returns those of selected, the row indexes of the loaded page p, for
// which predicate is expected. It decodes all columns only if p has a candidate.
// The rows of p get the edits of predicate.
func (f *File) filterRows(e *predicateEvaluator, p *page, selected []uint16, predicate *filePredicate, expected bool) ([]uint16, error) {
	e.hasEditedRow = false
	if err := e.added.find(predicate.Change, f, p); err != nil {
		return nil, err
	}
	entries, err := f.getMatchingEntries(predicate)
	if err != nil {
		return nil, err
	}
	checksTraces, err := f.canHaveCandidateTrace(predicate, p)
	if err != nil {
		return nil, err
	}
	columns, checksEntries := columnSubjects|ColumnOwners, !entries.isEmpty()
	if checksTraces {
		columns |= ColumnTraceID
	}
	if checksEntries {
		columns |= ColumnResource | ColumnScope
	} else if !checksTraces && !p.entry.hasFingerprints() && len(e.added.rows) == 0 {
		if expected {
			return selected[:0], nil
		}
		return selected, nil
	}
	if err := f.decodePage(p, columns); err != nil {
		return nil, err
	}
	// Adjacent rows share their owners and their trace.
	var owners span
	var traceID [2]uint64
	var hasOwner, hasTrace bool
	hasCurrentNamings := predicate.Change == nil && f.Header().Stamp.Rules >= predicate.Rules && !f.Header().HasOutdatedNamings
	isOwnerDecisive := predicate.MatchOwner != nil && p.signal != record.Links && hasCurrentNamings
	retained := selected[:0]
	for position, index := range selected {
		r := &p.rows[index]
		if r.owners != owners {
			owners = r.owners
			if hasOwner, err = predicate.matchOwners(p.signal, p.getOwners(r)); err != nil {
				return nil, err
			}
		}
		if checksTraces && r.traceID != traceID {
			traceID, hasTrace = r.traceID, predicate.isCandidateTrace(p.signal, r.traceID, f.indexKey)
		}
		var isMatch, needsConfirmation bool
		if added := e.added.get(index); len(added) > 0 {
			isMatch, err = predicate.MatchSubjects(added)
		}
		switch {
		case isMatch || err != nil:
			if needsConfirmation = p.signal == record.Metrics || predicate.NeedsCompleteRows; !needsConfirmation && err == nil {
				err = reportMatch(predicate.Predicate, f, p, r, e.added.get(index))
			}
		case hasOwner && isOwnerDecisive && r.namedCount == 0 && !predicate.reportsSeveral(p.getSubjects(r), 1):
			isMatch, err = true, e.reportOwnerMatch(predicate.Predicate, f, p, r)
		case predicate.isCandidate(p.getSubjects(r)):
			if predicate.Candidates == ListedSubjects && !predicate.NeedsCompleteRows && !predicate.reportsSeveral(p.getSubjects(r), 0) {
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

// findIndexedPages returns the sorted pages that an index lists for predicate. It requires the read lock.
func (f *File) findIndexedPages(predicate *filePredicate) ([]uint32, error) {
	pages, err := f.findSubjectPages(predicate)
	if err != nil {
		return nil, err
	}
	tracePages, err := f.getCandidateTracePages(predicate)
	pages = append(pages, tracePages...)
	slices.Sort(pages)
	return slices.Compact(pages), err
}

// selectAll returns the indexes of the rows of p in the memory of dst.
func selectAll(dst []uint16, p *page) []uint16 {
	dst = resize(dst, len(p.rows))
	for index := range dst {
		dst[index] = uint16(index)
	}
	return dst
}

// forEachCandidatePage visits the pages that can hold a candidate of predicate,
// in order. The caller holds the read lock.
func (f *File) forEachCandidatePage(predicate *filePredicate, visit func(number uint32, entry *pageEntry)) error {
	header := f.Header()
	if predicate.Candidates == ListedSubjects {
		listed, err := f.findIndexedPages(predicate)
		if err != nil {
			return err
		}
		for number := uint32(0); predicate.Change != nil && number < header.Pages.Count; number++ {
			if predicate.Change.canAffect(number) {
				listed = append(listed, number)
			}
		}
		slices.Sort(listed)
		return f.forEachListedPage(slices.Compact(listed), visit)
	}
	entries, err := f.getMatchingEntries(predicate)
	if err != nil {
		return err
	}
	tracePages, err := f.getCandidateTracePages(predicate)
	if err != nil {
		return err
	}
	return f.forEachPageEntry(0, header.Pages.Count, func(number uint32, entry *pageEntry) {
		_, hasTrace := slices.BinarySearch(tracePages, number)
		if hasTrace || predicate.Candidates == AnySubjectOrTrace || entry.hasFingerprints() || number >= entries.firstPage || predicate.Change.canAffect(number) {
			visit(number, entry)
		}
	})
}
