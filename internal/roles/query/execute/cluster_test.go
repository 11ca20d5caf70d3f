package execute

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/shard"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

// testNode implements Replicas and cluster.View.
type testNode struct {
	peertest.StableView
	id          cluster.NodeID
	cluster     *testCluster
	host        *simnet.Host
	tombstones  *tombstone.Set
	provisional *provisional.Set
	stores      *store.Manager
	server      *Server
	engine      *Engine
	storage     map[cluster.PartitionID]*store.Store
	spills      map[cluster.PartitionID]*store.Store
	layouts     layout.Publisher
	shards      *shard.Host
	isLagging   atomic.Bool
	// history, unless nil, is that of every copy.
	history atomic.Pointer[partitionrpc.History]
	// isSlow makes each file read take 4 seconds.
	isSlow atomic.Bool
	// openCount counts the storage snapshots that the node has opened.
	openCount atomic.Int64
	// headReadCount counts the calls of ReadHeadOnNode.
	headReadCount atomic.Int64
	// shardOpenCount counts the snapshots of shards.
	shardOpenCount atomic.Int64
}

func (n *testNode) OpenStorage(_ context.Context, id cluster.PartitionID, _ logpos.Offset) (*store.Snapshot, bool, error) {
	n.openCount.Add(1)
	return n.storage[id].Snapshot(), !n.isLagging.Load(), nil
}

func (n *testNode) OpenSpill(_ context.Context, id cluster.PartitionID) (*store.Snapshot, error) {
	if n.spills[id] == nil {
		return nil, status.Errorf(status.NotLeader, "not the leader")
	}
	return n.spills[id].Snapshot(), nil
}

func (n *testNode) GetHistory(cluster.PartitionID, bool) partitionrpc.History {
	return *cmp.Or(n.history.Load(), &partitionrpc.History{})
}

func (n *testNode) LocalID() cluster.NodeID                        { return n.id }
func (n *testNode) Map() *cluster.Map                              { return &n.cluster.clusterMap }
func (n *testNode) GuessLeader(cluster.PartitionID) cluster.NodeID { return leaderID }

// Node 1 coordinates, node 2 leads every partition, and the others store.
// Partition P is on the storage nodes with the indexes P and P+1.
const (
	coordinatorID cluster.NodeID = iota + 1
	leaderID
	firstStorageID
)

// storedRow is a row of the model.
type storedRow struct {
	record.Row
	partition cluster.PartitionID
}

func (r *storedRow) getKey() query.Cursor { return query.GetSortKey(&r.Row) }

type testCluster struct {
	t          testing.TB
	network    *simnet.Network
	clusterMap cluster.Map
	nodes      map[cluster.NodeID]*testNode
	engine     *Engine
	workload   *workload.Workload
	generator  *workload.Generator
	// rows is the model: every row that is stored and not erased.
	rows []storedRow
	// offsets holds the last offset of each partition.
	offsets []logpos.Offset
	layout  layout.Layout
	// fileReadCount counts the calls of ReadAt on all nodes.
	fileReadCount atomic.Int64
	// stallsScrubs blocks the writes of all stores.
	stallsScrubs atomic.Bool
}

var testEpoch = time.Unix(1_800_000_000, 0)

func runCluster(t *testing.T, partitionCount int, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(newTestCluster(t, partitionCount, workload.Config{Seed: 1, BatchSize: 60, RiderCount: 300, Profile: workload.Rich, ReplayFraction: 0.1}, store.Config{PageBytes: 2048}))
	})
}

func newTestCluster(t testing.TB, partitionCount int, workloadConfig workload.Config, storeConfig store.Config) *testCluster {
	c := &testCluster{t: t, network: simnet.New(1), nodes: map[cluster.NodeID]*testNode{}, workload: workload.New(workloadConfig), offsets: make([]logpos.Offset, partitionCount)}
	c.generator = c.workload.NewGenerator(0)
	storageCount := max(partitionCount, 2)
	for id := coordinatorID; id < firstStorageID+cluster.NodeID(storageCount); id++ {
		c.addNode(id, storeConfig)
	}
	c.engine = c.nodes[coordinatorID].engine
	for index := range partitionCount {
		id := cluster.PartitionID(index)
		placement := cluster.Partition{ID: id, Log: []cluster.Replica{{Node: leaderID, State: cluster.ReplicaActive}}}
		c.nodes[leaderID].spills[id] = c.openStore(leaderID, id)
		for replicaIndex := range 2 {
			node := firstStorageID + cluster.NodeID((index+replicaIndex)%storageCount)
			placement.Storage = append(placement.Storage, cluster.Replica{Node: node, State: cluster.ReplicaActive})
			c.nodes[node].storage[id] = c.openStore(node, id)
		}
		c.clusterMap.Partitions = append(c.clusterMap.Partitions, placement)
	}
	return c
}

func (c *testCluster) addNode(id cluster.NodeID, storeConfig store.Config) {
	n := &testNode{id: id, cluster: c, host: c.network.AddHost(peertest.GetHostName(id)), storage: map[cluster.PartitionID]*store.Store{}, spills: map[cluster.PartitionID]*store.Store{}}
	env := n.host.NewEnv(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			if c.fileReadCount.Add(1); n.isSlow.Load() {
				time.Sleep(4 * time.Second)
			}
		}
		for c.stallsScrubs.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.HasPrefix(operation.Path, "/tombstones") {
			time.Sleep(time.Second)
		}
		return nil
	})))
	n.tombstones = tombstonetest.OpenSet(c.t, env, "/tombstones")
	n.stores = store.NewManager(env, n.tombstones, storeConfig)
	endpoint := peertest.OpenTransport(c.t, env, id)
	var err error
	n.shards, err = shard.Start(env, shard.Config{
		Directory: "/shards", View: n, Layouts: &n.layouts, Transport: endpoint, Stores: n.stores, Tombstones: n.tombstones,
		IsDiskLow: func() bool { return false }, ReportSoon: func() {},
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		n.host.Resume()
		n.isSlow.Store(false)
		require.NoError(c.t, endpoint.Close())
		require.NoError(c.t, n.shards.Close())
		require.NoError(c.t, n.stores.Close())
	})
	n.provisional = provisional.NewSet(n.tombstones, n.refreshEntries)
	n.server, n.engine = NewServer(env, endpoint, n.tombstones, n.provisional, n, nil), NewEngine(env, endpoint, n, &n.layouts, routing.NewRouter(n), n.provisional)
	partitionrpc.FlushMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *partitionrpc.FlushRequest) (*partitionrpc.FlushResponse, error) {
		return &partitionrpc.FlushResponse{Offset: n.spills[request.Partition].Status().Through}, nil
	})
	c.nodes[id] = n
	c.clusterMap.Nodes = append(c.clusterMap.Nodes, cluster.Node{ID: id, Name: peertest.GetHostName(id)})
}

func (c *testCluster) openStore(node cluster.NodeID, id cluster.PartitionID) *store.Store {
	opened, err := c.nodes[node].stores.Open(fmt.Sprintf("/store-%d", id), store.Options{Spill: node == leaderID})
	require.NoError(c.t, err)
	return opened
}

func (c *testCluster) getView() *tombstone.View { return c.nodes[coordinatorID].tombstones.View() }

// generateRows returns the rows of batchCount batches at the next offsets of a partition.
func (c *testCluster) generateRows(id cluster.PartitionID, batchCount int) []record.Row {
	var (
		rows    []record.Row
		request workload.Batch
		batch   record.Batch
	)
	for range batchCount {
		c.offsets[id]++
		c.generator.Next(&request, testEpoch.Add(time.Duration(c.offsets[id])*100*time.Millisecond))
		_, err := otlp.Parse(&batch, request.Signal, request.Body)
		require.NoError(c.t, err)
		c.getView().Matcher().FillSubjects(&batch)
		for index := range batch.Rows {
			batch.Rows[index].Position = record.Position{Offset: c.offsets[id], Ordinal: uint32(index), Partition: uint32(id)}
			rows = append(rows, batch.Rows[index].Clone())
		}
	}
	return rows
}

// storeRows builds a segment through the last offset of a partition in its spill
// and in its first replicaCount storage replicas. With 2, the spill drops it.
func (c *testCluster) storeRows(id cluster.PartitionID, rows []record.Row, replicaCount int) {
	spill := c.nodes[leaderID].spills[id]
	// A store of one partition has no Position.Partition.
	rows = slices.Clone(rows)
	for index := range rows {
		rows[index].Position.Partition = 0
	}
	var stores []*store.Store
	for _, replica := range c.clusterMap.Partitions[id].Storage[:replicaCount] {
		stores = append(stores, c.nodes[replica.Node].storage[id])
	}
	if replicaCount < 2 {
		stores = append(stores, spill)
	} else {
		require.NoError(c.t, spill.DropThrough(c.offsets[id]))
	}
	for _, target := range stores {
		builder := build.NewBuilder()
		builder.Add(rows)
		offsets := store.Range{After: target.Status().Through, Through: c.offsets[id]}
		require.NoError(c.t, target.Build(context.Background(), builder, offsets, watermark.Stamp{}, time.Now(), 0))
	}
}

// addSegments adds segmentCount segments to each partition and to the model.
// Times are rounded to 50 ms, so that many of them tie.
func (c *testCluster) addSegments(segmentCount, replicaCount int) {
	for index := range segmentCount * len(c.offsets) {
		id := cluster.PartitionID(index % len(c.offsets))
		rows := c.generateRows(id, 6)
		for index := range rows {
			rows[index].Time -= rows[index].Time % uint64(50*time.Millisecond)
			c.rows = append(c.rows, storedRow{rows[index], id})
		}
		c.storeRows(id, rows, replicaCount)
	}
}

// addSegment adds one segment of batchCount batches to a partition and to the model.
func (c *testCluster) addSegment(id cluster.PartitionID, batchCount int) {
	rows := c.generateRows(id, batchCount)
	for _, row := range rows {
		c.rows = append(c.rows, storedRow{row, id})
	}
	c.storeRows(id, rows, 2)
}

// findRiderID returns the ID of a rider with spans.
func (c *testCluster) findRiderID() string {
	for _, row := range c.rows {
		if value, found := record.FindAttribute(row.Attributes, workload.RiderKey); found && row.Signal == record.Traces {
			return string(value.Bytes())
		}
	}
	c.t.Fatal("no span names a rider")
	return ""
}

// erase applies a tombstone on nodes and removes the rider from the model.
func (c *testCluster) erase(riderID string, nodes ...cluster.NodeID) {
	digest, err := c.getView().Matcher().DigestSubject(workload.RiderKey, riderID)
	require.NoError(c.t, err)
	for _, node := range nodes {
		tombstonetest.ApplyErasure(c.t, c.nodes[node].tombstones, digest)
	}
	c.rows = slices.DeleteFunc(c.rows, func(row storedRow) bool { return slices.Contains(row.Subjects, digest) })
}

// selectRows returns the rows of the model that keep accepts, newest first.
func (c *testCluster) selectRows(signal record.Signal, keep func(*storedRow) bool) []storedRow {
	rows := slices.DeleteFunc(slices.Clone(c.rows), func(row storedRow) bool { return row.Signal != signal || (keep != nil && !keep(&row)) })
	slices.SortFunc(rows, func(first, second storedRow) int {
		if first.getKey().IsLess(second.getKey()) {
			return 1
		}
		return -1
	})
	return rows
}

func formatRow(row *record.Row) string {
	return fmt.Sprint(row.Position) + string(otlp.AppendFlatJSON(nil, row))
}

func formatRows(rows []record.Row) (lines []string) {
	for index := range rows {
		lines = append(lines, formatRow(&rows[index]))
	}
	return lines
}

func formatModel(rows []storedRow) (lines []string) {
	for index := range rows {
		lines = append(lines, formatRow(&rows[index].Row))
	}
	return lines
}

func (c *testCluster) requireLines(description string, actual, expected []string) {
	c.t.Helper()
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("%s: %d rows differ from the %d expected", description, len(actual), len(expected))
	}
}

func (c *testCluster) searchAll(request query.SearchRequest) (lines []string) {
	c.t.Helper()
	for {
		result, err := c.engine.Search(context.Background(), c.getView(), request)
		require.NoError(c.t, err)
		if lines = append(lines, formatRows(result.Rows)...); result.Next == nil {
			return lines
		}
		if len(result.Rows) != request.Limit {
			c.t.Fatalf("a page with a successor has %d rows, expected %d", len(result.Rows), request.Limit)
		}
		request.From, err = query.ParseCursor(result.Next.String())
		require.NoError(c.t, err)
	}
}

// checkQuery compares Count, Search and Scan of query with expected, which is newest first.
func (c *testCluster) checkQuery(selected query.Query, expected []storedRow) {
	c.t.Helper()
	description, expectedLines := fmt.Sprintf("%+v", selected), formatModel(expected)
	counted, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: selected})
	require.NoError(c.t, err)
	if counted.Count != uint64(len(expected)) {
		c.t.Fatalf("Count(%s) = %d, expected %d", description, counted.Count, len(expected))
	}
	c.requireLines("Search "+description, c.searchAll(query.SearchRequest{Query: selected, Limit: len(expected)/3 + 1}), expectedLines)
	var scanned []string
	_, err = c.engine.Scan(context.Background(), c.getView(), query.ScanRequest{Query: selected}, func(rows []record.Row) error {
		scanned = append(scanned, formatRows(rows)...)
		return nil
	})
	require.NoError(c.t, err)
	c.requireLines("Scan "+description, slices.Sorted(slices.Values(scanned)), slices.Sorted(slices.Values(expectedLines)))
}

func (c *testCluster) checkAllSpans() {
	c.t.Helper()
	c.checkQuery(query.Query{Signal: record.Traces}, c.selectRows(record.Traces, nil))
}

func (c *testCluster) setLagging(isLagging bool) {
	for _, node := range c.nodes {
		node.isLagging.Store(isLagging)
	}
}
