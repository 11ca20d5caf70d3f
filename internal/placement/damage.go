package placement

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/cluster"
)

// acceptDamage lets the survivors of partition destroy the rows that none of them can
// read, and returns one element for each range with such rows, in offset order.
func (p *planner) acceptDamage(partition *cluster.Partition, survivors []cluster.Replica) (accepted []cluster.Damage) {
	var ids []uint64
	for _, replica := range survivors {
		for _, damage := range p.Replicas[replica.Epoch].Damage {
			mayHoldRows := func(other cluster.Replica) bool {
				return other.Epoch != replica.Epoch && !slices.Contains(damage.Consulted, other.Epoch)
			}
			if !slices.ContainsFunc(survivors, mayHoldRows) {
				ids, accepted = append(ids, damage.ID), append(accepted, damage)
			}
		}
	}
	if !slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(partition.AcceptedDamage, id) }) {
		return nil
	}
	p.edit(partition)
	partition.AcceptedDamage = ids
	// Every replica combines the same copies, so the lowest bound of a range holds for all.
	slices.SortFunc(accepted, func(a, b cluster.Damage) int {
		return cmp.Or(cmp.Compare(a.After, b.After), cmp.Compare(a.Through, b.Through), cmp.Compare(a.LostRowCount, b.LostRowCount))
	})
	return slices.CompactFunc(accepted, func(a, b cluster.Damage) bool { return a.After == b.After && a.Through == b.Through })
}

// isCorrupt reports whether replica has a segment that is damaged or missing.
func (i Input) isCorrupt(replica cluster.Replica) bool { return i.Replicas[replica.Epoch].IsCorrupt }
