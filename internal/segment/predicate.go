package segment

import (
	"slices"

	"github.com/torvik/tombline/internal/record"
)

// Candidates states which rows a Predicate has to examine.
type Candidates uint8

// The values of Candidates, from the fewest rows to the most.
const (
	// ListedSubjects is the rows with a subject in Predicate.Fingerprints.
	ListedSubjects Candidates = iota
	// AnySubject is the rows that had a subject when they were indexed.
	AnySubject
)

// Predicate selects rows by subject: fingerprints find candidates, and Confirm decides.
type Predicate struct {
	Candidates Candidates
	// Fingerprints is sorted.
	Fingerprints []uint64
	// Confirm receives each candidate, from any goroutine, and may use row.Subjects
	// as a buffer. It may first receive the row without Resource, Scope and Name, or only one of those,
	// and must then match only if it matches the complete row. To remove only exemplars,
	// it returns false with a shorter row.Rest and the remaining row.Subjects.
	Confirm func(row *record.Row) (bool, error)
	// Change is set for a file that is indexed under older matching rules. A row then also
	// matches if MatchSubjects, from any goroutine, accepts the subjects that Change adds to it.
	// For a data point, Confirm then decides.
	Change        *RuleChange
	MatchSubjects func(subjects []record.SubjectDigest) (bool, error)
}

func (p *Predicate) isCandidate(subjects []uint64) bool {
	if p.Candidates == AnySubject {
		return len(subjects) > 0
	}
	for _, fingerprint := range subjects {
		if _, isListed := slices.BinarySearch(p.Fingerprints, fingerprint); isListed {
			return true
		}
	}
	return false
}

// predicateEvaluator holds the buffers for evaluating a Predicate.
type predicateEvaluator struct {
	row   record.Row
	arena []byte
	added addedSubjects
	// hasEditedRow is true if the last filterRows has removed an exemplar from the loaded page.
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

// confirm calls predicate for the row at selected[0] of the loaded page p. More
// fields only add subjects, so a likely match is first tried without the symbols,
// whose dictionary blocks would have to be read.
func (e *predicateEvaluator) confirm(predicate *Predicate, f *File, p *page, selected []uint16) (isMatch bool, err error) {
	r := &p.rows[selected[0]]
	if predicate.Candidates == ListedSubjects {
		if err := f.decodePage(p, everyColumn&^symbolColumns); err != nil {
			return false, err
		}
		e.row.Resource, e.row.Scope, e.row.Name = nil, nil, nil
		e.arena = p.fillRow(&e.row, r, rowColumns&^symbolColumns, nil, e.arena[:0])
		if isMatch, err = predicate.Confirm(&e.row); isMatch || err != nil {
			return isMatch, err
		}
	}
	if err := f.decodeRows(p, everyColumn, selected); err != nil {
		return false, err
	}
	e.arena = p.fillRow(&e.row, r, rowColumns, nil, e.arena[:0])
	isMatch, err = predicate.Confirm(&e.row)
	if !isMatch && err == nil && len(e.row.Rest) < r.rest.length() {
		e.applyEdit(predicate.Change, p, selected[0])
	}
	return isMatch, err
}

// filterRows returns those of selected, the row indexes of the loaded page p, for
// which predicate is expected. It decodes all columns only if p has a candidate.
// The rows of p lose the exemplars that predicate removes.
func (f *File) filterRows(e *predicateEvaluator, p *page, selected []uint16, predicate *filePredicate, expected bool) ([]uint16, error) {
	e.hasEditedRow = false
	if err := e.added.find(predicate.Change, f, p); err != nil {
		return nil, err
	}
	entries, err := f.getMatchingEntries(predicate)
	if err != nil {
		return nil, err
	}
	columns := columnSubjects
	if !entries.isEmpty() {
		columns |= ColumnResource | ColumnScope
	} else if !p.entry.hasFingerprints() && len(e.added.rows) == 0 {
		if expected {
			return selected[:0], nil
		}
		return selected, nil
	}
	if err := f.decodePage(p, columns); err != nil {
		return nil, err
	}
	retained := selected[:0]
	for position, index := range selected {
		var isMatch bool
		var err error
		if added := e.added.get(index); len(added) > 0 {
			isMatch, err = predicate.MatchSubjects(added)
		}
		needsConfirmation := isMatch && p.signal == record.Metrics ||
			!isMatch && (predicate.isCandidate(p.getSubjects(&p.rows[index])) || columns != columnSubjects && entries.isUsedBy(&p.rows[index]))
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
	return f.forEachPageEntry(0, header.Pages.Count, func(number uint32, entry *pageEntry) {
		if entry.hasFingerprints() || number >= entries.firstPage || predicate.Change.canAffect(number) {
			visit(number, entry)
		}
	})
}

func (f *File) forEachIndexedPage(index blockTable, kind frameKind, fingerprints []uint64, visit func(number uint32, entry *pageEntry)) error {
	numbers, err := f.findPages(index, kind, fingerprints)
	if err != nil {
		return err
	}
	return f.forEachListedPage(numbers, visit)
}
