package discovery

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var delegatedTraces = []int{0, 1, 2, 3, 4, 5, 6, 7}

// runWithDelegate runs test on a window with link rows of rider 1 in delegatedTraces. Both storage nodes are first holders.
func runWithDelegate(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.finder.coordinator.MaxDirectNodeCount = 1
		var rows []record.Row
		for _, trace := range delegatedTraces {
			rows = append(rows, makeLinkRow(trace, makeRider(1)))
		}
		c.commitWindow(rows).Shards[layout.LinkShard][0].Holders = []cluster.NodeID{3, 2}
		test(t, c)
	})
}

func TestLeaderCallsOnlyItsDelegateAndListsNoShard(t *testing.T) {
	runWithDelegate(t, func(t *testing.T, c *testCluster) {
		for id, endpoint := range c.endpoints {
			served := &server{transport: endpoint, tombstones: c.tombstones, layouts: &c.layouts, copies: testNode{c, id}}
			readMethod.Handle(endpoint, func(ctx context.Context, from cluster.NodeID, request *readRequest, output io.Writer) error {
				if hasList := slices.ContainsFunc(request.Nodes, func(requested nodeRequest) bool { return len(requested.Shards) > 0 }); hasList || from == leaderID && len(request.Nodes) != 2 {
					t.Errorf("node %d gets %+v from node %d, expected digests, and both nodes in a request of the leader", id, request.Nodes, from)
				}
				return served.handleRead(ctx, from, request, output)
			})
		}
		c.expectTraces(c.eraseRider(1), delegatedTraces...)
	})
}

func TestShardsAreListedForANodeThatDerivesOthers(t *testing.T) {
	runWithDelegate(t, func(_ *testing.T, c *testCluster) {
		pinned := c.layouts.Layout()
		later, window := *pinned, *pinned.Windows[0]
		window.Shards[layout.LinkShard] = slices.Clone(window.Shards[layout.LinkShard])
		window.Shards[layout.LinkShard][1].Holders = []cluster.NodeID{3, 2}
		later.Version, later.Windows = later.Version+1, []*layout.Window{&window}
		c.layouts.Publish(&later)
		c.finder.GetLayout = func() *layout.Layout { return pinned }
		c.expectTraces(c.eraseRider(1), delegatedTraces...)
	})
}

func TestPassSurvivesAFailedOrSilentNodeOfAGroup(t *testing.T) {
	for _, failed := range []cluster.NodeID{2, 3} {
		for _, isSilent := range []bool{false, true} {
			runWithDelegate(t, func(_ *testing.T, c *testCluster) {
				readMethod.Handle(c.endpoints[failed], func(ctx context.Context, _ cluster.NodeID, _ *readRequest, _ io.Writer) error {
					if isSilent {
						<-ctx.Done()
					}
					return status.Errorf(status.Unavailable, "injected failure")
				})
				c.expectTraces(c.eraseRider(1), delegatedTraces...)
			})
		}
	}
}

func TestMarkerSearchReadsStorageIfTheSpillResponseIsTooLarge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const rowBytes = 40
		marker := link.NewPendingMarker(userKey, c.eraseRider(1))
		c.cutSegment(0, slices.Repeat([]record.Row{makeLinkRow(1, makeRider(2))}, 2*maxSpillResponseBytes/rowBytes), 2, 3)
		c.cutSegment(0, []record.Row{makeLinkRow(1, link.NewSharedMarker(userKey))}, 2, 3)
		var links []tombstone.Link
		require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
			Markers: link.ListMarkers([]record.Row{makeLinkRow(1, marker)}),
			Commit:  func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
		}))
		if len(links) != 1 || !links[0].IsShared {
			t.Errorf("tombstones = %+v, expected that of a shared trace", links)
		}
	})
}
