package compat

import (
	"math"
	"strconv"
	"time"

	"github.com/prometheus/common/model"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	// MaxTime is the latest time, in Unix nanoseconds, that a parameter can give
	// (in 2116). Sums of it and a MaxDuration fit in an int64.
	MaxTime = math.MaxInt64 / 2
	// MaxDuration is the longest duration that a parameter can give (36 years).
	MaxDuration = time.Duration(math.MaxInt64 / 8)
	// MaxStepCount is the largest number of evaluation times of a range query.
	MaxStepCount = 11_000
)

// ClampTime returns instant in Unix nanoseconds, within 0 and MaxTime.
func ClampTime(instant time.Time) int64 {
	switch {
	case instant.Before(time.Unix(0, 0)):
		return 0
	case instant.After(time.Unix(0, MaxTime)):
		return MaxTime
	}
	return instant.UnixNano()
}

// GetTime returns the parameter name in Unix nanoseconds, within 0 and MaxTime,
// or fallback if it is absent. It accepts RFC 3339, an integer number of
// integerUnit, and decimal seconds.
func (r *Request) GetTime(name string, integerUnit time.Duration, fallback int64) (int64, error) {
	text := r.Form.Get(name)
	if text == "" {
		return fallback, nil
	}
	if count, err := strconv.ParseInt(text, 10, 64); err == nil {
		return min(max(count, 0), MaxTime/int64(integerUnit)) * int64(integerUnit), nil
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(seconds) {
		whole, fraction := math.Modf(min(max(seconds, 0), float64(MaxTime/time.Second)))
		// A float64 resolves a current time to about 0.2 microseconds.
		return int64(whole)*1e9 + int64(math.Round(fraction*1e6))*1e3, nil
	}
	if instant, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return ClampTime(instant), nil
	}
	return 0, status.Errorf(status.InvalidArgument, "%s is neither a Unix time nor an RFC 3339 time", name)
}

// GetDuration returns the parameter name, or fallback if it is absent. It
// accepts decimal seconds and what ParseDuration does.
func (r *Request) GetDuration(name string, fallback time.Duration) (time.Duration, error) {
	text := r.Form.Get(name)
	if text == "" {
		return fallback, nil
	}
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds >= 0 && seconds <= MaxDuration.Seconds() {
		return time.Duration(math.Round(seconds * 1e9)), nil
	}
	if duration, ok := ParseDuration(text); ok {
		return duration, nil
	}
	return 0, status.Errorf(status.InvalidArgument, "%s is not a duration such as 500ms, 30s or 1h", name)
}

// ParseDuration parses a duration from 0 to MaxDuration in the syntax of Go or of Prometheus.
func ParseDuration(text string) (time.Duration, bool) {
	duration, err := time.ParseDuration(text)
	if err != nil {
		var parsed model.Duration
		parsed, err = model.ParseDuration(text)
		duration = time.Duration(parsed)
	}
	return duration, err == nil && duration >= 0 && duration <= MaxDuration
}

// GetCount returns the parameter name, which must be at most maximum, or
// fallback if it is absent or 0.
func (r *Request) GetCount(name string, fallback, maximum int) (int, error) {
	text := r.Form.Get(name)
	if text == "" || text == "0" {
		return fallback, nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maximum {
		return 0, status.Errorf(status.InvalidArgument, "%s must be an integer from 0 to %d", name, maximum)
	}
	return count, nil
}

// CheckOrder returns status.InvalidArgument if end is before start.
func CheckOrder(start, end int64) error {
	if end < start {
		return status.Errorf(status.InvalidArgument, "the end time is before the start time")
	}
	return nil
}

// CheckSteps validates the evaluation times of a range query.
func CheckSteps(start, end int64, step time.Duration) error {
	if step < time.Millisecond {
		return status.Errorf(status.InvalidArgument, "step must be at least 1ms")
	}
	if (end-start)/int64(step) > MaxStepCount {
		return status.Errorf(status.InvalidArgument, "the range has more than %d steps: raise step", MaxStepCount)
	}
	return CheckOrder(start, end)
}
