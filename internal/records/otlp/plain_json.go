package otlp

import (
	"math"
	"strconv"
	"strings"

	"github.com/parquet-go/jsonlite"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// ConvertPlainJSON returns value as an AnyValue message; it is the inverse of
// AppendValueJSON. An integer beyond int64 becomes a string of its digits.
func ConvertPlainJSON(value *jsonlite.Value) []byte {
	var content []byte
	switch kind := value.Kind(); kind {
	case jsonlite.Null:
		return nil
	case jsonlite.True, jsonlite.False:
		return wire.AppendScalar(nil, int(record.BoolValue), wire.Varint, uint64(codec.EncodeBool(kind == jsonlite.True)))
	case jsonlite.Array:
		for element := range value.Array {
			content = wire.AppendBytes(content, 1, ConvertPlainJSON(element))
		}
		return wire.AppendBytes(nil, int(record.ArrayValue), content)
	case jsonlite.Object:
		for key, element := range value.Object {
			content = wire.AppendBytes(content, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, ConvertPlainJSON(element)))
		}
		return wire.AppendBytes(nil, int(record.MapValue), content)
	case jsonlite.Number:
		if integer, err := strconv.ParseInt(value.String(), 10, 64); err == nil {
			return wire.AppendScalar(nil, int(record.IntValue), wire.Varint, uint64(integer))
		}
		if double, err := strconv.ParseFloat(value.String(), 64); err == nil && strings.ContainsAny(value.String(), ".eE") {
			return wire.AppendScalar(nil, int(record.DoubleValue), wire.Fixed64, math.Float64bits(double))
		}
	}
	return wire.AppendBytes(nil, int(record.StringValue), value.String())
}
