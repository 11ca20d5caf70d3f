package prometheus

import (
	"errors"
	"regexp"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/torvik/tombline/internal/base/regexsize"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// A matcher parses its expression, prints each class as its ranges, and compiles that text.
	classCopyCount = 5
	// maxSetMatchCount is the most strings to which a matcher expands its expression.
	maxSetMatchCount = 256
)

// admitRegexes must precede the parser for texts, because that compiles each matcher.
func (a *admission) admitRegexes(texts ...string) error {
	sizeBytes, maxBytes := 0, a.large.scaleLimit(baseRegexBytes)
	for _, text := range texts {
		lexer := parser.Lex(text)
		var item, previous parser.Item
		for ; item.Typ != parser.EOF && item.Typ != parser.ERROR && sizeBytes <= maxBytes; previous = item {
			// Any other string can be the expression of label_replace.
			if lexer.NextItem(&item); item.Typ != parser.STRING || previous.Typ == parser.EQL || previous.Typ == parser.NEQ {
				continue
			}
			pattern, _ := strutil.Unquote(item.Val) // The parser reports an error.
			patternBytes, err := estimateRegexBytes(pattern)
			if err != nil {
				return err
			}
			sizeBytes += patternBytes
		}
	}
	isAdmitted, err := a.admitAmount(float64(sizeBytes), baseRegexBytes)
	if !isAdmitted {
		return status.Errorf(status.InvalidArgument, "the regular expressions of the request need more than %d bytes of memory", maxBytes)
	}
	return err
}

// estimateRegexBytes returns 0 for an invalid pattern, which the parser or the engine reports.
func estimateRegexBytes(pattern string) (int, error) {
	// A matcher compiles no list of literals, such as the values of a dashboard variable.
	if literals := strings.ReplaceAll(pattern, "|", ""); regexp.QuoteMeta(literals) == literals {
		return 0, nil
	}
	_, size, err := regexsize.Parse(pattern)
	if errors.Is(err, regexsize.ErrTooManyClasses) {
		return 0, status.Errorf(status.InvalidArgument, "%v", err)
	} else if err != nil {
		// label_replace compiles it within a group, which an unbalanced pattern can close.
		_, size, _ = regexsize.Parse(anchorPattern(pattern))
	}
	return classCopyCount*size.ClassBytes + size.ProgramBytes + size.OnePassBytes + maxSetMatchCount*size.PathLength, nil
}

func anchorPattern(pattern string) string { return "^(?s:" + pattern + ")$" }
