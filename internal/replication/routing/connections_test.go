package routing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// mixedNodes has the collectors 1 to 6, of which 5 is down and 6 is decommissioned, and the storage node 7.
type mixedNodes struct{ cluster.View }

func (mixedNodes) IsDown(id cluster.NodeID) bool { return id == 5 }

func (mixedNodes) Map() *cluster.Map {
	clusterMap := &cluster.Map{}
	for id := cluster.NodeID(1); id <= 6; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, cluster.Node{ID: id, Roles: []cluster.Role{cluster.RoleCollector}, Decommissioned: id == 6})
	}
	clusterMap.Nodes = append(clusterMap.Nodes, cluster.Node{ID: 7, Roles: []cluster.Role{cluster.RoleStorage}})
	return clusterMap
}

func TestIdleCollectorsStayConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := simnet.New(1), map[cluster.NodeID]*transport.Transport{}
		var probeCounts [8]atomic.Int32
		for id := cluster.NodeID(1); id <= 7; id++ {
			nodes[id] = peertest.OpenTransport(t, network.AddHost(peertest.GetHostName(id)).NewEnv(vfs.NewMem()), id)
			defer nodes[id].Close()
			probeMethod.Handle(nodes[id], func(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) {
				probeCounts[id].Add(1)
				return &struct{}{}, nil
			})
		}
		ctx, cancel := context.WithCancel(t.Context())
		var worker sync.WaitGroup
		defer worker.Wait()
		defer cancel()
		worker.Go(func() { KeepCollectorsConnected(ctx, mixedNodes{}, nodes[1]) })

		time.Sleep(probeInterval + connectInterval/2)
		require.Equal(t, true, nodes[1].NeedsDial(transport.To(3)))
		// Node 4 is in use, so it needs no further probe.
		for range 600 {
			time.Sleep(time.Second)
			for id := cluster.NodeID(2); id <= 7; id++ {
				require.Equal(t, id > 4, nodes[1].NeedsDial(transport.To(id)))
			}
			_, err := probeMethod.Call(ctx, nodes[1], transport.To(4), &struct{}{})
			require.NoError(t, err)
		}
		require.Equal(t, 10, probeCounts[2].Load())
		require.Equal(t, 601, probeCounts[4].Load())
	})
}

func TestNextCollectorsFollowTheLocalNode(t *testing.T) {
	clusterMap := mixedNodes{}.Map()
	require.Equal(t, true, slices.Equal([]cluster.NodeID{5, 1, 2, 3}, listNextCollectors(clusterMap, 4, 10)))
	require.Equal(t, true, slices.Equal([]cluster.NodeID{5, 1}, listNextCollectors(clusterMap, 4, 2)))
	require.Equal(t, 0, len(listNextCollectors(clusterMap, 7, 10)))
}
