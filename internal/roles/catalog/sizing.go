package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

const (
	// A window has enough row shards for blocks of targetBlockRowCount rows and runs that add up
	// to targetShardBytes, which merge to about 2 GiB. It closes at a quarter more.
	targetBlockRowCount = 64 << 20
	targetShardBytes    = 11 << 28
	// A merge needs the space of its input again, so a shard takes at most this share of a disk.
	maxShardCapacityDivisor = 16
	// A builder sorts one run in memory. A window closes before its runs are twice as large as these.
	targetRunRowCount = 1 << 20
	targetRunBytes    = 48 << 20
	// A round is spread over more nodes only while each gets minRunRowCount rows.
	minRunRowCount = 128 << 10
	// Among minUnevenNodeCount nodes, one is usually slow. With unevenRunCount runs a node,
	// a round can give it fewer and add little to the others.
	minUnevenNodeCount = 8
	unevenRunCount     = 3
	// Every round within the link horizon looks all its traces up in a window, however few rows
	// that has. So a window has a link shard for each maxNodesPerLinkShard nodes at least.
	maxNodesPerLinkShard = 8
	// maxShardCount bounds the size of a layout delta.
	maxShardCount = 8192
	// minSampleRoundCount rounds of a window predict the next window better than one round does.
	minSampleRoundCount = 4
	// A window closes for new nodes once they are this share of all. Fewer only replace lost ones.
	newNodeDivisor = 32
)

func divideUp(dividend, divisor int64) int { return int((dividend + divisor - 1) / divisor) }

func sumSizes(shards []layout.Shard) (sizeBytes int64) {
	for _, shard := range shards {
		sizeBytes += shard.SizeBytes
	}
	return sizeBytes
}

// countWorkers returns the number of nodes, at most nodeCount, that should share round.
func (i *Input) countWorkers(round Registration, nodeCount int) int {
	return max(1, min(nodeCount, int(round.RowCount/cmp.Or(i.MinRunRowCount, minRunRowCount))))
}

// countRuns returns the number of row shards that round needs by itself.
func (i *Input) countRuns(round Registration, nodeCount int) int {
	if nodeCount >= minUnevenNodeCount {
		nodeCount *= unevenRunCount
	}
	return min(maxShardCount, max(i.countWorkers(round, nodeCount), divideUp(round.RowCount, targetRunRowCount), divideUp(round.SizeBytes, targetRunBytes)))
}

func getShardCounts(window *layout.Window) [len(layout.ShardKinds)]int {
	return [...]int{layout.RowShard: len(window.Shards[layout.RowShard]), layout.LinkShard: len(window.Shards[layout.LinkShard])}
}

// countShards returns the size of a window that starts with round.
func (i *Input) countShards(round Registration, nodeCount int) [len(layout.ShardKinds)]int {
	typical, period, previous := round, i.RoundInterval, i.Layout.findLastUsedWindow()
	if previous != nil && previous.RoundCount >= minSampleRoundCount {
		typical = Registration{RowCount: previous.RowCount / previous.RoundCount, SizeBytes: sumSizes(previous.Shards[layout.RowShard]) / previous.RoundCount}
		period = (previous.NewestArrival - previous.FirstRoundArrival) / time.Duration(previous.RoundCount-1)
	}
	roundCount := float64(i.Window) / float64(max(period, i.RoundInterval, 1))
	blockCount := roundCount * max(float64(typical.RowCount)/targetBlockRowCount, float64(typical.SizeBytes)/targetShardBytes)
	rowShardCount := max(i.countRuns(round, nodeCount), i.countRuns(typical, nodeCount), int(math.Ceil(min(blockCount, maxShardCount))))
	if rowShardCount > nodeCount {
		// Every node builds the same number of runs.
		rowShardCount = min(maxShardCount, nodeCount*divideUp(int64(rowShardCount), int64(nodeCount)))
	}

	linkShardCount := max(i.countWorkers(Registration{RowCount: max(round.RowCount, round.LaterRowCount, typical.RowCount)}, nodeCount), nodeCount/maxNodesPerLinkShard)
	if previous != nil {
		// With an unchanged count, the earlier link rows of a trace are on the node that joins it.
		if kept := len(previous.Shards[layout.LinkShard]); 2*linkShardCount <= 3*kept && kept <= 4*linkShardCount {
			linkShardCount = kept
		}
	}
	return [...]int{layout.RowShard: rowShardCount, layout.LinkShard: linkShardCount}
}

// hasOutdatedShardCounts reports whether window has inherited its shard counts from the previous one, far from the expected
// ones, and still awaits its first commit. That follows a round that was reserved before the previous window was due to close.
func (i *Input) hasOutdatedShardCounts(window *layout.Window, expected [len(layout.ShardKinds)]int) bool {
	previous, actual := i.Layout.findLastUsedWindow(), getShardCounts(window)
	return window.IsEmpty() && previous != nil && getShardCounts(previous) == actual &&
		(4*expected[layout.RowShard] > 5*actual[layout.RowShard] || 2*expected[layout.RowShard] < actual[layout.RowShard])
}

// isOutgrown reports whether round needs more than twice the row shards of window, or
// enough nodes have become available that are newer than all which were available to it.
func (i *Input) isOutgrown(window *layout.Window, round Registration) bool {
	nodeCount, newNodeCount := i.countAcceptingNodes(), 0
	for _, node := range i.Nodes {
		if node.acceptsShards() && node.Stable && node.Epoch > i.Layout.NewestNodeEpoch {
			newNodeCount++
		}
	}
	return newNodeCount*newNodeDivisor >= nodeCount || i.countRuns(round, nodeCount) > 2*len(window.Shards[layout.RowShard])
}

// canContinueWindow reports whether a window is open that can take a further round.
func (i *Input) canContinueWindow() bool {
	return i.Layout.FindOpenWindow() != nil && !i.mustCloseWindow() && !i.hasOpenWindowLackingZone()
}

// mustCloseWindow reports whether a window is open that is old or large, has a node that takes no more rows although
// it has not failed, or was placed with fewer copies than it could have. A round replaces a failed holder instead.
func (i *Input) mustCloseWindow() bool {
	if i.Layout.FindOpenWindow() == nil {
		return false
	}
	window := i.Layout.encoded[len(i.Layout.encoded)-1]
	if i.mustAbortAttempt(window) || i.Uptime-window.OpenedAt >= i.Window || window.NewestArrival-window.FirstRoundArrival >= i.Window {
		return true
	}
	isUnfit := func(id cluster.NodeID) bool {
		node := i.getNode(id)
		return !node.acceptsShards() && (window.IsEmpty() || node.isWorking() && !node.isSuspect)
	}
	if slices.ContainsFunc(window.nodes, isUnfit) || i.hasShardWithout(window, (*Node).acceptsShards) ||
		!window.hasJoining && window.maxHolderCount < min(i.CopyCount, i.countAcceptingNodes()) {
		return true
	}
	maxShardBytes := int64(targetShardBytes * 5 / 4)
	for _, id := range window.nodes {
		if report := i.getNode(id).Report; report != nil {
			maxShardBytes = min(maxShardBytes, report.CapacityBytes/maxShardCapacityDivisor)
		}
	}
	// The shard of the most active subject is larger than the mean.
	shards := window.Shards[layout.RowShard]
	return window.RowCount/int64(len(shards)) > targetBlockRowCount*5/4 || sumSizes(shards)/int64(len(shards)) > maxShardBytes ||
		slices.ContainsFunc(shards, func(shard layout.Shard) bool { return shard.SizeBytes > 2*maxShardBytes })
}

// mustAbortAttempt reports whether the open window has a shard without a working holder, or a node that waits to be released.
func (i *Input) mustAbortAttempt(window *encodedWindow) bool {
	return i.hasShardWithout(window, (*Node).isWorking) || slices.ContainsFunc(window.nodes, func(id cluster.NodeID) bool {
		node := i.getNode(id)
		return node.Successor != 0 || !node.Decommissioned && (node.Quarantined || node.Draining)
	})
}

// hasShardWithout reports whether window has a shard of which isSuitable accepts no holder.
func (i *Input) hasShardWithout(window *encodedWindow, isSuitable func(*Node) bool) bool {
	for _, shard := range window.AllShards() {
		if !slices.ContainsFunc(shard.Holders, func(id cluster.NodeID) bool { return isSuitable(i.getNode(id)) }) {
			return true
		}
	}
	return false
}
