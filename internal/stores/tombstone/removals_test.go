package tombstone

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

func addRows(removals *Removals, sequence logpos.Sequence, rowCount int) {
	for index := range rowCount {
		removals.Add(sequence, 0, record.Position{Partition: uint32(index % 3), Offset: logpos.Offset(index / 3)})
	}
}

func TestRemovalsCountEachRowOnceWithinTheirLimits(t *testing.T) {
	removals := new(Removals)
	expectRows := func(after, sequence logpos.Sequence, maxIDCount, expectedCount int, expectedTruncated bool) {
		t.Helper()
		collected, _ := removals.Collect(after, sequence, maxIDCount)
		if rows := collected[sequence]; len(rows.IDs) != expectedCount || rows.IsTruncated != expectedTruncated {
			t.Errorf("erasure %d has %d IDs and IsTruncated %t, expected %d and %t", sequence, len(rows.IDs), rows.IsTruncated, expectedCount, expectedTruncated)
		}
	}
	for range 5 {
		addRows(removals, 1, 1000)
	}
	expectRows(0, 1, 1000, 1000, false)
	expectRows(0, 1, 0, 1, true)
	expectRows(0, 1, 1000, 1000, false)

	addRows(removals, 2, maxRemovalCount)
	addRows(removals, 3, 100)
	expectRows(0, 3, 2*maxRemovalCount, minRemovalCount, true)

	// Completed erasures free their memory, and take none again.
	expectRows(3, 3, 1000, 0, false)
	addRows(removals, 2, 10)
	addRows(removals, 4, 100)
	if expectRows(3, 4, 1000, 100, false); removals.idCount != 100 {
		t.Errorf("idCount = %d, expected 100", removals.idCount)
	}
}
