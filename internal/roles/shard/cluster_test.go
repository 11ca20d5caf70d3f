package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simnet"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

const shardDirectory = "/shards"

// testNode is one storage node with its own disk and its own knowledge of the layout.
type testNode struct {
	peertest.StableView
	*Host
	id      cluster.NodeID
	owner   *testCluster
	machine *simnet.Host
	disk    *simdisk.Disk
	layouts *layout.Publisher
	metrics *prometheus.Registry
	// stop is nil while the node is down.
	stop func()
}

func (n *testNode) LocalID() cluster.NodeID { return n.id }
func (*testNode) Map() *cluster.Map {
	return &cluster.Map{Nodes: []cluster.Node{{ID: 1, Epoch: 1}, {ID: 2, Epoch: 2}, {ID: 3, Epoch: 3}}}
}

// testCluster is three nodes, whose layout the test commits.
type testCluster struct {
	t          *testing.T
	tombstones *tombstone.Set
	nodes      map[cluster.NodeID]*testNode
	layout     *layout.Layout
	// committed and attempted hold the rows of each shard.
	committed, attempted map[layout.ShardID][]record.Row
}

var (
	rowShard  = layout.ShardID{Window: 1, Kind: layout.RowShard}
	linkShard = layout.ShardID{Window: 1, Kind: layout.LinkShard}
)

// runWithCluster runs test with an open window whose two shards are on nodes 1 and 2.
func runWithCluster(t *testing.T, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		env := platform.NewSystemEnv()
		env.FS = vfs.NewMem()
		c := &testCluster{
			t: t, tombstones: tombstonetest.OpenSet(t, env, "/tombstones"), nodes: map[cluster.NodeID]*testNode{},
			layout: new(layout.Layout), committed: map[layout.ShardID][]record.Row{},
		}
		network := simnet.New(1)
		for id := cluster.NodeID(1); id <= 3; id++ {
			n := &testNode{id: id, owner: c, machine: network.AddHost(peertest.GetHostName(id)), disk: new(simdisk.Group).NewDisk()}
			c.nodes[id] = n
			n.start(c.layout)
			defer n.crash()
		}
		c.changeLayout(func(l *layout.Layout, _ *layout.Window) {
			placement := layout.Shard{Holders: []cluster.NodeID{1, 2}}
			l.Windows, l.LastWindow = []*layout.Window{{ID: 1, Version: l.Version, Shards: [2][]layout.Shard{{placement}, {placement}}}}, 1
		})
		test(t, c)
	})
}

func (n *testNode) start(known *layout.Layout) {
	t, env := n.owner.t, n.machine.NewEnv(n.disk)
	n.layouts, n.metrics = new(layout.Publisher), prometheus.NewRegistry()
	n.layouts.Publish(known)
	env.Metrics = n.metrics
	endpoint := peertest.OpenTransport(t, env, n.id)
	var err error
	n.Host, err = Start(env, Config{
		Directory: shardDirectory, View: n, Layouts: n.layouts, Transport: endpoint, Tombstones: n.owner.tombstones,
		Stores: store.NewManager(env, n.owner.tombstones, store.Config{PageBytes: 1024, MinLocatorSegmentCount: 1}), IsDiskLow: func() bool { return false }, ReportSoon: func() {},
	})
	require.NoError(t, err)
	n.stop = func() { require.NoError(t, errors.Join(endpoint.Close(), n.Close())) }
}

// crash stops the node and loses its unsynced writes.
func (n *testNode) crash() {
	if n.stop != nil {
		n.disk = n.disk.CrashClone(0, 1)
		n.stop()
		n.stop = nil
	}
}

// changeLayout publishes a copy of the layout that change has edited. window is its first, or nil.
func (c *testCluster) changeLayout(change func(l *layout.Layout, window *layout.Window)) {
	next := *c.layout
	next.Version++
	var window *layout.Window
	if len(next.Windows) > 0 {
		window = new(*next.Windows[0])
		window.Version, window.Shards = next.Version, [2][]layout.Shard{slices.Clone(window.Shards[0]), slices.Clone(window.Shards[1])}
		next.Windows = []*layout.Window{window}
	}
	change(&next, window)
	c.layout = &next
	for _, n := range c.nodes {
		n.layouts.Publish(c.layout)
	}
}

func (c *testCluster) placeRows(placement layout.Shard) {
	c.changeLayout(func(_ *layout.Layout, window *layout.Window) { window.Shards[layout.RowShard][0] = placement })
}

func (c *testCluster) closeWindow() {
	c.changeLayout(func(_ *layout.Layout, window *layout.Window) { window.IsClosed = true })
}

// generateRows returns spans of eight riders, or link rows of which one is retained. Their log offsets are far above any round.
func (c *testCluster) generateRows(kind layout.ShardKind, round layout.Round) (rows []record.Row) {
	random := rand.New(rand.NewPCG(uint64(round), 1))
	for ordinal := range uint32(40) {
		row := record.Row{Signal: record.Traces, Time: 1 + uint64(ordinal), Position: record.Position{Partition: ordinal % 2, Offset: 1_000_000 + logpos.Offset(round), Ordinal: ordinal}}
		binary.BigEndian.PutUint64(row.TraceID[:], random.Uint64())
		if kind == layout.LinkShard {
			row.Signal = record.Links
			if ordinal == 0 {
				row.Owners = []record.Owner{link.NewLateMarker(subject.ComputeKeyID("user.id"), 1)}
			}
		} else {
			row.Attributes = slices.Concat(encodeAttribute("padding", fmt.Sprint(random.Perm(120))), encodeAttribute("user.id", fmt.Sprint("rider-", ordinal%8)))
			c.tombstones.View().Matcher().SetSubjects(&row)
		}
		rows = append(rows, row)
	}
	return rows
}

func encodeAttribute(key, value string) []byte {
	return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, []byte(key)), 2, wire.AppendBytes(nil, 1, []byte(value))))
}

// runAttempt registers a round, and writes its runs on the holders.
func (c *testCluster) runAttempt() store.Range {
	c.changeLayout(func(l *layout.Layout, _ *layout.Window) { l.Attempt++ })
	rounds := store.Range{After: logpos.Offset(c.layout.Committed), Through: logpos.Offset(c.layout.Attempt)}
	c.attempted = map[layout.ShardID][]record.Row{}
	for id, placement := range c.layout.Windows[0].AllShards() {
		c.attempted[id] = c.generateRows(id.Kind, c.layout.Attempt)
		builder := build.NewBuilder()
		builder.Add(c.attempted[id])
		_, err := c.nodes[placement.Holders[0]].BuildRun(c.t.Context(), id, rounds, builder, watermark.Stamp{}, time.Now())
		require.NoError(c.t, err)
		for _, holder := range placement.Holders[1:] {
			_, err := c.nodes[holder].CopyRun(c.t.Context(), id, rounds, placement.Holders[0])
			require.NoError(c.t, err)
		}
	}
	return rounds
}

func (c *testCluster) commitAttempt() {
	c.changeLayout(func(l *layout.Layout, window *layout.Window) { l.Committed, window.Through = l.Attempt, l.Attempt })
	for id, rows := range c.attempted {
		c.committed[id] = append(c.committed[id], rows...)
	}
	c.removeErasedRows()
}

func (c *testCluster) commitRounds(count int) {
	for range count {
		c.runAttempt()
		c.commitAttempt()
	}
}

// eraseRider erases the rider with index, also from the expected rows.
func (c *testCluster) eraseRider(index int) {
	digest, err := c.tombstones.View().Matcher().DigestSubject("user.id", fmt.Sprint("rider-", index))
	require.NoError(c.t, err)
	tombstonetest.ApplyErasure(c.t, c.tombstones, digest)
	c.removeErasedRows()
}

func (c *testCluster) removeErasedRows() {
	c.committed[rowShard] = slices.DeleteFunc(c.committed[rowShard], func(row record.Row) bool {
		sequence, err := c.tombstones.View().FindErasure(row.Subjects)
		require.NoError(c.t, err)
		return sequence != 0
	})
}

func (n *testNode) readShard(id layout.ShardID, through layout.Round) (rows []record.Row, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	snapshot, err := n.OpenShard(ctx, id, through)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	selection := store.Selection{Signal: record.Traces, Columns: segment.AllColumns | segment.ColumnOwners}
	if id.Kind == layout.LinkShard {
		selection.Signal = record.Links
	}
	plan, err := snapshot.Plan(selection, n.owner.tombstones.View())
	if err != nil {
		return nil, err
	}
	for _, page := range plan.Pages {
		pageRows, err := plan.ReadPage(page, new(store.PageBuffer))
		if err != nil {
			return nil, err
		}
		rows = append(rows, pageRows...)
	}
	return rows, nil
}

// requireRows checks that n has exactly the committed rows of shard id, in fileCount files.
func (n *testNode) requireRows(id layout.ShardID, fileCount int) {
	c := n.owner
	c.t.Helper()
	rows, err := n.readShard(id, c.layout.Committed)
	require.NoError(c.t, err)
	recordtest.RequireSameRows(c.t, rows, c.committed[id])
	n.requireFileCount(id, fileCount)
}

func (n *testNode) requireFileCount(id layout.ShardID, expected int) {
	n.owner.t.Helper()
	synctest.Wait()
	if paths := n.listPaths(id); len(paths) != expected {
		n.owner.t.Fatalf("node %d has the files %q, expected %d", n.id, paths, expected)
	}
}

func (n *testNode) listPaths(id layout.ShardID) (paths []string) {
	names, err := n.disk.List(shardDirectory)
	require.NoError(n.owner.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, id.String()+"_") {
			paths = append(paths, n.disk.PathJoin(shardDirectory, name))
		}
	}
	return paths
}

// getMergedBytes returns what the merges of n have written since its start.
func (n *testNode) getMergedBytes() (byteCount float64) {
	families, err := n.metrics.Gather()
	require.NoError(n.owner.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "tombline_store_written_bytes_total" && metric.GetLabel()[0].GetValue() == "merge" {
				byteCount += metric.GetCounter().GetValue()
			}
		}
	}
	return byteCount
}

func (n *testNode) getPendingBytes() int64 {
	synctest.Wait()
	var report cluster.Report
	n.AddToReport(&report)
	return report.PendingCompactionBytes
}

// findReport returns the zero value if n reports nothing about shard id.
func (n *testNode) findReport(id layout.ShardID) (found layout.ShardReport) {
	for _, report := range n.ListReports() {
		if report.ID == id {
			found = report
		}
	}
	return found
}

// finishBackgroundWork lets a minute pass.
func finishBackgroundWork() {
	time.Sleep(time.Minute)
	synctest.Wait()
}
