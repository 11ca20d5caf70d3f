package platform

import (
	"slices"
	"testing"
	"time"
)

func TestBackoffDoublesToMaxAndReportsOnce(t *testing.T) {
	backoff := Backoff{Min: 10, Max: 50}
	for range 2 {
		var delays, reportedDelays []time.Duration
		for range 5 {
			isReported, delay := backoff.IsLastBelowMax(), backoff.Next()
			if delays = append(delays, delay); isReported {
				reportedDelays = append(reportedDelays, delay)
			}
		}
		if !slices.Equal(delays, []time.Duration{10, 20, 40, 50, 50}) || !slices.Equal(reportedDelays, []time.Duration{40}) {
			t.Fatalf("the delays are %d with reports at %d, expected [10 20 40 50 50] and [40]", delays, reportedDelays)
		}
		backoff.Reset()
	}
}
