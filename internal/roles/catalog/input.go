package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

// MinCopyCount is the number of machines on which a round must be durable.
const MinCopyCount = 2

// Config holds the settings of the cluster that concern the layout.
type Config struct {
	// CopyCount is the number of holders of a shard.
	CopyCount int
	// RoundInterval is 0 if no rounds run.
	RoundInterval, Window, LinkHorizon, Retention time.Duration
	// MinRunRowCount, unless 0, replaces minRunRowCount.
	MinRunRowCount int64
}

// NodeReport is the part of the heartbeat of a storage node that concerns its shards.
type NodeReport struct {
	// LayoutVersion is that of a layout which the node had before it listed Shards.
	LayoutVersion layout.Version `json:"layout_version"`
	// FreeBytes and CapacityBytes describe the disk without its reserve.
	FreeBytes     int64                `json:"free_bytes"`
	CapacityBytes int64                `json:"capacity_bytes"`
	Shards        []layout.ShardReport `json:"shards,omitempty"`
	// HasFailedRun is set while the node keeps the run of a failed round, whose rows a later round has taken.
	HasFailedRun bool `json:"has_failed_run,omitzero" gate:"the return of a failed run"`
}

// Node is the state of one storage node.
type Node struct {
	*cluster.Node
	placement.NodeCondition
	// Successor is the node that has inherited the shards of a decommissioned one, or 0.
	Successor cluster.NodeID
	// Report is nil unless the node is up and has opened its shards.
	Report *NodeReport

	// isAvoided keeps new shards off the node. With isSuspect, it can stay in the open window.
	isAvoided, isSuspect bool
}

// Input is what a change of the layout is computed from. No function modifies it.
type Input struct {
	Config
	Layout *Snapshot
	// Nodes holds every storage node that was ever registered.
	Nodes       map[cluster.NodeID]*Node
	BrokenLinks placement.BrokenLinks
	// Uptime is the uptime of the cluster. Every row that arrived before RegroupedThrough is regrouped.
	Uptime, RegroupedThrough time.Duration
	// UptimeOrigin is the wall time of the arrival 0, which each outage of the controllers makes later. Every
	// row that is not regrouped arrived under an origin between it and PreviousUptimeOrigin, unless that is zero.
	UptimeOrigin, PreviousUptimeOrigin time.Time
	// GetLastUnpinnedWindow returns the lowest LinkPin.RowsExpiredThrough. If it is nil, no window is pinned.
	GetLastUnpinnedWindow func() layout.WindowID
}

// unknownNode stands for a node that only lost controllers have registered. It may return.
var unknownNode = &Node{Node: &cluster.Node{}, NodeCondition: placement.NodeCondition{Lost: true}}

func (i *Input) getNode(id cluster.NodeID) *Node {
	if node := i.Nodes[id]; node != nil {
		return node
	}
	return unknownNode
}

// isRetained reports whether the copies on n need no replacement.
func (n *Node) isRetained() bool { return !n.Unusable && !n.Lost && !n.Draining }

// isWorking reports whether n answers reads.
func (n *Node) isWorking() bool { return n.Up && !n.Unusable && n.Report != nil }

// getSpareBytes returns what the working node n can take before it is nearly full.
func (n *Node) getSpareBytes() int64 {
	return diskspace.ComputeSpareBytes(n.Report.FreeBytes, n.Report.CapacityBytes)
}

// acceptsShards reports whether n can take new rows.
func (n *Node) acceptsShards() bool {
	return n.isWorking() && n.isRetained() && !n.isAvoided && n.getSpareBytes() > 0
}

func (i *Input) countAcceptingNodes() (count int) {
	for _, node := range i.Nodes {
		if node.acceptsShards() {
			count++
		}
	}
	return count
}

// AvoidProvisionalNodes keeps new shards off the nodes that a controller may not know, while enough others accept them.
func (i *Input) AvoidProvisionalNodes() {
	var accepting []*cluster.Node
	for _, id := range slices.Sorted(maps.Keys(i.Nodes)) {
		if node := i.Nodes[id]; node.acceptsShards() {
			accepting = append(accepting, node.Node)
		}
	}
	_, spare := placement.SeparateProvisional(accepting, i.CopyCount)
	var ids []cluster.NodeID
	for _, node := range spare {
		ids = append(ids, node.ID)
	}
	i.avoidNodes(ids, false)
}

func (i *Input) avoidSuspects(ids []cluster.NodeID) { i.avoidNodes(ids, true) }

// avoidNodes replaces i.Nodes with a map in which the first of ids accept no shards, while CopyCount others do.
func (i *Input) avoidNodes(ids []cluster.NodeID, isSuspect bool) {
	i.Nodes = maps.Clone(i.Nodes)
	spareCount := i.countAcceptingNodes() - i.CopyCount
	for _, id := range ids {
		if node := *i.getNode(id); spareCount > 0 && node.acceptsShards() {
			node.isAvoided, node.isSuspect, i.Nodes[id] = true, isSuspect, &node
			spareCount--
		}
	}
}
