package catalog

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// partnerCount is the number of nodes with which a node shares its shards. journal/decisions/shard-placement.md derives it.
	partnerCount = 12
	// maxWeightFactor bounds the new shards of an empty disk, relative to the mean for its capacity.
	maxWeightFactor = 1.5
)

// member is a node of a pool.
type member struct {
	*Node
	ringIndex int
	// weight is the relative share of new shards, or 0 if the node accepts none.
	weight float64
	// load is a random fraction plus the number of assigned shards. The fraction makes the
	// weights count in a window with fewer shards than nodes too.
	load float64
	// partners caches listPartners.
	partners []*member
}

func compareLoads(first, second *member) int {
	return cmp.Compare(first.load/first.weight, second.load/second.weight)
}

// pool selects the nodes of shards. Its members form a ring in which the zones alternate, and a
// node shares shards with its neighbors. Nodes that are down for a short time stay in the ring.
type pool struct {
	ring    []*member
	members map[cluster.NodeID]*member
	// candidates lists the members that accept shards.
	candidates []*member
	random     *rand.Rand
}

func newPool(input *Input) *pool {
	p := &pool{members: map[cluster.NodeID]*member{}, random: rand.New(rand.NewPCG(uint64(input.Layout.Version), 0))}
	zoneSizes, ranks := map[string]int{}, map[*member]int{}
	var spareBytes, capacityBytes float64
	for _, id := range slices.Sorted(maps.Keys(input.Nodes)) {
		node := input.Nodes[id]
		if node.Decommissioned {
			continue
		}
		added := &member{Node: node, load: p.random.Float64()}
		p.ring, p.members[id], ranks[added] = append(p.ring, added), added, zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
		if node.acceptsShards() {
			p.candidates = append(p.candidates, added)
			spareBytes, capacityBytes = spareBytes+float64(node.getSpareBytes()), capacityBytes+float64(node.Report.CapacityBytes)
		}
	}
	for _, candidate := range p.candidates {
		candidate.weight = min(float64(candidate.getSpareBytes()), maxWeightFactor*float64(candidate.Report.CapacityBytes)*spareBytes/capacityBytes)
	}
	slices.SortFunc(p.ring, func(first, second *member) int {
		return cmp.Or((2*ranks[first]+1)*zoneSizes[second.Zone]-(2*ranks[second]+1)*zoneSizes[first.Zone], cmp.Compare(first.Zone, second.Zone))
	})
	for index, sorted := range p.ring {
		sorted.ringIndex = index
	}
	return p
}

// addLoad counts one more shard on node. The fraction changes, or the same pairs would recur.
func (p *pool) addLoad(node *member) { node.load = math.Floor(node.load) + 1 + p.random.Float64() }

// listPartners returns the nearest members on each side of node that are not in its zone.
func (p *pool) listPartners(node *member) []*member {
	if node.partners != nil {
		return node.partners
	}
	node.partners = []*member{}
	for _, step := range []int{1, len(p.ring) - 1} {
		count := 0
		for index := (node.ringIndex + step) % len(p.ring); index != node.ringIndex && count < partnerCount/2; index = (index + step) % len(p.ring) {
			if other := p.ring[index]; !other.isInZoneOf(node) || p.isSingleZone() {
				node.partners, count = append(node.partners, other), count+1
			}
		}
	}
	return node.partners
}

func (p *pool) isSingleZone() bool {
	return !slices.ContainsFunc(p.ring, func(other *member) bool { return other.Zone != p.ring[0].Zone })
}

// isInZoneOf is false for nodes without a zone.
func (m *member) isInZoneOf(other *member) bool { return m.Zone != "" && m.Zone == other.Zone }

// selectNode returns the candidate for a further copy of a shard on others, or nil. It prefers another
// zone, then a partner of others[0]. Among those that isSuitable accepts it returns the least by compare.
func (p *pool) selectNode(others []*member, isSuitable func(*member) bool, compare func(first, second *member) int) *member {
	groups := [][]*member{p.candidates}
	if len(others) > 0 {
		groups = [][]*member{p.listPartners(others[0]), p.candidates}
	}
	for _, mayShareZone := range []bool{false, true} {
		for _, group := range groups {
			var selected *member
			for _, candidate := range group {
				if candidate.weight > 0 && (selected == nil || compare(candidate, selected) < 0) && !slices.Contains(others, candidate) &&
					(mayShareZone || !slices.ContainsFunc(others, candidate.isInZoneOf)) && isSuitable(candidate) {
					selected = candidate
				}
			}
			if selected != nil {
				return selected
			}
		}
	}
	return nil
}
