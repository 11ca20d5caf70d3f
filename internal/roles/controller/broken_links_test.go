package controller

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestLinkIsBrokenOnlyIfItsPeerSentEveryHeartbeat(t *testing.T) {
	for name, test := range map[string]struct {
		// Node 2 sends no heartbeat in silentSeconds, and restarts in restartSecond.
		silentSeconds []int
		restartSecond int
		isBroken      bool
	}{
		"running":    {isBroken: true},
		"stopped":    {silentSeconds: []int{5, 6, 7, 8, 9, 10}},
		"paused":     {silentSeconds: []int{5, 6, 7}},
		"restarted":  {restartSecond: 6},
		"later slow": {silentSeconds: []int{8, 9}, isBroken: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			current, l := newPlacedState(t, 3)
			boots := map[cluster.NodeID]uint64{1: 1, 2: 1}
			for second := 1; second <= 10; second++ {
				time.Sleep(time.Second)
				if second == test.restartSecond {
					boots[2]++
					current = commitDraft(t, current, func(d *mapBuilder) { d.editNode(2).Boot++ })
				}
				if !slices.Contains(test.silentSeconds, second) {
					l.recordHeartbeat(current.clusterMap, 2, &HeartbeatRequest{Boot: boots[2], Sequence: uint64(second), Report: &cluster.Report{Serving: true}})
				}
				report := &cluster.Report{Serving: true}
				if age := time.Duration(second)*time.Second - 4500*time.Millisecond; age > 0 {
					report.StalledLinks = []cluster.StalledLink{{Peer: 2, Age: age, FailedCheckAge: age}}
				}
				l.recordHeartbeat(current.clusterMap, 1, &HeartbeatRequest{Boot: 1, Sequence: uint64(second), Report: report})
				if links := l.listBrokenLinks(current); len(links) > 0 && !test.isBroken || second == 10 && test.isBroken && links[1][2] == 0 {
					t.Fatalf("%s: the broken links after %d s are %v", name, second, links)
				}
			}
		})
	}
}
