package execute

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func getLineLevel(line string) string {
	return expression.GetLevel(&record.Row{Signal: record.Logs, Body: wire.AppendBytes(nil, 1, line)})
}

func TestLevelOfALine(t *testing.T) {
	for line, expected := range map[string]string{
		`msg="INFO cache is down" level=error`:          "error",
		`level=info msg="retry after ERROR"`:            "info",
		`t=1 LVL="Warning"`:                             "warn",
		`{"msg":"x","severity":"CRITICAL"}`:             "critical",
		`{"log":{"level":"err"}}`:                       "error",
		`{"alert":{"severity":"fatal"},"level":"info"}`: "info",
		`{"fields":{"level":"debug"}}`:                  "debug",
		`{"error":null,"msg":"done"}`:                   "unknown",
		`2027-01-07 10:00:00 ERROR c.t.Fares - no info`: "error",
		"ERROR:root:no fare":                            "error",
		"\x1b[31mERROR\x1b[0m no fare":                  "error",
		"an error page [warn] 7#7: slow":                "warn",
		"stack trace of a connection error":             "error",
		"panic: index out of range":                     "fatal",
		"GET /error 200 error=nil errors=0":             "unknown",
		"the fare is fine, see the notice":              "unknown",
		"":                                              "unknown",
	} {
		if actual := getLineLevel(line); actual != expected {
			t.Errorf("the level of %q is %s, expected %s", line, actual, expected)
		}
	}
}

func TestSourcesOfTheLevelInOrder(t *testing.T) {
	const levelAttribute = `[{"key": "level", "value": {"stringValue": %q}}]`
	for _, test := range []struct{ resourceLevel, members, expected string }{
		{"", `"severityNumber": 10, "severityText": "ERROR"`, "info"},
		{"", `"severityNumber": 21, "severityText": "CRITICAL"`, "critical"},
		{"", `"severityText": "ERROR2", "attributes": ` + fmt.Sprintf(levelAttribute, "info"), "error"},
		{"info", `"severityText": "30", "attributes": ` + fmt.Sprintf(levelAttribute, "Error"), "error"},
		{"warn", `"body": {"stringValue": "level=info"}`, "warn"},
		{"", `"body": {"kvlistValue": {"values": ` + fmt.Sprintf(levelAttribute, "error") + `}}`, "error"},
	} {
		request := fmt.Sprintf(`{"resourceLogs": [{"resource": {"attributes": `+levelAttribute+`}, "scopeLogs": [{"logRecords": [{%s}]}]}]}`, test.resourceLevel, test.members)
		body, err := otlp.ConvertJSON(record.Logs, []byte(request))
		require.NoError(t, err)
		var batch record.Batch
		_, err = otlp.Parse(&batch, record.Logs, body)
		require.NoError(t, err)
		if actual := expression.GetLevel(&batch.Rows[0]); actual != test.expected {
			t.Errorf("the level of %s is %s, expected %s", request, actual, test.expected)
		}
	}
}

func FuzzLevelOfALine(f *testing.F) {
	f.Add(`{"log":{"level":"err"}} 31m [warn] lvl="info"`)
	f.Fuzz(func(t *testing.T, line string) {
		if level := getLineLevel(line); !slices.Contains(expression.LevelNames, level) {
			t.Errorf("the level is %q, expected one of %q", level, expression.LevelNames)
		}
	})
}

func TestLevelOfAnAttributeIsFoundBesideAnotherKey(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.offsets[0]++
		row := record.Row{Signal: record.Logs, Position: record.Position{Offset: 1}, Attributes: append(encodeAttribute("level", "warn"), encodeAttribute("city", "oslo")...)}
		c.storeRows(0, []record.Row{row}, 2)
		level := expression.Filter{Key: expression.Key{Name: expression.DerivedLevel, Scope: expression.ScopeDerived}, Operator: expression.Equal, Value: "warn"}
		city := expression.Filter{Key: expression.Key{Name: "city", Scope: expression.ScopeLogLabel}, Operator: expression.Equal, Value: "oslo"}
		c.checkQuery(query.Query{Signal: record.Logs, Filters: []expression.Filter{level, city}}, []storedRow{{Row: row}})
	})
}
