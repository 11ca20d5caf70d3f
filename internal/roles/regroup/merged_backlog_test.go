package regroup

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/store"
)

func TestRoundsGrowWhileTheyDivideAMergedSegment(t *testing.T) {
	const maxWeight, decodingDuration = 6 << 20, 28 * time.Second
	for segmentWeight, expectsGrowth := range map[int64]bool{maxWeight: false, 50 * maxWeight: true} {
		piece := part{Part: store.Part{Offsets: store.Range{Through: 1}, SizeBytes: maxWeight}, SegmentWeight: segmentWeight}
		committed, err := planRound(&planInput{
			frontier: []logpos.Offset{0}, dueOrder: time.Hour, maxSpan: time.Hour,
			descriptions: map[cluster.NodeID]*description{1: {
				MaxWeight: maxWeight, MaxSourceWeight: maxWeight, SpareBytes: 1 << 40,
				Replicas: []replicaDescription{{Offsets: store.Range{Through: 2}, IsCurrent: true, Parts: []part{piece}}},
			}},
		})
		if err != nil {
			t.Fatal(err)
		}
		current := &term{Driver: &Driver{}, limitDivisor: maxSlowDivisor}
		if current.adjustLimit(committed, maxSlowDivisor, decodingDuration, false); (current.limitDivisor < maxSlowDivisor) != expectsGrowth {
			t.Errorf("after a segment of %d bytes, limitDivisor = %v; growth is expected: %t", segmentWeight, current.limitDivisor, expectsGrowth)
		}
	}
}
