package erasure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLedgerRetainsALinkUntilItsErasureOrExpiry(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, trace := c.nodes[3], makeTrace(1)
		must(node.ledger.AddRules(t.Context(), subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"holder"}}}}))
		erased, linked, later, kept := node.makeOwner("r-1"), node.makeOwner("r-2"), node.makeOwner("r-3"), node.makeOwner("r-4")
		c.finder.update(func() { c.finder.ownersByHash = map[uint64]record.Owner{trace.Hash(): linked} })
		expectOwners := func(expected ...record.Owner) {
			t.Helper()
			var stored record.Batch
			require.NoError(t, record.DecodeBatch(&stored, must(node.ledger.Links.ReadLinkHistory(t.Context(), trace[:])).Rows))
			isMissing := func(owner record.Owner) bool { return !slices.Contains(stored.Rows[0].Owners, owner) }
			if len(stored.Rows) != 1 || len(stored.Rows[0].Owners) != len(expected) || slices.ContainsFunc(expected, isMissing) {
				t.Fatalf("the ledger has the rows %v, expected one with the owners %v", stored.Rows, expected)
			}
		}
		node.waitForCompletion(node.erase("user.id", "r-1"))
		for range 2 {
			require.NoError(t, node.ledger.Links.RetainLinks(t.Context(), []record.Row{{Signal: record.Links, TraceID: trace, Owners: []record.Owner{erased, linked, later, kept}}}, 0))
		}
		expectOwners(later, kept)

		filed := node.erase("user.id", "r-3")
		node.waitForCompletion(filed)
		if links := must(node.tombstones.View().FindLinks(trace)); len(links) != 1 || links[0].Erasure != logpos.Sequence(filed.Sequence) {
			t.Errorf("the trace has the link tombstones %v at the completion, expected one of erasure %d", links, filed.Sequence)
		}
		expectOwners(kept)

		time.Sleep(2 * retention)
		require.NoError(t, control.ScanPrefix(c.nodes[c.findLeaderIndex()].group, "e/retained/", func(pair control.Pair) error {
			t.Errorf("the ledger has the key %q after the retention", pair.Key)
			return nil
		}))
	})
}

func TestRetainedLinkOfAnExpiredRecordExpiresByItsLatestArrival(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node, early, extended := c.nodes[3], makeTrace(1), makeTrace(2)
		node.addAlias(t)
		time.Sleep(retention)
		retainLink := func(trace record.TraceDigest, arrival time.Duration) {
			row := record.Row{Signal: record.Links, TraceID: trace, Time: uint64(arrival), Owners: []record.Owner{node.makeOwner("r-1")}}
			require.NoError(t, node.ledger.Links.RetainLinks(t.Context(), []record.Row{row}, 0))
		}
		retainLink(early, time.Second)
		for _, arrival := range []time.Duration{time.Second, retention, time.Second} {
			retainLink(extended, arrival)
		}
		time.Sleep(retention)
		var stored record.Batch
		require.NoError(t, record.DecodeBatch(&stored, must(node.ledger.Links.ReadLinkHistory(t.Context(), slices.Concat(early[:], extended[:]))).Rows))
		if len(stored.Rows) != 1 || stored.Rows[0].TraceID != extended {
			t.Errorf("the ledger has the rows %v, expected only that of the later arrival", stored.Rows)
		}
	})
}
