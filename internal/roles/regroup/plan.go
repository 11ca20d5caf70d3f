package regroup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/store"
)

// A round takes this share of the spare bytes of the disks. It writes up to three copies before its input is deleted.
const spareBytesDivisor = 4

// The other partitions may lead one that fills its source by maxLead, so that a source which has missed a round does not hold them back.
const maxLead = 45 * time.Second

// A source splits minBalancedWeight within some milliseconds, so smaller partitions count as equal.
const minBalancedWeight = 1 << 20

// planInput is what a round is planned from.
type planInput struct {
	// frontier has an element for each partition.
	frontier     []logpos.Offset
	descriptions map[cluster.NodeID]*description
	// nodeCount includes the nodes that have not responded.
	nodeCount int
	suspects  []cluster.NodeID
	// failedNodes have failed an attempt since the last commit that they held.
	failedNodes []cluster.NodeID
	// stuckSources is the result of term.listStuckSources.
	stuckSources []cluster.NodeID
	// lateSources is round.lateSources of the previous exchange.
	lateSources []cluster.NodeID
	// excesses is the result of speeds.listExcesses.
	excesses     map[cluster.NodeID]float64
	limitDivisor float64
	// A part is due if its Order is at most dueOrder, or if it starts before the element of targets.
	dueOrder time.Duration
	targets  []logpos.Offset
	// maxSpan bounds the time between the arrivals of a round, whose rows expire together.
	maxSpan time.Duration
}

// plan is one round. Its slices have an element for each partition.
type plan struct {
	sources  []cluster.NodeID
	replicas []*replicaDescription
	ranges   []sourceRange
	// alternatives lists the other nodes with an intact replica that starts no later than that of the source.
	alternatives [][]cluster.NodeID
	// orders holds the Order of the last part of each range, or 0, and wholeOrders that of the last without a remainder.
	orders, wholeOrders          []time.Duration
	partCount                    int
	rowCount, sizeBytes          int64
	oldestArrival, newestArrival time.Duration
	// oldestRowArrival is that of the oldest row, whereas oldestArrival counts each row with the newest of its segment.
	oldestRowArrival time.Duration
	// omitsOwners is set if the round has no lookahead, or rows before a rule change remain. Its rows then get no owners, and its link rows late markers.
	omitsOwners bool
	// limitUsage is the weight of the round, or of one source, over its limit.
	limitUsage float64
	// dividesLargeSegment is set if a source decodes a segment of over twice its limit for a piece of it.
	dividesLargeSegment bool
	// hasBacklog is set if due parts are left.
	hasBacklog bool
	// keepsTargetDuration is set if catchUpRoundDuration does not apply.
	keepsTargetDuration bool
	// lag is the time since the first part became due.
	lag time.Duration
}

func (i *planInput) getTarget(partition int) logpos.Offset {
	if partition < len(i.targets) {
		return i.targets[partition]
	}
	return 0
}

// computeMaxTotalWeight returns what the nodes that get shards can join, build and store in one round.
func (i *planInput) computeMaxTotalWeight() int64 {
	var totalWeight, maxNodeWeight int64
	for node, described := range i.descriptions {
		weight := min(described.MaxWeight, max(described.SpareBytes/spareBytesDivisor, 0))
		if maxNodeWeight = max(maxNodeWeight, weight); !slices.Contains(i.suspects, node) {
			totalWeight += weight
		}
	}
	return max(totalWeight, maxNodeWeight)
}

// planRound does no I/O. A partition that is busy, or that the last round has left behind, gets a source with less other work.
func planRound(input *planInput) (*plan, error) {
	shares := slices.Repeat([]float64{1}, len(input.frontier))
	p, err := planWithShares(input, shares)
	if err != nil || p.partCount == 0 {
		return p, err
	}
	for partition := range shares {
		shares[partition] = float64(sumWeights(p.listTakenParts(partition, acceptAnyPart)))
	}
	median := max(findMedian(slices.Clone(shares)), minBalancedWeight)
	for partition, weight := range shares {
		shares[partition] = max(math.Round(weight/median/excessStep)*excessStep, 1)
	}
	if slices.Max(shares) == 1 {
		return p, nil
	}
	return planWithShares(input, shares)
}

// planWithShares takes due parts in the order of their arrival, until a limit is reached. shares has the relative work of each partition.
func planWithShares(input *planInput, shares []float64) (*plan, error) {
	p := &plan{ranges: make([]sourceRange, len(input.frontier)), orders: make([]time.Duration, len(input.frontier)), oldestArrival: math.MaxInt64, oldestRowArrival: math.MaxInt64}
	p.wholeOrders = make([]time.Duration, len(input.frontier))
	if err := p.selectSources(input, shares); err != nil {
		return nil, err
	}
	type candidate struct {
		*part
		partition int
	}
	var due []candidate
	// No partition advances beyond maxOrder, so that lookaheads stay short.
	maxOrder := time.Duration(math.MaxInt64)
	for partition, replica := range p.replicas {
		p.ranges[partition] = sourceRange{Partition: replica.Partition, Offsets: store.Range{After: input.frontier[partition], Through: input.frontier[partition]}}
		for index := range replica.Parts {
			next := &replica.Parts[index]
			if next.Order > input.dueOrder && next.Offsets.After >= input.getTarget(partition) {
				break
			}
			due = append(due, candidate{next, partition})
			if index == len(replica.Parts)-1 && next.Offsets.Through < replica.Offsets.Through {
				maxOrder, p.hasBacklog = min(maxOrder, next.Order+maxLead), true
			}
		}
	}
	slices.SortStableFunc(due, func(first, second candidate) int { return cmp.Compare(first.Order, second.Order) })

	// A replica that lags can only reach an earlier flush, so the round ends a margin before its newest segment.
	// That of a starting node catches up sooner.
	for partition, replica := range p.replicas {
		isLagging := !replica.IsCurrent && !input.descriptions[p.sources[partition]].IsStarting
		if limit := replica.NewestOrder - layout.LookaheadMargin - 1; isLagging && len(due) > 0 && due[0].Order <= limit {
			maxOrder = min(maxOrder, limit)
		}
	}

	totalWeight, maxTotalWeight := int64(0), input.computeMaxTotalWeight()
	weights, isFull := map[cluster.NodeID]int64{}, make([]bool, len(p.ranges))
	for _, next := range due {
		node, weight := p.sources[next.partition], next.getWeight()
		switch {
		case p.partCount == 0:
			maxOrder, p.lag = min(maxOrder, next.Order+input.maxSpan), input.dueOrder-next.Order
		case next.Order > maxOrder || totalWeight+weight > maxTotalWeight:
			p.hasBacklog = true
			return p, nil
		case isFull[next.partition]:
			continue
		case weights[node]+weight > input.descriptions[node].MaxSourceWeight:
			// Other sources continue for at least the length of one segment, which may be an hour.
			parts := p.replicas[next.partition].Parts
			if index := slices.IndexFunc(parts, func(later part) bool { return later.Order > next.Order }); index >= 0 {
				maxOrder = min(maxOrder, max(parts[index].Order, next.Order+maxLead))
			}
			isFull[next.partition], p.hasBacklog = true, true
			continue
		}
		weights[node], totalWeight = weights[node]+weight, totalWeight+weight
		p.limitUsage = max(p.limitUsage, float64(weights[node])/float64(input.descriptions[node].MaxSourceWeight), float64(totalWeight)/float64(max(maxTotalWeight, 1)))
		p.dividesLargeSegment = p.dividesLargeSegment || next.SegmentWeight > 2*input.descriptions[node].MaxWeight
		p.addPart(next.partition, next.part)
	}
	return p, nil
}

func (p *plan) addPart(partition int, added *part) {
	p.ranges[partition].Offsets.Through, p.orders[partition] = added.Offsets.Through, added.Order
	p.ranges[partition].RowCount += added.RowCount
	p.partCount, p.rowCount, p.sizeBytes = p.partCount+1, p.rowCount+added.RowCount, p.sizeBytes+added.SizeBytes
	p.oldestArrival, p.newestArrival = min(p.oldestArrival, added.Arrival), max(p.newestArrival, added.Arrival)
	p.oldestRowArrival = min(p.oldestRowArrival, max(added.Arrival-added.ArrivalSpan, 0))
	if !added.HasRemainder {
		p.wholeOrders[partition] = added.Order
	}
}

// listTakenParts returns the parts of partition in p that precede the first which accepts rejects.
func (p *plan) listTakenParts(partition int, accepts func(partition int, taken *part) bool) []part {
	parts := p.replicas[partition].Parts
	for index := range parts {
		if parts[index].Offsets.Through > p.ranges[partition].Offsets.Through || !accepts(partition, &parts[index]) {
			return parts[:index]
		}
	}
	return parts
}

// sumTakenWeights returns the weight of the results of listTakenParts, to which an empty part adds 1.
func (p *plan) sumTakenWeights(accepts func(partition int, taken *part) bool) (weight int64) {
	for partition := range p.ranges {
		parts := p.listTakenParts(partition, accepts)
		weight += sumWeights(parts) + int64(len(parts))
	}
	return weight
}

// retainParts limits p to the results of listTakenParts. The other parts are no backlog.
func (p *plan) retainParts(accepts func(partition int, taken *part) bool) {
	p.limitUsage *= float64(p.sumTakenWeights(accepts)) / float64(p.sumTakenWeights(acceptAnyPart))
	p.partCount, p.rowCount, p.sizeBytes, p.oldestArrival, p.newestArrival, p.oldestRowArrival = 0, 0, 0, math.MaxInt64, 0, math.MaxInt64
	for partition := range p.ranges {
		parts, input := p.listTakenParts(partition, accepts), &p.ranges[partition]
		input.Offsets.Through, input.RowCount, p.orders[partition], p.wholeOrders[partition] = input.Offsets.After, 0, 0, 0
		for index := range parts {
			p.addPart(partition, &parts[index])
		}
	}
}

func acceptAnyPart(int, *part) bool { return true }

// countDescribedRows returns the rows of all parts of the replicas of p, also those that it does not take.
func (p *plan) countDescribedRows() (rowCount int64) {
	for _, replica := range p.replicas {
		for _, described := range replica.Parts {
			rowCount += described.RowCount
		}
	}
	return rowCount
}

// findNextFullOrder returns the Order at which the parts that p leaves exceed maxWeight.
func (p *plan) findNextFullOrder(maxWeight int64) (order time.Duration, isFound bool) {
	var remaining []part
	for partition, replica := range p.replicas {
		remaining = append(remaining, replica.Parts[len(p.listTakenParts(partition, acceptAnyPart)):]...)
	}
	slices.SortFunc(remaining, func(first, second part) int { return cmp.Compare(first.Order, second.Order) })
	for index := range remaining {
		if maxWeight -= remaining[index].getWeight(); maxWeight < 0 {
			return remaining[index].Order, true
		}
	}
	return 0, false
}

// hasDescribedParts reports whether any part awaits a round, due or not.
func (p *plan) hasDescribedParts() bool {
	return slices.ContainsFunc(p.replicas, func(replica *replicaDescription) bool { return len(replica.Parts) > 0 })
}

// truncateRange ends the range of partition at through, if its source has split no more. The rest is a backlog.
func (p *plan) truncateRange(partition cluster.PartitionID, through logpos.Offset) {
	if through >= p.ranges[partition].Offsets.Through {
		return
	}
	p.ranges[partition].Offsets.Through, p.wholeOrders[partition], p.hasBacklog = through, 0, true
	for _, taken := range p.replicas[partition].Parts {
		if taken.Offsets.Through <= through && !taken.HasRemainder {
			p.wholeOrders[partition] = taken.Order
		}
	}
}

// selectSources picks one replica of each partition, and divides the partitions among the healthy ones by their speed.
func (p *plan) selectSources(input *planInput, shares []float64) error {
	type candidate struct {
		*replicaDescription
		node cluster.NodeID
	}
	byPartition := make([][]candidate, len(input.frontier))
	// loads counts a partition twice for its source, and once for each candidate until it has one.
	loads := map[cluster.NodeID]int{}
	for node, described := range input.descriptions {
		for index := range described.Replicas {
			replica := &described.Replicas[index]
			byPartition[replica.Partition] = append(byPartition[replica.Partition], candidate{replica, node})
			loads[node]++
		}
	}
	getPenalty := func(c candidate) int {
		penalty := (len(input.stuckSources) + 1) * int(2*codec.EncodeBool(c.IsCorrupt)+codec.EncodeBool(!c.IsCurrent))
		// A stuck source makes the nodes that it blames suspects, so it ranks below them. Two stuck replicas take turns.
		penalty = (len(input.suspects) + 1) * (penalty + slices.Index(input.stuckSources, c.node) + 1)
		// The catalog avoids the first suspect too, so that a cut link loses one of its ends.
		if rank := slices.Index(input.suspects, c.node); rank >= 0 {
			penalty += len(input.suspects) - rank
		}
		return penalty
	}
	// suitable lists the nodes of each partition that are as good as the first.
	suitable := make([][]cluster.NodeID, len(byPartition))
	for partition, candidates := range byPartition {
		if len(candidates) == 0 {
			return status.Errorf(status.Unavailable, "partition %d has no storage replica that can be read", partition)
		}
		selected := slices.MinFunc(candidates, func(first, second candidate) int {
			var byProgress int
			if !first.IsCurrent {
				byProgress = cmp.Compare(second.Offsets.Through, first.Offsets.Through)
			}
			return cmp.Or(cmp.Compare(getPenalty(first), getPenalty(second)), byProgress, loads[first.node]-loads[second.node], cmp.Compare(first.node, second.node))
		})
		for _, other := range candidates {
			if loads[other.node]--; other != selected && other.IsCurrent && getPenalty(other) == getPenalty(selected) {
				suitable[partition] = append(suitable[partition], other.node)
			}
		}
		loads[selected.node] += 2
		suitable[partition] = slices.Insert(slices.Sorted(slices.Values(suitable[partition])), 0, selected.node)
	}
	layout.BalanceWeightedFirstNodes(suitable, shares, input.excesses)
	for partition, candidates := range byPartition {
		selected := candidates[slices.IndexFunc(candidates, func(c candidate) bool { return c.node == suitable[partition][0] })]
		p.sources, p.replicas = append(p.sources, selected.node), append(p.replicas, selected.replicaDescription)
		var alternatives []cluster.NodeID
		for _, other := range candidates {
			if other != selected && !other.IsCorrupt && other.Offsets.After <= selected.Offsets.After {
				alternatives = append(alternatives, other.node)
			}
		}
		p.alternatives = append(p.alternatives, alternatives)
	}
	return nil
}
