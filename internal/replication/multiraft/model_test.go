package multiraft

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var seedCount = flag.Int("seeds", 4, "number of seeds of TestRandomFaults")

// faultRun drives a cluster through random faults. testMachine checks that all
// replicas apply one history, so an entry that was applied and then lost fails the test.
type faultRun struct {
	*testCluster
	members    []uint64
	lastID     uint64
	images     map[uint64]*vfs.MemFS
	background sync.WaitGroup
}

func (r *faultRun) chooseNode() *testNode {
	if leader := r.findLeader(); leader != nil && r.random.IntN(2) == 0 {
		return leader
	}
	ids := slices.Sorted(maps.Keys(r.nodes))
	return r.nodes[ids[r.random.IntN(len(ids))]]
}

func (r *faultRun) restartNodes() {
	for _, id := range slices.Sorted(maps.Keys(r.images)) {
		require.NoError(r.t, r.startNode(id, r.images[id], GroupConfig{}))
	}
	clear(r.images)
}

func (r *faultRun) repairFaults() {
	r.network.Heal()
	for _, node := range r.nodes {
		node.network.Resume()
		node.isDiskFull.Store(false)
		node.syncDelay.Store(int64(500 * time.Microsecond))
	}
	r.restartNodes()
}

func (r *faultRun) injectFault() {
	node, other := r.chooseNode(), r.chooseNode()
	switch r.random.IntN(15) {
	case 0, 1:
		if r.images[node.id] = r.crashNode(node.id); len(r.nodes) < 2 || r.random.IntN(2) == 0 {
			r.restartNodes()
		}
	case 2:
		ids := slices.Sorted(maps.Keys(r.nodes))
		for _, id := range ids {
			r.nodes[id].network.Crash()
		}
		for _, id := range ids {
			r.images[id] = r.crashNode(id)
		}
		r.restartNodes()
	case 3:
		r.network.Isolate(peertest.GetHostName(node.id))
	case 4:
		r.network.Block(peertest.GetHostName(node.id), peertest.GetHostName(other.id))
	case 5:
		r.network.ResetConnections(peertest.GetHostName(node.id))
	case 6:
		node.network.Pause()
	case 7:
		node.syncDelay.Store(r.random.Int64N(int64(time.Second)))
	case 8:
		node.isDiskFull.Store(true)
	case 9:
		node.group.TransferLeadership(other.id)
	case 10:
		if r.lastID < 7 {
			r.lastID++
			require.NoError(r.t, r.startNode(r.lastID, vfs.NewCrashableMem(), GroupConfig{}))
			r.nodes[r.lastID].prepareDelay.Store(r.random.Int64N(int64(2 * time.Second)))
		}
		r.members = nil
		for _, position := range r.random.Perm(int(r.lastID))[:3] {
			r.members = append(r.members, uint64(position)+1)
		}
		slices.Sort(r.members)
	default:
		r.repairFaults()
	}
}

func (r *faultRun) generateLoad() {
	if r.hostConfig.StandbyBytesPerSecond > 0 && r.random.IntN(20) == 0 {
		r.reducibleIndex.Store(uint64(r.getMaxApplied()))
	}
	for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
		node := r.nodes[id]
		if distance := r.random.Uint64N(20); r.random.IntN(30) == 0 {
			r.background.Go(func() { _ = node.compact(logpos.Index(distance)) }) // It fails if the node crashes.
		}
		term := node.machine.leaderTerm.Load()
		if term == 0 {
			continue
		}
		for range r.random.IntN(5) {
			_, _ = node.propose("BDDDDDDDDDDD"[r.random.IntN(12)], r.random.IntN(200)) // A deposed leader refuses.
		}
		node.group.Reconcile(term, r.members)
		expected := r.getMaxApplied()
		r.background.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
			defer cancel()
			if node.group.ReadIndex(ctx) == nil && !node.machine.isCrashed.Load() && node.group.Status().Applied < expected {
				r.t.Errorf("replica %d read at index %d after %d was applied", id, node.group.Status().Applied, expected)
			}
		})
	}
}

func TestRandomFaults(t *testing.T) {
	for run := range 2 * uint64(*seedCount) {
		seed, standbyRate := run/2, int64(run%2)
		t.Run(fmt.Sprintf("seed=%d/standby=%d", seed, standbyRate), func(t *testing.T) {
			runClusterWithConfig(t, Config{StandbyBytesPerSecond: standbyRate}, seed, 3, func(c *testCluster) {
				r := &faultRun{testCluster: c, members: []uint64{1, 2, 3}, lastID: 3, images: map[uint64]*vfs.MemFS{}}
				c.network.SetLatency(100*time.Microsecond, time.Duration(1+seed%4*10)*time.Millisecond)
				for range 60 {
					for range c.random.IntN(80) {
						r.generateLoad()
						time.Sleep(time.Duration(c.random.Int64N(int64(60 * time.Millisecond))))
					}
					for id, node := range c.nodes {
						if err := node.group.Status().Failure; err != nil {
							c.t.Fatalf("replica %d failed: %v", id, err)
						}
					}
					r.injectFault()
				}
				r.repairFaults()
				time.Sleep(10 * time.Second)
				c.reconcile(r.members...)
				require.NoError(c.t, c.waitForLeader().write(5*time.Second))
				c.waitForApplied(r.members...)
				r.background.Wait()
				c.t.Logf("%d entries in %d terms", c.getMaxApplied(), c.waitForLeader().group.Status().Term)
			})
		})
	}
}
