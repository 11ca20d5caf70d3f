package split

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
	"github.com/torvik/tombline/internal/stores/segment/scan"
)

const (
	// A key is hot once it has minHotLead more rows in its shard than all other keys together.
	minHotLead = 1024
)

// Options are the parameters of a Splitter.
type Options struct {
	ShardCount int
	// RouteKey returns the shard of a clustering key or a trace hash.
	RouteKey func(key uint64) uint32
	// ExpectedRowCount estimates the rows of all inputs.
	ExpectedRowCount int64
	// Pace is called after each page, without a lock. Its error ends the input.
	Pace func() error
	// MaxSharedBytes bounds the repeated large values of pages that the slices hold once, like those of dictionaries.
	MaxSharedBytes int
}

// Input is the rows of one file that a Splitter takes.
type Input struct {
	File      *segment.File
	Offsets   segment.Range
	Partition uint32
	// Erased, unless nil, masks the rows as it does in a Scan. It has no Change.
	Erased *match.Predicate
	// FindOwners, unless nil, receives a subsequence of the IDs that File.ForEachTraceID has
	// visited for Offsets, with repetitions. owners is valid until the next call.
	FindOwners func(traceID *[16]byte) (owners []record.Owner, needsCheck bool, err error)
	// Check receives each row with needsCheck, or all rows if ChecksAllRows, with its owners.
	// It sets Subjects, may replace Owners and Rest, and reports whether the row is erased.
	Check         func(row *record.Row) (bool, error)
	ChecksAllRows bool
}

// Splitter divides the rows of segments into one slice for each shard. It
// copies fingerprints and dictionary IDs, so it runs no matcher and hashes no row.
type Splitter struct {
	options             Options
	shards              []splitShard
	symbols             [page.SymbolColumnCount]encoding.Interner
	rowCount, sizeBytes int64
	// largeValueHashes identifies the large values that pages have had. sharedBytes of them
	// are in symbols, and largeEntryBytes of those of dictionaries.
	largeValueHashes             map[uint64]bool
	sharedBytes, largeEntryBytes int

	buffer  scan.PageBuffer
	encoder *blockEncoder
	block   []byte
	traceID [16]byte
	points  pointRouter
	// lastIndex is the RouteKey of lastKey.
	lastKey   uint64
	lastIndex uint32
}

type splitShard struct {
	// leadingKey and lead are the state of a Boyer-Moore majority vote on the keys of the rows.
	leadingKey                       uint64
	lead, rowCount, overflowRowCount int64
	// usedSymbols has a bit for each ID of Splitter.symbols.
	usedSymbols [page.SymbolColumnCount][]uint64
	encoder     sliceEncoder
	blocks      [][]byte
}

// NewSplitter returns an empty Splitter. Call Release when it is no longer needed.
func NewSplitter(options Options) *Splitter {
	s := &Splitter{options: options, shards: make([]splitShard, options.ShardCount), encoder: new(blockEncoder), largeValueHashes: map[uint64]bool{}}
	for column := range s.symbols {
		s.symbols[column].Reset()
	}
	return s
}

// Release frees the slices.
func (s *Splitter) Release() {
	*s = Splitter{}
}

// RowCount returns the number of rows in the slices.
func (s *Splitter) RowCount() int64 { return s.rowCount }

// SizeBytes returns the size of the finished blocks and of the large values that they share.
func (s *Splitter) SizeBytes() int64 { return s.sizeBytes + int64(s.sharedBytes+s.largeEntryBytes) }

// AddFile adds the rows of input, except its link rows.
func (s *Splitter) AddFile(input *Input) error {
	f := input.File
	var symbols [page.SymbolColumnCount][]uint32
	// The rows of input may use few of the large values, so those are loaded with their first page.
	skipLarge := func([]byte) (uint32, error) { return build.UnloadedSymbol, nil }
	for column := range s.symbols {
		if err := f.WithSharedLock(func() (err error) {
			symbols[column], err = build.InternDictionary(f, column, &s.symbols[column], math.MaxInt, skipLarge)
			return err
		}); err != nil {
			return err
		}
		s.growUsedSymbols(column)
	}
	for _, signal := range record.Signals {
		rowScan := scan.New(f, &scan.Selection{Signal: signal, Offsets: input.Offsets}, nil, input.Erased)
		var numbers []uint32
		err := rowScan.ForEachPage(func(summary scan.PageSummary) { numbers = append(numbers, summary.Number) })
		for index := 0; err == nil && index < len(numbers); index++ {
			var selected []uint16
			if selected, err = s.readPage(f, rowScan, numbers[index], &symbols); err == nil {
				err = s.addRows(input, selected)
			}
			if err == nil {
				err = s.options.Pace()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// growUsedSymbols gives each shard a bit for each symbol of column.
func (s *Splitter) growUsedSymbols(column int) {
	for index := range s.shards {
		used := &s.shards[index].usedSymbols[column]
		*used = append(*used, make([]uint64, len(s.symbols[column].Spans)/64+1-len(*used))...)
	}
}

// shareLargeValue returns the ID of value, which a page stores, from its second row on.
// It returns 0 if the block of the row must have a copy.
func (s *Splitter) shareLargeValue(column int, value []byte) uint32 {
	id, hash := s.symbols[column].Find(value)
	if id != 0 || s.sharedBytes+len(value) > s.options.MaxSharedBytes {
		return id
	}
	if identity := uint64(len(value))<<32 | uint64(hash); !s.largeValueHashes[identity] {
		s.largeValueHashes[identity] = true
		return 0
	}
	id, s.sharedBytes = s.symbols[column].Insert(value, hash), s.sharedBytes+len(value)
	s.growUsedSymbols(column)
	return id
}

// readPage decodes a page into s.buffer and returns the indexes of the rows of scan, which
// get the symbols of s. symbols maps the dictionary IDs of the file to those.
func (s *Splitter) readPage(f *segment.File, scan *scan.Scan, number uint32, symbols *[page.SymbolColumnCount][]uint32) (selected []uint16, err error) {
	p := &s.buffer.Page
	if err := f.LockShared(); err != nil {
		return nil, err
	}
	defer f.UnlockShared()
	if selected, err = scan.SelectPageRows(number, &s.buffer); err != nil || len(selected) == 0 {
		return nil, err
	}
	if err := f.DecodePage(p, page.EveryColumn); err != nil {
		return nil, err
	}
	// The cache misses of this loop overlap.
	for column, translated := range symbols {
		for _, index := range selected {
			if symbol := &p.Rows[index].Symbols[column]; *symbol < page.InlineSymbol {
				if translated[*symbol] == build.UnloadedSymbol {
					if translated[*symbol], err = s.loadLargeEntry(f, column, *symbol); err != nil {
						return nil, err
					}
				}
				*symbol = translated[*symbol]
			} else if value := p.GetSymbol(column, *symbol); len(value) == 0 {
				*symbol = 0
			} else if build.IsLargeValue(value) {
				*symbol = cmp.Or(s.shareLargeValue(column, value), *symbol)
			}
		}
	}
	return selected, nil
}

// loadLargeEntry returns the symbol of the dictionary entry id of f. It requires the read lock under which
// its row was selected, because a scrub blanks the entries of the rows that it removes.
func (s *Splitter) loadLargeEntry(f *segment.File, column int, id uint32) (uint32, error) {
	block, err := f.LoadDictionaryBlock(f.GetDictionary(column), column, id/page.DictionaryBlockSize)
	if err != nil {
		return 0, err
	}
	values := &s.symbols[column]
	previousBytes := len(values.Text)
	symbol := values.Intern(block.Get(id))
	s.largeEntryBytes += len(values.Text) - previousBytes
	s.growUsedSymbols(column)
	return symbol, nil
}

// addRows adds the selected rows of s.buffer.
func (s *Splitter) addRows(input *Input, selected []uint16) (err error) {
	p := &s.buffer.Page
	p.Text = slices.Grow(p.Text, encoding.VectorBytes)
	findsOwners := input.FindOwners != nil && p.Signal != record.Metrics
	var traceID [2]uint64
	var traceOwners []record.Owner
	var needsCheck bool
	for _, index := range selected {
		r := &p.Rows[index]
		if r.TraceID != traceID {
			traceID, traceOwners, needsCheck = r.TraceID, nil, false
			if page.StoreTraceID(&s.traceID, traceID); findsOwners && traceID != [2]uint64{} {
				if traceOwners, needsCheck, err = input.FindOwners(&s.traceID); err != nil {
					return err
				}
			}
		}
		owners, isChecked := traceOwners, needsCheck || input.ChecksAllRows
		if isChecked {
			var isErased bool
			if owners, isErased, err = s.checkRow(input, r, owners); err != nil {
				return err
			} else if isErased {
				continue
			}
		}
		var key uint64
		switch {
		case len(owners) > 0:
			key = page.FingerprintSubject(owners[0].Digest)
		case r.NamedCount > 0:
			key = p.Subjects[r.Subjects.Start]
		case traceID != [2]uint64{}:
			key = encoding.MixWords(traceID[0]^input.File.IndexKey, traceID[1]^0xD6E8FEB86659FD93)
		case p.Signal == record.Metrics:
			key = s.points.selectKey(s, input, r)
		default:
			key = getBatchKey(input, r)
		}
		shard := s.selectShard(key)
		for column := range page.SymbolColumnCount {
			if symbol := r.Symbols[column]; symbol < page.InlineSymbol {
				shard.usedSymbols[column][symbol/64] |= 1 << (symbol % 64)
			}
		}
		shard.rowCount, s.rowCount = shard.rowCount+1, s.rowCount+1
		if shard.encoder.addRow(&p.Table, r, input.Partition, owners, isChecked); shard.encoder.isFull() {
			s.finishBlock(shard)
		}
	}
	return nil
}

// checkRow calls input.Check for the row r of s.buffer, and gives r its Subjects and Rest.
func (s *Splitter) checkRow(input *Input, r *page.Row, owners []record.Owner) (_ []record.Owner, isErased bool, err error) {
	p, e := &s.buffer.Page, &s.buffer.Evaluator
	e.Arena = p.FillRow(&e.Row, r, page.RowColumns&^page.SymbolColumns, nil, e.Arena[:0])
	for column, symbol := range r.Symbols {
		if field := page.GetSymbolField(&e.Row, column); symbol < page.InlineSymbol {
			*field = s.symbols[column].Get(symbol)
		} else {
			*field = p.GetSymbol(column, symbol)
		}
	}
	e.Row.Owners = owners
	if isErased, err = input.Check(&e.Row); isErased || err != nil {
		return nil, isErased, err
	}
	if start := len(p.Text); len(e.Row.Rest) < r.Rest.Length() {
		p.Text = append(p.Text, e.Row.Rest...)
		r.Rest = encoding.Span{Start: uint32(start), End: uint32(len(p.Text))}
	}
	start := len(p.Subjects)
	p.Subjects = page.AppendFingerprints(p.Subjects, e.Row.Subjects[:len(e.Row.Subjects)-int(e.Row.InheritedTokenCount)])
	r.Subjects, r.NamedCount = encoding.Span{Start: uint32(start), End: uint32(len(p.Subjects))}, uint32(len(e.Row.NamedSubjects()))
	return e.Row.Owners, false, nil
}

// selectShard returns the shard of key. Once that has twice its share of the rows, a hot
// key continues in the following shards, with half a share in each.
func (s *Splitter) selectShard(key uint64) *splitShard {
	if key != s.lastKey || s.rowCount == 0 {
		s.lastKey, s.lastIndex = key, s.options.RouteKey(key)
	}
	index := int64(s.lastIndex)
	home := &s.shards[index]
	if home.lead == 0 {
		home.leadingKey = key
	}
	home.lead += 2*int64(codec.EncodeBool(home.leadingKey == key)) - 1
	if home.lead < minHotLead || home.leadingKey != key {
		return home
	}
	shareRowCount := max(s.options.ExpectedRowCount/int64(len(s.shards)), minHotLead)
	if home.rowCount < 2*shareRowCount {
		return home
	}
	home.overflowRowCount++
	return &s.shards[(index+1+2*home.overflowRowCount/shareRowCount)%int64(len(s.shards))]
}

func (s *Splitter) finishBlock(shard *splitShard) {
	s.block = s.encoder.appendBlock(s.block[:0], &shard.encoder)
	shard.blocks, s.sizeBytes = append(shard.blocks, slices.Clone(s.block)), s.sizeBytes+int64(len(s.block))
}

// Finish ends the input. Calls of WriteSlices may then overlap.
func (s *Splitter) Finish() {
	for index := range s.shards {
		if shard := &s.shards[index]; len(shard.encoder.rows) > 0 {
			s.finishBlock(shard)
		}
		s.shards[index].encoder = sliceEncoder{}
	}
	s.buffer, s.encoder, s.block, s.largeValueHashes = scan.PageBuffer{}, nil, nil, nil
}

// WriteSlices writes the stream of a SliceReader: the symbols that the listed shards use, and then their slices.
func (s *Splitter) WriteSlices(w io.Writer, shardIndexes []uint32) error {
	if err := s.WriteSymbols(w, shardIndexes); err != nil {
		return err
	}
	return s.WriteBlocks(w, shardIndexes)
}

// WriteSymbols writes the first part of WriteSlices, in messages that are not empty. The slice of any one of the shards can follow it.
func (s *Splitter) WriteSymbols(w io.Writer, shardIndexes []uint32) error {
	for column := range s.symbols {
		if err := s.writeColumnSymbols(w, column, shardIndexes); err != nil {
			return err
		}
	}
	return nil
}

// WriteBlocks writes the second part of WriteSlices. An empty message ends the slice of each shard.
func (s *Splitter) WriteBlocks(w io.Writer, shardIndexes []uint32) error {
	for _, index := range shardIndexes {
		for _, block := range append(slices.Clip(s.shards[index].blocks), nil) {
			if err := codec.WriteMessage(w, block); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeColumnSymbols writes the bitmap of the used IDs of column, and then their values in order.
func (s *Splitter) writeColumnSymbols(w io.Writer, column int, shardIndexes []uint32) error {
	used := make([]uint64, len(s.symbols[column].Spans)/64+1)
	for _, index := range shardIndexes {
		for position, word := range s.shards[index].usedSymbols[column] {
			used[position] |= word
		}
	}
	var message, text []byte
	for _, word := range used {
		message = binary.LittleEndian.AppendUint64(message, word)
	}
	err := codec.WriteMessage(w, message)
	reader := segment.AcquireBlockReader()
	defer segment.ReleaseBlockReader(reader)
	writeText := func() {
		message, text = reader.Columns.AppendText(encoding.AppendCount(message[:0], len(text)), text), text[:0]
		err = codec.WriteMessage(w, message)
	}
	for position, word := range used {
		for ; word != 0 && err == nil; word &= word - 1 {
			if text = codec.AppendSized(text, s.symbols[column].Get(uint32(64*position+bits.TrailingZeros64(word)))); len(text) >= sliceBlockBytes {
				writeText()
			}
		}
	}
	if err == nil && len(text) > 0 {
		writeText()
	}
	return err
}
