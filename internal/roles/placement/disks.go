package placement

import (
	"github.com/torvik/tombline/internal/base/cluster"
)

// listCandidates returns the nodes that can take replicas of kind k, sorted by ID.
// It leaves out those with a full or failing disk if enough others remain, which isSelective reports.
func (i Input) listCandidates(k kind) (candidates []*cluster.Node, isSelective bool) {
	for index := range i.Map.Nodes {
		node := &i.Map.Nodes[index]
		if condition := i.Nodes[node.ID]; node.HasRole(k.role) && !node.Decommissioned && condition.Up && !condition.Draining && !condition.Unusable {
			candidates = append(candidates, node)
		}
	}
	if writable := filter(candidates, func(node *cluster.Node) bool { return !i.Nodes[node.ID].HadDiskDefect }); len(writable) >= k.replicaCount {
		candidates, isSelective = writable, true
	}
	return candidates, isSelective
}

// findUnwritable returns the replicas whose writes have failed for the repair delay, if
// other disks can take them. Their files are intact, so they stay until the replacement is synced.
func (i Input) findUnwritable() map[cluster.Epoch]bool {
	isUnwritable := map[cluster.Epoch]bool{}
	for _, k := range i.listKinds() {
		if _, isSelective := i.listCandidates(k); !isSelective || len(i.WriteErrorAges) == 0 {
			continue
		}
		for index := range i.Map.Partitions {
			for _, replica := range *k.selectReplicas(&i.Map.Partitions[index]) {
				if i.WriteErrorAges[replica.Epoch] > i.RepairDelay {
					isUnwritable[replica.Epoch] = true
				}
			}
		}
	}
	return isUnwritable
}
