package placement

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// acceptDamage lets the survivors of partition destroy the rows that none of them can
// read, and returns one element for each range with such rows, in offset order.
func (p *planner) acceptDamage(partition *cluster.Partition, survivors []cluster.Replica) []cluster.Damage {
	var reported []cluster.Damage
	for _, replica := range survivors {
		for _, damage := range p.Replicas[replica.Epoch].Damage {
			isInRaftLog := slices.ContainsFunc(survivors, func(other cluster.Replica) bool { return slices.Contains(damage.Unspilled, other.Epoch) })
			// The shards have the regrouped rows, and the replica is about to drop them.
			if !isInRaftLog && damage.Through > p.Layout.GetFrontier(partition.ID) && hasConsultedAll(damage, replica, survivors) {
				reported = append(reported, damage)
			}
		}
	}
	accepted := SelectLeastDamage(reported)
	var ids []uint64
	for _, damage := range accepted {
		ids = append(ids, damage.ID)
	}
	if !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(partition.AcceptedDamage, id) }) {
		return nil
	}
	p.edit(partition)
	partition.AcceptedDamage = ids
	return accepted
}

// hasConsultedAll reports whether replica has found damage after reading every other of survivors.
func hasConsultedAll(damage cluster.Damage, replica cluster.Replica, survivors []cluster.Replica) bool {
	return !slices.ContainsFunc(survivors, func(other cluster.Replica) bool {
		return other.Epoch != replica.Epoch && !slices.Contains(damage.Consulted, other.Epoch)
	})
}

// SelectLeastDamage returns disjoint elements of reported, which it reorders, in offset order. Of the
// copies with damage at the same offsets, only the one with the lowest bound gives rows up, so that
// the reported bound is enforced. The others then copy its segment.
func SelectLeastDamage(reported []cluster.Damage) (selected []cluster.Damage) {
	slices.SortStableFunc(reported, func(a, b cluster.Damage) int { return cmp.Compare(a.LostRowCount, b.LostRowCount) })
	for _, damage := range reported {
		if !slices.ContainsFunc(selected, func(other cluster.Damage) bool {
			return max(damage.After, other.After) < min(damage.Through, other.Through)
		}) {
			selected = append(selected, damage)
		}
	}
	slices.SortFunc(selected, func(a, b cluster.Damage) int { return cmp.Compare(a.After, b.After) })
	return selected
}

// isCorrupt reports whether replica has a segment that is damaged or missing.
func (i Input) isCorrupt(replica cluster.Replica) bool { return i.Replicas[replica.Epoch].IsCorrupt }
