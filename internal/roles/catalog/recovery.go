package catalog

import (
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

// ShardLoss states what a recovery discards of one shard.
type ShardLoss struct {
	ID layout.ShardID
	// Damage lists the rounds with rows that are damaged in every copy. It is empty if no copy is left.
	Damage []cluster.Damage
}

// RecoverShards declares lost each shard whose nodes are all decommissioned or have no part of it
// (I8), and gives up the rows that are damaged in every copy. It leaves a shard alone while a
// node that may have a copy is silent. The delta is nil if there is no loss.
func RecoverShards(input Input) (*Delta, []ShardLoss) {
	v, d := newInventory(&input), newLayoutBuilder(input.Layout)
	var losses []ShardLoss
	var acceptedIDs []uint64
	hasSilentNode := FindSilentNode(input) != nil
	for index, window := range input.Layout.Windows {
		for id, shard := range window.AllShards() {
			if shard.IsLost || window.IsEmpty() {
				continue
			}
			if !hasSilentNode && !v.mayHaveCopy(id, shard) {
				location := shardLocation{id, index}
				d.setNodes(location, nil, nil)
				d.editWindow(index).IsClosed = true
				d.editShard(location).IsLost = true
				losses = append(losses, ShardLoss{ID: id})
				continue
			}
			var newDamage []cluster.Damage
			for _, damage := range v.listUnrepairable(id, shard) {
				if slices.Contains(d.AcceptedDamage, damage.ID) {
					acceptedIDs = append(acceptedIDs, damage.ID)
				} else if !hasSilentNode {
					acceptedIDs, newDamage = append(acceptedIDs, damage.ID), append(newDamage, damage)
				}
			}
			if len(newDamage) > 0 {
				losses = append(losses, ShardLoss{ID: id, Damage: newDamage})
				if id.Kind == layout.LinkShard && !slices.Contains(d.DamagedLinkWindows, window.ID) {
					isExpired := func(earlier layout.WindowID) bool { return earlier <= d.ExpiredThrough }
					d.DamagedLinkWindows = append(slices.DeleteFunc(slices.Clone(d.DamagedLinkWindows), isExpired), window.ID)
				}
			}
		}
	}
	d.AcceptedDamage, d.isChanged = acceptedIDs, len(losses) > 0
	return d.buildDelta(), losses
}

// LosesLastRows reports whether losses include a row shard of before, and leave none.
func LosesLastRows(before *layout.Layout, losses []ShardLoss) (losesRows bool) {
	for _, window := range before.Windows {
		for id, shard := range window.AllShards() {
			if id.Kind == layout.LinkShard || shard.IsLost || window.RowCount == 0 {
				continue
			}
			if losesRows = slices.ContainsFunc(losses, func(loss ShardLoss) bool { return loss.ID == id && len(loss.Damage) == 0 }); !losesRows {
				return false
			}
		}
	}
	return losesRows
}

// HasLostLinks reports whether a recovery has given up link rows of current that would not have expired yet.
// An erasure may since have removed a record by its owner, and left no link tombstone.
func HasLostLinks(current *layout.Layout) bool {
	return slices.ContainsFunc(current.Windows, func(window *layout.Window) bool { return !window.HasExpiredLinks && current.HasLostLinks(window) })
}

// HasFailedRun reports whether a node has NodeReport.HasFailedRun.
func HasFailedRun(input Input) bool {
	for _, node := range input.Nodes {
		if node.Report != nil && node.Report.HasFailedRun {
			return true
		}
	}
	return false
}

// FindSilentNode returns a storage node that is down and not attested, or nil. It keeps
// the shards that were replaced in its absence, although the layout no longer names it, also if another directory has taken its name.
func FindSilentNode(input Input) *cluster.Node {
	for _, id := range slices.Sorted(maps.Keys(input.Nodes)) {
		if node := input.Nodes[id]; !node.Decommissioned && !node.Quarantined && !node.isWorking() {
			return node.Node
		}
	}
	return nil
}

func (v inventory) mayHaveCopy(id layout.ShardID, shard *layout.Shard) bool {
	hasDirectory := func(node cluster.NodeID) bool { return v.findSuccessor(node) != 0 }
	isSilent := func(node cluster.NodeID) bool { return hasDirectory(node) && !v.getNode(node).isWorking() }
	return slices.ContainsFunc(shard.Holders, hasDirectory) || slices.ContainsFunc(shard.Joining, isSilent) ||
		slices.ContainsFunc(v.reports[id], func(report copyReport) bool { return report.IsCopied || report.IsUnlisted || report.IsPartial })
}

// listUnrepairable returns the damage of shard for which a holder has consulted all other nodes with a copy.
func (v inventory) listUnrepairable(id layout.ShardID, shard *layout.Shard) []cluster.Damage {
	nodes := slices.Concat(shard.Holders, shard.Joining)
	for _, report := range v.reports[id] {
		if report.IsUnlisted || report.IsPartial {
			nodes = append(nodes, report.node)
		}
	}
	var reported []cluster.Damage
	for _, report := range v.reports[id] {
		for _, damage := range report.Damage {
			mayHoldRows := func(listed cluster.NodeID) bool {
				other := v.findSuccessor(listed)
				return other != 0 && other != report.node && !slices.Contains(damage.Consulted, v.getNode(other).Epoch)
			}
			if slices.Contains(shard.Holders, report.node) && !slices.ContainsFunc(nodes, mayHoldRows) {
				reported = append(reported, damage)
			}
		}
	}
	return placement.SelectLeastDamage(reported)
}
