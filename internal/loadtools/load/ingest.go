package load

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	// generatedBatchBacklog covers the pause in which a generator simulates a window.
	generatedBatchBacklog = 32
	// maxHistoryBytes bounds the batches that are kept for late retries and lookups.
	maxHistoryBytes = 32 << 20
	// lateRetryFraction of the retries repeat a batch from any time in the run.
	lateRetryFraction = 0.2
	// maxScheduleLag is the backlog at the end of an open loop that causes a warning.
	maxScheduleLag = time.Second
)

// sentBatch is a batch and, once it is in the history, its ID and its first answer.
type sentBatch struct {
	ingestID string
	workload.Batch
	firstAck client.Ack
}

// history holds the newest acknowledged batch and a uniform sample of all of them.
type history struct {
	mutex       sync.Mutex
	newest      *sentBatch
	sample      []*sentBatch
	sampleBytes int
	addedCount  int
}

func (h *history) add(batch *sentBatch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.newest = batch
	h.addedCount++
	if h.sampleBytes < maxHistoryBytes {
		h.sample = append(h.sample, batch)
		h.sampleBytes += len(batch.Body)
	} else if index := rand.IntN(h.addedCount); index < len(h.sample) {
		h.sample[index] = batch
	}
}

// pickBatch returns a batch of the sample if isAnyAge, or else the newest. It
// returns nil before the first acknowledgement.
func (h *history) pickBatch(isAnyAge bool) *sentBatch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isAnyAge && len(h.sample) > 0 {
		return h.sample[rand.IntN(len(h.sample))]
	}
	return h.newest
}

// startGenerators fills batches until sending ends, or closes it after the last
// batch of ServicesConfig.Source.
func (r *servicesRun) startGenerators(sending context.Context, group *errgroup.Group, batches chan<- *sentBatch) {
	if r.config.Source != nil {
		group.Go(func() error {
			generateBatches(sending, r.config.Source, batches)
			close(batches)
			return nil
		})
		return
	}
	for index := range r.config.GeneratorCount {
		group.Go(func() error {
			generator := r.workload.NewGenerator(r.config.FirstStream + uint64(index))
			generateBatches(sending, func(batch *workload.Batch) bool {
				generator.Next(batch, time.Now())
				return true
			}, batches)
			return nil
		})
	}
}

func generateBatches(sending context.Context, source func(*workload.Batch) bool, batches chan<- *sentBatch) {
	var scratch workload.Batch
	for source(&scratch) {
		batch := &sentBatch{Batch: scratch}
		batch.Body, batch.Riders, batch.Traces = slices.Clone(scratch.Body), slices.Clone(scratch.Riders), slices.Clone(scratch.Traces)
		batch.Times = slices.Clone(scratch.Times)
		select {
		case batches <- batch:
		case <-sending.Done():
			return
		}
	}
}

// getRequestRate returns the requests a second that carry ServicesConfig.Rate.
func (r *servicesRun) getRequestRate() float64 {
	config := r.workload.Config()
	rate := r.config.Rate / float64(config.BatchSize) / (1 - r.config.RetryFraction)
	if recordShare := config.Mix.Spans + config.Mix.Logs; recordShare > 0 {
		rate *= 1 + config.Mix.Points/recordShare
	}
	return rate
}

// dispatchBatches starts the requests in group until sending ends or RecordLimit
// is reached. An open loop has Poisson arrivals and measures latency from the
// scheduled time, so that a stall counts against every request that it delays.
func (r *servicesRun) dispatchBatches(ctx, sending context.Context, group *errgroup.Group, batches <-chan *sentBatch) {
	inFlight := make(chan struct{}, r.config.Concurrency)
	requestRate, scheduled := r.getRequestRate(), time.Now()
	defer func() {
		if lag := time.Since(scheduled); requestRate > 0 && lag > maxScheduleLag {
			r.addWarning("the open loop ended %.1f s behind its schedule: the rate was not sustained", lag.Seconds())
		}
	}()
	for recordCount := int64(0); sending.Err() == nil && (r.config.RecordLimit <= 0 || recordCount < r.config.RecordLimit); {
		var batch *sentBatch
		if rand.Float64() < r.config.RetryFraction {
			batch = r.history.pickBatch(rand.Float64() < lateRetryFraction)
		}
		isRetry := batch != nil
		if !isRetry {
			select {
			case batch = <-batches:
				if batch == nil {
					return
				}
				recordCount += int64(len(batch.Riders))
			case <-sending.Done():
				return
			}
		}
		if requestRate > 0 {
			scheduled = scheduled.Add(time.Duration(rand.ExpFloat64() / requestRate * float64(time.Second)))
			if delay := time.Until(scheduled); delay > 0 && platform.Sleep(sending, delay) != nil {
				return
			}
		}
		select {
		case inFlight <- struct{}{}:
		case <-sending.Done():
			return
		}
		start := scheduled
		if requestRate == 0 {
			start = time.Now()
		}
		group.Go(func() error {
			defer func() { <-inFlight }()
			return r.sendBatch(ctx, batch, isRetry, start)
		})
	}
}

func (r *servicesRun) sendBatch(ctx context.Context, batch *sentBatch, isRetry bool, start time.Time) error {
	var minDroppedCount, maxDroppedCount int64
	if r.riders != nil && !isRetry {
		minDroppedCount = r.riders.countRequiredDrops(&batch.Batch)
	}
	if !isRetry {
		batch.ingestID = r.connection.sender.NewIngestID()
	}
	sentAt := r.config.Phases.StartSpan()
	ack, err := r.connection.send(ctx, newClientBatch(batch.ingestID, &batch.Batch))
	if err != nil {
		return fmt.Errorf("send batch %s: %w", batch.ingestID, err)
	}
	end := time.Now()
	counters := Counters{RequestCount: 1, FailedAttemptCount: int64(ack.AttemptCount - 1), BodyBytes: int64(len(batch.Body))}
	recordCount := int64(len(batch.Riders))
	if isRetry {
		counters.RetryCount, recordCount = 1, 0
		if !isSameAnswer(batch.firstAck, ack) {
			r.addViolation("a retry of batch %s got %+v, expected a replay of %+v", batch.ingestID, ack, batch.firstAck)
		}
	} else {
		r.recordBatchPhases(ack, start, sentAt)
		if r.riders != nil {
			r.riders.addBatch(&batch.Batch)
			maxDroppedCount = r.riders.countAllowedDrops(&batch.Batch)
		}
		if ack.RejectedCount < minDroppedCount || ack.RejectedCount > maxDroppedCount {
			r.addViolation("batch %s had %d records rejected (%s), expected %d to %d", batch.ingestID, ack.RejectedCount, ack.Message, minDroppedCount, maxDroppedCount)
		}
		if ack.Replayed && ack.AttemptCount == 1 {
			r.addViolation("the first attempt of batch %s was answered as a replay", batch.ingestID)
		}
		counters.DroppedCount = ack.RejectedCount
		if batch.Signal == record.Metrics {
			counters.PointCount = recordCount - ack.RejectedCount
		} else {
			counters.RecordCount = recordCount - ack.RejectedCount
		}
		batch.firstAck = ack
		r.history.add(batch)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	second := r.report.getSecond(end.Unix())
	second.add(counters)
	second.Ack.add(end.Sub(start))
	r.report.ExpectedCounts[batch.Signal.String()] += recordCount
	if !isRetry && r.config.Retention > 0 {
		r.report.addToPeriods(&batch.Batch, start)
	}
	if end.After(r.report.End) {
		r.report.End = end
	}
	return nil
}

// maxBackgroundConcurrency bounds the operations of one call of startAtRate.
const maxBackgroundConcurrency = 64

// startAtRate runs operation in group rate times a second until sending ends.
// The operation receives its index and its scheduled time.
func startAtRate(sending context.Context, group *errgroup.Group, rate float64, operation func(index int, scheduled time.Time) error) {
	if rate == 0 {
		return
	}
	group.Go(func() error {
		inFlight, start := make(chan struct{}, maxBackgroundConcurrency), time.Now()
		for index := 0; ; index++ {
			scheduled := start.Add(time.Duration((float64(index) + rand.Float64()) / rate * float64(time.Second)))
			if platform.Sleep(sending, time.Until(scheduled)) != nil || sending.Err() != nil {
				return nil
			}
			inFlight <- struct{}{}
			group.Go(func() error {
				defer func() { <-inFlight }()
				return operation(index, scheduled)
			})
		}
	})
}
