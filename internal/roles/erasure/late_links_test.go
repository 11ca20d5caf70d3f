package erasure_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (f *fakeFinder) ResolveMarkers(ctx context.Context, request discovery.MarkerRequest) (err error) {
	if f.update(func() { err = f.failure }); err != nil {
		return err
	}
	var found discovery.Findings
	for _, row := range request.Rows {
		found.Links = append(found.Links, tombstone.Link{Erasure: link.GetMarkerNumber(row.Owners[0]), Owner: row.Owners[0], Trace: row.TraceID, SettledThrough: time.Minute})
	}
	_, err = request.Commit(ctx, found)
	return err
}

func (n *testNode) settleTrace(trace int) error {
	rows := []record.Row{{Signal: record.Links, TraceID: makeTrace(trace), Owners: []record.Owner{link.NewPendingMarker(0, 1)}}}
	return n.ledger.Links.CommitLinkTombstones(context.Background(), 0, string(record.AppendBatch(nil, rows)))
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
					require.NoError(t, node.settleTrace(sender*traceCount+index))
				}
			})
		}
		time.Sleep(time.Second)
		node.waitForCompletion(node.erase("user.id", "r-2"))
		if actual := node.countLinks(); actual > senderCount*traceCount/2 {
			t.Errorf("the second erasure is completed after %d link tombstones, expected it within the first half", actual)
		}
		senders.Wait()
		head := must(node.ledger.ReadHead(t.Context()))
		if actual := must(node.tombstones.WaitFor(t.Context(), head)).CountLinksAfter(0); actual != senderCount*traceCount || head > 2*traceCount {
			t.Errorf("%d sequences have %d link tombstones, expected at most %d and %d", head, actual, 2*traceCount, senderCount*traceCount)
		}
	})
}

func TestReadsWaitForUnreadableLinksAcrossFailover(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.update(func() { c.finder.failure = &discovery.SourceError{Cause: errors.New("connection refused")} })
		require.NoError(t, node.settleTrace(1))
		time.Sleep(time.Second)
		startedAt := time.Now()
		if require.NoError(t, node.settleTrace(2)); time.Since(startedAt) > 500*time.Millisecond {
			t.Errorf("a batch waits %v while the links are known to be unreadable, expected one commit", time.Since(startedAt))
		}
		leaderIndex := c.findLeaderIndex()
		disk := c.crashNode(leaderIndex)
		c.findLeaderIndex()
		c.startNode(leaderIndex, disk, "/data")
		if _, err := node.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead() = %v before the discovery, expected %v", err, status.Unavailable)
		}
		c.finder.addLinks(1, 1, 2)
		c.finder.update(func() { c.finder.failure = nil })
		head := must(node.ledger.ReadHead(t.Context()))
		if actual := must(node.tombstones.WaitFor(t.Context(), head)).CountLinksAfter(0); actual != 2 {
			t.Errorf("the head has %d link tombstones, expected 2", actual)
		}
	})
}

func TestReadsWaitForDiscoveryAfterLostSequences(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.waitForCompletion(node.erase("user.id", "r-1"))
		c.finder.update(func() { c.finder.failure = &discovery.SourceError{Cause: errors.New("connection refused")} })
		lostBarrierSequence := must(node.ledger.ReadHead(t.Context())) + 1
		require.NoError(t, c.nodes[c.findLeaderIndex()].service.Recoverer.SkipLostSequences(t.Context(), lostBarrierSequence))
		if _, err := node.ledger.ReadHead(t.Context()); !status.Is(err, status.Unavailable) {
			t.Errorf("ReadHead() = %v before the discovery, expected %v", err, status.Unavailable)
		}
		c.finder.addLinks(1, 1, 2)
		c.finder.update(func() { c.finder.failure = nil })
		head := must(node.ledger.ReadHead(t.Context()))
		if actual := must(node.tombstones.WaitFor(t.Context(), head)).CountLinksAfter(0); actual != 2 {
			t.Errorf("the head has %d link tombstones, expected 2", actual)
		}
	})
}
