package execute

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (c *testCluster) planScan(request query.OffsetScanRequest) *ScanPlan {
	plan, err := c.engine.PlanScan(context.Background(), c.getView(), request)
	require.NoError(c.t, err)
	return plan
}

// expireFirstWindow removes the oldest window, or only its row shards if isPinned.
func (c *testCluster) expireFirstWindow(isPinned bool) {
	expired := *c.layout.Windows[0]
	c.layout.RowsExpiredThrough, c.layout.Windows = expired.ID, slices.Clone(c.layout.Windows)
	if isPinned {
		expired.Version, expired.Shards[layout.RowShard] = c.layout.Version+1, slices.Repeat([]layout.Shard{{IsLost: true}}, len(expired.Shards[layout.RowShard]))
		c.layout.Windows[0] = &expired
	} else {
		c.layout.ExpiredThrough, c.layout.Windows = expired.ID, c.layout.Windows[1:]
	}
	c.publishLayout()
}

func TestScanOffsetsFailsIfMatchesExpireBeforeTheyAreRead(t *testing.T) {
	expireSegments := func(c *testCluster) {
		for _, n := range c.nodes {
			for _, replica := range n.storage {
				require.NoError(c.t, replica.DropThrough(6))
			}
		}
	}
	for name, test := range map[string]struct {
		hasWindows bool
		expire     func(*testCluster)
	}{
		"window":        {true, func(c *testCluster) { c.expireFirstWindow(false) }},
		"pinned window": {true, func(c *testCluster) { c.expireFirstWindow(true) }},
		"segment":       {false, expireSegments},
		"later round": {false, func(c *testCluster) {
			c.openWindow(2)
			c.commitRound()
			c.dropRegroupedRows()
			c.expireFirstWindow(true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, func(c *testCluster) {
				if test.hasWindows {
					c.addWindows(2, 2)
				}
				c.addSegments(10, 2)
				// No row of the first 6 offsets is as late as the last row.
				spans := c.selectRows(record.Traces, nil)
				late := query.Query{Signal: record.Traces, StartTime: spans[0].Time}
				for _, row := range spans {
					late.StartTime = max(late.StartTime, row.Time)
				}
				whole := c.planScan(query.OffsetScanRequest{Query: query.Query{Signal: record.Traces}, Offsets: slices.Clone(c.offsets)})
				unaffected := c.planScan(query.OffsetScanRequest{Query: late, Offsets: slices.Clone(c.offsets)})
				test.expire(c)
				var mutex sync.Mutex
				scan := func(plan *ScanPlan) (rowCount int, err error) {
					err = c.engine.ScanOffsets(context.Background(), plan, func(string, error) {}, func(rows []record.Row, _ layout.Round) error {
						mutex.Lock()
						defer mutex.Unlock()
						rowCount += len(rows)
						return nil
					})
					return rowCount, err
				}
				if rowCount, err := scan(whole); !status.Is(err, status.Gone) {
					t.Errorf("ScanOffsets = %v after %d of %d rows, expected %s", err, rowCount, len(spans), status.Gone)
				}
				if name != "later round" {
					if rowCount, err := scan(unaffected); err != nil || rowCount == 0 {
						t.Errorf("ScanOffsets of later rows = %v after %d rows, expected success", err, rowCount)
					}
				}
				// A plan with the earlier sources has the outcome of the earlier plan.
				for _, earlier := range []*ScanPlan{whole, unaffected} {
					request := earlier.OffsetScanRequest
					request.EarlierSources = &earlier.Sources
					expectedCount, expectedErr := scan(earlier)
					rowCount := 0
					repeated, err := c.engine.PlanScan(context.Background(), c.getView(), request)
					if err == nil {
						rowCount, err = scan(repeated)
					}
					if status.Is(err, status.Gone) != status.Is(expectedErr, status.Gone) || expectedErr == nil && rowCount != expectedCount {
						t.Errorf("a repeated scan = %v after %d rows, expected %v after %d", err, rowCount, expectedErr, expectedCount)
					}
				}
				if _, err := scan(c.planScan(whole.OffsetScanRequest)); err != nil {
					t.Errorf("ScanOffsets of a plan after the expiry = %v, expected success", err)
				}
			})
		})
	}
}
