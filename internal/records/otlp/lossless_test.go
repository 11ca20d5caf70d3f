package otlp_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// checkNothingIsLost fails if data has an unknown field, or a string in any occurrence of a field that kept lacks.
func checkNothingIsLost(t *testing.T, message protoreflect.MessageDescriptor, data, kept []byte) {
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		field := message.Fields().ByNumber(number)
		if size < 0 || field == nil {
			t.Fatalf("a lossless request has the unknown or malformed field %d in %s", number, message.Name())
		}
		_, _, tagSize := protowire.ConsumeTag(data)
		switch payload, _ := protowire.ConsumeBytes(data[tagSize:size]); {
		case wireType != protowire.BytesType:
		case field.Message() != nil:
			checkNothingIsLost(t, field.Message(), payload, kept)
		case !bytes.Contains(kept, bytes.Trim(payload, "\x00")):
			t.Fatalf("the rows of a lossless request lack %s %q", field.FullName(), payload)
		}
		data = data[size:]
	}
}

func TestRequestsOfStockSendersAreLossless(t *testing.T) {
	for _, s := range slices.Concat(generateSamples(t, workload.Lean, 12), generateSamples(t, workload.Rich, 12)) {
		for _, body := range [][]byte{s.body, s.pdataBody} {
			if rows, result := parseRows(t, s.signal, body); !result.IsLossless || otlp.CountRecords(s.signal, body) != len(rows) {
				t.Fatalf("a request with %d %s has the result %+v and the count %d", len(rows), s.signal, result, otlp.CountRecords(s.signal, body))
			}
		}
	}
}

func TestContentOutsideRowsIsNotLossless(t *testing.T) {
	nest := func(number int, parts ...[]byte) []byte {
		return wire.AppendBytes(nil, number, slices.Concat(parts...))
	}
	text := []byte("r-1000050")
	span, scope, resource, unknown := nest(2, nest(5, text)), nest(1, nest(1, text)), nest(1, nest(1, nest(1, text))), nest(99, text)
	gauge := nest(5, nest(1))
	for name, c := range map[string]struct {
		signal record.Signal
		body   []byte
	}{
		"":                          {record.Traces, nest(1, resource, nest(2, scope, span))},
		"resource without records":  {record.Traces, slices.Concat(nest(1, nest(2, span)), nest(1, resource))},
		"scope without records":     {record.Traces, nest(1, nest(2, span), nest(2, scope))},
		"retired scopes":            {record.Traces, nest(1, nest(2, span), nest(1000, span))},
		"unknown field of request":  {record.Traces, slices.Concat(nest(1, nest(2, span)), unknown)},
		"unknown field of resource": {record.Traces, nest(1, nest(1, unknown), nest(2, span))},
		"unknown field of scope":    {record.Traces, nest(1, nest(2, span, unknown))},
		"unknown field of record":   {record.Traces, nest(1, nest(2, nest(2, unknown)))},
		"overridden name":           {record.Traces, nest(1, nest(2, nest(2, nest(5, text), nest(5))))},
		"overridden schema URL":     {record.Traces, nest(1, nest(2, span), nest(3, text), nest(3))},
		"rejected record":           {record.Traces, nest(1, nest(2, span, nest(2, nest(1, text))))},
		"metric without points":     {record.Metrics, nest(1, nest(2, nest(2, gauge), nest(2, nest(1, text), nest(5))))},
		"overridden metric name":    {record.Metrics, nest(1, nest(2, nest(2, nest(1, text), nest(1), gauge)))},
		"overridden metric data":    {record.Metrics, nest(1, nest(2, nest(2, nest(7, nest(1)), gauge)))},
		"unknown field of gauge":    {record.Metrics, nest(1, nest(2, nest(2, nest(5, nest(1), unknown))))},
	} {
		if rows, result := parseRows(t, c.signal, c.body); len(rows) != 1 || result.IsLossless != (name == "") {
			t.Errorf("%q: %d rows and %+v, expected 1 row, and IsLossless only without a defect", name, len(rows), result)
		}
	}
}
