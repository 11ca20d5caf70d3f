package split

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// A slice is the rows that one source sends to one shard, as a list of blocks. It exists
// only in memory and on the network; docs/internals/format/slice.md has the layout.

// The bits of the flags of a row. Each code takes 2 bits.
const (
	sliceTraceShift = 2 * iota
	sliceSpanIDShift
	sliceParentIDShift
	sliceSubjectsShift
	sliceNewOwnersShift
	sliceHasNewOwners = 1 << sliceNewOwnersShift
	// codeOwner is a subject code beside page.CodeAbsent, page.CodeRepeat and page.CodeLiteral: the row names only its first owner.
	codeOwner = page.CodeLiteral + 1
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
	sliceColumnCount = sliceSymbols + page.SymbolColumnCount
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
	slot, isPresent := &s.recentIDs[id%sliceIDSlotCount], 1-encoding.CompareWords(id, 0)
	code, *slot = (page.CodeLiteral-encoding.CompareWords(*slot, id))&-isPresent, encoding.SelectWord(isPresent, id, *slot)
	binary.LittleEndian.PutUint64(dst, id)
	return code
}

// loadID is the inverse of storeID.
func (s *sliceState) loadID(stored []byte, code uint64) uint64 {
	word := binary.LittleEndian.Uint64(stored)
	slot := &s.recentIDs[word%sliceIDSlotCount]
	*slot = encoding.SelectWord(code>>1&1, word, *slot)
	return *slot & -((code | code>>1) & 1)
}

// sliceRow is the integers of a row, before their columns are encoded.
type sliceRow struct {
	time, duration                   uint64
	offset                           logpos.Offset
	partition, ordinal, kind, status uint32
	symbols                          [page.SymbolColumnCount]uint32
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
	subjects         page.SubjectList
	sliceState
}

func (e *sliceEncoder) isFull() bool {
	return len(e.rows) == sliceBlockRowCount || len(e.text)+len(e.lists) >= sliceBlockBytes
}

// growBuffers makes room for growthFactor times the rows, at their mean size. With a thousand shards, most
// have only one block, and the steps of append would allocate and copy four times its size.
func (e *sliceEncoder) growBuffers() {
	const growthFactor, minRowCount = 8, 16
	rowCount, textBytes := len(e.rows), len(e.text)+len(e.lists)
	if rowCount == 0 {
		e.rows = make([]sliceRow, 0, minRowCount)
		return
	}
	maxRowCount := min(growthFactor*rowCount, sliceBlockRowCount)
	// An eighth is added for the variance.
	expectedRowCount := min(maxRowCount, rowCount*sliceBlockBytes/max(textBytes, 1)) * 9 / 8
	getAddedCount := func(length int) int { return length * max(expectedRowCount-rowCount, 0) / rowCount }
	e.rows, e.lengths = slices.Grow(e.rows, max(min(expectedRowCount, maxRowCount)-rowCount, minRowCount)), slices.Grow(e.lengths, getAddedCount(len(e.lengths)))
	for _, buffer := range [...]*[]byte{&e.ids, &e.lists, &e.text} {
		*buffer = slices.Grow(*buffer, getAddedCount(len(*buffer)))
	}
}

func (e *sliceEncoder) addSubjects(subjects page.SubjectList, owners []record.Owner) (code uint64) {
	switch fingerprints := subjects.Fingerprints; {
	case len(fingerprints) == 1 && subjects.NamedCount == 1 && len(owners) > 0 && fingerprints[0] == page.FingerprintSubject(owners[0].Digest):
		return codeOwner
	case subjects.NamedCount == e.subjects.NamedCount && slices.Equal(fingerprints, e.subjects.Fingerprints):
		return page.CodeRepeat
	}
	e.subjects = page.SubjectList{Fingerprints: append(e.subjects.Fingerprints[:0], subjects.Fingerprints...), NamedCount: subjects.NamedCount}
	e.lists = encoding.AppendCount(encoding.AppendCount(e.lists, len(subjects.Fingerprints)), int(subjects.NamedCount))
	for _, fingerprint := range subjects.Fingerprints {
		e.lists = page.AppendFingerprint(e.lists, fingerprint)
	}
	return page.CodeLiteral
}

func (e *sliceEncoder) addString(value []byte) {
	e.text, e.lengths = append(e.text, value...), append(e.lengths, uint32(len(value)))
}

// addRow appends r, whose symbols are IDs of the stream or inline. The rows of one
// trace have equal owners, unless isEdited is set for each of them.
func (e *sliceEncoder) addRow(t *page.Table, r *page.Row, partition uint32, owners []record.Owner, isEdited bool) {
	if len(e.rows) == cap(e.rows) {
		e.growBuffers()
	}
	e.ids = slices.Grow(e.ids, maxRowIDBytes)
	ids, low, high := e.ids[len(e.ids):len(e.ids)+maxRowIDBytes], r.TraceID[0], r.TraceID[1]
	isOldTrace := encoding.CompareWords((low^e.traceID[0])|(high^e.traceID[1]), 0)
	traceCode := (page.CodeLiteral - isOldTrace) & (encoding.CompareWords(low|high, 0) - 1)
	binary.LittleEndian.PutUint64(ids, low)
	binary.LittleEndian.PutUint64(ids[8:], high)
	size := 8 * int(traceCode&page.CodeLiteral)
	spanCode := e.storeID(ids[size:], r.SpanID)
	size += getIDBytes(spanCode)
	parentCode := e.storeID(ids[size:], r.ParentID)
	e.ids, e.traceID[0], e.traceID[1] = e.ids[:len(e.ids)+size+getIDBytes(parentCode)], low, high

	flags := traceCode<<sliceTraceShift | spanCode<<sliceSpanIDShift | parentCode<<sliceParentIDShift
	if hasOwners := len(owners) > 0; hasOwners != e.hasOwners || hasOwners && (isEdited || isOldTrace == 0) {
		e.lists, e.hasOwners, flags = e.ownerCodec.AppendOwners(e.lists, owners), hasOwners, flags|sliceHasNewOwners
	}
	if r.Subjects.Length() > 0 {
		flags |= e.addSubjects(t.GetSubjectList(r), owners) << sliceSubjectsShift
	}
	e.rows = e.rows[:len(e.rows)+1]
	added, attributes := &e.rows[len(e.rows)-1], t.GetAttributes(r)
	added.time, added.duration, added.offset, added.partition, added.ordinal = r.Time, r.Duration, r.Offset, partition, r.Ordinal
	added.kind, added.status, added.signal, added.tailCount = uint32(r.Kind), uint32(r.Status), t.Signal, 0
	added.flags, added.attributeCount = uint16(flags), uint16(len(attributes))
	for column := range page.SymbolColumnCount {
		if added.symbols[column] = r.Symbols[column] + 1; r.Symbols[column] >= page.InlineSymbol {
			added.symbols[column] = 0
			e.addString(t.GetSymbol(column, r.Symbols[column]))
		}
	}
	start, attributeBytes := len(e.text), 0
	for _, s := range attributes {
		e.lengths, attributeBytes = append(e.lengths, s.End-s.Start), attributeBytes+s.Length()
	}
	e.text = slices.Grow(e.text, attributeBytes+encoding.VectorBytes)[:start+attributeBytes]
	if encoding.ConcatenateSpans(e.text[start:], t.Text, attributes); r.Body.Length()+r.Rest.Length() > 0 {
		added.tailCount = 2
		e.addString(t.GetText(r.Body))
		e.addString(t.GetText(r.Rest))
	}
}

// sliceColumns holds the integer columns of one block. The padding keeps the values of a row out of one cache set.
type sliceColumns [sliceColumnCount][sliceBlockRowCount + encoding.VectorLength]uint64

// blockEncoder holds the buffers for encoding blocks.
type blockEncoder struct {
	codec   encoding.ColumnCodec
	strings encoding.StringEncoder
	columns sliceColumns
}

// appendBlock appends the block of the rows of e, and resets e.
func (b *blockEncoder) appendBlock(dst []byte, e *sliceEncoder) []byte {
	columns := &b.columns
	for index := range e.rows[:min(len(e.rows), sliceBlockRowCount)] {
		r := &e.rows[index]
		columns[sliceFlags][index], columns[sliceSignal][index] = uint64(r.flags), uint64(r.signal)
		columns[slicePartition][index], columns[sliceOffset][index], columns[sliceOrdinal][index] = uint64(r.partition), uint64(r.offset), uint64(r.ordinal)
		columns[sliceTime][index], columns[sliceDuration][index] = r.time, r.duration
		columns[sliceKind][index], columns[sliceStatus][index] = uint64(r.kind), uint64(r.status)
		columns[sliceAttributeCount][index], columns[sliceTailCount][index] = uint64(r.attributeCount), uint64(r.tailCount)
		columns[sliceSymbols][index], columns[sliceSymbols+1][index], columns[sliceSymbols+2][index] = uint64(r.symbols[0]), uint64(r.symbols[1]), uint64(r.symbols[2])
	}
	dst = encoding.AppendCount(dst, len(e.rows))
	for column := range columns {
		values := columns[column][:len(e.rows)]
		if column == sliceTime || column == sliceDuration {
			dst = binary.AppendUvarint(dst, encoding.DivideByUnit(values))
		}
		if column == sliceTime || column == sliceOffset {
			var previous uint64
			for index, value := range values {
				values[index], previous = encoding.EncodeZigzag(value-previous), value
			}
		}
		dst = encoding.AppendIntegers(dst, values)
	}
	dst = codec.AppendSized(codec.AppendSized(dst, append(e.ids, make([]byte, maxRowIDBytes)...)), e.lists)
	b.strings.Reset()
	text := e.text
	for _, length := range e.lengths {
		b.strings.Add(text[:length])
		text = text[length:]
	}
	b.strings.Flush()
	b.codec.OmitsHuffman = true
	dst = b.codec.AppendStringColumn(encoding.AppendCount(dst, len(e.lengths)), &b.strings)
	if cap(e.lists)+cap(e.text) > 4*sliceBlockBytes {
		e.lists, e.text = nil, nil
	}
	*e = sliceEncoder{rows: e.rows[:0], ids: e.ids[:0], lists: e.lists[:0], text: e.text[:0], lengths: e.lengths[:0], subjects: page.SubjectList{Fingerprints: e.subjects.Fingerprints[:0]}}
	return dst
}

// blockDecoder holds one decoded block.
type blockDecoder struct {
	codec    encoding.ColumnCodec
	rowCount int
	columns  sliceColumns
	ids      []byte
	lists    codec.Decoder
	// strings holds spans of text, and sizes the total length of those before each and of all.
	text    []byte
	strings []encoding.Span
	sizes   []uint32

	owners       []record.Owner
	subjects     page.SubjectList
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
		values := encoding.ReadIntegers(d, s.columns[column][:0], s.rowCount)
		if column == sliceTime || column == sliceOffset {
			var total uint64
			for index, code := range values {
				total += encoding.DecodeZigzag(code)
				values[index] = total
			}
		}
		for index := 0; unit != 1 && index < len(values); index++ {
			values[index] *= unit
		}
	}
	s.ids, s.lists, s.text = d.ReadSized(), codec.Decoder{Data: d.ReadSized()}, s.text[:0]
	s.strings = s.codec.ReadStringColumn(d, &s.text, s.strings, d.ReadCount(s.rowCount*(page.SymbolColumnCount+page.MaxAttributeCount+2)))
	s.text, s.sizes = slices.Grow(s.text, encoding.VectorBytes), encoding.Resize(s.sizes, len(s.strings)+1)
	total := 0
	for index, value := range s.strings {
		s.sizes[index], total = uint32(total), total+value.Length()
	}
	s.sizes[len(s.strings)] = uint32(total)
	s.sliceState, s.owners, s.subjects = sliceState{}, s.owners[:0], page.SubjectList{Fingerprints: s.subjects.Fingerprints[:0]}
	return !d.Failed && len(d.Data) == 0 && total <= encoding.MaxTextBytes
}

func (s *blockDecoder) readSubjects(code uint64) page.SubjectList {
	switch d := &s.lists; code {
	case codeOwner:
		if len(s.owners) == 0 {
			d.Fail()
			break
		}
		s.ownerSubject[0] = page.FingerprintSubject(s.owners[0].Digest)
		return page.SubjectList{Fingerprints: s.ownerSubject[:], NamedCount: 1}
	case page.CodeLiteral:
		count := d.ReadCount(len(d.Data))
		s.subjects = page.SubjectList{Fingerprints: s.subjects.Fingerprints[:0], NamedCount: uint32(d.ReadCount(count))}
		for stored := d.ReadBytes(uint64(count * page.FingerprintBytes)); len(stored) > 0; stored = stored[page.FingerprintBytes:] {
			s.subjects.Fingerprints = append(s.subjects.Fingerprints, page.LoadFingerprint(stored))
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
	for column := range page.SymbolColumnCount {
		if !r.translateSymbols(column, columns[sliceSymbols+column][:s.rowCount], &stream.symbols[column]) {
			return errInvalidSlice
		}
	}
	var symbols [page.SymbolColumnCount]uint32
	for index := range min(s.rowCount, sliceBlockRowCount) {
		for column := range page.SymbolColumnCount {
			if symbol := uint32(columns[sliceSymbols+column][index]); symbol != 0 {
				symbols[column] = symbol - 1
				continue
			}
			if next == len(s.strings) {
				return errInvalidSlice
			}
			value := s.strings[next]
			symbols[column], next = r.addInlineSymbol(column, symbols[column], s.text[value.Start:value.End]), next+1
		}
		flags, signalIndex := columns[sliceFlags][index], columns[sliceSignal][index]-1
		if flags&sliceHasNewOwners != 0 {
			s.owners = s.ownerCodec.ReadOwners(s.owners[:0], &s.lists)
		}
		var subjects page.SubjectList
		if code := flags >> sliceSubjectsShift % 4; code != page.CodeAbsent {
			subjects = s.readSubjects(code)
		}
		// Without a body and a rest, these three indexes are equal.
		tailLength, bodyIndex := int(columns[sliceTailCount][index]>>1&1), next+int(min(columns[sliceAttributeCount][index], page.MaxAttributeCount))
		restIndex, end := bodyIndex+tailLength, bodyIndex+2*tailLength
		if end > len(s.strings) || len(ids) < maxRowIDBytes || signalIndex >= uint64(len(b.Tables)) || s.lists.Failed {
			return errInvalidSlice
		}
		isNewTrace, isOldTrace := flags>>sliceTraceShift>>1&1, flags>>sliceTraceShift&1
		low, high := encoding.SelectWord(isNewTrace, binary.LittleEndian.Uint64(ids), s.traceID[0]&-isOldTrace), encoding.SelectWord(isNewTrace, binary.LittleEndian.Uint64(ids[8:]), s.traceID[1]&-isOldTrace)
		s.traceID[0], s.traceID[1] = low, high
		packed, text := b.Tables[signalIndex].AddRow(low, high, &symbols, subjects, s.owners,
			int(s.sizes[bodyIndex]-s.sizes[next]), int(s.sizes[restIndex]-s.sizes[bodyIndex]), int(s.sizes[end]-s.sizes[restIndex]), b.Pool)
		spanCode, parentCode := min(flags>>sliceSpanIDShift%4, page.CodeLiteral), min(flags>>sliceParentIDShift%4, page.CodeLiteral)
		size := 16 * int(isNewTrace)
		packed.SpanID = s.loadID(ids[size:], spanCode)
		size += getIDBytes(spanCode)
		packed.ParentID, ids = s.loadID(ids[size:], parentCode), ids[size+getIDBytes(parentCode):]
		packed.Time, packed.Duration, packed.Offset = columns[sliceTime][index], columns[sliceDuration][index], logpos.Offset(columns[sliceOffset][index])
		packed.Partition, packed.Ordinal = uint32(columns[slicePartition][index]), uint32(columns[sliceOrdinal][index])
		packed.Kind, packed.Status = int32(columns[sliceKind][index]), int32(columns[sliceStatus][index])
		encoding.ConcatenateSpans(text, s.text, s.strings[next:end])
		next = end
	}
	if len(ids) != maxRowIDBytes || len(s.lists.Data) > 0 || next < len(s.strings) {
		return errInvalidSlice
	}
	r.rowCount += int64(s.rowCount)
	return nil
}
