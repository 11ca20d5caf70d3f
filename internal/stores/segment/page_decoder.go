package segment

import (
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

	frames     []byte
	runLengths []uint64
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
	p.text, p.runLengths = p.text[:0], p.runLengths[:0]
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

// getRunLengths returns lengths that add up to the row count, or fails d.
func (p *page) getRunLengths(d *codec.Decoder) []uint64 {
	if len(p.runLengths) > 0 {
		return p.runLengths
	}
	runs := codec.Decoder{Data: p.columns[storedRuns]}
	p.runLengths = readIntegers(&runs, p.runLengths, runs.ReadCount(len(p.rows)))
	var total uint64
	for _, length := range p.runLengths {
		if total += length; length-1 >= maxPageRowCount {
			runs.Fail()
		}
	}
	if runs.Failed || total != uint64(len(p.rows)) {
		d.Fail()
		p.runLengths = p.runLengths[:0]
	}
	return p.runLengths
}

// readByRun decodes what appendByRun stored, valid until the next read.
func (p *page) readByRun(d *codec.Decoder) []uint64 {
	lengths := p.getRunLengths(d)
	if d.Failed {
		return nil
	}
	p.heads = readIntegers(d, p.heads, len(lengths))
	// The extra element lets the branch-free loop read past the last difference.
	p.deltas = append(readIntegers(d, p.deltas, len(p.rows)-len(lengths)), 0)
	p.values = resize(p.values, len(p.rows))
	heads, deltas, values := p.heads, p.deltas, p.values
	run, nextStart, value := 0, lengths[0], heads[0]
	values[0] = value
	for index := 1; index < len(values); index++ {
		isHead := 0
		if uint64(index) == nextStart {
			isHead = 1
		}
		value += decodeZigzag(deltas[index-1-run])
		run += isHead
		mask := -uint64(isHead)
		nextStart += lengths[run] & mask
		value ^= (value ^ heads[run]) & mask
		values[index] = value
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
	lengths := p.getRunLengths(d)
	literals := d.ReadSized()
	p.values = readIntegers(d, p.values, len(lengths))
	rows := p.rows
	for run, length := range lengths {
		var id [2]uint64
		if p.values[run] != codeAbsent {
			if len(literals) < 16 {
				d.Fail()
				return
			}
			id, literals = splitTraceID((*[16]byte)(literals)), literals[16:]
		}
		for index := range rows[:length] {
			rows[index].traceID = id
		}
		rows = rows[length:]
	}
}

func (p *page) decodeSpanIDs(d *codec.Decoder) {
	rows := p.rows
	for _, isParent := range [...]bool{false, true} {
		literals := d.ReadSized()
		var previous uint64
		for index, code := range p.readByRow(d) {
			var id uint64
			switch code {
			case codeAbsent:
			case codeRepeat:
				id = previous
			case codeLiteral:
				if len(literals) < 8 {
					d.Fail()
					return
				}
				id, literals = littleEndian.Uint64(literals), literals[8:]
				previous = id
			default:
				parent := uint64(index) + decodeZigzag(code-codeRelative)
				if !isParent || parent >= uint64(len(rows)) {
					d.Fail()
					return
				}
				id = rows[parent].spanID
			}
			if isParent {
				rows[index].parentID = id
			} else {
				rows[index].spanID = id
			}
		}
	}
}
