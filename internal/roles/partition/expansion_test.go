package partition

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// The limit on the unbuilt bytes of a node is the only one that spans its partitions.
func TestLargeResourcesCountAsUnbuiltBytes(t *testing.T) {
	const rowCount, resourceBytes = 1000, 1 << 20
	batch := new(linkedBatch)
	batch.batch.Rows = slices.Repeat([]record.Row{{Signal: record.Logs, Resource: make([]byte, resourceBytes)}}, rowCount)
	cutRange := &segmentRange{proposed: &proposedRows{builder: build.NewBuilder()}}
	cutRange.proposed.addBatch(nil, new(proposal), batch)
	if actual, expected := cutRange.getMemoryBytesLocked(), int64(3*resourceBytes); actual < expected || actual > 2*expected {
		t.Errorf("the range counts %d bytes, expected %d to twice that", actual, expected)
	}
}
