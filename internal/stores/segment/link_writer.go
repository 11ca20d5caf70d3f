package segment

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// A page of link rows is linkPageDivisor times smaller than others, because a join or a scrub needs one of its rows.
	linkPageDivisor = 4
	linkRowBytes    = int(unsafe.Sizeof(linkRow{}))
)

// linkRow is a row of a linkTable.
type linkRow struct {
	linkValues
	owners span
}

// fillRow keeps only the buffer dst.Subjects.
func (l *linkRow) fillRow(dst *record.Row, owners []record.Owner) {
	*dst = record.Row{
		Signal: record.Links, Time: l.time, Position: l.getPosition(),
		Owners: owners, Subjects: dst.Subjects[:0],
	}
	storeTraceID(&dst.TraceID, l.traceID)
}

// getDigestHash is record.TraceDigest.Hash.
func getDigestHash(digest [2]uint64) uint64 { return bits.ReverseBytes64(digest[0]) }

// compareDigests orders trace digests by their bytes.
func compareDigests(first, second [2]uint64) int {
	if first[0] != second[0] {
		return cmp.Compare(getDigestHash(first), getDigestHash(second))
	}
	return cmp.Compare(bits.ReverseBytes64(first[1]), bits.ReverseBytes64(second[1]))
}

// linkTable is a list of link rows. In a Builder, the offset of each indexes Builder.offsets.
type linkTable struct {
	rows   []linkRow
	owners []record.Owner
}

func (t *linkTable) reset() { t.rows, t.owners = t.rows[:0], t.owners[:0] }

// add appends a row with owners, whose values the caller sets.
func (t *linkTable) add(owners []record.Owner) *linkValues {
	t.rows = slices.Grow(t.rows, 1)[:len(t.rows)+1]
	link := &t.rows[len(t.rows)-1]
	link.owners = span{uint32(len(t.owners)), uint32(len(t.owners) + len(owners))}
	t.owners = appendOwners(t.owners, owners)
	return &link.linkValues
}

func (t *linkTable) getOwners(link *linkRow) []record.Owner {
	return record.SliceFrom(t.owners[:link.owners.end], int(link.owners.start))
}

// sortLinks returns the indexes of rows, modulo maxBuilderRowCount, stably sorted by digest.
func (s *rowSorter) sortLinks(rows []linkRow) []uint64 {
	s.order = resize(s.order, len(rows))
	for index := range rows {
		s.order[index] = getDigestHash(rows[index].traceID)&^(maxBuilderRowCount-1) | uint64(index)
	}
	s.order, s.scratch = sortHashes(s.order, s.scratch)
	for start, end := 0, 1; start < len(rows); start, end = end, end+1 {
		for end < len(rows) && s.order[end]^s.order[start] < maxBuilderRowCount {
			end++
		}
		if end-start > 1 {
			slices.SortStableFunc(s.order[start:end], func(first, second uint64) int {
				return compareDigests(rows[first%maxBuilderRowCount].traceID, rows[second%maxBuilderRowCount].traceID)
			})
		}
	}
	return s.order
}

// addBuilderLinks is AddBuilder for the link rows.
func (w *Writer) addBuilderLinks(b *Builder, erased *Predicate) error {
	var evaluator predicateEvaluator
	t, order := &b.links, w.sorter.sortLinks(b.links.rows)
	for index := 0; index < len(order) && w.err == nil; index++ {
		if index+2*prefetchDistance < len(order) {
			prefetchElements(t.rows[order[index+2*prefetchDistance]%maxBuilderRowCount:][:1])
			prefetchElements(t.getOwners(&t.rows[order[index+prefetchDistance]%maxBuilderRowCount]))
		}
		link := t.rows[order[index]%maxBuilderRowCount]
		link.offset = b.offsets[link.offset]
		owners := t.getOwners(&link)
		if erased != nil && (erased.hasCandidateOwner(owners) || erased.isCandidateTrace(record.Links, link.traceID, 0)) {
			link.fillRow(&evaluator.row, owners)
			if isErased, err := evaluator.confirmCompleteRow(erased); err != nil {
				return err
			} else if isErased {
				continue
			}
			owners = evaluator.row.Owners
		}
		w.addLink(&link.linkValues, owners)
	}
	w.flushPage()
	return w.err
}

// addLink appends a link row. The rows of a page are sorted, even if those of an input are not.
func (w *Writer) addLink(link *linkValues, owners []record.Owner) {
	e := &w.encoder
	if e.entry.signal != record.Links || e.isAtLimit() || compareDigests(link.traceID, e.runTraceID) < 0 ||
		len(e.traceIDs)+digestBytes*len(e.owners.values) >= w.options.PageBytes/linkPageDivisor {
		w.flushPage()
		e.entry.signal = record.Links
	}
	e.runTraceID = link.traceID
	e.addLink(link, owners)
}

// mergeLinks writes the link rows of inputs by digest, and then by the order of inputs.
func (w *Writer) mergeLinks(inputs []*mergeInput) error {
	// The merge compares only fingerprints. tied holds the rows with tiedKey.
	var tied linkTable
	var tiedKey uint64
	flushTied := func() {
		if len(tied.rows) > 1 {
			slices.SortStableFunc(tied.rows, func(first, second linkRow) int { return compareDigests(first.traceID, second.traceID) })
		}
		for index := range tied.rows {
			w.addLink(&tied.rows[index].linkValues, tied.getOwners(&tied.rows[index]))
		}
		tied.reset()
	}
	err := w.mergeSubjectPages(inputs, record.Links, func(t *table, r *row, key uint64) {
		if key != tiedKey {
			flushTied()
		}
		tiedKey = key
		*tied.add(t.getOwners(r)) = r.linkValues
	})
	if err != nil {
		return err
	}
	flushTied()
	w.flushPage()
	return w.err
}
