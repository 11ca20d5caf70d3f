package segment

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
)

// Range is the log offsets in (After, Through].
type Range struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// Overlaps reports whether r and other have an offset in common.
func (r Range) Overlaps(other Range) bool {
	return max(r.After, other.After) < min(r.Through, other.Through)
}

// Contains reports whether offset is in r.
func (r Range) Contains(offset uint64) bool { return offset > r.After && offset <= r.Through }

// Metadata is what the creator of a segment states about it.
type Metadata struct {
	Offsets Range
	// Stamp is the stamp at creation or at the last backfill. Its Rules component names
	// the rules that the subject index follows.
	Stamp watermark.Stamp
	// Arrival is the newest arrival time of a row, in Unix nanoseconds.
	Arrival int64
	// Level is 0 for a built segment, else 1 more than the highest level merged into it.
	Level uint32
}

// SignalSummary describes the rows of one signal.
type SignalSummary struct {
	RowCount uint64
	// MinTime and MaxTime bound Row.Time, inclusive. They are 0 if RowCount is 0.
	MinTime, MaxTime uint64
	// The pages with the signal have numbers in [FirstPage, EndPage).
	FirstPage, EndPage uint32
}

func (s *SignalSummary) addPage(number uint32, entry *pageEntry) {
	if s.RowCount == 0 {
		s.MinTime, s.FirstPage = entry.minTime, number
	}
	s.RowCount += uint64(entry.rowCount)
	s.MinTime, s.MaxTime, s.EndPage = min(s.MinTime, entry.minTime), max(s.MaxTime, entry.maxTime), number+1
}

func (s *SignalSummary) getTimes() TimeRange { return TimeRange{s.MinTime, s.MaxTime} }

// blockTable locates an array of fixed-size entries.
type blockTable struct {
	Offset int64
	Count  uint32
}

// Header is the first frame of a file.
type Header struct {
	Metadata
	// SizeBytes is the end of the last extent.
	SizeBytes int64
	// DictionaryBytes is the decoded size of each dictionary at creation, in whole KiB.
	DictionaryBytes [symbolColumnCount]uint32
	// IndexKeyCheck is the trace hash of the zero ID, which identifies the index key.
	IndexKeyCheck uint32
	// TraceShift is the number of low bits that are zero in each trace fingerprint.
	TraceShift   uint32
	Signals      [len(record.StoredSignals)]SignalSummary
	Pages        blockTable
	SubjectIndex blockTable
	TraceIndex   blockTable
	Dictionaries [symbolColumnCount]blockTable
	Counts       countIndex
	// LinkIndex and LinkShift are TraceIndex and TraceShift for the link rows.
	LinkIndex blockTable
	LinkShift uint32
	// HasOutdatedNamings is set if a row may name a subject that the rules did not name when it was first written.
	HasOutdatedNamings bool
	Times              timeIndex
	// HasSubjectSlots is set if each entry of SubjectIndex starts a slot of subjectSlotBytes.
	HasSubjectSlots bool
	// LabelExceptions is valid only with a count index.
	LabelExceptions labelExceptions

	// summary is the content of Times.Summary, or nil.
	summary *timeSummary
	// isVersion1 is set if the file has room only for the fields of version 1.
	isVersion1 bool
}

// The encoded sizes of a Header with its frame.
const (
	version1HeaderBytes = frameHeaderBytes + 44 + 28 + 3*32 + 25*12 + 3*4
	headerBytes         = version1HeaderBytes + 32 + 12 + 4 + 1 + 3*52 + 2*12 + 1 + 1 + 1
)

// getFrameBytes returns the offset of the first byte after h.
func (h *Header) getFrameBytes() int64 {
	if h.isVersion1 {
		return version1HeaderBytes
	}
	return headerBytes
}

// listFields returns the fields of h in stored order.
func (h *Header) listFields() []any {
	fields := []any{
		&h.Metadata, &h.SizeBytes, &h.DictionaryBytes, &h.IndexKeyCheck, &h.TraceShift, h.Signals[:len(record.Signals)],
		&h.Pages, &h.SubjectIndex, &h.TraceIndex, &h.Dictionaries, &h.Counts,
	}
	if h.isVersion1 {
		return fields
	}
	return append(fields, &h.Signals[record.Links-1], &h.LinkIndex, &h.LinkShift, &h.HasOutdatedNamings, &h.Times, &h.HasSubjectSlots, &h.LabelExceptions)
}

func (h *Header) encodeFrame() []byte { return encodeFixedFrame(frameHeader, h.listFields()...) }

// decodeHeader decodes the header at the start of data.
func decodeHeader(data []byte) (*Header, error) {
	h := &Header{isVersion1: len(data) >= frameHeaderBytes && littleEndian.Uint32(data[8:]) == version1HeaderBytes-frameHeaderBytes}
	return h, decodeFixedFrame(data, frameHeader, h.listFields()...)
}

// RowCount returns the number of rows of all signals, link rows included.
func (h *Header) RowCount() int64 {
	var rowCount uint64
	for _, summary := range h.Signals {
		rowCount += summary.RowCount
	}
	return int64(rowCount)
}

// encodeFixedFrame returns a frame that holds values, which have fixed sizes.
func encodeFixedFrame(kind frameKind, values ...any) []byte {
	frame := beginFrame(make([]byte, 0, headerBytes), kind)
	for _, value := range values {
		var err error
		if frame, err = binary.Append(frame, littleEndian, value); err != nil {
			panic(err) // Append fails only for a type without a fixed size.
		}
	}
	endFrame(frame)
	return frame
}

func decodeFixedFrame(frame []byte, kind frameKind, values ...any) error {
	payload, err := parseFrame(frame, kind)
	if err != nil {
		return err
	}
	offset := 0
	for _, value := range values {
		size, err := binary.Decode(payload[offset:], littleEndian, value)
		if err != nil {
			return newCorruptionError("frame of kind %d has only %d bytes", kind, len(payload))
		}
		offset += size
	}
	return nil
}

// validate checks that each table of h lies within a file of fileBytes.
func (h *Header) validate(fileBytes int64) error {
	fits := func(table blockTable, entryBytes int64) bool {
		return table == blockTable{} || table.Offset >= h.getFrameBytes() && table.Offset <= h.SizeBytes && int64(table.Count)*entryBytes <= h.SizeBytes-table.Offset
	}
	isValid := h.SizeBytes <= fileBytes && h.Offsets.After < h.Offsets.Through && max(h.TraceShift, h.LinkShift) < fingerprintBits &&
		h.Pages.Count <= firstBlockNumber && fits(h.Pages, pageEntryBytes) &&
		fits(h.SubjectIndex, h.getBlockEntryStride(h.SubjectIndex)) && fits(h.TraceIndex, blockEntryBytes) && fits(h.LinkIndex, blockEntryBytes)
	for _, table := range h.Dictionaries {
		isValid = isValid && table.Count <= maxDictionaryEntryCount/dictionaryBlockSize && fits(table, blockEntryBytes)
	}
	isValid = isValid && h.Counts.Services.Count <= maxServiceBlockCount && fits(h.Counts.Services, blockEntryBytes)
	isValid = isValid && (h.Counts.Services.Count > 0 || h.Times == timeIndex{})
	for _, table := range h.Times.Tables {
		isValid = isValid && table.FirstDensePeriod <= table.EndDensePeriod && table.EndDensePeriod-table.FirstDensePeriod <= maxDensePeriodCount
	}
	for _, table := range h.listCountTables() {
		isValid = isValid && fits(table, countBlockBytes)
	}
	for _, summary := range h.Signals {
		isValid = isValid && summary.FirstPage <= summary.EndPage && summary.EndPage <= h.Pages.Count
	}
	if !isValid {
		return newCorruptionError("header of %d bytes of content does not fit a file of %d bytes", h.SizeBytes, fileBytes)
	}
	return nil
}

const (
	blockEntryBytes = 20
	pageEntryBytes  = 116
)

// extent locates a block or a page. checksum is that of its first frame.
type extent struct {
	offset   int64
	length   uint32
	checksum uint32
}

func newExtent(offset int64, frames []byte) extent {
	return extent{offset: offset, length: uint32(len(frames)), checksum: getFrameChecksum(frames)}
}

// The bits of pageEntry.flags. The low four are those of getStatusFlag.
const (
	// flagHasSubjects is set if a row has a named subject or an owner.
	flagHasSubjects uint8 = 1 << (4 + iota)
	// flagNoFirstUse is set only if no dictionary entry has its first use in the page, so
	// that a scrub of it need not read the dictionaries.
	flagNoFirstUse
	// flagServiceAttribute is set if a row has the record attribute service.name, or a data point
	// any attribute with the label form ServiceLabel.
	flagServiceAttribute
	// flagUnclustered is set if the rows of the page may not be in the order of their clustering keys.
	// Without flagHasSubjects it means that a row has a mention.
	flagUnclustered
)

// hasFingerprints reports whether a row of the page can have a named subject, an owner or a mention.
func (e *pageEntry) hasFingerprints() bool { return e.flags&(flagHasSubjects|flagUnclustered) != 0 }

// keyFilter is a Bloom filter of attribute keys.
type keyFilter [2]uint64

func newKeyFilter(key []byte) keyFilter {
	var low, high uint64
	for hash, probe := xxh3.Hash(key), 0; probe < 3; hash, probe = hash>>7, probe+1 {
		isHigh := hash >> 6 & 1
		low, high = low|(1-isHigh)<<(hash&63), high|isHigh<<(hash&63)
	}
	return keyFilter{low, high}
}

// keySet is a set of attribute keys in the form that a pageEntry is tested against.
type keySet struct {
	hasServiceName bool
	// filters has an element for each other key.
	filters []keyFilter
}

func newKeySet(keys ...string) (set keySet) {
	for _, key := range keys {
		if key == serviceNameKey {
			set.hasServiceName = true
		} else {
			set.filters = append(set.filters, newKeyFilter([]byte(key)))
		}
	}
	return set
}

// canHaveAttribute reports whether a row of the page can have a record attribute with one of keys.
func (e *pageEntry) canHaveAttribute(keys keySet) bool {
	stored := e.attributeKeys
	return keys.hasServiceName && e.flags&flagServiceAttribute != 0 ||
		slices.ContainsFunc(keys.filters, func(key keyFilter) bool { return stored[0]&key[0] == key[0] && stored[1]&key[1] == key[1] })
}

// addAttributeKey notes that a row of the page has a record attribute with key.
func (e *pageEntry) addAttributeKey(key []byte) {
	filter := newKeyFilter(key)
	e.attributeKeys[0] |= filter[0]
	e.attributeKeys[1] |= filter[1]
	if string(key) == serviceNameKey || e.signal == record.Metrics && record.HasLabelName(key, ServiceLabel) {
		e.flags |= flagServiceAttribute
	}
}

func getStatusFlag(status int32) uint8 { return 1 << getStatusClass(status) }

// pageEntry is one element of the page table. It is zero for a page whose rows
// are all erased.
type pageEntry struct {
	extent
	summaryLength                 uint32
	rowCount                      uint16
	signal                        record.Signal
	flags                         uint8
	minTime, maxTime, maxDuration uint64
	attributeKeys                 keyFilter
	// filter is a nestedKeyFilter, or with isVersion1 a secondFilter.
	filter     [6]uint64
	isVersion1 bool
}

func appendExtent(dst []byte, e extent) []byte {
	dst = littleEndian.AppendUint64(dst, uint64(e.offset))
	return littleEndian.AppendUint32(littleEndian.AppendUint32(dst, e.length), e.checksum)
}

// sealEntry appends the checksum of the table entry that ends dst. The checksum
// is seeded with fileOffset, the offset of the entry.
func sealEntry(dst []byte, entryBytes int, fileOffset int64) []byte {
	return littleEndian.AppendUint32(dst, codec.ComputeSeededChecksum(uint32(fileOffset), dst[len(dst)-entryBytes+4:]))
}

// isSealed reports whether entry ends with the checksum that sealEntry appends.
func isSealed(entry []byte, fileOffset int64) bool {
	end := len(entry) - 4
	return codec.ComputeSeededChecksum(uint32(fileOffset), entry[:end]) == littleEndian.Uint32(entry[end:])
}

func appendBlockEntry(dst []byte, e extent, fileOffset int64) []byte {
	return sealEntry(appendExtent(dst, e), blockEntryBytes, fileOffset)
}

func appendPageEntry(dst []byte, e *pageEntry, fileOffset int64) []byte {
	dst = littleEndian.AppendUint32(appendExtent(dst, e.extent), e.summaryLength)
	dst = append(littleEndian.AppendUint16(dst, e.rowCount), byte(e.signal), e.flags)
	dst = littleEndian.AppendUint64(littleEndian.AppendUint64(dst, e.minTime), e.maxTime)
	dst = littleEndian.AppendUint64(littleEndian.AppendUint64(dst, e.maxDuration), e.attributeKeys[0])
	dst = littleEndian.AppendUint64(dst, e.attributeKeys[1])
	for _, word := range e.filter {
		dst = littleEndian.AppendUint64(dst, word)
	}
	return sealEntry(dst, pageEntryBytes, fileOffset)
}

// parseExtent verifies entry, a block entry or a page entry, and returns its extent.
func (h *Header) parseExtent(entry []byte, fileOffset int64) (extent, error) {
	e := extent{int64(littleEndian.Uint64(entry)), littleEndian.Uint32(entry[8:]), littleEndian.Uint32(entry[12:])}
	if !isSealed(entry, fileOffset) || e.offset < 0 || e.offset > h.SizeBytes-int64(e.length) {
		return extent{}, newCorruptionError("invalid table entry at byte %d", fileOffset)
	}
	return e, nil
}

func (h *Header) parsePageEntry(entry []byte, fileOffset int64) (pageEntry, error) {
	location, err := h.parseExtent(entry[:pageEntryBytes], fileOffset)
	e := pageEntry{
		extent: location, summaryLength: littleEndian.Uint32(entry[16:]), rowCount: littleEndian.Uint16(entry[20:]),
		signal: record.Signal(entry[22]), flags: entry[23],
		minTime: littleEndian.Uint64(entry[24:]), maxTime: littleEndian.Uint64(entry[32:]), maxDuration: littleEndian.Uint64(entry[40:]),
		attributeKeys: keyFilter{littleEndian.Uint64(entry[48:]), littleEndian.Uint64(entry[56:])}, isVersion1: h.isVersion1,
	}
	for index := range e.filter {
		e.filter[index] = littleEndian.Uint64(entry[64+8*index:])
	}
	if err == nil && (e.summaryLength > e.length || e.rowCount > 0 && !isValidSignal(e.signal)) {
		err = newCorruptionError("invalid page entry at byte %d", fileOffset)
	}
	return e, err
}

func isValidSignal(signal record.Signal) bool {
	return signal >= record.Traces && signal <= record.Links
}

// getBlockEntryStride returns the distance in bytes between two block entries of table.
func (h *Header) getBlockEntryStride(table blockTable) int64 {
	if h.HasSubjectSlots && table == h.SubjectIndex {
		return subjectSlotBytes
	}
	return blockEntryBytes
}

func (h *Header) getBlockEntryOffset(table blockTable, block uint32) int64 {
	return table.getEntryOffset(block, h.getBlockEntryStride(table))
}

func (t blockTable) getEntryOffset(index uint32, entryBytes int64) int64 {
	return t.Offset + int64(index)*entryBytes
}
