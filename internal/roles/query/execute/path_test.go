package execute

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// storeRequest stores the records of an OTLP JSON request in partition 0, and returns them.
func (c *testCluster) storeRequest(signal record.Signal, request []byte) []record.Row {
	body, err := otlp.ConvertJSON(signal, request)
	require.NoError(c.t, err)
	var batch record.Batch
	_, err = otlp.Parse(&batch, signal, body)
	require.NoError(c.t, err)
	c.getView().Matcher().FillSubjects(&batch)
	c.offsets[0]++
	for index := range batch.Rows {
		batch.Rows[index].Position = record.Position{Offset: c.offsets[0], Ordinal: uint32(index)}
	}
	c.storeRows(0, batch.Rows, 2)
	return batch.Rows
}

// collectLeaves adds the path and the text of each scalar in value to leaves.
func collectLeaves(leaves map[[2]string]bool, path string, value any) {
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for key, member := range value {
			collectLeaves(leaves, path+"."+key, member)
		}
	case []any:
		for _, element := range value {
			collectLeaves(leaves, path, element)
		}
	default:
		leaves[[2]string{path, fmt.Sprint(value)}] = true
	}
}

func TestEveryDisplayedValueCanBeFiltered(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for _, signal := range record.Signals {
			request, err := os.ReadFile("../../../../test/otel/testdata/" + signal.String() + ".json")
			require.NoError(c.t, err)
			expectedCounts := map[[2]string]uint64{}
			for _, row := range c.storeRequest(signal, request) {
				decoder := json.NewDecoder(bytes.NewReader(otlp.AppendFlatJSON(nil, &row)))
				decoder.UseNumber()
				var flat any
				require.NoError(c.t, decoder.Decode(&flat))
				leaves := map[[2]string]bool{}
				collectLeaves(leaves, "", flat)
				for leaf := range leaves {
					expectedCounts[leaf]++
				}
			}
			for leaf, expectedCount := range expectedCounts {
				result, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: signal, Filters: []expression.Filter{newFilter(leaf[0], expression.Equal, leaf[1])}}})
				if err != nil || result.Count != expectedCount {
					c.t.Errorf("%s with %q: result = %+v and error = %v, expected count %d", signal, leaf, result, err, expectedCount)
				}
			}
		}
	})
}

const nestedSpansJSON = `{"resourceSpans": [
	{"resource": {"attributes": [{"key": "zone", "value": {"stringValue": "a"}}]},
	 "scopeSpans": [{"scope": {"name": "rides", "attributes": [{"key": "team", "value": {"stringValue": "maps"}}]}, "spans": [
		{"name": "failed", "startTimeUnixNano": 1500000000, "status": {"code": 2, "message": "card declined"}, "events": [
			{"name": "retry", "attributes": [{"key": "zone", "value": {"stringValue": "b"}}]},
			{"name": "exception", "attributes": [{"key": "exception.message", "value": {"stringValue": "timeout"}}]}]},
		{"name": "plain", "startTimeUnixNano": 1000000000}]}]},
	{"scopeSpans": [{"spans": [
		{"name": "nested", "attributes": [
			{"key": "flags", "value": {"stringValue": "beta"}}, {"key": "status", "value": {"stringValue": "paid"}},
			{"key": "trip", "value": {"kvlistValue": {"values": [{"key": "city", "value": {"stringValue": "Bergen"}}]}}}]},
		{"name": "moved", "events": [{"attributes": [{"key": "zone", "value": {"stringValue": "b"}}]}]}]}]}]}`

func TestKeysReachNestedValues(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		rows := c.storeRequest(record.Traces, []byte(nestedSpansJSON))
		for _, row := range rows {
			c.rows = append(c.rows, storedRow{Row: row})
		}
		for filter, expectedNames := range map[*expression.Filter]string{
			new(newFilter("status_message", expression.Contains, "declined")):       "failed",
			new(newFilter("exception.message", expression.Equal, "timeout")):        "failed",
			new(newFilter("exception.message", expression.NotExists, "")):           "plain nested moved",
			new(newFilter("events.name", expression.Equal, "exception")):            "failed",
			new(newFilter("trip.city", expression.Equal, "Bergen")):                 "nested",
			new(newFilter("trip.city", expression.NotEqual, "Bergen")):              "failed plain moved",
			new(newFilter("scope.name", expression.Equal, "rides")):                 "failed plain",
			new(newFilter("team", expression.Equal, "maps")):                        "failed plain",
			new(newFilter("zone", expression.Equal, "b")):                           "moved",
			new(newFilter("events.attributes.zone", expression.Equal, "b")):         "failed moved",
			new(newFilter("flags", expression.Equal, "beta")):                       "nested",
			new(newFilter("attributes.status", expression.Equal, "paid")):           "nested",
			new(newFilter("time", expression.Greater, "1970-01-01T01:00:01+01:00")): "failed",
		} {
			expected := c.selectRows(record.Traces, func(row *storedRow) bool { return slices.Contains(strings.Fields(expectedNames), string(row.Name)) })
			c.checkQuery(query.Query{Signal: record.Traces, Filters: []expression.Filter{*filter}}, expected)
		}
		// The first count fills the cache of counts by resource, which must not serve the second.
		for _, test := range []struct {
			key      expression.Key
			expected map[string]uint64
		}{
			{expression.Key{Name: "team", Scope: expression.ScopeAttributes}, map[string]uint64{"": 4}},
			{expression.Key{Name: "team"}, map[string]uint64{"": 2, "maps": 2}},
			{expression.Key{Name: "exception.message"}, map[string]uint64{"": 3, "timeout": 1}},
		} {
			result, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}, GroupBy: []expression.Key{test.key}})
			require.NoError(c.t, err)
			actual := map[string]uint64{}
			for _, group := range result.Groups {
				actual[group.Values[0].Text] = group.Count
			}
			if !maps.Equal(actual, test.expected) {
				c.t.Errorf("groups by %+v = %v, expected %v", test.key, actual, test.expected)
			}
		}
	})
}

func TestOperandThatNoRecordCanHaveIsRefused(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for signal, filters := range map[record.Signal][]expression.Filter{
			record.Traces: {
				newFilter("status", expression.Equal, "secret"), newFilter("status", expression.NotEqual, "500"), newFilter("kind", expression.Equal, "secret"), newFilter(".kind", expression.Equal, "secret"),
				newFilter("trace_id", expression.Equal, "secret"), newFilter("span_id", expression.Equal, "abcd"), newFilter(".secret", expression.Exists, ""), newFilter("events.time", expression.Less, "secret"),
			},
			record.Logs: {
				newFilter("severity", expression.Equal, "secret"), newFilter("severity_number", expression.Equal, "secret"),
				{Key: expression.Key{Name: expression.DerivedLevel, Scope: expression.ScopeDerived}, Operator: expression.Equal, Value: "secret", CompareText: true},
			},
			record.Metrics: {newFilter(".type", expression.Equal, "secret"), newFilter("aggregation_temporality", expression.Equal, "secret")},
		} {
			for _, filter := range filters {
				if err := plan.Validate(query.Query{Signal: signal, Filters: []expression.Filter{filter}}, c.getView()); !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "secret") {
					c.t.Errorf("%+v on %s: error = %v, expected status.InvalidArgument without the value", filter, signal, err)
				}
			}
		}
	})
}

func TestNameOfALogWithoutAnEventNameReachesNestedValues(t *testing.T) {
	const name = `[{"key": "name", "value": {"stringValue": "checkout"}}]`
	const body = `"body": {"kvlistValue": {"values": ` + name + `}}`
	runCluster(t, 1, func(c *testCluster) {
		for _, row := range c.storeRequest(record.Logs, []byte(`{"resourceLogs": [{"scopeLogs": [
			{"logRecords": [{"timeUnixNano": "1", `+body+`}, {"timeUnixNano": "3", "eventName": "paid", `+body+`}, {"timeUnixNano": "4"}]},
			{"scope": {"attributes": `+name+`}, "logRecords": [{"timeUnixNano": "2"}]}]}]}`)) {
			c.rows = append(c.rows, storedRow{Row: row})
		}
		c.checkQuery(query.Query{Signal: record.Logs, Filters: []expression.Filter{newFilter("name", expression.Equal, "checkout")}}, c.selectRows(record.Logs, func(row *storedRow) bool { return row.Time <= 2 }))
		result, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Logs}, GroupBy: []expression.Key{{Name: "name"}}})
		require.NoError(c.t, err)
		actual := map[string]uint64{}
		for _, group := range result.Groups {
			actual[group.Values[0].Text] = group.Count
		}
		if expected := map[string]uint64{"": 1, "checkout": 2, "paid": 1}; !maps.Equal(actual, expected) {
			c.t.Errorf("groups by name = %v, expected %v", actual, expected)
		}
	})
}
