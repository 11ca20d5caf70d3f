package execute

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/storage"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (n *testNode) CheckFrontier(snapshot *store.Snapshot, id cluster.PartitionID, frontier logpos.Offset) error {
	return (&storage.Host{Config: storage.Config{Layouts: &n.layouts}}).CheckFrontier(snapshot, id, frontier)
}

func (n *testNode) OpenShards(ctx context.Context, ids iter.Seq[layout.ShardID], version layout.Version, selection *store.ShardSelection, visit ShardVisitor) {
	n.shards.OpenShards(ctx, ids, version, selection, func(id layout.ShardID, shardCount int, snapshot *store.Snapshot, err error) {
		n.shardOpenCount.Add(1)
		visit(id, shardCount, snapshot, err)
	})
}

// publishLayout raises the version of c.layout, and publishes it on every node but those in uninformed.
func (c *testCluster) publishLayout(uninformed ...cluster.NodeID) {
	c.layout.Version++
	for id, n := range c.nodes {
		if !slices.Contains(uninformed, id) {
			n.layouts.Publish(new(c.layout))
		}
	}
}

// editLastWindow replaces the last window of c.layout with a copy, and returns that.
func (c *testCluster) editLastWindow() *layout.Window {
	c.layout.Windows = slices.Clone(c.layout.Windows)
	last := &c.layout.Windows[len(c.layout.Windows)-1]
	edited := **last
	edited.Version, edited.Shards[layout.RowShard] = c.layout.Version+1, slices.Clone(edited.Shards[layout.RowShard])
	*last = &edited
	return &edited
}

// openWindow closes the last window and adds one. Its shard S is on the storage nodes with the indexes S and S+1.
func (c *testCluster) openWindow(shardCount int) {
	if c.layout.FindOpenWindow() != nil {
		c.editLastWindow().IsClosed = true
	}
	c.layout.LastWindow++
	window := &layout.Window{ID: c.layout.LastWindow, Version: c.layout.Version + 1, After: c.layout.Committed, Through: c.layout.Committed}
	storageCount := cluster.NodeID(len(c.nodes) - 2)
	for index := range cluster.NodeID(shardCount) {
		holders := []cluster.NodeID{firstStorageID + index%storageCount, firstStorageID + (index+1)%storageCount}
		window.Shards[layout.RowShard] = append(window.Shards[layout.RowShard], layout.Shard{Holders: holders})
	}
	c.layout.Windows = append(slices.Clip(c.layout.Windows), window)
}

// commitRound moves all but the last two offsets of each partition into the open window, so
// the frontier is inside a segment. Each row with a subject gets it as its owner.
func (c *testCluster) commitRound(uninformed ...cluster.NodeID) {
	c.layout.Attempt++
	c.publishLayout(uninformed...)
	window, frontier := c.editLastWindow(), make([]logpos.Offset, len(c.offsets))
	for index, offset := range c.offsets {
		frontier[index] = offset - 2
	}
	rowsByShard := map[uint32][]record.Row{}
	for index := range c.rows {
		row := &c.rows[index]
		if offset := row.Position.Offset; offset > c.layout.GetFrontier(row.partition) && offset <= frontier[row.partition] {
			key := uint64(index)
			if len(row.Subjects) > 0 {
				row.Owners, key = []record.Owner{{Digest: row.Subjects[0], Key: 1}}, segment.FingerprintSubject(row.Subjects[0])
			}
			shardIndex := window.RouteKey(layout.RowShard, key)
			rowsByShard[shardIndex] = append(rowsByShard[shardIndex], row.Row)
		}
	}
	for id, placement := range window.AllShards() {
		for _, holder := range placement.Holders {
			builder := build.NewBuilder()
			builder.Add(rowsByShard[id.Index])
			rounds := store.Range{After: logpos.Offset(c.layout.Committed), Through: logpos.Offset(c.layout.Attempt)}
			_, err := c.nodes[holder].shards.BuildRun(context.Background(), id, rounds, builder, watermark.Stamp{}, time.Now())
			require.NoError(c.t, err)
		}
	}
	// With this RowCount, ScanOffsets reads one shard at a time.
	window.Through, window.RowCount = c.layout.Attempt, int64(len(window.Shards[layout.RowShard]))*fanout.MaxTargetRowCount
	c.layout.Committed, c.layout.Frontier = c.layout.Attempt, frontier
	c.publishLayout(uninformed...)
}

// dropRegroupedRows makes the storage replicas follow the frontier.
func (c *testCluster) dropRegroupedRows() {
	for _, n := range c.nodes {
		for id, replica := range n.storage {
			require.NoError(c.t, replica.DropThrough(c.layout.GetFrontier(id)))
		}
	}
}

// addWindows adds windowCount windows with one round of new segments each.
func (c *testCluster) addWindows(windowCount, shardCount int) {
	for range windowCount {
		c.addSegments(1, 2)
		c.openWindow(shardCount)
		c.commitRound()
	}
}

// countShardSnapshots returns the number of snapshots of shards that were opened since the last call.
func (c *testCluster) countShardSnapshots() (count int64) {
	for _, n := range c.nodes {
		count += n.shardOpenCount.Swap(0)
	}
	return count
}
