package execute

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPartialReadHasTheSpillWhileStorageIsUnreadable(t *testing.T) {
	for name, fail := range map[string]func(*testNode){
		"paused": func(n *testNode) { n.host.Pause() }, "killed": func(n *testNode) { n.host.Kill() }, "slow": func(n *testNode) { n.isSlow.Store(true) },
	} {
		for _, path := range []string{"direct", "second tier", "relay"} {
			t.Run(name+" "+path, func(t *testing.T) {
				runCluster(t, 5, func(c *testCluster) {
					switch path {
					case "second tier":
						c.engine.coordinator.MaxDirectNodeCount = 2
					case "relay":
						c.engine.coordinator.FindRelay = func() cluster.NodeID { return leaderID }
					}
					c.addWindows(1, 5)
					c.addSegments(1, 2)
					storedThrough := slices.Clone(c.offsets)
					c.addSegments(2, 0)
					for id, node := range c.nodes {
						if id >= firstStorageID {
							fail(node)
						}
					}
					expected := c.selectRows(record.Traces, func(row *storedRow) bool { return row.Position.Offset > storedThrough[row.partition] })
					selected, started := query.Query{Signal: record.Traces, AllowPartial: true}, time.Now()
					counted, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: selected})
					require.NoError(c.t, err)
					if elapsed := time.Since(started); elapsed > query.DefaultPartialTimeout+time.Second || counted.Count != uint64(len(expected)) ||
						fmt.Sprint(counted.MissingPartitions) != "[0 1 2 3 4]" || len(counted.MissingShards) != 5 {
						c.t.Fatalf("Count = %+v after %s, expected the %d spilled spans, and 5 missing partitions and shards", counted, elapsed, len(expected))
					}
					c.requireLines("Search", c.searchAll(query.SearchRequest{Query: selected, Limit: len(expected)/3 + 1}), formatModel(expected))
				})
			})
		}
	}
}

func TestPartialReadIsCompleteIfTheSpillHasEveryRow(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addSegments(2, 0)
		for id, node := range c.nodes {
			if id >= firstStorageID {
				node.host.Kill()
			}
		}
		counted, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces, AllowPartial: true}})
		require.NoError(c.t, err)
		if expectedCount := len(c.selectRows(record.Traces, nil)); counted.Count != uint64(expectedCount) || len(counted.MissingPartitions) > 0 {
			c.t.Fatalf("Count = %+v, expected all %d spans", counted, expectedCount)
		}
	})
}
