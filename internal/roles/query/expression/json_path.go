package expression

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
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

// findJSONKey returns what follows the colon of the first key in an outermost object of text that isSelected accepts. It skips
// arrays and all that is no key, and stops at a key that is malformed or, with isStray, follows too many closing brackets.
// With isNested, it reads only the object that starts text.
func findJSONKey(text string, isNested bool, isSelected func(key string) bool) (rest string, found, isStray bool) {
	if text = trimJSONSpace(text); isNested && !strings.HasPrefix(text, "{") {
		return "", false, false
	}
	for depth := 0; text != ""; {
		switch first := text[0]; first {
		case '"', '[':
			var value string
			if value, text = cutJSONValue(text); first == '"' && depth <= 1 && strings.HasPrefix(text, ":") {
				if depth < 1 {
					return "", false, true
				} else if key, isValid := unquoteJSON(value); !isValid || isSelected(key) {
					return text[1:], isValid, false
				}
			}
			continue
		case '{':
			depth++
		case '}', ']':
			if depth--; depth == 0 && isNested {
				return "", false, false
			}
		}
		text = text[1:]
	}
	return "", false, false
}

// findJSONElement returns text from the element with index of the array that starts it.
func findJSONElement(text string, index int) (rest string, found bool) {
	rest, found = strings.CutPrefix(trimJSONSpace(text), "[")
	for ; found && index > 0; index-- {
		_, rest = cutJSONValue(rest)
		rest, found = strings.CutPrefix(rest, ",")
	}
	return rest, found
}

// followPath reads line only up to the end of the value under f.path, so a later defect has no effect. isMalformed is
// set if that value is a member of an object and cutJSONValue refuses it, or if it is absent and line has a stray key.
func (f *LineFunction) followPath(line string) (text string, isMalformed bool) {
	if line == "" || strings.IndexByte(`{["`, line[0]) < 0 {
		return "", false
	}
	rest, found, isMember := line, true, false
	for index := 0; found && index < len(f.path); index++ {
		step := f.path[index]
		if isMember = step.index < 0; isMember {
			rest, found, isMalformed = findJSONKey(rest, index > 0, func(key string) bool { return key == step.key })
		} else {
			rest, found = findJSONElement(rest, step.index)
		}
	}
	if found {
		value, _ := cutJSONValue(rest)
		return formatJSONValue(value), value == "" && isMember
	} else if f.function == FunctionJSONPathError && (len(f.path) > 1 || !isMember) {
		_, _, isMalformed = findJSONKey(line, false, func(string) bool { return false })
	}
	return "", isMalformed
}
