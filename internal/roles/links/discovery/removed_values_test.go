package discovery

import (
	"context"
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDerivedLinksOfOtherNodesCountTowardsASharedTrace(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.clusterMap.Nodes = []cluster.Node{{ID: 2, Roles: []cluster.Role{cluster.RoleStorage}}, {ID: 3, Roles: []cluster.Role{cluster.RoleCollector}}}
		failures := map[cluster.NodeID]error{}
		c.listDerivedLinks = func(node cluster.NodeID) (rows []record.Row, _ error) {
			for index := range 5 {
				rows = append(rows, makeLinkRow(1, makeRider(10*int(node)+index)))
			}
			return rows, failures[node]
		}
		settleMarker := func(isDerived bool) (links []tombstone.Link, err error) {
			err = c.finder.ResolveMarkers(t.Context(), MarkerRequest{
				Markers: link.ListMarkers([]record.Row{makeLinkRow(1, link.NewPendingMarker(userKey, 1))}), IsDerived: isDerived, History: History{OutdatedThrough: AnyArrival},
				Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) { links = found.Links; return 0, nil },
			})
			return links, err
		}
		for _, isDerived := range []bool{false, true} {
			links, err := settleMarker(isDerived)
			if require.NoError(t, err); len(links) != 1 || !links[0].IsShared {
				t.Errorf("tombstones = %+v with IsDerived %t, expected one of a shared trace", links, isDerived)
			}
		}
		failures[3] = errors.New("injected read error")
		if links, err := settleMarker(true); err == nil {
			t.Errorf("derived links get the tombstones %+v without node 3, expected an error", links)
		}
		_, err := settleMarker(false)
		require.NoError(t, err)
		// The ninth value is lost with the only disk that had it.
		c.clusterMap.Nodes[1].Decommissioned = true
		links, err := settleMarker(true)
		if require.NoError(t, err); len(links) != 1 || links[0].IsShared {
			t.Errorf("tombstones = %+v after the loss of node 3, expected one of a trace that is not shared", links)
		}
	})
}
