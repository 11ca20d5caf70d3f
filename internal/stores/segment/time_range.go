package segment

import (
	"math"

	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// SecondLimit exceeds the second of every time.
	SecondLimit = math.MaxUint64/page.NanosecondsPerSecond + 1
)

// SecondRange is the seconds since the Unix epoch in [first, end).
type SecondRange struct{ First, End uint64 }

// AllSeconds contains the second of every time.
var AllSeconds = SecondRange{0, SecondLimit}

// Contains reports whether second is in r.
func (r SecondRange) Contains(second uint64) bool { return second >= r.First && second < r.End }

// IsEmpty reports whether r has no second.
func (r SecondRange) IsEmpty() bool { return r.First >= r.End }

// CountSeconds returns the number of seconds in r.
func (r SecondRange) CountSeconds() uint64 { return r.End - min(r.First, r.End) }

// Intersect returns the seconds that are in both r and other.
func (r SecondRange) Intersect(other SecondRange) SecondRange {
	return SecondRange{max(r.First, other.First), min(r.End, other.End)}
}

// GetTimes returns the times of the seconds in r.
func (r SecondRange) GetTimes() TimeRange {
	switch {
	case r.IsEmpty() || r.First >= SecondLimit:
		return NoTimes
	case r.End >= SecondLimit:
		return TimeRange{r.First * page.NanosecondsPerSecond, AllTimes.MaxTime}
	}
	return TimeRange{r.First * page.NanosecondsPerSecond, r.End*page.NanosecondsPerSecond - 1}
}

// TimeRange is the times from MinTime through MaxTime.
type TimeRange struct{ MinTime, MaxTime uint64 }

var (
	// AllTimes contains every time.
	AllTimes = TimeRange{0, math.MaxUint64}
	// NoTimes contains no time.
	NoTimes = TimeRange{math.MaxUint64, 0}
)

// IsEmpty reports whether r has no time.
func (r TimeRange) IsEmpty() bool { return r.MinTime > r.MaxTime }

// Intersect returns the times that are in both r and other.
func (r TimeRange) Intersect(other TimeRange) TimeRange {
	return TimeRange{max(r.MinTime, other.MinTime), min(r.MaxTime, other.MaxTime)}
}

// GetSeconds returns the seconds that r overlaps.
func (r TimeRange) GetSeconds() SecondRange {
	if r.IsEmpty() {
		return SecondRange{}
	}
	return SecondRange{r.MinTime / page.NanosecondsPerSecond, r.MaxTime/page.NanosecondsPerSecond + 1}
}
