package partition

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// proposal is an entry that the leader has proposed.
type proposal struct {
	// claim is the ingest ID that the proposal holds until it ends, if any.
	claim *Digest
	size  int
	// done is closed when the entry is applied at offset, or when leadership ends with offset 0.
	done   chan struct{}
	offset uint64
	// isDiscarded is set if the entry has not reached the log.
	isDiscarded bool
	// rows receives the rows of the entry, if it has any.
	rows *proposedRows
	// hasUnlistedTraces is set while the entry has link rows that rows.namedTraces lacks.
	hasUnlistedTraces atomic.Bool
}

// leadership is the state of a leader for one term, guarded by replica.mutex.
// Its first fields describe the log including the proposals that are not applied yet.
type leadership struct {
	erased    watermark.Stamp
	openSlots slotSet
	durable   uint64
	// mapVersion and recoveryCount are as in state.
	mapVersion, recoveryCount uint64
	// sealMapVersion is the newest map under which this leader has released slots.
	sealMapVersion uint64
	// The entries, rows and uncompressed bytes since the last cut, at cutAt.
	uncutEntryCount, uncutRowCount, uncutBodyBytes int
	cutAt, firstUncutAt                            time.Time
	uncutRows                                      *proposedRows
	// cutInterval is that of the open range.
	cutInterval time.Duration
	// mustCut asks for a cut without delay.
	mustCut bool
	// isTagged is set once the tag of the term is proposed.
	isTagged bool

	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
	// wake interrupts the wait of runLeadership.
	wake          chan struct{}
	proposals     []*proposal
	proposedBytes int
	// claims holds the ingest IDs with an attempt in flight. A channel is made
	// for the first waiter and closed when the attempt ends.
	claims map[Digest]chan struct{}
	// unwrittenByID has the number of the newest of replica.unwrittenRecords with each ID.
	unwrittenByID map[Digest]int
	// inheritedOffset is the offset of the last batch of an earlier term. After a recovery it also exceeds
	// the offsets of the batches that the log has lost, which storage may have.
	inheritedOffset uint64
	// storageThrough is the durable offset that each storage replica has reported.
	storageThrough map[cluster.Epoch]uint64
	// confirmedAt is a time after which a quorum still followed this leader.
	confirmedAt time.Time
	// fullSpills holds the recent reports of the followers that have no space.
	fullSpills map[cluster.Epoch]fullSpillReport
}

func (r *replica) newLeadership(term uint64) *leadership {
	l := &leadership{
		erased: r.state.Erased, openSlots: r.state.OpenSlots, durable: r.state.Durable,
		mapVersion: r.state.MapVersion, recoveryCount: r.state.RecoveryCount,
		uncutRows:       new(proposedRows),
		mustCut:         true,
		term:            term,
		wake:            make(chan struct{}, 1),
		claims:          map[Digest]chan struct{}{},
		inheritedOffset: max(r.getLastBatchOffset(), partitionrpc.ComputeOffset(r.recoveryCount, 0)),
		storageThrough:  map[cluster.Epoch]uint64{},
		fullSpills:      map[cluster.Epoch]fullSpillReport{},
	}
	l.unwrittenByID = make(map[Digest]int, len(r.unwrittenRecords))
	for index := range r.unwrittenRecords {
		l.unwrittenByID[r.unwrittenRecords[index].ID] = r.releasedRecordCount + index
	}
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	return l
}

// getLastBatchOffset returns an offset that no applied record exceeds and that the next segment reaches.
func (r *replica) getLastBatchOffset() uint64 {
	if r.uncut != nil {
		return r.uncut.batches[len(r.uncut.batches)-1].offset
	}
	return r.state.CutOffset
}

// endLeadership fails the proposals in flight. They may still commit under the next leader.
func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership = nil
	l.cancel()
	for len(l.proposals) > 0 {
		l.proposals[0].isDiscarded = len(l.proposals) <= r.group.CountDiscardedProposals(l.term)
		l.completeProposal(0, nil)
	}
}

// completeProposal ends the oldest proposal. A leader applies its own entries
// in the order in which it proposed them.
func (l *leadership) completeProposal(offset uint64, target *segmentRange) {
	oldest := l.proposals[0]
	l.proposals[0], l.proposals = nil, l.proposals[1:]
	l.proposedBytes -= oldest.size
	oldest.offset = offset
	if oldest.rows != nil && target != nil {
		target.proposed = oldest.rows
	}
	if oldest.hasUnlistedTraces.Load() && target != nil {
		target.unlistedOffset = offset
	}
	if oldest.claim != nil {
		l.releaseClaim(*oldest.claim)
	}
	close(oldest.done)
}

func (l *leadership) releaseClaim(id Digest) {
	if released := l.claims[id]; released != nil {
		close(released)
	}
	delete(l.claims, id)
}

func (l *leadership) wakeUp() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// proposeLocked appends data to the log after every earlier proposal. The caller holds r.mutex.
func (r *replica) proposeLocked(l *leadership, data []byte) (*proposal, error) {
	if r.leadership != l {
		return nil, r.newNotLeaderError()
	}
	if err := r.group.Propose(l.term, data); status.Is(err, status.NotLeader) {
		return nil, r.newNotLeaderError()
	} else if err != nil {
		return nil, err
	}
	proposed := &proposal{size: len(data), done: make(chan struct{})}
	l.proposals = append(l.proposals, proposed)
	l.proposedBytes += len(data)
	if isBoundary(data) {
		l.uncutEntryCount, l.uncutRowCount, l.uncutBodyBytes, l.cutAt, l.mustCut = 0, 0, 0, time.Now(), false
		l.uncutRows = new(proposedRows)
	} else if l.uncutEntryCount++; l.uncutEntryCount == 1 {
		l.firstUncutAt = time.Now()
		l.wakeUp()
	}
	return proposed, nil
}

// discardedError is the error of an entry that will never commit, as in a handover.
type discardedError struct{ error }

func (e discardedError) Unwrap() error { return e.error }

// waitForProposal returns nil once proposed is committed and applied.
func (r *replica) waitForProposal(ctx context.Context, proposed *proposal) error {
	select {
	case <-proposed.done:
		if proposed.isDiscarded {
			return discardedError{r.newNotLeaderError()}
		}
		if proposed.offset == 0 {
			return r.newNotLeaderError()
		}
		return nil
	case <-ctx.Done():
		return status.Errorf(status.Unavailable, "partition %d did not commit in time: %v", r.partition, ctx.Err())
	}
}

// commit proposes data and waits until it is applied. onProposed, if set, runs
// under r.mutex before any later proposal.
func (r *replica) commit(ctx context.Context, l *leadership, data []byte, onProposed func()) error {
	r.mutex.Lock()
	proposed, err := r.proposeLocked(l, data)
	if err == nil && onProposed != nil {
		onProposed()
	}
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return r.waitForProposal(ctx, proposed)
}

func (r *replica) newNotLeaderError() error {
	leader, _ := r.resolveNode(r.group.Status().Leader)
	if leader == r.host.View.LocalID() {
		leader = 0
	}
	return &status.Error{Code: status.NotLeader, Message: fmt.Sprintf("partition %d has no leader on this node", r.partition), Leader: uint64(leader)}
}

func (r *replica) getLeadership() (*leadership, error) {
	r.mutex.Lock()
	l := r.leadership
	r.mutex.Unlock()
	if l == nil {
		return nil, r.newNotLeaderError()
	}
	return l, nil
}

// describeLeadershipLocked returns the report of the leader. The caller holds r.mutex.
func (r *replica) describeLeadershipLocked(raftStatus multiraft.Status) cluster.LeaderReport {
	l := r.leadership
	report := cluster.LeaderReport{
		Partition: r.partition, Term: l.term, MapVersion: r.state.MapVersion, OpenSlots: r.state.OpenSlots,
		Members: convertIDs[cluster.Epoch](slices.Concat(raftStatus.Voters, raftStatus.Learners)), IngestRefusal: r.describeFullFollowerLocked(l),
	}
	for _, voter := range raftStatus.Voters {
		if slices.Contains(raftStatus.CaughtUp, voter) {
			report.Synced = append(report.Synced, cluster.Epoch(voter))
		}
	}
	for _, storage := range r.getPlacement().Storage {
		if through, reported := l.storageThrough[storage.Epoch]; reported && through >= l.durable && storage.State == cluster.ReplicaActive {
			report.Synced = append(report.Synced, storage.Epoch)
		}
	}
	return report
}
