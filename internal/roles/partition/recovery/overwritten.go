package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// voterTimeout is the time after which a silent log replica counts as possibly rolled back.
const voterTimeout = 2 * time.Second

// OverwriteRepair resends the entries of a log replica that a later leader has overwritten.
type OverwriteRepair struct {
	Uncommitted UncommittedEntries
	log         *raftlog.Log
	resender    Resender
	// spill keeps the links of the records that scrubEntries removes.
	spill *store.Store
	// openedSpillThrough is the end of the spill at the opening.
	openedSpillThrough logpos.Offset
	storage            *storageWatch
	keptLinks          keptLinks
}

// OpenOverwriteRepair loads the overwritten entries of the replica in directory.
func OpenOverwriteRepair(log *raftlog.Log, directory string, spill *store.Store, resender Resender) (*OverwriteRepair, error) {
	o := &OverwriteRepair{log: log, spill: spill, resender: resender, storage: newStorageWatch(log)}
	if spill != nil {
		o.openedSpillThrough = spill.Status().Through
	}
	err := o.Uncommitted.loadEntries(overwrittenFile{fs: log.Env.FS, logger: log.Logger, directory: directory})
	if o.HasEntries() {
		o.storage.shardDownAt.Store(new(time.Now())) // The file may have backups.
	}
	return o, err
}

// AddEntries implements multiraft.GroupConfig.OnUncommitted.
func (o *OverwriteRepair) AddEntries(added []multiraft.Entry) {
	entries := make([]entryCopy, len(added))
	for index, logEntry := range added {
		entries[index] = entryCopy{Offset: o.log.GetOffset(logEntry.Index), Term: logEntry.Term, Data: logEntry.Data}
	}
	o.Uncommitted.addEntries(entries)
}

// KeepReplacedEntries is for the seed of the last recovery of partition, before its log in logDirectory opens. It stores each batch
// of those files that a later leader has replaced, that the spill or storage may replace, or whose rows are lost, so that the truncation loses none.
func (o *OverwriteRepair) KeepReplacedEntries(partition *cluster.Partition, logDirectory string) error {
	entries, recoveryCount, err := readLogCopies(o.log, logDirectory)
	if err != nil || recoveryCount >= partition.LogRecoveryCount {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry entryCopy) bool {
		decoded, err := logentry.Decode(entry.Data)
		return err != nil || decoded.Kind != logentry.KindBatch && len(decoded.Drops) == 0 || recoveredLog{partition: partition}.isKept(entry) && !hasLostRows(partition, entry.Offset)
	})
	if len(entries) == 0 {
		return nil
	}
	o.Uncommitted.addEntries(entries)
	return o.Uncommitted.StoreEntries()
}

// HasEntries reports whether an entry may still have to be resent.
func (o *OverwriteRepair) HasEntries() bool { return len(o.Uncommitted.listEntries()) > 0 }

// FindOverwrittenOffset returns cluster.ReplicaReport.OverwrittenOffset for a log with the applied terms.
func (o *OverwriteRepair) FindOverwrittenOffset(terms partitionrpc.Terms) (lowestOffset logpos.Offset) {
	for _, logEntry := range o.Uncommitted.listEntries() {
		if offset := logEntry.Offset; !logEntry.isBackup && terms.FindTerm(offset).Number != logEntry.Term {
			lowestOffset = min(cmp.Or(lowestOffset, offset), offset)
		}
	}
	return lowestOffset
}

// Run empties o.uncommitted whenever it has entries.
func (o *OverwriteRepair) Run() {
	for o.Uncommitted.changed.WaitUntil(o.log.Context, o.HasEntries) == nil {
		finished, err := o.resendOverwritten(o.Uncommitted.listEntries())
		o.retainResentLinks(finished)
		removalError := o.removeFinishedEntries(finished)
		o.log.Group.WriteErrors().RecordResult("removal of overwritten entries", removalError)
		var scrubError error
		if err != nil {
			scrubError = o.scrubEntries()
		}
		o.log.Group.WriteErrors().RecordResult("scrub of overwritten entries", scrubError)
		if err != nil {
			_ = o.Uncommitted.storeBackups() // The memory keeps them, and the next iteration tries again.
		}
		if cmp.Or(err, removalError) != nil && platform.Sleep(o.log.Context, resendRetryDelay) != nil {
			return
		}
	}
}

// removeFinishedEntries first scrubs the entries if one of finished is partly lost. Its return leaves out the erased records,
// so no leader has derived their links, and the entry can be their last copy.
func (o *OverwriteRepair) removeFinishedEntries(finished []entryCopy) error {
	placement := o.log.GetPlacement()
	if slices.ContainsFunc(finished, func(entry entryCopy) bool { return placement.CountPartialLosses(entry.Offset) > 0 }) {
		if err := o.scrubEntries(); err != nil {
			return err
		}
	}
	return o.Uncommitted.removeEntries(finished)
}

// resendOverwritten resends each batch of entries that the leader lacks, unless it cannot have been acknowledged.
// It returns those of entries that the replica no longer needs.
func (o *OverwriteRepair) resendOverwritten(entries []entryCopy) (finished []entryCopy, err error) {
	ctx, cancel := context.WithTimeout(o.log.Context, callTimeout)
	defer cancel()
	placement, frontier := o.log.GetPlacement(), o.log.Layouts.Layout().GetFrontier(o.log.Partition)
	o.log.Mutex.Lock()
	durable := o.log.State.Durable
	o.log.Mutex.Unlock()
	// durable can be stale after a restart, so the stored offset is compared with that of each entry.
	getStoredOffset := sync.OnceValue(func() logpos.Offset {
		stored, _ := o.storage.findStoredOffset(ctx, placement, durable)
		return stored
	})
	areShardsAvailable := sync.OnceValue(o.storage.areShardsAvailable)
	// The controllers may not have found the holders of a shard down yet, which can be the nodes of the storage replicas.
	isConfirmed := func(offset logpos.Offset) bool {
		return offset <= getStoredOffset() && (offset > frontier || areShardsAvailable())
	}
	// This is the usual start of an idle replica, which needs no leader.
	if !slices.ContainsFunc(entries, func(entry entryCopy) bool {
		return !entry.isBackup || hasLostRows(placement, entry.Offset) || !isConfirmed(entry.Offset)
	}) {
		return entries, nil
	}
	history, err := o.log.ReadLeaderHistory(ctx)
	if err != nil {
		return nil, err
	}
	getIntactTerm := sync.OnceValues(func() (uint64, bool) { return o.findIntactTerm(ctx) })
	getRecoveredLog := sync.OnceValues(func() (recoveredLog, error) { return readRecoveredLog(ctx, o.log) })
	if partitionrpc.GetRecoveryCount(history.Through) != o.log.RecoveryCount {
		return nil, errors.New("the leader and the replica differ in the number of log recoveries")
	}
	resendEntry := func(logEntry entryCopy) error {
		if partitionrpc.GetRecoveryCount(logEntry.Offset) < o.log.RecoveryCount {
			recovered, err := getRecoveredLog()
			if err != nil {
				return err
			}
			return o.resender.resendEntryCopy(ctx, o.log, recovered, logEntry)
		}
		// A log that has forgotten the term has been without the replica for long.
		if term := history.Terms.FindTerm(logEntry.Offset); term.Number == 0 || term.Number == logEntry.Term && logEntry.Offset <= history.Through {
			if hasLostRows(placement, logEntry.Offset) {
				return o.resender.resendLostEntry(ctx, o.log, placement, logEntry, term)
			} else if o.mayBeOnlyInStorage(logEntry.Offset, history.Through) && !isConfirmed(logEntry.Offset) {
				return errStorageUnavailable
			}
			return nil
		}
		// Raft reports an overwritten entry itself, and a diverged one is left to the DivergenceRepair.
		if logEntry.isBackup {
			return nil
		}
		if intactTerm, isKnown := getIntactTerm(); isKnown && intactTerm <= logEntry.Term {
			return nil
		}
		decoded, err := logentry.Decode(logEntry.Data)
		if err != nil {
			return err
		}
		// The DivergenceRepair resends such an entry too, and its response must not depend on which of the two is first.
		if o.isInDivergedTail(logEntry.Offset, history) {
			o.log.SetPosition(&decoded.Record, logEntry.Offset)
			return o.resender.resendEntry(ctx, o.log, logEntry, &decoded, protocol.FromDivergedLog)
		}
		return o.resender.resendEntry(ctx, o.log, logEntry, &decoded, protocol.FromOverwrittenEntry)
	}
	for _, logEntry := range entries {
		switch resendError := resendEntry(logEntry); {
		case resendError == nil:
			finished = append(finished, logEntry)
		case errors.Is(resendError, errStorageUnavailable):
			err = resendError
		default:
			return finished, resendError
		}
	}
	return finished, err
}

// isInDivergedTail reports whether offset follows applied entries that the history of the leader contradicts.
func (o *OverwriteRepair) isInDivergedTail(offset logpos.Offset, history *partitionrpc.History) bool {
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	commonOffset, isKnown := o.log.State.Terms.FindCommonOffset(history.Terms)
	through := min(o.log.State.Offset, history.Through)
	// The tag of a term follows its first entry, so a log that ends between the two only seems to differ.
	local, leader := o.log.State.Terms.FindTerm(through), history.Terms.FindTerm(through)
	if local.Number == leader.Number && local.Start == leader.Start && (local.Tag == 0 || leader.Tag == 0) {
		return false
	}
	return isKnown && commonOffset < through && offset > o.log.State.Offset
}

// findIntactTerm returns a term since which every other log replica has been running, so that none has lost an entry of it.
func (o *OverwriteRepair) findIntactTerm(ctx context.Context) (term uint64, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, voterTimeout)
	defer cancel()
	for _, other := range o.log.GetPlacement().Log {
		if other.Epoch == o.log.Epoch || other.State != cluster.ReplicaActive {
			continue
		}
		firstTerm, err := protocol.FirstTermMethod.Call(ctx, o.log.Transport, transport.To(other.Node), &o.log.Partition)
		if err != nil || *firstTerm == 0 {
			return 0, false
		}
		term = max(term, *firstTerm)
	}
	return term, true
}
