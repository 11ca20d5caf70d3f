package regroup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/roles/shard"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
	"github.com/torvik/tombline/internal/testsupport/simnet"
	"github.com/torvik/tombline/internal/testsupport/tombstonetest"
)

const (
	nodeCount      = 3
	partitionCount = 4
	// driverID names a controller without the storage role.
	driverID = nodeCount + 1
)

// testNode is one storage node. Partition P has its replicas on nodes P%3+1 and (P+1)%3+1.
type testNode struct {
	peertest.StableView
	owner                                      *testCluster
	id                                         cluster.NodeID
	machine                                    *simnet.Host
	host                                       *Host
	replicas                                   map[cluster.PartitionID]*store.Store
	isDiskLow, isDiskStalled, isStorageStalled atomic.Bool
}

func (n *testNode) LocalID() cluster.NodeID { return n.id }
func (n *testNode) Map() *cluster.Map       { return n.owner.Map() }
func (*testNode) AvailableBytes() uint64    { return 1 << 40 }

func (n *testNode) getSpareBytes() int64 {
	if n.isDiskLow.Load() {
		return 0
	}
	return 1 << 40
}

func (n *testNode) Intercept(_ simdisk.OperationKind, path string) error {
	for n.isDiskStalled.Load() && strings.HasPrefix(path, "/shards") || n.isStorageStalled.Load() && strings.HasPrefix(path, "/storage") {
		time.Sleep(time.Second)
	}
	return nil
}

func (n *testNode) OpenStorage(_ context.Context, partition cluster.PartitionID, minThrough logpos.Offset) (*store.Snapshot, bool, error) {
	if n.replicas[partition].Status().Through < minThrough {
		time.Sleep(300 * time.Millisecond)
	}
	return n.replicas[partition].Snapshot(), !n.owner.laggingPartitions[partition].Load(), nil
}

func (*testNode) CheckFrontier(*store.Snapshot, cluster.PartitionID, logpos.Offset) error { return nil }

// testPartition is the rows of a log after its last cut.
type testPartition struct {
	offsets store.Range
	rows    []record.Row
	stamp   watermark.Stamp
	arrival time.Time
}

// testCluster has real hosts, a real driver and a real catalog, without Raft.
type testCluster struct {
	layout.Publisher
	t          *testing.T
	random     *rand.Rand
	network    *simnet.Network
	tombstones *tombstone.Set
	clock      *clusterclock.Clock
	clusterMap cluster.Map
	nodes      []*testNode
	term       *term
	// layoutMutex guards snapshot and the records of model during a step.
	layoutMutex sync.Mutex
	snapshot    *catalog.Snapshot
	// workerCount, from 1 to nodeCount, is the least number of link shards of a new window.
	workerCount int64
	model
	driverLog      strings.Builder
	recordedUptime time.Duration
	// laggingPartitions is set where the storage replicas are not current.
	laggingPartitions [partitionCount]atomic.Bool

	// cutLocks guards each of partitions against a flush, which can outlast its step.
	cutLocks   [partitionCount]platform.Semaphore
	partitions [partitionCount]testPartition
}

func runWithCluster(t *testing.T, seed uint64, test func(t *testing.T, c *testCluster)) {
	t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := &testCluster{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), network: simnet.New(seed),
				clock: clusterclock.New(time.Hour), snapshot: new(catalog.Snapshot), workerCount: nodeCount,
				model: model{visibleCounts: map[layout.Round]int{}},
			}
			env := c.network.AddHost(peertest.GetHostName[cluster.NodeID](driverID)).NewEnv(vfs.NewMem())
			env.Logger = slog.New(slog.NewTextHandler(&c.driverLog, &slog.HandlerOptions{Level: slog.LevelDebug}))
			c.tombstones = tombstonetest.OpenSet(t, env, "/tombstones")
			for id := range cluster.PartitionID(partitionCount) {
				c.clusterMap.Partitions = append(c.clusterMap.Partitions, cluster.Partition{ID: id})
				c.cutLocks[id] = platform.NewSemaphore(1)
			}
			for id := range cluster.NodeID(nodeCount) {
				c.startNode(id+1, [...]int{1024, build.DefaultPageBytes}[seed/2%2])
			}
			c.term = NewDriver(env, DriverConfig{
				Transport: c.openTransport(env, driverID), Registry: c, Clock: c.clock, FlushPartition: c.cutPartition, IsDown: c.nodes[0].IsDown,
				Interval: settings.Fixed(30 * time.Second), Delay: settings.Fixed(30 * time.Second), Window: settings.Fixed(time.Hour), LinkHorizon: settings.Fixed(12 * time.Hour),
			}).startTerm(t.Context())
			test(t, c)
		})
	})
}

func (c *testCluster) openTransport(env platform.Env, id cluster.NodeID) *transport.Transport {
	endpoint := peertest.OpenTransport(c.t, env, id)
	c.t.Cleanup(func() { require.NoError(c.t, endpoint.Close()) })
	return endpoint
}

func (c *testCluster) startNode(id cluster.NodeID, pageBytes int) {
	n := &testNode{owner: c, id: id, machine: c.network.AddHost(peertest.GetHostName(id)), replicas: map[cluster.PartitionID]*store.Store{}}
	disk := new(simdisk.Group).NewDisk()
	disk.SetFaults(n)
	env := n.machine.NewEnv(disk)
	endpoint, stores := c.openTransport(env, id), store.NewManager(env, c.tombstones, store.Config{PageBytes: pageBytes})
	c.nodes, c.clusterMap.Nodes = append(c.nodes, n), append(c.clusterMap.Nodes, cluster.Node{ID: id, Epoch: cluster.Epoch(id), Roles: []cluster.Role{cluster.RoleStorage}})
	for index := range c.clusterMap.Partitions {
		if partition := &c.clusterMap.Partitions[index]; (index+2)%nodeCount+1 != int(id) {
			replica, err := stores.Open(fmt.Sprint("/storage", index), store.Options{DefersMerges: true})
			require.NoError(c.t, err)
			n.replicas[partition.ID], partition.Storage = replica, append(partition.Storage, cluster.Replica{Node: id, State: cluster.ReplicaActive})
		}
	}
	shards, err := shard.Start(env, shard.Config{
		Directory: "/shards", View: n, Layouts: c, Transport: endpoint, Stores: stores, Tombstones: c.tombstones,
		IsDiskLow: n.isDiskLow.Load, ReportSoon: func() {}, RoundInterval: 30 * time.Second,
	})
	require.NoError(c.t, err)
	n.host = StartHost(env, HostConfig{
		Transport: endpoint, Layouts: c, Replicas: n, Shards: shards, Stores: stores, Tombstones: c.tombstones, Clock: c.clock, GetSpareBytes: n.getSpareBytes, IsDown: n.IsDown,
	})
	n.host.buildConcurrency = 1
	c.t.Cleanup(func() {
		n.isDiskStalled.Store(false)
		n.isStorageStalled.Store(false)
		require.NoError(c.t, errors.Join(n.host.Close(), shards.Close(), stores.Close()))
	})
}

func (c *testCluster) Map() *cluster.Map                    { return &c.clusterMap }
func (c *testCluster) RecordRegrouped(uptime time.Duration) { c.recordedUptime = uptime }

func (c *testCluster) buildInput() catalog.Input {
	input := catalog.Input{
		Config: catalog.Config{CopyCount: 2, RoundInterval: time.Hour, Window: time.Hour},
		Layout: c.snapshot, Uptime: c.clock.GetUptime(), Nodes: map[cluster.NodeID]*catalog.Node{},
	}
	for index, n := range c.nodes {
		report := &catalog.NodeReport{FreeBytes: 1 << 40, CapacityBytes: 1 << 40, LayoutVersion: c.snapshot.Version, Shards: n.host.Shards.ListReports()}
		input.Nodes[n.id] = &catalog.Node{Node: &c.clusterMap.Nodes[index], NodeCondition: placement.NodeCondition{Up: true, Stable: true}, Report: report}
	}
	return input
}

func (c *testCluster) applyDelta(delta *catalog.Delta, err error) (*layout.Layout, error) {
	if err == nil && delta != nil {
		c.snapshot, err = c.snapshot.Apply(delta)
		require.NoError(c.t, err)
		c.Publish(&c.snapshot.Layout)
	}
	return c.Layout(), err
}

// updateLayout applies the result of plan. The exchange of one round and the runs of another can call it at once.
func (c *testCluster) updateLayout(plan func(catalog.Input) (*catalog.Delta, error)) (*layout.Layout, error) {
	c.layoutMutex.Lock()
	defer c.layoutMutex.Unlock()
	return c.applyDelta(plan(c.buildInput()))
}

func (c *testCluster) ReserveRound(_ context.Context, round catalog.Registration) (reserved *layout.Layout, reservation catalog.Reservation, err error) {
	round.RowCount, round.SizeBytes = c.workerCount<<17, c.workerCount*(90<<20)
	reserved, err = c.updateLayout(func(input catalog.Input) (delta *catalog.Delta, err error) {
		delta, reservation, err = catalog.ReserveRound(input, round)
		c.visibleCounts[reservation.Round] = len(c.records)
		return delta, err
	})
	return reserved, reservation, err
}

func (c *testCluster) RegisterRound(_ context.Context, registration catalog.Registration) (*layout.Layout, error) {
	return c.updateLayout(func(input catalog.Input) (*catalog.Delta, error) {
		return catalog.RegisterRound(input, registration, watermark.Stamp{})
	})
}

func (c *testCluster) AddSubstitutes(_ context.Context, substitution catalog.Substitution) (*layout.Layout, error) {
	return c.updateLayout(func(input catalog.Input) (*catalog.Delta, error) { return catalog.AddSubstitutes(input, substitution) })
}

// repairShards lets the joining nodes copy what they lack, and commits their reports.
func (c *testCluster) repairShards() {
	c.advanceTime(5 * time.Second)
	_, err := c.updateLayout(func(input catalog.Input) (*catalog.Delta, error) {
		input.Retention, input.LinkHorizon = settings.Unlimited, 12*time.Hour
		return catalog.PlanStep(input, func() layout.Round { return 0 }), nil
	})
	require.NoError(c.t, err)
}

// countEvents returns how often the driver has counted event.
func (c *testCluster) countEvents(event string) int {
	registry := prometheus.NewRegistry()
	registry.MustRegister(c.term.events.WithLabelValues(event))
	families, err := registry.Gather()
	require.NoError(c.t, err)
	return int(families[0].GetMetric()[0].GetCounter().GetValue())
}

func (c *testCluster) CommitRound(_ context.Context, commit *catalog.Commit) (*layout.Layout, error) {
	c.layoutMutex.Lock()
	defer c.layoutMutex.Unlock()
	committed, err := c.applyDelta(catalog.CommitRound(c.buildInput(), commit))
	if err == nil {
		c.recordCommit(committed)
	}
	return committed, err
}

func (c *testCluster) CloseWindow(context.Context) (*layout.Layout, error) {
	return c.updateLayout(func(input catalog.Input) (*catalog.Delta, error) { return catalog.CloseWindow(input.Layout), nil })
}

// cutPartition appends the uncut rows of a partition to its storage replicas.
func (c *testCluster) cutPartition(ctx context.Context, id cluster.PartitionID, _ time.Duration) (logpos.Offset, error) {
	c.cutLocks[id].AcquireUninterruptibly()
	defer c.cutLocks[id].Release()
	uncut := c.partitions[id]
	c.partitions[id].rows, c.partitions[id].offsets.After = nil, uncut.offsets.Through
	builder := build.NewBuilder()
	builder.Add(uncut.rows)
	for _, n := range c.nodes {
		if replica := n.replicas[id]; replica != nil && uncut.offsets.Through > uncut.offsets.After {
			require.NoError(c.t, replica.Build(context.WithoutCancel(ctx), builder, uncut.offsets, uncut.stamp, uncut.arrival, 0))
		}
	}
	return uncut.offsets.Through, nil
}

func (c *testCluster) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	c.clock.ConfirmUptime(time.Duration(c.clock.Now().UnixNano())-time.Second, time.Now(), time.Now())
}

// compact regroups everything, and returns the number of attempts that have failed.
func (c *testCluster) compact() (failureCount int) {
	_, err := c.term.RequestCompaction(c.t.Context(), 0, nil)
	require.NoError(c.t, err)
	for c.term.getCompaction() != nil {
		if _, err := c.term.runStep(c.t.Context()); err != nil {
			if failureCount++; failureCount > 8 {
				c.t.Fatalf("runStep() = %v after %d failures", err, failureCount)
			}
			c.advanceTime(time.Second)
		}
	}
	return failureCount
}
