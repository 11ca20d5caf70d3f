package catalog

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
)

// From minWeightedExcess on, a node gets row shards in proportion to its speed. A smaller excess is often gone after a minute.
const minWeightedExcess = 1

func checkNodeCount(acceptingCount int) error {
	if acceptingCount < MinCopyCount {
		return status.Errorf(status.Unavailable, "%d storage nodes are up and have free space, expected at least %d", acceptingCount, MinCopyCount)
	}
	return nil
}

// findLastUsedWindow returns the last window with a committed round, or nil.
func (s *Snapshot) findLastUsedWindow() *layout.Window {
	for _, window := range slices.Backward(s.Windows) {
		if !window.IsEmpty() {
			return window
		}
	}
	return nil
}

func (d *layoutBuilder) openWindow(input *Input, shardCounts [len(layout.ShardKinds)]int, excesses map[cluster.NodeID]float64) error {
	p := newPool(input)
	if err := checkNodeCount(len(p.candidates)); err != nil {
		return err
	}
	var previousLinkShards []layout.Shard
	if previous := input.Layout.findLastUsedWindow(); previous != nil {
		previousLinkShards = previous.Shards[layout.LinkShard]
	}
	copyCount := min(input.CopyCount, len(p.candidates))

	for _, candidate := range p.candidates {
		d.NewestNodeEpoch = max(d.NewestNodeEpoch, candidate.Epoch)
		// Each round waits for the copies of its runs.
		if excess := excesses[candidate.ID]; excess >= minWeightedExcess {
			candidate.weight /= 1 + excess
		}
	}
	d.LastWindow++
	window := &layout.Window{ID: d.LastWindow, Version: d.Version, After: d.Committed, Through: d.Committed, OpenedAt: input.Uptime}
	window.Shards[layout.RowShard] = p.assignRowShards(shardCounts[layout.RowShard], copyCount)
	window.Shards[layout.LinkShard] = p.assignLinkShards(shardCounts[layout.LinkShard], copyCount, previousLinkShards)
	for _, shards := range window.Shards {
		layout.BalanceFirstNodes(layout.ListHolders(shards), nil)
	}
	for _, shard := range window.AllShards() {
		shard.Version = d.Version
	}
	d.Windows = append(d.Windows, window)
	return nil
}

func acceptAnyMember(*member) bool { return true }

func listIDs(members []*member) []cluster.NodeID {
	ids := make([]cluster.NodeID, len(members))
	for index, listed := range members {
		ids[index] = listed.ID
	}
	return ids
}

// assignRowShards divides the copies by the weights of the nodes.
func (p *pool) assignRowShards(shardCount, copyCount int) []layout.Shard {
	shards := make([]layout.Shard, shardCount)
	for index := range shards {
		var holders []*member
		for range copyCount {
			selected := p.selectNode(holders, acceptAnyMember, compareLoads)
			p.addLoad(selected)
			holders = append(holders, selected)
		}
		shards[index].Holders = listIDs(holders)
	}
	return shards
}

// assignLinkShards divides the copies evenly, because they cost CPU rather than space. Within
// that limit, a shard stays on the nodes that have its range of keys in previous.
func (p *pool) assignLinkShards(shardCount, copyCount int, previous []layout.Shard) []layout.Shard {
	holders, counts := make([][]*member, shardCount), map[*member]int{}
	maxCount := divideUp(int64(shardCount*copyCount), int64(len(p.candidates)))
	for rank := 0; rank < copyCount && len(previous) > 0; rank++ {
		for index := range holders {
			ids := previous[(2*index+1)*len(previous)/(2*shardCount)].Holders
			if rank >= len(ids) {
				continue
			}
			if kept := p.members[ids[rank]]; kept != nil && kept.weight > 0 && counts[kept] < maxCount && (p.isSingleZone() || !slices.ContainsFunc(holders[index], kept.isInZoneOf)) {
				holders[index] = append(holders[index], kept)
				counts[kept]++
			}
		}
	}
	compareCounts := func(first, second *member) int {
		return cmp.Or(counts[first]-counts[second], compareLoads(first, second))
	}
	added := map[*member][]shardCopy{}
	for index := range holders {
		for rank := len(holders[index]); rank < copyCount; rank++ {
			selected := p.selectNode(holders[index], acceptAnyMember, compareCounts)
			counts[selected]++
			if holders[index] = append(holders[index], selected); rank > 0 {
				added[selected] = append(added[selected], shardCopy{index, rank})
			}
		}
	}
	// The last shards can find every partner at the limit.
	balancer := &copyBalancer{pool: p, holders: holders, counts: counts, movable: added, maxCount: maxCount}
	for _, node := range p.candidates {
		for hasMoved := true; hasMoved && counts[node] > maxCount; {
			hasMoved = balancer.moveCopy(node)
		}
	}
	shards := make([]layout.Shard, shardCount)
	for index := range shards {
		shards[index].Holders = listIDs(holders[index])
	}
	return shards
}
