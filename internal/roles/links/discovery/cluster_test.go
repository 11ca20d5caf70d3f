package discovery

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/storage"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

const (
	testPartitionCount = 2
	testShardCount     = 3
	// The other two nodes hold the storage replicas and the shards.
	leaderID cluster.NodeID = 1
	userKey  record.KeyID   = 7
)

// copyID names the copy of a partition or of a link shard on one node.
type copyID struct {
	node      cluster.NodeID
	partition cluster.PartitionID
	shard     layout.ShardID
}

// testCluster has real stores and a real transport. The test is its ledger, its logs and its rounds.
type testCluster struct {
	peertest.StableView
	t          testing.TB
	clusterMap cluster.Map
	layouts    layout.Publisher
	tombstones *tombstone.Set
	stores     *store.Manager
	finder     *Finder
	endpoints  map[cluster.NodeID]*transport.Transport
	offsets    [testPartitionCount]logpos.Offset
	// unbuiltRows is the link rows in the memory of each partition leader, and emptySpill the spill before its first cut.
	unbuiltRows [testPartitionCount][]record.Row
	emptySpill  *store.Store
	discovered  logpos.Sequence
	cursor      Cursor

	mutex  sync.Mutex
	copies map[copyID]*store.Store
	// onOpen, unless nil, runs before a copy is opened, and can fail that.
	onOpen func(copyID) error
	// listDerivedLinks, unless nil, returns the derived links of a node.
	listDerivedLinks func(cluster.NodeID) ([]record.Row, error)
}

func (c *testCluster) Map() *cluster.Map                            { return new(c.clusterMap) }
func (*testCluster) LocalID() cluster.NodeID                        { return leaderID }
func (*testCluster) GuessLeader(cluster.PartitionID) cluster.NodeID { return leaderID }

type testNode struct {
	*testCluster
	id cluster.NodeID
}

func (n testNode) openCopy(id copyID) (*store.Snapshot, error) {
	n.mutex.Lock()
	onOpen, opened := n.onOpen, n.copies[id]
	n.mutex.Unlock()
	if onOpen != nil {
		if err := onOpen(id); err != nil {
			return nil, err
		}
	}
	return opened.Snapshot(), nil
}

func (n testNode) OpenStorage(ctx context.Context, id cluster.PartitionID, _ logpos.Offset) (*store.Snapshot, bool, error) {
	snapshot, err := n.OpenSpillThrough(ctx, id, 0)
	return snapshot, true, err
}

func (n testNode) CheckFrontier(snapshot *store.Snapshot, id cluster.PartitionID, frontier logpos.Offset) error {
	return (&storage.Host{Config: storage.Config{Layouts: &n.layouts}}).CheckFrontier(snapshot, id, frontier)
}

func (n testNode) OpenSpillThrough(_ context.Context, id cluster.PartitionID, _ logpos.Offset) (*store.Snapshot, error) {
	return n.openCopy(copyID{node: n.id, partition: id})
}

func (n testNode) OpenUnstoredLinks(_ context.Context, id cluster.PartitionID, _ []uint64) ([]record.Row, *store.Snapshot, error) {
	if n.copies[copyID{node: n.id, partition: id}] == nil {
		return slices.Clone(n.unbuiltRows[id]), n.emptySpill.Snapshot(), nil
	}
	spill, err := n.openCopy(copyID{node: n.id, partition: id})
	return slices.Clone(n.unbuiltRows[id]), spill, err
}

func (n testNode) OpenShard(_ context.Context, id layout.ShardID, _ layout.Round) (*store.Snapshot, error) {
	return n.openCopy(copyID{node: n.id, shard: id})
}

func (n testNode) ScanDerivedLinks(_ []record.TraceDigest, visit func([]record.Row) error) error {
	if n.listDerivedLinks == nil {
		return nil
	}
	rows, err := n.listDerivedLinks(n.id)
	return errors.Join(err, visit(rows))
}

func startCluster(t testing.TB) *testCluster {
	c := &testCluster{t: t, copies: map[copyID]*store.Store{}, endpoints: map[cluster.NodeID]*transport.Transport{}}
	network := simnet.New(1)
	for id := leaderID; id <= 3; id++ {
		env := network.AddHost(peertest.GetHostName(id)).NewEnv(vfs.NewMem())
		if id == leaderID {
			c.tombstones = tombstonetest.OpenSet(t, env, "/tombstones")
			// The stores have a set of their own, so that nothing is scrubbed.
			c.stores = store.NewManager(env, tombstonetest.OpenSet(t, env, "/empty"), store.Config{})
			var err error
			c.emptySpill, err = c.stores.Open("/empty-spill", store.Options{})
			require.NoError(t, err)
			t.Cleanup(func() {
				require.NoError(t, c.emptySpill.Close())
				for _, opened := range c.copies {
					require.NoError(t, opened.Close())
				}
				require.NoError(t, c.stores.Close())
			})
		}
		endpoint := peertest.OpenTransport(t, env, id)
		t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
		c.endpoints[id] = endpoint
		Serve(endpoint, routing.NewRouter(c), c.tombstones, &c.layouts, testNode{c, id})
		if id == leaderID {
			c.finder = NewFinder(Config{Transport: endpoint, View: c, GetLayout: c.layouts.Layout, Clock: clusterclock.New(time.Hour), Horizon: settings.Fixed(link.DefaultHorizon)})
			partitionrpc.FlushMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *partitionrpc.FlushRequest) (*partitionrpc.FlushResponse, error) {
				return &partitionrpc.FlushResponse{Offset: c.offsets[request.Partition]}, nil
			})
			partitionrpc.WaitForErasureMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *partitionrpc.WaitForErasureRequest) (*partitionrpc.WaitForErasureResponse, error) {
				return &partitionrpc.WaitForErasureResponse{Offset: c.offsets[request.Partition]}, nil
			})
		}
	}
	for id := range cluster.PartitionID(testPartitionCount) {
		storage := []cluster.Replica{{Node: 2, State: cluster.ReplicaActive}, {Node: 3, State: cluster.ReplicaActive}}
		c.clusterMap.Partitions = append(c.clusterMap.Partitions, cluster.Partition{ID: id, Log: []cluster.Replica{{Node: leaderID}}, Storage: storage})
	}
	return c
}

// appendSegment adds rows to the copy id, which then ends at through.
func (c *testCluster) appendSegment(id copyID, through logpos.Offset, rows []record.Row) {
	if c.copies[id] == nil {
		opened, err := c.stores.Open(fmt.Sprint("/copy-", len(c.copies)), store.Options{})
		require.NoError(c.t, err)
		require.NoError(c.t, opened.DropThrough(through-1))
		c.mutex.Lock()
		c.copies[id] = opened
		c.mutex.Unlock()
	}
	builder := build.NewBuilder()
	for index := range rows {
		rows[index].Position = record.Position{Offset: through, Ordinal: uint32(index)}
	}
	builder.Add(rows)
	offsets := store.Range{After: c.copies[id].Status().Through, Through: through}
	require.NoError(c.t, c.copies[id].Build(context.Background(), builder, offsets, watermark.Stamp{}, time.Now(), 0))
}

// cutSegment adds rows to the spill of a partition and to the storage replicas on storageNodes.
func (c *testCluster) cutSegment(id cluster.PartitionID, rows []record.Row, storageNodes ...cluster.NodeID) {
	c.offsets[id]++
	for _, node := range append(storageNodes, leaderID) {
		c.appendSegment(copyID{node: node, partition: id}, c.offsets[id], rows)
	}
}

// commitWindow commits rows as a window of one round, and moves the frontier past every cut segment.
func (c *testCluster) commitWindow(rows []record.Row) *layout.Window {
	return c.commitWindowThrough(slices.Clone(c.offsets[:]), rows)
}

func (c *testCluster) commitWindowThrough(frontier []logpos.Offset, rows []record.Row) *layout.Window {
	next := *c.layouts.Layout()
	window := &layout.Window{ID: layout.WindowID(len(next.Windows) + 1), After: next.Committed, Through: next.Committed + 1}
	window.Shards[layout.LinkShard] = slices.Repeat([]layout.Shard{{Holders: []cluster.NodeID{2, 3}}}, testShardCount)
	for id, placement := range window.AllShards() {
		routed := slices.DeleteFunc(slices.Clone(rows), func(row record.Row) bool {
			return window.RouteKey(layout.LinkShard, record.TraceDigest(row.TraceID).Hash()) != id.Index
		})
		for _, node := range placement.Holders {
			c.appendSegment(copyID{node: node, shard: id}, logpos.Offset(window.Through), routed)
		}
	}
	next.Version, next.Committed, next.Frontier, next.Windows = next.Version+1, window.Through, frontier, append(next.Windows, window)
	c.layouts.Publish(&next)
	return window
}

func (c *testCluster) getHead() logpos.Sequence { return c.tombstones.View().Stamp().Sequence }

func (c *testCluster) eraseRider(rider int) logpos.Sequence {
	return tombstonetest.ApplyErasure(c.t, c.tombstones, makeRider(rider).Digest)
}

// runPass returns the link tombstones that a pass through the sequence through commits.
func (c *testCluster) runPass(through logpos.Sequence) (links []tombstone.Link, err error) {
	commit := func(_ context.Context, found Findings) (logpos.Sequence, error) {
		delta := tombstone.Delta{After: c.getHead(), Links: found.Links}
		for index := range delta.Links {
			delta.Through = delta.After + 1 + logpos.Sequence(index/tombstone.MaxEntryLinkCount)
			delta.Links[index].Sequence = delta.Through
		}
		links = append(links, delta.Links...)
		return delta.Through, c.tombstones.Apply(delta)
	}
	request := Request{Map: c.Map(), After: c.discovered, Through: through, Head: c.getHead(), KeyGroups: c.tombstones.View().Matcher().KeyGroups(), Cursor: c.cursor, Commit: commit}
	if c.cursor, err = c.finder.FindLinks(context.Background(), request); err == nil {
		c.discovered = through
	}
	return links, err
}

// expectTraces runs a pass, and expects one link tombstone for each of traces.
func (c *testCluster) expectTraces(through logpos.Sequence, traces ...int) []tombstone.Link {
	c.t.Helper()
	links, err := c.runPass(through)
	require.NoError(c.t, err)
	var actual []int
	for _, found := range links {
		actual = append(actual, getTraceNumber(found.Trace))
	}
	if slices.Sort(actual); !slices.Equal(actual, traces) {
		c.t.Fatalf("the pass through sequence %d finds the traces %v, expected %v", through, actual, traces)
	}
	return links
}

func makeDigest(number int) (digest [16]byte) {
	binary.BigEndian.PutUint64(digest[:], uint64(number+1)*0xD6E8FEB86659FD93)
	binary.BigEndian.PutUint64(digest[8:], uint64(number))
	return digest
}

func getTraceNumber(trace record.TraceDigest) int { return int(binary.BigEndian.Uint64(trace[8:])) }

func makeRider(number int) record.Owner {
	return record.Owner{Key: userKey, Digest: makeDigest(number)}
}

func makeLinkRow(trace int, owners ...record.Owner) record.Row {
	return record.Row{Signal: record.Links, Time: uint64(time.Hour), TraceID: makeDigest(trace), Owners: link.MergeOwners(nil, owners)}
}
