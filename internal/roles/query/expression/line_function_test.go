package expression

import (
	"slices"
	"strings"
	"testing"
)

func FuzzLineFunction(f *testing.F) {
	f.Add(`a[0]["b"]`, `{"a": [{"b": 1}]}`)
	f.Add(`a.b`, `{"a": {"b" 1,}}`)
	f.Add(`a`, `{"b": [NaN], "a": "c\'", "d": "tr`)
	f.Add("a\nb[0].c", `{"b": [{"c": 1}}}[], "a": 1}`)
	f.Add(`<a> - <_>`, "x - y")
	f.Add(`(?P<a>x)|y`, "y")
	f.Add(`::1/127`, "[::1]:80")
	f.Fuzz(func(t *testing.T, text, line string) {
		for _, function := range []Function{FunctionPattern, FunctionRegexp, FunctionJSONPath, FunctionJSONPathError, FunctionContainsIP, FunctionDecolorize} {
			compiled, err := CompileLineFunction(function, text)
			result := compiled.Compute(line, "a")
			capture := ""
			isCapture := err == nil && (function == FunctionPattern || function == FunctionRegexp)
			if index := slices.Index(compiled.Captures, "a"); isCapture && index >= 0 {
				capture = compiled.ListCaptures(line)[index]
			}
			if err != nil && result != "" || isCapture && (!strings.Contains(line, capture) || result != blankInvalidCharacters(capture)) {
				t.Fatalf("%s %q of %q = %q, %v, expected a part of the line, and nothing after an error", function, text, line, result, err)
			}
		}
	})
}
