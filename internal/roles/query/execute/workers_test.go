package execute

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLookupsPassScansAndLongScansFinishInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{workers: newWorkerPool(1)}
		// runScan returns the simulated time of a scan whose items take 1 ms each.
		runScan := func(task *plan.Task, itemCount int) (time.Duration, error) {
			s, started := &scan{server: server, program: &plan.Program{Task: task}, writer: new(frameWriter)}, time.Now()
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
		requireWithin := func(task *plan.Task, itemCount int, limit time.Duration) error {
			duration, err := runScan(task, itemCount)
			if duration > limit {
				t.Errorf("a scan of %d items took %v, expected at most %v", itemCount, duration, limit)
			}
			return err
		}
		// Sharing the worker equally, each of these would take 40 s.
		var group errgroup.Group
		for index := range time.Duration(20) {
			group.Go(func() error { return requireWithin(&plan.Task{}, 2000, (8+2*index)*time.Second) })
			synctest.Wait()
		}
		require.NoError(t, requireWithin(&plan.Task{TraceIDs: [][16]byte{{1}}}, 5, 5*time.Millisecond+scanTurnDuration))
		time.Sleep(10 * time.Second)
		require.NoError(t, requireWithin(&plan.Task{}, 100, 400*time.Millisecond))
		require.NoError(t, group.Wait())
	})
}

func TestScanEndsWhenItsCallerIsGone(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(1, 2)
		server := c.nodes[firstStorageID].server
		for range cap(server.workers.scanTurns) {
			<-server.workers.scanTurns
		}
		ctx, cancel := context.WithTimeout(context.Background(), fanout.HedgeDelay/2)
		defer cancel()
		if _, err := c.engine.Count(ctx, c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Count() error = %v, expected the deadline", err)
		}
		time.Sleep(fanout.HedgeDelay)
		if count := len(server.scans); count != 0 {
			t.Fatalf("%d scans are running, expected 0", count)
		}
	})
}

func TestInterruptedMatchFailsItsScan(t *testing.T) {
	regex, err := expression.CompileFilter(record.Traces, newFilter("name", expression.Regex, strings.Repeat("[a-z]{1000}", 5)+"[=+]{2}"))
	require.NoError(t, err)
	// The text is one large record, or a page of small ones.
	for _, textBytes := range []int{16 << 20, 1500} {
		server, text := &Server{workers: newWorkerPool(1)}, bytes.Repeat([]byte("x"), textBytes)
		ctx, cancel := context.WithCancel(t.Context())
		writer, conditions := new(frameWriter), []*expression.Condition{regex}
		monitor, evaluator := server.workers.newMonitor(ctx, writer), expression.NewEvaluator(conditions, nil, nil)
		expression.MonitorRegexes(conditions, monitor)
		slow := &scan{server: server, program: &plan.Program{Task: &plan.Task{}, Monitor: monitor}, writer: writer}
		started, result := make(chan struct{}), make(chan error)
		go func() {
			result <- slow.runWorkers(ctx, 1, func() worker {
				return worker{process: func(int, *store.PageBuffer) error {
					close(started)
					for monitor.CheckResults() == nil {
						evaluator.MatchRow(&record.Row{Name: text})
					}
					return nil
				}}
			})
		}()
		<-started
		for _, other := range []*plan.Task{{TraceIDs: [][16]byte{{1}}}, {}} {
			s := &scan{server: server, program: &plan.Program{Task: other}, writer: new(frameWriter)}
			require.NoError(t, s.runWorkers(t.Context(), 1, func() worker { return worker{process: func(int, *store.PageBuffer) error { return nil }} }))
		}
		if cancel(); !errors.Is(<-result, context.Canceled) {
			t.Errorf("the scan of %d bytes did not return context.Canceled", textBytes)
		}
		if pool := server.workers; len(pool.buffers) != 1 || len(pool.scanTurns) != 1 || len(pool.yieldSlots) != cap(pool.yieldSlots) {
			t.Errorf("the pool has %d buffers, %d turns and %d yield slots, expected all of them", len(pool.buffers), len(pool.scanTurns), len(pool.yieldSlots))
		}
	}
}

func TestCheapScanPassesABurstOfExpensiveOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{workers: newWorkerPool(1)}
		engine := &Engine{scanSlots: platform.NewSemaphore(scansPerCPU), longScanSlots: platform.NewSemaphore(longScansPerCPU)}
		// runQuery takes itemCount simulated milliseconds of the only worker.
		runQuery := func(itemCount int) error {
			s := &scan{server: server, program: &plan.Program{Task: &plan.Task{}}, writer: new(frameWriter)}
			release, err := engine.admit(t.Context(), s.program.Task, false)
			if err != nil {
				return err
			}
			defer release()
			defer s.releaseAdmission()
			return s.runWorkers(t.Context(), itemCount, func() worker {
				return worker{process: func(int, *store.PageBuffer) error {
					time.Sleep(time.Millisecond)
					return nil
				}}
			})
		}
		var group errgroup.Group
		for range 20 {
			group.Go(func() error { return runQuery(1000) })
		}
		synctest.Wait()
		started := time.Now()
		if require.NoError(t, runQuery(5)); time.Since(started) > 500*time.Millisecond {
			t.Errorf("the cheap query took %v of simulated time, expected at most 500ms", time.Since(started))
		}
		require.NoError(t, group.Wait())
	})
}
