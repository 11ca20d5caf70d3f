package segment

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// ForEachRow calls visit for each row and link row, with all columns and Owners, until visit returns an error.
// The row is valid during the call. visit may use row.Subjects as a buffer.
func (f *File) ForEachRow(visit func(row *record.Row) error) error {
	var p page.Page
	var decoded record.Row
	var arena []byte
	var selected []uint16
	for number := range f.Header().Pages.Count {
		err := f.WithSharedLock(func() error {
			if err := f.LoadPage(&p, number, page.EveryColumn); err != nil {
				return err
			}
			selected = page.SelectAll(selected, &p)
			return f.DecodeRows(&p, page.RowColumns, selected)
		})
		for index := 0; err == nil && index < len(p.Rows); index++ {
			arena = p.FillRow(&decoded, &p.Rows[index], page.RowColumns, nil, arena[:0])
			err = visit(&decoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SampleOffsets returns the sorted offsets of the rows of at most pageCount evenly spaced pages.
func (f *File) SampleOffsets(pageCount uint32) (offsets []logpos.Offset, err error) {
	var p page.Page
	total := f.Header().Pages.Count
	for number := uint32(0); err == nil && number < total; number += (total + pageCount - 1) / pageCount {
		err = f.WithSharedLock(func() error {
			if err := f.LoadPage(&p, number, page.ColumnPosition); err != nil {
				return err
			}
			return f.DecodePage(&p, page.ColumnPosition)
		})
		for index := 0; err == nil && index < len(p.Rows); index++ {
			offsets = append(offsets, p.Rows[index].Offset)
		}
	}
	slices.Sort(offsets)
	return offsets, err
}

// ForEachTraceID visits, a page at a time and without a lock, the trace IDs of the rows in offsets, except
// link rows. An ID may repeat. offsets.Through 0 is unbounded. ids is valid during the call, and an error ends the visits.
func (f *File) ForEachTraceID(offsets Range, visit func(ids [][16]byte) error) error {
	var p page.Page
	var ids [][16]byte
	header := f.Header()
	offsets.Through = cmp.Or(offsets.Through, math.MaxUint64)
	coversOffsets := offsets.After <= header.Offsets.After && offsets.Through >= header.Offsets.Through
	listIDs := func(number uint32, signal record.Signal) error {
		if err := f.LoadPage(&p, number, page.ColumnTraceID); err != nil || p.Signal != signal {
			return err
		}
		if coversOffsets {
			for stored := p.GetStoredTraceIDs(); len(stored) >= 16; stored = stored[16:] {
				ids = append(ids, [16]byte(stored))
			}
			return nil
		}
		err := p.Decode(page.ColumnTraceID | page.ColumnPosition)
		var previous [2]uint64
		for index := 0; err == nil && index < len(p.Rows); index++ {
			if r := &p.Rows[index]; r.TraceID != previous && r.TraceID != [2]uint64{} && offsets.Contains(r.Offset) {
				ids, previous = append(ids, [16]byte{}), r.TraceID
				page.StoreTraceID(&ids[len(ids)-1], r.TraceID)
			}
		}
		return err
	}
	for index, signal := range record.Signals {
		for number := header.Signals[index].FirstPage; number < header.Signals[index].EndPage && offsets.Overlaps(header.Offsets); number++ {
			ids = ids[:0]
			err := f.WithSharedLock(func() error { return listIDs(number, signal) })
			if err == nil && len(ids) > 0 {
				err = visit(ids)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ForEachTraceHash is ForEachTraceID for all offsets, with the record.HashTrace of each ID.
func (f *File) ForEachTraceHash(visit func(hashes []uint64) error) error {
	var hashes []uint64
	return f.ForEachTraceID(Range{}, func(ids [][16]byte) error {
		hashes = encoding.Resize(hashes, len(ids))
		for index := range ids {
			hashes[index] = record.HashTrace(&ids[index], f.IndexKey)
		}
		return visit(hashes)
	})
}
