package queryapi

import (
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

func convertBody(t *testing.T, body string) (query.Query, error) {
	var selection client.Selection
	decoder := json.NewDecoder(strings.NewReader(body))
	decoder.UseNumber()
	if err := decoder.Decode(&selection); err != nil {
		t.Fatal(err)
	}
	return ConvertSelection(selection)
}

func TestConvertSelection(t *testing.T) {
	key := expression.Key{Name: "k"}
	for body, expected := range map[string]query.Query{
		`{"signal":"logs","start":null,"end":null}`:                                      {Signal: record.Logs},
		`{"signal":"logs","start":"1970-01-01T01:00:01.5+01:00"}`:                        {Signal: record.Logs, StartTime: 1_500_000_000},
		`{"signal":"logs","start":"1900-01-01T00:00:00Z","end":"9999-01-01T00:00:00Z"}`:  {Signal: record.Logs, EndTime: math.MaxUint64},
		`{"signal":"logs","end":"1970-01-01T00:00:00Z"}`:                                 {Signal: record.Logs, StartTime: 1, EndTime: 1},
		`{"signal":"traces","filters":[{"key":"k","op":"eq","value":9007199254740993}]}`: {Signal: record.Traces, Filters: []expression.Filter{{Key: key, Operator: expression.Equal, Value: "9007199254740993", IsNumber: true}}},
		`{"signal":"traces","filters":[{"key":"k","op":"exists"}]}`:                      {Signal: record.Traces, Filters: []expression.Filter{{Key: key, Operator: expression.Exists}}},
		`{"signal":"traces","filters":[{"key":"k","op":"exists","value":false}]}`:        {Signal: record.Traces, Filters: []expression.Filter{{Key: key, Operator: expression.NotExists}}},
	} {
		if actual, err := convertBody(t, body); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: %+v and %v, expected %+v", body, actual, err, expected)
		}
	}
	for _, body := range []string{
		`{}`, `{"signal":"secret"}`, `{"signal":"logs","start":"2027-01-02T00:00:00Z","end":"2027-01-01T00:00:00Z"}`,
		`{"signal":"logs","filters":[{"key":"k","op":"eq"}]}`, `{"signal":"logs","filters":[{"key":"k","op":"eq","value":["secret"]}]}`,
	} {
		if _, err := convertBody(t, body); !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v, expected invalid_argument without the value", body, err)
		}
	}
}

func TestEncodeCount(t *testing.T) {
	text := expression.Value{Type: expression.TypeString, Text: `a"b`}
	result := &query.CountResult{Count: 3, Groups: []expression.Group{
		{Time: 1_500_000_000, Count: 2, Values: []expression.Value{text, {Type: expression.TypeJSON, Text: "[1]"}, text}},
		{Count: 1, Values: make([]expression.Value, 3)},
	}}
	const expected = `{"count":3,"groups":[{"keys":{"k\n":"a\"b","list":[1]},"time":"1970-01-01T00:00:01.5Z","count":2},` +
		`{"keys":{"k\n":null,"list":null},"time":"1970-01-01T00:00:00Z","count":1}],"partial":false}`
	if encoded, err := encodeCount(result, []string{"k\n", "list", "k\n"}, true); err != nil || string(encoded) != expected {
		t.Fatalf("encodeCount = %s, %v, expected %s", encoded, err, expected)
	}
}
