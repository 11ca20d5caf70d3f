package partition

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	mockBodyBytes  = 64 << 10
	mockDecodeTime = 5 * time.Millisecond
)

type mockOrigin string

func (o mockOrigin) GetTokenName() string { return string(o) }
func (mockOrigin) NoteHold(bool)          {}

func appendMockBatch(ctx context.Context, forwarder *Forwarder, partition cluster.PartitionID, origin mockOrigin) error {
	request := &AppendRequest{Partition: partition, Origin: origin, forwarded: &forwardedBatch{bodyBytes: mockBodyBytes}}
	_, err := forwarder.Append(ctx, request, time.Now().Add(5*time.Second))
	return err
}

// slowLeader decodes one batch in each mockDecodeTime, behind a creditWindow.
type slowLeader struct {
	*mockLeader
	isElected                                   atomic.Bool
	arrivalCount, storedCount, reservationCount atomic.Int64
}

func startSlowLeader(t *testing.T) *slowLeader {
	l, window, core := &slowLeader{mockLeader: startMockLeader(t, nil)}, newCreditWindow(), platform.NewSemaphore(1)
	getLimitBytes := func() (int, error) {
		if !l.isElected.Load() {
			return 0, &status.Error{Code: status.NotLeader}
		}
		return creditWindowBytesPerCore, nil
	}
	AppendMethod.Handle(l.transport, func(ctx context.Context, forwarder cluster.NodeID, request *AppendRequest) (*AppendResponse, error) {
		l.arrivalCount.Add(1)
		limitBytes, err := getLimitBytes()
		if err != nil {
			return nil, err
		}
		window.recordArrival(forwarder, request.getCostBytes())
		defer window.releaseCredit(request.getCostBytes(), limitBytes, time.Now())
		if err := core.Acquire(ctx); err != nil {
			return nil, err
		}
		defer core.Release()
		time.Sleep(mockDecodeTime)
		l.storedCount.Add(1)
		return &AppendResponse{IsCongested: window.isCongested()}, nil
	})
	ReserveMethod.Handle(l.transport, func(ctx context.Context, forwarder cluster.NodeID, request *ReserveRequest) (*struct{}, error) {
		l.reservationCount.Add(1)
		err := window.reserveCredit(ctx, forwarder, request.CostBytes, getLimitBytes)
		return &struct{}{}, err
	})
	return l
}

func TestManyForwardersKeepALeaderBusyWithinItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, endTime := startSlowLeader(t), time.Now().Add(12*time.Second)
		l.isElected.Store(true)
		var senders sync.WaitGroup
		forwarders := make([]*Forwarder, 700)
		for index := range forwarders {
			forwarders[index] = NewForwarder(l.forwarder.router, l.forwarder.transport)
			senders.Go(func() {
				for time.Now().Before(endTime) {
					if err := appendMockBatch(t.Context(), forwarders[index], 0, ""); err != nil {
						t.Errorf("Append() = %v, expected nil", err)
						return
					}
				}
			})
		}
		time.Sleep(6 * time.Second)
		initialCount := l.storedCount.Load()
		for time.Now().Before(endTime) {
			time.Sleep(100 * time.Millisecond)
			if queuedBytes := (l.arrivalCount.Load() - l.storedCount.Load()) * mockBodyBytes; queuedBytes > creditWindowBytesPerCore+maxGrantBytes {
				t.Errorf("the leader has %d bytes of batches, expected at most its window and one grant", queuedBytes)
			}
		}
		if storedCount, capacity := l.storedCount.Load()-initialCount, int64(6*time.Second/mockDecodeTime); storedCount < capacity*99/100 {
			t.Errorf("the leader stored %d batches, expected %d", storedCount, capacity)
		}
		senders.Wait()
		time.Sleep(congestionDuration)
		l.reservationCount.Store(0)
		for range 5 {
			require.NoError(t, appendMockBatch(t.Context(), forwarders[0], 0, ""))
		}
		if count := l.reservationCount.Load(); count > 1 {
			t.Errorf("%d reservations followed the congestion, expected at most 1", count)
		}
	})
}

func TestBodiesAreNotResentDuringAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = 100
		l := startSlowLeader(t)
		for range batchCount {
			go func() { _ = appendMockBatch(t.Context(), l.forwarder, 0, "") }()
			time.Sleep(20 * time.Millisecond)
		}
		if l.arrivalCount.Load() != 1 || l.reservationCount.Load() > 40 {
			t.Errorf("%d bodies and %d reservations arrived in 2 s, expected 1 and at most 40", l.arrivalCount.Load(), l.reservationCount.Load())
		}
		l.isElected.Store(true)
		if time.Sleep(time.Second); l.storedCount.Load() != batchCount {
			t.Errorf("%d batches are stored, expected %d", l.storedCount.Load(), batchCount)
		}
	})
}

func TestFullHoldQueueLeavesATurnToOtherTokensAndPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, expectedHeldCount = 400, maxHeldBytes/(mockBodyBytes+heldOverheadBytes) + 1
		l := startSlowLeader(t)
		var refusedCount atomic.Int32
		var senders sync.WaitGroup
		defer senders.Wait()
		for range batchCount {
			senders.Go(func() {
				if appendMockBatch(t.Context(), l.forwarder, 0, "flood") != nil {
					refusedCount.Add(1)
				}
			})
		}
		if time.Sleep(time.Second); refusedCount.Load() != batchCount-expectedHeldCount {
			t.Errorf("%d batches were refused, expected %d", refusedCount.Load(), batchCount-expectedHeldCount)
		}
		for partition, origin := range []mockOrigin{"other", "flood"} {
			senders.Go(func() {
				if err := appendMockBatch(t.Context(), l.forwarder, cluster.PartitionID(partition), origin); err != nil || l.storedCount.Load() > expectedHeldCount/2 {
					t.Errorf("token %q got %v from partition %d after %d batches, expected an early success", origin, err, partition, l.storedCount.Load())
				}
			})
		}
		synctest.Wait()
		l.isElected.Store(true)
	})
}

func TestForwarderHoldsBatchesOnlyForAnOverloadedPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSlowLeader(t)
		AppendMethod.Handle(l.transport, func(_ context.Context, _ cluster.NodeID, request *AppendRequest) (*AppendResponse, error) {
			if l.arrivalCount.Add(1); request.Partition == 0 && !l.isElected.Load() {
				return nil, newOverloadedError(request.Partition)
			}
			return &AppendResponse{}, nil
		})
		ReserveMethod.Handle(l.transport, func(ctx context.Context, _ cluster.NodeID, _ *ReserveRequest) (_ *struct{}, err error) {
			for err == nil && !l.isElected.Load() {
				err = platform.Sleep(ctx, admissionPollInterval)
			}
			return &struct{}{}, err
		})
		checkSentCount := func(partition cluster.PartitionID, offeredCount, expectedCount int64) {
			t.Helper()
			for range offeredCount {
				go func() { _ = appendMockBatch(t.Context(), l.forwarder, partition, "") }()
			}
			time.Sleep(time.Second)
			if sentCount := l.arrivalCount.Swap(0); sentCount != expectedCount {
				t.Errorf("%d batches reached partition %d, expected %d", sentCount, partition, expectedCount)
			}
		}
		checkSentCount(0, 1, 1)
		checkSentCount(0, 8, 0)
		checkSentCount(1, 100, 100)
		l.isElected.Store(true)
		checkSentCount(0, 100, 1+8+100)
	})
}

func TestSilentLeaderGetsNoFurtherBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSlowLeader(t)
		AppendMethod.Handle(l.transport, func(ctx context.Context, _ cluster.NodeID, _ *AppendRequest) (*AppendResponse, error) {
			l.arrivalCount.Add(1)
			return nil, platform.Sleep(ctx, time.Hour)
		})
		var senders sync.WaitGroup
		for range 20 {
			senders.Go(func() { _ = appendMockBatch(t.Context(), l.forwarder, 0, "") })
			time.Sleep(slowCallTime + time.Millisecond)
		}
		if senders.Wait(); l.arrivalCount.Load() != 1 {
			t.Errorf("%d bodies arrived, expected 1", l.arrivalCount.Load())
		}
	})
}

// staleView guesses that node 1, its only collector, is the leader.
type staleView struct{ movingView }

func (staleView) GuessLeader(cluster.PartitionID) cluster.NodeID { return 1 }
func (staleView) Map() *cluster.Map {
	return &cluster.Map{Nodes: []cluster.Node{{ID: 1, Roles: cluster.AllRoles}}}
}

func TestAnnouncementRedirectsHeldAndNewBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSlowLeader(t)
		l.isElected.Store(true)
		forwarder := NewForwarder(routing.NewRouter(staleView{}), l.forwarder.transport)
		ReserveMethod.Handle(forwarder.transport, func(ctx context.Context, _ cluster.NodeID, _ *ReserveRequest) (*struct{}, error) {
			return nil, platform.Sleep(ctx, time.Hour)
		})
		announcePartition := func(partition cluster.PartitionID) {
			r := &replica{partition: partition, uncut: new(segmentRange), host: &Host{Config: Config{View: staleView{}, Transport: l.transport}}}
			r.announceLeadership(t.Context())
		}
		forwarder.getHoldQueue(0).needsCredit.Store(true)
		time.AfterFunc(time.Second, func() { announcePartition(0) })
		require.NoError(t, appendMockBatch(t.Context(), forwarder, 0, ""))
		announcePartition(1)
		require.NoError(t, appendMockBatch(t.Context(), forwarder, 1, ""))
	})
}

func TestUnusedCreditExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window, startTime := newCreditWindow(), time.Now()
		for forwarder := range cluster.NodeID(2) {
			require.NoError(t, window.reserveCredit(t.Context(), forwarder, 1, func() (int, error) { return 1, nil }))
		}
		if elapsed := time.Since(startTime); elapsed < grantTimeout || elapsed > 2*grantTimeout {
			t.Errorf("the second reservation waited for %v, expected %v", elapsed, grantTimeout)
		}
	})
}
