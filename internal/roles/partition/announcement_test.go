package partition

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

type collectorsView struct {
	movingView
	clusterMap cluster.Map
}

func (v *collectorsView) Map() *cluster.Map { return &v.clusterMap }

func TestAnnouncementUsesOpenConnectionsAndOpensFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret, view := simnet.New(1), security.GenerateSecret(), new(collectorsView)
		r := &replica{uncut: new(segmentRange), host: &Host{Config: Config{View: view}}}
		var receivedCount atomic.Int32
		for id := cluster.NodeID(1); id <= 700; id++ {
			started, err := transport.New(network.AddHost(id.String()).NewEnv(nil), transport.Config{
				LocalID: id, ListenAddress: id.String() + ":1", Secret: secret,
				ResolveAddress: func(id cluster.NodeID) (string, bool) { return id.String() + ":1", true },
			})
			require.NoError(t, err)
			t.Cleanup(func() { _ = started.Close() })
			announceMethod.Handle(started, func(context.Context, cluster.NodeID, *announcement) (*struct{}, error) {
				receivedCount.Add(1)
				return &struct{}{}, nil
			})
			r.host.Transport, view.clusterMap.Nodes = started, append(view.clusterMap.Nodes, cluster.Node{ID: id, Roles: cluster.AllRoles})
		}
		// The second announcement also has the connections of the first.
		for _, expectedCount := range []int32{1 + maxAnnouncementDialCount, 1 + 2*maxAnnouncementDialCount} {
			r.announceLeadership(t.Context())
			if count := receivedCount.Swap(0); count != expectedCount {
				t.Errorf("%d collectors received the announcement, expected %d", count, expectedCount)
			}
		}
	})
}
