package store

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestDeferredMergesStaySmallUntilTheChainIsLong(t *testing.T) {
	const fanIn, maxRowCount = 4, 4000
	const longChainLength = longChainFactor * deferredFanInFactor * fanIn
	runWithStore(t, Config{FanIn: fanIn, MaxSegmentRowCount: maxRowCount}, Options{Spill: true}, func(t *testing.T, f *fixture) {
		appendAndMerge := func(segmentCount int) {
			for range segmentCount {
				f.append(1, 1)
				waitForBackgroundWork()
			}
		}
		appendAndMerge(2 * longChainLength)
		snapshot := f.Snapshot()
		parts := snapshot.ListParts(0)
		snapshot.Release()
		for _, part := range parts {
			if part.RowCount > maxRowCount/deferredSizeDivisor {
				t.Fatalf("one of %d segments has %d rows, expected at most %d", len(parts), part.RowCount, maxRowCount/deferredSizeDivisor)
			}
		}
		appendAndMerge(4 * longChainLength)
		if segmentCount := f.Status().SegmentCount; segmentCount > longChainLength {
			t.Errorf("the chain has %d segments, expected at most %d", segmentCount, longChainLength)
		}
	})
}

func TestMergeWaitsForDiskSpace(t *testing.T) {
	var spareBytes atomic.Int64
	runWithStore(t, Config{FanIn: 4, CanRewrite: func(sizeBytes int64) bool { return sizeBytes <= spareBytes.Load() }}, Options{}, func(t *testing.T, f *fixture) {
		spareBytes.Store(100)
		f.append(4, 1)
		if waitForBackgroundWork(); f.Status().SegmentCount != 4 {
			t.Fatalf("SegmentCount = %d without space for a merge, expected 4", f.Status().SegmentCount)
		}
		spareBytes.Store(1 << 30)
		time.Sleep(retryDelay)
		if waitForBackgroundWork(); f.Status().SegmentCount != 1 {
			t.Fatalf("SegmentCount = %d, expected 1", f.Status().SegmentCount)
		}
	})
}
