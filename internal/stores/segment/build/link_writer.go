package build

import (
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// A page of link rows is linkPageDivisor times smaller than others, because a join or a scrub needs one of its rows.
	linkPageDivisor = 4
	linkRowBytes    = int(unsafe.Sizeof(linkRow{}))
)

// linkRow is a row of a linkTable.
type linkRow struct {
	page.LinkValues
	owners encoding.Span
}

// fillRow keeps only the buffer dst.Subjects.
func (l *linkRow) fillRow(dst *record.Row, owners []record.Owner) {
	*dst = record.Row{
		Signal: record.Links, Time: l.Time, Position: l.GetPosition(),
		Owners: owners, Subjects: dst.Subjects[:0],
	}
	page.StoreTraceID(&dst.TraceID, l.TraceID)
}

// linkTable is a list of link rows. In a Builder, the offset of each indexes Builder.offsets.
type linkTable struct {
	rows   []linkRow
	owners []record.Owner
}

func (t *linkTable) reset() { t.rows, t.owners = t.rows[:0], t.owners[:0] }

// add appends a row with owners, whose values the caller sets.
func (t *linkTable) add(owners []record.Owner) *page.LinkValues {
	t.rows = slices.Grow(t.rows, 1)[:len(t.rows)+1]
	link := &t.rows[len(t.rows)-1]
	link.owners = encoding.Span{Start: uint32(len(t.owners)), End: uint32(len(t.owners) + len(owners))}
	t.owners = page.AppendOwners(t.owners, owners)
	return &link.LinkValues
}

func (t *linkTable) getOwners(link *linkRow) []record.Owner {
	return record.SliceFrom(t.owners[:link.owners.End], int(link.owners.Start))
}

// sortLinks returns the indexes of rows, modulo maxBuilderRowCount, stably sorted by digest.
func (s *rowSorter) sortLinks(rows []linkRow) []uint64 {
	s.order = encoding.Resize(s.order, len(rows))
	for index := range rows {
		s.order[index] = page.GetDigestHash(rows[index].TraceID)&^(maxBuilderRowCount-1) | uint64(index)
	}
	s.order, s.scratch = encoding.SortHashesWithScratch(s.order, s.scratch)
	for start, end := 0, 1; start < len(rows); start, end = end, end+1 {
		for end < len(rows) && s.order[end]^s.order[start] < maxBuilderRowCount {
			end++
		}
		if end-start > 1 {
			slices.SortStableFunc(s.order[start:end], func(first, second uint64) int {
				return page.CompareDigests(rows[first%maxBuilderRowCount].TraceID, rows[second%maxBuilderRowCount].TraceID)
			})
		}
	}
	return s.order
}

// addBuilderLinks is AddBuilder for the link rows.
func (w *Writer) addBuilderLinks(b *Builder, erased *match.Predicate) error {
	var evaluator match.Evaluator
	t, order := &b.links, w.sorter.sortLinks(b.links.rows)
	for index := 0; index < len(order) && w.output.Err == nil; index++ {
		if index+2*encoding.PrefetchDistance < len(order) {
			encoding.PrefetchElements(t.rows[order[index+2*encoding.PrefetchDistance]%maxBuilderRowCount:][:1])
			encoding.PrefetchElements(t.getOwners(&t.rows[order[index+encoding.PrefetchDistance]%maxBuilderRowCount]))
		}
		link := t.rows[order[index]%maxBuilderRowCount]
		link.Offset = b.offsets[link.Offset]
		owners := t.getOwners(&link)
		if erased != nil && (erased.HasCandidateOwner(owners) || erased.IsCandidateTrace(record.Links, link.TraceID, 0)) {
			link.fillRow(&evaluator.Row, owners)
			if isErased, err := evaluator.ConfirmCompleteRow(erased); err != nil {
				return err
			} else if isErased {
				continue
			}
			owners = evaluator.Row.Owners
		}
		w.addLink(&link.LinkValues, owners)
	}
	w.flushPage()
	return w.output.Err
}

// addLink appends a link row. The rows of a page are sorted, even if those of an input are not.
func (w *Writer) addLink(link *page.LinkValues, owners []record.Owner) {
	e := &w.encoder
	if e.Entry.Signal != record.Links || e.IsAtLimit() || page.CompareDigests(link.TraceID, e.RunTraceID) < 0 ||
		len(e.TraceIDs)+page.DigestBytes*len(e.Owners.Values) >= w.options.PageBytes/linkPageDivisor {
		w.flushPage()
		e.Entry.Signal = record.Links
	}
	e.RunTraceID = link.TraceID
	e.AddLink(link, owners)
}

// mergeLinks writes the link rows of inputs by digest, and then by the order of inputs.
func (w *Writer) mergeLinks(inputs []*mergeInput) error {
	// The merge compares only fingerprints. tied holds the rows with tiedKey.
	var tied linkTable
	var tiedKey uint64
	flushTied := func() {
		if len(tied.rows) > 1 {
			slices.SortStableFunc(tied.rows, func(first, second linkRow) int { return page.CompareDigests(first.TraceID, second.TraceID) })
		}
		for index := range tied.rows {
			w.addLink(&tied.rows[index].LinkValues, tied.getOwners(&tied.rows[index]))
		}
		tied.reset()
	}
	err := w.mergeSubjectPages(inputs, record.Links, func(t *page.Table, r *page.Row, key uint64) {
		if key != tiedKey {
			flushTied()
		}
		tiedKey = key
		*tied.add(t.GetOwners(r)) = r.LinkValues
	})
	if err != nil {
		return err
	}
	flushTied()
	w.flushPage()
	return w.output.Err
}

// ForEachLink calls visit with the trace and the owners of each link row. owners is valid during the call.
func (b *Builder) ForEachLink(visit func(trace record.TraceDigest, owners []record.Owner)) {
	var row record.Row
	for index := range b.links.rows {
		link := &b.links.rows[index]
		link.fillRow(&row, b.links.getOwners(link))
		visit(row.TraceID, row.Owners)
	}
}
