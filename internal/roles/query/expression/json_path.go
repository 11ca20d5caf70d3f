package expression

import (
	"encoding/json"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/grafana/jsonparser"
)

// These functions accept the malformed JSON that Loki 3.5.8 was observed to accept.

func trimJSONSpace(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t' || text[0] == '\r' || text[0] == '\n') {
		text = text[1:]
	}
	return text
}

// measureJSONString returns the length of the string that starts text, or 0 if it does not close.
func measureJSONString(text string) int {
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '"':
			return index + 1
		case '\\':
			index++
		}
	}
	return 0
}

// measureJSONBlock is measureJSONString for an object or an array. It counts only the brackets of its own kind.
func measureJSONBlock(text string, closing byte) int {
	for index, depth := 0, 0; index < len(text); index++ {
		switch text[index] {
		case '"':
			length := measureJSONString(text[index:])
			if length == 0 {
				return 0
			}
			index += length - 1
		case text[0]:
			depth++
		case closing:
			if depth--; depth == 0 {
				return index + 1
			}
		}
	}
	return 0
}

// cutJSONValue splits text after its first value. It checks only that a string or a bracket
// closes, and that a number starts with a digit or a minus sign. value is empty otherwise.
func cutJSONValue(text string) (value, rest string) {
	if text = trimJSONSpace(text); text == "" {
		return "", ""
	}
	length := 0
	switch first := text[0]; first {
	case '"':
		length = measureJSONString(text)
	case '{':
		length = measureJSONBlock(text, '}')
	case '[':
		length = measureJSONBlock(text, ']')
	default:
		if length = strings.IndexAny(text, ",]} \t\r\n"); length < 0 {
			length = len(text)
		}
		if word := text[:length]; first != '-' && (first < '0' || first > '9') && word != "true" && word != "false" && word != "null" {
			length = 0
		}
	}
	if length == 0 {
		return "", ""
	}
	return text[:length], trimJSONSpace(text[length:])
}

// cutUnicodeEscape splits text after the escape \uXXXX that starts it.
func cutUnicodeEscape(text string) (_ rune, rest string, isValid bool) {
	const length = len(`\uXXXX`)
	if len(text) < length || !strings.HasPrefix(text, `\u`) {
		return 0, "", false
	}
	code, err := strconv.ParseUint(text[2:length], 16, 16)
	return rune(code), text[length:], err == nil
}

// unquoteJSON returns the content of a string that cutJSONValue has returned, unless it has an invalid escape or a lone surrogate.
func unquoteJSON(quoted string) (_ string, isValid bool) {
	var text []byte
	for rest := quoted[1 : len(quoted)-1]; ; {
		index := strings.IndexByte(rest, '\\')
		if index < 0 && text == nil {
			return rest, true
		} else if index < 0 {
			return string(append(text, rest...)), true
		}
		text, rest = append(text, rest[:index]...), rest[index:]
		if kind := strings.IndexByte(`"\/bfnrt`, rest[1]); kind >= 0 {
			text, rest = append(text, "\"\\/\b\f\n\r\t"[kind]), rest[2:]
			continue
		}
		var character, low rune
		if character, rest, isValid = cutUnicodeEscape(rest); isValid && utf16.IsSurrogate(character) {
			low, rest, isValid = cutUnicodeEscape(rest)
			character = utf16.DecodeRune(character, low)
			isValid = isValid && character != utf8.RuneError
		}
		if !isValid {
			return "", false
		}
		text = utf8.AppendRune(text, character)
	}
}

// formatJSONValue returns the label of a value of cutJSONValue. That of an invalid string is empty.
func formatJSONValue(value string) string {
	if value == "" || value == "null" {
		return ""
	} else if value[0] == '"' {
		value, _ = unquoteJSON(value)
	}
	return blankInvalidCharacters(value)
}

// maxMalformedScanBytes bounds the length of a malformed line times the number of its arrays, for a path with an
// index. jsonparser can read the rest of such a line for each array.
const maxMalformedScanBytes = 1 << 28

// followPath returns the value under the first of f.paths. It uses the version of jsonparser that Loki 3.5.8 has, which
// reads line only until it has found all of them. isMalformed is set if it has met a defect that it does not skip.
func (f *LineFunction) followPath(line string) (text string, isMalformed bool) {
	if line == "" || strings.IndexByte(`{["`, line[0]) < 0 {
		return "", false
	}
	data := []byte(line)
	if f.hasIndex && strings.Count(line, "[")*len(line) > maxMalformedScanBytes && !json.Valid(data) {
		return "", true
	}
	defer func() {
		// jsonparser indexes beyond the path for some malformed elements of an array.
		if recover() != nil {
			text, isMalformed = "", true
		}
	}()
	jsonparser.EachKey(data, func(pathIndex int, value []byte, kind jsonparser.ValueType, err error) {
		if isMalformed = isMalformed || err != nil; err != nil || pathIndex != 0 || kind == jsonparser.Null {
			return
		}
		if kind != jsonparser.Object {
			if value, err = jsonparser.Unescape(value, nil); err != nil {
				return
			}
		}
		text = blankInvalidCharacters(string(value))
	}, f.paths...)
	return text, isMalformed
}
