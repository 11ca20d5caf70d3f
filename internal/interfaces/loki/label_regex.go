package loki

import (
	"regexp/syntax"
	"slices"
	"strings"
)

// anchorFilterRegex is anchorRegex for a label filter. As in Loki, a dot matches
// a line break only in a search for literals, such as .*timeout.*, and in .* and .+.
func anchorFilterRegex(regex string) string {
	if !strings.Contains(regex, ".") {
		return anchorRegex(regex)
	} else if parsed, err := syntax.Parse(regex, syntax.Perl); err == nil && isLiteralSearch(parsed) {
		return anchorRegex(regex)
	}
	return "^(?:" + regex + ")$"
}

func isWildcard(node *syntax.Regexp, repetition syntax.Op) bool {
	for node.Op == syntax.OpCapture {
		node = node.Sub[0]
	}
	return node.Op == repetition && node.Sub[0].Op == syntax.OpAnyCharNotNL
}

// isLiteralSearch reports whether each alternative of node is .*, .+ or a literal with an optional .* at each end.
func isLiteralSearch(node *syntax.Regexp) bool {
	switch node.Op {
	case syntax.OpCapture, syntax.OpAlternate:
		return !slices.ContainsFunc(node.Sub, func(sub *syntax.Regexp) bool { return !isLiteralSearch(sub) })
	case syntax.OpConcat:
		parts := node.Sub
		if isWildcard(parts[len(parts)-1], syntax.OpStar) {
			parts = parts[:len(parts)-1]
		}
		if isWildcard(parts[0], syntax.OpStar) {
			return len(parts) == 2 && parts[1].Op == syntax.OpLiteral
		}
		// The parser turns alternatives with a common prefix into that literal and their remainders.
		return parts[0].Op == syntax.OpLiteral && (len(parts) == 1 || len(parts) == 2 && !isWildcard(parts[1], syntax.OpPlus) && isLiteralSearch(parts[1]))
	default:
		return node.Op == syntax.OpLiteral || node.Op == syntax.OpEmptyMatch || isWildcard(node, syntax.OpStar) || isWildcard(node, syntax.OpPlus)
	}
}
