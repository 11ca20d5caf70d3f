package erasure_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestEveryLateLinkIsProvisionalOrHasItsTombstoneAmongOverlappingSearches(t *testing.T) {
	const traceCount, maxSearchCount = 120, 4
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, random := c.nodes[3], rand.New(rand.NewPCG(1, 2))
		node.waitForCompletion(node.erase("user.id", "r-1"))
		var runningCount, maxRunningCount int
		c.finder.update(func() {
			c.finder.onSearch = func() (err error) {
				var duration time.Duration
				c.finder.update(func() {
					runningCount++
					maxRunningCount, duration = max(maxRunningCount, runningCount), time.Duration(random.IntN(8000))*time.Millisecond
					if random.IntN(4) == 0 {
						err = errors.New("connection reset")
					}
				})
				time.Sleep(duration)
				c.finder.update(func() { runningCount-- })
				return err
			}
		})
		for trace := range traceCount {
			require.NoError(t, node.commitTraces(trace, 1))
			time.Sleep(300 * time.Millisecond)
			must(node.ledger.ReadHead(t.Context()))
			entries := node.ledger.ProvisionalSet().View()
			for earlier := range trace + 1 {
				if !entries.ContainsAny(makeTrace(earlier).Hash()) && len(must(node.tombstones.View().FindLinks(makeTrace(earlier)))) == 0 {
					t.Fatalf("trace %d of %d has neither a provisional entry nor a link tombstone", earlier, trace+1)
				}
			}
		}
		linkCount := node.waitForResolution(t)
		c.finder.update(func() {
			if linkCount != traceCount || maxRunningCount != maxSearchCount {
				t.Errorf("up to %d searches at once have made %d link tombstones, expected %d and %d", maxRunningCount, linkCount, maxSearchCount, traceCount)
			}
		})
	})
}

func TestWaitingReadsShareTheirPollsAndEndWithTheLinkTombstone(t *testing.T) {
	const readCount, waitTime = 50, 5 * time.Second
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		origin, delegate := c.nodes[0], c.nodes[1]
		origin.waitForCompletion(origin.erase("user.id", "r-1"))
		c.finder.update(func() { c.finder.onSearch = func() error { time.Sleep(waitTime); return nil } })
		require.NoError(t, origin.commitTraces(1, 1))
		ctx := provisional.WithOrigin(t.Context(), origin.transport.LocalID())
		var readers sync.WaitGroup
		var resolvedCount atomic.Int64
		for index := range readCount {
			readers.Go(func() {
				// The delegate scans too.
				scanner := c.nodes[1+index%3]
				entries := scanner.ledger.ProvisionalSet()
				require.NoError(t, entries.Refresh(ctx, delegate.transport.LocalID()))
				require.NoError(t, entries.WaitUntilResolved(ctx, delegate.transport.LocalID(), entries.View(), provisional.ReadTimeout))
				resolvedCount.Add(int64(len(must(scanner.tombstones.View().FindLinks(makeTrace(1))))))
			})
		}
		readers.Wait()
		callCount := c.countCalls("erasure.read_peer_head")
		if resolvedCount.Load() != readCount || callCount == 0 || callCount > readCount {
			t.Errorf("%d of %d reads have the link tombstone after %v calls, expected all, and at most one call for each", resolvedCount.Load(), readCount, callCount)
		}
	})
}

func TestRefiledErasureCompletesOnlyAfterTheLateLinksBeforeIt(t *testing.T) {
	for searchTime, isStalled := range map[time.Duration]bool{8 * time.Second: false, time.Hour: true} {
		runCluster(t, 4, func(t *testing.T, c *testCluster) {
			node := c.nodes[3]
			node.waitForCompletion(node.erase("user.id", "r-1"))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			c.finder.update(func() { c.finder.onSearch = func() error { return platform.Sleep(ctx, searchTime) } })
			require.NoError(t, node.commitTraces(1, 1))
			node.waitForCompletion(node.erase("user.id", "r-1"))
			if linkCount, passCount := node.countLinks(), c.finder.completePassCount.Load(); (linkCount == 0) != isStalled || (passCount > 0) != isStalled {
				t.Errorf("with a search of %s, the erasure is completed after %d link tombstones and %d passes over all markers, expected such a pass only if it stalls, and else the tombstone",
					searchTime, linkCount, passCount)
			}
		})
	}
}

// A search outlasts the timeout of a batch, and each batch alone fills the queue.
func TestRetriesAtAFullQueueAreAcknowledgedAndLeaveItEmpty(t *testing.T) {
	const senderCount, searchTime = 8, 5 * time.Second
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.update(func() { c.finder.onSearch = func() error { time.Sleep(searchTime); return nil } })
		var senders sync.WaitGroup
		var retryCount atomic.Int64
		deadline := time.Now().Add(2 * senderCount * searchTime)
		for sender := range senderCount {
			senders.Go(func() {
				for ; time.Now().Before(deadline); retryCount.Add(1) {
					if node.commitTraces(sender*maxProvisionalCount, maxProvisionalCount) == nil {
						return
					}
				}
				t.Errorf("the batch of sender %d is refused until the deadline, expected a success within two searches for each sender", sender)
			})
		}
		senders.Wait()
		if node.waitForResolution(t); retryCount.Load() == 0 {
			t.Error("no batch was repeated, expected a full queue")
		}
		for trace := range senderCount * maxProvisionalCount {
			if len(must(node.tombstones.View().FindLinks(makeTrace(trace)))) == 0 {
				t.Fatalf("trace %d has no link tombstone", trace)
			}
		}
	})
}
