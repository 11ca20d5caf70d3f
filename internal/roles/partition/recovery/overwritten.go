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
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// voterTimeout is the time after which a silent log replica counts as possibly rolled back.
const voterTimeout = 2 * time.Second

// OverwriteRepair resends the entries of a log replica that a later leader has overwritten.
type OverwriteRepair struct {
	Uncommitted UncommittedEntries
	log         *raftlog.Log
	resender    Resender
}

// OpenOverwriteRepair loads the overwritten entries of the replica in directory.
func OpenOverwriteRepair(log *raftlog.Log, directory string, resender Resender) (*OverwriteRepair, error) {
	o := &OverwriteRepair{log: log, resender: resender}
	return o, o.Uncommitted.loadEntries(overwrittenFile{fs: log.Env.FS, logger: log.Logger, directory: directory})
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
// of those files that a later leader has replaced, or that the spill or storage may replace, so that the truncation loses none.
func (o *OverwriteRepair) KeepReplacedEntries(partition *cluster.Partition, logDirectory string) error {
	entries, recoveryCount, err := readLogCopies(o.log, logDirectory)
	if err != nil || recoveryCount >= partition.LogRecoveryCount {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry entryCopy) bool {
		decoded, err := logentry.Decode(entry.Data)
		return err != nil || decoded.Kind != logentry.KindBatch && len(decoded.Drops) == 0 || recoveredLog{partition: partition}.isKept(entry)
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
		if offset := logEntry.Offset; terms.FindTerm(offset).Number != logEntry.Term {
			lowestOffset = min(cmp.Or(lowestOffset, offset), offset)
		}
	}
	return lowestOffset
}

// Run empties o.uncommitted whenever it has entries.
func (o *OverwriteRepair) Run() {
	for o.Uncommitted.changed.WaitUntil(o.log.Context, o.HasEntries) == nil {
		entries := o.Uncommitted.listEntries()
		finishedCount, err := o.resendOverwritten(entries)
		removalError := o.Uncommitted.removeEntries(entries[:finishedCount])
		o.log.Group.WriteErrors().RecordResult("removal of overwritten entries", removalError)
		if err != nil {
			o.passUnrelatedErasures()
		}
		if cmp.Or(err, removalError) != nil && platform.Sleep(o.log.Context, resendRetryDelay) != nil {
			return
		}
	}
}

// passUnrelatedErasures lets the replica acknowledge the current tombstones if they match nothing in its entries, whose resend may wait for space.
func (o *OverwriteRepair) passUnrelatedErasures() {
	view, entries := o.log.Tombstones.View(), o.Uncommitted.listEntries()
	if o.Uncommitted.LimitStamp(view.Stamp()) == view.Stamp() {
		return
	}
	if !slices.ContainsFunc(entries, func(entry entryCopy) bool { return mayHaveErasedData(view, entry.Data) }) {
		o.Uncommitted.setPassedStamp(entries, view.Stamp())
	}
}

// mayHaveErasedData is false if the leader would store the entry with data unchanged under view.
func mayHaveErasedData(view *tombstone.View, data []byte) bool {
	entry, err := logentry.Decode(data)
	// A link row of a dropped record may be a marker that still needs its search, or name another erased subject.
	if err != nil || len(entry.DroppedLinks) > 0 {
		return true
	}
	decoded := &batches.Decoded{Linked: batches.Linked{ProbeLimit: batches.UnlimitedProbes}}
	return logentry.DecodeRows(&decoded.Batch, data) != nil || decoded.Filter(view, 0) != nil || decoded.IsModified
}

// resendOverwritten resends each batch of entries that the leader lacks, unless it cannot have been acknowledged.
func (o *OverwriteRepair) resendOverwritten(entries []entryCopy) (finishedCount int, err error) {
	ctx, cancel := context.WithTimeout(o.log.Context, callTimeout)
	defer cancel()
	history, err := o.log.ReadLeaderHistory(ctx)
	if err != nil {
		return 0, err
	}
	getIntactTerm := sync.OnceValues(func() (uint64, bool) { return o.findIntactTerm(ctx) })
	getRecoveredLog := sync.OnceValues(func() (recoveredLog, error) { return readRecoveredLog(ctx, o.log) })
	if partitionrpc.GetRecoveryCount(history.Through) != o.log.RecoveryCount {
		return 0, errors.New("the leader and the replica differ in the number of log recoveries")
	}
	for index, logEntry := range entries {
		if partitionrpc.GetRecoveryCount(logEntry.Offset) < o.log.RecoveryCount {
			recovered, err := getRecoveredLog()
			if err == nil {
				err = o.resender.resendEntryCopy(ctx, o.log, recovered, logEntry)
			}
			if err != nil {
				return index, err
			}
			continue
		}
		// A log that has forgotten the term has been without the replica for long.
		if term := history.Terms.FindTerm(logEntry.Offset); term.Number == 0 || term.Number == logEntry.Term && logEntry.Offset <= history.Through {
			continue
		}
		if intactTerm, isKnown := getIntactTerm(); isKnown && intactTerm <= logEntry.Term {
			continue
		}
		decoded, err := logentry.Decode(logEntry.Data)
		if err != nil {
			return index, err
		}
		// The DivergenceRepair resends such an entry too, and its response must not depend on which of the two is first.
		source := protocol.FromOverwrittenEntry
		if o.isInDivergedTail(logEntry.Offset, history) {
			o.log.SetPosition(&decoded.Record, logEntry.Offset)
			source = protocol.FromDivergedLog
		}
		if err := o.resender.resendEntry(ctx, o.log, logEntry, &decoded, source); err != nil {
			return index, err
		}
	}
	return len(entries), nil
}

// isInDivergedTail reports whether offset follows applied entries that the history of the leader contradicts.
func (o *OverwriteRepair) isInDivergedTail(offset logpos.Offset, history *partitionrpc.History) bool {
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	commonOffset, isKnown := o.log.State.Terms.FindCommonOffset(history.Terms)
	return isKnown && commonOffset < min(o.log.State.Offset, history.Through) && offset > o.log.State.Offset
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
