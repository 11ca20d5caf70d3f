package links

import (
	"bytes"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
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

func TestNodesWithoutRecordsAreTheOnlyDelegatesIfTheySuffice(t *testing.T) {
	const collectorCount, storageCount = 283, 175
	for queryCount, suffices := range map[int]bool{15: true, 12: true, 11: false} {
		clusterMap := &cluster.Map{}
		for role, count := range map[cluster.Role]int{cluster.RoleQuery: queryCount, cluster.RoleCollector: collectorCount, cluster.RoleStorage: storageCount} {
			for range count {
				clusterMap.Nodes = append(clusterMap.Nodes, cluster.Node{ID: cluster.NodeID(len(clusterMap.Nodes) + 1), Roles: []cluster.Role{role}})
			}
		}
		hasOnlyQueryNodes := true
		for _, node := range clusterMap.Nodes {
			routes := &markerRoutes{view: fixedView{clusterMap: clusterMap, localID: node.ID}}
			for level := range uint8(maxDelegateLevelCount) {
				choices, choiceCount := map[cluster.NodeID]bool{}, routes.getTree().countChoices(level)
				for skippedCount := range choiceCount {
					delegate := routes.findDelegate(level, skippedCount)
					choices[delegate], hasOnlyQueryNodes = true, hasOnlyQueryNodes && clusterMap.Nodes[delegate-1].HasRole(cluster.RoleQuery)
				}
				if len(choices) != choiceCount || choiceCount < minPoolSize {
					t.Fatalf("node %d has %d delegates at level %d, expected %d and at least %d", node.ID, len(choices), level, choiceCount, minPoolSize)
				}
			}
		}
		if hasOnlyQueryNodes != suffices {
			t.Errorf("with %d query nodes, hasOnlyQueryNodes is %t, expected %t", queryCount, hasOnlyQueryNodes, suffices)
		}
	}
}

func TestHedgesAreATenthOfTheCalls(t *testing.T) {
	const callCount = 1000
	var h hedger
	hedgeCount := 0
	for range callCount {
		if h.takeCredit() {
			hedgeCount++
		}
		h.addCredit()
	}
	if minCount := callCount / callsPerHedge; hedgeCount < minCount || hedgeCount > minCount+maxHedgeBurstCount {
		t.Errorf("%d slow calls have %d hedges, expected %d to %d", callCount, hedgeCount, minCount, minCount+maxHedgeBurstCount)
	}
}

func TestLeaderGrantsNoBudgetBeforeItsGate(t *testing.T) {
	for _, clusterVersion := range []version.Version{callBudgetGate.GetVersion() - 1, callBudgetGate.GetVersion()} {
		view := fixedView{clusterMap: &cluster.Map{ClusterVersion: clusterVersion}, localID: 1}
		for id := range cluster.NodeID(20) {
			view.clusterMap.Nodes = append(view.clusterMap.Nodes, cluster.Node{ID: id + 1, Roles: cluster.AllRoles})
		}
		queue := &provisionalQueue{routes: &markerRoutes{view: view}}
		encoded, _ := (&markersResponse{Witnessed: 1, Head: 2, CallBudget: queue.limitCallBudget(1000)}).AppendBinary(nil)
		if hasOldFormat := bytes.Equal(encoded, []byte{1, 2}); hasOldFormat == callBudgetGate.IsOpen(clusterVersion) {
			t.Errorf("the response at cluster version %d is %x", clusterVersion, encoded)
		}
	}
}

func FuzzMarkersResponse(f *testing.F) {
	f.Add([]byte{1, 2})
	f.Add([]byte{1, 2, 3})
	f.Add([]byte{1, 2, 3, 4})
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second markersResponse
		if first.UnmarshalBinary(data) != nil {
			return
		}
		if encoded, _ := first.AppendBinary(nil); second.UnmarshalBinary(encoded) != nil || second != first {
			t.Errorf("%+v is decoded as %+v", first, second)
		}
	})
}
