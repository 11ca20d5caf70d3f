package segment

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

// A slice is the rows that one source sends to one shard, as a list of blocks. It exists
// only in memory and on the network; docs/format/slice.md has the layout.

// The bits of the flags that start each row of a block.
const (
	sliceHasOrigin = 1 << iota
	sliceHasTraceID
	sliceHasNewTrace
	sliceHasNewOwners
	sliceHasNewOffset
	sliceHasStatus
	sliceHasBodyOrRest
	// The code of the subjects, the span ID and the parent ID each take 2 bits, and a new symbol one.
	sliceSubjectsShift = iota
	sliceSpanIDShift   = sliceSubjectsShift + 2
	sliceParentIDShift = sliceSpanIDShift + 2
	sliceSymbolShift   = sliceParentIDShift + 2
	// codeOwner is a subject code beside codeAbsent, codeRepeat and codeLiteral: the row names only its first owner.
	codeOwner = codeLiteral + 1

	sliceIDSlotCount = 16
	// maxSliceValueBytes bounds the fields of a row that have a fixed maximum size.
	maxSliceValueBytes = 192
)

// sliceState is what the rows of a block are encoded against.
type sliceState struct {
	signal             record.Signal
	partition, ordinal uint32
	time, offset       uint64
	traceID            [2]uint64
	symbols            [symbolColumnCount]uint32
	ownerCodec         record.OwnerCodec
	// recentIDs holds the last span or parent ID for each value of their low bits.
	recentIDs [sliceIDSlotCount]uint64
}

// sliceEncoder collects the rows of one block.
type sliceEncoder struct {
	values, text []byte
	rowCount     int
	hasOwners    bool
	subjects     subjectList
	sliceState
}

func (s *sliceState) appendID(dst []byte, id uint64) (_ []byte, code uint16) {
	slot := &s.recentIDs[id%sliceIDSlotCount]
	switch id {
	case 0:
		return dst, codeAbsent
	case *slot:
		return append(dst, byte(id)), codeRepeat
	}
	*slot = id
	return littleEndian.AppendUint64(dst, id), codeLiteral
}

func (e *sliceEncoder) appendSubjects(dst []byte, subjects subjectList, owners []record.Owner) (_ []byte, code uint16) {
	switch fingerprints := subjects.fingerprints; {
	case len(fingerprints) == 0:
		return dst, codeAbsent
	case len(fingerprints) == 1 && subjects.namedCount == 1 && len(owners) > 0 && fingerprints[0] == FingerprintSubject(owners[0].Digest):
		return dst, codeOwner
	case subjects.namedCount == e.subjects.namedCount && slices.Equal(fingerprints, e.subjects.fingerprints):
		return dst, codeRepeat
	}
	e.subjects = subjectList{append(e.subjects.fingerprints[:0], subjects.fingerprints...), subjects.namedCount}
	dst = appendCount(appendCount(dst, len(subjects.fingerprints)), int(subjects.namedCount))
	for _, fingerprint := range subjects.fingerprints {
		dst = appendFingerprint(dst, fingerprint)
	}
	return dst, codeLiteral
}

// addRow appends r, whose symbols are IDs of the stream or inline. The rows of one
// trace have equal owners, unless isEdited is set for each of them.
func (e *sliceEncoder) addRow(t *table, r *row, partition uint32, owners []record.Owner, isEdited bool) {
	start, flags := len(e.values), uint16(0)
	dst := append(slices.Grow(e.values, maxSliceValueBytes), 0, 0)
	if t.signal != e.signal || partition != e.partition {
		e.signal, e.partition, flags = t.signal, partition, sliceHasOrigin
		dst = binary.AppendUvarint(append(dst, byte(t.signal)), uint64(partition))
	}
	if r.traceID != [2]uint64{} {
		if flags |= sliceHasTraceID; r.traceID != e.traceID {
			flags |= sliceHasNewTrace
			dst = littleEndian.AppendUint64(littleEndian.AppendUint64(dst, r.traceID[0]), r.traceID[1])
		}
	}
	if hasOwners := len(owners) > 0; hasOwners != e.hasOwners || hasOwners && (isEdited || r.traceID != e.traceID) {
		dst, e.hasOwners, flags = e.ownerCodec.AppendOwners(dst, owners), hasOwners, flags|sliceHasNewOwners
	}
	dst, subjectsCode := e.appendSubjects(dst, t.getSubjectList(r), owners)
	dst, spanCode := e.appendID(dst, r.spanID)
	dst, parentCode := e.appendID(dst, r.parentID)
	flags |= subjectsCode<<sliceSubjectsShift | spanCode<<sliceSpanIDShift | parentCode<<sliceParentIDShift
	if r.offset != e.offset {
		dst, flags = codec.AppendZigzag(dst, r.offset-e.offset), flags|sliceHasNewOffset
	}
	dst = codec.AppendZigzag(dst, uint64(r.ordinal)-uint64(e.ordinal))
	dst = codec.AppendZigzag(codec.AppendZigzag(dst, r.time-e.time), r.duration)
	if dst = binary.AppendUvarint(dst, uint64(uint32(r.kind))); r.status != 0 {
		dst, flags = binary.AppendUvarint(dst, uint64(uint32(r.status))), flags|sliceHasStatus
	}
	e.traceID, e.offset, e.ordinal, e.time = r.traceID, r.offset, r.ordinal, r.time

	text := e.text
	for column, symbol := range r.symbols {
		if symbol >= inlineSymbol {
			value := t.getSymbol(column, symbol)
			dst, text = appendCount(dst, 2*len(value)+1), append(text, value...)
		} else if symbol != e.symbols[column] {
			dst = binary.AppendUvarint(dst, 2*uint64(symbol))
		} else {
			continue
		}
		e.symbols[column], flags = symbol, flags|1<<(sliceSymbolShift+column)
	}
	attributesStart := len(text)
	for _, s := range t.getAttributes(r) {
		text = append(text, t.getText(s)...)
	}
	if dst = appendCount(dst, len(text)-attributesStart); r.body.length()+r.rest.length() > 0 {
		dst, flags = appendCount(appendCount(dst, r.body.length()), r.rest.length()), flags|sliceHasBodyOrRest
		text = append(append(text, t.getText(r.body)...), t.getText(r.rest)...)
	}
	littleEndian.PutUint16(dst[start:], flags)
	e.values, e.text, e.rowCount = dst, text, e.rowCount+1
}

// appendBlock appends the block of the rows of e, and resets e.
func (e *sliceEncoder) appendBlock(dst []byte, compressor *textCodec) []byte {
	dst = codec.AppendSized(appendCount(dst, e.rowCount), e.values)
	dst = compressor.appendText(appendCount(dst, len(e.text)), e.text)
	if cap(e.values)+cap(e.text) > 8*sliceBlockBytes {
		e.values, e.text = nil, nil
	}
	*e = sliceEncoder{values: e.values[:0], text: e.text[:0], subjects: subjectList{fingerprints: e.subjects.fingerprints[:0]}}
	return dst
}

// sliceDecoder holds the buffers for decoding blocks.
type sliceDecoder struct {
	decompressor textCodec
	text         []byte
	owners       []record.Owner
	subjects     subjectList
	ownerSubject [1]uint64
	sliceState
}

func (s *sliceState) readID(d *codec.Decoder, code uint16) uint64 {
	switch code % 4 {
	case codeAbsent:
		return 0
	case codeRepeat:
		return s.recentIDs[d.ReadUint8()%sliceIDSlotCount]
	}
	id := readWord(d)
	s.recentIDs[id%sliceIDSlotCount] = id
	return id
}

func readWord(d *codec.Decoder) (word uint64) {
	if len(d.Data) < 8 {
		d.Fail()
		return 0
	}
	word, d.Data = littleEndian.Uint64(d.Data), d.Data[8:]
	return word
}

func (s *sliceDecoder) readSubjects(d *codec.Decoder, code uint16) subjectList {
	switch code % 4 {
	case codeAbsent:
		return subjectList{}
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
	s, b, d := &r.decoder, r.builder, &codec.Decoder{Data: block}
	rowCount, encoded := d.ReadCount(len(block)), d.ReadSized()
	s.text = s.decompressor.readText(d, s.text[:0], d.ReadCount(maxTextBytes))
	s.sliceState, s.owners, s.subjects = sliceState{}, s.owners[:0], subjectList{fingerprints: s.subjects.fingerprints[:0]}
	d.Data = encoded
	text := codec.Decoder{Data: s.text}
	for column := range s.symbols {
		s.symbols[column] = r.getBuilderSymbol(column, 0)
	}
	var values rowValues
	for range rowCount {
		flags := uint16(d.ReadUint8()) | uint16(d.ReadUint8())<<8
		if flags&sliceHasOrigin != 0 {
			s.signal, values.partition = record.Signal(d.ReadCount(int(record.Metrics))), uint32(d.ReadUvarint())
		}
		if flags&sliceHasNewTrace != 0 {
			values.traceID[0], values.traceID[1] = readWord(d), readWord(d)
		} else if flags&sliceHasTraceID == 0 {
			values.traceID = [2]uint64{}
		}
		if flags&sliceHasNewOwners != 0 {
			s.owners = s.ownerCodec.ReadOwners(s.owners[:0], d)
		}
		subjects := s.readSubjects(d, flags>>sliceSubjectsShift)
		values.spanID, values.parentID = s.readID(d, flags>>sliceSpanIDShift), s.readID(d, flags>>sliceParentIDShift)
		if flags&sliceHasNewOffset != 0 {
			values.offset += d.ReadZigzag()
		}
		values.ordinal += uint32(d.ReadZigzag())
		values.time += d.ReadZigzag()
		if values.duration, values.kind, values.status = d.ReadZigzag(), int32(d.ReadUvarint()), 0; flags&sliceHasStatus != 0 {
			values.status = int32(d.ReadUvarint())
		}
		for column := range s.symbols {
			if flags&(1<<(sliceSymbolShift+column)) == 0 {
				continue
			}
			if code := d.ReadUvarint(); code%2 == 1 {
				s.symbols[column] = r.addInlineSymbol(column, s.symbols[column], text.ReadBytes(code/2))
			} else if symbol, isSent := stream.symbols[column].translate(code / 2); isSent {
				s.symbols[column] = r.getBuilderSymbol(column, symbol)
			} else {
				d.Fail()
			}
		}
		var body, rest []byte
		attributes := text.ReadBytes(d.ReadUvarint())
		if flags&sliceHasBodyOrRest != 0 {
			body, rest = text.ReadBytes(d.ReadUvarint()), text.ReadBytes(d.ReadUvarint())
		}
		if d.Failed || text.Failed || s.signal == 0 {
			return errInvalidSlice
		}
		packed, stored := b.tables[s.signal-1].addRow(values.traceID[0], values.traceID[1], &s.symbols, subjects, s.owners, len(attributes), len(body), len(rest), b.pool)
		packed.rowValues, stored = values, stored[copy(stored, attributes):]
		copy(stored[copy(stored, body):], rest)
	}
	if d.Failed || len(d.Data)+len(text.Data) > 0 {
		return errInvalidSlice
	}
	r.rowCount += int64(rowCount)
	return nil
}
