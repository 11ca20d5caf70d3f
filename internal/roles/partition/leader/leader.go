// Package leader is what a log replica does while it leads: it admits, claims, decodes, filters and proposes
// batches, cuts the log, moves slots, and serves the readers of its spill.
//
// The leader alone decodes a request. It appends one entry for each ingest ID (I1), and none that was
// filtered at an older stamp than the last erasure entry (I2).
package leader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/partition/spill"
	"github.com/torvik/tombline/internal/roles/partition/state"
)

// Leader leads one partition for one term.
type Leader struct {
	node   *Node
	log    *raftlog.Log
	table  *raftlog.Table
	spill  *spill.Writer
	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
	// wake interrupts the wait of runCuts.
	wake    chan struct{}
	credits *creditWindow
	// inheritedOffset is the offset of the last batch of an earlier term. After a recovery it also exceeds
	// the offsets of the batches that the log has lost, which storage may have.
	inheritedOffset logpos.Offset
	startedAt       time.Time
	// termStartOffset is that of the first entry of the term. isTermRecoverable is set once getRecoverableOffset has reached it.
	termStartOffset   logpos.Offset
	isTermRecoverable atomic.Bool
	// isConfirmed is closed by confirmBindings.
	isConfirmed chan struct{}

	// log.Mutex guards the remaining fields.
	hasEnded bool
	proposedState
	openRange
	proposals     []*proposal
	proposedBytes int
	// claims holds the ingest IDs with an attempt in flight. A channel is made
	// for the first waiter and closed when the attempt ends.
	claims map[protocol.Digest]chan struct{}
	// storageThrough is the durable offset that each storage replica has reported.
	storageThrough map[cluster.Epoch]logpos.Offset
	// confirmedAt is a time after which a quorum still followed this leader.
	confirmedAt time.Time
	// awaitedSources holds the partitions that an import of bindings has yet to read, since importStartedAt.
	awaitedSources  map[cluster.PartitionID]bool
	importStartedAt time.Time
	// fullSpills holds the recent reports of the followers that have no space.
	fullSpills map[cluster.Epoch]fullSpillReport
}

// proposedState is a part of state.State, including the proposals that are not applied yet.
type proposedState struct {
	erased                    watermark.Stamp
	openSlots                 state.SlotSet
	fences                    state.Fences
	durable                   logpos.Offset
	mapVersion, recoveryCount uint64
	// sealMapVersion is the newest map under which this leader has released slots.
	sealMapVersion uint64
	// isTagged is set once the tag of the term is proposed.
	isTagged bool
}

// openRange is what the leader has proposed since its last cut, at cutAt.
type openRange struct {
	uncutEntryCount, uncutRowCount, uncutBodyBytes int
	cutAt, firstUncutAt                            time.Time
	uncutRows                                      *batches.ProposedRows
	cutInterval                                    time.Duration
	// mustCut asks for a cut without delay.
	mustCut bool
}

// StartTermLocked returns the Leader of log for term. The caller must call Run, and EndTermLocked when the term ends.
func (n *Node) StartTermLocked(log *raftlog.Log, table *raftlog.Table, writer *spill.Writer, term uint64) *Leader {
	applied := &log.State
	l := &Leader{
		node: n, log: log, table: table, spill: writer, term: term,
		proposedState: proposedState{
			erased: applied.Erased, openSlots: applied.OpenSlots, durable: applied.Durable, mapVersion: applied.MapVersion, recoveryCount: applied.RecoveryCount,
			fences: applied.Fences,
		},
		openRange:       openRange{uncutRows: new(batches.ProposedRows), mustCut: true},
		wake:            make(chan struct{}, 1),
		credits:         newCreditWindow(platform.GetCoreCount()),
		claims:          map[protocol.Digest]chan struct{}{},
		inheritedOffset: max(log.GetLastBatchOffset(), log.GetOffset(0)),
		startedAt:       time.Now(),
		isConfirmed:     make(chan struct{}),
		termStartOffset: applied.Offset,
		storageThrough:  map[cluster.Epoch]logpos.Offset{},
		fullSpills:      map[cluster.Epoch]fullSpillReport{},
	}
	l.ctx, l.cancel = context.WithCancel(log.Context)
	log.IsLeader = true
	writer.StartTermLocked(l.inheritedOffset)
	log.Unwritten.SetIndexed(true)
	return l
}

// Run does the periodic work of l until its term ends.
func (l *Leader) Run() {
	var workers sync.WaitGroup
	defer workers.Wait()
	if l.log.Group.Status().HasReplacedLeader {
		workers.Go(func() { protocol.AnnounceLeadership(l.ctx, l.log.View, l.log.Transport, l.log.Partition) })
		// The node may now lead more than its share, until the controller has planned the handovers.
		workers.Go(func() { control.RequestHeartbeat(l.ctx, l.log.Transport, l.log.View.LocalID()) })
	}
	workers.Go(func() {
		recovery.ImportStorageSuffixes(l.ctx, l.log, l.table, l.commitImport)
		if !l.confirmBindings(l.restoreBindings()) {
			workers.Go(l.confirmAfterUpgrade)
		}
		l.runSlotChanges()
	})
	l.runCuts()
}

// EndTermLocked fails the proposals in flight. They may still commit under the next leader.
func (l *Leader) EndTermLocked() {
	l.hasEnded, l.log.IsLeader = true, false
	l.log.Unwritten.SetIndexed(false)
	l.spill.EndTermLocked()
	l.cancel()
	for len(l.proposals) > 0 {
		l.proposals[0].isDiscarded = len(l.proposals) <= l.log.Group.CountDiscardedProposals(l.term)
		l.completeProposal(0, nil)
	}
}

// confirmLeadership fails unless a quorum has followed this leader within the
// last maxAge. A leader that was paused or cut off may not know that it is deposed.
func (l *Leader) confirmLeadership(ctx context.Context, maxAge time.Duration) error {
	now := time.Now()
	l.log.Mutex.Lock()
	isConfirmed := now.Sub(l.confirmedAt) < maxAge && !l.hasEnded
	l.log.Mutex.Unlock()
	if isConfirmed {
		return nil
	}
	if err := l.log.Group.ReadIndex(ctx); err != nil {
		if ctx.Err() != nil {
			return status.Errorf(status.Unavailable, "partition %d has no quorum: %v", l.log.Partition, err)
		}
		return l.log.NewNotLeaderError()
	}
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if l.hasEnded {
		return l.log.NewNotLeaderError()
	}
	if now.After(l.confirmedAt) {
		l.confirmedAt = now
	}
	return nil
}

// DescribeLocked returns the report of the leader.
func (l *Leader) DescribeLocked(raftStatus multiraft.Status) cluster.LeaderReport {
	report := cluster.LeaderReport{
		Partition: l.log.Partition, Term: l.term, MapVersion: l.log.State.MapVersion, OpenSlots: l.log.State.OpenSlots,
		Members: raftlog.ConvertIDs[cluster.Epoch](slices.Concat(raftStatus.Voters, raftStatus.Learners)), IngestRefusal: cmp.Or(l.describeFullFollowerLocked(), l.describeAwaitedImportLocked()),
		HasStandingQueue: l.credits.hasStandingQueue(), HasReplacedLeader: raftStatus.HasReplacedLeader,
	}
	for _, voter := range raftStatus.Voters {
		if slices.Contains(raftStatus.CaughtUp, voter) {
			report.Synced = append(report.Synced, cluster.Epoch(voter))
		}
	}
	for _, storage := range l.log.GetPlacement().Storage {
		if through, reported := l.storageThrough[storage.Epoch]; reported && through >= l.durable && storage.State == cluster.ReplicaActive {
			report.Synced = append(report.Synced, storage.Epoch)
		}
	}
	return report
}
