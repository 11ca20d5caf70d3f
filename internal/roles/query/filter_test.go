package query

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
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
	withNumber := func(key string, operator Operator, value string) Filter {
		return Filter{Key: Key{Name: key}, Operator: operator, Value: value, IsNumber: true}
	}
	withLabel := func(label string, operator Operator, value string) Filter {
		return Filter{Key: Key{Name: label, IsLabel: true, AttributesOnly: true}, Operator: operator, Value: value, CompareText: true}
	}
	for _, test := range []struct {
		row                  *record.Row
		matching, mismatched []Filter
	}{
		{&span, []Filter{
			newFilter("name", Equal, "GET /rides"), newFilter("name", Contains, "rides"), newFilter("name", Regex, "^GET"), newFilter("region", Equal, "record"),
			newFilter("host.name", Equal, "h1"), newFilter("kind", Equal, "SERVER"), withNumber("kind", Equal, "2"), newFilter("status", NotEqual, "ok"),
			withNumber("duration_ms", Equal, "1.5"), newFilter("span_id", Equal, "AB00000000000000"), newFilter("parent_span_id", NotExists, ""),
			newFilter("code", Equal, "500"), withNumber("code", Equal, "5e2"), newFilter("code", Greater, "99"), newFilter("code", Regex, "^5"),
			withNumber("ratio", Less, "1"), newFilter("size", Greater, "9"), withNumber("padded", Equal, "7"), newFilter("cached", Equal, "true"),
			newFilter("tags", Equal, "a"), withNumber("tags", Equal, "7"), withNumber("large", Greater, "9007199254740992.0"),
			newFilter("absent", NotEqual, "x"), newFilter("absent", NotContains, ""), newFilter("region", Less, "s"),
			withLabel("host_name", Equal, "h1"), withLabel("absent", Equal, ""), withLabel("absent", Regex, "^$"), withLabel("name", Equal, "shadowed"),
		}, []Filter{
			newFilter("name", Equal, "shadowed"), newFilter("region", Equal, "resource"), newFilter("padded", Equal, "7"), newFilter("code", Less, "text"),
			newFilter("absent", Less, "1"), newFilter("absent", Contains, ""), newFilter("absent", Equal, ""), newFilter("tags", NotEqual, "a"),
			withNumber("large", Equal, "9007199254740992"), withNumber("long", Equal, "12345678901234567890124"), withNumber("nan", LessOrEqual, "1"),
			newFilter("trace_id", Exists, ""), newFilter("host_name", Exists, ""), withLabel("code", Equal, "5e2"), newFilter("region", Greater, "1"),
		}},
		{&log, []Filter{
			newFilter("severity", Equal, "WARN"), newFilter("severity", Greater, "info"), newFilter("body", Contains, "slow"),
			newFilter("name", Equal, "db"), withNumber("status", Equal, "404"),
		}, []Filter{newFilter("severity", GreaterOrEqual, "ERROR"), newFilter("body", NotRegex, "que")}},
	} {
		for index, filter := range slices.Concat(test.matching, test.mismatched) {
			program, err := compileTask(&task{Signal: test.row.Signal, Filters: []Filter{filter}}, nil)
			require.NoError(t, err)
			evaluator := program.newEvaluator()
			evaluator.beginPage()
			if expected := index < len(test.matching); evaluator.matchRow(test.row) != expected {
				t.Errorf("%+v on %s: expected %v", filter, test.row.Signal, expected)
			}
		}
	}
}

func FuzzDecodeResponse(f *testing.F) {
	f.Add(appendGroup(nil, []byte("12345678\x01\x01\x00\x00\x00a"), groupCounter{3, &Statistics{Count: 1, buckets: []uint64{1}}}))
	f.Add([]byte(Cursor{Time: 1}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var groups groupCounts
		if groups.addBinary(data) == nil {
			if decoded, err := decodeGroups(&groups, 1); err == nil && len(decoded) != len(groups.counters) {
				t.Fatalf("decoded %d of %d groups", len(decoded), len(groups.counters))
			}
		}
		if cursor, err := ParseCursor(string(data)); err == nil {
			if again, err := ParseCursor(cursor.String()); err != nil || *again != *cursor {
				t.Fatalf("cursor %+v does not survive encoding", cursor)
			}
		}
		if _, payload, err := readFrame(bytes.NewReader(data), nil); err == nil && len(payload) > len(data) {
			t.Fatalf("a frame of %d bytes came from %d", len(payload), len(data))
		}
	})
}

func FuzzCompileFilter(f *testing.F) {
	f.Add(uint8(0), "status", "eq", "error")
	f.Add(uint8(0), "trace_id", "ne", "4BF92F3577B34DA6A3CE929D0E0E4736")
	f.Add(uint8(0), "events.time", "lt", "2027-01-07T10:00:00Z")
	f.Add(uint8(1), "severity", "ge", "WARN")
	f.Add(uint8(1), "body", "regex", "a+")
	f.Add(uint8(2), ".type", "eq", "gauge")
	f.Fuzz(func(t *testing.T, signalIndex uint8, key, operator, value string) {
		signal := record.Signals[int(signalIndex)%len(record.Signals)]
		compiled, err := compileFilter(signal, Filter{Key: Key{Name: key}, Operator: Operator(operator), Value: value})
		if err == nil {
			if compiled.testText([]byte(value)); compiled.field != nil {
				compiled.testField(&record.Row{Signal: signal, Name: []byte(value)}, new([]byte))
			}
		} else if len(value) > 40 && !strings.Contains(value, " ") && strings.Contains(err.Error(), value) {
			t.Fatalf("the error %q repeats the value (I10)", err)
		}
	})
}
