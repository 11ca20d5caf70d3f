package execute

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/stores/store"
)

// delayedReplicas opens each storage snapshot after delay.
type delayedReplicas struct {
	Replicas
	delay time.Duration
}

func (r delayedReplicas) OpenStorage(ctx context.Context, id cluster.PartitionID, minThrough logpos.Offset) (*store.Snapshot, bool, error) {
	time.Sleep(r.delay)
	return r.Replicas.OpenStorage(ctx, id, minThrough)
}

func TestOverloadedAttemptDoesNotCancelTheOther(t *testing.T) {
	for name, test := range map[string]struct {
		// Index 0 is the primary and index 1 is the hedge.
		delays        [2]time.Duration
		isOverloaded  [2]bool
		expectedError error
	}{
		"hedge":   {delays: [2]time.Duration{3 * fanout.HedgeDelay, 0}, isOverloaded: [2]bool{false, true}},
		"primary": {delays: [2]time.Duration{2 * fanout.HedgeDelay, 3 * fanout.HedgeDelay}, isOverloaded: [2]bool{true, false}},
		"both":    {delays: [2]time.Duration{3 * fanout.HedgeDelay, 0}, isOverloaded: [2]bool{true, true}, expectedError: errMemoryExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				c.addSegment(0, 60)
				for index, delay := range test.delays {
					node := c.nodes[firstStorageID+cluster.NodeID(index)]
					node.server.replicas = delayedReplicas{node, delay}
					if test.isOverloaded[index] {
						node.server.memory.availableBytes, node.server.memory.exceededBy = 0, &reservation{}
					}
				}
				result, err := c.engine.Search(context.Background(), c.getView(), query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: len(c.rows)})
				if !errors.Is(err, test.expectedError) {
					c.t.Fatalf("error = %v, expected %v", err, test.expectedError)
				}
				if err == nil {
					c.requireLines("Search", formatRows(result.Rows), formatModel(c.selectRows(record.Traces, nil)))
				}
			})
		})
	}
}
