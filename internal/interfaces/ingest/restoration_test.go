package ingest

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRestorationOfTheLargestBatchFitsTheBudget(t *testing.T) {
	body, errRead := generateBody(record.Traces, 4000), errors.New("the restoration has started to read")
	runSimulated(t, Config{MaxBodyBytes: len(body), BudgetBytes: 4 * int64(len(body))}, func(t *testing.T, f *fixture) {
		config := &f.service.config
		config.Restorer = &recovery.Restorer{
			View: config.View, Router: config.Router, Transport: config.Transport, Clock: clusterclock.New(0), Retention: settings.Fixed(time.Hour),
			ReadTombstones: func(context.Context, bool) (*tombstone.View, error) { return nil, errRead },
		}
		f.reply = func(_ context.Context, _ *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			return &protocol.AppendResponse{Offset: 7, PartialLossCount: 1, ArrivalSeconds: uint64(clusterclock.New(0).Now().Unix())}, nil
		}
		if reply := f.requireStatus(http.StatusServiceUnavailable, "/v1/traces", body); !strings.Contains(string(reply.body), errRead.Error()) {
			t.Errorf("the answer is %q, expected %q", reply.body, errRead)
		}
	})
}

// regroupedView has a layout whose frontiers cover the offset 7 of both partitions.
type regroupedView struct{ layout.View }

func (regroupedView) Layout() *layout.Layout { return &layout.Layout{Frontier: []logpos.Offset{7, 7}} }

// loseAllRows makes each batch the replay of one that a recovery has given up. It returns the number of restorations.
func (f *fixture) loseAllRows(scanDuration, discoveryDelay time.Duration) (restorationCount *atomic.Int32) {
	var scanCount atomic.Int32
	tombstones, err := tombstone.Open(f.env, "/tombstones", [32]byte{})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, tombstones.Close()) })
	config, view := &f.service.config, tombstones.View()
	config.Restorer = &recovery.Restorer{
		View: config.View, Layouts: regroupedView{}, Router: config.Router, Transport: config.Transport, Clock: clusterclock.New(0), Retention: settings.Fixed(time.Hour), MaxLinkedAge: settings.Fixed(time.Hour),
		ReadTombstones: func(_ context.Context, needsLinks bool) (*tombstone.View, error) {
			if needsLinks {
				time.Sleep(discoveryDelay)
			}
			return view, nil
		},
		ScanRows: func(context.Context, *tombstone.View, recovery.BatchSelection, func([]record.Row) error) error {
			if count := scanCount.Add(1); count > maxRestorationScanCount {
				f.t.Errorf("%d scans run at once, expected at most %d", count, maxRestorationScanCount)
			}
			time.Sleep(scanDuration)
			scanCount.Add(-1)
			return nil
		},
	}
	restorationCount = new(atomic.Int32)
	f.reply = func(_ context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
		if request.PayloadDigest == (protocol.Digest{}) {
			restorationCount.Add(1)
			return &protocol.AppendResponse{Offset: 8}, nil
		}
		return &protocol.AppendResponse{Offset: 7, Replayed: true, PartialLossCount: 1, ArrivalSeconds: uint64(clusterclock.New(0).Now().Unix())}, nil
	}
	return restorationCount
}

// sendRetries sends body retryCount times, 5 ms apart. It returns the number of successes and the peak of the used budget.
func (f *fixture) sendRetries(body []byte, retryCount int) (successCount int32, peakBytes int64) {
	var (
		retries   sync.WaitGroup
		successes atomic.Int32
	)
	for index := range retryCount {
		retries.Go(func() {
			if f.send(http.MethodPost, "/v1/traces", bytes.NewReader(body), ingestIDHeader, strconv.Itoa(index)).status == http.StatusOK {
				successes.Add(1)
			}
		})
		time.Sleep(5 * time.Millisecond)
		peakBytes = max(peakBytes, f.service.budget.usedBytes.Load())
		// A restoration that waits is outside the window.
		requireDrained(f.t.(*testing.T), f.service.admission)
	}
	retries.Wait()
	return successes.Load(), peakBytes
}

func TestRestorationsWaitForTheDiscoveryOfLinksTogether(t *testing.T) {
	body := generateBody(record.Traces, 10)
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		const retryCount = 300
		restorationCount := f.loseAllRows(10*time.Millisecond, 3*time.Second)
		if successCount, _ := f.sendRetries(body, retryCount); successCount != retryCount || restorationCount.Load() != retryCount {
			t.Errorf("%d retries got 200 and %d were restored, expected %d", successCount, restorationCount.Load(), retryCount)
		}
	})
}

func TestRestorationsStayWithinTheirShareOfTheBudgetAndTheirScanLimit(t *testing.T) {
	const budgetBytes, retryCount = 8 << 20, 300
	body := generateBody(record.Traces, 10)
	for _, scanDuration := range []time.Duration{10 * time.Millisecond, 3 * time.Second} {
		runSimulated(t, Config{MaxBodyBytes: budgetBytes, BudgetBytes: budgetBytes}, func(t *testing.T, f *fixture) {
			restorationCount := f.loseAllRows(scanDuration, 3*time.Second)
			successCount, peakBytes := f.sendRetries(body, retryCount)
			if successCount < maxRestorationScanCount || successCount == retryCount || restorationCount.Load() != successCount {
				t.Errorf("%d of %d retries got 200 and %d were restored, expected equal parts", successCount, retryCount, restorationCount.Load())
			}
			if peakBytes > budgetBytes/restorationBudgetDivisor || f.service.restorations.usedBytes != 0 {
				t.Errorf("restorations used %d of %d bytes and keep %d, expected at most a quarter and 0", peakBytes, budgetBytes, f.service.restorations.usedBytes)
			}
		})
	}
}
