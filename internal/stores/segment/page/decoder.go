package page

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

// Page decodes the columns of one page on demand into its table. Fields of
// columns that are not decoded are unspecified.
type Page struct {
	Table
	Number         uint32
	Entry          Entry
	Columns        [StoredColumnCount][]byte
	Decoded        Columns
	DetailChecksum uint32
	HasDetail      bool
	// StoredOwnerCount counts the owners that were decoded. Edits append others.
	StoredOwnerCount int

	// filterReference is empty if the summary has none.
	filterReference []byte
	// Stored is set by DecodeAttributeValues and DecodeAttributeIndexes.
	Stored AttributeValues

	Frames []byte
	// runStarts holds the first row of each run, and runByRow the inverse. Both are empty until a column needs them.
	runStarts, runByRow []uint16
	DecodeScratch
}

// DecodeScratch is the memory that holds nothing between two calls of page.Decode.
type DecodeScratch struct {
	Codec                 encoding.ColumnCodec
	values, heads, deltas []uint64
	spans                 []encoding.Span
	keys                  []uint64
}

// ReadPreamble decodes the signal and the row count that start both frames.
func ReadPreamble(d *codec.Decoder) (record.Signal, int) {
	signal, rowCount := record.Signal(d.ReadCount(int(record.Links))), d.ReadCount(MaxRowCount)
	if !IsValidSignal(signal) || rowCount == 0 {
		d.Fail()
	}
	return signal, rowCount
}

// Reset starts a page of rowCount rows that has no frame and no decoded column.
func (p *Page) Reset(signal record.Signal, rowCount int) {
	p.Signal, p.Rows = signal, encoding.Resize(p.Rows, rowCount)
	p.Text, p.runStarts, p.runByRow = p.Text[:0], p.runStarts[:0], p.runByRow[:0]
	p.Stored.hasValues, p.Stored.hasIndexes, p.filterReference = false, false, nil
	p.Decoded, p.HasDetail, p.Columns = 0, false, [StoredColumnCount][]byte{}
}

// LoadSummary starts a new page from the payload of its summary frame.
func (p *Page) LoadSummary(payload []byte) error {
	d := codec.Decoder{Data: payload}
	p.Reset(ReadPreamble(&d))
	for column := range StoredMentions {
		p.Columns[column] = d.ReadSized()
	}
	for column := StoredMentions; column < storedAttributes && len(d.Data) > 4; column++ { // Version 1 lacks these columns.
		p.Columns[column] = d.ReadSized()
	}
	if len(d.Data) > 4 {
		p.filterReference = d.ReadSized()
	}
	if len(d.Data) != 4 {
		return frame.NewCorruptionError("invalid page summary")
	}
	p.DetailChecksum = binary.LittleEndian.Uint32(d.Data)
	return nil
}

// LoadDetail adds the payload of the detail frame.
func (p *Page) LoadDetail(payload []byte) error {
	d := codec.Decoder{Data: payload}
	signal, rowCount := ReadPreamble(&d)
	for column := storedAttributes; column < StoredColumnCount; column++ {
		p.Columns[column] = d.ReadSized()
	}
	if d.Failed || signal != p.Signal || rowCount != len(p.Rows) {
		return frame.NewCorruptionError("invalid page detail")
	}
	p.HasDetail = true
	return nil
}

// StoredColumnByBit maps the bit index of a member of Columns to its stored column.
var StoredColumnByBit = [...]int{
	storedResource, storedScope, storedName, storedDuration, storedKind, storedStatus, storedAttributes,
	storedBody, storedRest, storedTraceID, storedSpanIDs, storedTime, storedPosition, storedOwners, storedSubjects,
}

// Decode decodes those of columns that are not decoded yet. Their frames and
// dictionaries must be loaded.
func (p *Page) Decode(columns Columns) error {
	if p.Signal == record.Links && p.Decoded == 0 && columns != 0 {
		p.clearContent()
	}
	for missing := columns &^ p.Decoded; missing != 0; missing &= missing - 1 {
		column := StoredColumnByBit[bits.TrailingZeros16(uint16(missing))]
		d := codec.Decoder{Data: p.Columns[column]}
		if p.decodeColumn(&d, column); d.Failed {
			return frame.NewCorruptionError("invalid page column %d", column)
		}
	}
	p.Decoded |= columns
	return nil
}

func (p *Page) decodeColumn(d *codec.Decoder, column int) {
	if p.Signal == record.Links {
		p.decodeLinkColumn(d, column)
		return
	}
	rows := p.Rows
	switch column {
	case storedOwners:
		p.decodeOwners(d)
	case storedSubjects:
		if p.decodeSubjects(d); !d.Failed && !p.decodeMentions() {
			d.Fail()
		}
	case storedTime:
		unit := d.ReadUvarint()
		for index, value := range p.readByRun(d) {
			rows[index].Time = value * unit
		}
	case storedPosition:
		p.decodePositions(d)
	case storedDuration:
		unit := d.ReadUvarint()
		for index, value := range p.ReadByRow(d) {
			rows[index].Duration = value * unit
		}
	case storedKind:
		for index, value := range p.ReadByRow(d) {
			rows[index].Kind = int32(value)
		}
	case storedStatus:
		for index, value := range p.ReadByRow(d) {
			rows[index].Status = int32(value)
		}
	case storedAttributes:
		p.decodeAttributes(d)
	case storedBody:
		p.spans = p.Codec.ReadStringColumn(d, &p.Text, p.spans, len(rows))
		for index, s := range p.spans {
			rows[index].Body = s
		}
	case storedRest:
		p.spans = p.Codec.ReadStringColumn(d, &p.Text, p.spans, len(rows))
		for index, s := range p.spans {
			rows[index].Rest = s
		}
	case storedTraceID:
		p.decodeTraceIDs(d)
	case storedSpanIDs:
		p.decodeSpanIDs(d)
	default:
		p.decodeSymbols(d, column)
	}
}

// ReadByRow returns one integer for each row, valid until the next read.
func (p *Page) ReadByRow(d *codec.Decoder) []uint64 {
	p.values = encoding.ReadIntegers(d, p.values, len(p.Rows))
	return p.values
}

// decodeRuns sets p.runStarts and p.runByRow, or fails d.
func (p *Page) decodeRuns(d *codec.Decoder) {
	if len(p.runByRow) > 0 {
		return
	}
	runs := codec.Decoder{Data: p.Columns[storedRuns]}
	p.heads = encoding.ReadIntegers(&runs, p.heads, runs.ReadCount(len(p.Rows)))
	starts, runByRow := encoding.Resize(p.runStarts, len(p.heads)), encoding.Resize(p.runByRow, len(p.Rows))
	clear(runByRow)
	var start uint64
	for run, length := range p.heads {
		if length-1 >= uint64(len(runByRow))-start {
			runs.Fail()
			break
		}
		starts[run], runByRow[start], start = uint16(start), 1, start+length
	}
	if runs.Failed || start != uint64(len(runByRow)) {
		d.Fail()
		return
	}
	run := uint16(math.MaxUint16)
	for index, isStart := range runByRow {
		run += isStart
		runByRow[index] = run
	}
	p.runStarts, p.runByRow = starts, runByRow
}

// readHeadsAndDeltas sets p.heads and p.deltas to the two columns that appendByRun stored.
func (p *Page) readHeadsAndDeltas(d *codec.Decoder) {
	if p.decodeRuns(d); !d.Failed {
		p.heads = encoding.ReadIntegers(d, p.heads, len(p.runStarts))
		p.deltas = encoding.ReadIntegers(d, p.deltas, len(p.Rows)-len(p.runStarts))
	}
}

// readByRun decodes what appendByRun stored, valid until the next read. The unpredictable run lengths cost no branch.
func (p *Page) readByRun(d *codec.Decoder) []uint64 {
	if p.readHeadsAndDeltas(d); d.Failed {
		return nil
	}
	p.deltas, p.values = append(p.deltas, 0), encoding.Resize(p.values, len(p.Rows))
	// sums holds the total of the differences before each.
	heads, sums, values, total := p.heads, p.deltas, p.values, uint64(0)
	for index, code := range sums {
		sums[index], total = total, total+encoding.DecodeZigzag(code)
	}
	for run, start := range p.runStarts {
		heads[run] -= sums[int(start)-run]
	}
	for index, run := range p.runByRow[:len(values)] {
		values[index] = heads[run] + sums[index-int(run)]
	}
	return values
}

func (p *Page) decodeSymbols(d *codec.Decoder, column int) {
	entryCount := uint64(p.Dictionaries[column].GetIDLimit())
	inlineCount := 0
	rows := p.Rows
	for index, id := range p.ReadByRow(d) {
		if id == 0 {
			id = InlineSymbol | uint64(inlineCount)
			inlineCount++
		} else if id >= entryCount {
			d.Fail()
		}
		rows[index].Symbols[column] = uint32(id)
	}
	inline := &p.InlineSymbols[column]
	inline.Text = inline.Text[:0]
	inline.Spans = p.Codec.ReadStringColumn(d, &inline.Text, inline.Spans, inlineCount)
}

func (p *Page) decodeSubjects(d *codec.Decoder) {
	codes := p.ReadByRow(d)
	listCount := 0
	for _, code := range codes {
		if code > CodeRepeat {
			listCount++
		}
	}
	p.deltas = encoding.ReadIntegers(d, p.deltas, listCount)
	deltas := p.deltas
	p.Subjects = p.Subjects[:0]
	var primary uint64
	var list encoding.Span
	for index, code := range codes {
		if code == CodeAbsent {
			p.Rows[index].Subjects, p.Rows[index].NamedCount = encoding.Span{}, 0
			continue
		}
		if code > CodeRepeat {
			secondaryCount := code - CodeRepeat - 1
			if secondaryCount > uint64(len(d.Data)/FingerprintBytes) {
				d.Fail()
				return
			}
			primary, deltas = (primary+deltas[0])&fingerprintMask, deltas[1:]
			list.Start = uint32(len(p.Subjects))
			p.Subjects = append(p.Subjects, primary)
			for range secondaryCount {
				p.Subjects = append(p.Subjects, LoadFingerprint(d.ReadBytes(FingerprintBytes)))
			}
			list.End = uint32(len(p.Subjects))
		}
		p.Rows[index].Subjects, p.Rows[index].NamedCount = list, list.End-list.Start
	}
}

func (p *Page) decodeAttributes(d *codec.Decoder) {
	if p.Stored.hasValues {
		p.assignAttributes(d, nil)
		return
	}
	var total uint32
	for index, count := range p.ReadByRow(d) {
		if count > MaxAttributeCount {
			d.Fail()
			return
		}
		p.Rows[index].Attributes = encoding.Span{Start: total, End: total + uint32(count)}
		total += uint32(count)
	}
	p.Attributes = p.Codec.ReadStringColumn(d, &p.Text, p.Attributes, int(total))
	p.checkAttributeBytes(d)
}

// checkAttributeBytes fails d if p.attributes add up to more than encoding.MaxTextBytes.
func (p *Page) checkAttributeBytes(d *codec.Decoder) {
	decodedBytes := 0
	for _, s := range p.Attributes {
		decodedBytes += s.Length()
	}
	if decodedBytes > encoding.MaxTextBytes {
		d.Fail()
	}
}

// GetStoredTraceIDs returns the concatenated trace IDs of the runs that have one.
func (p *Page) GetStoredTraceIDs() []byte {
	d := codec.Decoder{Data: p.Columns[storedTraceID]}
	return d.ReadSized()
}

func (p *Page) decodeTraceIDs(d *codec.Decoder) {
	p.decodeRuns(d)
	literals := d.ReadSized()
	p.values = encoding.ReadIntegers(d, p.values, len(p.runStarts))
	p.deltas = encoding.Resize(p.deltas, 2*len(p.values))
	ids := p.deltas
	for run, code := range p.values {
		if ids[2*run], ids[2*run+1] = 0, 0; code == CodeAbsent {
			continue
		}
		if len(literals) < 16 {
			d.Fail()
			return
		}
		ids[2*run], ids[2*run+1], literals = binary.LittleEndian.Uint64(literals), binary.LittleEndian.Uint64(literals[8:]), literals[16:]
	}
	rows := p.Rows
	for index, run := range p.runByRow {
		rows[index].TraceID[0], rows[index].TraceID[1] = ids[2*int(run)], ids[2*int(run)+1]
	}
}

// decodeSpanIDs looks each ID up in a table, because the codes alternate unpredictably.
func (p *Page) decodeSpanIDs(d *codec.Decoder) {
	rows := p.Rows
	// ids holds the span ID of each row, a zero, and the literals of the current column.
	p.heads = encoding.Resize(p.heads, 2*len(rows)+1)
	ids, zeroIndex := p.heads, uint64(len(rows))
	ids[zeroIndex] = 0
	for _, isParent := range [...]bool{false, true} {
		literals := d.ReadSized()
		literalCount := min(len(literals)/8, len(rows))
		for index := range literalCount {
			ids[len(rows)+1+index] = binary.LittleEndian.Uint64(literals[8*index:])
		}
		codes, lastIndex, maxCode, maxParent := p.ReadByRow(d), zeroIndex, uint64(0), uint64(0)
		for index, code := range codes {
			lastIndex += encoding.CompareWords(code, CodeLiteral)
			isRelative := uint64(codec.EncodeBool(code >= codeRelative))
			parent := (uint64(index) + encoding.DecodeZigzag(code-codeRelative)) & -isRelative
			codes[index] = encoding.SelectWord(isRelative, parent, encoding.SelectWord(encoding.CompareWords(code, CodeAbsent), zeroIndex, lastIndex))
			maxCode, maxParent = max(maxCode, code), max(maxParent, parent)
		}
		if lastIndex > zeroIndex+uint64(literalCount) || maxParent >= zeroIndex || !isParent && maxCode >= codeRelative {
			d.Fail()
			return
		}
		if isParent {
			for index, idIndex := range codes {
				rows[index].ParentID = ids[idIndex]
			}
			return
		}
		for index, idIndex := range codes {
			rows[index].SpanID, ids[index] = ids[idIndex], ids[idIndex]
		}
	}
}

// ListRemovedRows returns the indexes of the rows of p that are not in the sorted retained.
func (p *Page) ListRemovedRows(retained []uint16) []uint16 {
	return slices.DeleteFunc(SelectAll(nil, p), func(index uint16) bool {
		isRetained := len(retained) > 0 && retained[0] == index
		if isRetained {
			retained = retained[1:]
		}
		return isRetained
	})
}

// ParseSummary starts a new page from frames, which p.Entry refers to.
func (p *Page) ParseSummary(frames []byte) error {
	payload, err := frame.ParseLinked(frames, frame.KindPageSummary, p.Entry.Checksum)
	if err == nil {
		err = p.LoadSummary(payload)
	}
	if err == nil && (p.Signal != p.Entry.Signal || len(p.Rows) != int(p.Entry.RowCount)) {
		err = frame.NewCorruptionError("page at byte %d differs from its table entry", p.Entry.Offset)
	}
	return err
}

// ParseDetail verifies and adds the detail frame that the summary of p refers to.
func (p *Page) ParseDetail(encoded []byte) error {
	payload, err := frame.ParseLinked(encoded, frame.KindPageDetail, p.DetailChecksum)
	if err != nil {
		return err
	}
	return p.LoadDetail(payload)
}

// SelectAll returns the indexes of the rows of p in the memory of dst.
func SelectAll(dst []uint16, p *Page) []uint16 {
	dst = encoding.Resize(dst, len(p.Rows))
	for index := range dst {
		dst[index] = uint16(index)
	}
	return dst
}

// ReadSymbolIDs returns the dictionary ID of each row in a symbol column, or 0 for an inline value. They are
// valid until the next read, and not validated. The result is nil for link rows or a malformed column.
func (p *Page) ReadSymbolIDs(column int) []uint64 {
	d := codec.Decoder{Data: p.Columns[column]}
	if ids := p.ReadByRow(&d); !d.Failed {
		return ids
	}
	return nil
}

// CanHaveInlineSymbol reports whether a row of p may store its value of a symbol column in the page.
func (p *Page) CanHaveInlineSymbol(column int) bool {
	d := codec.Decoder{Data: p.Columns[column]}
	return d.ReadUvarint() == 0 // The column starts with its least ID.
}
