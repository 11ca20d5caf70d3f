package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestLastingLeaderOfALowerTermReplacesTheHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, l := newPlacedState(t, 3)
		var sequence uint64
		reportTerms := func(duration time.Duration, terms map[cluster.NodeID]uint64, expected cluster.NodeID) {
			t.Helper()
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
				sequence++
				for id, term := range terms {
					report := &cluster.Report{}
					if term != 0 {
						report.Leaders = []cluster.LeaderReport{{Term: term}}
					}
					l.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Sequence: sequence, Report: report})
				}
			}
			if actual := l.buildInput(current, time.Minute).Leaders[0].Node; actual != expected {
				t.Fatalf("the leader after %s of the terms %v is node %d, expected node %d", duration, terms, actual, expected)
			}
		}
		reportTerms(time.Minute, map[cluster.NodeID]uint64{1: 900, 2: 500}, 1)
		reportTerms(2*time.Second, map[cluster.NodeID]uint64{1: 0, 2: 500}, 0)
		reportTerms(time.Minute, map[cluster.NodeID]uint64{1: 0, 2: 0}, 0)
		reportTerms(2*time.Second, map[cluster.NodeID]uint64{3: 700}, 0)
		reportTerms(5*time.Second, map[cluster.NodeID]uint64{3: 700}, 3)
	})
}
