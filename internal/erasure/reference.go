package erasure

import (
	"regexp"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
)

const (
	// redactedValue stands for a subject value in a stored reference.
	redactedValue = "[subject]"
	// minRedactedDigitCount is the length below which a number is taken for a case number.
	minRedactedDigitCount = 6
)

// redactReference returns the reference of request without the values of its
// subjects, which must not reach the ledger (I10). A value counts in either letter
// case, unless it is part of a longer word. Refusing the request would leave the
// subject unerased.
func redactReference(request *client.ErasureRequest) string {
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
	// validateRequest has refused control characters.
	return strings.ReplaceAll(reference, "\x00", redactedValue)
}
