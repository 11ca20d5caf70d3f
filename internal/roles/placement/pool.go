package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// pool is the nodes that can take replicas of one kind, with their load.
type pool struct {
	kind
	// candidates and spare are the results of SeparateProvisional.
	candidates, spare []*cluster.Node
	// zones groups the candidates by zone.
	zones [][]*cluster.Node
	// load counts the retained replicas of each node, without the surplus ones.
	load map[cluster.NodeID]int
	// joiningCount counts the replicas that are catching up on each node that is up.
	joiningCount map[cluster.NodeID]int
	// surplus holds the replica that a partition releases once the others are synced.
	surplus map[cluster.PartitionID]cluster.Replica
}

func (p *planner) newPool(k kind) *pool {
	pool := &pool{
		kind:         k,
		load:         map[cluster.NodeID]int{},
		joiningCount: map[cluster.NodeID]int{},
		surplus:      map[cluster.PartitionID]cluster.Replica{},
	}
	nodes, _ := p.listCandidates(k)
	pool.candidates, pool.spare = SeparateProvisional(nodes, k.replicaCount)
	pool.zones = groupByZone(pool.candidates)
	for index := range p.partitions {
		for _, replica := range *k.selectReplicas(&p.partitions[index]) {
			if !p.isRetained(replica) {
				continue
			}
			pool.load[replica.Node]++
			if replica.State == cluster.ReplicaJoining && p.Nodes[replica.Node].Up {
				pool.joiningCount[replica.Node]++
			}
		}
	}
	for index := range p.partitions {
		partition := &p.partitions[index]
		if retained := filter(*k.selectReplicas(partition), p.isRetained); len(retained) > k.replicaCount {
			if surplus, found := p.selectSurplus(pool, retained); found {
				pool.surplus[partition.ID] = surplus
				pool.load[surplus.Node]--
			}
		}
	}
	return pool
}

func groupByZone(nodes []*cluster.Node) (zones [][]*cluster.Node) {
	for _, node := range nodes {
		index := slices.IndexFunc(zones, func(zone []*cluster.Node) bool { return zone[0].Zone == node.Zone })
		if index < 0 {
			index, zones = len(zones), append(zones, nil)
		}
		zones[index] = append(zones[index], node)
	}
	return zones
}

// selectSurplus returns the replica of retained that is needed least: one that is
// down, cut off or cannot write, else one that shares a zone, else a log on a delayed node, else the oldest on the most loaded node.
// A replica that is catching up is never surplus.
func (p *planner) selectSurplus(pool *pool, retained []cluster.Replica) (surplus cluster.Replica, found bool) {
	var highestScore []int
	for _, replica := range retained {
		isUp := p.Nodes[replica.Node].Up
		if isUp && replica.State == cluster.ReplicaJoining {
			continue
		}
		score := []int{1, p.countZoneConflicts(replica, retained), 0, pool.load[replica.Node]}
		if pool.isLog() && p.Nodes[replica.Node].Delayed {
			score[2] = 1
		}
		if isUp && p.WriteErrorAges[replica.Epoch] == 0 && !p.BrokenLinks.isCutOff(replica.Node) {
			score[0] = 0
		}
		if slices.Compare(score, highestScore) > 0 {
			surplus, highestScore, found = replica, score, true
		}
	}
	return surplus, found
}

// countInZone counts the replicas in zone. Nodes without a zone share none.
func (p *planner) countInZone(zone string, replicas []cluster.Replica) int {
	if zone == "" {
		return 0
	}
	return countIf(replicas, func(replica cluster.Replica) bool { return p.Map.FindNode(replica.Node).Zone == zone })
}

// countZoneConflicts counts the other replicas in the zone of replica, which is one of replicas.
func (p *planner) countZoneConflicts(replica cluster.Replica, replicas []cluster.Replica) int {
	return max(0, p.countInZone(p.Map.FindNode(replica.Node).Zone, replicas)-1)
}

// selectTarget returns the best node for a new replica of partition that stays
// together with others, or nil if no candidate is accepted. It prefers an unused
// zone, then a low load, then a zone with a low mean load (or the last free nodes
// would all be in one zone), then the fewest conflicts by countPeerConflicts. A log then takes
// a pseudorandom node, so that a short chain of handovers leads from every node to a spare one,
// and a storage replica the node with the fewest peers.
func (p *planner) selectTarget(pool *pool, partition *cluster.Partition, others []cluster.Replica, accept func(cluster.NodeID) bool) *cluster.Node {
	replicas := *pool.selectReplicas(partition)
	var replicaBytes int64
	for _, replica := range replicas {
		replicaBytes = max(replicaBytes, p.Replicas[replica.Epoch].StoredBytes)
	}
	occupying := replicas
	// A replaced log stays until the second one is active, and either may fit only beside it.
	if pool.isLog() && (partition.HasOneRecoveredLog() || needsSeed(partition)) {
		occupying = filter(replicas, func(replica cluster.Replica) bool { return replica.State != cluster.ReplicaDestroying })
	}
	var target *cluster.Node
	var lowestScore [5]int
	for _, zone := range pool.zones {
		score := [5]int{p.countInZone(zone[0].Zone, others)}
		for _, node := range zone {
			score[2] += pool.load[node.ID]
		}
		score[2] = score[2] * len(pool.candidates) / len(zone)
		for _, node := range zone {
			score[1] = pool.load[node.ID]
			if target != nil && slices.Compare(score[:3], lowestScore[:3]) > 0 {
				continue
			}
			availableBytes := p.Nodes[node.ID].AvailableBytes
			if (availableBytes > 0 && availableBytes < replicaBytes) || !accept(node.ID) ||
				slices.ContainsFunc(occupying, func(replica cluster.Replica) bool { return replica.Node == node.ID }) {
				continue
			}
			if score[3] = p.countPeerConflicts(pool, partition, others, node.ID); pool.isLog() {
				score[4] = rand.New(rand.NewPCG(uint64(node.ID), uint64(partition.ID))).Int()
			} else {
				score[4] = p.peerCounts[node.ID]
			}
			if target == nil || slices.Compare(score[:], lowestScore[:]) < 0 {
				target, lowestScore = node, score
			}
		}
	}
	return target
}

func acceptAnyNode(cluster.NodeID) bool { return true }

// countPeerConflicts rates node for a new replica of partition that stays together with others. A log avoids the nodes that
// already share one with them, so that the leaderships of a slow node can go to different nodes, and slow nodes rarely
// make up a whole group. A storage replica prefers existing peers, which keeps the connections of a node few.
func (p *planner) countPeerConflicts(pool *pool, partition *cluster.Partition, others []cluster.Replica, node cluster.NodeID) int {
	if p.peers == nil {
		p.peers, p.peerCounts = map[[2]cluster.NodeID]peerKind{}, map[cluster.NodeID]int{}
		for index := range p.partitions {
			p.recordPeers(&p.partitions[index])
		}
	}
	if pool.isLog() {
		return countIf(others, func(replica cluster.Replica) bool { return p.peers[[2]cluster.NodeID{node, replica.Node}] == logPeer })
	}
	isNewPeer := func(replica cluster.Replica) bool {
		return node != replica.Node && p.peers[[2]cluster.NodeID{node, replica.Node}] == noPeer
	}
	return countIf(partition.Log, isNewPeer) + countIf(partition.Storage, isNewPeer)
}

// peerKind tells which replicas of one partition two nodes hold.
type peerKind uint8

const (
	noPeer peerKind = iota
	storagePeer
	logPeer
)

func (p *planner) recordPeers(partition *cluster.Partition) {
	replicas := slices.Concat(partition.Log, partition.Storage)
	for firstIndex, first := range replicas {
		for secondIndex, second := range replicas {
			kind, pair := storagePeer, [2]cluster.NodeID{first.Node, second.Node}
			if max(firstIndex, secondIndex) < len(partition.Log) {
				kind = logPeer
			}
			if p.peers[pair] == noPeer {
				p.peerCounts[first.Node]++
			}
			p.peers[pair] = max(p.peers[pair], kind)
		}
	}
}

// addReplica registers a replica of partition on node.
func (p *planner) addReplica(pool *pool, partition *cluster.Partition, node cluster.NodeID, state cluster.ReplicaState) {
	p.edit(partition)
	replicas := pool.selectReplicas(partition)
	*replicas = append(*replicas, cluster.Replica{Node: node, Epoch: p.NextEpoch, State: state})
	p.NextEpoch++
	pool.load[node]++
	pool.joiningCount[node]++
	if p.peers != nil {
		p.recordPeers(partition)
	}
}
