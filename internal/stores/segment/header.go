package segment

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/celltable"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// SubjectSlotBytes is the distance between two entries of a subject index with Header.HasSubjectSlots.
	SubjectSlotBytes = 1024
)

// Range is the log offsets in (After, Through].
type Range struct {
	After   logpos.Offset `json:"after"`
	Through logpos.Offset `json:"through"`
}

// Overlaps reports whether r and other have an offset in common.
func (r Range) Overlaps(other Range) bool {
	return max(r.After, other.After) < min(r.Through, other.Through)
}

// Contains reports whether offset is in r.
func (r Range) Contains(offset logpos.Offset) bool { return offset > r.After && offset <= r.Through }

// Metadata is what the creator of a segment states about it.
type Metadata struct {
	Offsets Range
	// Stamp is the stamp at creation or at the last backfill. Its Rules component names
	// the rules that the subject index follows.
	Stamp watermark.Stamp
	// Arrival is the newest arrival time of a row, in nanoseconds of cluster uptime.
	Arrival int64
	// ArrivalSpan is the time from the oldest arrival of a row to Arrival. It is an upper bound in versions 1 and 2, which do not store it, and not maintained in a shard.
	ArrivalSpan time.Duration
	// Level is 0 for a built segment, else 1 more than the highest level merged into it.
	Level uint32
}

// CombineArrivals returns metadata with offsets, and with arrival times that cover those of inputs.
func CombineArrivals(offsets Range, inputs []Metadata) Metadata {
	combined := Metadata{Offsets: offsets}
	for _, input := range inputs {
		combined.Arrival = max(combined.Arrival, input.Arrival)
	}
	for _, input := range inputs {
		combined.ArrivalSpan = max(combined.ArrivalSpan, time.Duration(combined.Arrival-input.Arrival)+input.ArrivalSpan)
	}
	return combined
}

// SignalSummary describes the rows of one signal.
type SignalSummary struct {
	RowCount uint64
	// MinTime and MaxTime bound Row.Time, inclusive. They are 0 if RowCount is 0.
	MinTime, MaxTime uint64
	// The pages with the signal have numbers in [FirstPage, EndPage).
	FirstPage, EndPage uint32
}

// AddPage adds the rows of the page with number, which follows the earlier ones.
func (s *SignalSummary) AddPage(number uint32, entry *page.Entry) {
	if s.RowCount == 0 {
		s.MinTime, s.FirstPage = entry.MinTime, number
	}
	s.RowCount += uint64(entry.RowCount)
	s.MinTime, s.MaxTime, s.EndPage = min(s.MinTime, entry.MinTime), max(s.MaxTime, entry.MaxTime), number+1
}

func (s *SignalSummary) getTimes() TimeRange { return TimeRange{s.MinTime, s.MaxTime} }

// Header is the first frame of a file.
type Header struct {
	Metadata
	// SizeBytes is the end of the last extent.
	SizeBytes int64
	// DictionaryBytes is the decoded size of each dictionary at creation, in whole KiB.
	DictionaryBytes [page.SymbolColumnCount]uint32
	// IndexKeyCheck is the trace hash of the zero ID, which identifies the index key.
	IndexKeyCheck uint32
	// TraceShift is the number of low bits that are zero in each trace fingerprint.
	TraceShift   uint32
	Signals      [len(record.StoredSignals)]SignalSummary
	Pages        frame.BlockTable
	SubjectIndex frame.BlockTable
	TraceIndex   frame.BlockTable
	Dictionaries [page.SymbolColumnCount]frame.BlockTable
	Counts       countIndex
	// LinkIndex and LinkShift are TraceIndex and TraceShift for the link rows.
	LinkIndex frame.BlockTable
	LinkShift uint32
	// HasOutdatedNamings is set if a row may name a subject that the rules did not name when it was first written.
	HasOutdatedNamings bool
	Times              timeIndex
	// HasSubjectSlots is set if each entry of SubjectIndex starts a slot of SubjectSlotBytes.
	HasSubjectSlots bool
	// LabelExceptions is valid only with a count index.
	LabelExceptions LabelExceptions
	// Filters locates the value filters of the spans and of the log records. Each Count is in bytes.
	Filters [FilteredSignalCount]frame.BlockTable

	// Summary is the content of Times.Summary, or nil.
	Summary *timeSummary
	// IsVersion1 and IsVersion2 are set if the file has room only for the fields of that version.
	IsVersion1, IsVersion2 bool
}

// The encoded sizes of a Header with its frame.
const (
	Version1HeaderBytes = frame.HeaderBytes + 44 + 28 + 3*32 + 25*12 + 3*4
	Version2HeaderBytes = Version1HeaderBytes + 32 + 12 + 4 + 1 + 3*52 + 2*12 + 1 + 1 + 1
	HeaderBytes         = Version2HeaderBytes + FilteredSignalCount*12 + 8
)

// GetFrameBytes returns the offset of the first byte after h.
func (h *Header) GetFrameBytes() int64 {
	if h.IsVersion1 {
		return Version1HeaderBytes
	} else if h.IsVersion2 {
		return Version2HeaderBytes
	}
	return HeaderBytes
}

// listFields returns the fields of h in stored order.
func (h *Header) listFields() []any {
	fields := []any{
		&h.Offsets, &h.Stamp, &h.Arrival, &h.Level, &h.SizeBytes, &h.DictionaryBytes, &h.IndexKeyCheck, &h.TraceShift, h.Signals[:len(record.Signals)],
		&h.Pages, &h.SubjectIndex, &h.TraceIndex, &h.Dictionaries, &h.Counts,
	}
	if h.IsVersion1 {
		return fields
	}
	fields = append(fields, &h.Signals[record.Links-1], &h.LinkIndex, &h.LinkShift, &h.HasOutdatedNamings, &h.Times, &h.HasSubjectSlots, &h.LabelExceptions)
	if h.IsVersion2 {
		return fields
	}
	return append(fields, &h.Filters, &h.ArrivalSpan)
}

// EncodeFrame returns h as it is stored at offset 0.
func (h *Header) EncodeFrame() []byte { return frame.EncodeFixed(frame.KindHeader, h.listFields()...) }

// decodeHeader decodes the header at the start of data.
func decodeHeader(data []byte) (*Header, error) {
	h := new(Header)
	if len(data) >= frame.HeaderBytes {
		h.IsVersion1, h.IsVersion2 = frame.GetSize(data) == Version1HeaderBytes, frame.GetSize(data) == Version2HeaderBytes
	}
	err := frame.DecodeFixed(data, frame.KindHeader, h.listFields()...)
	if isOld := h.IsVersion1 || h.IsVersion2; isOld && h.Level == 0 {
		h.ArrivalSpan = layout.MaxUnstoredRangeSpan
	} else if isOld {
		h.ArrivalSpan = layout.MaxUnstoredArrivalSpan
	}
	return h, err
}

// RowCount returns the number of rows of all signals, link rows included.
func (h *Header) RowCount() int64 {
	var rowCount uint64
	for _, summary := range h.Signals {
		rowCount += summary.RowCount
	}
	return int64(rowCount)
}

// validate checks that each table of h lies within a file of fileBytes.
func (h *Header) validate(fileBytes int64) error {
	fits := func(table frame.BlockTable, entryBytes int64) bool {
		return table == frame.BlockTable{} || table.Offset >= h.GetFrameBytes() && table.Offset <= h.SizeBytes && int64(table.Count)*entryBytes <= h.SizeBytes-table.Offset
	}
	isValid := h.SizeBytes <= fileBytes && h.Offsets.After < h.Offsets.Through && max(h.TraceShift, h.LinkShift) < page.FingerprintBits &&
		h.Pages.Count <= page.FirstBlockNumber && fits(h.Pages, page.EntryBytes) &&
		fits(h.SubjectIndex, h.getBlockEntryStride(h.SubjectIndex)) && fits(h.TraceIndex, frame.BlockEntryBytes) && fits(h.LinkIndex, frame.BlockEntryBytes)
	for _, table := range h.Dictionaries {
		isValid = isValid && table.Count <= page.MaxDictionaryEntryCount/page.DictionaryBlockSize && fits(table, frame.BlockEntryBytes)
	}
	isValid = isValid && h.Counts.Services.Count <= MaxServiceBlockCount && fits(h.Counts.Services, frame.BlockEntryBytes)
	isValid = isValid && (h.Counts.Services.Count > 0 || h.Times == timeIndex{})
	for _, table := range h.Times.Tables {
		isValid = isValid && table.FirstDensePeriod <= table.EndDensePeriod && table.EndDensePeriod-table.FirstDensePeriod <= MaxDensePeriodCount
	}
	for _, table := range h.ListCountTables() {
		isValid = isValid && fits(table, celltable.BlockBytes)
	}
	for _, table := range h.Filters {
		isValid = isValid && fits(table, 1)
	}
	for _, summary := range h.Signals {
		isValid = isValid && summary.FirstPage <= summary.EndPage && summary.EndPage <= h.Pages.Count
	}
	if !isValid {
		return frame.NewCorruptionError("header of %d bytes of content does not fit a file of %d bytes", h.SizeBytes, fileBytes)
	}
	return nil
}

// parseExtent verifies entry, a block entry or a page entry, and returns its extent.
func (h *Header) parseExtent(entry []byte, fileOffset int64) (frame.Extent, error) {
	e := frame.Extent{Offset: int64(binary.LittleEndian.Uint64(entry)), Length: binary.LittleEndian.Uint32(entry[8:]), Checksum: binary.LittleEndian.Uint32(entry[12:])}
	if !frame.IsSealed(entry, fileOffset) || e.Offset < 0 || e.Offset > h.SizeBytes-int64(e.Length) {
		return frame.Extent{}, frame.NewCorruptionError("invalid table entry at byte %d", fileOffset)
	}
	return e, nil
}

func (h *Header) parsePageEntry(entry []byte, fileOffset int64) (page.Entry, error) {
	location, err := h.parseExtent(entry[:page.EntryBytes], fileOffset)
	e := page.Entry{
		Extent: location, SummaryLength: binary.LittleEndian.Uint32(entry[16:]), RowCount: binary.LittleEndian.Uint16(entry[20:]),
		Signal: record.Signal(entry[22]), Flags: entry[23],
		MinTime: binary.LittleEndian.Uint64(entry[24:]), MaxTime: binary.LittleEndian.Uint64(entry[32:]), MaxDuration: binary.LittleEndian.Uint64(entry[40:]),
		AttributeKeys: page.KeyFilter{binary.LittleEndian.Uint64(entry[48:]), binary.LittleEndian.Uint64(entry[56:])}, IsVersion1: h.IsVersion1,
	}
	if e.Signal == record.Metrics {
		// An earlier version has the greatest Row.Duration here, by which no query selects data points.
		if e.MaxDuration, e.NameBits = math.MaxUint64, e.MaxDuration; h.IsVersion1 || h.IsVersion2 {
			e.NameBits = 0
		}
	}
	for index := range e.Filter {
		e.Filter[index] = binary.LittleEndian.Uint64(entry[64+8*index:])
	}
	if err == nil && (e.SummaryLength > e.Length || e.RowCount > 0 && !page.IsValidSignal(e.Signal)) {
		err = frame.NewCorruptionError("invalid page entry at byte %d", fileOffset)
	}
	return e, err
}

// getBlockEntryStride returns the distance in bytes between two block entries of table.
func (h *Header) getBlockEntryStride(table frame.BlockTable) int64 {
	if h.HasSubjectSlots && table == h.SubjectIndex {
		return SubjectSlotBytes
	}
	return frame.BlockEntryBytes
}

// GetBlockEntryOffset returns the file offset of the entry of a block of table.
func (h *Header) GetBlockEntryOffset(table frame.BlockTable, block uint32) int64 {
	return table.GetEntryOffset(block, h.getBlockEntryStride(table))
}

// ComputeLayout hashes the fields of h that no patch changes.
func (h *Header) ComputeLayout() uint64 {
	if h.Offsets == (Range{}) {
		return 0
	}
	immutable := Header{
		Metadata: Metadata{Offsets: h.Offsets, Level: h.Level}, DictionaryBytes: h.DictionaryBytes,
		Pages: h.Pages, SubjectIndex: h.SubjectIndex, TraceIndex: h.TraceIndex, Dictionaries: h.Dictionaries,
	}
	return xxh3.Hash(immutable.EncodeFrame()) | 1
}

// PrecedesLinks reports whether the segment was written by a release that derived no link rows.
func (h *Header) PrecedesLinks() bool { return h.IsVersion1 }
