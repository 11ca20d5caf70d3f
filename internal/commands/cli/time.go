package cli

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// durationPattern splits a duration into weeks, days and a rest in the syntax of time.ParseDuration.
var durationPattern = regexp.MustCompile(`^(?:(\d{1,3})w)?(?:(\d{1,4})d)?(\d.*)?$`)

// parseDuration is time.ParseDuration with the units d and w and without a sign.
func parseDuration(text string) (duration time.Duration, err error) {
	errInvalid := errors.New("expected a duration such as 90s, 15m, 1d12h or 2w")
	parts := durationPattern.FindStringSubmatch(text)
	if text == "" || parts == nil {
		return 0, errInvalid
	}
	if parts[3] != "" {
		if duration, err = time.ParseDuration(parts[3]); err != nil {
			return 0, errInvalid
		}
	}
	// An absent part is 0.
	weekCount, _ := strconv.Atoi(parts[1])
	dayCount, _ := strconv.Atoi(parts[2])
	if duration += time.Duration(7*weekCount+dayCount) * day; duration < 0 {
		return 0, errInvalid
	}
	return duration, nil
}

// durationFlag is a flag value in the syntax of parseDuration.
type durationFlag time.Duration

func (f *durationFlag) Set(text string) error {
	duration, err := parseDuration(text)
	*f = durationFlag(duration)
	return err
}

func (f *durationFlag) String() string {
	if *f == 0 {
		return ""
	}
	return time.Duration(*f).String()
}

func (*durationFlag) Type() string { return "duration" }

// parseTime accepts RFC 3339, a date with an optional time of day in UTC, "now", or
// a time before now such as "15m", "-2h" or "7d". It returns the zero time for "".
func parseTime(text string, now time.Time) (time.Time, error) {
	switch text {
	case "":
		return time.Time{}, nil
	case "now":
		return now, nil
	}
	for _, layout := range []string{time.RFC3339Nano, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if instant, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return instant, nil
		}
	}
	if age, err := parseDuration(strings.TrimPrefix(text, "-")); err == nil {
		return now.Add(-age), nil
	}
	return time.Time{}, newUsageError(`time %q is invalid: expected an age such as 15m or 7d, "2027-01-07 10:00" in UTC, RFC 3339 or "now"`, text)
}
