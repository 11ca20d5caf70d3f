package loki

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/roles/query/expression"
)

// As in Loki, |> takes the first occurrence of each literal after the previous one, wherever the first literal is.
// No wildcard may be empty, and a last literal must end the line. A regular expression tests that the
// literals occur in order, and the parser pattern, which every release has, where they first do.

func joinQuotedLiterals(literals []string, separator string) string {
	var quoted []string
	for _, literal := range literals {
		quoted = append(quoted, regexp.QuoteMeta(literal))
	}
	return strings.Join(quoted, separator)
}

// parsePatternFilter returns the condition of one pattern of |>, or with isNegated of !>.
func (p *parser) parsePatternFilter(stages pipeline, isNegated bool) condition {
	pattern := p.compileTerm(expression.FunctionPattern, p.current.text).compiled
	if strings.Join(pattern.Captures, "") != "" {
		p.fail("a pattern filter takes no named capture: write <_>")
	} else if count := len(pattern.Captures); count > maxFieldCount || count*stages.countKeyNodes().line > maxKeyNodeCount {
		p.fail("a pattern filter has more than " + strconv.Itoa(maxFieldCount) + " wildcards, or expands to more than " + strconv.Itoa(maxKeyNodeCount) + " terms")
	}
	if p.expectKind(tokenString, "a string"); p.err != nil {
		return condition{}
	}
	regex, text, last := joinQuotedLiterals(pattern.Literals, ".+"), pattern.Literals[0], pattern.Literals[len(pattern.Captures)]
	if text != "" {
		regex, text = ".*"+regex, "<_>"+text
	}
	var gaps []string
	for index, literal := range pattern.Literals[1:] {
		if literal != "" {
			gaps = append(gaps, "gap"+strconv.Itoa(index))
			text += "<" + gaps[index] + ">" + literal
		}
	}
	parts := []condition{{operator: pickOperator(isNegated, expression.Regex, expression.NotRegex), value: anchorRegex(regex), stages: stages}}
	capture := p.compileTerm(expression.FunctionPattern, text+"<rest>")
	addPart := func(arePresent bool, members ...string) {
		part := condition{operator: pickOperator(arePresent != isNegated, expression.Equal, expression.NotEqual), stages: stages}
		for _, capture.member = range members {
			part.terms = append(part.terms, capture)
		}
		parts = append(parts, part)
	}
	if len(gaps) > 0 {
		addPart(true, gaps...)
	}
	if last != "" {
		addPart(false, "rest")
	}
	if len(parts) == 1 {
		return parts[0]
	} else if isNegated {
		return condition{alternatives: slices.Collect(slices.Chunk(parts, 1))}
	}
	return condition{alternatives: [][]condition{parts}}
}
