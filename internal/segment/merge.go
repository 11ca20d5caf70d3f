package segment

import (
	"container/heap"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/record"
)

// MaxMergeDictionaryBytes bounds the union of the dictionaries of a merge, counted
// as in Header.DictionaryBytes. Inputs whose sum is within it always fit.
const MaxMergeDictionaryBytes = 64 << 20

// ErrDictionariesTooLarge is the error of a merge beyond MaxMergeDictionaryBytes.
var ErrDictionariesTooLarge = errors.New("the distinct dictionary entries of the merge inputs exceed the memory limit")

// InputError is an error in reading one input of a merge.
type InputError struct {
	// Index is the index of the input.
	Index int
	Err   error
}

func (e *InputError) Error() string { return fmt.Sprintf("merge input %d: %v", e.Index, e.Err) }

func (e *InputError) Unwrap() error { return e.Err }

// mergeInput reads the pages of one input.
type mergeInput struct {
	file  *File
	index int
	page  page
	// tables is Writer.symbols.
	tables *[symbolColumnCount]symbolTable
	// symbols maps the dictionary IDs of file to the symbols of the Writer.
	symbols [symbolColumnCount][]uint32
	// The pages without and with subjects that are not read yet, by signal.
	anonymousPages, subjectPages [len(record.Signals)][]uint32

	// rowIndex is the next row of page, and key its clustering fingerprint.
	rowIndex int
	key      uint64
	keys     []uint64
}

// internDictionary adds the values of a dictionary to values. A concurrent scrub
// only blanks dictionary entries, so these copies stay valid for every page.
func (in *mergeInput) internDictionary(column int, values *interner) error {
	f, reader := in.file, acquireBlockReader()
	defer releaseBlockReader(reader)
	d := f.newDictionary(column)
	in.page.dictionaries[column], in.symbols[column] = d, make([]uint32, 0, d.getIDLimit())
	var decoded dictionaryBlock
	return in.wrapError(f.withSharedLock(func() error {
		for block := range uint32(len(d.blocks)) {
			if err := f.readDictionaryBlock(reader, &decoded, column, block); err != nil {
				return err
			}
			in.symbols[column] = values.internAll(in.symbols[column], decoded.text, decoded.spans[:])
		}
		return nil
	}))
}

func (in *mergeInput) listPages() error {
	f := in.file
	err := f.withSharedLock(func() error {
		return f.forEachPageEntry(0, f.Header().Pages.Count, func(number uint32, entry *pageEntry) {
			pages := &in.anonymousPages[entry.signal-1]
			if entry.flags&flagHasSubjects != 0 {
				pages = &in.subjectPages[entry.signal-1]
			}
			*pages = append(*pages, number)
		})
	})
	return in.wrapError(err)
}

func (in *mergeInput) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &InputError{Index: in.index, Err: err}
}

// readPage decodes the symbols and columns of a page, and translates the symbols
// to those of the Writer.
func (in *mergeInput) readPage(number uint32, columns Columns) error {
	p := &in.page
	err := in.file.withSharedLock(func() error { return in.file.loadPage(p, number, everyColumn) })
	if err == nil && len(p.rows) > 0 {
		err = p.decode(columns | symbolColumns)
	}
	if err != nil {
		return in.wrapError(err)
	}
	for column, symbols := range in.symbols {
		for index := range p.rows {
			symbol := &p.rows[index].symbols[column]
			if *symbol < inlineSymbol {
				*symbol = symbols[*symbol]
			} else if value := p.getSymbol(column, *symbol); len(value) == 0 {
				*symbol = 0
			} else if known, _ := in.tables[column].values.find(value); known != 0 {
				*symbol = known
			}
		}
	}
	return nil
}

// advance moves to the next subject page if the current one is consumed, and
// reports whether a row is left.
func (in *mergeInput) advance(signal record.Signal) (bool, error) {
	for pages := &in.subjectPages[signal-1]; in.rowIndex == len(in.page.rows); *pages = (*pages)[1:] {
		if len(*pages) == 0 {
			return false, nil
		}
		if err := in.readPage((*pages)[0], everyColumn); err != nil {
			return false, err
		}
		in.rowIndex = 0
		in.computeKeys()
	}
	in.key = in.keys[in.rowIndex]
	return true, nil
}

// computeKeys sets the clustering key of each row of the page. A row without a
// subject takes the key of its trace, or else of the row before it.
func (in *mergeInput) computeKeys() {
	p := &in.page
	in.keys = resize(in.keys, len(p.rows))
	key, unassigned := in.key, 0
	for index := range p.rows {
		r := &p.rows[index]
		if index > 0 && r.traceID != p.rows[index-1].traceID {
			unassigned = index
		}
		if r.subjects.length() > 0 {
			key = p.subjects[r.subjects.start]
			for ; unassigned < index; unassigned++ {
				in.keys[unassigned] = key
			}
			unassigned = index + 1
		}
		in.keys[index] = key
	}
}

// inputHeap orders inputs by their next key, then by age.
type inputHeap []*mergeInput

func (h inputHeap) Len() int { return len(h) }
func (h inputHeap) Less(i, j int) bool {
	return h[i].key < h[j].key || h[i].key == h[j].key && h[i].index < h[j].index
}
func (h inputHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *inputHeap) Push(in any)  { *h = append(*h, in.(*mergeInput)) }
func (h *inputHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// AddFiles writes the rows of files, which are in offset order and indexed under
// the same rules. It holds one page of each file and the union of their dictionaries in
// memory.
// An error in reading a file is an *InputError.
func (w *Writer) AddFiles(files []*File) error {
	inputs := make([]*mergeInput, len(files))
	for index, file := range files {
		inputs[index] = &mergeInput{file: file, index: index, tables: &w.symbols}
		if err := inputs[index].listPages(); err != nil {
			return err
		}
	}
	unionBytes := 0
	if err := w.loadSymbols(func(column int, values *interner) error {
		for _, in := range inputs {
			if err := in.internDictionary(column, values); err != nil {
				return err
			}
			if unionBytes+values.getDictionaryBytes() > MaxMergeDictionaryBytes {
				return ErrDictionariesTooLarge
			}
		}
		unionBytes += values.getDictionaryBytes()
		return nil
	}); err != nil {
		return err
	}
	for _, signal := range record.Signals {
		for _, in := range inputs {
			if err := w.addAnonymousPages(in, signal); err != nil {
				return err
			}
		}
		w.flushPage()
		if err := w.mergeSubjectPages(inputs, signal); err != nil {
			return err
		}
		w.flushPage()
	}
	return w.err
}

// addAnonymousPages concatenates the pages without subjects. A page that is at
// least half full keeps every column except the symbols as stored.
func (w *Writer) addAnonymousPages(in *mergeInput, signal record.Signal) error {
	p := &in.page
	for _, number := range in.anonymousPages[signal-1] {
		if err := in.readPage(number, columnTime|ColumnStatus); err != nil || w.err != nil {
			return err
		}
		if len(p.rows) > 0 && int(p.entry.length) >= w.options.PageBytes/2 {
			w.copyPage(in)
			continue
		}
		if len(p.rows) > 0 {
			if err := p.decode(everyColumn); err != nil {
				return in.wrapError(err)
			}
		}
		for index := range p.rows {
			w.addRow(&p.table, &p.rows[index], 0)
		}
	}
	return nil
}

// addRow appends r, whose clustering fingerprint is key.
func (w *Writer) addRow(t *table, r *row, key uint64) {
	w.beginRow(t.signal, &r.rowValues, key)
	w.addSymbols(&r.symbols, &t.inlineSymbols, t.getSubjects(r))
	w.encoder.addRow(t, r)
}

func (w *Writer) copyPage(in *mergeInput) {
	w.flushPage()
	p, e := &in.page, &w.encoder
	for index := range p.rows {
		w.addSymbols(&p.rows[index].symbols, &p.inlineSymbols, nil)
		e.times, e.statuses = append(e.times, p.rows[index].time), append(e.statuses, uint64(uint32(p.rows[index].status)))
	}
	w.countPage(p.signal)
	columns := p.columns
	e.entry = p.entry
	e.encodeColumns(&columns, symbolColumnCount)
	w.writePage(e.assembleFrames(&columns), p.getStoredTraceIDs())
}

func (w *Writer) mergeSubjectPages(inputs []*mergeInput, signal record.Signal) error {
	var pending inputHeap
	for _, in := range inputs {
		in.rowIndex, in.key = len(in.page.rows), 0
		if hasRow, err := in.advance(signal); err != nil {
			return err
		} else if hasRow {
			heap.Push(&pending, in)
		}
	}
	for len(pending) > 0 && w.err == nil {
		in := pending[0]
		for ; in.rowIndex < len(in.keys) && in.keys[in.rowIndex] == in.key; in.rowIndex++ {
			w.addRow(&in.page.table, &in.page.rows[in.rowIndex], in.key)
		}
		if hasRow, err := in.advance(signal); err != nil {
			return err
		} else if hasRow {
			heap.Fix(&pending, 0)
		} else {
			heap.Pop(&pending)
		}
	}
	return w.err
}
