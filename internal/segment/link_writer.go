package segment

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/torvik/tombline/internal/record"
)

const (
	// A page of link rows is linkPageDivisor times smaller than others, because a join or a scrub needs one of its rows.
	linkPageDivisor = 4
	linkRowBytes    = int(unsafe.Sizeof(linkRow{}))
)

// linkRow is the fields that a row of record.Links has.
type linkRow struct {
	digest             [2]uint64
	time, offset       uint64
	ordinal, partition uint32
	owners             span
}

func (r *row) getLink() linkRow {
	return linkRow{digest: r.traceID, time: r.time, offset: r.offset, ordinal: r.ordinal, partition: r.partition}
}

// fillRow keeps only the buffer dst.Subjects.
func (l *linkRow) fillRow(dst *record.Row, owners []record.Owner) {
	*dst = record.Row{
		Signal: record.Links, Time: l.time, Position: record.Position{Offset: l.offset, Ordinal: l.ordinal, Partition: l.partition},
		Owners: owners, Subjects: dst.Subjects[:0],
	}
	storeTraceID(&dst.TraceID, l.digest)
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

func (t *linkTable) add(link linkRow, owners []record.Owner) {
	link.owners = span{uint32(len(t.owners)), uint32(len(t.owners) + len(owners))}
	t.rows, t.owners = append(t.rows, link), append(t.owners, owners...)
}

func (t *linkTable) getOwners(link *linkRow) []record.Owner {
	return record.SliceFrom(t.owners[:link.owners.end], int(link.owners.start))
}

// sortLinks returns the indexes of rows, modulo maxBuilderRowCount, stably sorted by digest.
func (s *rowSorter) sortLinks(rows []linkRow) []uint64 {
	s.order = resize(s.order, len(rows))
	for index := range rows {
		s.order[index] = getDigestHash(rows[index].digest)&^(maxBuilderRowCount-1) | uint64(index)
	}
	// The radix sort leaves few ties.
	lowBit := uint(64 - 5 - bits.Len(uint(len(rows))))
	s.order, s.scratch = sortByHighBits(s.order, s.scratch, lowBit)
	for start, end := 0, 1; start < len(rows); start, end = end, end+1 {
		for end < len(rows) && (s.order[end]^s.order[start])>>(lowBit&63) == 0 {
			end++
		}
		if end-start > 1 {
			slices.SortStableFunc(s.order[start:end], func(first, second uint64) int {
				return compareDigests(rows[first%maxBuilderRowCount].digest, rows[second%maxBuilderRowCount].digest)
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
		link := t.rows[order[index]%maxBuilderRowCount]
		link.offset = b.offsets[link.offset]
		owners := t.getOwners(&link)
		if erased != nil && (erased.hasCandidateOwner(owners) || erased.isCandidateTrace(record.Links, link.digest, 0)) {
			link.fillRow(&evaluator.row, owners)
			if isErased, err := evaluator.confirmCompleteRow(erased); err != nil {
				return err
			} else if isErased {
				continue
			}
			owners = evaluator.row.Owners
		}
		w.addLink(&link, owners)
	}
	w.flushPage()
	return w.err
}

// addLink appends a link row. The rows of a page are sorted, even if those of an input are not.
func (w *Writer) addLink(link *linkRow, owners []record.Owner) {
	e := &w.encoder
	if e.entry.signal != record.Links || e.isAtLimit() || compareDigests(link.digest, e.runTraceID) < 0 ||
		len(e.traceIDs)+digestBytes*len(e.owners.values) >= w.options.PageBytes/linkPageDivisor {
		w.flushPage()
		e.entry.signal = record.Links
	}
	e.runTraceID = link.digest
	e.addLink(link, owners)
}

// mergeLinks writes the link rows of inputs by digest, and then by the order of inputs.
func (w *Writer) mergeLinks(inputs []*mergeInput) error {
	// The merge compares only fingerprints. tied holds the rows with tiedKey.
	var tied linkTable
	var tiedKey uint64
	flushTied := func() {
		if len(tied.rows) > 1 {
			slices.SortStableFunc(tied.rows, func(first, second linkRow) int { return compareDigests(first.digest, second.digest) })
		}
		for index := range tied.rows {
			w.addLink(&tied.rows[index], tied.getOwners(&tied.rows[index]))
		}
		tied.reset()
	}
	err := w.mergeSubjectPages(inputs, record.Links, func(t *table, r *row, key uint64) {
		if key != tiedKey {
			flushTied()
		}
		tiedKey = key
		tied.add(r.getLink(), t.getOwners(r))
	})
	if err != nil {
		return err
	}
	flushTied()
	w.flushPage()
	return w.err
}
