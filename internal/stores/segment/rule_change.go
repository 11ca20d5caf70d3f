package segment

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// RuleChange finds the subjects that newer matching rules add to the rows of one File.
// A row, page or dictionary block with such a subject is affected. Scrubs only remove
// rows, so one that is unaffected stays so, and is examined once for all scans and the
// backfill. It holds no subject, and is safe for concurrent use.
type RuleChange struct {
	appendAdded func(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest
	pages       resultSet
	// blocks is by signal, which decides how a dictionary entry is parsed.
	blocks [len(record.Signals)][symbolColumnCount]resultSet
}

// NewRuleChange returns the change whose subjects appendAdded finds. The subjects
// that it finds in a row must be the union of those in each field and each attribute, less
// any that an attribute of the row rules out.
func (f *File) NewRuleChange(appendAdded func(dst []record.SubjectDigest, row *record.Row) []record.SubjectDigest) *RuleChange {
	header := f.Header()
	change := &RuleChange{appendAdded: appendAdded, pages: newResultSet(int(header.Pages.Count))}
	for signalIndex := range change.blocks {
		for column, table := range header.Dictionaries {
			change.blocks[signalIndex][column] = newResultSet(int(table.Count))
		}
	}
	return change
}

// canAffect reports whether c, which may be nil, is not known to leave a page as it is.
func (c *RuleChange) canAffect(pageNumber uint32) bool {
	return c != nil && c.pages.get(pageNumber) != resultKnown
}

// addedSubjects holds what a RuleChange adds to the rows of one page.
type addedSubjects struct {
	digests []record.SubjectDigest
	// rows holds a range of digests for each row. It is empty if the page is unaffected.
	rows []span

	part  record.Row
	arena []byte
}

func (a *addedSubjects) get(rowIndex uint16) []record.SubjectDigest {
	if len(a.rows) == 0 {
		return nil
	}
	return a.digests[a.rows[rowIndex].start:a.rows[rowIndex].end]
}

// isPartAffected reports whether change finds a subject in a.part.
func (a *addedSubjects) isPartAffected(change *RuleChange) bool {
	a.digests = change.appendAdded(a.digests[:0], &a.part)
	return len(a.digests) > 0
}

func (a *addedSubjects) hasAffectedSymbol(change *RuleChange, signal record.Signal, column int, text []byte, spans []span) bool {
	a.part = record.Row{Signal: signal}
	field := getSymbolField(&a.part, column)
	return slices.ContainsFunc(spans, func(s span) bool {
		*field = text[s.start:s.end]
		return s.length() > 0 && a.isPartAffected(change)
	})
}

// find sets a for the loaded page p of f. change may be nil. It requires the read lock.
func (a *addedSubjects) find(change *RuleChange, f *File, p *page) error {
	if a.rows = a.rows[:0]; len(p.rows) == 0 || !change.canAffect(p.number) {
		return nil
	}
	if p.signal == record.Links {
		change.pages.set(p.number, false)
		return nil
	}
	columns, err := a.findAffectedColumns(change, f, p)
	if err != nil {
		return err
	}
	a.digests, a.part = a.digests[:0], record.Row{}
	for index := 0; columns != 0 && index < len(p.rows); index++ {
		r, examined := &p.rows[index], columns|ColumnKind|ColumnAttributes
		for column, symbol := range r.symbols {
			if block := symbol / dictionaryBlockSize; columns&(1<<column) == 0 || symbol&inlineSymbol != 0 {
				continue
			} else if change.blocks[p.signal-1][column].get(block) == resultKnown {
				examined &^= 1 << column
			} else if _, err := f.loadDictionaryBlock(p.dictionaries[column], column, block); err != nil {
				return err
			}
		}
		a.part.Resource, a.part.Scope, a.part.Name = nil, nil, nil
		a.arena = p.fillRow(&a.part, r, examined, nil, a.arena[:0])
		start := len(a.digests)
		a.digests = change.appendAdded(a.digests, &a.part)
		a.rows = append(a.rows, span{uint32(start), uint32(len(a.digests))})
	}
	if change.pages.set(p.number, len(a.digests) > 0); len(a.digests) == 0 {
		a.rows = a.rows[:0]
	}
	return nil
}

// findAffectedColumns returns the columns of p that can hold an added subject. It
// examines each distinct value once, and builds no row.
func (a *addedSubjects) findAffectedColumns(change *RuleChange, f *File, p *page) (columns Columns, _ error) {
	if err := f.decodePage(p, symbolColumns|ColumnKind|ColumnAttributes|ColumnBody|ColumnRest); err != nil {
		return 0, err
	}
	for column := range symbolColumnCount {
		isAffected, err := a.canAffectSymbols(change, f, p, column)
		if err != nil {
			return 0, err
		}
		if isAffected {
			columns |= 1 << column
		}
	}
	// The distinct attributes are adjacent. Each is examined alone, because it may rule out a subject of its own rows only.
	distinct := span{start: math.MaxUint32}
	for _, s := range p.attributes {
		distinct = span{min(distinct.start, s.start), max(distinct.end, s.end)}
	}
	a.part = record.Row{Signal: p.signal}
	for offset := distinct.start; offset < distinct.end && columns&ColumnAttributes == 0; offset += uint32(len(a.part.Attributes)) {
		remaining := p.getText(span{offset, distinct.end})
		_, _, _, size := wire.ReadField(remaining)
		if a.part.Attributes = remaining[:cmp.Or(size, len(remaining))]; a.isPartAffected(change) {
			columns |= ColumnAttributes
		}
	}
	// A value that ends at or before an earlier one repeats it. The kind of a metric decides how its rest is parsed.
	a.part = record.Row{Signal: p.signal}
	var bodyEnd, restEnd uint32
	for index := range p.rows {
		r := &p.rows[index]
		if r.body.end <= bodyEnd && r.rest.end <= restEnd && p.signal != record.Metrics {
			continue
		}
		bodyEnd, restEnd = max(bodyEnd, r.body.end), max(restEnd, r.rest.end)
		if a.part.Kind, a.part.Body, a.part.Rest = r.kind, p.getText(r.body), p.getText(r.rest); a.isPartAffected(change) {
			return columns | ColumnBody | ColumnRest, nil
		}
	}
	return columns, nil
}

// canAffectSymbols reports whether p has an affected value in a symbol column, or refers to an affected block.
func (a *addedSubjects) canAffectSymbols(change *RuleChange, f *File, p *page, column int) (bool, error) {
	results, inline := change.blocks[p.signal-1][column], &p.inlineSymbols[column]
	var union uint32
	for index := range p.rows {
		symbol := p.rows[index].symbols[column]
		if symbol&inlineSymbol != 0 {
			continue
		}
		number := symbol / dictionaryBlockSize
		result := results.get(number)
		if result == 0 {
			block, err := f.loadDictionaryBlock(p.dictionaries[column], column, number)
			if err != nil {
				return false, err
			}
			result = results.set(number, a.hasAffectedSymbol(change, p.signal, column, block.text, block.spans[:block.count]))
		}
		union |= result
	}
	return union&resultMatch != 0 || a.hasAffectedSymbol(change, p.signal, column, inline.text, inline.spans), nil
}

// CanPatch examines the pages of f, and reports whether a Scrub can index the subjects
// of change while f grows by at most about maxGrowthBytes. It calls pace, without a
// lock, after each page; an error from pace ends it.
func (f *File) CanPatch(change *RuleChange, maxGrowthBytes int64, pace func() error) (bool, error) {
	// A page or an index block that gains a fingerprint moves to the end of the file.
	const indexBlockBytes = indexBlockEntryCount * (fingerprintBytes + 1)
	planner := acquirePlanner(f)
	defer planner.release()
	p, added, header := &planner.page, &planner.evaluator.added, f.Header()
	var fingerprints []uint64
	for number := range header.Pages.Count {
		if !change.canAffect(number) {
			continue
		}
		if err := f.withSharedLock(func() error {
			if err := f.loadPage(p, number, everyColumn); err != nil {
				return err
			}
			return added.find(change, f, p)
		}); err != nil {
			return false, err
		}
		if len(added.rows) > 0 {
			fingerprints = appendFingerprints(fingerprints[:0], added.digests)
			maxGrowthBytes -= int64(p.entry.length) + indexBlockBytes*int64(len(sortDistinct(fingerprints)))
			if maxGrowthBytes < 0 || header.SubjectIndex.Count == 0 {
				return false, nil
			}
		}
		if err := pace(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func appendFingerprints(dst []uint64, digests []record.SubjectDigest) []uint64 {
	for _, digest := range digests {
		dst = append(dst, FingerprintSubject(digest))
	}
	return dst
}

// addSubjects extends the mentions of the rows of the page with the indexes retained by those
// that the last filterRows has found, and reports whether a row lacked one.
func (n *patchPlanner) addSubjects(retained []uint16) (hasChanged bool) {
	p := &n.page
	for _, index := range retained {
		digests, r := n.evaluator.added.get(index), &p.rows[index]
		if len(digests) == 0 {
			continue
		}
		missing := subtractSorted(sortDistinct(appendFingerprints(nil, digests)), sortDistinct(p.getSubjects(r)))
		if len(missing) == 0 {
			continue
		}
		start := len(p.subjects)
		p.subjects = append(append(p.subjects, p.getSubjects(r)...), missing...)
		r.subjects, hasChanged = span{uint32(start), uint32(len(p.subjects))}, true
	}
	return hasChanged
}
