package layout

import (
	"testing"
	"time"
)

func TestPeriodOfAnOldWindowIncludesTheOldestRecordOfAMergedSegment(t *testing.T) {
	origin, window := time.Unix(1_000_000, 0), Window{Through: 1, OldestArrival: 3 * time.Hour, NewestArrival: 4 * time.Hour}
	oldest, _ := window.GetPeriod(origin)
	if expected := origin.Add(2*time.Hour - 7*time.Second).Unix(); oldest > expected {
		t.Errorf("the period starts at %d, expected at most %d", oldest, expected)
	}
}
