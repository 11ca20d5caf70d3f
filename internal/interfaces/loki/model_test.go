package loki

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// modelLine has the values from which the text of a line is generated. The model parses nothing.
type modelLine struct {
	time                    int64
	format, pod, path, text string
	code, duration, host    int
}

func (l modelLine) getAddress() string { return fmt.Sprint("10.0.0.", l.host) }

func generateLines(random *rand.Rand) (lines []modelLine, rows []record.Row) {
	encodeAttribute := func(key, value string) []byte {
		return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value)))
	}
	for range 600 {
		l := modelLine{
			time: (1000 + random.Int64N(300)) * 1e9, format: []string{"json", "access", "logfmt"}[random.IntN(3)], pod: fmt.Sprint("p", random.IntN(3)),
			path: fmt.Sprint("/", random.IntN(4)), code: []int{200, 200, 404, 500}[random.IntN(4)], duration: 1 + random.IntN(900), host: random.IntN(40),
		}
		l.text = map[string]string{
			"json":   fmt.Sprintf(`{"path": %q, "code": %d, "ms": %d, "peers": [{"a b": %q}]}`, l.path, l.code, l.duration, l.getAddress()),
			"access": fmt.Sprintf("%s:80 - \x1b[1;32m\"GET %s\"\x1b[0m %d", l.getAddress(), l.path, l.code),
			"logfmt": fmt.Sprintf("path=%s code=%d took=%dms size=%[3]dKB peer.ip=%s", l.path, l.code, l.duration, l.getAddress()),
		}[l.format]
		resource := wire.AppendBytes(nil, 1, slices.Concat(encodeAttribute("app", l.format), encodeAttribute("pod", l.pod)))
		lines, rows = append(lines, l), append(rows, record.Row{Signal: record.Logs, Time: uint64(l.time), Resource: resource, Body: wire.AppendBytes(nil, 1, l.text)})
	}
	return lines, rows
}

func openEmptyView(t *testing.T) *tombstone.View {
	tombstones, err := tombstone.Open(platform.Env{FS: vfs.NewMem()}, "tombstones", [32]byte{1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tombstones.Close()) })
	return tombstones.View()
}

// selectRows evaluates selection as a storage node does.
func selectRows(t *testing.T, rows []record.Row, selection query.Query) []record.Row {
	var conditions []*expression.Condition
	for _, filter := range selection.Filters {
		compiled, err := expression.CompileFilter(record.Logs, filter)
		require.NoError(t, err)
		conditions = append(conditions, compiled)
	}
	evaluator := expression.NewEvaluator(conditions, nil, nil)
	evaluator.BeginPage()
	return slices.DeleteFunc(slices.Clone(rows), func(row record.Row) bool {
		return row.Time < selection.StartTime || row.Time >= selection.EndTime || !evaluator.MatchRow(&row)
	})
}

// countRows evaluates request as a storage node does.
func countRows(t *testing.T, rows []record.Row, request query.CountRequest) (*query.CountResult, error) {
	grouper := expression.NewGrouper(record.Logs, expression.Grouping{GroupBy: request.GroupBy, Step: request.Step, StepOrigin: request.StepOrigin, Measure: request.Measure})
	grouper.BeginPage()
	for _, row := range selectRows(t, rows, request.Query) {
		require.NoError(t, grouper.AddRows(&row, 1))
	}
	groups, err := expression.DecodeGroups(&grouper.Groups, len(request.GroupBy))
	return &query.CountResult{Groups: groups}, err
}

// modelVector holds the value of each series by its labels, as in "a=1 b=2".
type modelVector map[string]float64

func formatModelLabels(labels labelSet) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+labels[name])
	}
	return strings.Join(pairs, " ")
}

// modelWindow returns the lines with format in the minute that ends offsetSeconds before the step.
type modelWindow func(format string, offsetSeconds int64) []modelLine

// reduceLines applies reduce to the values of each series. getSample returns the labels "-" to skip a line.
func reduceLines(lines []modelLine, reduce func([]float64) float64, getSample func(modelLine) (string, int)) modelVector {
	values, vector := map[string][]float64{}, modelVector{}
	for _, l := range lines {
		if labels, value := getSample(l); labels != "-" {
			values[labels] = append(values[labels], float64(value))
			vector[labels] = reduce(values[labels])
		}
	}
	return vector
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func averageValues(values []float64) float64 { return sumValues(values) / float64(len(values)) }

func countByPath(lines []modelLine, code int) modelVector {
	return reduceLines(lines, sumValues, func(l modelLine) (string, int) { return skipUnless(code == 0 || l.code == code, "path="+l.path), 1 })
}

func skipUnless(isSelected bool, text string) string {
	if isSelected {
		return text
	}
	return "-"
}

// mapValues removes the series for which convert returns NaN.
func (v modelVector) mapValues(convert func(labels string, value float64) float64) modelVector {
	result := modelVector{}
	for labels, value := range v {
		if value = convert(labels, value); !math.IsNaN(value) {
			result[labels] = value
		}
	}
	return result
}

func keepIf(isKept bool, value float64) float64 {
	if isKept {
		return value
	}
	return math.NaN()
}

type modelCase struct {
	source    string
	getVector func(modelWindow) modelVector
	// getLine returns the text of a line and its parsed labels, or "-" if the query omits it.
	getLine func(modelLine) string
}

var metricModels = []modelCase{
	{source: `sum(rate({app=~"json"} |= "500," [1m])) > 0.1`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("json", 0), sumValues, func(l modelLine) (string, int) { return skipUnless(l.code == 500 || l.duration == 500, ""), 1 }).
			mapValues(func(_ string, count float64) float64 { return keepIf(count/60 > 0.1, count/60) })
	}},
	{source: `100 * sum by (path) (count_over_time({app=~"json"} | json | code=500 [1m])) / sum(count_over_time({app=~"json"} | json [1m])) by (path) >= 2^2^2 + 4*2`, getVector: func(w modelWindow) modelVector {
		totals := countByPath(w("json", 0), 0)
		return countByPath(w("json", 0), 500).mapValues(func(labels string, count float64) float64 {
			return keepIf(100*count/totals[labels] >= 24, 100*count/totals[labels])
		})
	}},
	{source: `sum by (path) (count_over_time({app=~"json"} | json [1m])) / on () group_left (sum(count_over_time({app=~"access"}[1m])))`, getVector: func(w modelWindow) modelVector {
		total := float64(len(w("access", 0)))
		return countByPath(w("json", 0), 0).mapValues(func(_ string, count float64) float64 { return keepIf(total > 0, count/total) })
	}},
	{source: `sum(count_over_time({app=~"json"}[1m] offset 90s)) or vector(0)`, getVector: func(w modelWindow) modelVector { return modelVector{"": float64(len(w("json", 90)))} }},
	{source: `(sum by (path) (count_over_time({app=~"json"} | json [1m])) > bool 9) unless sum by (path) (count_over_time({app=~"logfmt"} | logfmt | code=404 [1m] offset -30s))`, getVector: func(w modelWindow) modelVector {
		excluded := countByPath(w("logfmt", -30), 404)
		return countByPath(w("json", 0), 0).mapValues(func(labels string, count float64) float64 {
			return keepIf(excluded[labels] == 0, min(1, max(0, count-9)))
		})
	}},
	{source: `topk(2, sum by (path) (count_over_time({app=~"json"} | json [1m])))`, getVector: func(w modelWindow) modelVector {
		counts := countByPath(w("json", 0), 0)
		ranked := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
		if len(ranked) > 2 && counts[ranked[1]] == counts[ranked[2]] {
			return nil // A tie has no defined winner.
		}
		return counts.mapValues(func(labels string, count float64) float64 { return keepIf(slices.Index(ranked, labels) < 2, count) })
	}},
	{source: `count(sum by (path) (count_over_time({app=~"json"} | json | code=404 [1m]))) or vector(0)`, getVector: func(w modelWindow) modelVector {
		return modelVector{"": float64(len(countByPath(w("json", 0), 404)))}
	}},
	{source: `max by (path) (count_over_time({app=~"json"} | json [1m]))`, getVector: func(w modelWindow) modelVector {
		counts := map[string]int{}
		return reduceLines(w("json", 0), slices.Max, func(l modelLine) (string, int) {
			series := fmt.Sprint(l.pod, l.path, " ", l.code, l.duration)
			counts[series]++
			return "path=" + l.path, counts[series]
		})
	}},
	{source: `sum without (pod) (bytes_rate({app=~"access"} | pattern "<_>GET <path>\"" [1m])) * 60`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("access", 0), sumValues, func(l modelLine) (string, int) {
			return "app=access detected_level=unknown path=" + l.path, len(l.text)
		})
	}},
	{source: `bytes_over_time({app=~"json"} | json | line_format "{{.ms}}" | keep pod, code [1m])`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("json", 0), sumValues, func(l modelLine) (string, int) {
			return fmt.Sprint("code=", l.code, " pod=", l.pod), len(strconv.Itoa(l.duration))
		})
	}},
	{source: `avg_over_time({app=~"json|access"} | json | unwrap ms | __error__="" [1m])`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("json", 0), averageValues, func(l modelLine) (string, int) {
			return fmt.Sprint("app=json code=", l.code, " detected_level=unknown path=", l.path, " pod=", l.pod), l.duration
		})
	}},
	{source: `min(min_over_time({app=~"logfmt"} | logfmt | unwrap duration(took) [1m])) * 1000`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("logfmt", 0), slices.Min, func(l modelLine) (string, int) { return "", l.duration })
	}},
	{source: `max_over_time({app=~"logfmt"}[1m] | logfmt size | unwrap bytes(size)) without (app)`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("logfmt", 0), slices.Max, func(l modelLine) (string, int) { return "detected_level=unknown pod=" + l.pod, 1000 * l.duration })
	}},
	{source: `sum(rate({} | json | unwrap ms [1m])) * 120 - sum(sum_over_time({} | json | unwrap ms [1m]))`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("json", 0), sumValues, func(l modelLine) (string, int) { return "", l.duration })
	}},
	{source: `quantile_over_time(0.9, {app=~"json"} | json | unwrap ms [1m]) by (path)`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("json", 0), func(values []float64) float64 {
			slices.Sort(values)
			rank := 0.9 * float64(len(values)-1)
			return values[int(rank)] + (rank-math.Floor(rank))*(values[int(math.Ceil(rank))]-values[int(rank)])
		}, func(l modelLine) (string, int) { return "path=" + l.path, l.duration })
	}},
	{source: `max by (path) (count_over_time({app=~"json"} | json | drop ms, code [1m]))`, getVector: func(w modelWindow) modelVector {
		counts := map[string]int{}
		return reduceLines(w("json", 0), slices.Max, func(l modelLine) (string, int) {
			counts[l.pod+l.path]++
			return "path=" + l.path, counts[l.pod+l.path]
		})
	}},
	{source: `sum by (path) (60 * rate({app=~"json"} | json | code != 200 [1m]) / 2) * 2`, getVector: func(w modelWindow) modelVector {
		return reduceLines(w("json", 0), sumValues, func(l modelLine) (string, int) { return skipUnless(l.code != 200, "path="+l.path), 1 })
	}},
	{source: `absent_over_time({app=~"json"}[1m])`, getVector: func(w modelWindow) modelVector {
		return modelVector{"": 1}.mapValues(func(string, float64) float64 { return keepIf(len(w("json", 0)) == 0, 1) })
	}},
}

func TestMetricQueriesMatchAModel(t *testing.T) {
	view := openEmptyView(t)
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		lines, rows := generateLines(random)
		count := func(_ context.Context, request query.CountRequest) (*query.CountResult, error) {
			if keyCount := len(request.GroupBy); seed == 2 && keyCount > 0 && request.Measure != nil && reflect.DeepEqual(request.GroupBy[keyCount-1], *request.Measure) {
				return nil, status.Errorf(status.LimitExceeded, "too many groups")
			}
			// The releases agree on the generated lines.
			if seed == 1 {
				new(downgrade).rewriteRequest(&request.Query, listKeys(request))
			}
			return countRows(t, rows, request)
		}
		times := steps{start: (950 + random.Int64N(20)) * 1e9, interval: (20 + random.Int64N(60)) * 1e9, count: 24}
		if seed == 0 {
			times = steps{start: 1200e9, count: 1}
		}
		for _, test := range metricModels {
			parsed, err := parseQuery(test.source)
			require.NoError(t, err)
			e := &evaluation{view: view, count: count, chargeMemory: func(int) error { return nil }, times: times}
			matrix, err := e.evaluateMetric(t.Context(), parsed)
			require.NoError(t, err)
			tolerance, isEstimate := 1e-9, seed == 2 && strings.HasPrefix(test.source, "quantile")
			if isEstimate != (len(e.warnings) > 0) {
				t.Errorf("seed %d: %s has the warnings %q, expected one only for an estimate", seed, test.source, e.warnings)
			} else if isEstimate {
				tolerance = 1.0 / 64
			}
			for index := range times.count {
				instant, actual := times.getTime(index), modelVector{}
				for _, s := range matrix {
					if found := slices.IndexFunc(s.Values, func(p point) bool { return p.time == instant }); found >= 0 {
						actual[formatModelLabels(s.Metric)] = s.Values[found].value
					}
				}
				expected := test.getVector(func(format string, offsetSeconds int64) []modelLine {
					end := instant - offsetSeconds*1e9
					return slices.DeleteFunc(slices.Clone(lines), func(l modelLine) bool { return l.format != format || l.time > end || l.time <= end-60e9 })
				})
				if expected != nil && !maps.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) <= tolerance*b }) {
					t.Errorf("seed %d: %s at step %d = %v, expected %v", seed, test.source, index, actual, expected)
				}
			}
		}
	}
}

var lineModels = []modelCase{
	{source: `{app=~"json"} | json p="path", peer="peers[0][\"a b\"]", code, absent="path.x" | peer != ip("10.0.0.8-10.0.0.31")`, getLine: func(l modelLine) string {
		return skipUnless(l.format == "json" && (l.host < 8 || l.host > 31), fmt.Sprint(l.text, " code=", l.code, " p=", l.path, " peer=", l.getAddress()))
	}},
	{source: `{} | logfmt pod="code", peer="peer.ip" | pod_extracted=500`, getLine: func(l modelLine) string {
		return skipUnless(l.format == "logfmt" && l.code == 500, l.text+" peer="+l.getAddress()+" pod_extracted=500")
	}},
	{source: "{} | decolorize |> `<_> - \"GET /1\" <_>` | pattern `<ip>:80 - \"<_> <uri>\" <status>` | status < 500", getLine: func(l modelLine) string {
		return skipUnless(l.format == "access" && l.path == "/1" && l.code < 500, fmt.Sprintf(`%s:80 - "GET /1" %d ip=%[1]s status=%[2]d uri=/1`, l.getAddress(), l.code))
	}},
	{source: "{} |= ip(`10.0.0.16/28`) or `/3` !> `{<_>` | regexp `(code)?[= ](?P<status>\\d{3})\\b` | status=404", getLine: func(l modelLine) string {
		return skipUnless(l.format != "json" && (l.host/16 == 1 || l.path == "/3") && l.code == 404, l.text+" status=404")
	}},
	{source: `{} != ip("10.0.0.1") or ip("10.0.0.2/31") | logfmt | size > 0.5MB | keep took`, getLine: func(l modelLine) string {
		return skipUnless(l.format == "logfmt" && (l.host == 0 || l.host > 3) && l.duration > 500, fmt.Sprint(l.text, " took=", l.duration, "ms"))
	}},
	{source: `{app=~"json"} | json | label_format id="{{.pod}}{{ .path }}" | line_format "n={{.code}} {{- .missing}}" |= "n=2" | logfmt | keep id, n | id=~"p1.*"`, getLine: func(l modelLine) string {
		return skipUnless(l.format == "json" && l.code == 200 && l.pod == "p1", "n=200 id=p1"+l.path+" n=200")
	}},
}

func TestLogQueriesMatchAModel(t *testing.T) {
	lines, rows := generateLines(rand.New(rand.NewPCG(1, 0)))
	for _, test := range lineModels {
		parsed, err := parseQuery(test.source)
		require.NoError(t, err)
		var actual, expected []string
		labeler := &lineLabeler{stages: parsed.logs.stages, isCategorized: true, labelsByResource: map[string]labelSet{}}
		for _, row := range selectRows(t, rows, newSelection(openEmptyView(t), parsed.logs.conditions, 0, math.MaxInt64)) {
			line, err := labeler.labelLine(&row, true)
			require.NoError(t, err)
			actual = append(actual, line.text+" "+formatModelLabels(line.parsed))
		}
		for _, l := range lines {
			if text := test.getLine(l); text != "-" {
				expected = append(expected, text)
			}
		}
		if len(expected) == 0 || !slices.Equal(actual, expected) {
			t.Errorf("%s returns %q, expected %q", test.source, actual, expected)
		}
	}
}
