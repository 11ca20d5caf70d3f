package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestThirdNodeLeadsEverythingWhileALinkIsBroken(t *testing.T) {
	m := newModel(t, 1, 3, 3)
	m.addPartitions(6)
	m.converge()
	m.BrokenLinks = BrokenLinks{}
	m.BrokenLinks.AddLink(m.Map.Nodes[0].ID, m.Map.Nodes[1].ID, time.Hour)
	if m.converge(); m.countLeaderships(m.Map.Nodes[2].ID) != 6 {
		t.Errorf("the third node leads %d partitions, expected 6", m.countLeaderships(m.Map.Nodes[2].ID))
	}
	m.BrokenLinks = nil
	m.converge()
	m.checkBalance()
}

func TestNodeWithManyBrokenLinksMovesOnlyThePartitionsOfItsReplicas(t *testing.T) {
	m := newModel(t, 1, 12, 3)
	m.addPartitions(12)
	m.converge()
	faulty := m.Map.Nodes[0].ID
	m.BrokenLinks = BrokenLinks{}
	for _, node := range m.Map.Nodes[1:7] {
		m.BrokenLinks.AddLink(faulty, node.ID, time.Second)
	}
	for _, partition := range m.Map.Partitions {
		isInvolved := slices.ContainsFunc(slices.Concat(partition.Log, partition.Storage), func(replica cluster.Replica) bool { return replica.Node == faulty })
		for _, replica := range partition.Log {
			if weight := m.weighBrokenLinks(&partition, replica); !isInvolved && weight > 0 {
				t.Errorf("replica %+v of partition %d has the weight %d, expected 0", replica, partition.ID, weight)
			}
		}
	}
}

func TestLogQuorumNeedsReplicasThatAreCaughtUpAndTakeBatches(t *testing.T) {
	m := newModel(t, 1, 3, 3)
	m.addPartitions(1)
	m.converge()
	partition, leader := &m.Map.Partitions[0], m.Leaders[0]
	followers := filter(partition.Log, func(replica cluster.Replica) bool { return replica.Node != leader.Node })
	m.Nodes[followers[0].Node] = NodeCondition{}
	if !HasLogQuorum(m.Input, partition, acceptAnyNode) {
		t.Error("two replicas are no quorum")
	}
	if HasLogQuorum(m.Input, partition, func(node cluster.NodeID) bool { return node != followers[1].Node }) {
		t.Error("a full replica counts")
	}
	leader.Report.Synced = filter(leader.Report.Synced, func(epoch cluster.Epoch) bool { return epoch != followers[1].Epoch })
	if m.Leaders[0] = leader; HasLogQuorum(m.Input, partition, acceptAnyNode) {
		t.Error("a replica that is not caught up counts")
	}
}
