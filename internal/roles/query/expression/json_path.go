package expression

import (
	"encoding/json"
	"strings"

	"github.com/parquet-go/jsonlite"
)

func trimJSONSpace(text string) string {
	for text != "" && text[0] <= ' ' {
		text = text[1:]
	}
	return text
}

// cutJSONValue splits text after its first value, of which it checks only that the quotes and brackets close.
// value is empty if they do not.
func cutJSONValue(text string) (value, rest string) {
	text = trimJSONSpace(text)
	if text != "" && text[0] != '"' && text[0] != '{' && text[0] != '[' {
		end := strings.IndexAny(text, ",]} \t\r\n")
		if end < 0 {
			end = len(text)
		}
		return text[:end], trimJSONSpace(text[end:])
	}
	depth, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case isInString:
		case character == '{' || character == '[':
			depth++
		case character == '}' || character == ']':
			depth--
		}
		if depth == 0 && !isInString {
			return text[:index+1], trimJSONSpace(text[index+1:])
		}
	}
	return "", ""
}

// findJSONChild returns text from the start of the value that step selects in its first value, or an empty string.
func findJSONChild(text string, step jsonStep) string {
	isObject, opening := step.index < 0, "["
	if isObject {
		opening = "{"
	}
	rest, hasNext := strings.CutPrefix(trimJSONSpace(text), opening)
	for index := 0; hasNext; index++ {
		isSelected := index == step.index
		if isObject {
			var quoted string
			quoted, rest = cutJSONValue(rest)
			key, err := jsonlite.Unquote(quoted)
			if rest, hasNext = strings.CutPrefix(rest, ":"); !hasNext {
				break
			}
			isSelected = err == nil && key == step.key
		}
		if isSelected {
			return rest
		}
		_, rest = cutJSONValue(rest)
		rest, hasNext = strings.CutPrefix(rest, ",")
	}
	return ""
}

// followPath reads line only up to the end of the value under f.path, so a later defect has no effect.
func (f *LineFunction) followPath(line string) string {
	for _, step := range f.path {
		line = findJSONChild(line, step)
	}
	switch value, _ := cutJSONValue(line); {
	case value == "" || value == "null":
	case value[0] == '"':
		text, _ := unquoteText(value)
		return text
	case value[0] == '{' || value[0] == '[' || json.Valid([]byte(value)):
		return value
	}
	return ""
}
