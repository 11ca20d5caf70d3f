package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const minComparisonRetryDelay = 250 * time.Millisecond

// Comparer finds the divergences of a log replica that Raft cannot see, by its idempotency records.
type Comparer struct {
	log         *raftlog.Log
	table       *raftlog.Table
	overwrites  *OverwriteRepair
	isRedundant atomic.Bool
}

// NewComparer returns the Comparer of log.
func NewComparer(log *raftlog.Log, table *raftlog.Table, overwrites *OverwriteRepair) *Comparer {
	return &Comparer{log: log, table: table, overwrites: overwrites}
}

// IsRedundant reports whether the replica is released, and has found that the leader has its batches.
func (c *Comparer) IsRedundant() bool { return c.isRedundant.Load() }

// CheckHistory returns multiraft.ErrDiverged if node lacks the last batch that the replica has
// applied. A snapshot shows nothing of the entries that it replaces.
func (c *Comparer) CheckHistory(ctx context.Context, node cluster.NodeID) error {
	through, err := c.table.Write()
	if errors.Is(err, raftlog.ErrTableIncomplete) {
		return nil
	} else if err != nil {
		return err
	}
	return c.checkLastRecord(ctx, node, through)
}

func (c *Comparer) checkLastRecord(ctx context.Context, node cluster.NodeID, through logpos.Offset) error {
	last, found, err := c.table.Stored.FindLast(through)
	if !found {
		return err
	}
	return c.checkRecord(ctx, node, last)
}

func (c *Comparer) checkRecord(ctx context.Context, node cluster.NodeID, logged idempotency.LoggedRecord) error {
	isMissing, err := c.isMissingOn(ctx, node, logged)
	if isMissing {
		return multiraft.ErrDiverged
	}
	return err
}

// isMissingOn reports whether the log replica on node has another entry at the offset of logged.
func (c *Comparer) isMissingOn(ctx context.Context, node cluster.NodeID, logged idempotency.LoggedRecord) (bool, error) {
	if hasExpired(c.log, &logged.Record) {
		return false, nil // Its data has expired, and the other replica may have deleted the record.
	}
	isMissing := true
	request := raftlog.TableRequest{Partition: c.log.Partition, Selection: idempotency.Selection{After: logged.LogOffset - 1, Through: logged.LogOffset}}
	err := c.table.ReadRemote(ctx, node, request, func(records []idempotency.LoggedRecord, _ []idempotency.Drop) error {
		isMissing = isMissing && !slices.Contains(records, logged)
		return nil
	})
	// node has applied everything that its history had committed before this call.
	if status.Is(err, status.OutOfRange) {
		return true, nil
	}
	return isMissing && err == nil, err
}

// findLeader returns the leader once it has applied every committed entry.
func (c *Comparer) findLeader(ctx context.Context) (leader cluster.NodeID, err error) {
	err = c.log.Router.CallLeader(ctx, c.log.Partition, func(ctx context.Context, node cluster.NodeID) error {
		leader = node
		_, err := partitionrpc.FlushMethod.Call(ctx, c.log.Transport, transport.To(node), &partitionrpc.FlushRequest{Partition: c.log.Partition})
		return err
	})
	return leader, err
}

// RunFinalComparison waits until the replica is released, and then compares it with the leader. No leader contacts
// a replica that was replaced while it was down, so Raft would not notice that it has diverged.
func (c *Comparer) RunFinalComparison() {
	for changed := c.log.View.MapChanged(); !c.log.HasState(cluster.ReplicaLeaving); changed = c.log.View.MapChanged() {
		select {
		case <-changed:
		case <-c.log.Context.Done():
			return
		}
	}
	for backoff := (platform.Backoff{Min: minComparisonRetryDelay, Max: resendRetryDelay}); c.log.Group.Status().Failure == nil; {
		switch err := c.compareWithLeader(); {
		case err == nil:
			if c.log.Group.ReportUncommitted() != nil || c.overwrites.Uncommitted.changed.WaitUntil(c.log.Context, func() bool { return !c.overwrites.HasEntries() }) != nil {
				return
			}
			c.isRedundant.Store(true)
			c.log.ReportSoon()
			return
		case errors.Is(err, multiraft.ErrDiverged):
			c.log.Group.MarkDiverged()
			return
		case backoff.IsLastBelowMax() && c.log.Context.Err() == nil:
			c.log.Logger.Warn("the released log replica cannot compare itself with the leader", "error", err)
		}
		if platform.Sleep(c.log.Context, backoff.Next()) != nil {
			return
		}
	}
}

// compareWithLeader is CheckHistory for the leader. It writes nothing, since the disk may be full.
func (c *Comparer) compareWithLeader() error {
	raftStatus := c.log.Group.Status()
	// A log that cannot write applies only what it has stored, and has acknowledged nothing else.
	if _, writeError := c.log.Group.WriteErrors().GetLastingError(); raftStatus.Applied < raftStatus.Committed && writeError == nil {
		return fmt.Errorf("the log is applied through index %d, expected %d", raftStatus.Applied, raftStatus.Committed)
	}
	c.log.Mutex.Lock()
	unwritten, through, isComplete := c.log.Unwritten.Records, c.log.State.Offset, c.log.Unwritten.IsTableComplete()
	c.log.Mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.log.Context, callTimeout)
	defer cancel()
	leader, err := c.findLeader(ctx)
	switch {
	case err != nil:
		return err
	case len(unwritten) > 0:
		return c.checkRecord(ctx, leader, unwritten[len(unwritten)-1])
	case !isComplete || c.log.Database.IsDamaged():
		return nil
	}
	return c.checkLastRecord(ctx, leader, through)
}
