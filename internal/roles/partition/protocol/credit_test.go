package protocol

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const testTimeout = 5 * time.Second

// newSizedRequest returns batch 1 of a caller, which states bodyBytes.
func newSizedRequest(partition cluster.PartitionID, callerHash uint32, bodyBytes int) *AppendRequest {
	return &AppendRequest{Partition: partition, CallerHash: callerHash, ID: Digest{1}, Rows: &EncodedRows{BodyBytes: bodyBytes}}
}

// startBatches sends count copies of request, and returns the channel of their errors.
func (l *mockLeader) startBatches(t *testing.T, request *AppendRequest, count int) <-chan error {
	errs := make(chan error, count)
	for range count {
		copied := *request
		go func() {
			_, err := l.forwarder.Append(t.Context(), &copied, time.Now().Add(testTimeout))
			errs <- err
		}()
	}
	time.Sleep(100 * time.Millisecond)
	return errs
}

func (l *mockLeader) checkCounts(t *testing.T, expectedBodyCount, expectedReservationCount int) {
	t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.aloneCounts[1] != expectedBodyCount || l.reservationCount != expectedReservationCount {
		t.Fatalf("the leader got %d bodies and %d reservations, expected %d and %d", l.aloneCounts[1], l.reservationCount, expectedBodyCount, expectedReservationCount)
	}
	l.aloneCounts[1], l.reservationCount = 0, 0
}

// startCongestedLeader returns a leader that has stated the congestion of partition 0, which lasts while isCongested is set.
func startCongestedLeader(t *testing.T) (l *mockLeader, isCongested *atomic.Bool) {
	l, isCongested = startMockLeader(t, nil), new(atomic.Bool)
	isCongested.Store(true)
	l.mutex.Lock()
	l.grants = make(chan struct{})
	l.appendResult = func(request *AppendRequest) (bool, error) { return request.Partition == 0 && isCongested.Load(), nil }
	l.mutex.Unlock()
	require.NoError(t, <-l.startBatches(t, newSizedRequest(0, 0, MaxGrantBytes), 1))
	l.checkCounts(t, 1, 0)
	return l, isCongested
}

type holdCounter struct{ atomic.Int32 }

func (c *holdCounter) ObserveHold() { c.Add(1) }

func TestNoBodyGoesToACongestedLeaderWithoutCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, isCongested := startCongestedLeader(t)
		require.NoError(t, <-l.startBatches(t, newSizedRequest(1, 0, MaxGrantBytes), 5))
		l.checkCounts(t, 5, 0)

		request, holds := newSizedRequest(0, 0, MaxGrantBytes/5), new(holdCounter)
		request.HoldObserver = holds
		first := l.startBatches(t, request, 1)
		others := l.startBatches(t, request, 6)
		if l.checkCounts(t, 0, 1); holds.Load() != 7 {
			t.Errorf("%d holds were observed, expected 7", holds.Load())
		}
		for _, step := range []struct{ bodyCount, reservationCount int }{{1, 1}, {4, 1}, {2, 0}} {
			isCongested.Store(step.reservationCount > 0)
			l.grants <- struct{}{}
			time.Sleep(100 * time.Millisecond)
			l.checkCounts(t, step.bodyCount, step.reservationCount)
		}
		for require.NoError(t, <-first); len(others) > 0; {
			require.NoError(t, <-others)
		}
		require.NoError(t, <-l.startBatches(t, request, 3))
		l.checkCounts(t, 3, 0)
	})
}

func TestHeldBatchesAreBoundedForEachCallerAndTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := startCongestedLeader(t)
		const bodyBytes, heldCount, excessCount = maxHeldBytes/16 - heldOverheadBytes, 16, 10
		flood := l.startBatches(t, newSizedRequest(0, 1, bodyBytes), heldCount+excessCount)
		other := l.startBatches(t, newSizedRequest(0, 2, bodyBytes), 3)
		if len(flood) != excessCount || len(other) != 0 {
			t.Errorf("%d batches of the flood and %d of another caller were refused at once, expected %d and 0", len(flood), len(other), excessCount)
		}
		time.Sleep(testTimeout)
		for range heldCount + excessCount {
			if err := <-flood; !status.Is(err, status.Overloaded) {
				t.Fatalf("error = %v, expected overloaded", err)
			}
		}
		l.forwarder.mutex.Lock()
		defer l.forwarder.mutex.Unlock()
		if l.checkCounts(t, 0, 2); l.forwarder.heldBytes != 0 || l.forwarder.holdQueueCount != 0 || l.forwarder.heldPartitionCount != 0 {
			t.Errorf("%d bytes are held in %d queues, expected none", l.forwarder.heldBytes, l.forwarder.holdQueueCount)
		}
	})
}

func TestRefusedBatchIsResentWithCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startMockLeader(t, nil)
		l.appendResult = func(request *AppendRequest) (bool, error) {
			if request.Credit.GrantID == 0 {
				return false, NewOverloadedError(0)
			}
			return false, nil
		}
		require.NoError(t, <-l.startBatches(t, newSizedRequest(0, 0, MaxGrantBytes), 1))
		l.checkCounts(t, 2, 1)
	})
}

func TestAnnouncementEndsTheWaitForAFrozenLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, request := startMockLeader(t, nil), newSizedRequest(0, 0, MaxGrantBytes)
		AppendMethod.Handle(l.transports[3], func(context.Context, cluster.NodeID, *AppendRequest) (*AppendResponse, error) {
			return &AppendResponse{}, nil
		})
		ReserveMethod.Handle(l.transports[3], func(context.Context, cluster.NodeID, *ReserveRequest) (*ReserveResponse, error) {
			return &ReserveResponse{}, nil
		})
		require.NoError(t, <-l.startBatches(t, request, 1))
		l.network.Partition([]string{cluster.NodeID(2).String()}, []string{cluster.NodeID(1).String()})
		sent := l.startBatches(t, request, 1)
		time.Sleep(slowCallTime)
		held := l.startBatches(t, request, 1)
		_, err := announceMethod.Call(t.Context(), l.transports[3], transport.To(1), new(cluster.PartitionID))
		require.NoError(t, err)
		if time.Sleep(2 * 150 * time.Millisecond); len(sent)+len(held) != 2 {
			t.Fatalf("%d of 2 batches have ended", len(sent)+len(held))
		}
		if require.NoError(t, <-held); !status.Is(<-sent, status.Unavailable) {
			t.Error("the batch whose outcome is unknown has not failed")
		}
	})
}
