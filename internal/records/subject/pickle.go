package subject

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"
)

// The opcodes of Python's pickle, protocols 4 and 5, under the names of pickletools.
const (
	pickleMark, pickleStop, pickleProto, pickleFrame              = '(', '.', 0x80, 0x95
	pickleBinInt, pickleBinInt1, pickleBinInt2, pickleLong1       = 'J', 'K', 'M', 0x8a
	pickleShortUnicode, pickleUnicode                             = 0x8c, 'X'
	pickleShortBytes, pickleBytes, pickleByteArray8               = 'C', 'B', 0x96
	pickleFloat, pickleNone, pickleTrue, pickleFalse              = 'G', 'N', 0x88, 0x89
	pickleEmptyDict, pickleEmptyList, pickleEmptySet              = '}', ']', 0x8f
	pickleEmptyTuple, pickleTuple, pickleFrozenSet                = ')', 't', 0x91
	pickleTuple1, pickleTuple2, pickleTuple3                      = 0x85, 0x86, 0x87
	pickleMemoize, pickleBinGet, pickleLongBinGet                 = 0x94, 'h', 'j'
	pickleAppend, pickleAppends, pickleAddItems                   = 'a', 'e', 0x90
	pickleSetItem, pickleSetItems, pickleBuild                    = 's', 'u', 'b'
	pickleStackGlobal, pickleReduce, pickleNewObj, pickleNewObjEx = 0x93, 'R', 0x81, 0x92
)

// pickleArgumentBytes is the size of the little-endian number after each opcode.
var pickleArgumentBytes = [256]uint8{
	pickleProto: 1, pickleFrame: 8, pickleBinInt: 4, pickleBinInt1: 1, pickleBinInt2: 2, pickleLong1: 1, pickleFloat: 8,
	pickleShortUnicode: 1, pickleUnicode: 4, pickleShortBytes: 1, pickleBytes: 4, pickleByteArray8: 8, pickleBinGet: 1, pickleLongBinGet: 4,
	pickleShortBinString: 1, pickleBinString: 4, pickleBinPut: 1, pickleLongBinPut: 4,
}

// maxPickleValueCount bounds the memory of one pickle at about 20 MB. The rest counts as truncated.
const maxPickleValueCount = 1 << 18

// pickleValue is a scalar with text, a dictionary with alternating keys and values, a sequence, or an instance of class.
type pickleValue struct {
	text         []byte
	elements     []*pickleValue
	class        *pickleValue
	isDictionary bool
	// isKey marks a string that ends in the key that is being read.
	isKey bool
}

// readPickle reads the values of the string that ends at end of a pickle, as a key or a class, and
// then those of their field with words. A pickle holds each string once, however often it is used.
func (r reader) readPickle(end int, words []string) {
	m, _ := r.decodePickle(r.findPickle(end), r.text[findKeyStart(r.text, end):end])
	if m.isInvalid {
		return
	}
	for _, value := range m.values {
		if value.class != nil && value.class.isKey {
			r.readPickleValue(value, words)
		}
		for index := 0; index+1 < len(value.elements) && (value.isDictionary || len(value.elements) == 2); index += 2 {
			if value.elements[index].isKey {
				r.readPickleValue(value.elements[index+1], words)
			}
		}
	}
}

func (r reader) readPickleValue(value *pickleValue, words []string) {
	if r.depth++; r.depth > maxWrapperDepth || !r.consumeLookahead(1+len(value.elements)) {
		return
	}
	if len(words) == 0 && len(value.text) > 0 && len(value.text) <= MaxTextValueBytes {
		r.probe(r.source, value.text, r.rank)
	}
	for index, element := range value.elements {
		if !value.isDictionary {
			r.readPickleValue(element, words)
		} else if name := bytes.TrimPrefix(value.elements[index&^1].text, []byte("_")); index%2 == 1 {
			if wordCount, end := matchWords(name, 0, words); wordCount > 0 && end == len(name) {
				r.readPickleValue(element, words[wordCount:])
			}
		}
	}
}

// findPickle returns the bytes from the last pickle header before end on, or nil.
func (r reader) findPickle(end int) (data []byte) {
	starts := r.listPickleHeaders(r.text[:end], "\x80", "\x04\x95", "\x05\x95")
	last := len(starts) - 1
	if last < 0 {
		return nil
	} else if r.getDepth(end) == 0 {
		if r.depths == nil {
			return r.text[starts[last]:]
		}
		return nil // The original text has this pickle intact.
	}
	// The layers also decode a "%41" in the bytes of a number, so the literal is decoded again: as it is, or within JSON.
	original := r.original.text
	if starts = r.listPickleHeaders(original, `\x80`, `\x04\x95`, `\x05\x95`); last < len(starts) {
		data = original[starts[last]:]
	} else if starts = r.listPickleHeaders(original, `\\x80`, `\\x04\\x95`, `\\x05\\x95`); last < len(starts) {
		data = decodeBytesLiteral(original[starts[last]:], '"')
		r.consumeLookahead(len(data))
	} else {
		return nil
	}
	data = decodeBytesLiteral(data, getByte(original, starts[last]-1))
	r.consumeLookahead(len(data))
	return data
}

// listPickleHeaders returns the offsets of each proto in text that version4 or version5 follows.
func (r reader) listPickleHeaders(text []byte, proto, version4, version5 string) (starts []int) {
	for offset := 0; ; {
		_, rest, isFound := bytes.Cut(text[offset:], []byte(proto))
		if !r.consumeLookahead(1+(len(text)-len(rest)-offset)/lookaheadFactor) || !isFound {
			return starts
		}
		if offset = len(text) - len(rest); hasPrefixAt(rest, 0, version4) || hasPrefixAt(rest, 0, version5) {
			starts = append(starts, offset-len(proto))
		}
	}
}

// decodeBytesLiteral decodes the content of a Python bytes literal, or of a JSON string in ASCII, up to quote.
func decodeBytesLiteral(literal []byte, quote byte) (decoded []byte) {
	for offset := 0; offset < len(literal) && literal[offset] != quote; offset++ {
		character := literal[offset]
		if character == '\\' {
			offset++
			character = getByte(literal, offset)
			if index := bytes.IndexByte([]byte("tnr"), character); index >= 0 {
				character = "\t\n\r"[index]
			} else if character == 'x' && decodeHex(literal[offset+1:], 2) >= 0 {
				character, offset = byte(decodeHex(literal[offset+1:], 2)), offset+2
			} else if character == 'u' && decodeHex(literal[offset+1:], 4) >= 0 {
				character, offset = byte(decodeHex(literal[offset+1:], 4)), offset+4
			}
		}
		decoded = append(decoded, character)
	}
	return decoded
}

// pickleMachine builds the values of a pickle. It imports and calls nothing.
type pickleMachine struct {
	values, stack, memo []*pickleValue
	// marks holds lengths of stack.
	marks     []int
	isInvalid bool
	// isLegacy is set by a memo opcode of the protocols 0 to 3.
	isLegacy bool
}

// decodePickle runs the pickle at the start of data, which may be truncated, and returns the offset of its end.
func (r reader) decodePickle(data, key []byte) (m pickleMachine, offset int) {
	for offset < len(data) && data[offset] != pickleStop && !m.isInvalid && len(m.values) < maxPickleValueCount && r.consumeLookahead(1) {
		var number [8]byte
		opcode := data[offset]
		offset += 1 + copy(number[:pickleArgumentBytes[opcode]], data[offset+1:])
		switch argument := binary.LittleEndian.Uint64(number[:]); opcode {
		case pickleShortUnicode, pickleUnicode, pickleShortBytes, pickleBytes, pickleByteArray8, pickleLong1, pickleShortBinString, pickleBinString:
			content := data[offset:][:min(argument, uint64(len(data)-offset))]
			if offset += len(content); opcode == pickleLong1 {
				content = formatPickleLong(content)
			}
			m.push(&pickleValue{text: content, isKey: bytes.HasSuffix(content, key) && !isKeyByte(getByte(content, len(content)-len(key)-1))})
		default:
			if strings.IndexByte(pickleLineOpcodes, opcode) < 0 {
				m.applyOpcode(opcode, argument)
				continue
			}
			size := m.applyLineOpcode(opcode, data[offset:])
			r.consumeLookahead(size / lookaheadFactor)
			offset += size
		}
	}
	if len(m.stack) > 1 {
		// The pickle is truncated, perhaps within its last value.
		m.stack[len(m.stack)-1].text = nil
	}
	for len(m.marks) > 0 && m.marks[len(m.marks)-1] > 0 && !m.isInvalid {
		m.applyOpcode(pickleSetItems, 0)
	}
	return m, offset
}

// formatPickleLong returns the little-endian integer in encoded as text, or nil if it is negative or exceeds 64 bits.
func formatPickleLong(encoded []byte) []byte {
	var number [9]byte
	if len(encoded) == 0 || copy(number[:], encoded) < len(encoded) || encoded[len(encoded)-1] >= 0x80 || number[8] != 0 {
		return nil
	}
	return strconv.AppendUint(nil, binary.LittleEndian.Uint64(number[:]), 10)
}

func (m *pickleMachine) push(value *pickleValue) {
	m.values, m.stack = append(m.values, value), append(m.stack, value)
}

// pop removes count values. If the stack lacks them, it sets isInvalid and returns empty ones.
func (m *pickleMachine) pop(count int) []*pickleValue {
	for len(m.stack) < count {
		m.stack, m.isInvalid = append(m.stack, new(pickleValue)), true
	}
	start := len(m.stack) - count
	popped := append([]*pickleValue(nil), m.stack[start:]...)
	m.stack = m.stack[:start]
	return popped
}

// popToMark removes the last mark and the values after it.
func (m *pickleMachine) popToMark() []*pickleValue {
	last := len(m.marks) - 1
	if last < 0 || m.marks[last] > len(m.stack) {
		m.isInvalid = true
		return nil
	}
	defer func() { m.marks = m.marks[:last] }()
	return m.pop(len(m.stack) - m.marks[last])
}

func (m *pickleMachine) getTop() *pickleValue {
	if len(m.stack) == 0 {
		m.isInvalid = true
		return new(pickleValue)
	}
	return m.stack[len(m.stack)-1]
}

func (m *pickleMachine) addElements(elements []*pickleValue) *pickleValue {
	container := m.getTop()
	container.elements = append(container.elements, elements...)
	return container
}

func (m *pickleMachine) applyOpcode(opcode byte, argument uint64) {
	switch opcode {
	case pickleProto, pickleFrame:
	case pickleMark:
		m.marks = append(m.marks, len(m.stack))
	case pickleBinInt, pickleBinInt1, pickleBinInt2:
		m.push(&pickleValue{text: strconv.AppendInt(nil, int64(int32(argument)), 10)})
	case pickleFloat, pickleNone, pickleTrue, pickleFalse, pickleEmptyDict, pickleEmptyList, pickleEmptySet, pickleEmptyTuple:
		m.push(&pickleValue{isDictionary: opcode == pickleEmptyDict})
	case pickleTuple, pickleFrozenSet:
		m.push(&pickleValue{elements: m.popToMark()})
	case pickleTuple1, pickleTuple2, pickleTuple3:
		m.push(&pickleValue{elements: m.pop(int(opcode-pickleTuple1) + 1)})
	case pickleMemoize:
		m.memo = append(m.memo, m.getTop())
	case pickleGet, pickleBinGet, pickleLongBinGet:
		if m.isInvalid = argument >= uint64(len(m.memo)); !m.isInvalid {
			m.stack = append(m.stack, m.memo[argument])
		}
	case pickleAppend, pickleBuild:
		// The state of an instance is its element.
		m.addElements(m.pop(1))
	case pickleAppends, pickleAddItems:
		m.addElements(m.popToMark())
	case pickleSetItem:
		m.addElements(m.pop(2)).isDictionary = true
	case pickleSetItems:
		// An instance of OrderedDict has items too. decodePickle also ends the sequences of a truncated pickle here.
		container := m.addElements(m.popToMark())
		container.isDictionary = container.isDictionary || container.class != nil
	case pickleStackGlobal:
		name := m.pop(2)[1]
		m.stack = append(m.stack, name)
	case pickleReduce, pickleNewObj:
		call := m.pop(2)
		// Protocols 0 and 1 pass the class to copyreg._reconstructor.
		if string(call[0].text) == "_reconstructor" && len(call[1].elements) > 0 {
			call = call[1].elements
		}
		m.push(&pickleValue{class: call[0]})
	case pickleNewObjEx:
		m.push(&pickleValue{class: m.pop(3)[0]})
	default:
		m.applyLegacyOpcode(opcode, argument)
	}
}
