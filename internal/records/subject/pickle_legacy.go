package subject

import (
	"bytes"
	"strconv"
	"strings"
)

// The opcodes that only protocols 0 to 3 of pickle use.
const (
	pickleInt, pickleLong, pickleTextFloat         = 'I', 'L', 'F'
	pickleString, pickleTextUnicode                = 'S', 'V'
	pickleBinString, pickleShortBinString          = 'T', 'U'
	pickleDict, pickleList                         = 'd', 'l'
	picklePut, pickleBinPut, pickleLongBinPut      = 'p', 'q', 'r'
	pickleGet, pickleGlobal, pickleInst, pickleObj = 'g', 'c', 'i', 'o'

	// pickleLineOpcodes have a line of text as their argument.
	pickleLineOpcodes = "ILFSVpgci"
	// pickleFirstOpcodes start a container, an instance or a header.
	pickleFirstOpcodes = "(}]c\x80"
)

// mayStartLegacyPickleString reports whether the key around offset follows a length, a line break or an opcode for a string.
func mayStartLegacyPickleString(text []byte, offset int) bool {
	start := findKeyStart(text, offset)
	if start == 0 {
		return false
	}
	before := text[start-1]
	return before < ' ' || before == pickleMark && text[start] == pickleTextUnicode || before == '\'' && getByte(text, start-2) == pickleString
}

// hasFirstPickleMemo reports whether text has the opcode that stores the first value. Python 2 may count from 1.
func hasFirstPickleMemo(text []byte) bool {
	for _, opcode := range [...]string{"p0\n", "p1\n", "q\x00", "q\x01"} {
		if bytes.Contains(text, []byte(opcode)) {
			return true
		}
	}
	return false
}

// scanLegacyPickles reads the pickles with protocols 0 to 3 in the original text: as bytes, in a literal, or
// in that within JSON. They may lack a header, and their opcodes are letters that join the keys.
func (s *scanner) scanLegacyPickles() {
	const maxLiteralDepth = 2
	text, r, isFound := s.original.text, reader{scanner: s, layer: &s.original, rank: rankInText}, false
	for depth := 0; depth <= maxLiteralDepth && !isFound; depth++ {
		if depth > 0 {
			text = decodeBytesLiteral(text, 0)
		}
		s.lookahead.textBytes = len(text)
		s.lookahead.selectBudget(sharedBudgetIndex)
		for offset := 0; offset < len(text) && s.consumeLookahead(0); offset++ {
			if strings.IndexByte(pickleFirstOpcodes, text[offset]) < 0 || text[offset] == pickleGlobal && isKeyByte(getByte(text, offset-1)) {
				continue
			}
			if m, size := r.decodePickle(text[offset:], nil); !m.isInvalid && m.isLegacy {
				r.readLegacyPickle(m.values)
				offset, isFound = offset+size, true
			}
		}
		s.resetLookahead()
	}
}

func (r reader) readLegacyPickle(values []*pickleValue) {
	for _, value := range values {
		if value.class != nil {
			r.readNamedPickleValue(value.class.text, value)
		}
		for index := 0; index+1 < len(value.elements) && (value.isDictionary || len(value.elements) == 2); index += 2 {
			r.readNamedPickleValue(value.elements[index].text, value.elements[index+1])
		}
	}
}

// readNamedPickleValue reads value for each key that name ends in, wholly or with its first words.
func (r reader) readNamedPickleValue(name []byte, value *pickleValue) {
	name, filter := name[findKeyStart(name, len(name)):], &r.matcher.prefilter
	for offset := filter.findCandidate(name, 0); offset < len(name); offset = filter.findCandidate(name, offset+1) {
		for _, r.source = range r.matcher.patternsByFirstByte[name[offset]] {
			wordCount, end, isComplete := r.source.matchKeyAt(name, offset)
			if wordCount == 0 && !isComplete || r.source.markerKind != "" || !r.isSelected(r.source) {
				continue
			}
			if suffix := name[end:]; len(suffix) == 0 || bytes.EqualFold(suffix, []byte("s")) || !isComplete && classSuffixes.contains(suffix) {
				r.lookahead.selectBudget(r.source.budgetIndex)
				r.readPickleValue(value, r.source.words[wordCount:])
				r.lookahead.selectBudget(sharedBudgetIndex)
			}
		}
	}
}

// applyLineOpcode applies one of pickleLineOpcodes, and returns the size of its argument at the start of data.
func (m *pickleMachine) applyLineOpcode(opcode byte, data []byte) (size int) {
	limit := len(data)
	if opcode != pickleString && opcode != pickleTextUnicode {
		limit = min(limit, MaxPatternBytes)
	}
	line, rest, isComplete := bytes.Cut(data[:limit], []byte("\n"))
	if opcode == pickleGlobal || opcode == pickleInst {
		m.isInvalid = findKeyStart(line, len(line)) > 0
		line, rest, isComplete = bytes.Cut(rest, []byte("\n")) // The class follows its module.
	}
	if !isComplete {
		m.isInvalid = m.isInvalid || limit < len(data)
		m.push(new(pickleValue))
		return limit
	}
	switch opcode {
	case picklePut, pickleGet:
		index, err := strconv.ParseUint(string(line), 10, 32)
		if m.isInvalid = err != nil; err == nil {
			m.applyOpcode(opcode, index)
		}
	case pickleInst:
		m.popToMark()
		m.push(&pickleValue{class: &pickleValue{text: line}})
	case pickleInt, pickleLong, pickleTextFloat:
		// "00" and "01" are False and True.
		if opcode == pickleTextFloat || hasPrefixAt(line, 0, "0") {
			line = nil
		}
		m.push(&pickleValue{text: bytes.TrimSuffix(line, []byte("L"))})
	case pickleString:
		m.push(&pickleValue{text: bytes.Trim(line, `'"`)})
	default:
		m.push(&pickleValue{text: line})
	}
	return limit - len(rest)
}

func (m *pickleMachine) applyLegacyOpcode(opcode byte, argument uint64) {
	switch opcode {
	case picklePut, pickleBinPut, pickleLongBinPut:
		if argument == 1 && len(m.memo) == 0 {
			m.memo = append(m.memo, new(pickleValue))
		}
		m.isInvalid, m.isLegacy = argument != uint64(len(m.memo)), true
		m.memo = append(m.memo, m.getTop())
	case pickleDict, pickleList:
		m.push(&pickleValue{elements: m.popToMark(), isDictionary: opcode == pickleDict})
	case pickleObj:
		m.push(&pickleValue{class: append(m.popToMark(), nil)[0]})
	default:
		m.isInvalid = true
	}
}
