package expression

import (
	"bytes"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

const (
	// maxPrefilterLiteralCount and maxPrefilterLiteralBytes bound the work of a prefilter for each byte.
	maxPrefilterLiteralCount = 8
	maxPrefilterLiteralBytes = 64
)

// literal is a text that is not empty. With ignoresCase it is ASCII, and no other character equals one of it in any case.
type literal struct {
	text        []byte
	ignoresCase bool
}

// prefilter holds literals of which each match of a condition contains one. It is nil if none are known.
type prefilter []literal

func newPrefilter(text []byte, ignoresCase bool) prefilter {
	if len(text) == 0 {
		return nil
	}
	return prefilter{{text[:min(len(text), maxPrefilterLiteralBytes)], ignoresCase}}
}

// findPrefilter returns that of expression, and whether each text with one of its literals matches.
func findPrefilter(expression *syntax.Regexp) (_ prefilter, isExact bool) {
	switch expression.Op {
	case syntax.OpLiteral:
		ignoresCase := expression.Flags&syntax.FoldCase != 0
		// U+FFFD also matches each byte that is no UTF-8. K and S have a third form, outside ASCII.
		isUnusable := func(character rune) bool {
			return character == utf8.RuneError || ignoresCase && max(character, unicode.SimpleFold(character), unicode.SimpleFold(unicode.SimpleFold(character))) >= utf8.RuneSelf
		}
		text := []byte(string(expression.Rune))
		longest := slices.MaxFunc(append(bytes.FieldsFunc(text, isUnusable), nil), func(first, second []byte) int { return len(first) - len(second) })
		return newPrefilter(longest, ignoresCase), len(longest) == len(text) && len(text) <= maxPrefilterLiteralBytes
	case syntax.OpCapture, syntax.OpPlus:
		return findPrefilter(expression.Sub[0])
	case syntax.OpConcat:
		var best prefilter
		for _, operand := range expression.Sub {
			if candidate, _ := findPrefilter(operand); candidate.getMinLength() > best.getMinLength() {
				best = candidate
			}
		}
		return best, false
	case syntax.OpAlternate:
		var union prefilter
		isExact = true
		for _, operand := range expression.Sub {
			literals, isOperandExact := findPrefilter(operand)
			if union, isExact = append(union, literals...), isExact && isOperandExact; literals == nil || len(union) > maxPrefilterLiteralCount {
				return nil, false
			}
		}
		return union, isExact
	}
	return nil, false
}

func (p prefilter) getMinLength() (length int) {
	for index, l := range p {
		if index == 0 || len(l.text) < length {
			length = len(l.text)
		}
	}
	return length
}

// canMatch reports whether text has a literal of p.
func (p prefilter) canMatch(text []byte) bool {
	return slices.ContainsFunc(p, func(l literal) bool { return l.findIn(text, 0) >= 0 })
}

// forEachPosition visits the start of each occurrence of each literal in text.
func (p prefilter) forEachPosition(text []byte, visit func(position int)) {
	for _, l := range p {
		for position := l.findIn(text, 0); position >= 0; position = l.findIn(text, position+1) {
			visit(position)
		}
	}
}

func (l literal) equals(text []byte) bool {
	return bytes.Equal(l.text, text) || l.ignoresCase && bytes.EqualFold(l.text, text)
}

// findIn returns the first position of l in text from start on, or -1.
func (l literal) findIn(text []byte, start int) int {
	for ; ; start++ {
		if start = encoding.FindCandidate(text, l.text, start); start < 0 || l.equals(text[start:start+len(l.text)]) {
			return start
		}
	}
}
