package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestGateLimitsAttemptsAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(gate)
		failed := &gateTicket{gate: g}
		failed.reportResult(&APIError{StatusCode: http.StatusServiceUnavailable})

		var attemptCount atomic.Int32
		results := make(chan error)
		for range 20 {
			go func() {
				ticket := &gateTicket{gate: g}
				defer ticket.release()
				if err := ticket.wait(t.Context()); err != nil {
					t.Error(err)
				}
				attemptCount.Add(1)
				ticket.reportResult(<-results)
			}()
		}
		expectAttemptCount := func(expected int32) {
			t.Helper()
			if synctest.Wait(); attemptCount.Load() != expected {
				t.Fatalf("attempt count = %d, expected %d", attemptCount.Load(), expected)
			}
		}
		expectAttemptCount(minGateLimit)

		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		if err := failed.wait(canceled); !errors.Is(err, context.Canceled) {
			t.Fatalf("wait with a canceled context = %v, expected context.Canceled", err)
		}
		failed.release()
		expectAttemptCount(minGateLimit)

		results <- nil // A success frees its slot and adds one.
		expectAttemptCount(minGateLimit + 2)
		close(results)
		expectAttemptCount(20)
		if g.limit != 0 || g.holderCount != 0 {
			t.Fatalf("limit = %d with %d holders, expected an open gate", g.limit, g.holderCount)
		}
	})
}

// Some batches fail for ever, as those with a late link do without a controller quorum.
func TestFailingBatchesDoNotBlockAGate(t *testing.T) {
	for _, failingCount := range []int{minGateLimit, 50} {
		synctest.Test(t, func(t *testing.T) {
			g := new(gate)
			send := func(ctx context.Context, failureCount int) error {
				ticket := &gateTicket{gate: g}
				defer ticket.release()
				return Backoff{}.Retry(ctx, func() (err error) {
					if err := ticket.wait(ctx); err != nil {
						return err
					}
					if failureCount--; failureCount >= 0 {
						time.Sleep(4 * time.Second)
						err = &APIError{StatusCode: http.StatusServiceUnavailable, RetryAfter: time.Second}
					}
					ticket.reportResult(err)
					return err
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			var failing sync.WaitGroup
			defer failing.Wait()
			defer cancel()
			for range failingCount {
				failing.Go(func() { _ = send(ctx, math.MaxInt) })
			}
			for range 20 {
				time.Sleep(7 * time.Second)
				startedAt := time.Now()
				if err := send(ctx, 0); err != nil || time.Since(startedAt) > 0 {
					t.Fatalf("beside %d failing batches, another returned %v after waiting for %v", failingCount, err, time.Since(startedAt))
				}
			}
			if err := send(ctx, 3); err != nil {
				t.Errorf("beside %d failing batches, one that fails 3 times returned %v", failingCount, err)
			}
		})
	}
}

func TestAttemptTimeoutGrowsToTheLowestRateOfANode(t *testing.T) {
	const sizeBytes, uploadTime = 160 << 10, 160 * time.Second
	timeout := attemptTimeout{base: defaultAttemptTimeout}
	for range 5 {
		timeout.recordAttempt(sizeBytes, timeout.get(sizeBytes))
	}
	if actual := timeout.get(sizeBytes); actual <= uploadTime {
		t.Errorf("the timeout is %v after 5 timeouts, expected more than %v", actual, uploadTime)
	}
}
