package routing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// disjointPartitions has five partitions, of which P is on the nodes 3P+1 to 3P+3.
type disjointPartitions struct{ cluster.View }

func (disjointPartitions) IsDown(cluster.NodeID) bool { return false }

func (disjointPartitions) Map() *cluster.Map {
	partitions := make([]cluster.Partition, 5)
	for index := range 15 {
		partitions[index/3].Log = append(partitions[index/3].Log, cluster.Replica{Node: cluster.NodeID(index + 1), State: cluster.ReplicaActive})
	}
	return &cluster.Map{Partitions: partitions}
}

func TestIsolationCheckProbesAllVotersOnlyAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, hosts := simnet.New(1), map[cluster.NodeID]*simnet.Host{}
		var probeCount atomic.Int32
		for id := cluster.NodeID(1); id <= 15; id++ {
			hosts[id] = network.AddHost(peertest.GetHostName(id))
			node := peertest.OpenTransport(t, hosts[id].NewEnv(vfs.NewMem()), id)
			defer node.Close()
			probeMethod.Handle(node, func(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) {
				probeCount.Add(1)
				return &struct{}{}, nil
			})
		}
		local := peertest.OpenTransport(t, network.AddHost(peertest.GetHostName(cluster.NodeID(20))).NewEnv(vfs.NewMem()), cluster.NodeID(20))
		defer local.Close()
		monitor := NewIsolationMonitor(disjointPartitions{}, local)
		require.Equal(t, true, monitor.checkReachability(t.Context(), nil))
		require.Equal(t, 6, probeCount.Load())

		for _, id := range []cluster.NodeID{1, 2, 4, 5, 7} {
			hosts[id].Kill()
		}
		require.Equal(t, true, monitor.checkReachability(t.Context(), nil))
		hosts[8].Kill()
		require.Equal(t, false, monitor.checkReachability(t.Context(), nil))
	})
}
