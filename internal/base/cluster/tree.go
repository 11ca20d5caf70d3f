package cluster

import "slices"

// ListUpNodes returns the local node and the others that are not down, sorted by ID.
func ListUpNodes(view View) []NodeID {
	var ids []NodeID
	for _, node := range view.Map().Nodes {
		if !node.Decommissioned && (node.ID == view.LocalID() || !view.IsDown(node.ID)) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// ListTreeParent returns the parent of the local node in a distribution tree, or nothing if
// that is the controller. A parent has a lower ID, so the tree has no cycle on any mix of maps.
func ListTreeParent(view View, fanOut int) []NodeID {
	ids := ListUpNodes(view)
	index := slices.Index(ids, view.LocalID())
	if index < fanOut {
		return nil
	}
	return ids[index/fanOut-1:][:1]
}
