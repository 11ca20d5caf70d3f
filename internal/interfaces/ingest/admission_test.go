package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

const testBodyBytes = 75_000

func requireDrained(t *testing.T, a *admission) {
	t.Helper()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.queuedBytes != 0 || a.shares.GetUsed() != 0 || len(a.queuedByCaller) != 0 {
		t.Errorf("%d bytes of %d callers are queued and %d are in the window, expected none", a.queuedBytes, len(a.queuedByCaller), a.shares.GetUsed())
	}
}

// passRequest runs serve for one request of callerName, unless a refuses it.
func passRequest(ctx context.Context, a *admission, callerName string, serve func()) error {
	permit, err := a.enqueue(callerName, testBodyBytes)
	if err != nil {
		return err
	}
	defer func() { a.finish(permit, testBodyBytes, err == nil) }()
	if err = a.waitForWindow(ctx, permit, testBodyBytes, testBodyBytes); err == nil {
		serve()
	}
	return err
}

func TestFloodKeepsThroughputAndSparesOtherCallers(t *testing.T) {
	const serviceTime, floodConcurrency, duration = 2 * time.Millisecond, 3000, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		a, core := newAdmission(DefaultBudgetBytes, 1), platform.NewSemaphore(1)
		var servedCount atomic.Int64
		serve := func() {
			core.AcquireUninterruptibly()
			time.Sleep(serviceTime)
			core.Release()
			servedCount.Add(1)
		}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var senders sync.WaitGroup
		for index := range floodConcurrency {
			senders.Go(func() {
				time.Sleep(time.Duration(index) * time.Second / floodConcurrency)
				for ctx.Err() == nil {
					if passRequest(ctx, a, "flood", serve) != nil {
						_ = platform.Sleep(ctx, time.Second)
					}
				}
			})
		}
		time.Sleep(3 * time.Second)
		for range 20 {
			start := time.Now()
			if err := passRequest(ctx, a, "bystander", serve); err != nil || time.Since(start) > 200*time.Millisecond {
				t.Errorf("a request of another caller took %s with error %v, expected at most 200 ms", time.Since(start), err)
			}
		}
		<-ctx.Done()
		if minCount := int64(duration / serviceTime * 99 / 100); servedCount.Load() < minCount {
			t.Errorf("%d requests were served, expected at least %d", servedCount.Load(), minCount)
		}
		senders.Wait()
		requireDrained(t, a)
	})
}

// Neither a slow commit nor a stalled partition is an overload of the node.
func TestLatencyWithoutOverloadQueuesNothing(t *testing.T) {
	for name, getLatency := range map[string]func(index int) time.Duration{
		"slow commits": func(int) time.Duration { return 300 * time.Millisecond },
		"stalled partition": func(index int) time.Duration {
			return [...]time.Duration{20, 20, 20, 1250}[index%4] * time.Millisecond
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newAdmission(DefaultBudgetBytes, 1)
			var senders sync.WaitGroup
			for index := range 2000 {
				time.Sleep(2 * time.Millisecond)
				senders.Go(func() {
					start := time.Now()
					err := passRequest(t.Context(), a, "sender", func() { time.Sleep(getLatency(index)) })
					if delay := time.Since(start) - getLatency(index); err != nil || delay > 0 {
						t.Errorf("%s: request %d waited for %s with error %v, expected no wait", name, index, delay, err)
					}
				})
			}
			senders.Wait()
			requireDrained(t, a)
		})
	}
}

// A smaller window does not shorten a slow fsync, and would only lower the throughput.
func TestWindowReopensWhenCommitsTurnSlow(t *testing.T) {
	const slowFrom, recoveredFrom, requestCount = 500, 2500, 6000
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(DefaultBudgetBytes, 1)
		var senders sync.WaitGroup
		for index := range requestCount {
			latency := 10 * time.Millisecond
			if index >= slowFrom && index%10 != 0 {
				latency = time.Duration(200+index*37%200) * time.Millisecond
			}
			time.Sleep(2 * time.Millisecond)
			senders.Go(func() {
				start := time.Now()
				err := passRequest(t.Context(), a, "sender", func() { time.Sleep(latency) })
				if delay := time.Since(start) - latency; index >= recoveredFrom && (err != nil || delay > 0) && !t.Failed() {
					t.Errorf("request %d waited for %s with error %v, expected no wait", index, delay, err)
				}
			})
		}
		senders.Wait()
		requireDrained(t, a)
	})
}

func TestSlowUploadsOfOneCallerLeaveSpaceForOthers(t *testing.T) {
	a := newAdmission(DefaultBudgetBytes, 1)
	uploadCount := 0
	for ; uploadCount < 100_000; uploadCount++ {
		if _, err := a.enqueue("flood", testBodyBytes); err != nil {
			break
		}
	}
	if queuedBytes := uploadCount * (testBodyBytes + requestOverheadBytes); queuedBytes < DefaultBudgetBytes/2 || queuedBytes > DefaultBudgetBytes*4/5 {
		t.Fatalf("%d uploads hold %d bytes, expected three quarters of the budget", uploadCount, queuedBytes)
	}
	for range 100 {
		if _, err := a.enqueue("bystander", testBodyBytes); err != nil {
			t.Fatal(err)
		}
	}
}

// One core serves 50 MB a second, of which the live caller offers 40%.
func TestLiveCallerGetsItsRateBesideAStormOfLargeBatches(t *testing.T) {
	const stormBytes, liveBytes, byteTime, duration = 1_200_000, 40_000, 20 * time.Nanosecond, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		a, core := newAdmission(DefaultBudgetBytes, 1), platform.NewSemaphore(1)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		sendBatch := func(caller string, bodyBytes int) error {
			permit, err := a.enqueue(caller, int64(bodyBytes/4))
			if err != nil {
				return err
			}
			defer func() { a.finish(permit, bodyBytes, err == nil) }()
			if err = a.waitForWindow(t.Context(), permit, bodyBytes/4, estimateBodyBytes(bodyBytes/4, compressionGzip)); err == nil {
				core.AcquireUninterruptibly()
				time.Sleep(time.Duration(bodyBytes) * byteTime)
				core.Release()
			}
			return err
		}
		var senders sync.WaitGroup
		for range 100 {
			senders.Go(func() {
				for ctx.Err() == nil {
					if sendBatch("storm", stormBytes) != nil {
						_ = platform.Sleep(ctx, time.Second)
					}
				}
			})
		}
		var refusedCount atomic.Int64
		for time.Sleep(3 * time.Second); ctx.Err() == nil; time.Sleep(liveBytes * byteTime * 10 / 4) {
			senders.Go(func() {
				if sendBatch("live", liveBytes) != nil {
					refusedCount.Add(1)
				}
			})
		}
		if senders.Wait(); refusedCount.Load() > 0 {
			t.Errorf("%d live batches were refused, expected none", refusedCount.Load())
		}
		requireDrained(t, a)
	})
}
