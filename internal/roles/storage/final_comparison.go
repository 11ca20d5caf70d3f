package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// prepareRemoval implements replicaset.Config.PrepareRemoval. A replica that
// was replaced while its node was down may have the last copy of a lost history (I4).
func (h *Host) prepareRemoval(partition cluster.PartitionID, registration cluster.Replica, directory string) bool {
	if isStarted, isFinished := h.comparisons.GetState(registration.Epoch); isStarted {
		return isFinished
	}
	outcomes, err := openOutcomeFiles(h.env.FS, directory)
	if err != nil || len(outcomes.history.Terms) == 0 {
		return true
	}
	r := &replica{host: h, logger: h.env.Logger.With("partition", partition, "epoch", registration.Epoch), partition: partition, epoch: registration.Epoch, outcomes: outcomes}
	h.comparisons.StartTask(r.logger, registration.Epoch, outcomes.history.Through, func(ctx context.Context) error { return r.compareReleased(ctx, registration, directory) })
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
		if !slices.ContainsFunc(h.replicas.List(), isUnconfirmed) && !h.comparisons.HasPendingTask() {
			return nil
		}
	}
}
