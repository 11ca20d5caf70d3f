package compat

import (
	"net/url"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/status"
)

var nameSeparators = strings.NewReplacer("_", "", "-", "", "[]", "")

// checkSpelling refuses a parameter that is not in knownNames but resembles one of them. Other names pass, as they
// do in the original APIs: clients add cache keys and the parameters of other servers.
func checkSpelling(form url.Values, knownNames []string) error {
	for name := range form {
		if slices.Contains(knownNames, name) {
			continue
		}
		folded := foldParameterName(name)
		for _, known := range knownNames {
			if isWithinOneEdit(folded, foldParameterName(known)) {
				return status.Errorf(status.InvalidArgument, "a parameter is misspelled, expected %s", known)
			}
		}
	}
	return nil
}

func foldParameterName(name string) string { return nameSeparators.Replace(strings.ToLower(name)) }

// isWithinOneEdit reports whether at most one insertion, deletion, substitution or transposition of bytes turns first into second.
func isWithinOneEdit(first, second string) bool {
	for first != "" && second != "" && first[0] == second[0] {
		first, second = first[1:], second[1:]
	}
	for first != "" && second != "" && first[len(first)-1] == second[len(second)-1] {
		first, second = first[:len(first)-1], second[:len(second)-1]
	}
	return len(first) <= 1 && len(second) <= 1 || len(first) == 2 && second == first[1:]+first[:1]
}
