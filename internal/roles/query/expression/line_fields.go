package expression

import (
	"fmt"
	"strings"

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
// of the path, and is valid during the call. It reports false if line is no object or is malformed.
func ForEachJSONField(line string, visit func(name []byte, value string) bool) bool {
	members, isObject := strings.CutPrefix(strings.TrimLeft(line, " \t\r\n"), "{")
	if !isObject {
		return false
	}
	// The iterator takes three times as long for a member, so it starts at the first that is not plain.
	for name, rest := make([]byte, 0, 64), members; ; {
		key, value, next, isPlain := cutPlainMember(rest)
		switch {
		case !isPlain && len(rest) == len(members):
			return iterateJSONFields(line, visit)
		case !isPlain:
			return iterateJSONFields("{"+rest, visit)
		case !visit(AppendFieldName(name, key), value) || next[0] == '}':
			return true
		}
		rest = next[1:]
	}
}

// cutPlainString splits text after its first string, if that has only printable ASCII and no escape.
func cutPlainString(text string) (content, rest string, isPlain bool) {
	if text != "" && text[0] == '"' {
		for index := 1; index < len(text) && text[index] >= ' ' && text[index] <= '~' && text[index] != '\\'; index++ {
			if text[index] == '"' {
				return text[1:index], text[index+1:], true
			}
		}
	}
	return "", text, false
}

// cutPlainMember splits text before the comma or brace after its first member, if the
// key is a plain string and the value is one too, or a positive integer.
func cutPlainMember(text string) (key, value, rest string, isPlain bool) {
	key, rest, isPlain = cutPlainString(strings.TrimPrefix(text, " "))
	rest, hasColon := strings.CutPrefix(rest, ":")
	if !isPlain || !hasColon {
		return "", "", "", false
	}
	if value, rest, isPlain = cutPlainString(strings.TrimPrefix(rest, " ")); !isPlain {
		size := 0
		for size < len(rest) && rest[size] >= '0' && rest[size] <= '9' {
			size++
		}
		value, rest, isPlain = rest[:size], rest[size:], size > 0 && rest[0] != '0'
	}
	return key, value, rest, isPlain && rest != "" && (rest[0] == ',' || rest[0] == '}')
}

// iterateJSONFields is ForEachJSONField for a line that starts an object.
func iterateJSONFields(line string, visit func(name []byte, value string) bool) bool {
	iterator, isDone, isValid := jsonlite.Iterate(line), false, true
	var visitObject func(prefix []byte)
	visitObject = func(prefix []byte) {
		for key, err := range iterator.Object {
			// The next token clears the error of the iterator.
			if isValid = isValid && err == nil && iterator.Err() == nil; !isValid {
				return
			}
			switch name := AppendFieldName(prefix, key); iterator.Kind() {
			case jsonlite.Array, jsonlite.Null:
			case jsonlite.Object:
				if iterator.Depth() <= maxLineDepth {
					visitObject(name)
				}
			default:
				value, err := iterator.Value()
				if isValid = err == nil; isValid {
					isDone = !visit(name, value.String())
				}
			}
			if isDone || !isValid {
				return
			}
		}
	}
	if iterator.Next() {
		visitObject(make([]byte, 0, 64))
	}
	return isValid && iterator.Err() == nil
}

// ForEachLogfmtField is ForEachJSONField for the pairs key=value and key="value" of line.
// It skips everything else, and always reports true.
func ForEachLogfmtField(line string, visit func(name []byte, value string) bool) bool {
	cutToken := func(text string) (token, rest string) {
		if end := strings.IndexFunc(text, func(character rune) bool { return character <= ' ' }); end >= 0 {
			return text[:end], text[end+1:]
		}
		return text, ""
	}
	for name := make([]byte, 0, 64); line != ""; {
		token, rest := cutToken(line)
		key, value, isPair := strings.Cut(token, "=")
		if isPair = isPair && key != "" && !strings.Contains(key, `"`); isPair && strings.HasPrefix(value, `"`) {
			value, rest, isPair = cutQuotedValue(line[len(key)+1:])
		} else if strings.ContainsAny(value, `="`) {
			isPair = false
		}
		if line = rest; isPair && !visit(AppendFieldName(name, key), value) {
			break
		}
	}
	return true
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
