package discovery

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSlowDelegateStandsForItsMembers(t *testing.T) {
	const fast, slow = 200 * time.Millisecond, 2 * time.Second
	latencies := []nodeLatency{
		{1, 1, fast}, {2, 1, slow}, {3, 1, fast}, {4, 1, fast},
		{5, 6, slow + 1}, {6, 6, slow + 2},
		{7, 7, fast}, {8, 7, 3 * fast},
	}
	if actual := listSlowNodes(latencies); !slices.Equal(actual, []cluster.NodeID{2, 6}) {
		t.Errorf("listSlowNodes() = %v, expected nodes 2 and 6", actual)
	}
	if actual := listSlowNodes([]nodeLatency{{1, 1, slow}, {2, 2, 2 * slow}}); actual != nil {
		t.Errorf("listSlowNodes() = %v if all are slow, expected none", actual)
	}
}

func TestSearchesAvoidASlowNodeAndFindTheSameLinks(t *testing.T) {
	const openDelay = time.Second
	for _, slowNode := range []cluster.NodeID{2, 3} {
		for _, maxDirectNodeCount := range []int{1, 8} {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t)
				c.finder.coordinator.MaxDirectNodeCount = maxDirectNodeCount
				marker := link.NewPendingMarker(userKey, c.eraseRider(1))
				var stored, written []record.Row
				for trace := range 24 {
					if written = append(written, makeLinkRow(trace, marker)); trace%2 == 0 {
						stored = append(stored, makeLinkRow(trace, link.NewSharedMarker(userKey)))
					}
				}
				c.commitWindow(stored).Shards[layout.LinkShard][0].Holders = []cluster.NodeID{3, 2}
				c.onOpen = func(id copyID) error {
					if id.node == slowNode {
						time.Sleep(openDelay)
					}
					return nil
				}
				for index := range 3 {
					var links []tombstone.Link
					startedAt := time.Now()
					require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
						Markers: link.ListMarkers(written),
						Commit:  func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
					}))
					isWrong := func(found tombstone.Link) bool { return found.IsShared != (getTraceNumber(found.Trace)%2 == 0) }
					if len(links) != len(written) || slices.ContainsFunc(links, isWrong) {
						t.Errorf("search %d commits %+v, expected %d tombstones of which the even traces are shared", index, links, len(written))
					}
					if hasWaited := time.Since(startedAt) >= openDelay; hasWaited != (index == 0) {
						t.Errorf("search %d has waited for node %d: %t, expected that only of the first", index, slowNode, hasWaited)
					}
				}
			})
		}
	}
}

func TestDelegateOfPartitionLeadersIsAmongTheFasterHalf(t *testing.T) {
	var latencies leaderLatencies
	view, members := new(testCluster), []cluster.NodeID{leaderID, 2, 3, 4, 5}
	for _, proposed := range members[1:] {
		if actual := latencies.selectDelegate(view, proposed, members); actual != proposed {
			t.Errorf("selectDelegate(%d) = %d before any search, expected the proposed node", proposed, actual)
		}
	}
	// Node 2 has not responded, and the local node is never a delegate.
	latencies.recordResults(members, []leaderResult{{Leader: leaderID}, {Leader: 3, Latency: 3}, {Leader: 4, Latency: 9}, {Leader: 5, Latency: 2}})
	for _, proposed := range slices.Repeat(members[1:], 20) {
		if actual := latencies.selectDelegate(view, proposed, members); actual != 3 && actual != 5 {
			t.Fatalf("selectDelegate(%d) = %d, expected node 3 or 5", proposed, actual)
		}
	}
}
