package state

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestSlotSetMatchesModel(t *testing.T) {
	slots := []cluster.Slot{0, 1, 2, 3, 100, 101, cluster.SlotCount - 2, cluster.SlotCount - 1}
	rapid.Check(t, func(t *rapid.T) {
		var set SlotSet
		expected := map[cluster.Slot]bool{}
		for range 12 {
			first, last := rapid.SampledFrom(slots).Draw(t, "first"), rapid.SampledFrom(slots).Draw(t, "last")
			changed, isOpen := cluster.SlotRange{First: min(first, last), Last: max(first, last)}, rapid.Bool().Draw(t, "isOpen")
			if isOpen {
				set = set.add(changed)
			} else {
				set = set.Remove(changed)
			}
			if set.Covers(changed) != isOpen {
				t.Fatalf("%v.covers(%v) = %v", set, changed, !isOpen)
			}
			for _, slot := range slots {
				if changed.Contains(slot) {
					expected[slot] = isOpen
				}
				if set.Contains(slot) != expected[slot] {
					t.Fatalf("%v.contains(%d) = %v", set, slot, !expected[slot])
				}
			}
		}
	})
}
