package expression

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/jsonlite"

	"github.com/torvik/tombline/internal/records/record"
)

// maxLineDepth bounds the nested objects whose members ForEachJSONField visits.
const maxLineDepth = 32

// AppendFieldName appends the label form of key to prefix, which may be empty.
func AppendFieldName(prefix []byte, key string) []byte {
	if key = strings.TrimSpace(key); key != "" && (len(prefix) > 0 || key[0] >= '0' && key[0] <= '9') {
		prefix = append(prefix, '_')
	}
	return record.AppendLabelName(prefix, []byte(key))
}

// ForEachJSONField calls visit for each string, number and Boolean of the JSON object line
// that is in no array, until it returns false or line is malformed. name is the label form
// of the path, and is valid during the call. It reports false if line is no object or is malformed,
// apart from the defects that cutJSONValue accepts and a comma after the last member.
func ForEachJSONField(line string, visit func(name []byte, value string) bool) bool {
	name := make([]byte, 0, 64)
	_, isValid := visitJSONObject(trimJSONSpace(line), &name, 1, visit)
	return isValid
}

// visitJSONObject implements ForEachJSONField for an object at depth. isDone is set if visit has returned false.
// name starts as the name of the object. All members share its buffer, or each could copy a long prefix to grow it.
func visitJSONObject(text string, name *[]byte, depth int, visit func(name []byte, value string) bool) (isDone, isValid bool) {
	rest, hasNext := strings.CutPrefix(text, "{")
	for prefixLength := len(*name); hasNext; {
		if rest = trimJSONSpace(rest); strings.HasPrefix(rest, "}") {
			return false, true
		}
		var quoted, value string
		if quoted, rest = cutJSONValue(rest); quoted == "" || quoted[0] != '"' {
			break
		}
		key, isKey := unquoteJSON(quoted)
		if rest, hasNext = strings.CutPrefix(rest, ":"); !isKey || !hasNext {
			break
		}
		*name = AppendFieldName((*name)[:prefixLength], key)
		switch value, rest = cutJSONValue(rest); {
		case value == "":
			return false, false
		case value[0] == '{' && depth < maxLineDepth:
			if isDone, isValid = visitJSONObject(value, name, depth+1, visit); isDone || !isValid {
				return isDone, isValid
			}
		case value[0] == '{' || value[0] == '[' || value == "null":
		case !visit(*name, formatJSONValue(value)):
			return true, true
		}
		if rest, hasNext = strings.CutPrefix(rest, ","); !hasNext {
			return false, strings.HasPrefix(rest, "}")
		}
	}
	return false, false
}

// blankInvalidCharacters replaces U+FFFD and each byte that is no UTF-8 by a space, as Loki does in a field.
func blankInvalidCharacters(text string) string {
	if utf8.ValidString(text) && !strings.Contains(text, "\uFFFD") {
		return text
	}
	return strings.Map(func(character rune) rune {
		if character == utf8.RuneError {
			return ' '
		}
		return character
	}, text)
}

// ForEachLogfmtField is ForEachJSONField for the pairs key=value and key="value" of line.
// It skips everything else, and always reports true.
func ForEachLogfmtField(line string, visit func(name []byte, value string) bool) bool {
	forEachLogfmtPair(line, false, func(name []byte, value string) bool { return visit(name, blankInvalidCharacters(value)) })
	return true
}

func forEachLogfmtPair(line string, visitsBareKeys bool, visit func(name []byte, value string) bool) {
	cutToken := func(text string) (token, rest string) {
		if end := strings.IndexFunc(text, func(character rune) bool { return character <= ' ' }); end >= 0 {
			return text[:end], text[end+1:]
		}
		return text, ""
	}
	for name := make([]byte, 0, 64); line != ""; {
		token, rest := cutToken(line)
		key, value, isPair := strings.Cut(token, "=")
		if isPair = (isPair || visitsBareKeys) && key != "" && !strings.Contains(key, `"`); isPair && strings.HasPrefix(value, `"`) {
			value, rest, isPair = cutQuotedValue(line[len(key)+1:])
		} else if strings.ContainsAny(value, `="`) {
			isPair = false
		}
		if line = rest; isPair && !visit(AppendFieldName(name, key), value) {
			break
		}
	}
}

// findLogfmtField implements FunctionLogfmt.
func findLogfmtField(line, field, member string) (result string) {
	label, isDisplaced := strings.CutPrefix(member, DisplacedField)
	label, isFromLabel := strings.TrimPrefix(label, ListedField), false
	forEachLogfmtPair(line, label != "", func(name []byte, value string) bool {
		if isLabel := label != "" && string(name) == label; isLabel || string(name) == field && (result == "" || isFromLabel) {
			result, isFromLabel = value, isLabel
		}
		return result == "" && !isFromLabel || label != "" && !isDisplaced
	})
	if blanked := blankInvalidCharacters(result); blanked == result || member == "" {
		return blanked
	}
	return ""
}

// cutQuotedValue splits text, which starts with a quote, after the closing one. Without a closing quote, rest is empty.
func cutQuotedValue(text string) (value, rest string, isValid bool) {
	quoted, rest := cutJSONValue(text)
	if quoted == "" {
		return "", "", false
	}
	value, isValid = unquoteText(quoted)
	return value, rest, isValid
}

// strictEscaper rewrites as JSON what unquoteText accepts beyond it.
var strictEscaper = func() *strings.Replacer {
	replacements := []string{`\\`, `\\`, `\'`, `'`}
	for character := range rune(' ') {
		replacements = append(replacements, string(character), fmt.Sprintf(`\u%04x`, character))
	}
	return strings.NewReplacer(replacements...)
}()

// unquoteText returns the content of a JSON string, which may also hold control characters and escaped apostrophes.
func unquoteText(quoted string) (text string, isValid bool) {
	if !strings.Contains(quoted, `\`) {
		return quoted[1 : len(quoted)-1], true
	}
	text, err := jsonlite.Unquote(quoted)
	if err != nil {
		text, err = jsonlite.Unquote(strictEscaper.Replace(quoted))
	}
	if err != nil {
		return "", false
	}
	return text, true
}
