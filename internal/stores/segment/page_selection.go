package segment

import (
	"math/bits"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// For up to maxSparseRowCount rows, finding each in the stored columns is faster than decoding the page.
const maxSparseRowCount = 12

// decodeSelectedRows is decodeRows, except that it may leave the fields of the other rows unspecified. selected is sorted.
func (f *File) decodeSelectedRows(p *page, columns Columns, selected []uint16) error {
	if len(selected) == 0 || len(selected) > maxSparseRowCount || p.signal == record.Links {
		return f.decodeRows(p, columns, selected)
	}
	if err := f.prepareColumns(p, columns); err != nil {
		return err
	}
	if err := p.decodeSparse(columns, selected); err != nil {
		return err
	}
	return f.loadSymbols(p, columns, selected)
}

// decodeSparse is decode for the rows with the sorted indexes selected. It adds nothing to p.decoded.
func (p *page) decodeSparse(columns Columns, selected []uint16) error {
	for missing := columns &^ p.decoded; missing != 0; missing &= missing - 1 {
		column := storedColumnByBit[bits.TrailingZeros16(uint16(missing))]
		d := codec.Decoder{Data: p.columns[column]}
		if p.decodeSparseColumn(&d, column, selected); d.Failed {
			return newCorruptionError("invalid page column %d", column)
		}
	}
	return nil
}

func (p *page) decodeSparseColumn(d *codec.Decoder, column int, selected []uint16) {
	switch column {
	case storedTime:
		unit := d.ReadUvarint()
		p.assignByRun(d, selected, func(r *row, value uint64) { r.time = value * unit })
	case storedPosition:
		p.decodeSparsePositions(d, selected)
	case storedDuration:
		unit := d.ReadUvarint()
		p.assignByRow(d, selected, func(r *row, value uint64) { r.duration = value * unit })
	case storedKind:
		p.assignByRow(d, selected, func(r *row, value uint64) { r.kind = int32(value) })
	case storedStatus:
		p.assignByRow(d, selected, func(r *row, value uint64) { r.status = int32(value) })
	case storedAttributes:
		p.decodeSparseAttributes(d, selected)
	case storedBody:
		cursor := p.newStringCursor(d, len(p.rows))
		for _, index := range selected {
			p.rows[index].body = cursor.readString(d, int(index))
		}
	case storedRest:
		cursor := p.newStringCursor(d, len(p.rows))
		for _, index := range selected {
			p.rows[index].rest = cursor.readString(d, int(index))
		}
	case storedTraceID:
		p.decodeSparseTraceIDs(d, selected)
	case storedSpanIDs:
		p.decodeSparseSpanIDs(d, selected)
	case storedResource, storedScope, storedName:
		ids, idLimit, usesOnlyDictionary := *d, uint64(p.dictionaries[column].getIDLimit()), true
		p.assignByRow(&ids, selected, func(r *row, id uint64) {
			r.symbols[column], usesOnlyDictionary = uint32(id), usesOnlyDictionary && id != 0 && id < idLimit
		})
		if ids.Failed || !usesOnlyDictionary {
			p.decodeSymbols(d, column)
		}
	default:
		p.decodeColumn(d, column)
	}
}

func (p *page) assignByRow(d *codec.Decoder, selected []uint16, assign func(r *row, value uint64)) {
	values := p.readByRow(d)
	for _, index := range selected {
		assign(&p.rows[index], values[index])
	}
}

// assignByRun decodes what appendByRun stored, and sums only the differences in the runs of selected.
func (p *page) assignByRun(d *codec.Decoder, selected []uint16, assign func(r *row, value uint64)) {
	if p.readHeadsAndDeltas(d); d.Failed {
		return
	}
	for _, index := range selected {
		run := p.runByRow[index]
		value := p.heads[run]
		for _, code := range p.deltas[p.runStarts[run]-run : index-run] {
			value += decodeZigzag(code)
		}
		assign(&p.rows[index], value)
	}
}

func (p *page) decodeSparsePositions(d *codec.Decoder, selected []uint16) {
	p.assignByRun(d, selected, func(r *row, value uint64) { r.offset = value })
	p.assignByRun(d, selected, func(r *row, value uint64) { r.ordinal, r.partition = uint32(value), 0 })
	slots := p.readPartitionSlots(d)
	for _, index := range selected {
		if slots != nil && !p.setPartition(&p.rows[index], slots[index]) {
			d.Fail()
		}
	}
}

func countEqual(values []uint64, expected uint64) int {
	var count uint64
	for _, value := range values {
		count += compareWords(value, expected)
	}
	return int(count)
}

func (p *page) decodeSparseTraceIDs(d *codec.Decoder, selected []uint16) {
	if p.decodeRuns(d); d.Failed {
		return
	}
	literals := d.ReadSized()
	p.values = readIntegers(d, p.values, len(p.runStarts))
	for _, index := range selected {
		run := int(p.runByRow[index])
		if p.values[run] == codeAbsent {
			p.rows[index].traceID = [2]uint64{}
		} else if start := 16 * (run - countEqual(p.values[:run], codeAbsent)); start+16 <= len(literals) {
			p.rows[index].traceID = splitTraceID((*[16]byte)(literals[start:]))
		} else {
			d.Fail()
		}
	}
}

func (p *page) decodeSparseSpanIDs(d *codec.Decoder, selected []uint16) {
	spanLiterals := d.ReadSized()
	p.heads = readIntegers(d, p.heads, len(p.rows))
	parentLiterals := d.ReadSized()
	spanCodes, parentCodes := p.heads, p.readByRow(d)
	for _, index := range selected {
		r := &p.rows[index]
		r.spanID = findSpanID(d, spanCodes, spanLiterals, uint64(index))
		if code := parentCodes[index]; code >= codeRelative {
			r.parentID = findSpanID(d, spanCodes, spanLiterals, uint64(index)+decodeZigzag(code-codeRelative))
		} else {
			r.parentID = findSpanID(d, parentCodes, parentLiterals, uint64(index))
		}
	}
}

// findSpanID returns the ID that codes[index] stands for. It fails d if that code is missing or relative.
func findSpanID(d *codec.Decoder, codes []uint64, literals []byte, index uint64) uint64 {
	if index < uint64(len(codes)) && codes[index] < codeRelative {
		if end := 8 * countEqual(codes[:index+1], codeLiteral); codes[index] == codeAbsent || end == 0 {
			return 0
		} else if end <= len(literals) {
			return littleEndian.Uint64(literals[end-8:])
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
func getAccumulatedSpan(ends []uint64, index int) span {
	if index == 0 {
		return span{0, uint32(ends[0])}
	}
	return span{uint32(ends[index-1]), uint32(ends[index])}
}

func (p *page) decodeSparseAttributes(d *codec.Decoder, selected []uint16) {
	ends := p.readByRow(d)
	cursor := p.newStringCursor(d, int(accumulateValues(d, ends, maxAttributeCount)))
	p.attributes = p.attributes[:0]
	for _, index := range selected {
		stored, start := getAccumulatedSpan(ends, int(index)), len(p.attributes)
		for ; stored.start < stored.end && !d.Failed; stored.start++ {
			p.attributes = append(p.attributes, cursor.readString(d, int(stored.start)))
		}
		p.rows[index].attributes = span{uint32(start), uint32(len(p.attributes))}
	}
	p.checkAttributeBytes(d)
}

// stringCursor reads single strings of a column in ascending order. It uses page.codec.
type stringCursor struct {
	page *page
	// storedText is decompressed, to textStart of page.text, for the first string that is not empty.
	storedText           codec.Decoder
	textBytes, textStart uint32
	hasText              bool
	// newCount counts referenceNew in the references before nextIndex.
	newCount, nextIndex int
}

// newStringCursor starts to decode a column of count strings.
func (p *page) newStringCursor(d *codec.Decoder, count int) stringCursor {
	c := &p.codec
	c.lengths = readIntegers(d, c.lengths, d.ReadCount(count))
	textBytes := accumulateValues(d, c.lengths, maxTextBytes)
	if textBytes > maxTextBytes {
		d.Fail()
	}
	cursor := stringCursor{page: p, storedText: *d, textBytes: uint32(textBytes)}
	if textBytes > 0 {
		readStoredText(d)
	}
	c.references = readIntegers(d, c.references, count)
	return cursor
}

// readString returns the span of page.text with the string at index, or fails d.
func (c *stringCursor) readString(d *codec.Decoder, index int) span {
	p := c.page
	reference := p.codec.references[index]
	if reference == referenceEmpty || d.Failed {
		return span{}
	}
	number := reference - 1
	if reference == referenceNew {
		c.newCount += countEqual(p.codec.references[c.nextIndex:index+1], referenceNew)
		number, c.nextIndex = uint64(c.newCount), index+1
	}
	if !c.hasText {
		c.textStart, c.hasText = uint32(len(p.text)), true
		p.text = p.codec.readText(&c.storedText, p.text, int(c.textBytes))
	}
	if c.storedText.Failed || number > uint64(len(p.codec.lengths)) {
		d.Fail()
		return span{}
	}
	s := getAccumulatedSpan(p.codec.lengths, int(number-1))
	return span{c.textStart + s.start, c.textStart + s.end}
}
