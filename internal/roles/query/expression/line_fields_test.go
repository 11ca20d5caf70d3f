package expression

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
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
	f.Add(`{"a":"\ud83d\ude00","\ud83d\ude00":{"b\\":"}"},"\ud83d":1}`)
	f.Fuzz(func(t *testing.T, line string) {
		actual, decoder := formatLineFields(line)[0], json.NewDecoder(strings.NewReader(line))
		// As in Loki, a lone surrogate empties a value and is an error in a key.
		if start, _ := decoder.Token(); start != json.Delim('{') || !json.Valid([]byte(line)) || hasLoneSurrogate(line) {
			return
		}
		if !utf8.ValidString(line) {
			if strings.HasSuffix(actual, "error") {
				t.Fatalf("the JSON object %q is reported as malformed", line)
			}
		} else if expected := decodeFields(decoder, "", 1); actual != expected {
			t.Fatalf("the fields of %q are %q, expected those of encoding/json, %q", line, actual, expected)
		}
	})
}

var jsonEscape = regexp.MustCompile(`\\u(?i:d[89ab])..\\u(?i:d[c-f])..|(\\u(?i:d[89a-f]))|\\.`)

func hasLoneSurrogate(line string) bool {
	return slices.ContainsFunc(jsonEscape.FindAllStringSubmatch(line, -1), func(match []string) bool { return match[1] != "" })
}

// decodeFields is formatLineFields for the valid object whose opening brace decoder has just read.
func decodeFields(decoder *json.Decoder, prefix string, depth int) (formatted string) {
	for decoder.More() {
		key, _ := decoder.Token()
		name := string(AppendFieldName([]byte(prefix), key.(string)))
		var raw json.RawMessage
		_ = decoder.Decode(&raw)
		nested := json.NewDecoder(bytes.NewReader(raw))
		nested.UseNumber()
		switch value, _ := nested.Token(); value {
		case nil, json.Delim('['):
		case json.Delim('{'):
			if depth < maxLineDepth {
				formatted += decodeFields(nested, name, depth+1)
			}
		default:
			formatted += name + "=" + strings.ReplaceAll(fmt.Sprint(value), "\uFFFD", " ") + "|"
		}
	}
	return formatted
}

// One of these key lengths fills the buffer of the name, which each member then copied.
func TestMembersShareTheBufferOfALongKey(t *testing.T) {
	const memberCount = 200
	for keyLength := 50; keyLength < 140; keyLength++ {
		line := `{"` + strings.Repeat("k", keyLength) + `":{` + strings.Repeat(`"a":1,"b":{"c":1},`, memberCount) + `"d":1}}`
		if count := testing.AllocsPerRun(1, func() { ForEachJSONField(line, func([]byte, string) bool { return true }) }); count > 10 {
			t.Fatalf("a key of %d bytes causes %g allocations, expected at most 10", keyLength, count)
		}
	}
}
