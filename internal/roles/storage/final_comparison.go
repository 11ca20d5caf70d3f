package storage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// finalComparisons tracks the released replicas that compare themselves with their leaders before they are
// deleted. One that was replaced while its node was down may have the last copy of a lost history (I4).
type finalComparisons struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// finished wakes the replicaset.Set.
	finished chan struct{}

	mutex   sync.Mutex
	byEpoch map[cluster.Epoch]*finalComparison
}

// finalComparison is that of a replica whose history ends at through.
type finalComparison struct {
	through    logpos.Offset
	cancel     context.CancelFunc
	stopped    chan struct{}
	isFinished bool
}

// abortComparison returns once no comparison uses the directory of the replica with epoch.
func (f *finalComparisons) abortComparison(epoch cluster.Epoch) {
	f.mutex.Lock()
	comparison := f.byEpoch[epoch]
	delete(f.byEpoch, epoch)
	f.mutex.Unlock()
	if comparison != nil {
		comparison.cancel()
		<-comparison.stopped
	}
}

// addToReport sets the offset of each replica that still waits for a leader, by which the controller can reinstate it.
func (f *finalComparisons) addToReport(report *cluster.Report) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, replica := range report.Replicas {
		if comparison := f.byEpoch[replica.Epoch]; comparison != nil && !comparison.isFinished {
			report.Replicas[index].Through = comparison.through
		}
	}
}

func newFinalComparisons() *finalComparisons {
	f := &finalComparisons{finished: make(chan struct{}, 1), byEpoch: map[cluster.Epoch]*finalComparison{}}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// prepareRemoval implements replicaset.Config.PrepareRemoval.
func (h *Host) prepareRemoval(partition cluster.PartitionID, registration cluster.Replica, directory string) bool {
	f := h.comparisons
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if comparison := f.byEpoch[registration.Epoch]; comparison != nil {
		return comparison.isFinished
	}
	outcomes, err := openOutcomeFiles(h.env.FS, directory)
	if err != nil || len(outcomes.history.Terms) == 0 {
		return true
	}
	ctx, cancel := context.WithCancel(f.ctx)
	comparison := &finalComparison{through: outcomes.history.Through, cancel: cancel, stopped: make(chan struct{})}
	f.byEpoch[registration.Epoch] = comparison
	r := &replica{host: h, logger: h.env.Logger.With("partition", partition, "epoch", registration.Epoch), partition: partition, epoch: registration.Epoch, outcomes: outcomes}
	f.workers.Go(func() {
		defer close(comparison.stopped)
		defer cancel()
		for backoff := (platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ; {
			err := r.compareReleased(ctx, registration, directory)
			if err == nil {
				break
			}
			if backoff.IsLastBelowMax() && ctx.Err() == nil {
				r.logger.Warn("the released storage replica cannot compare itself with the leader", "error", err)
			}
			if platform.Sleep(ctx, backoff.Next()) != nil {
				return
			}
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		comparison.isFinished = true
		select {
		case f.finished <- struct{}{}:
		default:
		}
	})
	return false
}

// compareReleased returns nil once the leader has every batch of r, which is not running.
func (r *replica) compareReleased(ctx context.Context, registration cluster.Replica, directory string) error {
	_, response, err := r.pollLeader(ctx, partitionrpc.PollRequest{History: r.outcomes.history, OmitsOutcomes: true})
	if err != nil || response.DivergedAfter == nil {
		return err
	}
	options := store.Options{Partition: uint32(r.partition), MinWatermark: registration.MinWatermark.Max(r.host.View.Completed()), IsDiskLow: r.host.Disk.IsLow, DefersMerges: true}
	if r.store, err = r.host.Stores.Open(directory, options); err != nil {
		return err
	}
	return errors.Join(r.repairDivergence(ctx, *response.DivergedAfter), r.store.Close())
}

// WaitUntilRedundant waits until a leader has confirmed the history of every storage replica of the node.
func (h *Host) WaitUntilRedundant(ctx context.Context) error {
	startedAt := time.Now()
	isUnconfirmed := func(r *replica) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.comparedAt.Before(startedAt)
	}
	for {
		if err := platform.Sleep(ctx, maxRetryDelay); err != nil {
			return err
		}
		isPending := slices.ContainsFunc(h.replicas.List(), isUnconfirmed)
		h.comparisons.mutex.Lock()
		isPending = isPending || slices.ContainsFunc(slices.Collect(maps.Values(h.comparisons.byEpoch)), func(comparison *finalComparison) bool { return !comparison.isFinished })
		h.comparisons.mutex.Unlock()
		if !isPending {
			return nil
		}
	}
}
