package execute

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (n *testNode) ReadHeadOnNode(ctx context.Context, node cluster.NodeID) (uint64, error) {
	return n.cluster.nodes[node].tombstones.View().Stamp().Sequence, n.refreshEntries(ctx, node)
}

// refreshEntries copies the provisional entries of the coordinator, which stand for those of the controllers.
func (n *testNode) refreshEntries(ctx context.Context, _ cluster.NodeID) error {
	return n.provisional.Apply(ctx, n.cluster.nodes[coordinatorID].provisional.View().ComputeDelta(n.provisional.View().Version))
}

// A query reads the head, a link tombstone is committed, and the trace gets a record before the query reaches storage.
func TestQueryInProgressIsMaskedByLinkEntriesThatPrecedeItsRows(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(1, 2)
		c.checkAllSpans()
		view, rows := c.getView(), c.generateRows(0, 8)
		traceID := rows[slices.IndexFunc(rows, func(row record.Row) bool { return row.Signal == record.Traces })].TraceID
		delta := tombstone.Delta{Through: 1, Links: []tombstone.Link{{Sequence: 1, Erasure: 1, Trace: view.Digester().DigestTrace(&traceID)}}}
		require.NoError(c.t, c.nodes[coordinatorID].tombstones.Apply(delta))
		c.storeRows(0, rows, 2)
		time.AfterFunc(100*time.Millisecond, func() {
			for id := range maps.Keys(c.nodes) {
				if id != coordinatorID {
					require.NoError(c.t, c.nodes[id].tombstones.Apply(delta))
				}
			}
		})
		counted, err := c.engine.Count(context.Background(), view, query.CountRequest{Query: query.Query{Signal: record.Traces}})
		require.NoError(c.t, err)
		time.Sleep(time.Second)
		remaining, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}})
		require.NoError(c.t, err)
		if storedCount := len(c.selectRows(record.Traces, nil)); counted.Count != remaining.Count || int(remaining.Count) == storedCount {
			c.t.Errorf("the query counts %d of %d spans, expected the %d that the link tombstone leaves", counted.Count, storedCount, remaining.Count)
		}
	})
}
