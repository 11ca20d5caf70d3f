package controller

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
)

func TestStatusShowsOnlyKnownFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, _ := newPlacedState(t, 3)
		for id, record := range current.nodes {
			record.Name = id.String()
		}
		l := newTestLeadership(current, newLiveness())
		// The node leads every partition in term, or none if that is 0.
		sendHeartbeat := func(id cluster.NodeID, term uint64) {
			report := &cluster.Report{Serving: true}
			for _, partition := range current.clusterMap.Partitions {
				if term > 0 {
					report.Leaders = append(report.Leaders, cluster.LeaderReport{Partition: partition.ID, Term: term})
				}
			}
			l.liveness.recordHeartbeat(current.clusterMap, id, &HeartbeatRequest{Boot: 1, Report: report})
		}
		expectStatus := func(step, expected string) {
			t.Helper()
			mayPlan, description := l.liveness.detectFailures(current), &client.Cluster{}
			l.describePlacement(description, current, nil)
			health := assessHealth(description)
			hasFault := slices.ContainsFunc(description.Partitions, func(partition client.Partition) bool { return partition.UnderReplicated || partition.Unreadable })
			actual := fmt.Sprintf("%s %s, last node %s, fault %t, plans %t", health.Data.State, health.Writes.State, description.Nodes[2].State, hasFault, mayPlan)
			if actual != expected {
				t.Errorf("%s: status is %q, expected %q", step, actual, expected)
			}
		}
		sendHeartbeat(1, 0)
		expectStatus("after the failover", "unknown unknown, last node unknown, fault false, plans false")
		sendHeartbeat(2, 1)
		expectStatus("with a quorum", "unknown accepted, last node unknown, fault false, plans false")
		sendHeartbeat(3, 0)
		const healthy = "safe accepted, last node up, fault false, plans true"
		expectStatus("with every heartbeat", healthy)
		time.Sleep(MinHeartbeatInterval)
		sendHeartbeat(2, 0)
		time.Sleep(MinHeartbeatInterval)
		expectStatus("during a handover", healthy)
		time.Sleep(MinHeartbeatInterval)
		expectStatus("without a successor", "unavailable refused, last node up, fault false, plans true")

		l.liveness = newLiveness()
		time.Sleep((downIntervalCount + 1) * MinHeartbeatInterval)
		sendHeartbeat(1, 2)
		sendHeartbeat(2, 0)
		expectStatus("with an overdue heartbeat", "degraded accepted, last node down, fault true, plans true")
	})
}
