package links

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

type fixedView struct {
	cluster.View
	clusterMap    *cluster.Map
	localID, down cluster.NodeID
}

func (v fixedView) Map() *cluster.Map               { return v.clusterMap }
func (v fixedView) LocalID() cluster.NodeID         { return v.localID }
func (v fixedView) IsDown(node cluster.NodeID) bool { return node == v.down }

func TestNoDelegateHasManyChildren(t *testing.T) {
	const maxChildCount = childFactor * cluster.DefaultMaxDirectCallCount
	for _, nodeCount := range []cluster.NodeID{3, 16, 17, 64, 65, 300, 1000} {
		clusterMap := &cluster.Map{}
		for id := range nodeCount {
			clusterMap.Nodes = append(clusterMap.Nodes, cluster.Node{ID: id + 1, Roles: []cluster.Role{cluster.RoleCollector}})
		}
		for down := range cluster.NodeID(7) {
			// The leader is node 0. Every node starts as a sender.
			childCounts, senders := map[cluster.NodeID]int{}, map[cluster.NodeID]bool{}
			for _, node := range clusterMap.Nodes {
				senders[node.ID] = true
			}
			for level := uint8(0); len(senders) > 0; level++ {
				delegates := map[cluster.NodeID]bool{}
				for sender := range senders {
					routes := &markerRoutes{view: fixedView{clusterMap: clusterMap, localID: sender, down: down}, maxDirectCallCount: cluster.DefaultMaxDirectCallCount}
					delegate, _ := routes.selectDelegate(level)
					childCounts[delegate]++
					delegates[delegate] = true
				}
				delete(delegates, 0)
				senders = delegates
			}
			for node, count := range childCounts {
				// The successor of a delegate may join any upper one.
				if count > maxChildCount+1 || node == down && node != 0 {
					t.Errorf("node %d of %d has %d children while node %d is down, expected at most %d", node, nodeCount, count, down, maxChildCount+1)
				}
			}
		}
	}
}
