package load

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	preloadConcurrency = 4
	// maxOpenErasureCount bounds the erasures that await completion. At the limit, filing waits.
	maxOpenErasureCount = 1 << 16
	// burstSampleCount riders of each batch of a burst are looked up once it is accepted.
	burstSampleCount = 10
)

func newErasureRequest(w *workload.Workload, key, value string) client.ErasureRequest {
	return client.ErasureRequest{Subjects: []client.Subject{{Key: key, Value: value}}, Reference: "load-" + w.RunID()}
}

// fileErasures files requests as one batch and returns their statuses in order.
func (c *connection) fileErasures(ctx context.Context, idempotencyKey string, requests []client.ErasureRequest) ([]client.Erasure, error) {
	results, err := call(ctx, c, func(ctx context.Context, node *client.Client) ([]client.ErasureResult, error) {
		return node.FileErasures(ctx, requests, client.WithIdempotencyKey(idempotencyKey))
	})
	if err != nil {
		return nil, fmt.Errorf("file %d erasures: %w", len(requests), err)
	}
	erasures := make([]client.Erasure, len(results))
	for index, result := range results {
		if result.Error != nil {
			return nil, fmt.Errorf("file erasure %d of a batch: %s", index, result.Error.Message)
		}
		erasures[index] = *result.Erasure
	}
	return erasures, nil
}

// waitUntilErased returns once the erasure erasureID is completed.
func (c *connection) waitUntilErased(ctx context.Context, erasureID string) error {
	var erasure *client.Erasure
	isCompleted, err := c.waitUntil(ctx, func() (_ bool, err error) {
		erasure, err = call(ctx, c, func(ctx context.Context, node *client.Client) (*client.Erasure, error) {
			return node.GetErasure(ctx, erasureID)
		})
		return err == nil && erasure.State == client.ErasureCompleted, err
	})
	if err != nil {
		return fmt.Errorf("read erasure %s: %w", erasureID, err)
	}
	if !isCompleted {
		return fmt.Errorf("erasure %s is still blocked after %v (%s): %w", erasureID, c.timeout, erasure.Reason, context.DeadlineExceeded)
	}
	return nil
}

// preloadTombstones erases tombstoneCount people beyond the riders of w and
// waits for completion, so that the work is not charged to the run.
func preloadTombstones(ctx context.Context, c *connection, w *workload.Workload, tombstoneCount int, progress io.Writer) error {
	if tombstoneCount <= 0 {
		return nil
	}
	printProgress(progress, "loading %d tombstones", tombstoneCount)
	var mutex sync.Mutex
	var newest client.Erasure
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(preloadConcurrency)
	for first := 0; first < tombstoneCount && groupContext.Err() == nil; first += client.MaxErasureBatchSize {
		group.Go(func() error {
			requests := make([]client.ErasureRequest, min(client.MaxErasureBatchSize, tombstoneCount-first))
			for index := range requests {
				requests[index] = newErasureRequest(w, workload.RiderKey, w.RiderID(workload.Rider(w.Config().RiderCount+first+index)))
			}
			erasures, err := c.fileErasures(groupContext, fmt.Sprintf("%s-preload-%d-%d", w.RunID(), first, len(requests)), requests)
			mutex.Lock()
			defer mutex.Unlock()
			for _, erasure := range erasures {
				if erasure.Sequence > newest.Sequence {
					newest = erasure
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.waitUntilErased(ctx, newest.ID)
}

// startErasures erases riders of the run at ErasureRate, and those of the burst. It
// follows them until the timeout of the target has passed after the end of sending.
func (r *servicesRun) startErasures(ctx, sending context.Context, group *sync.WaitGroup) {
	ctx, cancel := context.WithCancelCause(ctx)
	group.Go(func() {
		<-sending.Done()
		if platform.Sleep(ctx, r.connection.timeout) == nil {
			cancel(fmt.Errorf("%w %v after the end of the load", context.DeadlineExceeded, r.connection.timeout))
		}
	})
	group.Go(func() {
		defer cancel(nil)
		var burst sync.WaitGroup
		burst.Go(func() {
			if r.config.BurstCount > 0 {
				r.addError(r.eraseBurst(ctx, sending))
			}
		})
		r.eraseAtRate(ctx, sending)
		burst.Wait()
	})
}

func (r *servicesRun) eraseAtRate(ctx, sending context.Context) {
	type openErasure struct {
		id        string
		riders    []workload.Rider
		scheduled time.Time
	}
	open := make(chan openErasure, maxOpenErasureCount)
	var filing, polling sync.WaitGroup
	r.startAtRate(sending, &filing, r.config.ErasureRate, func(_ int, scheduled time.Time) error {
		riders := r.startRiderErasures(1)
		if len(riders) == 0 {
			return nil
		}
		erasures, err := r.fileRiderErasures(ctx, riders)
		if err != nil {
			return err
		}
		open <- openErasure{erasures[0].ID, riders, scheduled}
		return r.verifyInvisible(ctx, erasures[0].ID, riders[0])
	})
	// Erasures complete in the order of their sequence, so only the oldest is polled.
	polling.Go(func() {
		for erasure := range open {
			r.addError(r.measureCompletion(ctx, LatencyErasure, erasure.scheduled, erasure.id, erasure.riders))
		}
	})
	filing.Wait()
	close(open)
	polling.Wait()
}

// eraseBurst files BurstCount erasures at BurstTime, in concurrent batches, and waits for the last one.
func (r *servicesRun) eraseBurst(ctx, sending context.Context) error {
	if platform.Sleep(sending, r.config.BurstTime) != nil {
		return fmt.Errorf("the load ended before the burst time %v", r.config.BurstTime)
	}
	riders := r.startRiderErasures(r.config.BurstCount)
	if len(riders) < r.config.BurstCount {
		r.addError(fmt.Errorf("the burst has %d riders with records, expected %d: raise the rate, the rider count or the burst time", len(riders), r.config.BurstCount))
	}
	if len(riders) == 0 {
		return nil
	}
	burst := Burst{ErasureCount: len(riders), RecordCount: r.riders.countRecords(riders), Start: time.Now()}
	r.mutex.Lock()
	r.report.Bursts = append(r.report.Bursts, burst)
	printProgress(r.config.Progress, "filing a burst of %d erasures", len(riders))
	r.mutex.Unlock()

	batches := slices.Collect(slices.Chunk(riders, client.MaxErasureBatchSize))
	erasures := make([][]client.Erasure, len(batches))
	var filing errgroup.Group
	for index, batch := range batches {
		filing.Go(func() (err error) {
			erasures[index], err = r.fileRiderErasures(ctx, batch)
			return err
		})
	}
	if err := filing.Wait(); err != nil {
		return err
	}
	r.recordLatency(LatencyBurstAccepted, burst.Start)
	var lookups sync.WaitGroup
	defer lookups.Wait()
	for batchIndex, batch := range batches {
		lookups.Go(func() {
			for index := range min(len(batch), burstSampleCount) {
				r.addError(r.verifyInvisible(ctx, erasures[batchIndex][index].ID, batch[index]))
			}
		})
	}
	newest := slices.MaxFunc(slices.Concat(erasures...), func(a, b client.Erasure) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return r.measureCompletion(ctx, LatencyBurstCompleted, burst.Start, newest.ID, riders)
}

// startRiderErasures picks up to riderCount riders and counts their erasures as open.
func (r *servicesRun) startRiderErasures(riderCount int) []workload.Rider {
	riders := r.riders.startErasures(riderCount)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.OpenErasureCount += int64(len(riders))
	return riders
}

// fileRiderErasures files one batch with an erasure for each of riders.
func (r *servicesRun) fileRiderErasures(ctx context.Context, riders []workload.Rider) (erasures []client.Erasure, err error) {
	requests := make([]client.ErasureRequest, len(riders))
	for index, rider := range riders {
		requests[index] = newErasureRequest(r.workload, workload.RiderKey, r.workload.RiderID(rider))
	}
	if err := r.repeatAfterTimeout(ctx, func() (err error) {
		erasures, err = r.connection.fileErasures(ctx, fmt.Sprintf("%s-rider-%d", r.workload.RunID(), riders[0]), requests)
		return err
	}); err != nil {
		return nil, fmt.Errorf("%d erasures were not accepted: %w", len(riders), err)
	}
	r.riders.setState(riders, erasureAccepted)
	return erasures, nil
}

// measureCompletion waits for erasureID, the newest erasure of riders, and records the time since start as latencyName.
func (r *servicesRun) measureCompletion(ctx context.Context, latencyName string, start time.Time, erasureID string, riders []workload.Rider) error {
	err := r.repeatAfterTimeout(ctx, func() error { return r.connection.waitUntilErased(ctx, erasureID) })
	if err == nil || isAbandoned(err) {
		r.recordLatency(latencyName, start)
	}
	if err != nil {
		return fmt.Errorf("erasure %s was not completed: %w", erasureID, err)
	}
	r.riders.setState(riders, erasureCompleted)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.ErasureCount += int64(len(riders))
	r.report.OpenErasureCount -= int64(len(riders))
	return nil
}

// repeatAfterTimeout runs operation until it ends without a timeout, or ctx ends. Each timeout is an error in the report.
func (r *servicesRun) repeatAfterTimeout(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !isAbandoned(err) {
			return err
		}
		r.addError(err)
	}
}

// verifyInvisible checks that no span of rider is returned once its erasure is accepted.
func (r *servicesRun) verifyInvisible(ctx context.Context, erasureID string, rider workload.Rider) error {
	if !r.config.Verify {
		return nil
	}
	count, err := r.connection.countMatches(ctx, record.Traces, workload.RiderKey, r.workload.RiderID(rider))
	if count != 0 {
		r.addViolation("a query that started after erasure %s was accepted found %d matching spans", erasureID, count)
	}
	return err
}
