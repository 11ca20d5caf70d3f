package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// GetHistory returns the applied history of the log replica of partition, or the zero value without one.
func (h *Host) GetHistory(partition cluster.PartitionID) partitionrpc.History {
	if r, found := h.replicas.Find(partition); found {
		return r.log.ReadHistory()
	}
	return partitionrpc.History{}
}

// HasDiverged reports whether the log replica of partition on this node has diverged.
func (h *Host) HasDiverged(partition cluster.PartitionID) bool {
	r, found := h.replicas.Find(partition)
	return found && errors.Is(r.log.Group.Status().Failure, multiraft.ErrDiverged)
}

// MayHaveDiverged is HasDiverged until a storage replica can compare its own tags.
// It is also true from the start of the replica until it has met a leader.
func (h *Host) MayHaveDiverged(partition cluster.PartitionID) bool {
	r, found := h.replicas.Find(partition)
	return found && r.divergence.MayHaveDiverged()
}

const redundancyPollInterval = 250 * time.Millisecond

// WaitUntilRedundant waits until no log replica of the node holds a batch that its leader lacks.
func (h *Host) WaitUntilRedundant(ctx context.Context) error {
	for since := time.Now(); time.Since(since) < recovery.LeaderContactTime; {
		if err := platform.Sleep(ctx, redundancyPollInterval); err != nil {
			return err
		}
		if h.removals.HasPendingTask() || slices.ContainsFunc(h.replicas.List(), func(r *replica) bool {
			raftStatus := r.log.Group.Status()
			return r.divergence.HoldsOnlyCopy(raftStatus) || raftStatus.Failure == nil && raftStatus.Leader == 0 || r.overwrites.HasEntries()
		}) {
			since = time.Now()
		}
	}
	return nil
}

// quarantineWhenRedundant requests the quarantine of the node once that would lose no batch.
func (h *Host) quarantineWhenRedundant(ctx context.Context, cause error) {
	if h.WaitUntilRedundant(ctx) == nil {
		h.RequestQuarantine(cause)
	}
}

// Database returns the database of the idempotency tables.
func (h *Host) Database() *keystore.Database { return h.node.Database }

// VerifyOtherCopies returns nil if other nodes can supply every table of Database.
// The caller must then reset it.
func (h *Host) VerifyOtherCopies(ctx context.Context) (err error) {
	h.node.IsResetting.Store(true)
	defer func() { h.node.IsResetting.Store(err == nil) }()
	for _, r := range h.replicas.List() {
		if err := r.table.VerifyOtherCopies(ctx); err != nil {
			return fmt.Errorf("read the idempotency records of partition %d: %w", r.log.Partition, err)
		}
	}
	return nil
}
