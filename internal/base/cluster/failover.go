package cluster

// ListStorageNodes returns a new slice of the nodes with an active storage replica, in the order of Storage.
func (p *Partition) ListStorageNodes() (nodes []NodeID) {
	for _, replica := range p.Storage {
		if replica.State == ReplicaActive {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}

// OrderForFailover returns nodes with those last that isSuspected accepts. It does not modify nodes.
func OrderForFailover(nodes []NodeID, isSuspected func(NodeID) bool) []NodeID {
	ordered, suspected := make([]NodeID, 0, len(nodes)), []NodeID(nil)
	for _, node := range nodes {
		if isSuspected(node) {
			suspected = append(suspected, node)
		} else {
			ordered = append(ordered, node)
		}
	}
	return append(ordered, suspected...)
}
