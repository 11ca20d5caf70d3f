package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/devcluster"
	"github.com/torvik/tombline/internal/loadtools/projection"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	historyConcurrency = 256
	// A round of more than maxBacklogRowCount rows could outgrow a window of one shard.
	maxBacklogRowCount = 1_200_000
	shortPollInterval  = 20 * time.Millisecond
	// baselineMergeDelay is the idle time after which a release without regrouping merges its segments.
	baselineMergeDelay = 11 * time.Second
)

// storeRun is the state of a scenario that loads a history and measures the store.
type storeRun struct {
	*runner
	*cluster
	column  *day30Column
	history *history
	oracle  *historyOracle
	// model describes the present state of the store.
	model projection.Store
	// openRowCount rows were sent after the window with the ID closedWindow.
	openRowCount int
	closedWindow uint64
	erased       map[workload.Rider]bool
	results      storeResults
}

func newStoreRun(r *runner, d *day30Column, h *history) *storeRun {
	return &storeRun{runner: r, column: d, history: h, results: storeResults{reads: map[string]readResult{}, sampleFactor: h.getSampleFactor()}}
}

// run calls steps on a new cluster, and sets *results if all succeed.
func (s *storeRun) run(ctx context.Context, options clusterOptions, results **storeResults, steps ...func(context.Context) error) error {
	return s.useCluster(ctx, options, func(c *cluster) error {
		s.cluster = c
		for _, step := range steps {
			if err := step(ctx); err != nil {
				return err
			}
		}
		*results = &s.results
		return nil
	})
}

func (s *storeRun) restart(ctx context.Context, settings ...string) error {
	return s.startCluster(ctx, s.cluster, s.column.newClusterOptions(settings...))
}

// changeSettings commits request. A release without that command reads the settings from its files at the next restart.
func (s *storeRun) changeSettings(ctx context.Context, request client.SettingsRequest) error {
	request.Confirm = true
	if _, err := s.client.ChangeSettings(ctx, request); !client.HasStatus(err, http.StatusNotFound) {
		return err
	}
	return nil
}

// waitForStatus polls the cluster until isReached accepts its status, which it returns.
func (s *storeRun) waitForStatus(ctx context.Context, description string, isReached func(*client.Cluster) bool) (*client.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		status, err := s.client.GetCluster(ctx)
		if err == nil && isReached(status) {
			return status, nil
		} else if err == nil || client.IsTransient(err) {
			err = platform.Sleep(ctx, shortPollInterval)
		}
		if err != nil {
			return nil, fmt.Errorf("wait until %s: %w", description, err)
		}
	}
}

// sendHistory sends every batch. It calls pace after it has started each, and finishHour whenever an hour is acknowledged.
func (s *storeRun) sendHistory(ctx context.Context, pace func() error, finishHour func(hour int) error) error {
	sender, err := client.NewSender(client.SenderConfig{DirectRouting: true, AttemptTimeout: time.Minute, URLs: []string{s.nodes[0].HTTPURL}})
	if err != nil {
		return err
	}
	defer sender.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group errgroup.Group
	group.SetLimit(historyConcurrency)
	err = s.history.generate(ctx, func(_ int, generated *workload.Batch) error {
		batch := client.Batch{Signal: client.Signal(generated.Signal.String()), Body: slices.Clone(generated.Body)}
		group.Go(func() error {
			err := sender.Deliver(ctx, batch)
			if err != nil {
				cancel(err)
			}
			return err
		})
		s.openRowCount += len(generated.Riders)
		return pace()
	}, func(hour int) error {
		if err := group.Wait(); err != nil {
			return err
		}
		return finishHour(hour)
	})
	return cmp.Or(group.Wait(), err)
}

// closeWindow regroups the rows that were sent since its last call, and returns once they are a closed window.
func (s *storeRun) closeWindow(ctx context.Context) error {
	if s.column.isBaseline {
		return platform.Sleep(ctx, baselineMergeDelay)
	}
	if err := (client.Backoff{Max: time.Second}).Retry(ctx, func() error { return s.client.RequestCompaction(ctx) }); err != nil {
		return err
	}
	status, err := s.waitForStatus(ctx, "the window is closed", func(status *client.Cluster) bool {
		windows := status.Layout.Windows
		return len(windows) > 0 && windows[0].ID > s.closedWindow && !windows[0].Open
	})
	if err != nil {
		return err
	}
	window := status.Layout.Windows[0]
	if window.RecordCount != int64(s.openRowCount) {
		return fmt.Errorf("window %d has %d rows, expected all %d of its hour; the machine is too slow for this window period", window.ID, window.RecordCount, s.openRowCount)
	}
	if s.openRowCount > 1 && window.ShardCount != 2 {
		return fmt.Errorf("window %d has %d shards, expected one of each kind", window.ID, window.ShardCount)
	}
	s.closedWindow, s.openRowCount = window.ID, 0
	return nil
}

// loadDenseStore leaves its hour in the runs of one open shard.
func (s *storeRun) loadDenseStore(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() (err error) {
		s.oracle, err = s.history.computeOracle(ctx, 0)
		return err
	})
	s.describeStore(1, 1)
	allowedCount := 0
	err := s.sendHistory(ctx, func() error {
		if s.openRowCount <= allowedCount || s.column.isBaseline {
			return nil
		}
		_, err := s.waitForStatus(ctx, "the rounds catch up", func(status *client.Cluster) bool {
			if allowedCount = 0; status.Layout.CommittedRound > 0 {
				allowedCount = int(status.Layout.Windows[0].RecordCount) + maxBacklogRowCount
			}
			return s.openRowCount <= allowedCount || status.Layout.WindowCount > 1
		})
		return err
	}, func(int) error { return nil })
	if err = errors.Join(err, group.Wait()); err != nil {
		return err
	}
	return s.verifyCounts(ctx)
}

// addLocatorWindows adds windows of one metric point until the storage nodes have enough files to keep a locator, which erasures must edit.
func (s *storeRun) addLocatorWindows(ctx context.Context) error {
	const windowCount = 32
	var batch workload.Batch
	generator := workload.New(workload.Config{BatchSize: 1, Mix: workload.Mix{Points: 1}}).NewGenerator(0)
	for index := 0; index < windowCount && !s.column.isBaseline; index++ {
		generator.Next(&batch, time.Now())
		s.openRowCount = 1
		if _, err := postBody(ctx, s.nodes[0].HTTPURL+"/v1/metrics", "application/x-protobuf", batch.Body); err != nil {
			return err
		}
		if err := s.closeWindow(ctx); err != nil {
			return err
		}
	}
	return nil
}

// loadMonth sends a window each period while retention expires, and then restarts the cluster so that nothing more expires.
func (s *storeRun) loadMonth(ctx context.Context) error {
	start, period := time.Now(), s.column.config.WindowPeriod
	if err := s.sendHistory(ctx, func() error { return nil }, func(hour int) error {
		return errors.Join(s.closeWindow(ctx), platform.Sleep(ctx, time.Until(start.Add(time.Duration(hour+1)*period))))
	}); err != nil {
		return err
	}
	if err := s.changeSettings(ctx, client.SettingsRequest{Retention: "720h"}); err != nil {
		return err
	}
	if err := s.restart(ctx, "regroup_interval: 0s", fmt.Sprint("link_horizon: ", s.column.getMonthHorizon())); err != nil {
		return err
	}
	status, err := s.waitForStatus(ctx, "the cluster answers", func(*client.Cluster) bool { return true })
	if err != nil {
		return err
	}
	windowCount := status.Layout.WindowCount
	s.printProgress("sent %d windows in %.0f s, of which %d are retained", s.history.hourCount, time.Since(start).Seconds(), windowCount)
	if windowCount == 0 || windowCount == s.history.hourCount && windowCount > s.column.config.MonthWindowCount {
		return fmt.Errorf("the store retains %d windows, expected about %d", windowCount, min(s.history.hourCount, s.column.config.MonthWindowCount))
	}
	leader := slices.IndexFunc(s.nodes, func(node devcluster.Node) bool { return node.Name == status.ControllerLeader })
	liveWindowCount, err := sumMetric(ctx, s.nodes[max(leader, 0)].HTTPURL, "tombline_controller_link_windows")
	if err != nil {
		return err
	}
	s.describeStore(windowCount, int(liveWindowCount))
	if s.oracle, err = s.history.computeOracle(ctx, s.history.hourCount-windowCount); err != nil {
		return err
	}
	return s.verifyCounts(ctx)
}

func (s *storeRun) describeStore(windowCount, liveWindowCount int) {
	s.erased, s.model = map[workload.Rider]bool{}, projection.Store{
		Workload: s.history.workload, RecordCount: float64(s.history.rowCount) / projection.RowsPerRecord,
		RowShardCount: 1, LinkShardCount: 1,
		WindowCount: float64(windowCount), LiveWindowCount: float64(liveWindowCount), LateFraction: s.history.workload.Config().LateRootFraction * lateWindowFraction,
	}
}

// waitUntilCompacted returns once the cluster is idle and has no merge left.
func (s *storeRun) waitUntilCompacted(ctx context.Context) error {
	// This also lets each node report its pending merges.
	if err := waitUntilIdle(ctx, s.listPIDs()); err != nil {
		return err
	}
	_, err := s.waitForStatus(ctx, "no compaction is pending", func(status *client.Cluster) bool {
		return !slices.ContainsFunc(status.Nodes, func(node client.Node) bool { return node.PendingCompactionBytes+node.SpillBytes > 0 })
	})
	return errors.Join(err, waitUntilIdle(ctx, s.listPIDs()))
}

// settle waits for all merges and counts the files.
func (s *storeRun) settle(ctx context.Context) error {
	err := s.waitUntilCompacted(ctx)
	if err != nil {
		return err
	}
	var sizeBytes float64
	if s.results.fileCount, sizeBytes, err = s.measureFiles(); err != nil {
		return err
	}
	s.printProgress("%s segments, %s bytes", formatNumber(s.results.fileCount), formatNumber(sizeBytes))
	if s.column.isBaseline {
		s.model.SegmentCount, s.model.PartitionCount = s.results.fileCount/projection.CopyCount, collectorCount
	}
	s.results.heapBytes, err = s.readHeapBytes(ctx)
	return err
}

// verifyCounts checks that the store holds exactly the spans and log records that no erasure covers.
func (s *storeRun) verifyCounts(ctx context.Context) error {
	// An acknowledged record is queryable within this time.
	deadline := time.Now().Add(30 * time.Second)
	for _, signal := range []record.Signal{record.Traces, record.Logs} {
		expected := s.oracle.counts[signal]
		if s.column.isBaseline {
			for rider := range s.erased {
				expected -= s.oracle.tally.CountNamed(signal, rider)
			}
		} else if len(s.erased) > 0 {
			expected -= s.oracle.tally.CountErased(signal, func(rider workload.Rider) bool { return s.erased[rider] })
		}
		for {
			var request client.CountRequest
			request.Signal = signal.String()
			response, err := s.client.Count(ctx, request)
			if err == nil && int64(response.Count) == expected {
				break
			} else if err == nil {
				err = fmt.Errorf("the store holds %d records of %v after %d erasures, expected %d", response.Count, signal, len(s.erased), expected)
			}
			if time.Now().After(deadline) || platform.Sleep(ctx, pollInterval) != nil {
				return err
			}
		}
	}
	return nil
}

// restartResult is the time from the start of a killed storage node until an erasure completes, and the CPU time of that node.
type restartResult struct{ seconds, cpuSeconds float64 }

func (s *storeRun) measureRestart(ctx context.Context) error {
	node := &s.nodes[collectorCount]
	if err := errors.Join(signalProcess(node.PID, syscall.SIGKILL), waitUntilExited(ctx, node.PID), s.evictStoredFiles()); err != nil {
		return err
	}
	start := time.Now()
	restarted, err := s.startProcess(node.Command)
	if err != nil {
		return err
	}
	s.processes, node.PID = append(s.processes, restarted), restarted.Pid
	if err := s.eraseRiders(ctx, s.pickAbsentRider()); err != nil {
		return fmt.Errorf("%w; the restarted node has the output %q", err, restarted.readLogTail())
	}
	s.results.restart.seconds = time.Since(start).Seconds()
	s.results.restart.cpuSeconds, err = readPreciseCPUSeconds(node.PID)
	s.printProgress("restart: %+v", s.results.restart)
	return err
}

// measureRebuild adds a storage node and kills another, and measures the rate at which the new one takes its copies.
func (s *storeRun) measureRebuild(ctx context.Context) error {
	options := s.column.newClusterOptions("repair_delay: 1s")
	options.storageNodeCount++
	if err := s.startCluster(ctx, s.cluster, options); err != nil {
		return err
	}
	_, initialBytes, err := s.measureFiles()
	if err = errors.Join(err, signalProcess(s.nodes[collectorCount].PID, syscall.SIGKILL)); err != nil {
		return err
	}
	// The copies are written from start until end.
	var start, end time.Time
	wasDegraded, sizeBytes := false, initialBytes
	_, err = s.waitForStatus(ctx, "every record has two copies again", func(status *client.Cluster) bool {
		if _, current, err := s.measureFiles(); err == nil && current > sizeBytes+initialBytes/1000 {
			if sizeBytes, end = current, time.Now(); start.IsZero() {
				start = end.Add(-shortPollInterval)
			}
		}
		isDegraded := status.Layout.UnderReplicatedCount > 0 || slices.ContainsFunc(status.Partitions, func(p client.Partition) bool { return p.UnderReplicated })
		wasDegraded = wasDegraded || isDegraded
		return wasDegraded && !isDegraded
	})
	s.results.rebuildBytesPerSecond = (sizeBytes - initialBytes) / end.Sub(start).Seconds()
	s.printProgress("rebuild: %s bytes in %.1f s", formatNumber(sizeBytes-initialBytes), end.Sub(start).Seconds())
	return err
}
