package catalog

import "slices"

// shardCopy indexes copyBalancer.holders.
type shardCopy struct{ shardIndex, rank int }

// copyBalancer moves copies of shards among the partners of their first holders.
type copyBalancer struct {
	pool    *pool
	holders [][]*member
	counts  map[*member]int
	// movable lists the copies that each node can give away. None has the rank 0.
	movable  map[*member][]shardCopy
	maxCount int
}

// moveCopy takes one copy from node, by the shortest chain of moves that ends at a node
// with fewer than maxCount and changes no shard twice. It reports whether it has found one.
func (b *copyBalancer) moveCopy(node *member) bool {
	chains := map[*member][]shardCopy{node: {}}
	for queue := []*member{node}; len(queue) > 0; queue = queue[1:] {
		giver := queue[0]
		for _, moved := range b.movable[giver] {
			if slices.ContainsFunc(chains[giver], func(earlier shardCopy) bool { return earlier.shardIndex == moved.shardIndex }) {
				continue
			}
			holders := b.holders[moved.shardIndex]
			for _, taker := range b.pool.listPartners(holders[0]) {
				if chains[taker] != nil || taker.weight == 0 || slices.ContainsFunc(holders, func(holder *member) bool {
					return holder == taker || holder != giver && holder.isInZoneOf(taker) && !b.pool.isSingleZone()
				}) {
					continue
				}
				if chains[taker], queue = append(slices.Clip(chains[giver]), moved), append(queue, taker); b.counts[taker] < b.maxCount {
					b.applyChain(chains[taker], taker)
					return true
				}
			}
		}
	}
	return false
}

// applyChain gives the last copy of chain to taker, and each earlier one to the former holder of the next.
func (b *copyBalancer) applyChain(chain []shardCopy, taker *member) {
	for _, moved := range slices.Backward(chain) {
		giver := b.holders[moved.shardIndex][moved.rank]
		b.holders[moved.shardIndex][moved.rank], b.counts[giver], b.counts[taker] = taker, b.counts[giver]-1, b.counts[taker]+1
		b.movable[giver], b.movable[taker] = slices.DeleteFunc(b.movable[giver], func(listed shardCopy) bool { return listed == moved }), append(b.movable[taker], moved)
		taker = giver
	}
}
