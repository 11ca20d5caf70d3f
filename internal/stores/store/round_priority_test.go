package store

import (
	"testing"
	"testing/synctest"
	"time"
)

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
			manager.NoteRoundWork(test.isBehind)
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
