package catalog

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// Substitution asks for a further node for each of Shards, which are in the open window and lack one for the attempt Round.
type Substitution struct {
	Round  layout.Round
	Shards []layout.ShardID
	// AvoidedNodes cannot be substitutes.
	AvoidedNodes map[cluster.NodeID]bool
}

// AddSubstitutes adds a joining node to each shard of substitution for which one is left. It returns nil if it adds none.
func AddSubstitutes(input Input, substitution Substitution) (*Delta, error) {
	if err := input.checkAttempt(substitution.Round); err != nil {
		return nil, err
	}
	d := newLayoutBuilder(input.Layout)
	r := newRepairer(&input, d)
	isAvoided := func(node *member) bool { return substitution.AvoidedNodes[node.ID] }
	for _, id := range substitution.Shards {
		location := shardLocation{id, len(d.Windows) - 1}
		shard := d.getShard(location)
		listed := slices.Concat(shard.Holders, shard.Joining)
		// The substitute may share the zone of the node that it replaces.
		others := slices.DeleteFunc(r.listRetainedMembers(shard), isAvoided)
		if selected := r.pool.selectNode(others, func(node *member) bool { return !isAvoided(node) && !slices.Contains(listed, node.ID) }, compareLoads); selected != nil {
			r.pool.addLoad(selected)
			d.setNodes(location, shard.Holders, append(slices.Clip(shard.Joining), selected.ID))
		}
	}
	return d.buildDelta(), nil
}

// releaseOpenWindowNodes removes the nodes that the shards of the open window no longer need. No attempt may depend on them.
func (r *repairer) releaseOpenWindowNodes(excesses map[cluster.NodeID]float64) {
	windowIndex := len(r.layoutBuilder.Windows) - 1
	for id, shard := range r.layoutBuilder.Windows[windowIndex].AllShards() {
		if len(shard.Holders)+len(shard.Joining) > r.CopyCount {
			r.releaseNodes(shardLocation{id, windowIndex}, excesses)
		}
	}
}

// moveMergesOffSlowNodes divides the rank of first holder of the open window again, if a slow node has it.
func (d *layoutBuilder) moveMergesOffSlowNodes(excesses map[cluster.NodeID]float64) {
	slowExcesses := map[cluster.NodeID]float64{}
	for node, excess := range excesses {
		if excess >= layout.SlowExcess {
			// A merge is long, and delays the copies that a round waits for.
			slowExcesses[node] = maxShardCount
		}
	}
	if len(slowExcesses) == 0 {
		return
	}
	window := d.FindOpenWindow()
	for _, kind := range layout.ShardKinds {
		var locations []shardLocation
		var candidates [][]cluster.NodeID
		for index, shard := range window.Shards[kind] {
			if len(shard.Holders) > 0 {
				locations = append(locations, shardLocation{layout.ShardID{Window: window.ID, Kind: kind, Index: uint32(index)}, len(d.Windows) - 1})
				candidates = append(candidates, slices.Clone(shard.Holders))
			}
		}
		layout.BalanceFirstNodes(candidates, slowExcesses)
		for index, location := range locations {
			d.setNodes(location, candidates[index], d.getShard(location).Joining)
		}
	}
}
