package cluster

import "math/rand/v2"

// SelectRandomNodes returns up to count other nodes that are not decommissioned. It ignores
// view.IsDown, which is as old as the last contact with the controllers.
func SelectRandomNodes(view View, count int) (ids []NodeID) {
	for _, node := range view.Map().Nodes {
		if !node.Decommissioned && node.ID != view.LocalID() {
			ids = append(ids, node.ID)
		}
	}
	rand.Shuffle(len(ids), func(first, second int) { ids[first], ids[second] = ids[second], ids[first] })
	return ids[:min(count, len(ids))]
}
