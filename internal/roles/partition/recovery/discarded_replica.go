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
	"github.com/torvik/tombline/internal/roles/partition/logentry"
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
	ReleasedLinks           *ReleasedLinks

	storage   *storageWatch
	published publishedState
	// waitsUnder, unless nil, is the partition for whose recoveries the files are resent. It saves their read during an outage.
	waitsUnder *cluster.Partition
	// These let ResendBatches continue after an error, unless the partition has had another loss than those of losses.
	losses                                   []cluster.OffsetRange
	finishedEntryCount                       int
	spillResentThrough, recordsResentThrough logpos.Offset
}

// ResendBatches returns nil once the leader has every batch of d that a recovery may have lost.
// It fails without a leader, and while storage or a shard is missing, because a recovery may follow.
func (d *DiscardedReplica) ResendBatches(ctx context.Context) (err error) {
	if d.storage == nil {
		d.storage, d.Resender.returnedLinks = newStorageWatch(d.Log), &returnedLinks{}
	}
	defer d.ReleasedLinks.retainLinks(d.Log.Epoch)()
	d.storage.observeStorage(d.Log.GetPlacement())
	d.storage.observeShards(d.Log.Layouts.Layout().Windows)
	recovered, leaderError := readRecoveredLog(ctx, d.Log)
	if leaderError != nil && !d.isLeaderFollowed(ctx) {
		return leaderError
	}
	storageError := d.checkStorage(ctx, leaderError == nil)
	partition := d.Log.GetPlacement()
	losses := listLosses(partition)
	if storageError != nil && d.waitsUnder != nil && d.waitsUnder.LogRecoveryCount == partition.LogRecoveryCount && slices.Equal(losses, d.losses) {
		return storageError
	} else if d.waitsUnder = nil; storageError == nil && partition.LogRecoveryCount == 0 && len(losses) == 0 {
		return nil
	} else if !slices.Equal(losses, d.losses) {
		d.losses, d.finishedEntryCount, d.spillResentThrough = losses, 0, 0
	}
	entries, recoveryCount, err := readLogCopies(d.Log, d.LogDirectory)
	if err != nil {
		return err
	}
	file := overwrittenFile{fs: d.Log.Env.FS, logger: d.Log.Logger, directory: d.Directory}
	overwritten, err := file.readEntries()
	if err != nil {
		return err
	}
	spill, err := d.OpenSpill()
	var spilled []cluster.OffsetRange
	if err == nil {
		defer func() { err = errors.Join(err, spill.Close()) }()
		spilled = transfer.ListIntactOffsets(spill)
	} else {
		d.Log.Logger.Error("the spill of the released log replica cannot be opened, and is not resent", "error", err)
	}
	hasBatches := len(spilled) > 0 || slices.ContainsFunc(slices.Concat(entries, overwritten), hasContent)
	hasLostBatches := slices.ContainsFunc(slices.Concat(entries, overwritten), func(entry entryCopy) bool { return hasLostRows(partition, entry.Offset) }) ||
		slices.ContainsFunc(spilled, func(offsets cluster.OffsetRange) bool {
			return slices.ContainsFunc(losses, func(lost cluster.OffsetRange) bool { return store.Range(lost).Overlaps(store.Range(offsets)) })
		})
	if hasBatches && storageError != nil || hasLostBatches {
		d.publishLinks(ctx, recovered, slices.Concat(entries, overwritten), spill, spilled)
	}
	precedesRecovery := recoveryCount < partition.LogRecoveryCount || partition.LogRecoveryCount > 0 && len(overwritten) > 0
	if precedesRecovery || hasLostBatches {
		if leaderError != nil {
			return leaderError
		} else if !slices.Equal(listLosses(recovered.partition), losses) {
			return errors.New("a recovery has declared a loss during the comparison with the leader")
		} else if err := d.resendCopies(ctx, recovered, entries, overwritten, spill, spilled, precedesRecovery); err != nil {
			return err
		}
	}
	if hasBatches && storageError != nil {
		d.waitsUnder = partition
		return storageError
	}
	return nil
}

func hasContent(entry entryCopy) bool {
	decoded, err := logentry.Decode(entry.Data)
	return err == nil && decoded.HasContent()
}

// checkStorage fails unless storage and the shards have what the log has left to them. With hasLeader it asks the leader how much that is.
func (d *DiscardedReplica) checkStorage(ctx context.Context, hasLeader bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var durable logpos.Offset
	if hasLeader {
		// After an error, any storage replica that responds suffices.
		_ = d.Log.Router.CallLeader(ctx, d.Log.Partition, func(ctx context.Context, leader cluster.NodeID) error {
			ctx, cancel := context.WithTimeout(ctx, voterTimeout)
			defer cancel()
			if description, err := (transfer.SourceReplica{Transport: d.Log.Transport, Kind: transfer.Spill, Node: leader, Partition: d.Log.Partition}).Describe(ctx); err == nil {
				durable = description.Start
			}
			return nil
		})
	}
	if _, isAvailable := d.storage.findStoredOffset(ctx, d.Log.GetPlacement(), durable); !isAvailable || !d.storage.areShardsAvailable() {
		return errStorageUnavailable
	}
	return nil
}

// resendCopies resends the lost batches of d, and with precedesRecovery those that a recovery of the log may lack.
func (d *DiscardedReplica) resendCopies(ctx context.Context, recovered recoveredLog, entries, overwritten []entryCopy,
	spill *store.Store, spilled []cluster.OffsetRange, precedesRecovery bool,
) error {
	if precedesRecovery {
		if err := d.resendConflictingRecords(ctx, recovered); err != nil {
			return err
		}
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
	// The rows of a diverged spill are not those that its offsets have lost.
	hasDiverged := slices.ContainsFunc(entries, func(entry entryCopy) bool {
		term := recovered.terms.FindTerm(entry.Offset)
		return term.Number != 0 && term.Number != entry.Term
	})
	for _, offsets := range spilled {
		if err := d.resendSpill(ctx, recovered, spill, offsets, isLogged, hasDiverged); err != nil {
			return err
		}
	}
	for entries = slices.Concat(entries, uncommitted, overwritten); d.finishedEntryCount < len(entries); d.finishedEntryCount++ {
		var err error
		entry := entries[d.finishedEntryCount]
		if term := recovered.terms.FindTerm(entry.Offset); partitionrpc.GetRecoveryCount(entry.Offset) < recovered.partition.LogRecoveryCount {
			if precedesRecovery {
				err = d.Resender.resendEntryCopy(ctx, d.Log, recovered, entry)
			}
		} else if hasLostRows(recovered.partition, entry.Offset) && (term.Number == 0 || term.Number == entry.Term && entry.Offset <= recovered.through) {
			err = d.Resender.resendLostEntry(ctx, d.Log, recovered.partition, entry, term)
		}
		if err != nil {
			return err
		}
	}
	return d.Resender.returnedLinks.resendErasedLinks(ctx, d.Log, d.Resender)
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

// resendSpill is resendEntryCopy for offsets, an intact range of spill, without those in isLogged.
func (d *DiscardedReplica) resendSpill(ctx context.Context, recovered recoveredLog, spill *store.Store, offsets cluster.OffsetRange, isLogged map[logpos.Offset]bool, hasDiverged bool) error {
	after := recovered.getKeptOffset(partitionrpc.GetRecoveryCount(offsets.Through))
	for _, lost := range listLosses(recovered.partition) {
		if lost.Through > offsets.After {
			after = min(after, lost.After)
		}
	}
	offsets.After = max(after, offsets.After, d.spillResentThrough)
	return forEachSpilledBatch(ctx, spill, offsets, func(offset logpos.Offset, rows []record.Row) (err error) {
		if !isLogged[offset] {
			err = d.resendSpilledBatch(ctx, recovered, offset, rows, hasDiverged)
		}
		if err == nil {
			d.spillResentThrough = offset
		}
		return err
	})
}

func (d *DiscardedReplica) resendSpilledBatch(ctx context.Context, recovered recoveredLog, offset logpos.Offset, rows []record.Row, hasDiverged bool) error {
	isAbsent := recovered.isDeclaredLost(offset) || recovered.isBeyondSeed(offset)
	isConflicting, committed := recovered.isConflicting(offset, isAbsent), entryCopy{Offset: offset, IsCommitted: true}
	isPartlyLost := !isAbsent && !isConflicting && !hasDiverged && recovered.isPartlyLost(committed)
	if !isConflicting && !isPartlyLost && (!isAbsent && recovered.isKept(committed) || recovered.mayDuplicate(offset, isAbsent)) {
		return nil
	}
	batch := &protocol.LostBatch{Partition: d.Log.Partition, Offset: offset, Source: protocol.FromDivergedLog, Rows: rows}
	// The holders of a log entry derive the ID of a batch without a record from its term.
	if recovered.isKept(committed) && !hasDiverged {
		batch.TermNumber = recovered.terms.FindTerm(offset).Number
	}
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
	if batch.Record == nil && !isAbsent && !isConflicting && !isPartlyLost || batch.Record != nil && hasExpired(d.Log, batch.Record) {
		return nil
	}
	arrivalSeconds := cmp.Or(batch.Record, &idempotency.Record{}).ArrivalSeconds
	if isConflicting {
		return d.Resender.resendConflictingBatch(ctx, d.Log, batch, arrivalSeconds)
	} else if isPartlyLost {
		return d.Resender.returnRows(ctx, d.Log, recovered.partition, offset, rows, arrivalSeconds)
	}
	return d.Resender.resendCopy(ctx, d.Log, batch, arrivalSeconds)
}
