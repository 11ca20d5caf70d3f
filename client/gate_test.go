package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
