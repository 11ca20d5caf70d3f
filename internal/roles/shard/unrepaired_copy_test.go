package shard

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countIndexedRows counts the rows of the row shard as a query does, from the count index where possible.
func (n *testNode) countIndexedRows() (rowCount int, err error) {
	c := n.owner
	selection := &store.ShardSelection{Selection: store.Selection{Signal: record.Traces, UsesGroupCounts: true, OmitTime: true, OmitPosition: true}, View: c.tombstones.View()}
	selection.Offsets.Through = logpos.Offset(c.layout.Committed)
	n.OpenShards(c.t.Context(), slices.Values([]layout.ShardID{rowShard}), c.layout.Version, selection, func(_ layout.ShardID, _ int, snapshot *store.Snapshot, openErr error) {
		if err = openErr; err != nil {
			return
		}
		defer snapshot.Release()
		plan, planErr := snapshot.Plan(selection.Selection, selection.View)
		require.NoError(c.t, planErr)
		buffer, groupCounts := new(store.PageBuffer), new(store.GroupCounts)
		for _, page := range plan.Pages {
			rows, pageErr := plan.CountPage(page, buffer, groupCounts, nil)
			require.NoError(c.t, pageErr)
			rowCount += len(rows)
		}
		groupCounts.Flush()
		addRows := func(_ *record.Row, count uint64) error {
			rowCount += int(count)
			return nil
		}
		err = errors.Join(plan.ForEachTallied(buffer, groupCounts, addRows), groupCounts.ForEachService(addRows))
	})
	return rowCount, err
}

func (n *testNode) requireIndexedRowCount(expected int) {
	n.owner.t.Helper()
	if rowCount, err := n.countIndexedRows(); err != nil || rowCount != expected {
		n.owner.t.Fatalf("node %d counts %d rows with error %v, expected %d", n.id, rowCount, err, expected)
	}
}

// damageBothCopies commits a round and damages the same page of its two copies. It returns the damage that node 1 reports.
func (c *testCluster) damageBothCopies() (damageID uint64, lostRowCount int) {
	c.commitRounds(1)
	for _, n := range []*testNode{c.nodes[1], c.nodes[2]} {
		n.damageFile(len(n.listPaths(rowShard))-1, 40)
	}
	c.nodes[1].start(c.layout)
	c.nodes[2].start(c.layout)
	finishBackgroundWork()
	damage := c.nodes[1].findReport(rowShard).Damage
	if len(damage) != 1 || damage[0].LostRowCount <= 0 {
		c.t.Fatalf("Damage = %+v, expected one range with lost rows", damage)
	}
	return damage[0].ID, int(damage[0].LostRowCount)
}

// delayRepair postpones the next job of the row shard by delay.
func (n *testNode) delayRepair(delay time.Duration) {
	for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
		n.mutex.Lock()
		held := n.shards[rowShard]
		isRunning, held.nextTime = held.isRunning, time.Now().Add(delay)
		n.mutex.Unlock()
	}
}

// A retry restores the rows that the rewritten copy lacks, so a count of the other copy would include them twice.
func TestRowShardsAreNotIntactWhileACopyCountsDiscardedRows(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		damageID, lostRowCount := c.damageBothCopies()
		expected := len(c.committed[rowShard]) - lostRowCount
		c.nodes[2].delayRepair(90 * time.Second)
		c.changeLayout(func(l *layout.Layout, _ *layout.Window) { l.AcceptedDamage = []uint64{damageID} })
		finishBackgroundWork()
		c.nodes[1].requireIndexedRowCount(expected)
		c.nodes[2].requireIndexedRowCount(expected + lostRowCount)
		if err := CheckRowShardsIntact(t.Context(), c.nodes[1].config.Transport, c.layout); !status.Is(err, status.Unavailable) {
			t.Fatalf("CheckRowShardsIntact() = %v before the repair of node 2, expected status.Unavailable", err)
		}
		finishBackgroundWork()
		c.nodes[2].requireIndexedRowCount(expected)
		require.NoError(t, CheckRowShardsIntact(t.Context(), c.nodes[1].config.Transport, c.layout))
	})
}
