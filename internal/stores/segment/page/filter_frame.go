package page

import (
	"encoding/binary"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// The ValueFilters of the pages of one signal are adjacent frames, so that a search reads 1 to 3% of a segment. The
// summary of a page locates its frame, and a scrub overwrites that in the same patch as the page.

// filterFrameOverheadBytes precede the filters: the frame header, the page number and the offset of the page.
const filterFrameOverheadBytes = frame.HeaderBytes + 4 + 8

// FilterReference is the part of a summary that locates the filters of its page.
type FilterReference struct {
	// Offset is that of the frame in the table of its signal. Length, which no scrub changes, is 0 if there is no frame.
	Offset, Length uint32
	// Checksum is that of the filters without their padding.
	Checksum uint32
}

// GetFilterReference returns that of the summary of p. It is valid only in a file with a filter table.
func (p *Page) GetFilterReference() (r FilterReference) {
	if stored := p.filterReference; len(stored) == 12 {
		r = FilterReference{binary.LittleEndian.Uint32(stored), binary.LittleEndian.Uint32(stored[4:]), binary.LittleEndian.Uint32(stored[8:])}
	}
	return r
}

// FilterFrame is the content of a frame of frame.KindValueFilters.
type FilterFrame struct {
	ValueFilters
	PageNumber uint32
	// PageOffset lets an audit find the page without a table. It is 0 once all rows are erased.
	PageOffset int64
	// encoded is the filters without their padding.
	encoded []byte
}

// Parse sets f from the payload of its frame, which it refers to.
func (f *FilterFrame) Parse(payload []byte) error {
	d := codec.Decoder{Data: payload}
	prefix := d.ReadBytes(filterFrameOverheadBytes - frame.HeaderBytes)
	filters := d.Data
	if f.values, f.inlineValues, f.grams = d.ReadSized(), d.ReadSized(), d.ReadSized(); d.Failed {
		return frame.NewCorruptionError("invalid value filters")
	}
	f.PageNumber, f.PageOffset = binary.LittleEndian.Uint32(prefix), int64(binary.LittleEndian.Uint64(prefix[4:]))
	f.encoded = filters[:len(filters)-len(d.Data)]
	return nil
}

// ComputeChecksum returns the FilterReference.Checksum of f.
func (f *FilterFrame) ComputeChecksum() uint32 { return codec.ComputeChecksum(f.encoded) }

// encodeFilters returns the reference for the summary, or nothing without e.AddsValueFilters.
func (e *Encoder) encodeFilters(copied *ValueFilters) []byte {
	if !e.AddsValueFilters {
		return nil
	}
	inline := [...]*encoding.StringList{&e.Symbols[SymbolResource].Inline.Values, &e.Symbols[SymbolScope].Inline.Values}
	filters, slot := e.filters.build(&e.attributes.Values, &e.bodies.Values, inline, copied), &e.FilterSlot
	e.encodedFilters = e.encodedFilters[:0]
	for index, filter := range filters.listFilters() {
		start := len(e.encodedFilters)
		// A scrub can make a filter larger, as when it removes the only body that is no string. Each later one takes a byte at least.
		if e.encodedFilters = codec.AppendSized(e.encodedFilters, *filter); slot.Length > 0 && filterFrameOverheadBytes+len(e.encodedFilters)+2-index > int(slot.Length) {
			e.encodedFilters = append(e.encodedFilters[:start], 0)
		}
	}
	if slot.Length == 0 {
		slot.Length = uint32(filterFrameOverheadBytes + len(e.encodedFilters))
	}
	reference := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(e.filterReference[:0], slot.Offset), slot.Length)
	return binary.LittleEndian.AppendUint32(reference, codec.ComputeChecksum(e.encodedFilters))
}

// AppendFilterFrame appends the frame for e.FilterSlot after AssembleFrames. For a page without rows it has no filters.
func (e *Encoder) AppendFilterFrame(dst []byte, pageNumber uint32, pageOffset int64) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(frame.Begin(dst, frame.KindValueFilters), pageNumber), uint64(pageOffset))
	if e.RowCount > 0 {
		dst = append(dst, e.encodedFilters...)
	}
	dst = append(dst, make([]byte, start+int(e.FilterSlot.Length)-len(dst))...)
	frame.End(dst[start:])
	return dst
}
