package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// A checkpoint is an index at which the log may be compacted. One is set
	// after defaultCheckpointBytes, counting entryOverheadBytes for each entry.
	defaultCheckpointBytes = 4 << 20
	entryOverheadBytes     = 1 << 10
	// The log keeps minCheckpointCount intervals for any follower, because a
	// state transfer can be gigabytes, and up to maxCheckpointCount for an active one.
	minCheckpointCount = 2
	maxCheckpointCount = 12
)

// stateMachine adapts Group to multiraft.StateMachine.
type stateMachine struct{ *Group }

func (g stateMachine) Apply(entries []multiraft.Entry) {
	g.applyLock.AcquireUninterruptibly()
	defer g.applyLock.Release()
	for position, entry := range entries {
		if g.isHalted.Load() {
			return
		}
		// An entry without data is recorded only if no other entry follows it.
		if entry.Index > g.appliedIndex && (entry.Data != nil || position == len(entries)-1) {
			if err := g.applyEntry(entry); err != nil {
				g.haltLocked(fmt.Errorf("apply control entry %d: %w", entry.Index, err))
				return
			}
		}
		if g.checkpoints.addEntry(entry, g.checkpointBytes) {
			g.requestCompactionLocked()
		}
	}
}

// haltLocked stops the node, unless that resets a damaged database. The caller holds applyLock.
func (g *Group) haltLocked(err error) {
	g.isHalted.Store(true)
	g.endLeadership()
	if !g.database.IsDamaged() {
		g.env.Fail(err)
	}
}

func (g *Group) applyEntry(entry multiraft.Entry) error {
	tx := &Tx{batch: g.database.NewIndexedBatch(), index: entry.Index}
	defer tx.batch.Close()
	if entry.Data == nil {
		return g.commitBatch(tx.batch, entry.Index)
	}
	command, err := decodeCommandEntry(entry.Data)
	if err != nil {
		return err
	}
	apply := g.commands[command.name]
	if apply == nil {
		return fmt.Errorf("command %q is not registered", command.name)
	}
	tx.time = command.time
	result := apply(tx, command)
	if tx.storageError != nil {
		return tx.storageError
	}
	if result.err = cmp.Or(result.err, tx.keyError); result.err != nil {
		if !isRejection(result.err) {
			return fmt.Errorf("command %s: %w", command.name, result.err)
		}
		tx.batch.Reset()
		tx.hooks = nil
	}
	if err := g.commitBatch(tx.batch, entry.Index); err != nil {
		return err
	}
	for _, hook := range tx.hooks {
		hook()
	}
	g.deliverResult(command.proposalID, result)
	return nil
}

// isRejection reports whether the only cause of err is a *status.Error. A joined
// error is none: its other causes may be local to this replica.
func isRejection(err error) bool {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	_, isCoded := err.(*status.Error) //nolint:errorlint // errors.As would search joined errors.
	return isCoded
}

// commitBatch needs no fsync: after a crash the Raft log supplies what is lost.
func (g *Group) commitBatch(batch *pebble.Batch, index logpos.Index) error {
	if err := batch.Set([]byte(appliedKey), encodeAppliedIndex(index), nil); err != nil {
		return err
	}
	g.appliedIndex = index
	return g.database.Commit(batch, pebble.NoSync)
}

// Restore only checks the state: PrepareSnapshot has installed it already.
func (g stateMachine) Restore(index logpos.Index, _ []byte) error {
	g.applyLock.AcquireUninterruptibly()
	defer g.applyLock.Release()
	g.checkpoints = checkpointList{}
	return g.checkStateCovers(index)
}

// ErrStateLost is wrapped by the error for a state that lacks entries which the log has dropped.
var ErrStateLost = errors.New("the control state is lost")

func (g *Group) checkStateCovers(compactedIndex logpos.Index) error {
	if compactedIndex > max(g.appliedIndex, multiraft.BootstrapIndex) {
		return fmt.Errorf("%w: it ends at index %d, but the log is compacted through %d", ErrStateLost, g.appliedIndex, compactedIndex)
	}
	return nil
}

func (g stateMachine) PrepareSnapshot(ctx context.Context, from cluster.NodeID, index logpos.Index, _ []byte) error {
	return g.fetchState(ctx, transport.To(from), index)
}

func (g stateMachine) SetLeadership(term uint64, isLeader bool) {
	g.applyLock.AcquireUninterruptibly()
	defer g.applyLock.Release()
	if isLeader && !g.isHalted.Load() {
		g.beginLeadership(term)
	} else {
		g.endLeadership()
	}
}

// checkpointList holds the newest checkpoints in ascending order.
type checkpointList struct {
	indexes      []logpos.Index
	pendingBytes int
}

// addEntry reports whether entry became a checkpoint.
func (c *checkpointList) addEntry(entry multiraft.Entry, checkpointBytes int) bool {
	if c.pendingBytes += len(entry.Data) + entryOverheadBytes; c.pendingBytes < checkpointBytes {
		return false
	}
	c.pendingBytes = 0
	c.indexes = append(c.indexes[max(0, len(c.indexes)-2*maxCheckpointCount):], entry.Index)
	return true
}

// requestCompactionLocked replaces the pending request. The caller holds applyLock.
func (g *Group) requestCompactionLocked() {
	select {
	case <-g.compactionRequests:
	default:
	}
	g.compactionRequests <- slices.Clone(g.checkpoints.indexes)
}

// chooseCompactionIndex returns the checkpoint to compact at, or 0 for none.
// A compaction rewrites the entries that it keeps, so it must drop at least as many.
func chooseCompactionIndex(checkpoints []logpos.Index, compactedIndex, minActiveMatch logpos.Index) logpos.Index {
	start, _ := slices.BinarySearch(checkpoints, compactedIndex+1)
	checkpoints = checkpoints[start:]
	var chosen logpos.Index
	for position, index := range checkpoints {
		keptCount := len(checkpoints) - 1 - position
		isAllowed := keptCount >= maxCheckpointCount || keptCount >= minCheckpointCount && index <= minActiveMatch
		if isAllowed && position+1 >= keptCount {
			chosen = index
		}
	}
	return chosen
}

// syncDatabase makes every applied command durable.
func (g *Group) syncDatabase() error {
	err := g.database.LogData(nil, pebble.Sync)
	if err != nil {
		g.env.Fail(fmt.Errorf("sync control state: %w", err))
	}
	return err
}

func (g *Group) runCompactor() {
	for {
		var checkpoints []logpos.Index
		select {
		case checkpoints = <-g.compactionRequests:
		case <-g.ctx.Done():
			return
		}
		current := g.Raft().Status()
		index := chooseCompactionIndex(checkpoints, current.Compacted, current.MinActiveMatch)
		if index == 0 {
			continue
		}
		if g.syncDatabase() != nil {
			return
		}
		if err := g.compactLog(index); err != nil && g.ctx.Err() == nil {
			g.env.Logger.Warn("compacting the control log failed", "index", index, "error", err)
		}
	}
}
