package segment

import (
	"cmp"
	"iter"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// pageTableChunkCount page entries are read at a time.
	pageTableChunkCount = 1024
)

// DecodeRows decodes columns of the loaded page p, and reads the dictionary blocks
// that the rows with the indexes selected use in them.
// It requires the read lock.
func (f *File) DecodeRows(p *page.Page, columns page.Columns, selected []uint16) error {
	if err := f.DecodePage(p, columns); err != nil || len(selected) == 0 || p.Signal == record.Links {
		return err
	}
	return f.loadSymbols(p, columns, selected)
}

// ListDataPages yields in order the page numbers in ranges, up to the last page with rows other than link rows.
func (h *Header) ListDataPages(ranges []encoding.Span) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var number, end uint32
		for _, summary := range h.Signals[:len(record.Signals)] {
			end = max(end, summary.EndPage)
		}
		for _, pages := range slices.SortedFunc(slices.Values(ranges), func(first, second encoding.Span) int { return cmp.Compare(first.Start, second.Start) }) {
			for number = max(number, pages.Start); number < min(pages.End, end); number++ {
				if !yield(number) {
					return
				}
			}
		}
	}
}

// ForEachPageEntry visits the entries of the pages in [first, end) that have rows.
// It requires the read lock.
func (f *File) ForEachPageEntry(first, end uint32, visit func(number uint32, entry *page.Entry)) error {
	header := f.Header()
	if end > header.Pages.Count {
		return frame.NewCorruptionError("page %d is beyond the %d pages", end-1, header.Pages.Count)
	}
	reader := AcquireBlockReader()
	defer ReleaseBlockReader(reader)
	var entry page.Entry
	for number := first; number < end; {
		offset := header.Pages.GetEntryOffset(number, page.EntryBytes)
		reader.Buffer = encoding.Resize(reader.Buffer, int(min(end-number, pageTableChunkCount))*page.EntryBytes)
		err := f.Frames.ReadAt(reader.Buffer, offset)
		for start := 0; err == nil && start < len(reader.Buffer); start, number = start+page.EntryBytes, number+1 {
			if entry, err = header.parsePageEntry(reader.Buffer[start:], offset+int64(start)); err == nil && entry.RowCount > 0 {
				visit(number, &entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ForEachListedPage is ForEachPageEntry for the sorted page numbers.
// It requires the read lock.
func (f *File) ForEachListedPage(numbers []uint32, visit func(number uint32, entry *page.Entry)) error {
	// Reading and checking a few entries in between is cheaper than another read.
	const maxGap = 12
	for len(numbers) > 0 {
		count := 1
		for count < len(numbers) && numbers[count]-numbers[count-1] <= maxGap {
			count++
		}
		run := numbers[:count]
		numbers = numbers[count:]
		if err := f.ForEachPageEntry(run[0], run[count-1]+1, func(number uint32, entry *page.Entry) {
			for run[0] < number {
				run = run[1:]
			}
			if run[0] == number {
				visit(number, entry)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// LoadPage reads the frames of a page that hold columns into p, and decodes
// nothing. p has no rows if all of them are erased.
// It requires the read lock.
func (f *File) LoadPage(p *page.Page, number uint32, columns page.Columns) error {
	window := EntryWindow{data: p.Frames}
	entry, err := f.readPageEntry(&window, number, 1)
	p.Frames = window.data
	return f.loadFrames(p, number, entry, err, columns)
}

// EntryWindow holds adjacent entries of the page table of one file. The zero value is empty.
type EntryWindow struct {
	file       *File
	generation uint64
	first      uint32
	data       []byte
}

// LoadNearbyPage is LoadPage for a caller that reads many pages in about their order. It saves most reads of the page table.
func (f *File) LoadNearbyPage(p *page.Page, window *EntryWindow, number uint32, columns page.Columns) error {
	const windowEntryCount = 32
	entryCount := uint32(1)
	if window.file == f && number-window.first < 2*windowEntryCount {
		entryCount = windowEntryCount
	}
	entry, err := f.readPageEntry(window, number, entryCount)
	return f.loadFrames(p, number, entry, err, columns)
}

// readPageEntry reads up to entryCount entries into window, unless that has the one of the page with number.
func (f *File) readPageEntry(window *EntryWindow, number, entryCount uint32) (page.Entry, error) {
	header := f.Header()
	if number >= header.Pages.Count {
		return page.Entry{}, frame.NewCorruptionError("page %d is beyond the %d pages", number, header.Pages.Count)
	}
	offset := header.Pages.GetEntryOffset(number, page.EntryBytes)
	if window.file != f || window.generation != f.Generation() || number-window.first >= uint32(len(window.data)/page.EntryBytes) {
		*window = EntryWindow{data: encoding.Resize(window.data, int(min(entryCount, header.Pages.Count-number))*page.EntryBytes)}
		if err := f.Frames.ReadAt(window.data, offset); err != nil {
			return page.Entry{}, err
		}
		window.file, window.generation, window.first = f, f.Generation(), number
	}
	return header.parsePageEntry(window.data[(number-window.first)*page.EntryBytes:], offset)
}

// loadFrames continues LoadPage with the results of readPageEntry.
func (f *File) loadFrames(p *page.Page, number uint32, entry page.Entry, err error, columns page.Columns) error {
	p.Number, p.Entry = number, entry
	if err != nil || p.Entry.RowCount == 0 {
		p.Reset(0, 0)
		return err
	}
	p.Frames = encoding.Resize(p.Frames, int(p.Entry.Length))
	frames := p.Frames
	if columns&page.DetailColumns == 0 {
		frames = frames[:p.Entry.SummaryLength]
	}
	if err := f.Frames.ReadAt(frames, p.Entry.Offset); err != nil {
		return err
	}
	if err := p.ParseSummary(frames); err != nil || columns&page.DetailColumns == 0 {
		return err
	}
	return p.ParseDetail(p.Frames[p.Entry.SummaryLength:])
}

// DecodePage decodes columns of the loaded page p, after it has read the detail
// frame if they need it. It reads no dictionary block.
// It requires the read lock.
func (f *File) DecodePage(p *page.Page, columns page.Columns) error {
	if len(p.Rows) == 0 {
		return nil
	}
	if err := f.prepareColumns(p, columns); err != nil {
		return err
	}
	return p.Decode(columns)
}

// prepareColumns gives the loaded page p the frame and the dictionaries that decoding columns needs.
// It requires the read lock.
func (f *File) prepareColumns(p *page.Page, columns page.Columns) error {
	if columns&page.DetailColumns != 0 && !p.HasDetail {
		frame := p.Frames[p.Entry.SummaryLength:]
		if err := f.Frames.ReadAt(frame, p.Entry.Offset+int64(p.Entry.SummaryLength)); err != nil {
			return err
		}
		if err := p.ParseDetail(frame); err != nil {
			return err
		}
	}
	for column := range page.SymbolColumnCount {
		if columns&^p.Decoded&(1<<column) != 0 {
			p.Dictionaries[column] = f.GetDictionary(column)
		}
	}
	return nil
}

// DecodeSelectedRows is DecodeRows, except that it may leave the fields of the other rows unspecified. selected is sorted.
func (f *File) DecodeSelectedRows(p *page.Page, columns page.Columns, selected []uint16) error {
	if len(selected) == 0 || len(selected) > page.MaxSparseRowCount || p.Signal == record.Links {
		return f.DecodeRows(p, columns, selected)
	}
	if err := f.prepareColumns(p, columns); err != nil {
		return err
	}
	if err := p.DecodeSparse(columns, selected); err != nil {
		return err
	}
	return f.loadSymbols(p, columns, selected)
}

// DecodeAttributeValues is page.Page.DecodeAttributeValues, after it has read the detail frame.
// It requires the read lock.
func (f *File) DecodeAttributeValues(p *page.Page) error {
	if err := f.prepareColumns(p, page.ColumnAttributes); err != nil {
		return err
	}
	return p.DecodeAttributeValues()
}
