package placement

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// memberLinkWeight makes a broken link to a replica, which stops the partition or its erasures, outweigh all those to other nodes.
const memberLinkWeight = 1 << 16

// BrokenLinks holds, under both of its ends, for how long each link between two nodes that are up has been broken in either direction.
type BrokenLinks map[cluster.NodeID]map[cluster.NodeID]time.Duration

// AddLink records that one of first and second has not been able to connect to the other for age, which is positive.
func (b BrokenLinks) AddLink(first, second cluster.NodeID, age time.Duration) {
	for node, peer := range map[cluster.NodeID]cluster.NodeID{first: second, second: first} {
		if b[node] == nil {
			b[node] = map[cluster.NodeID]time.Duration{}
		}
		b[node][peer] = max(b[node][peer], age)
	}
}

// IsLikelyCause reports whether node has a broken link whose other end has no more of them.
func (b BrokenLinks) IsLikelyCause(node cluster.NodeID) bool {
	for peer := range b[node] {
		if len(b[peer]) <= len(b[node]) {
			return true
		}
	}
	return false
}

// isCutOff reports whether node is the likely cause of several broken links. Another leader avoids a single one.
func (b BrokenLinks) isCutOff(node cluster.NodeID) bool {
	return len(b[node]) > 1 && b.IsLikelyCause(node)
}

// getCutOffAge returns for how long replica has been cut off from the preferred leader of partition, or 0.
func (i Input) getCutOffAge(partition *cluster.Partition, replica cluster.Replica) time.Duration {
	if !i.BrokenLinks.isCutOff(replica.Node) {
		return 0
	}
	return i.BrokenLinks[replica.Node][partition.GetPreferredNode()]
}

// weighBrokenLinks returns what the broken links of replica would cost partition if it led. Every node forwards batches to
// the leader, but the link to one without a replica counts only unless that has more broken links: no leader would suit it.
func (i Input) weighBrokenLinks(partition *cluster.Partition, replica cluster.Replica) (weight int) {
	peers := i.BrokenLinks[replica.Node]
	for _, node := range i.Replicas[replica.Epoch].UnreachableStorage {
		if i.Nodes[node].Stable && !i.Nodes[node].Overdue && peers[node] == 0 {
			weight += memberLinkWeight
		}
	}
	for peer := range peers {
		isOnPeer := func(member cluster.Replica) bool {
			return member.Node == peer && member.State != cluster.ReplicaDestroying
		}
		if slices.ContainsFunc(partition.Log, isOnPeer) || slices.ContainsFunc(partition.Storage, isOnPeer) {
			weight += memberLinkWeight
		} else if len(i.BrokenLinks[peer]) <= len(peers) {
			weight++
		}
	}
	return weight
}
