package regroup

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestAttemptHasOnlyTheWorkersThatItNeeds(t *testing.T) {
	for name, test := range map[string]struct {
		request       prepareRequest
		rowCount      int64
		age           time.Duration
		isIngesting   bool
		expectedCount int
	}{
		"3 s of work":             {rowCount: 3e6, expectedCount: 1},
		"10 s of work":            {rowCount: 10e6, expectedCount: 2},
		"beyond the memory limit": {rowCount: 100e6, expectedCount: 3},
		"late":                    {rowCount: 3e6, age: maxWorkerTime, expectedCount: 3},
		"successor":               {request: prepareRequest{Predecessor: 1}, rowCount: 3e6, expectedCount: 3},
		"behind":                  {request: prepareRequest{IsBehind: true}, rowCount: 3e6, expectedCount: 3},
		"beside ingest":           {rowCount: 10e6, isIngesting: true, expectedCount: 1},
	} {
		test.request.Ranges = []sourceRange{{RowCount: test.rowCount}}
		a := &attempt{prepareRequest: &test.request, host: &Host{maxWorkerCount: 3}, startedAt: time.Now().Add(-test.age)}
		a.host.workPerRow.Store(int64(time.Microsecond))
		if actual := a.computeWorkerCount(test.isIngesting, 4); actual != test.expectedCount {
			t.Errorf("%s: the attempt has %d workers, expected %d", name, actual, test.expectedCount)
		}
	}
}

func TestRoundExceedsTheSteadyWeightOnlyToCatchUp(t *testing.T) {
	current := (&Driver{DriverConfig: DriverConfig{Interval: 5 * time.Minute}}).startTerm()
	for index, step := range []struct {
		dueOrder          time.Duration
		running           *round
		expectedPartCount int
	}{
		{5 * time.Minute, nil, 2},
		{time.Hour, nil, 2},
		{time.Hour, nil, 4},
		{5 * time.Minute, nil, 4},
		{5 * time.Minute, nil, 2},
		{5 * time.Minute, new(round), 4},
	} {
		parts := listParts(10, 10, 1, 2, 3, 4)
		for index := range parts {
			parts[index].SizeBytes = maxCoreWeight
		}
		described := &description{MaxWeight: 4 * maxCoreWeight, SpareBytes: 1 << 40, Replicas: []replicaDescription{{Offsets: store.Range{Through: 4}, Parts: parts, IsCurrent: true}}}
		current.running = step.running
		planned, err := current.planWithinLimit(&planInput{
			frontier: make([]uint64, 1), descriptions: map[cluster.NodeID]*description{1: described}, limitDivisor: 1, dueOrder: step.dueOrder, maxSpan: time.Hour,
		})
		require.NoError(t, err)
		if planned.partCount != step.expectedPartCount {
			t.Errorf("plan %d has %d parts, expected %d", index, planned.partCount, step.expectedPartCount)
		}
	}
}
