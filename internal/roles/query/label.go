package query

import (
	"unicode/utf8"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
)

// The names of the keys with Key.IsDerived.
const (
	// DerivedResource is the bytes of Row.Resource.
	DerivedResource = "resource"
	// DerivedLevel is GetLevel of a log record.
	DerivedLevel = "level"
	// DerivedSeverityText is GetSeverityText of a log record.
	DerivedSeverityText = "severity_text"
)

func findDerivedField(name string) *field {
	switch name {
	case DerivedResource:
		return &field{columns: segment.ColumnResource, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, row.Resource...) }}
	case DerivedLevel:
		return &field{columns: segment.ColumnKind, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, GetLevel(row)...) }}
	case DerivedSeverityText:
		return &field{columns: segment.ColumnRest, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, GetSeverityText(row)...) }}
	}
	return nil
}

var levelNames = []string{"unknown", "trace", "debug", "info", "warn", "error", "fatal"}

// GetLevel returns the lower-case name of the range of severity numbers that
// holds the log record row, or "unknown".
func GetLevel(row *record.Row) string {
	if row.Kind < 1 || row.Kind > 24 {
		return levelNames[0]
	}
	return levelNames[1+(row.Kind-1)/4]
}

// GetSeverityText returns the severity text of the log record row.
func GetSeverityText(row *record.Row) []byte { return wire.FindPayload(row.Rest, 3) }

// AppendLabelName appends the label form of key: each character other than an
// ASCII letter or digit becomes an underscore.
func AppendLabelName(dst, key []byte) []byte {
	for _, character := range key {
		if utf8.RuneStart(character) {
			dst = append(dst, toLabelCharacter(character))
		}
	}
	return dst
}

func toLabelCharacter(character byte) byte {
	if lower := character | 0x20; (lower >= 'a' && lower <= 'z') || (character >= '0' && character <= '9') {
		return character
	}
	return '_'
}

func hasLabelName(key []byte, label string) bool {
	remainder, hasPrefix := cutLabelPrefix(label, key)
	return hasPrefix && remainder == ""
}

// cutLabelPrefix is strings.CutPrefix with the label form of key as the prefix.
func cutLabelPrefix(label string, key []byte) (remainder string, hasPrefix bool) {
	for _, character := range key {
		if !utf8.RuneStart(character) {
			continue
		}
		if label == "" || toLabelCharacter(character) != label[0] {
			return "", false
		}
		label = label[1:]
	}
	return label, true
}
