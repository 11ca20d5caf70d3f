package fairshare

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// useSemaphore holds size for 10 ms, and returns how long it has waited.
func useSemaphore(ctx context.Context, s *Semaphore[string], caller string, size int64) (time.Duration, error) {
	start := time.Now()
	if err := s.Acquire(ctx, caller, size, size); err != nil {
		return 0, err
	}
	waitTime := time.Since(start)
	time.Sleep(10 * time.Millisecond)
	s.Release(caller, size)
	return waitTime, nil
}

// startFlood keeps concurrency requests of caller waiting until ctx ends, and returns the sum of their served sizes.
func startFlood(ctx context.Context, senders *sync.WaitGroup, s *Semaphore[string], caller string, size int64, concurrency int) *atomic.Int64 {
	served := new(atomic.Int64)
	for range concurrency {
		senders.Go(func() {
			for ctx.Err() == nil {
				if _, err := useSemaphore(ctx, s, caller, size); err == nil {
					served.Add(size)
				}
			}
		})
	}
	return served
}

func TestFloodsShareByCostAndALightCallerDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore[string](1000, 100)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var senders sync.WaitGroup
		large, small := startFlood(ctx, &senders, s, "large", 400, 10), startFlood(ctx, &senders, s, "small", 50, 100)
		for time.Sleep(time.Second); ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
			if waitTime, _ := useSemaphore(ctx, s, "light", 80); waitTime > 0 {
				t.Errorf("the light caller has waited for %s", waitTime)
			}
		}
		senders.Wait()
		if ratio := float64(large.Load()) / float64(small.Load()); math.Abs(ratio-1) > 0.05 || large.Load() < 300_000 {
			t.Errorf("the floods were served %d and %d, expected equal sums of at least 300,000", large.Load(), small.Load())
		}
	})
}

func TestNewFloodSoonRanksBehindASteadyCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore[string](1000, 500)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var senders sync.WaitGroup
		for index := 0; ctx.Err() == nil; index++ {
			if index == 1000 {
				startFlood(ctx, &senders, s, "flood", 100, 100)
			}
			senders.Go(func() {
				if waitTime, _ := useSemaphore(ctx, s, "steady", 300); waitTime > 100*time.Millisecond {
					t.Errorf("request %d has waited for %s, expected at most 100 ms", index, waitTime)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		senders.Wait()
	})
}

func TestReserveIsFreeWhileAStalledFloodExceedsALoweredLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore[string](10_000, 100)
		require.NoError(t, s.Acquire(t.Context(), "flood", 10_000, 100_000))
		s.SetLimits(1000, 100)
		for range 200 {
			if s.MustYield("flood"); s.IsLight("flood") {
				t.Fatal("the flood has become light during its stall")
			}
			if waitTime, err := useSemaphore(t.Context(), s, "light", 100); waitTime > 0 || err != nil {
				t.Fatalf("the light caller has waited for %s with the error %v", waitTime, err)
			}
		}
		if !s.MustYield("flood") || s.MustYield("light") || s.TryAcquire("flood", 1, 1) || s.TryAcquire("light", 101, 1) {
			t.Error("expected that only the flood must yield, and that neither caller gets more than the reserve of a light one")
		}
		if time.Sleep(time.Minute); s.MustYield("flood") {
			t.Error("the only caller must yield")
		}
	})
}

func TestRandomRequestsStayWithinTheLimitsAndLeaveNothing(t *testing.T) {
	const limit, reserve = 1000, 200
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore[string](limit, reserve)
		var senders sync.WaitGroup
		for seed := range uint64(40) {
			senders.Go(func() {
				random, caller := rand.New(rand.NewPCG(seed, 0)), string(rune('a'+seed*seed%7))
				for range 100 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(100))*time.Millisecond)
					_, _ = useSemaphore(ctx, s, caller, 1+random.Int64N(1+random.Int64N(limit))) // Some time out.
					if cancel(); s.GetUsed() > limit+reserve {
						t.Errorf("%d are in use, expected at most %d", s.GetUsed(), limit+reserve)
					}
				}
			})
		}
		senders.Wait()
		if s.used != 0 || s.reserveUsed != 0 || len(s.waiting) > 0 || !s.TryAcquire("large", 2*limit, 1) {
			t.Errorf("%d and %d of the reserve are in use with %d waiting callers, expected none, and space for any size", s.used, s.reserveUsed, len(s.waiting))
		}
	})
}
