package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// A node is given no further shard to copy while it has maxJoiningCount or maxJoiningBytes
// left to copy. Each is enough work for many heartbeats.
const (
	maxJoiningCount = 128
	maxJoiningBytes = 4 << 30
	// maxSendBytes keeps one source from occupying its partners while other sources are idle.
	maxSendBytes = 2 * maxJoiningBytes
)

// backlog is what one node has yet to copy.
type backlog struct {
	shardCount int
	sizeBytes  int64
}

// repairer changes the nodes of the shards.
type repairer struct {
	inventory
	layoutBuilder *layoutBuilder
	backlogs      map[cluster.NodeID]backlog
	// pendingSendBytes is what each node has yet to send.
	pendingSendBytes map[cluster.NodeID]int64
	// pool is nil until a shard needs a further copy.
	pool *pool
}

func newRepairer(input *Input, d *layoutBuilder) *repairer {
	return &repairer{inventory: newInventory(input), layoutBuilder: d, backlogs: map[cluster.NodeID]backlog{}, pendingSendBytes: map[cluster.NodeID]int64{}}
}

// shardLocation is a shard with the index of its window in the layout.
type shardLocation struct {
	layout.ShardID
	windowIndex int
}

func (d *layoutBuilder) getShard(location shardLocation) *layout.Shard {
	return &d.Windows[location.windowIndex].Shards[location.Kind][location.Index]
}

func (d *layoutBuilder) editShard(location shardLocation) *layout.Shard {
	d.editWindow(location.windowIndex)
	return d.getShard(location)
}

func (d *layoutBuilder) setNodes(location shardLocation, holders, joining []cluster.NodeID) {
	if shard := d.getShard(location); !slices.Equal(shard.Holders, holders) || !slices.Equal(shard.Joining, joining) {
		shard = d.editShard(location)
		shard.Holders, shard.Joining, shard.Version = holders, joining, d.Version
	}
}

func (r *repairer) isRetained(id cluster.NodeID) bool { return r.getNode(id).isRetained() }

func (r *repairer) isWorking(id cluster.NodeID) bool { return r.getNode(id).isWorking() }

// isSettled reports whether no shard of window can need a change.
func (r *repairer) isSettled(window *encodedWindow) bool {
	hasCopies := window.IsEmpty() || window.minHolderCount >= r.CopyCount && window.maxHolderCount <= r.CopyCount
	return hasCopies && !window.hasJoining && r.reportedIDs[window.ID] == nil && len(filterNodes(window.nodes, r.isRetained)) == len(window.nodes) &&
		!r.zones.hasShardLackingZone(window)
}

// repairShards takes one step for each shard. Those with the fewest copies get new ones first, and those that only lack a zone last.
func (r *repairer) repairShards() {
	incomplete := make([][]shardLocation, r.CopyCount+1)
	for index, window := range r.Layout.encoded {
		isClosed := r.layoutBuilder.Windows[index].IsClosed
		if !isClosed && window.IsEmpty() || window.ID <= r.layoutBuilder.ExpiredThrough || r.isSettled(window) {
			continue
		}
		for id, shard := range r.listIrregularShards(window) {
			location := shardLocation{id, index}
			retained := filterNodes(shard.Holders, r.isRetained)
			if window.IsEmpty() {
				r.layoutBuilder.setNodes(location, retained, nil)
				continue
			}
			if r.layoutBuilder.getShard(location).IsLost || len(retained) == r.CopyCount && len(shard.Holders)+len(shard.Joining) == r.CopyCount && len(r.reports[id]) == 0 && !r.zones.lacksZone(retained) {
				continue
			}
			r.applyReports(location)
			r.removeRetiredNodes(location)
			// In the open window, a round may depend on any node.
			if isClosed || r.layoutBuilder.Reserved <= r.layoutBuilder.Committed {
				r.releaseNodes(location, nil)
			}
			shard = r.layoutBuilder.getShard(location)
			for _, node := range filterNodes(shard.Joining, r.isWorking) {
				r.addBacklog(node, location)
			}
			joining := filterNodes(shard.Joining, func(node cluster.NodeID) bool { return !r.isCutOffFromSources(node, location) })
			if count := len(filterNodes(shard.Holders, r.isRetained)) + len(filterNodes(joining, r.isRetained)); count < r.CopyCount {
				incomplete[count] = append(incomplete[count], location)
			} else if len(joining) == 0 && len(shard.Holders) == r.CopyCount && r.zones.lacksZone(shard.Holders) {
				incomplete[count] = append(incomplete[count], location)
			}
		}
	}
	for _, location := range slices.Concat(incomplete...) {
		r.addJoiningNode(location)
	}
}

// isCutOffFromSources reports whether a shard has intact holders, and the link of node to each is broken.
func (r *repairer) isCutOffFromSources(node cluster.NodeID, location shardLocation) bool {
	peers := r.BrokenLinks[node]
	if len(peers) == 0 {
		return false
	}
	sources := r.listIntactHolders(location.ShardID, r.layoutBuilder.getShard(location))
	return len(sources) > 0 && !slices.ContainsFunc(sources, func(source cluster.NodeID) bool { return peers[source] == 0 })
}

// addBacklog ignores a copy that has no source now, because it would hold up the others.
func (r *repairer) addBacklog(node cluster.NodeID, location shardLocation) {
	if r.isCutOffFromSources(node, location) {
		return
	}
	shard := r.layoutBuilder.getShard(location)
	sources := r.listIntactHolders(location.ShardID, shard)
	if len(sources) > 0 {
		r.backlogs[node] = backlog{r.backlogs[node].shardCount + 1, r.backlogs[node].sizeBytes + shard.SizeBytes}
	}
	for _, source := range sources {
		r.pendingSendBytes[source] += shard.SizeBytes / int64(len(sources))
	}
}

// applyReports records what the nodes state about the current placement of a shard.
func (r *repairer) applyReports(location shardLocation) {
	version := r.layoutBuilder.getShard(location).Version
	for _, report := range r.reports[location.ShardID] {
		shard := r.layoutBuilder.getShard(location)
		isJoining := slices.Contains(shard.Joining, report.node)
		switch rank := slices.Index(shard.Holders, report.node); {
		case report.Version < version:
		case isJoining && report.IsCopied:
			r.promoteNode(location, report.node)
		// As a holder, it repairs what the other partial copies have, and reports the rest as damage.
		case report.IsPartial && len(shard.Holders) == 0:
			r.promoteNode(location, report.node)
		case !isJoining && rank < 0 && (report.IsUnlisted || report.IsPartial) && len(r.listIntactHolders(location.ShardID, shard)) == 0:
			r.layoutBuilder.setNodes(location, shard.Holders, append(slices.Clip(shard.Joining), report.node))
		case rank == 0 && !report.IsCorrupt && report.SizeBytes != shard.SizeBytes:
			r.layoutBuilder.editShard(location).SizeBytes = report.SizeBytes
		}
	}
}

func (r *repairer) promoteNode(location shardLocation, node cluster.NodeID) {
	shard := r.layoutBuilder.getShard(location)
	r.layoutBuilder.setNodes(location, append(slices.Clip(shard.Holders), node), filterNodes(shard.Joining, func(other cluster.NodeID) bool { return other != node }))
}

// removeRetiredNodes removes the decommissioned nodes of a shard. A node that has inherited the
// copy of a holder joins, or is the holder if that copy, which may lack rounds, is the last one.
func (r *repairer) removeRetiredNodes(location shardLocation) {
	shard := r.layoutBuilder.getShard(location)
	isRegistered := func(id cluster.NodeID) bool { return !r.getNode(id).Decommissioned }
	holders, joining := filterNodes(shard.Holders, isRegistered), filterNodes(shard.Joining, isRegistered)
	for _, id := range slices.Concat(shard.Holders, shard.Joining) {
		successor := r.findSuccessor(id)
		switch {
		case successor == 0 || slices.Contains(holders, successor) || slices.Contains(joining, successor):
		case slices.ContainsFunc(holders, func(holder cluster.NodeID) bool { return !r.getNode(holder).Unusable }):
			joining = append(joining, successor)
		default:
			holders = append(holders, successor)
		}
	}
	r.layoutBuilder.setNodes(location, holders, joining)
}

// findSuccessor returns the node that has the shard directory of the node with id, or 0.
func (i *Input) findSuccessor(id cluster.NodeID) cluster.NodeID {
	for i.getNode(id).Decommissioned {
		id = i.Nodes[id].Successor
	}
	return id
}

// releaseNodes removes the joining nodes that will not finish, and the holders that others
// have replaced. A suspect, or a node that is slow by excesses, replaces no other.
func (r *repairer) releaseNodes(location shardLocation, excesses map[cluster.NodeID]float64) {
	shard := r.layoutBuilder.getShard(location)
	intact := r.listIntactHolders(location.ShardID, shard)
	if len(intact) == 0 {
		return
	}
	// The absence of a report means something only if the node has compared its copy with the layout.
	confirmed := filterNodes(intact, func(id cluster.NodeID) bool {
		node := r.Nodes[id]
		return node.isRetained() && node.Stable && !node.Overdue && node.Report.LayoutVersion >= shard.Version &&
			!node.isSuspect && excesses[id] < layout.SlowExcess
	})
	if len(confirmed) >= r.CopyCount {
		firstIDs, repeatedIDs := r.separateZones(confirmed)
		kept := slices.Concat(firstIDs, repeatedIDs)[:r.CopyCount]
		isKept := func(id cluster.NodeID) bool { return slices.Contains(kept, id) }
		// A node that adds a zone stays until it is confirmed, and then replaces a holder.
		addsZone := func(id cluster.NodeID) bool {
			extendedIDs, _ := r.separateZones(append(slices.Clip(kept), id))
			return len(firstIDs) < r.CopyCount && !isKept(id) && len(extendedIDs) > len(firstIDs) && r.isRetained(id) && r.isWorking(id)
		}
		holders := filterNodes(shard.Holders, func(id cluster.NodeID) bool { return isKept(id) || slices.Contains(intact, id) && addsZone(id) })
		r.layoutBuilder.setNodes(location, holders, filterNodes(shard.Joining, func(id cluster.NodeID) bool { return addsZone(id) && r.Nodes[id].Report.FreeBytes > 0 }))
		return
	}
	r.layoutBuilder.setNodes(location, shard.Holders, filterNodes(shard.Joining, func(id cluster.NodeID) bool {
		node := r.getNode(id)
		// A former holder has the second copy of the earlier rounds, and would wipe it once no shard names it.
		if (node.Draining || node.Quarantined) && !node.Decommissioned && len(filterNodes(shard.Holders, r.isRetained)) < MinCopyCount {
			return true
		}
		return node.isRetained() && (node.Report == nil || node.Report.FreeBytes > 0)
	}))
}

// listRetainedMembers returns the nodes of shard whose copies need no replacement. It creates r.pool.
func (r *repairer) listRetainedMembers(shard *layout.Shard) (members []*member) {
	if r.pool == nil {
		r.pool = newPool(r.Input)
	}
	for _, id := range filterNodes(slices.Concat(shard.Holders, shard.Joining), r.isRetained) {
		members = append(members, r.pool.members[id])
	}
	return members
}

// addJoiningNode starts a further copy of a shard, unless the suitable nodes are busy.
func (r *repairer) addJoiningNode(location shardLocation) {
	shard := r.layoutBuilder.getShard(location)
	if !slices.ContainsFunc(r.listIntactHolders(location.ShardID, shard), func(id cluster.NodeID) bool { return r.pendingSendBytes[id] < maxSendBytes }) {
		return
	}
	// A joining node that is cut off stays, and continues if its link returns before another has the copy.
	others := slices.DeleteFunc(r.listRetainedMembers(shard), func(node *member) bool {
		return slices.Contains(shard.Joining, node.ID) && r.isCutOffFromSources(node.ID, location)
	})
	isSuitable := func(node *member) bool {
		isUseful := len(others) < r.CopyCount || node.Stable && !slices.ContainsFunc(others, node.isInZoneOf)
		return isUseful && !r.isCutOffFromSources(node.ID, location) && node.getSpareBytes() >= r.backlogs[node.ID].sizeBytes+shard.SizeBytes
	}
	// getCost is infinite for a busy node.
	getCost := func(node *member) float64 {
		pending := r.backlogs[node.ID]
		if pending.shardCount >= maxJoiningCount || pending.sizeBytes >= maxJoiningBytes {
			return math.Inf(1)
		}
		return (node.load + float64(pending.shardCount)) / node.weight
	}
	selected := r.pool.selectNode(others, isSuitable, func(first, second *member) int { return cmp.Compare(getCost(first), getCost(second)) })
	if selected != nil && !math.IsInf(getCost(selected), 1) {
		r.addBacklog(selected.ID, location)
		r.layoutBuilder.setNodes(location, shard.Holders, append(slices.Clip(shard.Joining), selected.ID))
	}
}
