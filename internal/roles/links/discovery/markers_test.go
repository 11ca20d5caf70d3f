package discovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestWrittenMarkersAreSettledFromShardsAndSpills(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		marker := link.NewPendingMarker(userKey, c.eraseRider(1))
		var values []record.Owner
		for rider := range link.MaxValueCount {
			values = append(values, makeRider(10+rider))
		}
		c.commitWindow([]record.Row{makeLinkRow(1), makeLinkRow(2, values...), makeLinkRow(4, marker)})
		// No storage replica has the ninth value of trace 2 yet.
		c.cutSegment(0, []record.Row{makeLinkRow(2, makeRider(9))})
		linksByTrace := map[int][]tombstone.Link{}
		require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
			Markers: link.ListMarkers([]record.Row{makeLinkRow(1, marker), makeLinkRow(2, marker), makeLinkRow(3, marker), makeLinkRow(1, marker)}),
			Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
				for _, committed := range found.Links {
					linksByTrace[getTraceNumber(committed.Trace)] = append(linksByTrace[getTraceNumber(committed.Trace)], committed)
				}
				return 0, nil
			},
		}))
		for trace := 1; trace <= 3; trace++ {
			links := linksByTrace[trace]
			if len(linksByTrace) != 3 || len(links) != 1 || links[0].Owner != marker || links[0].IsShared != (trace == 2) || links[0].MayMatchRounds(0, 1) != (trace < 3) {
				t.Errorf("trace %d of %d has the tombstones %+v, expected one that only trace 2 shares, with round 1 for traces 1 and 2", trace, len(linksByTrace), links)
			}
		}
	})
}

func TestPassCountsTheUncutValuesThatPrecedeAMarker(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		sequence := c.eraseRider(1)
		c.cutSegment(1, []record.Row{makeLinkRow(1, link.NewPendingMarker(userKey, sequence))}, 2, 3)
		// Partition 0 has acknowledged 9 values before that marker, and has not cut them.
		c.unbuiltRows[0] = []record.Row{makeLinkRow(1, link.NewSharedMarker(userKey))}
		if found := c.expectTraces(sequence, 1)[0]; !found.IsShared {
			t.Errorf("tombstone = %+v, expected that of a shared trace", found)
		}
	})
}

func TestEvidenceOfASharedTraceTakesLinearTime(t *testing.T) {
	const erasedCount = 100_000
	var summary evidence
	startedAt := time.Now()
	for index := range 2 * erasedCount {
		summary.addRow(&row{rounds: roundRange{3, 4}, owners: []owner{{makeRider(index % erasedCount), 1}}})
	}
	links := summary.appendLinks(nil, record.TraceDigest{}, roundRange{}, nil)
	// The quadratic version takes minutes.
	if elapsed := time.Since(startedAt); len(links) != erasedCount || !links[0].IsShared || links[0].FirstRound != 3 || elapsed > 20*time.Second {
		t.Errorf("%d tombstones like %+v took %v, expected %d shared ones from round 3 within 20 s", len(links), links[0], elapsed, erasedCount)
	}
}

func TestMarkersOfTracesWithOneHashGetTheirOwnVerdicts(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first, second := link.NewPendingMarker(userKey, c.eraseRider(1)), link.NewPendingMarker(userKey, c.eraseRider(2))
		makeColliding := func(owners ...record.Owner) record.Row {
			colliding := makeLinkRow(1, owners...)
			colliding.TraceID[15]++
			return colliding
		}
		c.cutSegment(0, []record.Row{makeColliding(link.NewSharedMarker(userKey))}, 2, 3)
		type verdict struct {
			trace    record.TraceDigest
			marker   record.Owner
			isShared bool
		}
		var verdicts []verdict
		require.NoError(t, c.finder.ResolveMarkers(t.Context(), MarkerRequest{
			Markers: link.ListMarkers([]record.Row{makeLinkRow(1, second), makeColliding(first), makeLinkRow(1, first, second)}),
			Commit: func(_ context.Context, found Findings) (logpos.Sequence, error) {
				for _, current := range found.Links {
					verdicts = append(verdicts, verdict{current.Trace, current.Owner, current.IsShared})
				}
				return 0, nil
			},
		}))
		trace := makeLinkRow(1).TraceID
		if expected := []verdict{{trace, first, false}, {makeColliding().TraceID, first, true}, {trace, second, false}}; !slices.Equal(verdicts, expected) {
			t.Errorf("tombstones = %+v, expected %+v", verdicts, expected)
		}
	})
}
