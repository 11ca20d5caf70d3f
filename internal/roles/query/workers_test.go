package query

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLookupsPassScansAndLongScansFinishInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{workers: newWorkerPool(1)}
		// runScan returns the simulated time of a scan whose items take 1 ms each.
		runScan := func(task *task, itemCount int) (time.Duration, error) {
			s, started := &scan{server: server, program: &program{task: task}, writer: new(frameWriter)}, time.Now()
			defer s.releaseAdmission()
			processedCount := 0
			err := s.runWorkers(t.Context(), itemCount, func() worker {
				return worker{process: func(index int, _ *store.PageBuffer) error {
					if time.Sleep(time.Millisecond); index != processedCount {
						t.Errorf("item index = %d, expected %d", index, processedCount)
					}
					processedCount++
					return nil
				}}
			})
			if processedCount != itemCount {
				t.Errorf("%d items were processed, expected %d", processedCount, itemCount)
			}
			return time.Since(started), err
		}
		requireWithin := func(task *task, itemCount int, limit time.Duration) error {
			duration, err := runScan(task, itemCount)
			if duration > limit {
				t.Errorf("a scan of %d items took %v, expected at most %v", itemCount, duration, limit)
			}
			return err
		}
		// Sharing the worker equally, each of these would take 40 s.
		var group errgroup.Group
		for index := range time.Duration(20) {
			group.Go(func() error { return requireWithin(&task{}, 2000, (8+2*index)*time.Second) })
			synctest.Wait()
		}
		require.NoError(t, requireWithin(&task{TraceIDs: [][16]byte{{1}}}, 5, 5*time.Millisecond+scanTurnDuration))
		time.Sleep(10 * time.Second)
		require.NoError(t, requireWithin(&task{}, 100, 400*time.Millisecond))
		require.NoError(t, group.Wait())
	})
}

func TestScanEndsWhenItsCallerIsGone(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(1, 2)
		server := c.nodes[firstStorageID].server
		for range maxShortScanCount {
			<-server.workers.shortScans
		}
		ctx, cancel := context.WithTimeout(context.Background(), fanout.HedgeDelay/2)
		defer cancel()
		if _, err := c.engine.Count(ctx, c.getView(), CountRequest{Query: Query{Signal: record.Traces}}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Count() error = %v, expected the deadline", err)
		}
		time.Sleep(fanout.HedgeDelay)
		if count := len(server.scans); count != 0 {
			t.Fatalf("%d scans are running, expected 0", count)
		}
	})
}
