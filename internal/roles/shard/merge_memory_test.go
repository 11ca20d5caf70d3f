package shard

import (
	"runtime/debug"
	"testing"

	"github.com/torvik/tombline/internal/stores/store"
)

func TestMergeInputsFitTheMemoryLimit(t *testing.T) {
	const processBytes = 1536 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(processBytes))
	maxMergeMemoryBytes := store.GetMergeMemoryLimit()
	if maxMergeMemoryBytes > processBytes/3 {
		t.Errorf("GetMergeMemoryLimit() = %d, expected at most a third of %d", maxMergeMemoryBytes, processBytes)
	}
	for memoryBytes, expectedCount := range map[int64]int{maxMergeMemoryBytes / 200: 120, maxMergeMemoryBytes / 48: 48, maxMergeMemoryBytes/2 + 1: 0} {
		runs := make([]store.SegmentInfo, 120)
		for index := range runs {
			runs[index] = store.SegmentInfo{SizeBytes: 18 << 20, MergeMemoryBytes: memoryBytes}
		}
		if count := len(findFitting(runs, maxBlockBytes)); count != expectedCount {
			t.Errorf("a merge takes %d runs that each need %d bytes, expected %d", count, memoryBytes, expectedCount)
		}
	}
}
