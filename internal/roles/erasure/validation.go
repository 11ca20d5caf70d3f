package erasure

import (
	"errors"
	"regexp"
	"strings"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
)

const (
	uuidExpression  = `[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}`
	emailExpression = `[^\s@<>(),;]+@[^\s@<>(),;]+`
)

// NumberForm is the form of a plain number.
const NumberForm = "0"

var (
	// decoratedAddressPattern matches an email address in a link or after a display name.
	decoratedAddressPattern = regexp.MustCompile(`(?i)mailto:|[<(]\s*` + emailExpression + `\s*[>)]`)
	uuidPattern             = regexp.MustCompile(`^` + uuidExpression + `$`)
	// keyFormPattern matches words that dots, underscores or capitals join.
	keyFormPattern = regexp.MustCompile(`^[a-z]+(?:[._A-Z][a-zA-Z]*)+$`)
	digitsPattern  = regexp.MustCompile(`\d+`)
)

// PreviewRequest returns the reference that File would store for request, or the error
// with which File would refuse it under the rules of matcher. isRestored is the result of Client.CheckPatternOverride.
func PreviewRequest(matcher *subject.Matcher, isRestored bool, request *client.ErasureRequest) (storedReference string, err error) {
	if err := validateRequest(matcher, isRestored, request); err != nil {
		return "", err
	}
	for index, item := range request.Subjects {
		if _, isKnown := matcher.ResolveKey(item.Key); !isKnown && !request.AllowNewKey {
			return "", newUnknownKeyError(matcher, index)
		}
	}
	return RedactReference(request), nil
}

// newUnknownKeyError does not repeat the key, because it may be a misplaced value.
func newUnknownKeyError(matcher *subject.Matcher, subjectIndex int) error {
	const maxListedKeyCount = 12
	var keys []string
	for _, rule := range matcher.Rules().Keys {
		if len(keys) < maxListedKeyCount {
			keys = append(keys, rule.Key)
		}
	}
	return status.Errorf(status.InvalidArgument,
		"subjects[%d].key is not a subject key, such as %s; allow_new_key, with the scope admin, makes it one permanently", subjectIndex, strings.Join(keys, ", "))
}

// validateRequest checks all but whether the keys are known. Its errors
// are status.InvalidArgument and repeat nothing of request.
func validateRequest(matcher *subject.Matcher, isRestored bool, request *client.ErasureRequest) error {
	if count := len(request.Subjects); count == 0 || count > MaxSubjectCount {
		return status.Errorf(status.InvalidArgument, "subjects has %d elements, expected 1 to %d", count, MaxSubjectCount)
	}
	for index, item := range request.Subjects {
		if item.Key == "" {
			return status.Errorf(status.InvalidArgument, "subjects[%d].key is empty", index)
		}
		value := strings.TrimSpace(item.Value)
		if value == "" {
			return status.Errorf(status.InvalidArgument, "subjects[%d].value is empty", index)
		}
		checkKey := subject.CheckNewKey
		_, isKnown := matcher.ResolveKey(item.Key)
		if isKnown || request.Literal {
			checkKey = subject.CheckKey
		}
		if err := checkKey(item.Key); err != nil {
			return status.Errorf(status.InvalidArgument, "subjects[%d].key %v", index, err)
		}
		// With AllowNewKey, a swapped pair would store the identifier in the rules.
		if !isKnown && !request.Literal && GetIdentifierForm(item.Key) != "" && keyFormPattern.MatchString(value) {
			return status.Errorf(status.InvalidArgument, "subjects[%d] has a new key with a digit and a value that looks like a key; if they are not swapped, set literal", index)
		}
		if _, isKey := matcher.ResolveKey(value); isKey && !request.Literal && GetIdentifierForm(value) == "" {
			return status.Errorf(status.InvalidArgument, "subjects[%d].value is the name of a subject key; if it is a real identifier, set literal", index)
		}
		// A lost erasure that had preceded the pattern is filed again.
		if !matcher.AcceptsValue(item.Key, value) && (!request.Literal || !isRestored) {
			return status.Errorf(status.InvalidArgument, "subjects[%d].value does not fit the value_pattern of its key; if it is a real identifier, "+
				"add a pattern for it to the rules; to repeat an erasure after a restore, set literal", index)
		}
		if err := CheckValue(value); err != nil && !request.Literal {
			return status.Errorf(status.InvalidArgument, "subjects[%d].value %v; if it is a real identifier, set literal", index, err)
		}
	}
	return checkReference(request)
}

// CheckValue returns an error, worded as a predicate, if the trimmed value stands for
// many people, or holds an identifier in a form that telemetry does not use.
func CheckValue(value string) error {
	switch {
	case subject.ClassifyValue([]byte(value), subject.SyntaxWhole) == subject.ClassNone:
		return errors.New("is a placeholder or a spreadsheet error, which the records of many people can hold")
	case decoratedAddressPattern.MatchString(value):
		return errors.New("has a display name, brackets or mailto:, expected the email address alone")
	case strings.ContainsAny(value, "\ufffd\ufeff\u200b"):
		return errors.New("has a replacement character, a byte order mark or a zero-width space: retype it, and send it in UTF-8")
	case isMisdecoded(value):
		return errors.New("is UTF-8 that was read in another encoding, as Ã¸ for ø: open its source as UTF-8, or retype it")
	case isIdentifierList(value):
		return errors.New("holds several identifiers, expected one")
	}
	return nil
}

// isIdentifierList reports whether two elements of value have the same form. Spaces
// do not separate plain numbers, because they group the digits of a telephone number.
func isIdentifierList(value string) bool {
	isSeen := map[string]bool{}
	for element := range strings.FieldsFuncSeq(value, func(character rune) bool { return unicode.IsSpace(character) || character == ',' || character == ';' }) {
		form := GetIdentifierForm(element)
		if isSeen[form] && (form != NumberForm || strings.ContainsAny(value, ",;\n")) {
			return true
		}
		isSeen[form] = form != ""
	}
	return false
}

// GetIdentifierForm returns what identifiers of the kind of text have in common, such
// as "r-0" for r-17 and r-204, or "" if text is no email address and has no digit.
func GetIdentifierForm(text string) string {
	switch {
	case strings.Contains(text, "@"):
		return "@"
	case uuidPattern.MatchString(text):
		return "uuid"
	case digitsPattern.MatchString(text):
		return digitsPattern.ReplaceAllString(text, NumberForm)
	}
	return ""
}
