package salvage

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// UnknownRowCount is the upper bound of a number of rows that no intact header states.
const UnknownRowCount = math.MaxInt64

// sectorBytes is the unit in which a disk fails reads.
const sectorBytes = 4096

// maxUnreadablePositionCount bounds the size of a DamageReport.
const maxUnreadablePositionCount = 100_000

// DamageReport states what Salvage could not read in one copy of a segment.
type DamageReport struct {
	// Layout is equal for the copies of one written file, whatever was scrubbed in them
	// since, so their page numbers and dictionary IDs correspond. It is 0 without a header.
	Layout uint64 `json:"layout"`
	// UnreadableRowCount is an upper bound, or UnknownRowCount.
	UnreadableRowCount int64 `json:"unreadable_row_count"`
	// UnreadableRowCounts holds such a bound for the number of each page with an unreadable row.
	UnreadableRowCounts map[uint32]int64 `json:"unreadable_row_counts"`
	// UnreadablePositions, unless empty, has the position of every unreadable row of Offsets, the range of the copy.
	UnreadablePositions []record.Position `json:"unreadable_positions,omitempty"`
	Offsets             segment.Range     `json:"offsets"`
	// DictionaryBlocks holds the payload of each intact dictionary block.
	DictionaryBlocks [][]byte `json:"dictionary_blocks"`
}

// rowSet identifies rows across the copies of a segment.
type rowSet struct {
	// positions maps each position with an Ordinal that is a multiple of 64 to a bit for it and each of the next 63.
	positions map[record.Position]uint64
	links     map[linkIdentity]struct{}
}

type linkIdentity struct {
	digest   record.TraceDigest
	time     uint64
	position record.Position
}

func newRowSet() rowSet { return rowSet{map[record.Position]uint64{}, map[linkIdentity]struct{}{}} }

// add reports whether row is new to s.
func (s rowSet) add(row *record.Row) bool {
	position := row.Position
	if row.Signal == record.Links {
		count := len(s.links)
		s.links[linkIdentity{row.TraceID, row.Time, position}] = struct{}{}
		return len(s.links) > count
	}
	bit := uint64(1) << (position.Ordinal % 64)
	position.Ordinal -= position.Ordinal % 64
	previous := s.positions[position]
	s.positions[position] = previous | bit
	return previous&bit == 0
}

// salvager is the state of one call of Salvage.
type salvager struct {
	file   *segment.File
	visit  func(row *record.Row) error
	report DamageReport
	// readable holds the readableCount rows that were visited or found to be erased.
	readable      rowSet
	readableCount int64
	// hasDamagedTable is set if an intact page may have no intact table entry.
	hasDamagedTable bool

	page  page.Page
	row   record.Row
	arena []byte
}

// ForEachRow is ForEachRow for a damaged file: it visits once each row whose page and
// dictionary entries are intact, and needs no index, table or header. It takes the
// dictionary blocks that f lacks from those of peers that have the same layout.
func ForEachRow(f *segment.File, peers []DamageReport, visit func(row *record.Row) error) (DamageReport, error) {
	header := f.Header()
	s := &salvager{file: f, visit: visit, readable: newRowSet()}
	s.report = DamageReport{Layout: header.ComputeLayout(), UnreadableRowCount: UnknownRowCount, UnreadableRowCounts: map[uint32]int64{}}
	s.hasDamagedTable = s.report.Layout == 0
	err := s.loadDictionaries(peers)
	for number := uint32(0); err == nil && number < header.Pages.Count; number++ {
		err = s.salvageListedPage(number)
	}
	if err == nil && s.hasDamagedTable {
		err = s.salvageUnlistedPages()
	}
	if s.report.Layout != 0 {
		s.report.UnreadableRowCount = max(header.RowCount()-s.readableCount, 0)
	}
	if s.report.UnreadableRowCount == 0 {
		clear(s.report.UnreadableRowCounts)
	} else if err == nil && s.report.UnreadableRowCount <= maxUnreadablePositionCount && !s.hasDamagedTable {
		s.report.Offsets, s.report.UnreadablePositions = header.Offsets, s.listUnreadablePositions()
	}
	return s.report, err
}

// listUnreadablePositions returns nil unless each page with an unreadable row has an intact summary.
func (s *salvager) listUnreadablePositions() (positions []record.Position) {
	p := &s.page
	for number := range s.report.UnreadableRowCounts {
		if s.file.WithSharedLock(func() error { return s.file.LoadPage(p, number, page.ColumnPosition) }) != nil || p.Decode(page.ColumnPosition) != nil {
			return nil
		}
		for index := range p.Rows {
			if p.FillRow(&s.row, &p.Rows[index], page.ColumnPosition, nil, nil); p.Signal == record.Links || s.readable.add(&s.row) {
				positions = append(positions, s.row.Position)
			}
		}
	}
	if int64(len(positions)) != s.report.UnreadableRowCount {
		return nil
	}
	return positions
}

func ignoreCorruption(err error) error {
	if errors.Is(err, frame.ErrCorrupt) {
		return nil
	}
	return err
}

// loadDictionaries leaves a block nil if no copy has it intact.
func (s *salvager) loadDictionaries(peers []DamageReport) error {
	f, reader := s.file, segment.AcquireBlockReader()
	defer segment.ReleaseBlockReader(reader)
	for column := range s.page.Dictionaries {
		s.page.Dictionaries[column] = &page.Dictionary{Blocks: make([]atomic.Pointer[page.DictionaryBlock], page.MaxDictionaryEntryCount/page.DictionaryBlockSize)}
	}
	needsSearch := s.report.Layout == 0
	for _, table := range f.Header().Dictionaries {
		for block := range table.Count {
			err := f.WithSharedLock(func() error {
				payload, _, err := f.ReadBlock(reader, table, frame.KindDictionary, block)
				if err == nil {
					s.addDictionaryBlock(payload)
				}
				return err
			})
			if ignoreCorruption(err) != nil {
				return err
			}
			needsSearch = needsSearch || err != nil
		}
	}
	if !needsSearch {
		return nil
	}
	err := forEachIntactFrame(f, func(kind frame.Kind, _, payload []byte) error {
		if kind == frame.KindDictionary {
			s.addDictionaryBlock(payload)
		}
		return nil
	})
	for _, peer := range peers {
		if s.report.hasLayoutOf(peer) {
			for _, payload := range peer.DictionaryBlocks {
				s.addDictionaryBlock(payload)
			}
		}
	}
	return err
}

func (r DamageReport) hasLayoutOf(other DamageReport) bool {
	return r.Layout != 0 && r.Layout == other.Layout
}

// addDictionaryBlock ignores payload if it is invalid or its block is loaded.
func (s *salvager) addDictionaryBlock(payload []byte) {
	decoded := new(page.DictionaryBlock)
	column, block, err := page.DecodeDictionaryBlock(&s.page.Codec, decoded, payload)
	if err == nil && s.page.Dictionaries[column].Blocks[block].CompareAndSwap(nil, decoded) {
		s.report.DictionaryBlocks = append(s.report.DictionaryBlocks, slices.Clone(payload))
	}
}

// salvageListedPage reads the page with number through the page table.
func (s *salvager) salvageListedPage(number uint32) error {
	f, p := s.file, &s.page
	var unreadableCount int64
	err := f.WithSharedLock(func() error {
		err := f.ForEachPageEntry(number, number+1, func(_ uint32, entry *page.Entry) { unreadableCount = int64(entry.RowCount) })
		if err != nil {
			s.hasDamagedTable, unreadableCount = true, page.MaxRowCount
			return err
		}
		return f.LoadPage(p, number, page.EveryColumn)
	})
	if err == nil {
		unreadableCount, err = s.visitPageRows()
	} else {
		err = ignoreCorruption(err)
	}
	if unreadableCount > 0 {
		s.report.UnreadableRowCounts[number] = unreadableCount
	}
	return err
}

// salvageUnlistedPages reads every page whose two frames are intact.
func (s *salvager) salvageUnlistedPages() error {
	hasSummary := false
	return forEachIntactFrame(s.file, func(kind frame.Kind, encoded, payload []byte) (err error) {
		if hasSummary && s.page.ParseDetail(encoded) == nil {
			_, err = s.visitPageRows()
		}
		hasSummary = kind == frame.KindPageSummary && s.page.LoadSummary(payload) == nil
		return err
	})
}

// visitPageRows visits the new rows of the loaded page. An error is that of s.visit.
func (s *salvager) visitPageRows() (unreadableCount int64, err error) {
	p := &s.page
	if isDecoded := len(p.Rows) > 0 && p.Decode(page.RowColumns) == nil; !isDecoded {
		return int64(len(p.Rows)), nil
	}
	for index := 0; err == nil && index < len(p.Rows); index++ {
		r, isReadable, isErased := &p.Rows[index], true, false
		for column, id := range r.Symbols {
			if id&page.InlineSymbol == 0 {
				block := p.Dictionaries[column].Blocks[id/page.DictionaryBlockSize].Load()
				isReadable = isReadable && block != nil
				// A scrub blanks an entry when it removes the last row that uses it. Here that
				// scrub was interrupted, or ran on the copy that supplied the block.
				isErased = isErased || block != nil && len(block.Get(id)) == 0
			}
		}
		if !isReadable && !isErased {
			unreadableCount++
			continue
		}
		if p.FillRow(&s.row, r, page.ColumnPosition|page.ColumnTime|page.ColumnTraceID, nil, nil); !s.readable.add(&s.row) {
			continue
		}
		s.readableCount++
		if !isErased {
			s.arena = p.FillRow(&s.row, r, page.RowColumns, nil, s.arena[:0])
			err = s.visit(&s.row)
		}
	}
	return unreadableCount, err
}

// forEachIntactFrame visits, in file order and without a lock, each frame that has a valid
// checksum. frame and payload stay valid until the call after the next.
func forEachIntactFrame(f *segment.File, visit func(kind frame.Kind, frame, payload []byte) error) error {
	var encoded, previous []byte
	for offset := int64(segment.Version1HeaderBytes); offset+frame.HeaderBytes <= f.Header().SizeBytes; {
		var payload []byte
		err := f.WithSharedLock(func() (err error) {
			if encoded, err = f.Frames.ReadFrame(encoded, offset, f.Header().SizeBytes); err == nil {
				payload, err = frame.Parse(encoded, frame.GetKind(encoded))
			}
			return err
		})
		if err == nil {
			err = visit(frame.GetKind(encoded), encoded, payload)
			offset += int64(len(encoded))
			encoded, previous = previous, encoded
		} else if errors.Is(err, frame.ErrCorrupt) {
			offset, err = findFrameMagic(f, offset+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findFrameMagic returns the first offset from offset on at which a frame can start, or the size of f.
func findFrameMagic(f *segment.File, offset int64) (int64, error) {
	var sector [sectorBytes]byte
	for sizeBytes := f.Header().SizeBytes; offset < sizeBytes; {
		data := sector[:min(sectorBytes-offset%sectorBytes, sizeBytes-offset)]
		err := f.WithSharedLock(func() error { return f.Frames.ReadAt(data, offset) })
		if ignoreCorruption(err) != nil {
			return 0, err
		}
		for index := 0; err == nil && index < len(data); index++ {
			// The magic may continue in the next sector.
			if frame.CanStart(data[index:]) {
				return offset + int64(index), nil
			}
		}
		offset += int64(len(data))
	}
	return offset, nil
}
