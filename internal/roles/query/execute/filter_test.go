package execute

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func encodeValue(value any) []byte {
	switch value := value.(type) {
	case string:
		return wire.AppendBytes(nil, int(record.StringValue), value)
	case bool:
		return wire.AppendScalar(nil, int(record.BoolValue), wire.Varint, map[bool]uint64{true: 1}[value])
	case int:
		return wire.AppendScalar(nil, int(record.IntValue), wire.Varint, uint64(value))
	case float64:
		return wire.AppendScalar(nil, int(record.DoubleValue), wire.Fixed64, math.Float64bits(value))
	case []any:
		var elements []byte
		for _, element := range value {
			elements = wire.AppendBytes(elements, 1, encodeValue(element))
		}
		return wire.AppendBytes(nil, int(record.ArrayValue), elements)
	}
	return nil
}

func TestFilterSemantics(t *testing.T) {
	span := record.Row{
		Signal: record.Traces, Time: 1, Duration: 1_500_000, Kind: 2, Status: 2, Name: []byte("GET /rides"), SpanID: [8]byte{0xab},
		Attributes: slices.Concat(
			encodeAttribute("name", "shadowed"), encodeAttribute("region", "record"), encodeAttribute("code", 500), encodeAttribute("ratio", 0.5),
			encodeAttribute("padded", "007"), encodeAttribute("size", "10"), encodeAttribute("cached", true), encodeAttribute("tags", []any{"a", 7}),
			encodeAttribute("large", 1<<53+1), encodeAttribute("long", "12345678901234567890123"), encodeAttribute("nan", math.NaN())),
		Resource: wire.AppendBytes(nil, 1, slices.Concat(encodeAttribute("region", "resource"), encodeAttribute("host.name", "h1"))),
	}
	log := record.Row{Signal: record.Logs, Kind: 13, Body: encodeValue("slow query"), Attributes: slices.Concat(encodeAttribute("name", "db"), encodeAttribute("status", 404))}
	withNumber := func(key string, operator expression.Operator, value string) expression.Filter {
		return expression.Filter{Key: expression.Key{Name: key}, Operator: operator, Value: value, IsNumber: true}
	}
	withLabel := func(label string, operator expression.Operator, value string) expression.Filter {
		return expression.Filter{Key: expression.Key{Name: label, IsLabel: true, Scope: expression.ScopeAttributes}, Operator: operator, Value: value, CompareText: true}
	}
	for _, test := range []struct {
		row                  *record.Row
		matching, mismatched []expression.Filter
	}{
		{&span, []expression.Filter{
			newFilter("name", expression.Equal, "GET /rides"), newFilter("name", expression.Contains, "rides"), newFilter("name", expression.Regex, "^GET"), newFilter("region", expression.Equal, "record"),
			newFilter("host.name", expression.Equal, "h1"), newFilter("kind", expression.Equal, "SERVER"), withNumber("kind", expression.Equal, "2"), newFilter("status", expression.NotEqual, "ok"),
			withNumber("duration_ms", expression.Equal, "1.5"), newFilter("span_id", expression.Equal, "AB00000000000000"), newFilter("parent_span_id", expression.NotExists, ""),
			newFilter("code", expression.Equal, "500"), withNumber("code", expression.Equal, "5e2"), newFilter("code", expression.Greater, "99"), newFilter("code", expression.Regex, "^5"),
			withNumber("ratio", expression.Less, "1"), newFilter("size", expression.Greater, "9"), withNumber("padded", expression.Equal, "7"), newFilter("cached", expression.Equal, "true"),
			newFilter("tags", expression.Equal, "a"), withNumber("tags", expression.Equal, "7"), withNumber("large", expression.Greater, "9007199254740992.0"),
			newFilter("absent", expression.NotEqual, "x"), newFilter("absent", expression.NotContains, ""), newFilter("region", expression.Less, "s"),
			withLabel("host_name", expression.Equal, "h1"), withLabel("absent", expression.Equal, ""), withLabel("absent", expression.Regex, "^$"), withLabel("name", expression.Equal, "shadowed"),
		}, []expression.Filter{
			newFilter("name", expression.Equal, "shadowed"), newFilter("region", expression.Equal, "resource"), newFilter("padded", expression.Equal, "7"), newFilter("code", expression.Less, "text"),
			newFilter("absent", expression.Less, "1"), newFilter("absent", expression.Contains, ""), newFilter("absent", expression.Equal, ""), newFilter("tags", expression.NotEqual, "a"),
			withNumber("large", expression.Equal, "9007199254740992"), withNumber("long", expression.Equal, "12345678901234567890124"), withNumber("nan", expression.LessOrEqual, "1"),
			newFilter("trace_id", expression.Exists, ""), newFilter("host_name", expression.Exists, ""), withLabel("code", expression.Equal, "5e2"), newFilter("region", expression.Greater, "1"),
		}},
		{&log, []expression.Filter{
			newFilter("severity", expression.Equal, "WARN"), newFilter("severity", expression.Greater, "info"), newFilter("body", expression.Contains, "slow"),
			newFilter("name", expression.Equal, "db"), withNumber("status", expression.Equal, "404"),
		}, []expression.Filter{newFilter("severity", expression.GreaterOrEqual, "ERROR"), newFilter("body", expression.NotRegex, "que")}},
	} {
		for index, filter := range slices.Concat(test.matching, test.mismatched) {
			program, err := plan.Compile(&plan.Task{Signal: test.row.Signal, Filters: []expression.Filter{filter}}, nil)
			require.NoError(t, err)
			evaluator := program.NewIndexEvaluator()
			evaluator.BeginPage()
			if expected := index < len(test.matching); evaluator.MatchRow(test.row) != expected {
				t.Errorf("%+v on %s: expected %v", filter, test.row.Signal, expected)
			}
		}
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add(expression.AppendGroup(nil, []byte("12345678\x01\x01\x00\x00\x00a"), expression.GroupCounter{Count: 3, Statistics: &expression.Statistics{Count: 1}}))
	f.Add([]byte(query.Cursor{Time: 1}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var groups expression.GroupCounts
		if groups.AddBinary(data) == nil {
			if decoded, err := expression.DecodeGroups(&groups, 1); err == nil && len(decoded) != len(groups.Counters) {
				t.Fatalf("decoded %d of %d groups", len(decoded), len(groups.Counters))
			}
		}
		if cursor, err := query.ParseCursor(string(data)); err == nil {
			if again, err := query.ParseCursor(cursor.String()); err != nil || *again != *cursor {
				t.Fatalf("cursor %+v does not survive encoding", cursor)
			}
		}
		if _, payload, err := readFrame(bytes.NewReader(data), nil); err == nil && len(payload) > len(data) {
			t.Fatalf("a frame of %d bytes came from %d", len(payload), len(data))
		}
	})
}
