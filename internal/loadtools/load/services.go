package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// ServicesConfig configures RunServices. A rate of 0 turns its activity off.
type ServicesConfig struct {
	Target   Target
	Workload workload.Config
	// Sending ends after Duration, after RecordLimit records and points, or when
	// Stop is closed, whichever is first. A zero value sets no limit.
	Duration    time.Duration
	RecordLimit int64
	Stop        <-chan struct{}
	// Rate is the spans and log records a second of an open loop. 0 selects a closed loop.
	Rate float64
	// Concurrency bounds the batches in flight.
	Concurrency int
	// GeneratorCount goroutines generate batches, from the streams that start at FirstStream.
	GeneratorCount int
	FirstStream    uint64
	// Source, if set, replaces the generators. It fills batch with records of
	// Workload, or returns false, which ends the sending.
	Source func(batch *workload.Batch) bool
	// RetryFraction of the requests repeat an acknowledged batch.
	RetryFraction float64
	// TombstoneCount erasures of people who send nothing are completed before the run.
	TombstoneCount int
	// ErasedFraction of the spans and log records name, in new traces, a rider who was erased before the run.
	ErasedFraction float64
	// ErasureRate, ProbeRate, LookupRate and SearchRate are per second.
	ErasureRate float64
	ProbeRate   float64
	LookupRate  float64
	SearchRate  float64
	// SearchWindow is how far back the searches reach; at least an hour.
	SearchWindow time.Duration
	// Verify checks every answer and the stored counts.
	Verify bool
	// PIDs are the local server processes. If it is empty, the nodes report their CPU time.
	PIDs []int
	// SettleTime is the least time from the last acknowledgement to the reading of CPU time.
	SettleTime time.Duration
	// SkipUsage leaves out settling and the servers' CPU time and stored bytes.
	SkipUsage bool
	// SkipCounts leaves out the check of the stored counts, which scans the whole cluster.
	SkipCounts bool
	// Retention, unless 0, is that of the cluster. Counts are then checked for each Period that cannot have expired.
	Retention time.Duration
	// Progress receives a line for each step, unless it is nil.
	Progress io.Writer
	// Phases may be nil.
	Phases *phasetrace.Recorder
}

func (c *ServicesConfig) validate() error {
	switch {
	case c.Duration <= 0 && c.RecordLimit <= 0 && c.Stop == nil && c.Source == nil:
		return errors.New("the run has no end: expected a positive duration or record limit")
	case c.Concurrency < 1 || c.GeneratorCount < 1:
		return fmt.Errorf("concurrency %d and generator count %d must be positive", c.Concurrency, c.GeneratorCount)
	case c.RetryFraction < 0 || c.RetryFraction >= 1:
		return fmt.Errorf("retry fraction %v must be at least 0 and below 1", c.RetryFraction)
	case min(c.Rate, c.ErasureRate, c.ProbeRate, c.LookupRate, c.SearchRate) < 0:
		return errors.New("a rate is negative")
	}
	return nil
}

// servicesRun is the state of one call of RunServices.
type servicesRun struct {
	config        ServicesConfig
	workload      *workload.Workload
	connection    *connection
	hasClusterAPI bool
	history       history
	// riders is nil without erasures.
	riders *riderTable

	// mutex guards report while the load runs.
	mutex  sync.Mutex
	report *ServicesReport
}

// RunServices sends the traffic of the backend services and reports how the cluster took it.
// If it fails or ctx ends after the sending has begun, it returns the report so far with the error.
func RunServices(ctx context.Context, config ServicesConfig) (*ServicesReport, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	connection, err := connect(config.Target)
	if err != nil {
		return nil, err
	}
	defer connection.close()
	r := &servicesRun{config: config, workload: workload.New(config.Workload), connection: connection, report: newServicesReport()}
	r.report.RunIDs = []string{r.workload.RunID()}
	erasedSenders, err := r.workload.SelectErasedSenders(config.ErasedFraction)
	if err != nil {
		return nil, err
	}
	if config.ErasureRate > 0 || len(erasedSenders) > 0 {
		r.riders = newRiderTable(r.workload.Config().RiderCount, erasedSenders, config.Retention > 0)
	}
	if err := r.prepare(ctx, erasedSenders); err != nil {
		return nil, err
	}
	apply := r.applyLoad
	if !config.SkipUsage {
		apply = r.applyLoadWithUsage
	}
	err = apply(ctx)
	if r.report.Start.IsZero() {
		return nil, err
	}
	r.report.GeneratorCPUSeconds, _ = ReadProcessCPUSeconds(os.Getpid()) // It is 0 without /proc.
	r.report.HandshakeCount, r.report.ResumedHandshakeCount = connection.handshakes.total.Load(), connection.handshakes.resumed.Load()
	if r.riders != nil {
		for _, signal := range record.Signals {
			r.report.ExpectedCounts[signal.String()] -= r.riders.countErasedRecords(signal)
		}
		r.riders.subtractErasedRecords(r.report.Periods)
	}
	if err == nil && config.Verify && !config.SkipCounts {
		err = r.verifyStoredCounts(ctx)
		r.report.Verified = err == nil && r.report.ViolationCount == 0
	}
	if err != nil {
		r.addWarning("the run ended early, and its expected counts lack the batches in flight: %v", err)
	}
	r.report.computeTotals()
	if len(config.PIDs) == 0 && r.report.ServerCPUSeconds > 0 && r.report.FailedAttemptCount > 0 {
		r.addWarning("attempts failed: if a node restarted, server CPU time is too low")
	}
	return r.report, err
}

// prepare detects whether the target is a Tombline cluster and loads the tombstones.
func (r *servicesRun) prepare(ctx context.Context, erasedSenders []workload.Rider) error {
	// The status of a large cluster is too big for hundreds of generators to read at once.
	if !r.config.SkipUsage {
		_, err := r.connection.getCluster(ctx)
		r.hasClusterAPI = err == nil
		if err != nil && (r.config.Verify || client.IsTransient(err) || ctx.Err() != nil) {
			return fmt.Errorf("read the cluster status: %w", err)
		}
	}
	if err := preloadTombstones(ctx, r.connection, r.workload, erasedSenders, r.config.TombstoneCount, r.config.Progress); err != nil {
		return err
	}
	if err := r.addMergedKeyRule(ctx, client.KeyRule{Key: workload.MergedRiderKey}); err != nil {
		return err
	}
	if r.config.Target.DirectRouting {
		if err := r.connection.sender.RefreshRouting(ctx); err != nil {
			return fmt.Errorf("read the routing table: %w", err)
		}
	}
	return nil
}

// applyLoadWithUsage is applyLoad, and reports the resources that the servers used until they settled.
func (r *servicesRun) applyLoadWithUsage(ctx context.Context) error {
	before, err := r.readUsage(ctx)
	if err != nil {
		return err
	}
	if err := r.applyLoad(ctx); err != nil {
		return err
	}
	printProgress(r.config.Progress, "waiting for spill and compaction to settle")
	if err := r.waitUntilSettled(ctx); err != nil {
		return err
	}
	after, err := r.readUsage(ctx)
	if err != nil {
		return err
	}
	r.report.SettleSeconds = time.Since(r.report.End).Seconds()
	r.recordUsage(before, after)
	return nil
}

// applyLoad returns when every batch, erasure, probe and query has finished.
func (r *servicesRun) applyLoad(ctx context.Context) error {
	printProgress(r.config.Progress, "sending with %s=%s", workload.RunKey, r.workload.RunID())
	group, ctx := errgroup.WithContext(ctx)
	// sending ends when no new operation may start. Started ones continue under ctx.
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	group.Go(func() error {
		var deadline <-chan time.Time
		if r.config.Duration > 0 {
			deadline = time.After(r.config.Duration)
		}
		select {
		case <-deadline:
		case <-r.config.Stop:
		case <-sending.Done():
		}
		stopSending()
		return nil
	})
	r.report.Start = time.Now()
	r.report.End = r.report.Start
	r.report.getSecond(r.report.Start.Unix())
	batches := make(chan *sentBatch, generatedBatchBacklog)
	r.startGenerators(sending, group, batches)
	group.Go(func() error {
		defer stopSending()
		r.dispatchBatches(ctx, sending, group, batches)
		return nil
	})
	r.startErasures(ctx, sending, group)
	r.startQueries(ctx, sending, group)
	return group.Wait()
}

func (r *servicesRun) verifyStoredCounts(ctx context.Context) error {
	printProgress(r.config.Progress, "verifying the stored counts")
	if r.config.Retention > 0 {
		return r.connection.verifyPeriods(ctx, r.report, r.config.Retention)
	}
	for _, signal := range record.Signals {
		expectedCount := r.report.ExpectedCounts[signal.String()]
		var storedCount int64
		if _, err := r.connection.waitUntil(ctx, func() (_ bool, err error) {
			storedCount, err = r.connection.countMatches(ctx, signal, workload.RunKey, r.workload.RunID())
			return storedCount >= expectedCount, err
		}); err != nil {
			return err
		}
		if storedCount != expectedCount {
			r.addViolation("the cluster holds %d records of %v, expected %d", storedCount, signal, expectedCount)
		}
	}
	return nil
}

// addViolation records a broken promise, unless verification is off.
func (r *servicesRun) addViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.Verify {
		r.report.addViolation(format, arguments...)
	}
}

func (r *servicesRun) addWarning(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Warnings = append(r.report.Warnings, fmt.Sprintf(format, arguments...))
}

func (r *servicesRun) recordLatency(name string, start time.Time) {
	latency := time.Since(start)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.getLatency(name).add(latency)
}

func printProgress(output io.Writer, format string, arguments ...any) {
	if output != nil {
		fmt.Fprintln(output, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
	}
}
