package segment

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/records/record"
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
	Offsets             Range             `json:"offsets"`
	// DictionaryBlocks holds the payload of each intact dictionary block.
	DictionaryBlocks [][]byte `json:"dictionary_blocks"`
}

// OpenWithoutHeader takes ownership of file, whose header is damaged or cannot be
// trusted. The result supports only Salvage and Close.
func OpenWithoutHeader(file vfs.File) (*File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f := &File{file: file, cache: NewCache(0), lock: semaphore.NewWeighted(exclusiveWeight)}
	f.header.Store(&Header{SizeBytes: info.Size()})
	return f, nil
}

// computeLayout hashes the fields of h that no patch changes.
func (h *Header) computeLayout() uint64 {
	if h.Offsets == (Range{}) {
		return 0
	}
	immutable := Header{
		Metadata: Metadata{Offsets: h.Offsets, Level: h.Level}, DictionaryBytes: h.DictionaryBytes,
		Pages: h.Pages, SubjectIndex: h.SubjectIndex, TraceIndex: h.TraceIndex, Dictionaries: h.Dictionaries,
	}
	return xxh3.Hash(immutable.encodeFrame()) | 1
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
	file   *File
	visit  func(row *record.Row) error
	report DamageReport
	// readable holds the readableCount rows that were visited or found to be erased.
	readable      rowSet
	readableCount int64
	// hasDamagedTable is set if an intact page may have no intact table entry.
	hasDamagedTable bool

	page  page
	row   record.Row
	arena []byte
}

// Salvage is ForEachRow for a damaged file: it visits once each row whose page and
// dictionary entries are intact, and needs no index, table or header. It takes the
// dictionary blocks that f lacks from those of peers that have the same layout.
func (f *File) Salvage(peers []DamageReport, visit func(row *record.Row) error) (DamageReport, error) {
	header := f.Header()
	s := &salvager{file: f, visit: visit, readable: newRowSet()}
	s.report = DamageReport{Layout: header.computeLayout(), UnreadableRowCount: UnknownRowCount, UnreadableRowCounts: map[uint32]int64{}}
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
		if s.file.withSharedLock(func() error { return s.file.loadPage(p, number, columnPosition) }) != nil || p.decode(columnPosition) != nil {
			return nil
		}
		for index := range p.rows {
			if p.fillRow(&s.row, &p.rows[index], columnPosition, nil, nil); p.signal == record.Links || s.readable.add(&s.row) {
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
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}

// loadDictionaries leaves a block nil if no copy has it intact.
func (s *salvager) loadDictionaries(peers []DamageReport) error {
	f, reader := s.file, acquireBlockReader()
	defer releaseBlockReader(reader)
	for column := range s.page.dictionaries {
		s.page.dictionaries[column] = &dictionary{blocks: make([]atomic.Pointer[dictionaryBlock], maxDictionaryEntryCount/dictionaryBlockSize)}
	}
	needsSearch := s.report.Layout == 0
	for _, table := range f.Header().Dictionaries {
		for block := range table.Count {
			err := f.withSharedLock(func() error {
				payload, _, err := f.readBlock(reader, table, frameDictionary, block)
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
	err := f.forEachIntactFrame(func(kind frameKind, _, payload []byte) error {
		if kind == frameDictionary {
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
	decoded := new(dictionaryBlock)
	column, block, err := s.page.codec.decodeDictionaryBlock(decoded, payload)
	if err == nil && s.page.dictionaries[column].blocks[block].CompareAndSwap(nil, decoded) {
		s.report.DictionaryBlocks = append(s.report.DictionaryBlocks, slices.Clone(payload))
	}
}

// salvageListedPage reads the page with number through the page table.
func (s *salvager) salvageListedPage(number uint32) error {
	f, p := s.file, &s.page
	var unreadableCount int64
	err := f.withSharedLock(func() error {
		err := f.forEachPageEntry(number, number+1, func(_ uint32, entry *pageEntry) { unreadableCount = int64(entry.rowCount) })
		if err != nil {
			s.hasDamagedTable, unreadableCount = true, maxPageRowCount
			return err
		}
		return f.loadPage(p, number, everyColumn)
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
	return s.file.forEachIntactFrame(func(kind frameKind, frame, payload []byte) (err error) {
		if hasSummary && s.page.parseDetail(frame) == nil {
			_, err = s.visitPageRows()
		}
		hasSummary = kind == framePageSummary && s.page.loadSummary(payload) == nil
		return err
	})
}

// visitPageRows visits the new rows of the loaded page. An error is that of s.visit.
func (s *salvager) visitPageRows() (unreadableCount int64, err error) {
	p := &s.page
	if isDecoded := len(p.rows) > 0 && p.decode(rowColumns) == nil; !isDecoded {
		return int64(len(p.rows)), nil
	}
	for index := 0; err == nil && index < len(p.rows); index++ {
		r, isReadable, isErased := &p.rows[index], true, false
		for column, id := range r.symbols {
			if id&inlineSymbol == 0 {
				block := p.dictionaries[column].blocks[id/dictionaryBlockSize].Load()
				isReadable = isReadable && block != nil
				// A scrub blanks an entry when it removes the last row that uses it. Here that
				// scrub was interrupted, or ran on the copy that supplied the block.
				isErased = isErased || block != nil && len(block.get(id)) == 0
			}
		}
		if !isReadable && !isErased {
			unreadableCount++
			continue
		}
		if p.fillRow(&s.row, r, columnPosition|columnTime|ColumnTraceID, nil, nil); !s.readable.add(&s.row) {
			continue
		}
		s.readableCount++
		if !isErased {
			s.arena = p.fillRow(&s.row, r, rowColumns, nil, s.arena[:0])
			err = s.visit(&s.row)
		}
	}
	return unreadableCount, err
}

// forEachIntactFrame visits, in file order and without a lock, each frame that has a valid
// checksum. frame and payload stay valid until the call after the next.
func (f *File) forEachIntactFrame(visit func(kind frameKind, frame, payload []byte) error) error {
	var frame, previous []byte
	for offset := int64(version1HeaderBytes); offset+frameHeaderBytes <= f.Header().SizeBytes; {
		var payload []byte
		err := f.withSharedLock(func() (err error) {
			if frame, err = f.readFrame(frame, offset); err == nil {
				payload, err = parseFrame(frame, frameKind(frame[frameHeaderBytes-1]))
			}
			return err
		})
		if err == nil {
			err = visit(frameKind(frame[frameHeaderBytes-1]), frame, payload)
			offset += int64(len(frame))
			frame, previous = previous, frame
		} else if errors.Is(err, ErrCorrupt) {
			offset, err = f.findFrameMagic(offset + 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readFrame reads into buffer the bytes that the frame header at offset claims.
func (f *File) readFrame(buffer []byte, offset int64) ([]byte, error) {
	buffer = resize(buffer, frameHeaderBytes)
	if err := f.readAt(buffer, offset); err != nil {
		return buffer, err
	}
	length := frameHeaderBytes + int64(littleEndian.Uint32(buffer[8:]))
	if !bytes.HasPrefix(buffer, []byte(frameMagic)) || length > f.Header().SizeBytes-offset {
		return buffer, newCorruptionError("no frame at byte %d", offset)
	}
	buffer = resize(buffer, int(length))
	return buffer, f.readAt(buffer, offset)
}

// findFrameMagic returns the first offset from offset on at which a frame can start, or the size of f.
func (f *File) findFrameMagic(offset int64) (int64, error) {
	var sector [sectorBytes]byte
	for sizeBytes := f.Header().SizeBytes; offset < sizeBytes; {
		data := sector[:min(sectorBytes-offset%sectorBytes, sizeBytes-offset)]
		err := f.withSharedLock(func() error { return f.readAt(data, offset) })
		if ignoreCorruption(err) != nil {
			return 0, err
		}
		for index := 0; err == nil && index < len(data); index++ {
			// The magic may continue in the next sector.
			if length := min(len(frameMagic), len(data)-index); string(data[index:index+length]) == frameMagic[:length] {
				return offset + int64(index), nil
			}
		}
		offset += int64(len(data))
	}
	return offset, nil
}
