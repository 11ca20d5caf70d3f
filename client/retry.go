package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// Backoff is an exponential retry delay with jitter.
type Backoff struct {
	// Min is the mean delay after the first failure. The default is 50 ms.
	Min time.Duration
	// Max bounds the mean delay. The default is 5 s.
	Max time.Duration
}

func (b Backoff) newSchedule() platform.Backoff {
	if b.Min <= 0 {
		b.Min = 50 * time.Millisecond
	}
	if b.Max <= 0 {
		b.Max = 5 * time.Second
	}
	return platform.Backoff{Min: b.Min, Max: b.Max}
}

// getRetryDelay returns the next delay of schedule, on top of the delay that the server asked for in err.
func getRetryDelay(schedule *platform.Backoff, err error) time.Duration {
	return getRetryAfter(err) + platform.AddJitter(schedule.Next())
}

func getRetryAfter(err error) time.Duration {
	if apiError, ok := errors.AsType[*APIError](err); ok {
		return apiError.RetryAfter
	}
	return 0
}

// Retry calls attempt until it succeeds, its error is not transient, or ctx
// ends. In the last case the error wraps that of ctx and quotes that of attempt.
func (b Backoff) Retry(ctx context.Context, attempt func() error) error {
	schedule := b.newSchedule()
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if !IsTransient(err) {
			return err
		}
		if contextError := platform.Sleep(ctx, getRetryDelay(&schedule, err)); contextError != nil {
			return fmt.Errorf("%w after %d attempts; last error: %s", contextError, attemptCount, err.Error())
		}
	}
}
