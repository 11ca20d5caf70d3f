package partition

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// voterTimeout is the time after which a silent log replica counts as possibly rolled back.
const voterTimeout = 2 * time.Second

var (
	// historyMethod returns the committed history of the leader of a partition.
	historyMethod = transport.NewMethod[cluster.PartitionID, partitionrpc.History]("partition.history")
	// firstTermMethod returns multiraft.Status.FirstLeaderTerm of any log replica.
	firstTermMethod = transport.NewMethod[cluster.PartitionID, uint64]("partition.first_term")
)

// uncommittedEntries holds the entries that a later leader may overwrite. A replica learns of a commit after the
// answer, so any of them may be acknowledged, and lost by the other replica that had it in a rollback.
type uncommittedEntries struct {
	// fileMutex guards file, and is acquired before mutex.
	fileMutex platform.Semaphore
	// file exists only while entries is not empty.
	file overwrittenFile

	mutex sync.Mutex
	// entries is replaced, never modified.
	entries []multiraft.Entry
	changed platform.Notifier
}

func compareEntries(first, second multiraft.Entry) int {
	return cmp.Or(cmp.Compare(first.Term, second.Term), cmp.Compare(first.Index, second.Index))
}

func (u *uncommittedEntries) addEntries(added []multiraft.Entry) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entries := slices.Concat(u.entries, added)
	slices.SortFunc(entries, compareEntries)
	u.entries = slices.CompactFunc(entries, func(first, second multiraft.Entry) bool { return compareEntries(first, second) == 0 })
	u.changed.Notify()
}

// loadEntries initializes u with the entries of file.
func (u *uncommittedEntries) loadEntries(file overwrittenFile) (err error) {
	u.fileMutex, u.file = platform.NewSemaphore(1), file
	if u.entries, err = u.file.readEntries(); err != nil || len(u.entries) > 0 {
		return err
	}
	return u.file.removeFile()
}

// storeEntries implements multiraft.GroupConfig.StoreUncommitted.
func (u *uncommittedEntries) storeEntries() error {
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	if entries := u.listEntries(); len(entries) > 0 {
		return u.file.writeEntries(entries)
	}
	return nil
}

// removeEntries removes finished, a part of the last result of listEntries. The file has records,
// so it is deleted before the last entry, whose removal lets the watermark rise.
func (u *uncommittedEntries) removeEntries(finished []multiraft.Entry) error {
	u.fileMutex.AcquireUninterruptibly()
	defer u.fileMutex.Release()
	if len(finished) == len(u.listEntries()) {
		if err := u.file.removeFile(); err != nil {
			return err
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.entries = slices.DeleteFunc(slices.Clone(u.entries), func(entry multiraft.Entry) bool {
		_, isFinished := slices.BinarySearchFunc(finished, entry, compareEntries)
		return isFinished
	})
	u.changed.Notify()
	return nil
}

func (u *uncommittedEntries) listEntries() []multiraft.Entry {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.entries
}

func (r *replica) handleHistory(ctx context.Context, _ *cluster.PartitionID) (*partitionrpc.History, error) {
	_, err := r.confirmLeadership(ctx, 0)
	return new(r.getHistory()), err
}

func (r *replica) getHistory() partitionrpc.History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return partitionrpc.History{Terms: r.state.Terms, Through: r.state.Offset}
}

// GetHistory returns the applied history of the log replica of partition, or the zero value without one.
func (h *Host) GetHistory(partition cluster.PartitionID) partitionrpc.History {
	if r, found := h.replicas.Find(partition); found {
		return r.getHistory()
	}
	return partitionrpc.History{}
}

func (r *replica) readLeaderHistory(ctx context.Context) (history *partitionrpc.History, err error) {
	err = r.host.Router.CallLeader(ctx, r.partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		history, err = historyMethod.Call(ctx, r.host.Transport, transport.To(leader), &r.partition)
		return err
	})
	return history, err
}

func (r *replica) handleFirstTerm(context.Context, *cluster.PartitionID) (*uint64, error) {
	return new(r.group.Status().FirstLeaderTerm), nil
}

// findOverwrittenOffset returns cluster.ReplicaReport.OverwrittenOffset for a log with the applied terms.
func (r *replica) findOverwrittenOffset(terms partitionrpc.Terms) (lowestOffset uint64) {
	for _, logEntry := range r.uncommitted.listEntries() {
		if offset := r.getOffset(logEntry.Index); terms.FindTerm(offset).Number != logEntry.Term {
			lowestOffset = min(cmp.Or(lowestOffset, offset), offset)
		}
	}
	return lowestOffset
}

// runOverwriteRepair empties r.uncommitted whenever it has entries.
func (r *replica) runOverwriteRepair() {
	for r.uncommitted.changed.WaitUntil(r.ctx, func() bool { return len(r.uncommitted.listEntries()) > 0 }) == nil {
		entries := r.uncommitted.listEntries()
		finishedCount, err := r.resendOverwritten(entries)
		removalError := r.uncommitted.removeEntries(entries[:finishedCount])
		r.group.WriteErrors().RecordResult("removal of overwritten entries", removalError)
		if cmp.Or(err, removalError) != nil && platform.Sleep(r.ctx, resendRetryDelay) != nil {
			return
		}
	}
}

// resendOverwritten resends each batch of entries that the leader lacks, unless it cannot have been acknowledged.
func (r *replica) resendOverwritten(entries []multiraft.Entry) (finishedCount int, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, resendTimeout)
	defer cancel()
	history, err := r.readLeaderHistory(ctx)
	if err != nil {
		return 0, err
	}
	getIntactTerm := sync.OnceValues(func() (uint64, bool) { return r.findIntactTerm(ctx) })
	for index, logEntry := range entries {
		offset := r.getOffset(logEntry.Index)
		term := history.Terms.FindTerm(offset)
		// A recovery reports its own loss, and a log that has forgotten the term has been without r for long.
		if partitionrpc.GetRecoveryCount(history.Through) != r.recoveryCount || term.Number == 0 || term.Number == logEntry.Term && offset <= history.Through {
			continue
		}
		if intactTerm, isKnown := getIntactTerm(); isKnown && intactTerm <= logEntry.Term {
			continue
		}
		if err := r.retryBatch(ctx, logEntry); err != nil {
			return index, err
		}
	}
	return len(entries), nil
}

// findIntactTerm returns a term since which every other log replica has been running, so that none has lost an entry of it.
func (r *replica) findIntactTerm(ctx context.Context) (term uint64, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, voterTimeout)
	defer cancel()
	for _, other := range r.getPlacement().Log {
		if other.Epoch == r.epoch || other.State != cluster.ReplicaActive {
			continue
		}
		firstTerm, err := firstTermMethod.Call(ctx, r.host.Transport, transport.To(other.Node), &r.partition)
		if err != nil || *firstTerm == 0 {
			return 0, false
		}
		term = max(term, *firstTerm)
	}
	return term, true
}

// retryBatch sends the batch of logEntry, if it has one, like a retry of its client. It may never have been
// answered, so it gets a new position, and gives way to another payload that has taken its ID.
func (r *replica) retryBatch(ctx context.Context, logEntry multiraft.Entry) error {
	decoded, err := decodeEntry(logEntry.Data)
	if err != nil {
		return err
	}
	batch, err := r.decodeDivergedBatch(logEntry, &decoded)
	if err == nil {
		err = r.host.getResender().resendDrops(ctx, batch, decoded.drops)
	}
	if err != nil || decoded.kind != kindBatch || decoded.isStored {
		return err
	}
	r.logger.Info("resending an overwritten batch that may have been acknowledged", "offset", batch.Offset)
	request := newResentRequest(batch)
	request.resentOutcome = idempotency.AppendRecord(nil, &decoded.outcome)
	if err := r.host.getResender().sendRequest(ctx, request); !status.Is(err, status.Conflict) && !status.Is(err, status.TooLarge) {
		return err
	}
	return nil
}
