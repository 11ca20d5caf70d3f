package catalog

import (
	"maps"
	"slices"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// copyReport is the report of one node about one shard.
type copyReport struct {
	*layout.ShardReport
	node cluster.NodeID
}

// inventory is an Input with the reports of the nodes indexed by shard.
type inventory struct {
	*Input
	zones zoneState
	// The reports of a shard are sorted by node.
	reports map[layout.ShardID][]copyReport
	// reportedIDs lists the keys of reports.
	reportedIDs map[layout.WindowID][]layout.ShardID
}

func newInventory(input *Input) inventory {
	v := inventory{Input: input, zones: newZoneState(input), reports: map[layout.ShardID][]copyReport{}, reportedIDs: map[layout.WindowID][]layout.ShardID{}}
	for _, id := range slices.Sorted(maps.Keys(input.Nodes)) {
		if node := input.Nodes[id]; node.isWorking() {
			for index := range node.Report.Shards {
				report := &node.Report.Shards[index]
				if v.reports[report.ID] = append(v.reports[report.ID], copyReport{report, id}); len(v.reports[report.ID]) == 1 {
					v.reportedIDs[report.ID.Window] = append(v.reportedIDs[report.ID.Window], report.ID)
				}
			}
		}
	}
	return v
}

// getReport returns the zero value if node reports nothing about shard id.
func (v inventory) getReport(id layout.ShardID, node cluster.NodeID) layout.ShardReport {
	for _, report := range v.reports[id] {
		if report.node == node {
			return *report.ShardReport
		}
	}
	return layout.ShardReport{}
}

// listIntactHolders returns the holders of shard that work and report no damage.
func (v inventory) listIntactHolders(id layout.ShardID, shard *layout.Shard) []cluster.NodeID {
	return filterNodes(shard.Holders, func(node cluster.NodeID) bool { return v.getNode(node).isWorking() && !v.getReport(id, node).IsCorrupt })
}

// filterNodes returns the nodes that match. The result may be nodes itself, and has no spare capacity.
func filterNodes(nodes []cluster.NodeID, matches func(cluster.NodeID) bool) []cluster.NodeID {
	differs := func(node cluster.NodeID) bool { return !matches(node) }
	if slices.ContainsFunc(nodes, differs) {
		nodes = slices.DeleteFunc(slices.Clone(nodes), differs)
	}
	return slices.Clip(nodes)
}

// CheckHealth returns an element for each window of the layout.
func CheckHealth(input Input) []client.ShardCounts {
	v, healths := newInventory(&input), make([]client.ShardCounts, len(input.Layout.encoded))
	isDown := func(id cluster.NodeID) bool { return !v.getNode(id).isWorking() }
	for index, window := range input.Layout.encoded {
		if healths[index] = window.counts; window.ID <= input.Layout.RowsExpiredThrough {
			healths[index].ShardCount -= len(window.Shards[layout.RowShard])
			healths[index].LostCount -= len(window.Shards[layout.RowShard])
		}
		if window.IsEmpty() || window.minHolderCount >= v.CopyCount && v.reportedIDs[window.ID] == nil && !slices.ContainsFunc(window.nodes, isDown) && !v.zones.hasShardLackingZone(window) {
			continue
		}
		for id, shard := range v.listIrregularShards(window) {
			intactCount := len(v.listIntactHolders(id, shard))
			if shard.IsLost || intactCount >= v.CopyCount && !v.zones.lacksZone(shard.Holders) {
				continue
			}
			healths[index].UnderReplicatedCount++
			healths[index].UnderReplicatedBytes += shard.SizeBytes
			if intactCount == 0 {
				healths[index].UnreadableCount++
			}
		}
	}
	return healths
}

// CheckNodeUse reports whether a shard needs the disk of the node with id, and whether one of
// those has no usable holder without damage that it has failed to repair.
func CheckNodeUse(input Input, id cluster.NodeID) (isNeeded, holdsLastCopy bool) {
	if report := input.getNode(id).Report; report != nil {
		isNeeded = slices.ContainsFunc(report.Shards, func(shard layout.ShardReport) bool { return shard.IsUnlisted || shard.IsPartial })
	}
	v := newInventory(&input)
	for _, window := range input.Layout.encoded {
		if !slices.Contains(window.nodes, id) {
			continue
		}
		isNeeded = true
		for shardID, shard := range window.AllShards() {
			hasCopy := func(holder cluster.NodeID) bool {
				return !v.getNode(holder).Unusable && len(v.getReport(shardID, holder).Damage) == 0
			}
			isListed := slices.Contains(shard.Holders, id) || slices.Contains(shard.Joining, id)
			if isListed && !window.IsEmpty() && !slices.ContainsFunc(shard.Holders, hasCopy) {
				return true, true
			}
		}
	}
	return isNeeded, false
}
