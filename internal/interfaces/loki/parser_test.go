package loki

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

var selectsApp = condition{label: "app", operator: expression.Equal, value: "a"}

var validQueries = map[string]logQuery{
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
	`{} | app="a" OR app="a" and (app="a" app="a"), app="a" or app="a"`: {conditions: []condition{{alternatives: [][]condition{
		{selectsApp}, {selectsApp, selectsApp, selectsApp, {alternatives: [][]condition{{selectsApp}, {selectsApp}}}},
	}}}},
	`{} | logfmt != "x" | took > 1.5ms | size < 2KiB | json | label_format a=b, c="{{ contains \"d\" __line__ }}"`: {
		stages: pipeline{{kind: stageLogfmt}, {kind: stageJSON}, {kind: stageRename, label: "a", argument: "b"},
			{kind: stageFormatLabel, label: "c", terms: []term{new(parser).compileTerm(expression.FunctionContains, "d")}}},
		conditions: []condition{
			{operator: expression.NotContains, value: "x", stages: pipeline{{kind: stageLogfmt}}},
			{label: "took", operator: expression.Greater, value: "0.0015", isNumber: true, function: expression.FunctionSeconds, stages: pipeline{{kind: stageLogfmt}}},
			{label: "size", operator: expression.Less, value: "2048", isNumber: true, function: expression.FunctionBytes, stages: pipeline{{kind: stageLogfmt}}},
		},
	},
}

var validMetricQueries = map[string]parsedQuery{
	`rate({app="a"}[1h30m] |= "x")`: {operators: "range0", ranges: []*rangeAggregation{{
		function: "rate", window: 90 * time.Minute, logQuery: logQuery{matcherCount: 1, conditions: []condition{selectsApp, {operator: expression.Contains, value: "x"}}},
	}}},
	`sum by (level, detected_level) (count_over_time({app="a"} | drop __error__[1d]))`: {operators: "range0", ranges: []*rangeAggregation{{
		function: "count_over_time", window: 24 * time.Hour, isAggregated: true, grouping: &grouping{labels: []string{"level", "detected_level"}},
		logQuery: logQuery{matcherCount: 1, stages: pipeline{{kind: stageDrop, label: "__error__"}}, conditions: []condition{selectsApp}},
	}}},
	`sum(count_over_time(({app="a"})[5s])) by (x)`: {operators: "range0", ranges: []*rangeAggregation{{
		function: "count_over_time", window: 5 * time.Second, isAggregated: true, grouping: &grouping{labels: []string{"x"}}, logQuery: logQuery{matcherCount: 1, conditions: []condition{selectsApp}},
	}}},
	`vector(1)+vector(1)`: {operators: "vector(1) + vector(1)"},
	`1 + -2`:              {operators: "(1) + (-2)", isScalar: true},
}

// invalidQueries holds a part of the error of each query.
var invalidQueries = map[string]string{
	``:                                        "at byte 1: expected a stream selector",
	`{app=rider7}`:                            "at byte 6: expected a number or",
	`{app="rider7`:                            "at byte 6",
	`{app="\xff"}`:                            "at byte 6",
	`{app=~"rider7)|(b"}`:                     "invalid regular expression",
	`rider7({app="a"})`:                       "expected a stream selector",
	`{app="a"} | rider7`:                      "expected one of",
	`{app="a"} | json a="rider7 b"`:           "expected a JSON path",
	`{app="a"} | logfmt --strict`:             "--strict and --keep-empty are not supported",
	`{app="a"} | line_format "{{.rider7"`:     "invalid template",
	`{app="a"} | line_format "{{rider7 .a}}"`: "the action is not supported",
	`{app="a"} | line_format "{{if .rider7}}a{{end}}"`:          "if, range, with and variables are not supported",
	`{app="a"} | label_format a="{{.rider7 | ToUpper}}"`:        "the template function ToUpper is not supported",
	`{app="a"} | pattern "<rider7><b>"`:                         "two captures without a literal",
	`{app="a"} | pattern "<rider7> <rider7>"`:                   "is repeated",
	`{app="a"} | regexp "rider7"`:                               "named captures",
	`{app="a"} | drop a="rider7"`:                               "matchers in drop are not supported",
	`{app="a"} /* rider7 */`:                                    "a comment with /* is not supported",
	`{app="a"} | label_format a=b, a="rider7"`:                  "sets a label twice",
	`{app="a"} | label_format a=__error__`:                      "cannot set or rename __error__",
	`{app="a"} | json | __error_details__="rider7"`:             "__error_details__ is not supported",
	`{app="a"}` + strings.Repeat(`| a > 1 or __error__=""`, 20): "expand to more than 1200 terms",
	`{app="a"} | unpack`:                                        "the stage unpack is not supported",
	`{app="a"} | unwrap a`:                                      "the stage unwrap needs a function",
	`{app="a"} | a="b" or`:                                      "expected a label name",
	`{app="a"} | (a="b"`:                                        "expected ')'",
	`{app="a"} | latency > 5rider7`:                             "expected a finite number",
	`{app="a"} |= ip("rider7")`:                                 "expected an IP address",
	`{app="a"} |> "<rider7>"`:                                   "no named capture",
	`topk(0, rate({app="a"}[1m]))`:                              "expected a positive integer",
	`last_over_time({app="a"} | unwrap a [1m])`:                 "the function last_over_time is not supported",
	`label_replace(rate({app="a"}[1m]))`:                        "the function label_replace is not supported",
	`avg_over_time({app="a"}[1m])`:                              "avg_over_time needs the stage unwrap",
	`bytes_rate({app="a"} | unwrap a [1m])`:                     "takes no stage unwrap",
	`rate({app="a"}[1m]) by (a)`:                                "rate takes no grouping",
	`rate({app="a"}[1m]) offset 1h`:                             "must follow the range",
	`rate({app="a"}[0s])`:                                       "positive duration",
	`rate({app="a"}[1m]) or 1`:                                  "not allowed in binary scalar expression",
	`vector(1) / on (rider7) group_left (rider7) vector(1)`:     "must not occur in ON and GROUP clause",
	`sum(1)`:         "expected type instant vector",
	`sum({app="a"})`: "a log query is no operand",
	`{app="a"} > 1`:  "the operator > is not supported here",
	strings.Repeat(`rate({}[1m])+`, 17) + "1":                             "more than 16 range aggregations",
	strings.Repeat(`1+`, 65) + "1":                                        "more than 64 binary operators",
	`{}` + strings.Repeat(`| line_format "{{__line__}}{{__line__}}"`, 10): "expand to more than 1200 terms",
	strings.Repeat("(", 1000) + `{app="a"})`:                              "nested more than 64",
	`{a="a"} | ` + strings.Repeat("(", 1000):                              "nested more than 64",
	`{a="a"}` + strings.Repeat("| json", 17):                              "more than 16 parsers",
	`{a="a"}` + strings.Repeat("| label_format a=b", 5):                   "4 renamed",
}

// removeComparisons removes the stages that set the errors of numeric conditions, and the markers of renames, which TestPipelineErrors covers.
func removeComparisons(stages pipeline) pipeline {
	if stages = slices.DeleteFunc(slices.Clone(stages), func(s stage) bool { return s.kind == stageCompare }); len(stages) == 0 {
		return nil
	}
	for index := range stages {
		stages[index].emptyArgument = nil
	}
	return stages
}

func TestParseQuery(t *testing.T) {
	for source, expected := range validQueries {
		actual, err := parseQuery(source)
		actual.logs.stages = removeComparisons(actual.logs.stages)
		for index, c := range actual.logs.conditions {
			actual.logs.conditions[index].stages = removeComparisons(c.stages)
		}
		if actual.logs.matcherCount = 0; err != nil || !reflect.DeepEqual(actual, parsedQuery{logs: expected}) {
			t.Errorf("parseQuery(%q) = %+v, %v, expected %+v", source, actual, err, expected)
		}
	}
	for source, expected := range validMetricQueries {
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
	for _, test := range slices.Concat(metricModels, lineModels) {
		f.Add(test.source)
	}
	for source := range invalidQueries {
		f.Add(source)
	}
	for _, test := range pipelineCases {
		f.Add(test.source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		parsed, err := parseQuery(source)
		if err != nil {
			if !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "rider") {
				t.Fatalf("parseQuery(%q) fails with %v, expected status.InvalidArgument without a value", source, err)
			}
			return
		}
		conditions := parsed.logs.conditions
		for _, r := range parsed.ranges {
			if conditions = append(conditions, r.conditions...); r.window <= 0 {
				t.Fatalf("parseQuery(%q) has the window %s", source, r.window)
			}
		}
		for _, r := range parsed.ranges {
			request := query.CountRequest{Query: query.Query{Signal: record.Logs}, GroupBy: r.listGroupKeys(r.planSeries()), Measure: r.unwrapped}
			for _, c := range r.conditions {
				request.Filters = append(request.Filters, c.convertToFilter())
			}
			new(downgrade).rewriteRequest(&request.Query, listKeys(request))
			if err := version.CheckFields(request, expression.LogQLGate.GetVersion()-1); err != nil {
				t.Fatalf("the request of %q for the previous release fails with %v", source, err)
			}
		}
		if _, _, err := parsed.logs.stages.apply(new(record.Row), source, labelSet{}); err != nil {
			t.Fatalf("the stages of %q fail with %v", source, err)
		}
		for _, c := range conditions {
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
