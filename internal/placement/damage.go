package placement

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/cluster"
)

// acceptDamage lets the survivors of partition destroy the rows that none of them can
// read, and returns one element for each range with such rows, in offset order.
func (p *planner) acceptDamage(partition *cluster.Partition, survivors []cluster.Replica) (accepted []cluster.Damage) {
	var reported []cluster.Damage
	for _, replica := range survivors {
		for _, damage := range p.Replicas[replica.Epoch].Damage {
			mayHoldRows := func(other cluster.Replica) bool {
				return other.Epoch != replica.Epoch && !slices.Contains(damage.Consulted, other.Epoch)
			}
			if !slices.ContainsFunc(survivors, mayHoldRows) {
				reported = append(reported, damage)
			}
		}
	}
	// Of the replicas with damage at the same offsets, only the one with the lowest bound gives rows
	// up, so that the reported bound is enforced. The others then copy its segment.
	slices.SortStableFunc(reported, func(a, b cluster.Damage) int { return cmp.Compare(a.LostRowCount, b.LostRowCount) })
	var ids []uint64
	for _, damage := range reported {
		if !slices.ContainsFunc(accepted, func(other cluster.Damage) bool {
			return max(damage.After, other.After) < min(damage.Through, other.Through)
		}) {
			ids, accepted = append(ids, damage.ID), append(accepted, damage)
		}
	}
	if !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(partition.AcceptedDamage, id) }) {
		return nil
	}
	p.edit(partition)
	partition.AcceptedDamage = ids
	slices.SortFunc(accepted, func(a, b cluster.Damage) int { return cmp.Compare(a.After, b.After) })
	return accepted
}

// isCorrupt reports whether replica has a segment that is damaged or missing.
func (i Input) isCorrupt(replica cluster.Replica) bool { return i.Replicas[replica.Epoch].IsCorrupt }
