package fanout

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func ignoreOutage(string, error) {}

func TestStreamDeliversEachRowOnceAcrossRoundsAndFailovers(t *testing.T) {
	for seed := range uint64(200) {
		runCluster(t, 4, func(t *testing.T, c *modelCluster) {
			t.Logf("seed %d", seed)
			random := rand.New(rand.NewPCG(seed, 0))
			c.commitRound(2, 1+random.IntN(6))
			c.setFault(fault(random.IntN(int(faultCount))), firstStorageID+cluster.NodeID(random.IntN(4)))
			var bulk *BulkOptions
			if seed%2 == 0 {
				bulk = &BulkOptions{Windows: c.layouts.Layout().Windows, ReportOutage: ignoreOutage}
			}
			frontier := logpos.Offset(2)
			c.requireEachRowOnce(c.streamAll(bulk, func(int) {
				if random.IntN(10) == 0 && frontier < lastOffset {
					frontier = min(frontier+1+logpos.Offset(random.Uint64N(5)), lastOffset)
					c.commitRound(frontier, 1+random.IntN(6))
				}
			}))
		})
	}
}

func TestBulkStreamReportsAndOutlastsAnOutage(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *modelCluster) {
		var mutex sync.Mutex
		causes := map[string]error{}
		getCause := func() error {
			mutex.Lock()
			defer mutex.Unlock()
			return causes["partition 0"]
		}
		c.setFault(refusesCalls, c.listHolders(0)...)
		time.AfterFunc(outageTimeout/2, func() {
			if getCause() == nil {
				t.Error("no outage of partition 0 is reported")
			}
			c.setFault(noFault, firstStorageID)
		})
		c.requireEachRowOnce(c.streamAll(&BulkOptions{ReportOutage: func(source string, cause error) {
			mutex.Lock()
			defer mutex.Unlock()
			causes[source] = cause
		}}, nil))
		require.NoError(t, getCause())

		c.setFault(refusesCalls, firstStorageID)
		if _, err := c.streamAll(&BulkOptions{ReportOutage: ignoreOutage}, nil); !status.Is(err, status.Unavailable) {
			t.Errorf("the stream ends with %v in a lasting outage, expected %s", err, status.Unavailable)
		}
	})
}

func TestOnlyABulkStreamFailsForAWindowThatExpires(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		runCluster(t, 3, func(t *testing.T, c *modelCluster) {
			c.commitRound(6, 3)
			expired := *c.layouts.Layout()
			expired.Version, expired.ExpiredThrough = expired.Version+1, 1
			var bulk *BulkOptions
			if isBulk {
				bulk = &BulkOptions{Windows: expired.Windows, ReportOutage: ignoreOutage}
			}
			c.setFault(isPaused, firstStorageID)
			time.AfterFunc(HedgeDelay, func() { c.layouts.Publish(&expired) })
			if _, err := c.streamAll(bulk, nil); isBulk != status.Is(err, status.Gone) || !isBulk && err != nil {
				t.Errorf("the stream with isBulk %t ends with %v", isBulk, err)
			}
		})
	}
}

func TestLargeTargetWaitsForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &runningStream{Stream: Stream{Bulk: &BulkOptions{ReportOutage: ignoreOutage}}, largeTargetSlots: platform.NewSemaphore(1)}
		newTarget := func() *targetStream {
			return &targetStream{runningStream: stream, visit: func([]record.Row, layout.Round) error { return nil }, lock: platform.NewSemaphore(1)}
		}
		first, second := newTarget(), newTarget()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		rows := make([]record.Row, 1)
		require.NoError(t, first.visitRows(ctx, rows, largeTargetRowCount+1))
		require.NoError(t, first.visitRows(ctx, rows, largeTargetRowCount+2))
		require.NoError(t, second.visitRows(ctx, rows, largeTargetRowCount))
		if err := second.visitRows(ctx, rows, largeTargetRowCount+1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("visitRows() = %v while another target has the only slot, expected a timeout", err)
		}
	})
}
