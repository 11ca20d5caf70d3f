package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
)

// DiscardedReplica is a stopped log replica that the cluster map has released.
type DiscardedReplica struct {
	// Log has no Group and no state.
	Log                     *raftlog.Log
	Directory, LogDirectory string
	OpenSpill               func() (*store.Store, error)
	Resender                Resender

	// These let ResendBatches continue after an error.
	finishedEntryCount                       int
	spillResentThrough, recordsResentThrough logpos.Offset
}

// ResendBatches returns nil once the leader has every batch of d that a recovery may have lost.
// It fails without a leader, because a recovery may follow.
func (d *DiscardedReplica) ResendBatches(ctx context.Context) error {
	recovered, leaderError := readRecoveredLog(ctx, d.Log)
	if leaderError != nil && !d.isLeaderFollowed(ctx) {
		return leaderError
	}
	partition := d.Log.GetPlacement()
	if partition.LogRecoveryCount == 0 {
		return nil
	}
	entries, recoveryCount, err := readLogCopies(d.Log, d.LogDirectory)
	if err != nil {
		return err
	}
	file := overwrittenFile{fs: d.Log.Env.FS, logger: d.Log.Logger, directory: d.Directory}
	overwritten, err := file.readEntries()
	switch {
	case err != nil || recoveryCount >= partition.LogRecoveryCount && len(overwritten) == 0:
		return err
	case leaderError != nil:
		return leaderError
	}
	if err := d.resendConflictingRecords(ctx, recovered); err != nil {
		return err
	}
	// A committed batch precedes the attempts that may have lost its ID to it.
	var uncommitted []entryCopy
	isLogged := map[logpos.Offset]bool{}
	entries = slices.DeleteFunc(entries, func(entry entryCopy) bool {
		if isLogged[entry.Offset] = isLogged[entry.Offset] || entry.IsCommitted; !entry.IsCommitted {
			uncommitted = append(uncommitted, entry)
		}
		return !entry.IsCommitted
	})
	if err := d.resendSpill(ctx, recovered, isLogged); err != nil {
		return err
	}
	for entries = slices.Concat(entries, uncommitted, overwritten); d.finishedEntryCount < len(entries); d.finishedEntryCount++ {
		if entry := entries[d.finishedEntryCount]; partitionrpc.GetRecoveryCount(entry.Offset) < recovered.partition.LogRecoveryCount {
			if err := d.Resender.resendEntryCopy(ctx, d.Log, recovered, entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLeaderFollowed reports whether another log replica has a leader, which a broken link can hide from this node.
func (d *DiscardedReplica) isLeaderFollowed(ctx context.Context) bool {
	return slices.ContainsFunc(d.Log.GetPlacement().Log, func(other cluster.Replica) bool {
		if other.State != cluster.ReplicaActive {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, voterTimeout)
		defer cancel()
		_, err := protocol.HistoryMethod.Call(ctx, d.Log.Transport, transport.To(other.Node), &d.Log.Partition)
		return status.Is(err, status.NotLeader) && status.FromError(err).Leader != 0
	})
}

var errRangeFinished = errors.New("the range is finished")

// resendSpill is resendEntryCopy for the intact segments of the spill, without the offsets in isLogged.
func (d *DiscardedReplica) resendSpill(ctx context.Context, recovered recoveredLog, isLogged map[logpos.Offset]bool) (err error) {
	spill, err := d.OpenSpill()
	if err != nil {
		d.Log.Logger.Error("the spill of the released log replica cannot be opened, and is not resent", "error", err)
		return nil
	}
	defer func() { err = errors.Join(err, spill.Close()) }()
	for _, offsets := range transfer.ListIntactOffsets(spill) {
		recoveryCount := partitionrpc.GetRecoveryCount(offsets.Through)
		if recoveryCount >= recovered.partition.LogRecoveryCount {
			continue
		}
		after := recovered.getKeptOffset(recoveryCount)
		for _, lost := range slices.Concat(recovered.partition.LostBatches, recovered.partition.ConflictingBatches) {
			if lost.Through > offsets.After {
				after = min(after, lost.After)
			}
		}
		if after = max(after, offsets.After, partitionrpc.GetRecoveryOffset(offsets.Through), d.spillResentThrough); after >= offsets.Through {
			continue
		}
		if err := spill.ForEachBatch(ctx, after, func(offset logpos.Offset, rows []record.Row) error {
			if len(rows) > 0 && !isLogged[offset] {
				if err := d.resendSpilledBatch(ctx, recovered, offset, rows); err != nil {
					return err
				}
			}
			if d.spillResentThrough = offset; offset >= offsets.Through {
				return errRangeFinished
			}
			return nil
		}); err != nil && !errors.Is(err, errRangeFinished) {
			return err
		}
	}
	return nil
}

func (d *DiscardedReplica) resendSpilledBatch(ctx context.Context, recovered recoveredLog, offset logpos.Offset, rows []record.Row) error {
	isAbsent := recovered.isDeclaredLost(offset) || recovered.isBeyondSeed(offset)
	isConflicting := recovered.isConflicting(offset, isAbsent)
	if !isConflicting && (!isAbsent && recovered.isKept(entryCopy{Offset: offset, IsCommitted: true}) || recovered.mayDuplicate(offset, isAbsent)) {
		return nil
	}
	batch := &protocol.LostBatch{Partition: d.Log.Partition, Offset: offset, Source: protocol.FromDivergedLog, Rows: rows}
	err := idempotency.NewTable(d.Log.Database, d.Log.Epoch).ForEachRecord(offset-1, offset, func(logged *idempotency.LoggedRecord) bool {
		batch.Record = new(logged.Record)
		if !isConflicting {
			batch.Record.Partition, batch.Record.Offset = 0, 0
		}
		return false
	})
	if err != nil && !d.Log.Database.IsDamaged() {
		return err
	}
	if batch.Record == nil && !isAbsent && !isConflicting || batch.Record != nil && hasExpired(d.Log, batch.Record) {
		return nil
	}
	arrivalSeconds := cmp.Or(batch.Record, &idempotency.Record{}).ArrivalSeconds
	if isConflicting {
		return d.Resender.resendConflictingBatch(ctx, d.Log, batch, arrivalSeconds)
	}
	return d.Resender.resendCopy(ctx, d.Log, batch, arrivalSeconds)
}
