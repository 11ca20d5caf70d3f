package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
)

func TestParseFilter(t *testing.T) {
	for text, expected := range map[string]client.Filter{
		"user.id=007": {Key: "user.id", Op: "eq", Value: "007"}, "url=/a?b=c": {Key: "url", Op: "eq", Value: "/a?b=c"}, "k=": {Key: "k", Op: "eq", Value: ""},
		"k!=v": {Key: "k", Op: "ne", Value: "v"}, "k<=1": {Key: "k", Op: "le", Value: "1"}, "k>1": {Key: "k", Op: "gt", Value: "1"},
		"k~a=b": {Key: "k", Op: "contains", Value: "a=b"}, "k!~a": {Key: "k", Op: "not_contains", Value: "a"},
		"k=~^a": {Key: "k", Op: "regex", Value: "^a"}, "k!=~a": {Key: "k", Op: "not_regex", Value: "a"},
		"user.id==r-1": {Key: "user.id", Op: "eq", Value: "r-1"}, "k!==v": {Key: "k", Op: "ne", Value: "v"}, "k<>v": {Key: "k", Op: "ne", Value: "v"},
		"k>= 500": {Key: "k", Op: "ge", Value: "500"}, "k!= 200": {Key: "k", Op: "ne", Value: "200"}, "k= v": {Key: "k", Op: "eq", Value: "v"},
		"k == v": {Key: "k", Op: "eq", Value: "v"}, "k~ v": {Key: "k", Op: "contains", Value: " v"}, "! k": {Key: "k", Op: "not_exists"},
		"k==>5": {Key: "k", Op: "eq", Value: ">5"}, "k=<none>": {Key: "k", Op: "eq", Value: "<none>"}, "k = =v": {Key: "k", Op: "eq", Value: "=v"},
		"k": {Key: "k", Op: "exists"}, "!k": {Key: "k", Op: "not_exists"},
	} {
		if actual, ok := parseFilter(text); !ok || actual != expected {
			t.Errorf("parseFilter(%q) = %+v, %v, expected %+v", text, actual, ok, expected)
		}
	}
	for _, text := range []string{"", "!", "=v", "k!v", "!k=v", " =v", "k=>5", "k =< 0.5", "k===v"} {
		if actual, ok := parseFilter(text); ok {
			t.Errorf("parseFilter(%q) = %+v, expected a refusal", text, actual)
		}
	}
}

func FuzzParseFilter(f *testing.F) {
	f.Add("=v")
	f.Fuzz(func(t *testing.T, text string) {
		if filter, ok := parseFilter(text); ok && filter.Key == "" {
			t.Errorf("parseFilter(%q) = %+v, expected a key", text, filter)
		}
		if filter, ok := parseFilter("k = " + text); !ok || filter != (client.Filter{Key: "k", Op: "eq", Value: strings.TrimLeft(text, " ")}) {
			t.Errorf("the filter with the value %q is %+v, expected an equality", text, filter)
		}
	})
}

func TestQueryCommand(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /api/v1/query", func(w http.ResponseWriter, r *http.Request) {
		var request client.QueryRequest
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
		}
		if request.Cursor == "" {
			fmt.Fprint(w, `{"records":[{"time":"2027-01-07T10:00:01Z","span_id":"b","parent_span_id":"a","name":"child\u001b","resource":{"service.name":"pay"}}],"next_cursor":"c1"}`)
		} else {
			fmt.Fprint(w, `{"records":[{"time":"2027-01-07T10:00:00Z","span_id":"a","name":"root","attributes":{"code":500}}],"next_cursor":null}`)
		}
	})
	mux.HandleFunc("POST /api/v1/count", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"count":1200,"groups":[{"keys":{"code":500},"time":null,"count":1200}]}`)
	})
	mux.HandleFunc("GET /api/v1/traces/t1", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"resourceSpans":[]}`) })
	server := httptest.NewServer(mux)
	defer server.Close()

	for _, test := range []struct {
		arguments string
		exitCode  int
		expected  []string
	}{
		{"user.id=r-1 --since 15m", 0, []string{"pay", "root", "code=500"}},
		{"--limit 1", 0, []string{"child", "--cursor c1"}},
		{"--all --json", 0, []string{"}\n{"}},
		{"--count", 0, []string{"1200\n"}},
		{"--count --group-by code", 0, []string{"500   1,200"}},
		{"--trace t1", 0, []string{"\nroot", "\n  child", "+1000.0ms"}},
		{"--trace t2", exitNotFound, nil},
		{"logs", exitUsage, []string{"--signal logs"}},
	} {
		var output bytes.Buffer
		exitCode := Run(context.Background(), NewRootCommand(), append([]string{"query", "--url", server.URL}, strings.Fields(test.arguments)...), &output, &output)
		for _, expected := range test.expected {
			if !strings.Contains(output.String(), expected) {
				t.Errorf("query %s lacks %q:\n%s", test.arguments, expected, &output)
			}
		}
		if exitCode != test.exitCode || strings.Contains(output.String(), "\x1b") {
			t.Errorf("query %s: exit code %d, expected %d and no control character:\n%s", test.arguments, exitCode, test.exitCode, &output)
		}
	}
}
