package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A round takes a build without progress for a stalled disk.
func TestBuildUnderNewerRulesReportsProgress(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		view, builder, callCount := f.ledger.set.View(), build.NewBuilder(), 0
		rows := f.source.nextRows(view, 20)
		builder.Add(rows)
		builder.Pace = func() { callCount++ }
		f.ledger.extendRules(subject.KeyRule{Key: "unused.id"})
		require.NoError(t, f.Build(t.Context(), builder, Range{Through: f.source.offset}, view.Stamp(), time.Now(), 0))
		if expected := len(rows) / reindexPaceRowCount; callCount < max(expected, 1) {
			t.Fatalf("Pace was called %d times, expected at least %d", callCount, expected)
		}
	})
}

func TestScanSleepsOnlyWhileARoundThatIsBehindComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			isBehind        bool
			idleTime        time.Duration
			isSleepExpected bool
		}{
			"on time":            {false, 0, false},
			"behind":             {true, 0, true},
			"waiting for a peer": {true, maxRoundWorkGap, false},
		} {
			var manager Manager
			manager.RecordRoundWork(test.isBehind)
			time.Sleep(test.idleTime)
			startedAt := time.Now()
			for range 1024 {
				manager.ChargeScan(2 * time.Millisecond)
			}
			if slept := time.Since(startedAt); slept > 0 != test.isSleepExpected {
				t.Errorf("%s: ChargeScan has slept for %v, expected a sleep: %t", name, slept, test.isSleepExpected)
			}
		}
	})
}

func TestSweepPausesWhileARoundComputesOnASmallNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			coreCount                    int
			idleTime                     time.Duration
			isIngesting, isPauseExpected bool
		}{
			"one core":           {1, 0, false, true},
			"enough cores":       {roundCoreCount, 0, false, false},
			"waiting for a peer": {1, maxRoundWorkGap, false, false},
			"beside ingest":      {1, 0, true, false},
		} {
			var manager Manager
			if manager.RecordRoundWork(false); test.isIngesting {
				manager.lastBuildTime.Store(new(time.Now()))
			}
			time.Sleep(test.idleTime)
			if actual := manager.shouldPauseSweep(test.coreCount); actual != test.isPauseExpected {
				t.Errorf("%s: shouldPauseSweep() = %t, expected %t", name, actual, test.isPauseExpected)
			}
		}
	})
}
