package execute

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (n *testNode) ReadHeadOnNode(ctx context.Context, node cluster.NodeID) (logpos.Sequence, error) {
	n.headReadCount.Add(1)
	return n.cluster.nodes[node].tombstones.View().Stamp().Sequence, n.refreshEntries(ctx, node)
}

// refreshEntries copies the provisional entries of the coordinator, which stand for those of the controllers.
func (n *testNode) refreshEntries(ctx context.Context, _ cluster.NodeID) error {
	return n.provisional.Apply(ctx, n.cluster.nodes[coordinatorID].provisional.View().ComputeDelta(n.provisional.View().Version))
}

// A query reads the head, a link tombstone is committed, and the trace gets a record before the query reaches storage.
func TestQueryInProgressIsMaskedByLinkEntriesThatPrecedeItsRows(t *testing.T) {
	testQueryInProgress(t, func(*testCluster) {})
}

func TestQueryInProgressIsMaskedAtOffsetsThatARollbackUsesAgain(t *testing.T) {
	testQueryInProgress(t, func(c *testCluster) {
		replicas, lostOffsets := c.clusterMap.Partitions[0].Storage, store.Range{After: c.offsets[0], Through: c.offsets[0] + 8}
		for _, replica := range replicas {
			require.NoError(c.t, c.nodes[replica.Node].storage[0].Build(c.t.Context(), nil, lostOffsets, watermark.Stamp{}, time.Now(), 0))
		}
		for range 10 {
			c.checkAllSpans() // Each copy confirms its offsets.
		}
		for _, replica := range replicas {
			require.NoError(c.t, c.nodes[replica.Node].storage[0].TruncateAfter(c.t.Context(), lostOffsets.After))
		}
	})
}

func testQueryInProgress(t *testing.T, prepare func(*testCluster)) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(1, 2)
		c.checkAllSpans()
		prepare(c)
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

func newTraceQuery(traceID [16]byte) query.Query {
	return query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(expression.FieldTraceID, expression.Equal, string(expression.AppendID(nil, traceID[:])))}}
}

func TestLookupWithoutAMatchWaitsForNoTombstoneAndNoHead(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addWindows(2, 4)
		c.addSegments(1, 2)
		c.erase(c.findRiderID(), coordinatorID)
		for _, absent := range []query.Query{
			newTraceQuery([16]byte{1}), {Signal: record.Traces, Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, "absent-rider")}},
		} {
			counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: absent})
			require.NoError(c.t, err)
			if lines := c.searchAll(query.SearchRequest{Query: absent, Limit: 10}); counted.Count != 0 || len(lines) != 0 {
				c.t.Errorf("%+v counts %d and finds %d spans, expected none", absent, counted.Count, len(lines))
			}
		}
		for id, node := range c.nodes {
			if count := node.headReadCount.Load(); count != 0 {
				c.t.Errorf("node %d had the head read %d times, expected 0", id, count)
			}
		}
	})
}

// The storage nodes get each ledger entry after the lookup has reached them. A link tombstone even follows the view of the lookup.
func TestLookupsOnLaggingNodesEqualTheModel(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addWindows(2, 4)
		random := rand.New(rand.NewPCG(1, 2))
		var erasures []func(storedRow) bool
		for step := range 45 {
			for id := range c.offsets {
				c.addSegment(cluster.PartitionID(id), 1) // Each copy has unconfirmed rows.
			}
			for _, isErased := range erasures {
				c.rows = slices.DeleteFunc(c.rows, isErased) // The erased riders keep sending.
			}
			spans := c.selectRows(record.Traces, func(row *storedRow) bool {
				_, isNamed := record.FindAttribute(row.Attributes, workload.RiderKey)
				return isNamed
			})
			span, view := spans[random.IntN(len(spans))], c.getView()
			value, _ := record.FindAttribute(span.Attributes, workload.RiderKey)
			riderID := string(value.Bytes())
			rider, err := view.Matcher().DigestSubject(workload.RiderKey, riderID)
			require.NoError(c.t, err)
			delta := tombstone.Delta{After: view.Stamp().Sequence, Through: view.Stamp().Sequence + 1}
			isErased := func(storedRow) bool { return false }
			switch {
			case step%3 == 0:
				delta.Tombstones = []tombstone.Tombstone{{Sequence: delta.Through, Digest: rider}}
				isErased = func(row storedRow) bool { return slices.Contains(row.Subjects, rider) }
			case step%3 == 1 && span.Position.Offset > c.layout.GetFrontier(span.partition):
				delta.Links = []tombstone.Link{{Sequence: delta.Through, Erasure: 1, Trace: view.Digester().DigestTrace(&span.TraceID)}}
				isErased = func(row storedRow) bool {
					if row.TraceID != span.TraceID || row.Signal == record.Metrics {
						return false
					}
					sequence, err := c.getView().CheckRow(new(row.Clone()))
					require.NoError(c.t, err)
					return sequence != 0
				}
			}
			require.NoError(c.t, c.nodes[coordinatorID].tombstones.Apply(delta))
			if c.rows, erasures = slices.DeleteFunc(c.rows, isErased), append(erasures, isErased); delta.Links == nil {
				view = c.getView()
			}
			for id, node := range c.nodes {
				if id != coordinatorID {
					time.AfterFunc(time.Duration(10+random.IntN(200))*time.Millisecond, func() { require.NoError(c.t, node.tombstones.Apply(delta)) })
				}
			}
			selected, expected := newTraceQuery(span.TraceID), c.selectRows(record.Traces, func(row *storedRow) bool { return row.TraceID == span.TraceID })
			if random.IntN(2) == 0 {
				selected.Filters = []expression.Filter{newFilter(workload.RiderKey, expression.Equal, riderID)}
				expected = c.selectRows(record.Traces, func(row *storedRow) bool { return slices.Contains(row.Subjects, rider) })
			}
			if random.IntN(2) == 0 {
				counted, err := c.engine.Count(c.t.Context(), view, query.CountRequest{Query: selected, GroupBy: []expression.Key{{Name: expression.ServiceNameKey}}})
				require.NoError(c.t, err)
				var groupedCount uint64
				for _, group := range counted.Groups {
					groupedCount += group.Count
				}
				if counted.Count != uint64(len(expected)) || groupedCount != counted.Count {
					c.t.Fatalf("step %d counts %d spans, and %d in groups, expected %d", step, counted.Count, groupedCount, len(expected))
				}
			} else {
				found, err := c.engine.Search(c.t.Context(), view, query.SearchRequest{Query: selected, Limit: query.MaxLimit})
				require.NoError(c.t, err)
				c.requireLines(fmt.Sprint("step ", step), formatRows(found.Rows), formatModel(expected[:min(len(expected), query.MaxLimit)]))
			}
			time.Sleep(time.Second)
		}
	})
}
