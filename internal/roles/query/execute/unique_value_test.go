package execute

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// The value filters cover only some sources of a key, and must exclude no page that has the value in another.
func TestUniqueValueIsFoundInEverySource(t *testing.T) {
	encodePair := func(field int, key string, value []byte) []byte {
		return wire.AppendBytes(nil, field, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, value))
	}
	padding := encodeValue(strings.Repeat("-", 5000))
	setters := []func(row *record.Row, value []byte){
		func(row *record.Row, value []byte) { row.Attributes = encodePair(1, "a.b", value) },
		func(row *record.Row, value []byte) {
			row.Attributes = encodePair(1, "a", wire.AppendBytes(nil, int(record.MapValue), encodePair(1, "b", value)))
		},
		func(row *record.Row, value []byte) {
			row.Resource = wire.AppendBytes(nil, 1, encodePair(1, "a.b", value))
		},
		// A page stores a large resource or scope that few rows use.
		func(row *record.Row, value []byte) {
			row.Resource = wire.AppendBytes(nil, 1, append(encodePair(1, "a.b", value), encodePair(1, "large", padding)...))
		},
		func(row *record.Row, value []byte) { row.Scope = wire.AppendBytes(nil, 1, encodePair(3, "a.b", value)) },
		func(row *record.Row, value []byte) {
			row.Scope = wire.AppendBytes(nil, 1, append(encodePair(3, "a.b", value), encodePair(3, "large", padding)...))
		},
		func(row *record.Row, value []byte) { row.Rest = wire.AppendBytes(nil, 11, encodePair(3, "a.b", value)) },
	}
	values := map[string][]byte{
		"0a1b2c3d-4e": encodeValue("0a1b2c3d-4e"), "MDEyMzQ1Njc4": wire.AppendBytes(nil, int(record.BytesValue), "012345678"),
		"10000000": encodeValue(10_000_000), "-1000000": encodeValue(-1e6), "12345678": encodeValue("12345678"),
		// These are the exact and the shortest text of one double.
		"1152921504606846976": encodeValue(float64(1 << 60)), "1152921504606847000": encodeValue(float64(1 << 60)),
	}
	for text, value := range values {
		for _, setValue := range setters {
			runCluster(t, 1, func(c *testCluster) {
				c.offsets[0]++
				rows := make([]record.Row, 1500)
				for index := range rows {
					rows[index] = record.Row{
						Signal: record.Traces, Position: record.Position{Offset: c.offsets[0], Ordinal: uint32(index)}, Time: uint64(testEpoch.UnixNano()) + uint64(index),
						Attributes: encodeAttribute("other", fmt.Sprint("value-of-", index)),
					}
					if index == 700 {
						setValue(&rows[index], value)
					}
					c.rows = append(c.rows, storedRow{Row: rows[index]})
				}
				c.storeRows(0, rows, 2)
				for _, key := range []expression.Key{{Name: "a.b"}, {Name: "a.b", Scope: expression.ScopeTag}, {Name: "a_b", IsLabel: true, Scope: expression.ScopeLogLabel}} {
					filters := []expression.Filter{{Key: key, Operator: expression.Equal, Value: text, CompareText: key.Scope != ""}}
					c.checkAgainstWholeRows(query.CountRequest{Query: query.Query{Signal: record.Traces, Filters: filters}})
				}
			})
		}
	}
}
