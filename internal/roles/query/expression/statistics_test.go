package expression

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func expectStatistics(t testing.TB, actual *Statistics, values []float64) {
	t.Helper()
	slices.Sort(values)
	var sum, magnitude float64
	for _, value := range values {
		sum, magnitude = sum+value, magnitude+math.Abs(value)
	}
	if actual.Count != uint64(len(values)) || actual.Min != values[0] || actual.Max != values[len(values)-1] || math.Abs(actual.Sum-sum) > 1e-9*magnitude {
		t.Fatalf("the statistics are %+v, expected those of %v", actual, values)
	}
	for _, percent := range []int{1, 50, 90, 99, 100} {
		expected := values[(len(values)*percent+99)/100-1]
		if estimate := actual.EstimatePercentile(uint64(percent)); math.Abs(estimate-expected) > math.Abs(expected)/64 {
			t.Fatalf("EstimatePercentile(%d) = %g, expected %g", percent, estimate, expected)
		}
	}
}

func TestMergedStatisticsMatchSortedValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var values []float64
		merged := newStatistics()
		for range 1 + random.IntN(4) {
			part := newStatistics()
			for range 1 + random.IntN(100) {
				value, count := float64(random.IntN(4)-1)*math.Exp(20*random.NormFloat64()), 1+random.IntN(3)
				part.add(value, 0, uint64(count))
				values = append(values, slices.Repeat([]float64{value}, count)...)
			}
			decoded, err := decodeStatistics(part.appendBinary(nil))
			require.NoError(t, err)
			merged.merge(decoded)
		}
		expectStatistics(t, merged, values)
	}
}

func TestBoundsOfLargeIntegersAreExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, start := range []int64{1 << 53, 1799565225135000001, -1799565225135000001, math.MaxInt64 - 999, math.MinInt64} {
		for range 100 {
			var values []int64
			merged := newStatistics()
			for range 1 + random.IntN(3) {
				part := newStatistics()
				for range 1 + random.IntN(3) {
					value := start + random.Int64N(1000)
					part.add(float64(value), computeRemainder(value), 1)
					values = append(values, value)
				}
				decoded, err := decodeStatistics(part.appendBinary(nil))
				require.NoError(t, err)
				merged.merge(decoded)
			}
			if actualMin, actualMax := merged.GetIntegerBounds(); actualMin != slices.Min(values) || actualMax != slices.Max(values) {
				t.Fatalf("the bounds are %d and %d, expected those of %v", actualMin, actualMax, values)
			}
		}
	}
}
