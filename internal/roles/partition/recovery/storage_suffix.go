package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// A cut after maxUncutImportCount idempotency records keeps the log and its memory short.
	maxUncutImportCount = 10_000
	importRetryDelay    = 500 * time.Millisecond
	importReadTimeout   = 10 * time.Second
)

// CommitFunc proposes the entry data, followed by a cut if mustCut, and waits until it is applied.
type CommitFunc func(data []byte, mustCut bool) error

// ImportStorageSuffixes imports each pending element of cluster.Partition.StorageSuffixes, until ctx, that of a leader, ends.
func ImportStorageSuffixes(ctx context.Context, log *raftlog.Log, table *raftlog.Table, commitEntry CommitFunc) {
	for ctx.Err() == nil {
		log.Mutex.Lock()
		index, terms := log.State.ImportedTailCount, log.State.Terms
		log.Mutex.Unlock()
		if index >= len(log.StorageSuffixes) {
			return
		}
		err := (&suffixImport{ctx: ctx, log: log, table: table, commitEntry: commitEntry, offsets: log.StorageSuffixes[index], terms: terms}).run()
		if err == nil {
			err = commitEntry(logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{ImportedTailCount: index + 1}), false)
		}
		if err != nil && ctx.Err() == nil {
			log.Logger.Warn("the import of idempotency records from storage failed and is retried", "error", err)
			_ = platform.Sleep(ctx, importRetryDelay)
		}
	}
}

// suffixImport makes the idempotency records and drop counts of offsets agree with the segments that storage has there.
type suffixImport struct {
	ctx         context.Context
	log         *raftlog.Log
	table       *raftlog.Table
	commitEntry CommitFunc
	offsets     cluster.OffsetRange
	terms       partitionrpc.Terms
	// unconfirmed holds the records of the seed in offsets that storage has not confirmed. A lost leader may have overwritten them.
	unconfirmed      map[protocol.Digest]idempotency.LoggedRecord
	uncutRecordCount int
}

// run can be repeated after any error.
func (s *suffixImport) run() error {
	// An entry before the first cut would have an offset of the lost log.
	if err := s.log.Changed.WaitUntil(s.ctx, func() bool {
		s.log.Mutex.Lock()
		defer s.log.Mutex.Unlock()
		return s.log.State.RecoveryCount >= s.log.RecoveryCount
	}); err != nil {
		return err
	}
	s.unconfirmed = map[protocol.Digest]idempotency.LoggedRecord{}
	_, err := s.table.Write()
	if err == nil {
		err = s.table.Stored.ForEachRecord(s.offsets.After, s.offsets.Through, func(logged *idempotency.LoggedRecord) bool {
			if logged.Partition == s.log.Partition {
				s.unconfirmed[logged.ID] = *logged
			}
			return true
		})
	}
	if err == nil {
		err = s.importFromAnyStorage()
	}
	if err != nil {
		return err
	}
	revoked := slices.Collect(maps.Values(s.unconfirmed))
	for index := range revoked {
		revoked[index].Offset = revokedOffset
	}
	return s.commitRecords(revoked)
}

// importFromAnyStorage succeeds once one storage replica has supplied all the offsets, or each has supplied
// what it has. A replica has no outcomes from before it has joined.
func (s *suffixImport) importFromAnyStorage() error {
	var errs []error
	for _, storage := range s.log.GetPlacement().Storage {
		if storage.State == cluster.ReplicaDestroying || s.log.View.Map().FindNode(storage.Node).Quarantined {
			continue
		}
		through, hasGap, err := s.importFromStorage(storage.Node)
		if through >= s.offsets.Through && !hasGap {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// importFromStorage returns the offset through which it has imported the outcomes of the storage replica on node.
func (s *suffixImport) importFromStorage(node cluster.NodeID) (through logpos.Offset, hasGap bool, err error) {
	for through = s.offsets.After; through < s.offsets.Through; {
		ctx, cancel := context.WithTimeout(s.ctx, importReadTimeout)
		response, err := partitionrpc.ReadOutcomesMethod.Call(ctx, s.log.Transport, transport.To(node), &partitionrpc.ReadOutcomesRequest{Partition: s.log.Partition, After: through})
		if cancel(); err != nil {
			return through, hasGap, err
		}
		// The recovered log itself has supplied these.
		page := slices.DeleteFunc(*response, func(outcomes partitionrpc.Outcomes) bool {
			return partitionrpc.GetRecoveryCount(outcomes.Through) > partitionrpc.GetRecoveryCount(s.offsets.Through)
		})
		if err := s.importPage(page); err != nil || len(page) == 0 {
			return through, hasGap, err
		}
		for _, outcomes := range page {
			through, hasGap = outcomes.Through, hasGap || outcomes.After > through
		}
	}
	return through, hasGap, nil
}

func (s *suffixImport) importPage(page []partitionrpc.Outcomes) error {
	// One entry must hold only the newest record of an ID.
	newest := map[protocol.Digest]idempotency.LoggedRecord{}
	var confirmedThrough logpos.Offset
	for _, outcomes := range page {
		records, err := outcomes.DecodeRecords(s.offsets)
		if err != nil {
			return err
		}
		for _, logged := range records {
			newest[logged.ID] = logged
		}
		commonOffset, _ := outcomes.Terms.FindCommonOffset(s.terms)
		confirmedThrough = max(confirmedThrough, min(commonOffset, outcomes.Through))
	}
	// The newest total of an erasure spares the commits of its earlier ones.
	for _, outcomes := range slices.Backward(page) {
		if err := s.importDropTotals(outcomes.DropTotals); err != nil {
			return err
		}
	}
	if err := s.commitRecords(slices.Collect(maps.Values(newest))); err != nil {
		return err
	}
	maps.DeleteFunc(s.unconfirmed, func(id protocol.Digest, logged idempotency.LoggedRecord) bool {
		_, isReplaced := newest[id]
		return isReplaced || logged.LogOffset <= confirmedThrough
	})
	return nil
}

func (s *suffixImport) commitRecords(records []idempotency.LoggedRecord) error {
	if len(records) == 0 {
		return nil
	}
	s.uncutRecordCount += len(records)
	mustCut := s.uncutRecordCount >= maxUncutImportCount
	if mustCut {
		s.uncutRecordCount = 0
	}
	return s.commitEntry(logentry.EncodeImport(records), mustCut)
}

// importDropTotals raises the totals of the log to stored. No batch adds to them meanwhile.
func (s *suffixImport) importDropTotals(stored []idempotency.Drop) error {
	var missing []logentry.DropCount
	for _, total := range stored {
		logged, err := s.table.ReadDropTotals(total.Sequence)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(logged, func(other idempotency.Drop) bool { return other.Service == total.Service }); index >= 0 {
			total.Count -= min(total.Count, logged[index].Count)
		}
		if total.Count > 0 {
			missing = append(missing, logentry.NewDropCount(total))
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return s.commitEntry(logentry.EncodeDrops(missing), false)
}
