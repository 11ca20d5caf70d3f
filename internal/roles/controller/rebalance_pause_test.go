package controller

import (
	"testing"
	"time"
)

func TestRebalancingPausesOnlyWhileMovesHoldErasuresBack(t *testing.T) {
	start := time.Now()
	pause := rebalancePause{stalledSince: start}
	for _, step := range []struct {
		name                   string
		second                 time.Duration
		head, completed        uint64
		isJoining, expectPause bool
	}{
		{"moves without an open erasure", 100, 5, 5, true, false},
		{"a short stall", 120, 6, 5, true, false},
		{"a long stall", 140, 7, 5, true, true},
		{"the last replica has caught up", 150, 7, 5, false, true},
		{"an erasure completes", 155, 8, 7, false, false},
		{"the next long stall", 190, 9, 7, true, true},
		{"the stall outlasts the moves", 225, 9, 7, false, false},
		{"moves during that stall", 240, 9, 7, true, false},
	} {
		if isPaused := pause.update(start.Add(step.second*time.Second), step.head, step.completed, step.isJoining); isPaused != step.expectPause {
			t.Errorf("%s: isPaused = %t, expected %t", step.name, isPaused, step.expectPause)
		}
	}
}
