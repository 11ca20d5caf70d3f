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

// ControlWitnessCount is the number of nodes outside the control group that witness its commits.
const ControlWitnessCount = 2

// ListPeers returns the members of the control group and the witnesses of the node with id, sorted
// by ID and without that node. Its witnesses share a partition or the control group
// with it. For a member of that group, the list includes ControlWitnessCount nodes outside it.
func (m *Map) ListPeers(id NodeID) []Peer {
	isWitness := map[NodeID]bool{}
	for index := range m.Partitions {
		replicas := slices.Concat(m.Partitions[index].Log, m.Partitions[index].Storage)
		if slices.ContainsFunc(replicas, func(replica Replica) bool { return replica.Node == id }) {
			for _, replica := range replicas {
				isWitness[replica.Node] = true
			}
		}
	}
	local := m.FindNode(id)
	var peers []Peer
	otherNodeCount := 0
	for index := range m.Nodes {
		node := &m.Nodes[index]
		peer := Peer{ID: node.ID, Address: node.PeerAddress, IsController: node.ControlMember}
		isControlPeer := local != nil && local.ControlMember && !node.Decommissioned
		if isControlPeer && !node.ControlMember {
			otherNodeCount++
			isControlPeer = otherNodeCount <= ControlWitnessCount
		}
		peer.IsWitness = isWitness[node.ID] || (peer.IsController && isControlPeer)
		if node.ID != id && !node.Decommissioned && (peer.IsController || peer.IsWitness || isControlPeer) {
			peers = append(peers, peer)
		}
	}
	return peers
}
