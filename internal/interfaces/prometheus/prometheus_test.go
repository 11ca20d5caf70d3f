package prometheus

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/promql"
	"pgregory.net/rapid"
)

// A pattern that missed a name would silently drop its series.
func TestNamePatternMatchesEveryTranslatedName(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := rapid.SampledFrom([]string{"total", "ratio", "seconds", "per", "count", "a", "2", ":", ".", "_", "__", "-", "é", "\n"})
		metric := otlptranslator.Metric{
			Name: strings.Join(rapid.SliceOfN(parts, 0, 8).Draw(t, "name"), ""),
			Unit: rapid.SampledFrom([]string{"", "1", "s", "By/s", "{request}", "total", "a.b/c"}).Draw(t, "unit"),
			Type: rapid.SampledFrom([]otlptranslator.MetricType{
				otlptranslator.MetricTypeGauge, otlptranslator.MetricTypeMonotonicCounter, otlptranslator.MetricTypeHistogram,
			}).Draw(t, "type"),
		}
		name, err := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(metric)
		if err != nil {
			t.Skip("the metric has no Prometheus name")
		}
		for _, suffix := range []string{"", suffixBucket, suffixCount, suffixSum} {
			if pattern := buildNamePattern(name + suffix); !regexp.MustCompile("^(?s:" + pattern + ")$").MatchString(metric.Name) {
				t.Fatalf("the pattern %s of %s does not match %q", pattern, name+suffix, metric.Name)
			}
		}
	})
}

func TestNormalizeLeavesOneSampleForEachMillisecond(t *testing.T) {
	for isDelta, expected := range map[bool][]promql.FPoint{false: {{T: 1, F: 2}, {T: 2, F: 8}}, true: {{T: 1, F: 7}, {T: 2, F: 8}}} {
		s := series{promql.Series{Floats: []promql.FPoint{{T: 2_000_000, F: 8}, {T: 1_000_001, F: 2}, {T: 1_000_000, F: 4}, {T: 1_000_001, F: 1}}}, isDelta}
		if err := s.normalize(); err != nil || !slices.Equal(s.Floats, expected) {
			t.Errorf("normalize() with isDelta = %t gives %v, %v, expected %v", isDelta, s.Floats, err, expected)
		}
	}
}
