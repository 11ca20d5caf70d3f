package tombstone

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestRangeOfHashesSpreadsOverTheLinkTable(t *testing.T) {
	random, links := rand.New(rand.NewPCG(1, 1)), make([]Link, MaxEntryLinkCount)
	for index := range links {
		binary.BigEndian.PutUint64(links[index].Trace[:], random.Uint64()>>8)
	}
	table := newLinkTable(0, len(links))
	table.addEntry(1, appendSlotKeys(nil, links))
	runLength := 0
	for index := range table.slots {
		if runLength++; table.slots[index].Load() == 0 {
			runLength = 0
		} else if runLength > 64 {
			t.Fatalf("slot %d ends a run of %d used slots, expected at most 64", index, runLength)
		}
	}
}
