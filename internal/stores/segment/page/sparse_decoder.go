package page

import (
	"encoding/binary"
	"math/bits"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// MaxSparseRowCount is the most rows for which finding each in the stored columns is faster than decoding the page.
const MaxSparseRowCount = 12

// DecodeSparse is decode for the rows with the sorted indexes selected. It adds nothing to p.Decoded.
func (p *Page) DecodeSparse(columns Columns, selected []uint16) error {
	for missing := columns &^ p.Decoded; missing != 0; missing &= missing - 1 {
		column := StoredColumnByBit[bits.TrailingZeros16(uint16(missing))]
		d := codec.Decoder{Data: p.Columns[column]}
		if p.decodeSparseColumn(&d, column, selected); d.Failed {
			return frame.NewCorruptionError("invalid page column %d", column)
		}
	}
	return nil
}

func (p *Page) decodeSparseColumn(d *codec.Decoder, column int, selected []uint16) {
	switch column {
	case storedTime:
		unit := d.ReadUvarint()
		p.assignByRun(d, selected, func(r *Row, value uint64) { r.Time = value * unit })
	case storedPosition:
		p.decodeSparsePositions(d, selected)
	case storedDuration:
		unit := d.ReadUvarint()
		p.assignByRow(d, selected, func(r *Row, value uint64) { r.Duration = value * unit })
	case storedKind:
		p.assignByRow(d, selected, func(r *Row, value uint64) { r.Kind = int32(value) })
	case storedStatus:
		p.assignByRow(d, selected, func(r *Row, value uint64) { r.Status = int32(value) })
	case storedAttributes:
		p.decodeSparseAttributes(d, selected)
	case storedBody:
		cursor := p.newStringCursor(d, len(p.Rows))
		for _, index := range selected {
			p.Rows[index].Body = cursor.readString(d, int(index))
		}
	case storedRest:
		cursor := p.newStringCursor(d, len(p.Rows))
		for _, index := range selected {
			p.Rows[index].Rest = cursor.readString(d, int(index))
		}
	case storedTraceID:
		p.decodeSparseTraceIDs(d, selected)
	case storedSpanIDs:
		p.decodeSparseSpanIDs(d, selected)
	case storedResource, storedScope, storedName:
		ids, idLimit, usesOnlyDictionary := *d, uint64(p.Dictionaries[column].GetIDLimit()), true
		p.assignByRow(&ids, selected, func(r *Row, id uint64) {
			r.Symbols[column], usesOnlyDictionary = uint32(id), usesOnlyDictionary && id != 0 && id < idLimit
		})
		if ids.Failed || !usesOnlyDictionary {
			p.decodeSymbols(d, column)
		}
	default:
		p.decodeColumn(d, column)
	}
}

func (p *Page) assignByRow(d *codec.Decoder, selected []uint16, assign func(r *Row, value uint64)) {
	values := p.ReadByRow(d)
	for _, index := range selected {
		assign(&p.Rows[index], values[index])
	}
}

// assignByRun decodes what appendByRun stored, and sums only the differences in the runs of selected.
func (p *Page) assignByRun(d *codec.Decoder, selected []uint16, assign func(r *Row, value uint64)) {
	if p.readHeadsAndDeltas(d); d.Failed {
		return
	}
	for _, index := range selected {
		run := p.runByRow[index]
		value := p.heads[run]
		for _, code := range p.deltas[p.runStarts[run]-run : index-run] {
			value += encoding.DecodeZigzag(code)
		}
		assign(&p.Rows[index], value)
	}
}

func (p *Page) decodeSparsePositions(d *codec.Decoder, selected []uint16) {
	p.assignByRun(d, selected, func(r *Row, value uint64) { r.Offset = logpos.Offset(value) })
	p.assignByRun(d, selected, func(r *Row, value uint64) { r.Ordinal, r.Partition = uint32(value), 0 })
	slots := p.readPartitionSlots(d)
	for _, index := range selected {
		if slots != nil && !p.setPartition(&p.Rows[index], slots[index]) {
			d.Fail()
		}
	}
}

func countEqual(values []uint64, expected uint64) int {
	var count uint64
	for _, value := range values {
		count += encoding.CompareWords(value, expected)
	}
	return int(count)
}

func (p *Page) decodeSparseTraceIDs(d *codec.Decoder, selected []uint16) {
	if p.decodeRuns(d); d.Failed {
		return
	}
	literals := d.ReadSized()
	p.values = encoding.ReadIntegers(d, p.values, len(p.runStarts))
	for _, index := range selected {
		run := int(p.runByRow[index])
		if p.values[run] == CodeAbsent {
			p.Rows[index].TraceID = [2]uint64{}
		} else if start := 16 * (run - countEqual(p.values[:run], CodeAbsent)); start+16 <= len(literals) {
			p.Rows[index].TraceID = SplitTraceID((*[16]byte)(literals[start:]))
		} else {
			d.Fail()
		}
	}
}

func (p *Page) decodeSparseSpanIDs(d *codec.Decoder, selected []uint16) {
	spanLiterals := d.ReadSized()
	p.heads = encoding.ReadIntegers(d, p.heads, len(p.Rows))
	parentLiterals := d.ReadSized()
	spanCodes, parentCodes := p.heads, p.ReadByRow(d)
	for _, index := range selected {
		r := &p.Rows[index]
		r.SpanID = findSpanID(d, spanCodes, spanLiterals, uint64(index))
		if code := parentCodes[index]; code >= codeRelative {
			r.ParentID = findSpanID(d, spanCodes, spanLiterals, uint64(index)+encoding.DecodeZigzag(code-codeRelative))
		} else {
			r.ParentID = findSpanID(d, parentCodes, parentLiterals, uint64(index))
		}
	}
}

// findSpanID returns the ID that codes[index] stands for. It fails d if that code is missing or relative.
func findSpanID(d *codec.Decoder, codes []uint64, literals []byte, index uint64) uint64 {
	if index < uint64(len(codes)) && codes[index] < codeRelative {
		if end := 8 * countEqual(codes[:index+1], CodeLiteral); codes[index] == CodeAbsent || end == 0 {
			return 0
		} else if end <= len(literals) {
			return binary.LittleEndian.Uint64(literals[end-8:])
		}
	}
	d.Fail()
	return 0
}

// accumulateValues replaces each of values with the sum through it, and returns the total. It fails d if one exceeds maxValue.
func accumulateValues(d *codec.Decoder, values []uint64, maxValue uint64) (total uint64) {
	for index, value := range values {
		if value > maxValue {
			d.Fail()
			return 0
		}
		total += value
		values[index] = total
	}
	return total
}

// getAccumulatedSpan returns the range of element index, given the result of accumulateValues for the lengths.
func getAccumulatedSpan(ends []uint64, index int) encoding.Span {
	if index == 0 {
		return encoding.Span{Start: 0, End: uint32(ends[0])}
	}
	return encoding.Span{Start: uint32(ends[index-1]), End: uint32(ends[index])}
}

func (p *Page) decodeSparseAttributes(d *codec.Decoder, selected []uint16) {
	if p.Stored.hasValues {
		p.assignAttributes(d, selected)
		return
	}
	ends := p.ReadByRow(d)
	cursor := p.newStringCursor(d, int(accumulateValues(d, ends, MaxAttributeCount)))
	p.Attributes = p.Attributes[:0]
	for _, index := range selected {
		stored, start := getAccumulatedSpan(ends, int(index)), len(p.Attributes)
		for ; stored.Start < stored.End && !d.Failed; stored.Start++ {
			p.Attributes = append(p.Attributes, cursor.readString(d, int(stored.Start)))
		}
		p.Rows[index].Attributes = encoding.Span{Start: uint32(start), End: uint32(len(p.Attributes))}
	}
	p.checkAttributeBytes(d)
}

// stringCursor reads single strings of a column in ascending order. It uses page.Codec.
type stringCursor struct {
	page *Page
	// storedText is decompressed, to textStart of page.Text, for the first string that is not empty.
	storedText           codec.Decoder
	textBytes, textStart uint32
	hasText              bool
	// newCount counts encoding.ReferenceNew in the references before nextIndex.
	newCount, nextIndex int
}

// newStringCursor starts to decode a column of count strings.
func (p *Page) newStringCursor(d *codec.Decoder, count int) stringCursor {
	c := &p.Codec
	c.Lengths = encoding.ReadIntegers(d, c.Lengths, d.ReadCount(count))
	textBytes := accumulateValues(d, c.Lengths, encoding.MaxTextBytes)
	if textBytes > encoding.MaxTextBytes {
		d.Fail()
	}
	cursor := stringCursor{page: p, storedText: *d, textBytes: uint32(textBytes)}
	if textBytes > 0 {
		encoding.ReadStoredText(d)
	}
	c.References = encoding.ReadIntegers(d, c.References, count)
	return cursor
}

// readString returns the span of page.Text with the string at index, or fails d.
func (c *stringCursor) readString(d *codec.Decoder, index int) encoding.Span {
	p := c.page
	reference := p.Codec.References[index]
	if reference == encoding.ReferenceEmpty || d.Failed {
		return encoding.Span{}
	}
	number := reference - 1
	if reference == encoding.ReferenceNew {
		c.newCount += countEqual(p.Codec.References[c.nextIndex:index+1], encoding.ReferenceNew)
		number, c.nextIndex = uint64(c.newCount), index+1
	}
	if !c.hasText {
		c.textStart, c.hasText = uint32(len(p.Text)), true
		p.Text = p.Codec.ReadText(&c.storedText, p.Text, int(c.textBytes))
	}
	if c.storedText.Failed || number > uint64(len(p.Codec.Lengths)) {
		d.Fail()
		return encoding.Span{}
	}
	s := getAccumulatedSpan(p.Codec.Lengths, int(number-1))
	return encoding.Span{Start: c.textStart + s.Start, End: c.textStart + s.End}
}
