package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
)

func TestBandwidthBoundsTheBytesOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseBytes, secondCount = 100_000, 10
		b, sentBytes := newBandwidth(statusBytesPerSecond), 0
		for range secondCount * 1000 {
			time.Sleep(time.Millisecond)
			if !b.isExhausted() {
				b.charge(responseBytes)
				sentBytes += responseBytes
			}
		}
		if expected := bandwidthBurstBytes + secondCount*statusBytesPerSecond; sentBytes < expected-responseBytes || sentBytes > expected+responseBytes {
			t.Errorf("sent %d bytes, expected about %d", sentBytes, expected)
		}
		wasBusy := b.isBusy()
		if time.Sleep(2 * time.Second); !wasBusy || b.isBusy() {
			t.Errorf("isBusy() = %v during the flood and %v after it, expected true and false", wasBusy, b.isBusy())
		}
	})
}

func TestHeartbeatsBeyondTheBandwidthAreDeferredButRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 500
		l := newTestLeadership(newPlacedState(t, nodeCount))
		l.completed.Store(&watermark.Stamp{Sequence: 41})
		sentBytes, deferralCount := 0, 0
		for id := cluster.NodeID(1); id <= nodeCount; id++ {
			response, err := l.receiveHeartbeat(t.Context(), id, &HeartbeatRequest{Boot: 1, Sequence: 7})
			if err != nil || response.LedgerHead != 42 || response.IsDeferred != (response.Completed.Sequence == 0) {
				t.Fatalf("response = %+v, %v, expected the ledger head, and the completed stamp unless it is deferred", response, err)
			}
			if sentBytes += len(response.MapDelta); response.IsDeferred {
				deferralCount++
			}
			if sequence := l.liveness.getContactCopy(id).sequence; sequence != 7 {
				t.Fatalf("node %s has heartbeat sequence %d, expected 7", id, sequence)
			}
		}
		if deferralCount == 0 || sentBytes < bandwidthBurstBytes || sentBytes > bandwidthBurstBytes*11/10 {
			t.Errorf("sent %d bytes and %d deferrals, expected about %d bytes and some deferrals", sentBytes, deferralCount, bandwidthBurstBytes)
		}
	})
}

func TestNewLeadershipHintsOnlyAtUnexpectedLeadersAndDownNodes(t *testing.T) {
	current, l := newPlacedState(t, 30)
	for index, partition := range current.clusterMap.Partitions {
		l.recordHeartbeat(current.clusterMap, partition.GetPreferredNode(), &HeartbeatRequest{
			Boot: 1, Sequence: uint64(index), Report: &cluster.Report{Leaders: []cluster.LeaderReport{{Partition: partition.ID, Term: 1}}},
		})
	}
	l.recordReplacement(1)
	l.recordJoin(1)
	l.recordReplacement(2)
	if hints := l.buildHints(HintVersion{}); len(hints.Leaders) != 0 || len(hints.Down) != 1 || !hints.Down[2] {
		t.Fatalf("hints = %+v, expected no leader, and only node 2 as down", hints)
	}
}
