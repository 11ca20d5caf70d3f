package segment

import (
	"math"
	"math/bits"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// page decodes the columns of one page on demand into its table. Fields of
// columns that are not decoded are unspecified.
type page struct {
	table
	number         uint32
	entry          pageEntry
	columns        [storedColumnCount][]byte
	decoded        Columns
	detailChecksum uint32
	hasDetail      bool
	// storedOwnerCount counts the owners that were decoded. Edits append others.
	storedOwnerCount int

	frames []byte
	// runStarts holds the first row of each run, and runByRow the inverse. Both are empty until a column needs them.
	runStarts, runByRow []uint16
	decodeScratch
}

// decodeScratch is the memory that holds nothing between two calls of page.decode.
type decodeScratch struct {
	codec                 columnCodec
	values, heads, deltas []uint64
	spans                 []span
	keys                  []uint64
}

// readPreamble decodes the signal and the row count that start both frames.
func readPreamble(d *codec.Decoder) (record.Signal, int) {
	signal, rowCount := record.Signal(d.ReadCount(int(record.Links))), d.ReadCount(maxPageRowCount)
	if !isValidSignal(signal) || rowCount == 0 {
		d.Fail()
	}
	return signal, rowCount
}

func (p *page) reset(signal record.Signal, rowCount int) {
	p.signal, p.rows = signal, resize(p.rows, rowCount)
	p.text, p.runStarts, p.runByRow = p.text[:0], p.runStarts[:0], p.runByRow[:0]
	p.decoded, p.hasDetail, p.columns = 0, false, [storedColumnCount][]byte{}
}

// loadSummary starts a new page from the payload of its summary frame.
func (p *page) loadSummary(payload []byte) error {
	d := codec.Decoder{Data: payload}
	p.reset(readPreamble(&d))
	for column := range storedMentions {
		p.columns[column] = d.ReadSized()
	}
	for column := storedMentions; column < storedAttributes && len(d.Data) > 4; column++ { // Version 1 lacks these columns.
		p.columns[column] = d.ReadSized()
	}
	if len(d.Data) != 4 {
		return newCorruptionError("invalid page summary")
	}
	p.detailChecksum = littleEndian.Uint32(d.Data)
	return nil
}

// loadDetail adds the payload of the detail frame.
func (p *page) loadDetail(payload []byte) error {
	d := codec.Decoder{Data: payload}
	signal, rowCount := readPreamble(&d)
	for column := storedAttributes; column < storedColumnCount; column++ {
		p.columns[column] = d.ReadSized()
	}
	if d.Failed || signal != p.signal || rowCount != len(p.rows) {
		return newCorruptionError("invalid page detail")
	}
	p.hasDetail = true
	return nil
}

// storedColumnByBit maps the bit index of a member of Columns to its stored column.
var storedColumnByBit = [...]int{
	storedResource, storedScope, storedName, storedDuration, storedKind, storedStatus, storedAttributes,
	storedBody, storedRest, storedTraceID, storedSpanIDs, storedTime, storedPosition, storedOwners, storedSubjects,
}

// decode decodes those of columns that are not decoded yet. Their frames and
// dictionaries must be loaded.
func (p *page) decode(columns Columns) error {
	if p.signal == record.Links && p.decoded == 0 && columns != 0 {
		p.clearContent()
	}
	for missing := columns &^ p.decoded; missing != 0; missing &= missing - 1 {
		column := storedColumnByBit[bits.TrailingZeros16(uint16(missing))]
		d := codec.Decoder{Data: p.columns[column]}
		if p.decodeColumn(&d, column); d.Failed {
			return newCorruptionError("invalid page column %d", column)
		}
	}
	p.decoded |= columns
	return nil
}

func (p *page) decodeColumn(d *codec.Decoder, column int) {
	if p.signal == record.Links {
		p.decodeLinkColumn(d, column)
		return
	}
	rows := p.rows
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
			rows[index].time = value * unit
		}
	case storedPosition:
		p.decodePositions(d)
	case storedDuration:
		unit := d.ReadUvarint()
		for index, value := range p.readByRow(d) {
			rows[index].duration = value * unit
		}
	case storedKind:
		for index, value := range p.readByRow(d) {
			rows[index].kind = int32(value)
		}
	case storedStatus:
		for index, value := range p.readByRow(d) {
			rows[index].status = int32(value)
		}
	case storedAttributes:
		p.decodeAttributes(d)
	case storedBody:
		p.spans = p.codec.readStringColumn(d, &p.text, p.spans, len(rows))
		for index, s := range p.spans {
			rows[index].body = s
		}
	case storedRest:
		p.spans = p.codec.readStringColumn(d, &p.text, p.spans, len(rows))
		for index, s := range p.spans {
			rows[index].rest = s
		}
	case storedTraceID:
		p.decodeTraceIDs(d)
	case storedSpanIDs:
		p.decodeSpanIDs(d)
	default:
		p.decodeSymbols(d, column)
	}
}

// readByRow returns one integer for each row, valid until the next read.
func (p *page) readByRow(d *codec.Decoder) []uint64 {
	p.values = readIntegers(d, p.values, len(p.rows))
	return p.values
}

// decodeRuns sets p.runStarts and p.runByRow, or fails d.
func (p *page) decodeRuns(d *codec.Decoder) {
	if len(p.runByRow) > 0 {
		return
	}
	runs := codec.Decoder{Data: p.columns[storedRuns]}
	p.heads = readIntegers(&runs, p.heads, runs.ReadCount(len(p.rows)))
	starts, runByRow := resize(p.runStarts, len(p.heads)), resize(p.runByRow, len(p.rows))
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
func (p *page) readHeadsAndDeltas(d *codec.Decoder) {
	if p.decodeRuns(d); !d.Failed {
		p.heads = readIntegers(d, p.heads, len(p.runStarts))
		p.deltas = readIntegers(d, p.deltas, len(p.rows)-len(p.runStarts))
	}
}

// readByRun decodes what appendByRun stored, valid until the next read. The unpredictable run lengths cost no branch.
func (p *page) readByRun(d *codec.Decoder) []uint64 {
	if p.readHeadsAndDeltas(d); d.Failed {
		return nil
	}
	p.deltas, p.values = append(p.deltas, 0), resize(p.values, len(p.rows))
	// sums holds the total of the differences before each.
	heads, sums, values, total := p.heads, p.deltas, p.values, uint64(0)
	for index, code := range sums {
		sums[index], total = total, total+decodeZigzag(code)
	}
	for run, start := range p.runStarts {
		heads[run] -= sums[int(start)-run]
	}
	for index, run := range p.runByRow[:len(values)] {
		values[index] = heads[run] + sums[index-int(run)]
	}
	return values
}

func (p *page) decodeSymbols(d *codec.Decoder, column int) {
	entryCount := uint64(p.dictionaries[column].getIDLimit())
	inlineCount := 0
	rows := p.rows
	for index, id := range p.readByRow(d) {
		if id == 0 {
			id = inlineSymbol | uint64(inlineCount)
			inlineCount++
		} else if id >= entryCount {
			d.Fail()
		}
		rows[index].symbols[column] = uint32(id)
	}
	inline := &p.inlineSymbols[column]
	inline.text = inline.text[:0]
	inline.spans = p.codec.readStringColumn(d, &inline.text, inline.spans, inlineCount)
}

func (p *page) decodeSubjects(d *codec.Decoder) {
	codes := p.readByRow(d)
	listCount := 0
	for _, code := range codes {
		if code > codeRepeat {
			listCount++
		}
	}
	p.deltas = readIntegers(d, p.deltas, listCount)
	deltas := p.deltas
	p.subjects = p.subjects[:0]
	var primary uint64
	var list span
	for index, code := range codes {
		if code == codeAbsent {
			p.rows[index].subjects, p.rows[index].namedCount = span{}, 0
			continue
		}
		if code > codeRepeat {
			secondaryCount := code - codeRepeat - 1
			if secondaryCount > uint64(len(d.Data)/fingerprintBytes) {
				d.Fail()
				return
			}
			primary, deltas = (primary+deltas[0])&fingerprintMask, deltas[1:]
			list.start = uint32(len(p.subjects))
			p.subjects = append(p.subjects, primary)
			for range secondaryCount {
				p.subjects = append(p.subjects, loadFingerprint(d.ReadBytes(fingerprintBytes)))
			}
			list.end = uint32(len(p.subjects))
		}
		p.rows[index].subjects, p.rows[index].namedCount = list, list.end-list.start
	}
}

func (p *page) decodeAttributes(d *codec.Decoder) {
	var total uint32
	for index, count := range p.readByRow(d) {
		if count > maxAttributeCount {
			d.Fail()
			return
		}
		p.rows[index].attributes = span{total, total + uint32(count)}
		total += uint32(count)
	}
	p.attributes = p.codec.readStringColumn(d, &p.text, p.attributes, int(total))
	p.checkAttributeBytes(d)
}

// checkAttributeBytes fails d if p.attributes add up to more than maxTextBytes.
func (p *page) checkAttributeBytes(d *codec.Decoder) {
	decodedBytes := 0
	for _, s := range p.attributes {
		decodedBytes += s.length()
	}
	if decodedBytes > maxTextBytes {
		d.Fail()
	}
}

// getStoredTraceIDs returns the concatenated trace IDs of the runs that have one.
func (p *page) getStoredTraceIDs() []byte {
	d := codec.Decoder{Data: p.columns[storedTraceID]}
	return d.ReadSized()
}

func (p *page) decodeTraceIDs(d *codec.Decoder) {
	p.decodeRuns(d)
	literals := d.ReadSized()
	p.values = readIntegers(d, p.values, len(p.runStarts))
	p.deltas = resize(p.deltas, 2*len(p.values))
	ids := p.deltas
	for run, code := range p.values {
		if ids[2*run], ids[2*run+1] = 0, 0; code == codeAbsent {
			continue
		}
		if len(literals) < 16 {
			d.Fail()
			return
		}
		ids[2*run], ids[2*run+1], literals = littleEndian.Uint64(literals), littleEndian.Uint64(literals[8:]), literals[16:]
	}
	rows := p.rows
	for index, run := range p.runByRow {
		rows[index].traceID[0], rows[index].traceID[1] = ids[2*int(run)], ids[2*int(run)+1]
	}
}

// decodeSpanIDs looks each ID up in a table, because the codes alternate unpredictably.
func (p *page) decodeSpanIDs(d *codec.Decoder) {
	rows := p.rows
	// ids holds the span ID of each row, a zero, and the literals of the current column.
	p.heads = resize(p.heads, 2*len(rows)+1)
	ids, zeroIndex := p.heads, uint64(len(rows))
	ids[zeroIndex] = 0
	for _, isParent := range [...]bool{false, true} {
		literals := d.ReadSized()
		literalCount := min(len(literals)/8, len(rows))
		for index := range literalCount {
			ids[len(rows)+1+index] = littleEndian.Uint64(literals[8*index:])
		}
		codes, lastIndex, maxCode, maxParent := p.readByRow(d), zeroIndex, uint64(0), uint64(0)
		for index, code := range codes {
			lastIndex += compareWords(code, codeLiteral)
			isRelative := uint64(codec.EncodeBool(code >= codeRelative))
			parent := (uint64(index) + decodeZigzag(code-codeRelative)) & -isRelative
			codes[index] = selectWord(isRelative, parent, selectWord(compareWords(code, codeAbsent), zeroIndex, lastIndex))
			maxCode, maxParent = max(maxCode, code), max(maxParent, parent)
		}
		if lastIndex > zeroIndex+uint64(literalCount) || maxParent >= zeroIndex || !isParent && maxCode >= codeRelative {
			d.Fail()
			return
		}
		if isParent {
			for index, idIndex := range codes {
				rows[index].parentID = ids[idIndex]
			}
			return
		}
		for index, idIndex := range codes {
			rows[index].spanID, ids[index] = ids[idIndex], ids[idIndex]
		}
	}
}
