package state

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
)

// SlotSet is a sorted list of slot ranges that neither overlap nor touch.
type SlotSet []cluster.SlotRange

// Apply returns s after the change of content.
func (s SlotSet) Apply(content logentry.Update) SlotSet {
	if content.Seal != nil {
		s = s.Remove(*content.Seal)
	}
	if content.Open != nil {
		s = s.add(*content.Open)
	}
	return s
}

// Overlaps reports whether s has any of slots.
func (s SlotSet) Overlaps(slots cluster.SlotRange) bool {
	return slices.ContainsFunc(s, func(open cluster.SlotRange) bool { return open.First <= slots.Last && slots.First <= open.Last })
}

// Covers reports whether s has all of slots.
func (s SlotSet) Covers(slots cluster.SlotRange) bool {
	return slices.ContainsFunc(s, func(open cluster.SlotRange) bool { return open.First <= slots.First && slots.Last <= open.Last })
}

// Contains reports whether s has slot.
func (s SlotSet) Contains(slot cluster.Slot) bool {
	return s.Covers(cluster.SlotRange{First: slot, Last: slot})
}

// Remove returns s without slots.
func (s SlotSet) Remove(slots cluster.SlotRange) SlotSet {
	var result SlotSet
	for _, open := range s {
		if open.First < slots.First {
			result = append(result, cluster.SlotRange{First: open.First, Last: min(open.Last, slots.First-1)})
		}
		if open.Last > slots.Last {
			result = append(result, cluster.SlotRange{First: max(open.First, slots.Last+1), Last: open.Last})
		}
	}
	return result
}

func (s SlotSet) add(slots cluster.SlotRange) SlotSet {
	sorted := append(s.Remove(slots), slots)
	slices.SortFunc(sorted, func(a, b cluster.SlotRange) int { return int(a.First) - int(b.First) })
	result := sorted[:1]
	for _, next := range sorted[1:] {
		if last := &result[len(result)-1]; last.Last+1 == next.First {
			last.Last = next.Last
		} else {
			result = append(result, next)
		}
	}
	return result
}
