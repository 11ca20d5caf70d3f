package load

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	preloadConcurrency = 4
	// maxOpenErasureCount bounds the erasures that await completion. At the limit, filing waits.
	maxOpenErasureCount = 1 << 16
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
		return fmt.Errorf("erasure %s is still blocked after %v: %s", erasureID, c.timeout, erasure.Reason)
	}
	return nil
}

// preloadTombstones erases senders, and silentCount people beyond the riders of w, and
// waits for completion, so that the work is not charged to the run.
func preloadTombstones(ctx context.Context, c *connection, w *workload.Workload, senders []workload.Rider, silentCount int, progress io.Writer) error {
	tombstoneCount := len(senders) + max(silentCount, 0)
	getRider := func(index int) workload.Rider {
		if index < len(senders) {
			return senders[index]
		}
		return workload.Rider(w.Config().RiderCount + index - len(senders))
	}
	if tombstoneCount == 0 {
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
				requests[index] = newErasureRequest(w, workload.RiderKey, w.RiderID(getRider(first+index)))
			}
			erasures, err := c.fileErasures(groupContext, fmt.Sprintf("%s-preload-%d-%d-%d", w.RunID(), len(senders), first, len(requests)), requests)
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

// addMergedKeyRule adds rule to the matching rules if the workload uses MergedRiderKey.
func (r *servicesRun) addMergedKeyRule(ctx context.Context, rule client.KeyRule) error {
	if r.workload.Config().MergedKeyFraction == 0 {
		return nil
	}
	_, err := call(ctx, r.connection, func(ctx context.Context, node *client.Client) (*client.RuleSet, error) {
		return node.AddRules(ctx, client.Rules{Keys: []client.KeyRule{rule}})
	})
	return err
}

// startErasures erases riders of the run at ErasureRate.
func (r *servicesRun) startErasures(ctx, sending context.Context, group *errgroup.Group) {
	type openErasure struct {
		id        string
		rider     workload.Rider
		scheduled time.Time
	}
	open := make(chan openErasure, maxOpenErasureCount)
	filing, filingContext := errgroup.WithContext(ctx)
	mergeKeys := sync.OnceValue(func() error {
		return r.addMergedKeyRule(filingContext, client.KeyRule{Key: workload.RiderKey, Aliases: []string{workload.MergedRiderKey}})
	})
	startAtRate(sending, filing, r.config.ErasureRate, func(_ int, scheduled time.Time) error {
		if err := mergeKeys(); err != nil {
			return err
		}
		rider, found := r.riders.startErasure()
		if !found {
			return nil
		}
		request := newErasureRequest(r.workload, workload.RiderKey, r.workload.RiderID(rider))
		erasures, err := r.connection.fileErasures(filingContext, fmt.Sprintf("%s-rider-%d", r.workload.RunID(), rider), []client.ErasureRequest{request})
		if err != nil {
			return err
		}
		select {
		case open <- openErasure{erasures[0].ID, rider, scheduled}:
			return r.verifyInvisible(filingContext, erasures[0].ID, rider)
		case <-filingContext.Done():
			return filingContext.Err()
		}
	})
	group.Go(func() error {
		defer close(open)
		return filing.Wait()
	})
	// Erasures complete in the order of their sequence, so only the oldest is polled.
	group.Go(func() error {
		for erasure := range open {
			if err := r.connection.waitUntilErased(ctx, erasure.id); err != nil {
				return err
			}
			r.riders.completeErasure(erasure.rider)
			r.recordLatency(LatencyErasure, erasure.scheduled)
			r.report.ErasureCount++
		}
		return nil
	})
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
