package load

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// bucketGrowth is the ratio of consecutive bucket bounds. A percentile is the
// upper bound of its bucket, so it errs by at most 2%, and never downwards.
const bucketGrowth = 1.02

// Histogram is a distribution of durations. Histograms merge without loss.
type Histogram struct {
	Count int64 `json:"count"`
	// The percentiles are in milliseconds and derive from Buckets.
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p99_9_ms"`
	Max  float64 `json:"max_ms"`
	// Buckets[i] counts the durations in (1.02^(i-1), 1.02^i] microseconds.
	Buckets map[int]int64 `json:"buckets,omitempty"`
}

func (h *Histogram) add(duration time.Duration) {
	microseconds := max(float64(duration)/float64(time.Microsecond), 1)
	h.addToBucket(int(math.Ceil(math.Log(microseconds)/math.Log(bucketGrowth))), 1)
	h.Max = max(h.Max, microseconds/1000)
}

func (h *Histogram) addToBucket(bucket int, count int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[bucket] += count
	h.Count += count
}

func (h *Histogram) merge(other *Histogram) {
	for bucket, count := range other.Buckets {
		h.addToBucket(bucket, count)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) computePercentiles() {
	buckets := slices.Sorted(maps.Keys(h.Buckets))
	getQuantile := func(quantile float64) float64 {
		remainingCount := int64(math.Ceil(quantile * float64(h.Count)))
		for _, bucket := range buckets {
			if remainingCount -= h.Buckets[bucket]; remainingCount <= 0 {
				return min(math.Pow(bucketGrowth, float64(bucket))/1000, h.Max)
			}
		}
		return 0
	}
	h.P50, h.P99, h.P999 = getQuantile(0.5), getQuantile(0.99), getQuantile(0.999)
}

func (h *Histogram) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms (n=%d)", h.P50, h.P99, h.P999, h.Max, h.Count)
}
