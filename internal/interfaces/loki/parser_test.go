package loki

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

var selectsApp = condition{label: "app", operator: expression.Equal, value: "a"}

var validQueries = map[string]parsedQuery{
	`{app="a"}`:                    {conditions: []condition{selectsApp}},
	"# comment\n({app=`a`} |= ``)": {conditions: []condition{selectsApp}},
	`{a!="\"", b=~"x|y", c!~""}`: {conditions: []condition{
		{label: "a", operator: expression.NotEqual, value: `"`}, {label: "b", operator: expression.Regex, value: "^(?s:x|y)$"}, {label: "c", operator: expression.NotRegex, value: "^(?s:)$"},
	}},
	`{app="a"} |= "x" != "a.b" or "c" |~ "(?i)d" or "e" !~ "f"`: {conditions: []condition{
		selectsApp, {operator: expression.Contains, value: "x"}, {operator: expression.NotRegex, value: `a\.b|c`}, {operator: expression.Regex, value: "(?:(?i)d)|(?:e)"}, {operator: expression.NotRegex, value: "(?:f)"},
	}},
	`{app="a"} | code >= 500, delay < -1.5 and json = "x" | __error__=""`: {conditions: []condition{
		selectsApp, {label: "code", operator: expression.GreaterOrEqual, value: "500", isNumber: true}, {label: "delay", operator: expression.Less, value: "-1.5", isNumber: true}, {label: "json", operator: expression.Equal, value: "x"}, {label: "__error__", operator: expression.Equal, value: ""},
	}},
	`rate({app="a"}[1h30m] |= "x")`: {kind: kindRange, isRate: true, window: 90 * time.Minute, conditions: []condition{selectsApp, {operator: expression.Contains, value: "x"}}},
	`sum by (level, detected_level) (count_over_time({app="a"} | drop __error__[1d]))`: {
		kind: kindSum, window: 24 * time.Hour, groupBy: []string{"level", "detected_level"}, stages: pipeline{{kind: stageDrop, label: "__error__"}}, conditions: []condition{selectsApp},
	},
	`sum(count_over_time(({app="a"})[5s])) by (x)`: {kind: kindSum, window: 5 * time.Second, groupBy: []string{"x"}, conditions: []condition{selectsApp}},
	`{} | app="a" OR app="a" and (app="a" app="a"), app="a" or app="a"`: {conditions: []condition{{alternatives: [][]condition{
		{selectsApp}, {selectsApp, selectsApp, selectsApp, {alternatives: [][]condition{{selectsApp}, {selectsApp}}}},
	}}}},
	`{} | logfmt != "x" | took > 1.5ms | json | label_format a=b, c="{{ contains \"d\" __line__ }}"`: {
		stages: pipeline{{kind: stageLogfmt}, {kind: stageJSON}, {stageRename, "a", "b"}, {stageContains, "c", "d"}},
		conditions: []condition{
			{operator: expression.NotContains, value: "x"},
			{label: "took", operator: expression.Greater, value: "0.0015", isNumber: true, isDuration: true, stages: pipeline{{kind: stageLogfmt}}},
		},
	},
	`vector(1)+vector(1)`: {kind: kindConstant, constant: 2},
}

// invalidQueries holds a part of the error of each query.
var invalidQueries = map[string]string{
	``:                                      "at byte 1: expected a stream selector",
	`{app=rider7}`:                          "at byte 6: expected a number or",
	`{app="rider7`:                          "at byte 6",
	`{app="\xff"}`:                          "at byte 6",
	`{app=~"rider7)|(b"}`:                   "invalid regular expression",
	`rider7({app="a"})`:                     "expected a stream selector",
	`{app="a"} | rider7`:                    "expected one of",
	`{app="a"} | json rider7="a"`:           "parameters of json and logfmt are not supported",
	`{app="a"} | logfmt --strict`:           "parameters of json and logfmt are not supported",
	`{app="a"} | line_format "{{.rider7}}"`: "the stage line_format is not supported",
	`{app="a"} | label_format a="{{.rider7}}"`:          "other templates are not supported",
	`{app="a"} | a="b" or`:                              "expected a label name",
	`{app="a"} | (a="b"`:                                "expected ')'",
	`{app="a"} | latency > 5KB`:                         "byte literals",
	`{app="a"} |= ip("10.0.0.1")`:                       "the function ip is not supported",
	`{app="a"} |> "<_>"`:                                "the operator |> is not supported",
	`topk(3, rate({app="a"}[1m]))`:                      "the function topk is not supported",
	`sum(bytes_rate({app="a"}[1m]))`:                    "the function bytes_rate is not supported",
	`sum without (a) (rate({app="a"}[1m]))`:             "the modifier without is not supported",
	`rate({app="a"}[1m] offset 1h)`:                     "the modifier offset is not supported",
	`rate({app="a"}[0s])`:                               "positive duration",
	`rate({app="a"}[1m]) * 60`:                          "the operator * is not supported",
	`sum(sum(rate({app="a"}[1m])))`:                     "sum of anything but",
	`sum({app="a"})`:                                    "sum of anything but",
	strings.Repeat("(", 1000) + `{app="a"})`:            "nested more than 64",
	`{a="a"} | ` + strings.Repeat("(", 1000):            "nested more than 64",
	`{a="a"}` + strings.Repeat("| json", 17):            "more than 16 parsers",
	`{a="a"}` + strings.Repeat("| label_format a=b", 5): "4 renamed",
}

func TestParseQuery(t *testing.T) {
	for source, expected := range validQueries {
		if actual, err := parseQuery(source); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("parseQuery(%q) = %+v, %v, expected %+v", source, actual, err, expected)
		}
	}
	for source, expected := range invalidQueries {
		if _, err := parseQuery(source); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "rider7") {
			t.Errorf("parseQuery(%q) fails with %v, expected %q and no value", source, err, expected)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	for source := range validQueries {
		f.Add(source)
	}
	for source := range invalidQueries {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		parsed, err := parseQuery(source)
		if err != nil {
			if !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "rider") {
				t.Fatalf("parseQuery(%q) fails with %v, expected status.InvalidArgument without a value", source, err)
			}
			return
		}
		if hasWindow := parsed.kind == kindRange || parsed.kind == kindSum; hasWindow != (parsed.window > 0) {
			t.Fatalf("parseQuery(%q) has kind %d and window %s", source, parsed.kind, parsed.window)
		}
		for _, c := range parsed.conditions {
			if filter := c.convertToFilter(); filter.Operator == "" && len(filter.Alternatives) < 2 {
				t.Fatalf("parseQuery(%q) has a condition without an operator", source)
			}
			// An unterminated \Q swallows the group around it, which the engine then refuses.
			if (c.operator == expression.Regex || c.operator == expression.NotRegex) && !strings.Contains(c.value, `\Q`) && len(c.value) < 100 {
				if _, err := regexp.Compile(c.value); err != nil {
					t.Fatalf("parseQuery(%q) has an invalid regular expression: %v", source, err)
				}
			}
		}
	})
}
