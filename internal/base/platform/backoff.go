package platform

import (
	"context"
	"time"
)

// Backoff yields delays that double from Min to Max. It is not safe for concurrent use.
type Backoff struct {
	Min, Max time.Duration
	// delay is the last result of Next, or 0 after Reset.
	delay time.Duration
}

// Next returns the delay after one more failure.
func (b *Backoff) Next() time.Duration {
	b.delay = min(max(2*b.delay, b.Min), b.Max)
	return b.delay
}

// Wait sleeps for Next with jitter. It returns the error of ctx if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) error { return Sleep(ctx, AddJitter(b.Next())) }

// Reset makes the next delay Min.
func (b *Backoff) Reset() { b.delay = 0 }

// IsLastBelowMax reports whether the next delay is the last one below Max. That holds
// once in a run of failures, when the caller should log that they persist.
func (b *Backoff) IsLastBelowMax() bool {
	next := max(2*b.delay, b.Min)
	return next < b.Max && 2*next >= b.Max
}
