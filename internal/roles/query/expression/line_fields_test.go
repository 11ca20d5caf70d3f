package expression

import (
	"encoding/json"
	"strings"
	"testing"
)

// lineFields has the fields of each line as JSON, or "error" after them, and then as logfmt.
var lineFields = map[string][2]string{
	`{"a.b": {"c": "d\n\u00e9", "": {"e": 1.50}}, "1x": true, "list": [{"f": 1}], "none": null, " g ": "h"}`: {"a_b_c=d\né|a_b_e=1.50|_1x=true|g=h|", ""},
	`{"a": "b", "c": {"d": "trunc`:            {"a=b|error", ""},
	`{"a": 10,"b":"c", "d":0.5,"e":"f"} text`: {"a=10|b=c|d=0.5|e=f|", ""},
	`["a"]`: {"error", ""},
	``:      {"error", ""},
	`at=info path=/ flag fwd="1 \"2\"" http.code=200 empty= =x url=/?a=b "q"=1 open="a last=1`: {"error", `at=info|path=/|fwd=1 "2"|http_code=200|empty=|`},
	"a=\"1\n2\" b=\"\\/\" c=\"\\q\" d=4":                                     {"error", "a=1\n2|b=/|d=4|"},
	strings.Repeat(`{"a":`, 100) + "1" + strings.Repeat("}", 99) + `,"b":2}`: {"b=2|", ""},
}

func formatLineFields(line string) (formatted [2]string) {
	for index, forEachField := range []func(string, func([]byte, string) bool) bool{ForEachJSONField, ForEachLogfmtField} {
		if !forEachField(line, func(name []byte, value string) bool {
			formatted[index] += string(name) + "=" + value + "|"
			return true
		}) {
			formatted[index] += "error"
		}
	}
	return formatted
}

func TestLineFields(t *testing.T) {
	for line, expected := range lineFields {
		if actual := formatLineFields(line); actual != expected {
			t.Errorf("the fields of %s are %q, expected %q", line, actual, expected)
		}
	}
}

func FuzzLineFields(f *testing.F) {
	for line := range lineFields {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		// As in Loki, a key with a lone surrogate is an error.
		var object map[string]any
		if formatted := formatLineFields(line); json.Unmarshal([]byte(line), &object) == nil && object != nil && strings.HasSuffix(formatted[0], "error") && !strings.Contains(strings.ToLower(line), `\ud`) {
			t.Fatalf("the JSON object %q is reported as malformed", line)
		}
	})
}
