package cluster

import "slices"

// Peer is a node that another node must reach before it has the current map.
type Peer struct {
	ID           NodeID `json:"id"`
	Address      string `json:"address"`
	IsController bool   `json:"is_controller,omitempty"`
	// IsWitness is set for a peer that remembers the generation of the other node (I5).
	IsWitness bool `json:"is_witness,omitempty"`
}

// ListPeers returns the members of the control group and the witnesses of the node with id, sorted
// by ID and without that node. Its witnesses share a group with it: the log
// replicas of a partition, its storage replicas, or the control group.
func (m *Map) ListPeers(id NodeID) []Peer {
	isWitness := map[NodeID]bool{}
	for index := range m.Partitions {
		for _, replicas := range [][]Replica{m.Partitions[index].Log, m.Partitions[index].Storage} {
			if slices.ContainsFunc(replicas, func(replica Replica) bool { return replica.Node == id }) {
				for _, replica := range replicas {
					isWitness[replica.Node] = true
				}
			}
		}
	}
	local := m.FindNode(id)
	var peers []Peer
	for index := range m.Nodes {
		node := &m.Nodes[index]
		peer := Peer{ID: node.ID, Address: node.PeerAddress, IsController: node.ControlMember}
		peer.IsWitness = isWitness[node.ID] || (peer.IsController && local != nil && local.ControlMember)
		if node.ID != id && !node.Decommissioned && (peer.IsController || peer.IsWitness) {
			peers = append(peers, peer)
		}
	}
	return peers
}
