package segment

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// A slice is the rows that one source sends to one shard, as a list of blocks. It exists
// only in memory and on the network; docs/format/slice.md has the layout.

// The bits of the flags of a row. Each code takes 2 bits.
const (
	sliceTraceShift = 2 * iota
	sliceSpanIDShift
	sliceParentIDShift
	sliceSubjectsShift
	sliceNewOwnersShift
	sliceHasNewOwners = 1 << sliceNewOwnersShift
	// codeOwner is a subject code beside codeAbsent, codeRepeat and codeLiteral: the row names only its first owner.
	codeOwner = codeLiteral + 1
)

// The integer columns of a block in stored order.
const (
	sliceFlags = iota
	sliceSignal
	slicePartition
	sliceOffset
	sliceOrdinal
	sliceTime
	sliceDuration
	sliceKind
	sliceStatus
	sliceAttributeCount
	// sliceTailCount is 2 for a row with a body or a rest, else 0.
	sliceTailCount
	// A symbol is its ID in the stream plus 1, or 0 if it is among the strings.
	sliceSymbols
	sliceColumnCount = sliceSymbols + symbolColumnCount
)

const (
	// A block ends at sliceBlockRowCount rows, or at sliceBlockBytes of strings and lists.
	sliceBlockRowCount = 1024
	sliceBlockBytes    = 128 << 10
	sliceIDSlotCount   = 64
	// maxRowIDBytes is the size of the three IDs of a row. As many zeros follow the IDs of a block.
	maxRowIDBytes = 32
)

// sliceState is what the rows of a block are encoded against.
type sliceState struct {
	traceID    [2]uint64
	ownerCodec record.OwnerCodec
	// recentIDs holds the last span or parent ID for each value of their low bits.
	recentIDs [sliceIDSlotCount]uint64
}

// getIDBytes returns the stored size of a span or parent ID with code: 0, 1 or 8.
func getIDBytes(code uint64) int { return int(code&1 | code&2<<2) }

// storeID writes id to dst, of which getIDBytes are kept. It has no branch, because the codes alternate unpredictably.
func (s *sliceState) storeID(dst []byte, id uint64) (code uint64) {
	slot, isPresent := &s.recentIDs[id%sliceIDSlotCount], 1-compareWords(id, 0)
	code, *slot = (codeLiteral-compareWords(*slot, id))&-isPresent, selectWord(isPresent, id, *slot)
	littleEndian.PutUint64(dst, id)
	return code
}

// loadID is the inverse of storeID.
func (s *sliceState) loadID(stored []byte, code uint64) uint64 {
	word := littleEndian.Uint64(stored)
	slot := &s.recentIDs[word%sliceIDSlotCount]
	*slot = selectWord(code>>1&1, word, *slot)
	return *slot & -((code | code>>1) & 1)
}

// sliceRow is the integers of a row, before their columns are encoded.
type sliceRow struct {
	time, duration, offset           uint64
	partition, ordinal, kind, status uint32
	symbols                          [symbolColumnCount]uint32
	flags, attributeCount            uint16
	signal                           record.Signal
	tailCount                        uint8
}

// sliceEncoder collects the rows of one block. A Splitter has many, so it only appends.
type sliceEncoder struct {
	rows []sliceRow
	// lists holds the owners and the subjects. text holds the strings, and lengths their sizes.
	ids, lists, text []byte
	lengths          []uint32
	hasOwners        bool
	subjects         subjectList
	sliceState
}

func (e *sliceEncoder) isFull() bool {
	return len(e.rows) == sliceBlockRowCount || len(e.text)+len(e.lists) >= sliceBlockBytes
}

func (e *sliceEncoder) addSubjects(subjects subjectList, owners []record.Owner) (code uint64) {
	switch fingerprints := subjects.fingerprints; {
	case len(fingerprints) == 1 && subjects.namedCount == 1 && len(owners) > 0 && fingerprints[0] == FingerprintSubject(owners[0].Digest):
		return codeOwner
	case subjects.namedCount == e.subjects.namedCount && slices.Equal(fingerprints, e.subjects.fingerprints):
		return codeRepeat
	}
	e.subjects = subjectList{append(e.subjects.fingerprints[:0], subjects.fingerprints...), subjects.namedCount}
	e.lists = appendCount(appendCount(e.lists, len(subjects.fingerprints)), int(subjects.namedCount))
	for _, fingerprint := range subjects.fingerprints {
		e.lists = appendFingerprint(e.lists, fingerprint)
	}
	return codeLiteral
}

func (e *sliceEncoder) addString(value []byte) {
	e.text, e.lengths = append(e.text, value...), append(e.lengths, uint32(len(value)))
}

// addRow appends r, whose symbols are IDs of the stream or inline. The rows of one
// trace have equal owners, unless isEdited is set for each of them.
func (e *sliceEncoder) addRow(t *table, r *row, partition uint32, owners []record.Owner, isEdited bool) {
	if cap(e.ids)-len(e.ids) < maxRowIDBytes || len(e.rows) == cap(e.rows) {
		e.ids, e.rows = slices.Grow(e.ids, maxRowIDBytes), slices.Grow(e.rows, 1)
	}
	ids, low, high := e.ids[len(e.ids):len(e.ids)+maxRowIDBytes], r.traceID[0], r.traceID[1]
	isOldTrace := compareWords((low^e.traceID[0])|(high^e.traceID[1]), 0)
	traceCode := (codeLiteral - isOldTrace) & (compareWords(low|high, 0) - 1)
	littleEndian.PutUint64(ids, low)
	littleEndian.PutUint64(ids[8:], high)
	size := 8 * int(traceCode&codeLiteral)
	spanCode := e.storeID(ids[size:], r.spanID)
	size += getIDBytes(spanCode)
	parentCode := e.storeID(ids[size:], r.parentID)
	e.ids, e.traceID[0], e.traceID[1] = e.ids[:len(e.ids)+size+getIDBytes(parentCode)], low, high

	flags := traceCode<<sliceTraceShift | spanCode<<sliceSpanIDShift | parentCode<<sliceParentIDShift
	if hasOwners := len(owners) > 0; hasOwners != e.hasOwners || hasOwners && (isEdited || isOldTrace == 0) {
		e.lists, e.hasOwners, flags = e.ownerCodec.AppendOwners(e.lists, owners), hasOwners, flags|sliceHasNewOwners
	}
	if r.subjects.length() > 0 {
		flags |= e.addSubjects(t.getSubjectList(r), owners) << sliceSubjectsShift
	}
	e.rows = e.rows[:len(e.rows)+1]
	added, attributes := &e.rows[len(e.rows)-1], t.getAttributes(r)
	added.time, added.duration, added.offset, added.partition, added.ordinal = r.time, r.duration, r.offset, partition, r.ordinal
	added.kind, added.status, added.signal, added.tailCount = uint32(r.kind), uint32(r.status), t.signal, 0
	added.flags, added.attributeCount = uint16(flags), uint16(len(attributes))
	for column := range symbolColumnCount {
		if added.symbols[column] = r.symbols[column] + 1; r.symbols[column] >= inlineSymbol {
			added.symbols[column] = 0
			e.addString(t.getSymbol(column, r.symbols[column]))
		}
	}
	start, attributeBytes := len(e.text), 0
	for _, s := range attributes {
		e.lengths, attributeBytes = append(e.lengths, s.end-s.start), attributeBytes+s.length()
	}
	e.text = slices.Grow(e.text, attributeBytes+vectorBytes)[:start+attributeBytes]
	if concatenateSpans(e.text[start:], t.text, attributes); r.body.length()+r.rest.length() > 0 {
		added.tailCount = 2
		e.addString(t.getText(r.body))
		e.addString(t.getText(r.rest))
	}
}

// sliceColumns holds the integer columns of one block. The padding keeps the values of a row out of one cache set.
type sliceColumns [sliceColumnCount][sliceBlockRowCount + vectorLength]uint64

// blockEncoder holds the buffers for encoding blocks.
type blockEncoder struct {
	codec   columnCodec
	strings stringEncoder
	columns sliceColumns
}

// appendBlock appends the block of the rows of e, and resets e.
func (b *blockEncoder) appendBlock(dst []byte, e *sliceEncoder) []byte {
	columns := &b.columns
	for index := range e.rows[:min(len(e.rows), sliceBlockRowCount)] {
		r := &e.rows[index]
		columns[sliceFlags][index], columns[sliceSignal][index] = uint64(r.flags), uint64(r.signal)
		columns[slicePartition][index], columns[sliceOffset][index], columns[sliceOrdinal][index] = uint64(r.partition), r.offset, uint64(r.ordinal)
		columns[sliceTime][index], columns[sliceDuration][index] = r.time, r.duration
		columns[sliceKind][index], columns[sliceStatus][index] = uint64(r.kind), uint64(r.status)
		columns[sliceAttributeCount][index], columns[sliceTailCount][index] = uint64(r.attributeCount), uint64(r.tailCount)
		columns[sliceSymbols][index], columns[sliceSymbols+1][index], columns[sliceSymbols+2][index] = uint64(r.symbols[0]), uint64(r.symbols[1]), uint64(r.symbols[2])
	}
	dst = appendCount(dst, len(e.rows))
	for column := range columns {
		values := columns[column][:len(e.rows)]
		if column == sliceTime || column == sliceDuration {
			dst = binary.AppendUvarint(dst, divideByUnit(values))
		}
		if column == sliceTime || column == sliceOffset {
			var previous uint64
			for index, value := range values {
				values[index], previous = encodeZigzag(value-previous), value
			}
		}
		dst = appendIntegers(dst, values)
	}
	dst = codec.AppendSized(codec.AppendSized(dst, append(e.ids, make([]byte, maxRowIDBytes)...)), e.lists)
	b.strings.reset()
	text := e.text
	for _, length := range e.lengths {
		b.strings.add(text[:length])
		text = text[length:]
	}
	b.strings.flush()
	b.codec.omitsHuffman = true
	dst = b.codec.appendStringColumn(appendCount(dst, len(e.lengths)), &b.strings)
	if cap(e.lists)+cap(e.text) > 4*sliceBlockBytes {
		e.lists, e.text = nil, nil
	}
	*e = sliceEncoder{rows: e.rows[:0], ids: e.ids[:0], lists: e.lists[:0], text: e.text[:0], lengths: e.lengths[:0], subjects: subjectList{fingerprints: e.subjects.fingerprints[:0]}}
	return dst
}

// blockDecoder holds one decoded block.
type blockDecoder struct {
	codec    columnCodec
	rowCount int
	columns  sliceColumns
	ids      []byte
	lists    codec.Decoder
	// strings holds spans of text, and sizes the total length of those before each and of all.
	text    []byte
	strings []span
	sizes   []uint32

	owners       []record.Owner
	subjects     subjectList
	ownerSubject [1]uint64
	sliceState
}

func (s *blockDecoder) decodeBlock(block []byte) (isValid bool) {
	d := &codec.Decoder{Data: block}
	s.rowCount = d.ReadCount(sliceBlockRowCount)
	for column := range s.columns {
		unit := uint64(1)
		if column == sliceTime || column == sliceDuration {
			unit = d.ReadUvarint()
		}
		values := readIntegers(d, s.columns[column][:0], s.rowCount)
		if column == sliceTime || column == sliceOffset {
			var total uint64
			for index, code := range values {
				total += decodeZigzag(code)
				values[index] = total
			}
		}
		for index := 0; unit != 1 && index < len(values); index++ {
			values[index] *= unit
		}
	}
	s.ids, s.lists, s.text = d.ReadSized(), codec.Decoder{Data: d.ReadSized()}, s.text[:0]
	s.strings = s.codec.readStringColumn(d, &s.text, s.strings, d.ReadCount(s.rowCount*(symbolColumnCount+maxAttributeCount+2)))
	s.text, s.sizes = slices.Grow(s.text, vectorBytes), resize(s.sizes, len(s.strings)+1)
	total := 0
	for index, value := range s.strings {
		s.sizes[index], total = uint32(total), total+value.length()
	}
	s.sizes[len(s.strings)] = uint32(total)
	s.sliceState, s.owners, s.subjects = sliceState{}, s.owners[:0], subjectList{fingerprints: s.subjects.fingerprints[:0]}
	return !d.Failed && len(d.Data) == 0 && total <= maxTextBytes
}

func (s *blockDecoder) readSubjects(code uint64) subjectList {
	switch d := &s.lists; code {
	case codeOwner:
		if len(s.owners) == 0 {
			d.Fail()
			break
		}
		s.ownerSubject[0] = FingerprintSubject(s.owners[0].Digest)
		return subjectList{s.ownerSubject[:], 1}
	case codeLiteral:
		count := d.ReadCount(len(d.Data))
		s.subjects = subjectList{s.subjects.fingerprints[:0], uint32(d.ReadCount(count))}
		for stored := d.ReadBytes(uint64(count * fingerprintBytes)); len(stored) > 0; stored = stored[fingerprintBytes:] {
			s.subjects.fingerprints = append(s.subjects.fingerprints, loadFingerprint(stored))
		}
	}
	return s.subjects
}

// addBlock adds the rows of block, which stream has sent, to the builder of r.
func (r *SliceReader) addBlock(block []byte, stream *sliceStream) error {
	s, b := &r.decoder, r.builder
	if !s.decodeBlock(block) {
		return errInvalidSlice
	}
	columns, ids, next := &s.columns, s.ids, 0
	for column := range symbolColumnCount {
		if !r.translateSymbols(column, columns[sliceSymbols+column][:s.rowCount], &stream.symbols[column]) {
			return errInvalidSlice
		}
	}
	var symbols [symbolColumnCount]uint32
	for index := range min(s.rowCount, sliceBlockRowCount) {
		for column := range symbolColumnCount {
			if symbol := uint32(columns[sliceSymbols+column][index]); symbol != 0 {
				symbols[column] = symbol - 1
				continue
			}
			if next == len(s.strings) {
				return errInvalidSlice
			}
			value := s.strings[next]
			symbols[column], next = r.addInlineSymbol(column, symbols[column], s.text[value.start:value.end]), next+1
		}
		flags, signalIndex := columns[sliceFlags][index], columns[sliceSignal][index]-1
		if flags&sliceHasNewOwners != 0 {
			s.owners = s.ownerCodec.ReadOwners(s.owners[:0], &s.lists)
		}
		var subjects subjectList
		if code := flags >> sliceSubjectsShift % 4; code != codeAbsent {
			subjects = s.readSubjects(code)
		}
		// Without a body and a rest, these three indexes are equal.
		tailLength, bodyIndex := int(columns[sliceTailCount][index]>>1&1), next+int(min(columns[sliceAttributeCount][index], maxAttributeCount))
		restIndex, end := bodyIndex+tailLength, bodyIndex+2*tailLength
		if end > len(s.strings) || len(ids) < maxRowIDBytes || signalIndex >= uint64(len(b.tables)) || s.lists.Failed {
			return errInvalidSlice
		}
		isNewTrace, isOldTrace := flags>>sliceTraceShift>>1&1, flags>>sliceTraceShift&1
		low, high := selectWord(isNewTrace, littleEndian.Uint64(ids), s.traceID[0]&-isOldTrace), selectWord(isNewTrace, littleEndian.Uint64(ids[8:]), s.traceID[1]&-isOldTrace)
		s.traceID[0], s.traceID[1] = low, high
		packed, text := b.tables[signalIndex].addRow(low, high, &symbols, subjects, s.owners,
			int(s.sizes[bodyIndex]-s.sizes[next]), int(s.sizes[restIndex]-s.sizes[bodyIndex]), int(s.sizes[end]-s.sizes[restIndex]), b.pool)
		spanCode, parentCode := min(flags>>sliceSpanIDShift%4, codeLiteral), min(flags>>sliceParentIDShift%4, codeLiteral)
		size := 16 * int(isNewTrace)
		packed.spanID = s.loadID(ids[size:], spanCode)
		size += getIDBytes(spanCode)
		packed.parentID, ids = s.loadID(ids[size:], parentCode), ids[size+getIDBytes(parentCode):]
		packed.time, packed.duration, packed.offset = columns[sliceTime][index], columns[sliceDuration][index], columns[sliceOffset][index]
		packed.partition, packed.ordinal = uint32(columns[slicePartition][index]), uint32(columns[sliceOrdinal][index])
		packed.kind, packed.status = int32(columns[sliceKind][index]), int32(columns[sliceStatus][index])
		concatenateSpans(text, s.text, s.strings[next:end])
		next = end
	}
	if len(ids) != maxRowIDBytes || len(s.lists.Data) > 0 || next < len(s.strings) {
		return errInvalidSlice
	}
	r.rowCount += int64(s.rowCount)
	return nil
}
