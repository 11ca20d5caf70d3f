package erasure

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// redactedValue stands for a subject value in a stored reference.
	redactedValue = "[subject]"
	// minRedactedDigitCount is the length below which a number is taken for a case number.
	minRedactedDigitCount = 6
)

// ErrIdentifierInReference refuses a reference that seems to name a person.
var ErrIdentifierInReference = status.Errorf(status.InvalidArgument,
	"reference looks like an identifier of a person, which would stay unerased and in clear text: file it as a subject, and use a case number such as CASE-1042")

// identifierInReferencePattern matches the identifiers that differ in form from a case number.
var identifierInReferencePattern = regexp.MustCompile(strings.Join([]string{
	emailExpression,
	`(?:^|[\s(<\[{"',;=])` + uuidExpression, // A prefix, as in CASE-UUID, makes it a case number.
	`(?:^|\s)\+\d(?:[ ()-]*\d){7}`,          // A telephone number.
	`(?:^|[\s(<\[{"',;:=])(?:[rud]-\d|(?i:(?:usr|user|rider|driver|device|sess|session|cus|cust|customer)[-_][[:alnum:]]*\d))`,
	`(?i)(?:user|rider|driver|device|session|customer)[ ._-]?(?:id|name|hash)"? ?[=:] ?"?[^\s"\[]`,
}, "|"))

func checkReference(request *client.ErasureRequest) error {
	if len(request.Reference) > MaxReferenceBytes || strings.ContainsFunc(request.Reference, unicode.IsControl) {
		return status.Errorf(status.InvalidArgument, "reference must have at most %d bytes and no control character", MaxReferenceBytes)
	}
	if identifierInReferencePattern.MatchString(RedactReference(request)) {
		return ErrIdentifierInReference
	}
	return nil
}

// RedactReference returns the reference of request without the values of its
// subjects, which must not reach the ledger (I10). A value counts in either letter
// case, unless it is part of a longer word. Refusing the request would leave the
// subject unerased.
func RedactReference(request *client.ErasureRequest) string {
	reference, lowerReference := request.Reference, strings.ToLower(request.Reference)
	var values []string
	for _, item := range request.Subjects {
		value := strings.TrimSpace(item.Value)
		isShortNumber := len(value) < minRedactedDigitCount && strings.Trim(value, "0123456789") == ""
		if !isShortNumber && strings.Contains(lowerReference, strings.ToLower(value)) {
			values = append(values, value)
		}
	}
	// The longest goes first, because one value can contain another.
	slices.SortFunc(values, func(a, b string) int { return len(b) - len(a) })
	for _, value := range values {
		pattern, err := regexp.Compile(`(?i)(^|[^[:alnum:]])` + regexp.QuoteMeta(value) + `($|[^[:alnum:]])`)
		if err != nil {
			return redactedValue // value is not UTF-8.
		}
		// Adjacent occurrences share a separator, so one pass replaces every other one.
		for range 2 {
			reference = pattern.ReplaceAllString(reference, "${1}\x00${2}")
		}
	}
	// checkReference has refused control characters.
	return strings.ReplaceAll(reference, "\x00", redactedValue)
}
