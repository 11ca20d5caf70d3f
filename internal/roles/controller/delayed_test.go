package controller

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestCollectorWithSurplusLeadershipsIsNotDelayed(t *testing.T) {
	for leaderCount, expected := range map[int]bool{1: true, 3: false} {
		// No node is known to have a host of its own.
		current, l := newPlacedState(t, 6)
		for id := range current.nodes {
			report := &cluster.Report{Serving: true, Load: cluster.Load{ProbeDelay: time.Millisecond}}
			if id == 1 {
				report.Load.ProbeDelay, report.Leaders = time.Second, make([]cluster.LeaderReport, leaderCount)
			}
			l.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Report: report})
		}
		l.detectFailures(current)
		if isDelayed := l.buildInput(current, time.Minute).Nodes[1].Delayed; isDelayed != expected {
			t.Errorf("with %d leaderships: Delayed = %t, expected %t", leaderCount, isDelayed, expected)
		}
	}
}
