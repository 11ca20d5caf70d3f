package loki

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type pipelineCase struct {
	// lines are separated by a semicolon, as are the elements of expected.
	source, lines string
	// expected has each line with its parsed labels, or each series with its value, or "error" and a part of the message.
	expected string
	// isProbed is set if a replica of release 0.4.0 can evaluate a line differently.
	isProbed bool
}

var pipelineCases = []pipelineCase{
	// Conversions.
	{`{} | logfmt n | n > 4`, `n=6;n=2;n=x;m=1`, `n=6 {n=6};n=x {__error__=LabelFilterErr n=x};m=1 {__error__=LabelFilterErr}`, true},
	{`{} | logfmt | n != 4`, `n=6;n=4;m=1;n=`, `n=6 {n=6}`, false},
	{`{} | json | a_n > 4`, `{"a":{"n":""}};{"a":{"n":null}};{}`, `{"a":{"n":""}} {__error__=LabelFilterErr}`, true},
	{`{} | json | n > 4`, `{"m":"","n":5};{"m":""}`, `{"m":"","n":5} {n=5}`, false},
	{`{} | json n | label_format m=n | m > 1s`, `{};text`, `{} {__error__=LabelFilterErr}`, true},
	{`{} | json n | drop n | n > 4`, `{}`, ``, false},
	{`{} | label_format n="{{.m}}" | n > 4`, `text`, `text {__error__=LabelFilterErr}`, true},
	{`sum(sum_over_time({} | json n | unwrap n | __error__!="x" [1m]))`, `{"n":2};{}`, `{} 2`, false},
	{`{} | logfmt n | n > 4, __error__=""`, `n=6;n=x`, `n=6 {n=6}`, true},
	{`{} | logfmt n | (n > 4 and __error__="") or n="y"`, `n=6;n=x`, `n=6 {n=6}`, true},
	{`{} | logfmt n | n="x" or n > 4`, `n=x;n=y`, `n=x {n=x};n=y {__error__=LabelFilterErr n=y}`, true},
	{`{} | logfmt n | n > 4`, `n=+Inf;n=NaN;n=-Inf`, `n=+Inf {n=+Inf}`, true},
	{`{} | logfmt n | n > 100µs`, `n=1ms;n=1us;n=5`, `n=1ms {n=1ms};n=5 {__error__=LabelFilterErr n=5}`, true},
	{`{} | logfmt n | n > 1e-3 | n < .4`, `n=0.1;n=0.5;n=1e-4`, `n=0.1 {n=0.1}`, false},
	{`{} | json n | n > 4 | line_format "{{.__error__}}"`, `{"n":"x"}`, `LabelFilterErr {__error__=LabelFilterErr n=x}`, true},
	// Parsers and formats.
	{`{} | json x="[0].a" | x="1"`, `[{"a":1}];[{"a":2}]`, `[{"a":1}] {x=1}`, false},
	{`{} | json x="a.b", y="c" | x!=""`, `{"a":{"b":[1, 2]},"c":"tr`, `{"a":{"b":[1, 2]},"c":"tr {__error__=JSONParserErr x=[1, 2]}`, false},
	{`{} | json a | a=""`, `text;{"a":null};{"a":tr`, `text {__error__=JSONParserErr};{"a":null} {};{"a":tr {__error__=JSONParserErr}`, true},
	{`{} | json a | a="1"`, `{"a":1};{"b":{"c":"}"}}`, `{"a":1} {a=1}`, true},
	{`{} | json a | a="1"`, `{"a":1};{"b":{"c":2},"d":[{}]};[INFO] text`, `{"a":1} {a=1}`, false},
	{`{} | logfmt a | a="b'c"`, `a="b\'c"`, `a="b\'c" {a=b'c}`, true},
	{`{} | logfmt a | a!=""`, "a=\"b\\\"c\"\n", "a=\"b\\\"c\"\n {a=b\"c}", false},
	{`{} | logfmt | label_format a="{{.b}}", c=b, d="{{.a}}{{.b}}" | d="12"`, `a=1 b=2`, `a=1 b=2 {a=2 c=2 d=12}`, false},
	{`{} | decolorize |= "ab"`, "a\x1b[?25l\x1b[2J\x1b]0\a\x1b7b", `ab {}`, true},
	{`{} | decolorize |= "ab"`, "a\x1b[0mb", `ab {}`, false},
	{`{} |> "a<_>b"`, `ab;a b`, `a b {}`, false},
	{`{} |= ip("2001:db8::/32")`, `client:2001:db8::1;added:2001:db8::1;[2001:db8::2]:80;1:2001:db8::3`, `client:2001:db8::1 {};[2001:db8::2]:80 {}`, true},
	{`{} | json | a != ip("10.0.0.0/8")`, `{"a":"10.0.0.1:80"};{"a":"11.0.0.1"};{};text`, `{"a":"11.0.0.1"} {a=11.0.0.1};text {__error__=JSONParserErr}`, false},
	// A dot against a line break. The results are those of Loki 3.5.8.
	{`{} | json | a=~"x.y" or a=~"x.+" or a=~"x.*y" or a=~".*(x|yy).*" or a=~"^x.*$"`, `{"a":"x\ny"};{"a":"x y"}`, `{"a":"x y"} {a=x y}`, false},
	{`{} | json | a!~".*x.*y.*" | line_format "{{.b}}" | keep b`, `{"a":"x\ny","b":1};{"a":"x y","b":2}`, `1 {b=1}`, false},
	{`{} | json | a=~".*", a=~"(.+)", a=~"(?i).*X.*|.*z.*", a=~"x.*|xz.*", a=~"(?s)x.y" | line_format "{{.b}}" | keep b`, `{"a":"x\ny","b":1}`, `1 {b=1}`, false},
	// Patterns, malformed JSON and empty captures. The results are those of Loki 3.5.8.
	{`{} |> "a <_>"`, `b a c;b a ;c`, `b a c {}`, false},
	{`{} |> "a<_>b"`, `xaxb;axbxb;abxb;axbx`, `xaxb {}`, false},
	{`{} !> "<_>a" or "b<_>"`, `xa;xaxa;axa;xbx;xb`, `xaxa {};axa {};xb {}`, false},
	{`{} | json a`, `{"a":"tr;{"b":"tr; {"a":1};[INFO] {"a":1}`, `{"a":"tr {__error__=JSONParserErr};{"b":"tr {}; {"a":1} {__error__=JSONParserErr};[INFO] {"a":1} {a=1}`, false},
	{`{} | json a | __error__=""`, `{"a":NaN};{"b":NaN,"a":05}`, `{"b":NaN,"a":05} {a=05}`, true},
	{`{} | json | __error__=""`, `{"a":05,"b":"\q","c":[,]};{"a":{"b":1`, `{"a":05,"b":"\q","c":[,]} {a=05}`, true},
	{`{} | json | a="x y"`, `{"a":"x\ufffdy"}`, `{"a":"x\ufffdy"} {a=x y}`, true},
	{`{} | pattern "=<a>" | a="x y"`, "=x\ufffdy", "=x\ufffdy {a=x y}", true},
	{`{} | json | __error__=""`, `{"__error__":"x"}`, `{"__error__":"x"} {__error__=x}`, false},
	{`{} | pattern "n=<n>,<m>." | m > 1`, `n=,;n=2;m=,`, `n=, {__error__=LabelFilterErr}`, true},
	{`{} | regexp "n=(?P<n>\\d)?" | n > 1`, `n=;m=`, `n= {__error__=LabelFilterErr}`, true},
	{`{} | pattern "n=<n>," | label_format m="x" | label_format m=n | m=""`, `n=,;n=2,;m=`, `n=, {}`, false},
	// Lines that release 0.4.0 reads differently.
	{`{} | json a="[0]" | __error__=""`, "{\"b\":1},\n\"a\" :1}", ``, true},
	{`{} | json a | a="[1]"`, `{"a": [1]}`, `{"a": [1]} {a=[1]}`, true},
	{`{} | json a | a="[1]"`, `{"a":[1]};{"a": "x", "b": [1]}`, `{"a":[1]} {a=[1]}`, false},
	{`{} | json | __error__=""`, `{"a":"x",}`, `{"a":"x",} {a=x}`, true},
	{`{} | json | __error__=""`, `{"a":"x"};{"a":"x;text`, `{"a":"x"} {a=x}`, false},
	{`{} | json c | c=""`, `{"a":{"b":1}}, tail`, `{"a":{"b":1}}, tail {}`, true},
	{`sum(sum_over_time({} | logfmt | unwrap a | __error__="" [1m]))`, `a=1_000`, `{} 1000`, true},
	// Errors in metric queries.
	{`sum(count_over_time({} | json [1m]))`, `{};text`, `error JSONParserErr`, false},
	{`absent_over_time({} | json [1m])`, `text`, `error JSONParserErr`, false},
	{`sum(count_over_time({} | json [1s]))`, `text;{}`, `{} 1`, false},
	{`sum(count_over_time({} | json | __error__="" [1m]))`, `{};text`, `{} 1`, false},
	{`sum(count_over_time({} | json | __error__!="" [1m]))`, `{};text;text`, `{} 2`, false},
	{`sum(count_over_time({} | json | __error__=~".*" [1m]))`, `{};text`, `{} 2`, false},
	{`sum(count_over_time({} | json | __error__="" or a="" [1m]))`, `{};text`, `error JSONParserErr`, false},
	{`sum by (__error__) (count_over_time({} | json [1m]))`, `{};text`, `{} 1;{__error__=JSONParserErr} 1`, false},
	{`sum by (a) (count_over_time({} | json [1m]))`, `{"a":1,"b":"tr`, `{a=1} 1`, false},
	{`sum by (b) (count_over_time({} | json [1m]))`, `{"a":1,"b":"tr`, `error JSONParserErr`, false},
	{`sum(count_over_time({} | json | __error__="" | a > 1 [1m]))`, `{"a":"x"}`, `error LabelFilterErr`, true},
	{`sum(sum_over_time({} | json | unwrap a [1m]))`, `{"a":2};text`, `{} 2`, false},
	{`sum(sum_over_time({} | logfmt | unwrap duration(a) [1m]))`, `a=2s;a=3`, `error SampleExtractionErr`, true},
	{`sum(sum_over_time({} | logfmt | unwrap a | __error__="" [1m]))`, `a=2;a=x`, `{} 2`, false},
	{`sum(sum_over_time({} | logfmt | unwrap a | __error__="" [1m]))`, `a=2;a=NaN`, `error SampleExtractionErr`, true},
	{`sum(sum_over_time({} | logfmt | unwrap a | __error__!="SampleExtractionErr" [1m]))`, `a=2;a=x`, `{} 2`, true},
	// Series and operators.
	{`quantile_over_time(0.5, {} | logfmt | unwrap a [1m]) by ()`, `a=1000;a=1010;a=1010.0;a=-3;a=2000;text`, `{} 1010`, false},
	{`quantile_over_time(0.75, {} | logfmt | unwrap a [3s]) by ()`, `a=5000;a=-1001;a=1003;a=1`, `{} 502`, false},
	{`count_over_time({} | logfmt [1m])`, `a=1;a=1 text;a=2`, `{a=1 detected_level=unknown} 2;{a=2 detected_level=unknown} 1`, false},
	{`count_over_time({} | keep a | logfmt [1m])`, `a=1 b=2`, `{a=1 b=2} 1`, false},
	{`count_over_time({} | pattern "<detected_level>" [1m])`, `x`, `{detected_level=unknown detected_level_extracted=x} 1`, false},
	{`sum by (__name__) (count_over_time({} | logfmt [1m])) * 2`, `__name__=a;__name__=b`, `{__name__=a} 2;{__name__=b} 2`, false},
	{`sum(count_over_time({}[1m])) / (1 - 1)`, `a`, `{} NaN`, false},
	{`8 / (sum(count_over_time({}[1m])) / vector(0.25)) / 2 ^ 2`, `a`, `{} 0.5`, false},
	{`-1 / 0 + vector(1)`, `a`, `{} NaN`, false},
}

// evaluateCase returns the result of test, for which line N is at second N+1, and whether a probe selects a line.
func evaluateCase(t *testing.T, view *tombstone.View, test pipelineCase) (results []string, isProbed bool) {
	var rows []record.Row
	for line := range strings.SplitSeq(test.lines, ";") {
		rows = append(rows, record.Row{Signal: record.Logs, Time: uint64(len(rows)+1) * 1e9, Body: wire.AppendBytes(nil, 1, line)})
	}
	runProbes := func(selection query.Query, keys []*expression.Key) {
		d := new(downgrade)
		unchanged := d.rewriteRequest(&selection, keys)
		for _, p := range d.probes {
			selection.Filters = slices.Concat(unchanged, p.filters)
			isProbed = isProbed || len(selectRows(t, rows, selection)) > 0
		}
	}
	parsed, err := parseQuery(test.source)
	require.NoError(t, err)
	if parsed.operators == "" {
		selection := newSelection(view, parsed.logs.conditions, 0, math.MaxInt64)
		labeler := &lineLabeler{stages: parsed.logs.stages, isCategorized: true, labelsByResource: map[string]labelSet{}}
		for _, row := range selectRows(t, rows, selection) {
			line, err := labeler.labelLine(&row, true)
			require.NoError(t, err)
			results = append(results, line.text+" {"+formatModelLabels(line.parsed)+"}")
		}
		runProbes(selection, nil)
		return results, isProbed
	}
	e := &evaluation{view: view, chargeMemory: func(int) error { return nil }, times: steps{start: int64(len(rows)) * 1e9, count: 1}}
	e.count = func(_ context.Context, request query.CountRequest) (*query.CountResult, error) {
		result, err := countRows(t, rows, request)
		runProbes(request.Query, listKeys(request))
		return result, err
	}
	matrix, err := e.evaluateMetric(t.Context(), parsed)
	if _, name, _ := strings.Cut(fmt.Sprint(err), "pipeline error "); status.Is(err, status.InvalidArgument) && name != "" {
		return []string{"error " + strings.TrimSuffix(strings.Fields(name)[0], ":")}, isProbed
	}
	require.NoError(t, err)
	for _, s := range matrix {
		results = append(results, fmt.Sprintf("{%s} %g", formatModelLabels(s.Metric), s.Values[0].value))
	}
	return results, isProbed
}

func TestPipelineErrors(t *testing.T) { checkPipelineCases(t, pipelineCases) }

func checkPipelineCases(t *testing.T, cases []pipelineCase) {
	view := openEmptyView(t)
	for _, test := range cases {
		if results, isProbed := evaluateCase(t, view, test); strings.Join(results, ";") != test.expected || isProbed != test.isProbed {
			t.Errorf("%s on %q = %q with isProbed %t, expected %q with %t", test.source, test.lines, results, isProbed, test.expected, test.isProbed)
		}
	}
}

// The expected results are those of Loki 3.5.8.
func TestUndocumentedResultsOfLoki(t *testing.T) {
	checkPipelineCases(t, []pipelineCase{
		{`{} | json x="a.b"`, `{"a"::{"b":1}}`, `{"a"::{"b":1}} {x=1}`, false},
		{`{} | json x="a.b" | x="1"`, `{"a":{},"a":{"b":1}}`, `{"a":{},"a":{"b":1}} {x=1}`, false},
		{`{} | json x="a.b" | x=""`, `{"a":{},"a":{"c":1}}`, `{"a":{},"a":{"c":1}} {}`, true},
		{`{} | json a | a!=""`, `{"a":["\u0078"]}`, `{"a":["\u0078"]} {a=["x"]}`, true},
		{`{} | json b, x="a[0]"`, `{"a":[1 "b":2,"b":3],"b":4}`, `{"a":[1 "b":2,"b":3],"b":4} {b=4 x=1}`, false},
		{`{} |= ip("2001:db8::/32")`, `from 2001:db8::1: x;2001:db8::1.;abcde2001:db8::1`, `abcde2001:db8::1 {}`, true},
		{`{} |= ip("2001:db8::/32")`, `12:00:01.5 from 2001:db8::1 x;[2001:db9::1]:80`, `12:00:01.5 from 2001:db8::1 x {}`, false},
		{`{} |= ip("2001:db8::/32")`, `12:.2001:db8::1`, `12:.2001:db8::1 {}`, true},
		{`{} | json b, x="a[0]" | b="2"`, `{"a":[1 }"b":2],"b":4}`, `{"a":[1 }"b":2],"b":4} {b=2 x=1}`, true},
		{`{} |= ip("10.0.0.0/8")`, `from 10.0.0.1.;source:10.0.0.1;peer:10.0.0.1`, `peer:10.0.0.1 {}`, true},
		{`{} |= ip("10.0.0.0/8")`, `12:00:01.5 peer:10.0.0.1:80`, `12:00:01.5 peer:10.0.0.1:80 {}`, false},
		{`{} | decolorize != "y"`, "\x1b[38:5:12mx;\x1b]my title\ax;\x1b[1 qx", ":5:12mx {}; qx {}", true},
		{`{} | logfmt v="a" | v!="0"`, `v=1;v=1 a=2;a=2 v=1;a=2 v`, `v=1 {v=1};v=1 a=2 {v=2};a=2 v=1 {v=1};a=2 v {}`, true},
		{`{} | logfmt v="a" | v="1"`, "\u00a0v=1", "\u00a0v=1 {v=1}", true},
		{`{} | logfmt v="a" | v="1"`, "v\u0085=1", "v\u0085=1 {v=1}", true},
		{`{} | logfmt v="a" | v="2"`, `av=1 a=2`, `av=1 a=2 {v=2}`, false},
		{`{} | logfmt v="a", w="v" | v="2"`, `a=2 v=1`, `a=2 v=1 {v=2 w=1}`, false},
		{`{} | logfmt detected_level="a" | detected_level_extracted="1"`, `detected_level=1 a=2;a=2 detected_level=1`, `detected_level=1 a=2 {detected_level_extracted=1}`, true},
	})
}

func TestFilterFindsEachDisplayedAttribute(t *testing.T) {
	view := openEmptyView(t)
	encodeAttribute := func(key, value string) []byte {
		return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value)))
	}
	for _, key := range []string{"deployment.environment", "severity_number", "event.name", "trace_id", "service.name"} {
		for _, resource := range [][]byte{nil, encodeAttribute(key, ""), encodeAttribute(key, "dev")} {
			row := record.Row{Signal: record.Logs, Time: 1, Resource: wire.AppendBytes(nil, 1, resource), Attributes: encodeAttribute(key, "prod")}
			labels := getRecordLabels(&row, "", convertAttributes(resource))
			maps.Copy(labels, getStreamLabels(row.Resource))
			if !slices.Contains(slices.Collect(maps.Values(labels)), "prod") {
				t.Errorf("the labels of %s under the resource %q are %v, expected the value prod", key, resource, labels)
			}
			for _, label := range []string{formatLabel([]byte(key)), formatLabel([]byte(key)) + displacedSuffix} {
				parsed, err := parseQuery(fmt.Sprintf("{} | %s=%q", label, labels[label]))
				require.NoError(t, err)
				if labels[label] != "" && len(selectRows(t, []record.Row{row}, newSelection(view, parsed.logs.conditions, 0, math.MaxInt64))) != 1 {
					t.Errorf("%s=%q misses the line with the labels %v under the resource %q", label, labels[label], labels, resource)
				}
			}
		}
	}
}

func TestDisplacedLabelHasItsDisplayedValue(t *testing.T) {
	view := openEmptyView(t)
	encodeAttributes := func(pairs string) (list []byte) {
		for pair := range strings.FieldsSeq(pairs) {
			key, value, _ := strings.Cut(pair, "=")
			list = wire.AppendBytes(list, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value)))
		}
		return list
	}
	for _, test := range []struct {
		resource, attributes, label, expected string
		// isProbed is set if release 0.4.0 reads another value.
		isProbed bool
	}{
		{"host.name=a", "host.name=b", "host_name_extracted", "b", false},
		{"host.name=a", "host.name=a", "host_name_extracted", "a", false},
		{"service.name=a", "service.name=a", "service_name_extracted", "a", false},
		{"", "detected_level=unknown", "detected_level_extracted", "unknown", false},
		{"host.name=a", "host.name=b host_name=c", "host_name_extracted", "b", true},
		{"zone=a", "zone=b zone=c", "zone_extracted", "b", true},
		{"", "zone= zone=c", "zone_extracted", "", true},
		{"zone=a", "zone=b zone_extracted=c", "zone_extracted", "c", false},
		{"zone=a zone_extracted=c", "zone=b", "zone_extracted", "c", false},
	} {
		row := record.Row{Signal: record.Logs, Time: 1, Resource: wire.AppendBytes(nil, 1, encodeAttributes(test.resource)), Attributes: encodeAttributes(test.attributes)}
		labels := getStreamLabels(row.Resource)
		maps.Copy(labels, getRecordLabels(&row, "unknown", convertAttributes(encodeAttributes(test.resource))))
		parsed, err := parseQuery(fmt.Sprintf("{} | %s=%q", test.label, test.expected))
		require.NoError(t, err)
		selection := newSelection(view, parsed.logs.conditions, 0, math.MaxInt64)
		if count := len(selectRows(t, []record.Row{row}, selection)); labels[test.label] != test.expected || count != 1 {
			t.Errorf("%+v: the labels are %v and the filter finds %d lines, expected 1", test, labels, count)
		}
		d := new(downgrade)
		d.rewriteRequest(&selection, nil)
		if isProbed := slices.ContainsFunc(d.probes, func(p probe) bool {
			selection.Filters = p.filters
			return len(selectRows(t, []record.Row{row}, selection)) > 0
		}); isProbed != test.isProbed {
			t.Errorf("%+v: isProbed is %t", test, isProbed)
		}
	}
}

func TestIndexIntoManyUnclosedArraysIsAnError(t *testing.T) {
	line := `{"a":1,` + strings.Repeat(`[{]]`, 1<<18)
	results, _ := evaluateCase(t, openEmptyView(t), pipelineCase{source: `{} | json x="a[1]" | line_format "{{.__error__}}"`, lines: line})
	if expected := `JSONParserErr {__error__=JSONParserErr}`; strings.Join(results, ";") != expected {
		t.Errorf("the result is %q, expected %q", results, expected)
	}
}

func TestCanceledOperatorsAreNoInvalidQuery(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	parsed, err := parseQuery(`vector(1) + vector(1)`)
	require.NoError(t, err)
	e := &evaluation{chargeMemory: func(int) error { return nil }, times: steps{count: 1}}
	if _, err := e.evaluateMetric(ctx, parsed); !status.Is(err, status.Unavailable) {
		t.Errorf("the canceled evaluation fails with %v, expected status.Unavailable", err)
	}
}
