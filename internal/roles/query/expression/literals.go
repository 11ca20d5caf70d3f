package expression

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxLiteralCount bounds the services that one filter looks up in each segment.
const maxLiteralCount = 32

// listMatchedTexts returns every text that the positive operator of c accepts, or nil if they are unknown or too many.
func (c *Condition) listMatchedTexts() []string {
	if c.operator == Equal && !c.operandIsNumber {
		return []string{string(c.text)}
	}
	if c.operator != Regex {
		return nil
	}
	parsed, err := syntax.Parse(string(c.text), syntax.Perl)
	if err != nil || parsed.Op != syntax.OpConcat || parsed.Sub[0].Op != syntax.OpBeginText || parsed.Sub[len(parsed.Sub)-1].Op != syntax.OpEndText {
		return nil
	}
	parsed.Sub = parsed.Sub[1 : len(parsed.Sub)-1]
	literals := listLiterals(parsed)
	// U+FFFD also matches each byte that is no UTF-8.
	if slices.ContainsFunc(literals, func(literal string) bool { return strings.ContainsRune(literal, utf8.RuneError) }) {
		return nil
	}
	slices.Sort(literals)
	return slices.Compact(literals)
}

// listLiterals returns the texts that expression matches as a whole, or nil if it cannot tell or they exceed maxLiteralCount.
func listLiterals(expression *syntax.Regexp) (literals []string) {
	switch expression.Op {
	case syntax.OpLiteral:
		if expression.Flags&syntax.FoldCase == 0 {
			return []string{string(expression.Rune)}
		}
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(expression.Rune, 2) {
			for character := bounds[0]; character <= bounds[1]; character++ {
				if literals = append(literals, string(character)); len(literals) > maxLiteralCount {
					return nil
				}
			}
		}
	case syntax.OpEmptyMatch, syntax.OpConcat, syntax.OpQuest:
		literals = []string{""}
	case syntax.OpAlternate, syntax.OpCapture:
	default:
		return nil
	}
	for _, operand := range expression.Sub {
		prefixes, suffixes := []string{""}, listLiterals(operand)
		if expression.Op == syntax.OpConcat {
			prefixes, literals = literals, nil
		}
		if suffixes == nil || len(literals)+len(prefixes)*len(suffixes) > maxLiteralCount {
			return nil
		}
		for _, prefix := range prefixes {
			for _, suffix := range suffixes {
				literals = append(literals, prefix+suffix)
			}
		}
	}
	return literals
}
