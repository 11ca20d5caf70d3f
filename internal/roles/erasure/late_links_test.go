package erasure_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (f *fakeFinder) ResolveMarkers(ctx context.Context, request discovery.MarkerRequest) (err error) {
	var onSearch func() error
	if f.update(func() { err, onSearch = f.failure, f.onSearch }); err == nil && onSearch != nil {
		err = onSearch()
	}
	if err != nil {
		return err
	}
	var found discovery.Findings
	for _, marker := range request.Markers {
		found.Links = append(found.Links, tombstone.Link{Erasure: logpos.Sequence(link.GetMarkerNumber(marker.Owner)), Owner: marker.Owner, Trace: marker.Trace, SettledThrough: time.Minute})
	}
	_, err = request.Commit(ctx, found)
	return err
}

// commitTraces commits late links of the traces from first on, as one batch.
func (n *testNode) commitTraces(first, count int) error {
	rows := make([]record.Row, count)
	for index := range rows {
		rows[index] = record.Row{Signal: record.Links, TraceID: makeTrace(first + index), Owners: []record.Owner{link.NewPendingMarker(0, 1)}}
	}
	return n.ledger.Links.CommitLinkTombstones(context.Background(), 0, string(record.AppendBatch(nil, rows)), 0, time.Time{})
}

// countLateLinks returns the provisional entries and the link tombstones that a read on n sees.
func (n *testNode) countLateLinks() (provisionalCount, linkCount int) {
	head := must(n.ledger.ReadHead(context.Background()))
	return n.ledger.ProvisionalSet().View().CountEntries(), must(n.tombstones.WaitFor(context.Background(), head)).CountLinksAfter(0)
}

func (n *testNode) waitForResolution(t *testing.T) (linkCount int) {
	t.Helper()
	waitUntil(t, "no entry is provisional", func() bool {
		var provisionalCount int
		provisionalCount, linkCount = n.countLateLinks()
		return provisionalCount == 0
	})
	return linkCount
}

func (f *fakeFinder) setUnreadable(isUnreadable bool) {
	f.update(func() {
		if f.failure = nil; isUnreadable {
			f.failure = &discovery.SourceError{Cause: errors.New("connection refused")}
		}
	})
}

func (c *testCluster) restartLeader() {
	leaderIndex := c.findLeaderIndex()
	disk := c.crashNode(leaderIndex)
	c.findLeaderIndex()
	c.startNode(leaderIndex, disk, "/data")
}

func TestErasedSenderSharesLinkEntriesAndStallsNoErasure(t *testing.T) {
	const senderCount, traceCount = 8, 100
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		var senders sync.WaitGroup
		for sender := range senderCount {
			senders.Go(func() {
				for index := range traceCount {
					require.NoError(t, node.commitTraces(sender*traceCount+index, 1))
					time.Sleep(250 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		node.waitForCompletion(node.erase("user.id", "r-2"))
		if actual := node.countLinks(); actual > senderCount*traceCount/2 {
			t.Errorf("the second erasure is completed after %d link tombstones, expected it within the first half", actual)
		}
		senders.Wait()
		node.waitForResolution(t)
		head := must(node.ledger.ReadHead(t.Context()))
		if actual := must(node.tombstones.WaitFor(t.Context(), head)).CountLinksAfter(0); actual != senderCount*traceCount || head > 2*traceCount {
			t.Errorf("%d sequences have %d link tombstones, expected at most %d and %d", head, actual, 2*traceCount, senderCount*traceCount)
		}
	})
}

func TestDelegateGroupsMarkersAndRespondsAfterTheirCommit(t *testing.T) {
	const traceCount = 300
	runCluster(t, 6, func(t *testing.T, c *testCluster) {
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
		c.finder.setUnreadable(true)
		commitAndRead := func(node *testNode, trace int) {
			require.NoError(t, node.commitTraces(trace, 1))
			if must(node.ledger.ReadHead(t.Context())); !node.ledger.ProvisionalSet().View().ContainsAny(makeTrace(trace).Hash()) {
				t.Errorf("a read after the commit of trace %d lacks its provisional entry", trace)
			}
		}
		var senders sync.WaitGroup
		for trace := range traceCount {
			senders.Go(func() { commitAndRead(c.nodes[trace%len(c.nodes)], trace) })
			time.Sleep(time.Millisecond)
		}
		if senders.Wait(); c.markerCallCount.Load() > traceCount/10 {
			t.Errorf("%d batches have made %d calls to the controllers, expected at most a tenth", traceCount, c.markerCallCount.Load())
		}
		// One of these nodes is the delegate.
		for index := controllerCount; index < len(c.nodes); index++ {
			disk := c.crashNode(index)
			commitAndRead(c.nodes[0], traceCount+index)
			c.startNode(index, disk, "/data")
		}
	})
}

func TestSlowLeaderGetsFewerCallsWithMarkers(t *testing.T) {
	// The first cluster has no delegates, and each node has up to 8 calls in flight.
	for nodeCount, maxConcurrentCount := range map[int]int64{4: 4 * 8, 12: 4} {
		runCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
			const traceCount, sendPeriod = 1000, 10 * time.Second
			c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
			for phase, delay := range []time.Duration{time.Second, 5 * time.Second, 0} {
				c.provisionalDelay.Store(int64(delay))
				c.markerCallCount.Store(0)
				var senders sync.WaitGroup
				var failureCount atomic.Int64
				for trace := range traceCount {
					senders.Go(func() {
						if c.nodes[trace%nodeCount].commitTraces(phase*traceCount+trace, 1) != nil {
							failureCount.Add(1)
						}
					})
					time.Sleep(sendPeriod / traceCount)
				}
				senders.Wait()
				if delay > 0 && c.markerCallCount.Load() > maxConcurrentCount*int64(2+sendPeriod/min(delay, 4*time.Second)) || delay <= time.Second && failureCount.Load() > 0 {
					t.Errorf("with %d nodes and commits of %s, %d of %d batches fail and the controllers get %d calls, expected at most %d at a time",
						nodeCount, delay, failureCount.Load(), traceCount, c.markerCallCount.Load(), maxConcurrentCount)
				}
				time.Sleep(3 * delay)
			}
		})
	}
}

func TestProvisionalEntriesStayUntilTheirSearchAcrossFailover(t *testing.T) {
	const traceCount = 20
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.setUnreadable(true)
		firstHead := must(node.ledger.ReadHead(t.Context()))
		for trace := range traceCount {
			require.NoError(t, node.commitTraces(trace, 1))
			if trace == traceCount/2 {
				c.restartLeader()
			}
			provisionalCount, linkCount := node.countLateLinks()
			if provisionalCount != trace+1 || linkCount != 0 || !node.ledger.ProvisionalSet().View().ContainsAny(makeTrace(trace).Hash()) {
				t.Fatalf("a read sees %d provisional entries and %d link tombstones, expected %d and 0", provisionalCount, linkCount, trace+1)
			}
		}
		if head := must(node.ledger.ReadHead(t.Context())); head != firstHead+1 {
			t.Errorf("the entries have taken %d sequences, expected one for their epoch", head-firstHead)
		}
		c.finder.setUnreadable(false)
		if linkCount := node.waitForResolution(t); linkCount != traceCount {
			t.Errorf("the entries are replaced by %d link tombstones, expected %d", linkCount, traceCount)
		}
	})
}

func TestReadsWaitForLinksBeyondTheProvisionalLimitAcrossFailover(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.setUnreadable(true)
		require.NoError(t, node.commitTraces(3, maxProvisionalCount))
		require.NoError(t, node.commitTraces(1, 1))
		time.Sleep(time.Second)
		startedAt := time.Now()
		if require.NoError(t, node.commitTraces(2, 1)); time.Since(startedAt) > 500*time.Millisecond {
			t.Errorf("a batch waits %v while the links are known to be unreadable, expected one commit", time.Since(startedAt))
		}
		c.restartLeader()
		if _, err := node.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead() = %v before the discovery, expected %v", err, status.Unavailable)
		}
		c.finder.addLinks(1, 1, 2)
		c.finder.setUnreadable(false)
		view := must(node.tombstones.WaitFor(t.Context(), must(node.ledger.ReadHead(t.Context()))))
		if actual := len(must(view.FindLinks(makeTrace(1)))) + len(must(view.FindLinks(makeTrace(2)))); actual != 2 {
			t.Errorf("the head has %d link tombstones of the traces behind the barrier, expected 2", actual)
		}
	})
}

func TestReadsWaitForDiscoveryAfterLostSequences(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.setUnreadable(true)
		lostBarrierSequence := must(node.ledger.ReadHead(t.Context())) + 1
		require.NoError(t, c.nodes[c.findLeaderIndex()].service.Recoverer.SkipLostSequences(t.Context(), lostBarrierSequence))
		if _, err := node.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead() = %v before the discovery, expected %v", err, status.Unavailable)
		}
		c.finder.addLinks(1, 1, 2)
		c.finder.setUnreadable(false)
		head := must(node.ledger.ReadHead(t.Context()))
		if actual := must(node.tombstones.WaitFor(t.Context(), head)).CountLinksAfter(0); actual != 2 {
			t.Errorf("the head has %d link tombstones, expected 2", actual)
		}
	})
}

func TestLostEntryStaysOnANodeUntilItHasTheLinkTombstoneOfTheBarrier(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *testCluster) {
		coordinator, scanner := c.nodes[3], c.nodes[4]
		coordinator.waitForCompletion(coordinator.erase("user.id", "r-1"))
		require.NoError(t, coordinator.commitTraces(0, 1))
		coordinator.waitForResolution(t)
		var snapshots [controllerCount]vfs.FS
		for index := range snapshots {
			snapshots[index] = c.nodes[index].env.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		}
		c.finder.setUnreadable(true)
		require.NoError(t, coordinator.commitTraces(1, 1))
		entries, peer := scanner.ledger.ProvisionalSet(), coordinator.transport.LocalID()
		require.NoError(t, entries.Refresh(t.Context(), peer))
		awaited := entries.View()

		for index := range snapshots {
			c.crashNode(index)
		}
		var starts sync.WaitGroup
		for index, snapshot := range snapshots {
			starts.Go(func() { c.startNode(index, snapshot, "/data") })
		}
		starts.Wait()
		// Restarted controllers of a real node do this by themselves.
		must(c.nodes[c.findLeaderIndex()].service.Ledger.Commands.Provisional.Invalidate.Propose(t.Context(), &struct{}{}))
		waitUntil(t, "the node has the read barrier", func() bool { return scanner.tombstones.View().Stamp().Sequence > awaited.Summarize().Sequence })
		c.finder.addLinks(1, 1, 1)
		c.finder.setUnreadable(false)
		require.NoError(t, entries.WaitUntilResolved(t.Context(), peer, awaited, time.Minute))
		if links := must(scanner.tombstones.View().FindLinks(makeTrace(1))); len(links) != 1 {
			t.Errorf("the wait for a lost entry has ended with %d link tombstones of its trace on the node, expected 1", len(links))
		}
	})
}

func TestTwoLevelsOfDelegatesAddLessThanTheDelayOfABusyLeader(t *testing.T) {
	const nodeCount, traceCount, commitDelay = 12, 1000, 100 * time.Millisecond
	runCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
		c.provisionalDelay.Store(int64(commitDelay))
		var senders sync.WaitGroup
		var totalTime atomic.Int64
		for trace := range traceCount {
			senders.Go(func() {
				startedAt := time.Now()
				require.NoError(t, c.nodes[trace%nodeCount].commitTraces(trace, 1))
				totalTime.Add(int64(time.Since(startedAt)))
			})
			time.Sleep(5 * time.Millisecond)
		}
		senders.Wait()
		// A call to the leader waits for one and a half commits on average.
		if meanTime, maxTime := time.Duration(totalTime.Load()/traceCount), 3*commitDelay; meanTime > maxTime {
			t.Errorf("a batch waits %s of virtual time on average, expected at most %s", meanTime, maxTime)
		}
	})
}
