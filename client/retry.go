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

// getDelay returns the delay after failureCount failures, the last of which was
// err. It is never shorter than the delay that the server asked for.
func (b Backoff) getDelay(failureCount int, err error) time.Duration {
	if b.Min <= 0 {
		b.Min = 50 * time.Millisecond
	}
	if b.Max <= 0 {
		b.Max = 5 * time.Second
	}
	delay := b.Min
	for ; failureCount > 1 && delay < b.Max; failureCount-- {
		delay *= 2
	}
	return getRetryAfter(err) + platform.AddJitter(min(delay, b.Max))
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
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if !IsTransient(err) {
			return err
		}
		if contextError := platform.Sleep(ctx, b.getDelay(attemptCount, err)); contextError != nil {
			return fmt.Errorf("%w after %d attempts; last error: %s", contextError, attemptCount, err.Error())
		}
	}
}
