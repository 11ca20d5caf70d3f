package placement

import (
	"github.com/torvik/tombline/internal/base/cluster"
)

// listCandidates returns the nodes that can take replicas of kind k, sorted by ID.
// It leaves out those that are cut off or have a full or failing disk if enough others remain, which isSelective reports.
func (i Input) listCandidates(k kind) (candidates []*cluster.Node, isSelective bool) {
	for index := range i.Map.Nodes {
		node := &i.Map.Nodes[index]
		if condition := i.Nodes[node.ID]; node.HasRole(k.role) && !node.Decommissioned && condition.Up && !condition.Draining && !condition.Unusable {
			candidates = append(candidates, node)
		}
	}
	if writable := filter(candidates, func(node *cluster.Node) bool {
		return !i.Nodes[node.ID].HadDiskDefect && !i.BrokenLinks.isCutOff(node.ID)
	}); len(writable) >= k.replicaCount {
		candidates, isSelective = writable, true
	}
	return candidates, isSelective
}

// findStuckReplicas returns the replicas that have been unable to write or to reach their leader for the repair delay, if
// other nodes can take them. Their files are intact, so they stay until the replacement is synced.
func (i Input) findStuckReplicas() map[cluster.Epoch]bool {
	isStuck := map[cluster.Epoch]bool{}
	for _, k := range i.listKinds() {
		if _, isSelective := i.listCandidates(k); !isSelective || len(i.WriteErrorAges)+len(i.BrokenLinks) == 0 {
			continue
		}
		for index := range i.Map.Partitions {
			for _, replica := range *k.selectReplicas(&i.Map.Partitions[index]) {
				if max(i.WriteErrorAges[replica.Epoch], i.getCutOffAge(&i.Map.Partitions[index], replica)) > i.RepairDelay {
					isStuck[replica.Epoch] = true
				}
			}
		}
	}
	return isStuck
}
