package catalog

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

type staticView struct {
	cluster.View
	id         cluster.NodeID
	clusterMap *cluster.Map
}

func (v staticView) LocalID() cluster.NodeID  { return v.id }
func (v staticView) Map() *cluster.Map        { return v.clusterMap }
func (staticView) IsDown(cluster.NodeID) bool { return false }

// followerCluster is a controller that serves committed, and its followers.
type followerCluster struct {
	t         *testing.T
	committed atomic.Pointer[Snapshot]
	// sentWindowCount counts the windows that the controller has sent.
	sentWindowCount atomic.Int64
	followers       []*Follower
}

func startFollowers(t *testing.T, count int) *followerCluster {
	c, network, secret, clusterMap := &followerCluster{t: t}, simnet.New(1), security.GenerateSecret(), &cluster.Map{Nodes: make([]cluster.Node, count)}
	controllers := controltest.Start(t, network, func(group *control.Group) {
		control.HandleOnLeader(group, ReadDeltaMethod, func(_ context.Context, _ cluster.NodeID, request *DeltaRequest) (*Delta, error) {
			delta := c.committed.Load().BuildDelta(request.After)
			c.sentWindowCount.Add(int64(len(delta.Windows)))
			return delta, nil
		})
	})
	for index := range count {
		clusterMap.Nodes[index].ID = cluster.NodeID(index + 1)
	}
	resolveAddress := func(id cluster.NodeID) (string, bool) { return fmt.Sprintf("node-%s:1", id), true }
	for _, node := range clusterMap.Nodes {
		env := network.AddHost("node-" + node.ID.String()).NewEnv(vfs.NewCrashableMem())
		address, _ := resolveAddress(node.ID)
		peers, err := transport.New(env, transport.Config{LocalID: node.ID, ListenAddress: address, Secret: secret, ResolveAddress: resolveAddress})
		require.NoError(t, err)
		follower := OpenFollower(env, "/layout")
		var running sync.WaitGroup
		running.Go(func() { follower.Run(t.Context(), staticView{id: node.ID, clusterMap: clusterMap}, peers, controllers) })
		t.Cleanup(func() {
			running.Wait()
			require.NoError(t, peers.Close())
		})
		c.followers = append(c.followers, follower)
	}
	return c
}

// requireSpread requires every follower to publish expected, and to keep it in a crash at that moment.
func (c *followerCluster) requireSpread(expected *Snapshot) {
	c.t.Helper()
	c.committed.Store(expected)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	// The leaves of the tree ask first, so that their parents have not heard of the version.
	for index := len(c.followers) - 1; index >= 0; index-- {
		published, err := c.followers[index].WaitForLayout(ctx, expected.Version)
		require.NoError(c.t, err)
		env := c.followers[index].env
		env.FS = env.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		if stored := OpenFollower(env, "/layout").Layout(); !reflect.DeepEqual(published, &expected.Layout) || !reflect.DeepEqual(stored, published) {
			c.t.Fatalf("node %d has published %+v and stored %+v, expected %+v", index, published, stored, expected.Layout)
		}
	}
}

func TestControllerSendsChangedWindowsToFewNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changeCount = 5
		c, m := startFollowers(t, 3*treeFanOut), newModel(t, 3, 1)
		m.runRound(smallRound)
		c.requireSpread(m.Layout)
		c.sentWindowCount.Store(0)
		for range changeCount {
			m.runRound(smallRound)
			m.applyDelta(CloseWindow(m.Layout), nil)
			c.requireSpread(m.Layout)
		}
		if count := c.sentWindowCount.Load(); count != changeCount*treeFanOut {
			t.Errorf("the controller has sent %d windows, expected %d", count, changeCount*treeFanOut)
		}
	})
}

func TestStoredLayoutFollowsExpiryAndAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, m, other := startFollowers(t, 1), newModel(t, 28, 1), newModel(t, 27, 1)
		m.Retention = 40 * time.Hour
		for range 60 {
			m.runHour()
			other.runHour()
			c.requireSpread(m.Layout)
		}
		_, err := c.followers[0].env.FS.Stat("/layout" + deltaSuffix)
		require.NoError(t, err)
		other.runHour()
		c.requireSpread(other.Layout)
	})
}
