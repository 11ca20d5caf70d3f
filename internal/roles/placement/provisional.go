package placement

import "github.com/torvik/tombline/internal/base/cluster"

// SeparateProvisional divides nodes into those that take copies and the provisional ones that are not needed
// for that. One is needed if the others are fewer than copyCount, or are in fewer zones and it is in another.
func SeparateProvisional(nodes []*cluster.Node, copyCount int) (used, spare []*cluster.Node) {
	confirmed := filter(nodes, func(node *cluster.Node) bool { return !node.IsProvisional })
	zoneCount, isKnownZone := 0, map[string]bool{}
	for _, node := range confirmed {
		if !isKnownZone[node.Zone] {
			zoneCount++
		}
		// Nodes without a zone share none.
		isKnownZone[node.Zone] = node.Zone != ""
	}
	for _, node := range nodes {
		if node.IsProvisional && len(confirmed) >= copyCount && (zoneCount >= copyCount || isKnownZone[node.Zone]) {
			spare = append(spare, node)
		} else {
			used = append(used, node)
		}
	}
	return used, spare
}

// selectSpareTarget is selectTarget among the spare provisional nodes, if no candidate can take the storage replica.
// A failed log needs none, because it is replaced on its own node.
func (p *planner) selectSpareTarget(pool *pool, partition *cluster.Partition, others []cluster.Replica, accept func(cluster.NodeID) bool) *cluster.Node {
	if len(pool.spare) == 0 || pool.isLog() || p.selectTarget(pool, partition, others, acceptAnyNode) != nil {
		return nil
	}
	sparePool := *pool
	sparePool.candidates, sparePool.zones = pool.spare, groupByZone(pool.spare)
	return p.selectTarget(&sparePool, partition, others, accept)
}
