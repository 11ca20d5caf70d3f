package erasurefile

import (
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/erasure"
)

// minUniqueValueBytes is the length from which a value does not equal the case number of another person by chance.
const minUniqueValueBytes = 8

// referenceValue is a value of a file in lower case. reference is that of its row, or empty for a value that counts in any reference.
type referenceValue struct{ reference, value string }

// redactReferences removes the values of other rows from the references of selected, which is a part of rows.
// A person can have several rows, and a request redacts only its own values.
func redactReferences(rows, selected []fileRow) {
	// A value counts only in a reference that has its first word, so most need no entry.
	isValue, isSelectedWord := map[referenceValue]bool{}, map[string]bool{"": true}
	for _, row := range selected {
		for word := range strings.FieldsFuncSeq(strings.ToLower(row.request.Reference), isWordSeparator) {
			isSelectedWord[word] = true
		}
	}
	for _, row := range rows {
		for _, item := range row.request.Subjects {
			entry := referenceValue{row.request.Reference, strings.ToLower(strings.TrimSpace(item.Value))}
			if end := strings.IndexFunc(entry.value+" ", isWordSeparator); !isSelectedWord[entry.value[:end]] || caseReference.MatchString(entry.value) {
				continue
			}
			if len(entry.value) >= minUniqueValueBytes && hasIdentifierForm(entry.value) {
				isValue[referenceValue{value: entry.value}] = true
			} else if entry.reference != "" {
				isValue[entry] = true
			}
		}
	}
	for index := range selected {
		request := &selected[index].request
		if len(request.Reference) > erasure.MaxReferenceBytes {
			continue // The request is refused.
		}
		withOthers := client.ErasureRequest{Reference: request.Reference, Subjects: slices.Clone(request.Subjects)}
		forEachWordRun(strings.ToLower(request.Reference), func(text string) {
			if isValue[referenceValue{value: text}] || isValue[referenceValue{request.Reference, text}] {
				withOthers.Subjects = append(withOthers.Subjects, client.Subject{Value: text})
			}
		})
		// The reference is part of the payload of an idempotency key, so it changes only if it must.
		if len(withOthers.Subjects) > len(request.Subjects) {
			if redacted := erasure.RedactReference(&withOthers); redacted != erasure.RedactReference(request) {
				request.Reference = redacted
			}
		}
	}
}

// isWordSeparator reports whether character is neither a digit nor an ASCII letter in lower case.
func isWordSeparator(character rune) bool {
	return (character < 'a' || character > 'z') && (character < '0' || character > '9')
}

// forEachWordRun visits each substring of text that has no ASCII letter or digit beside it. text is in lower case.
func forEachWordRun(text string, visit func(string)) {
	isInWord := func(offset int) bool {
		return offset >= 0 && offset < len(text) && !isWordSeparator(rune(text[offset]))
	}
	for start := range len(text) {
		for end := start + 1; end <= len(text) && !isInWord(start-1); end++ {
			if !isInWord(end) {
				visit(text[start:end])
			}
		}
	}
}
