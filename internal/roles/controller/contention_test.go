package controller

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestOnlyACollectorWithUnusualStolenTimeIsContended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, liveness := newPlacedState(t, 6)
		for _, step := range []struct {
			// Node 1 has ownShare, and the others usualShare.
			ownShare, usualShare, utilization float32
			isDedicated, isContended          bool
		}{
			{0.4, 0.02, 0.4, false, false}, {0.15, 0.02, 0.4, true, false}, {0.4, 0.3, 0.4, true, false}, {0.4, 0.02, 0.5, true, false},
			{0.3, 0.02, 0.4, true, true}, {0.15, 0.02, 0.5, true, true}, {0.05, 0.02, 0.4, true, false}, {0.15, 0.02, 0.4, true, false},
			{0.3, 0.02, 0.4, true, true}, {0.3, 0.02, 0.6, true, false},
		} {
			for index := range current.clusterMap.Nodes {
				if current.clusterMap.Nodes[index].PeerAddress = fmt.Sprintf("host:%d", index+1); step.isDedicated {
					current.clusterMap.Nodes[index].PeerAddress = fmt.Sprintf("host-%d:4319", index)
				}
			}
			for id := range current.nodes {
				load := cluster.Load{StolenShare: step.usualShare, Utilization: step.utilization, Appends: &cluster.AppendLatencies{}}
				if id == 1 {
					load.StolenShare = step.ownShare
				}
				liveness.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Report: &cluster.Report{Serving: true, Load: load}})
			}
			time.Sleep(planInterval)
			liveness.detectFailures(current)
			for id, condition := range liveness.buildInput(current, time.Minute).Nodes {
				if expected := id == 1 && step.isContended; condition.Contended != expected || liveness.mustShedConnections(id) != expected {
					t.Errorf("%+v: node %d has Contended %t and mustShedConnections %t, expected %t", step, id, condition.Contended, liveness.mustShedConnections(id), expected)
				}
			}
		}
	})
}
