package multiraft

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/status"
)

const (
	// fullBatchBytes of proposals are appended without delay: the fixed costs
	// of an fsync and a message are small beside those of so many bytes.
	fullBatchBytes = 512 << 10
	// Below minConcurrency nothing waits: a lone client overlaps with the
	// state machine's own periodic entries.
	minConcurrency = 3
	// concurrencyWindowTicks is the period after which the concurrency is measured again.
	concurrencyWindowTicks = 5
	// A batch of largeBatchCount proposals has spread its fixed costs, and waits at most maxLargeBatchDelay.
	// The throughput of senders with a fixed number of requests in flight is inverse to that delay.
	largeBatchCount    = 8
	maxLargeBatchDelay = 25 * time.Millisecond
)

// proposalQueue holds accepted proposals until the loop appends them.
//
// Group commit: a batch is appended at the next multiple of its delay on the wall clock, so the commits
// of all groups share their wake-ups, and the calls that follow them. It is appended earlier if it has
// as many proposals as were recently outstanding at once, because then no other proposer can be expected.
// A lone proposer never waits. journal/decisions/aligned-commits.md has the measurements.
type proposalQueue struct {
	entries   []*raftpb.Entry
	dataBytes int64
	// The first of entries was proposed at startedAt, and they are appended by dueAt.
	startedAt, dueAt time.Time
	// The backlog is what was appended but is not being applied yet.
	backlogBytes int64
	backlogCount int
	// peakCounts is the most proposals outstanding in this window and in the last.
	peakCounts [2]int
}

func (q *proposalQueue) isBatchFull() bool {
	peakCount := max(q.peakCounts[0], q.peakCounts[1])
	return q.dataBytes >= fullBatchBytes || peakCount < minConcurrency || len(q.entries) >= peakCount
}

// computeLargeBatchDelay returns a divisor of maxDelay, so that large batches keep the commit times of small ones.
func computeLargeBatchDelay(maxDelay time.Duration) time.Duration {
	return maxDelay / ((maxDelay + maxLargeBatchDelay - 1) / maxLargeBatchDelay)
}

// scheduleBatch sets q.dueAt to the next multiple of commitDelay after wallTime, unless a waiting batch is due earlier.
func (q *proposalQueue) scheduleBatch(wallTime time.Time, commitDelay time.Duration) {
	now := time.Now()
	if dueAt := now.Add(wallTime.Truncate(commitDelay).Add(commitDelay).Sub(wallTime)); len(q.entries) == 1 {
		q.startedAt, q.dueAt = now, dueAt
	} else if dueAt.Before(q.dueAt) {
		q.dueAt = dueAt
	}
}

func (g *Group) getMaxCommitDelay() time.Duration {
	return cmp.Or(g.config.MaxCommitDelay, g.host.config.MaxCommitDelay)
}

// GetCommitDelay returns how long the last batch was allowed to wait, or the delay of a large batch if that is longer.
func (g *Group) GetCommitDelay() time.Duration { return time.Duration(g.lastCommitDelay.Load()) }

// Propose queues data for the log, if this replica leads in term. It never
// blocks or calls the StateMachine. Proposals are appended in order; if an
// accepted one is not appended, no later one of term is, and
// SetLeadership(term, false) follows. data must not be empty, and the caller
// must not modify it afterwards.
//
// The error is status.NotLeader, status.TooLarge, or status.Unavailable while
// too many bytes wait to be applied. After an error, data is not appended.
func (g *Group) Propose(term uint64, data []byte) error {
	if len(data) > MaxEntryBytes {
		return status.Errorf(status.TooLarge, "log entry has %d bytes, limit is %d", len(data), MaxEntryBytes)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	q := &g.proposals
	if term == 0 || term != g.proposalTerm {
		return g.newNotLeaderError()
	}
	if pendingBytes := q.dataBytes + q.backlogBytes; pendingBytes > maxBacklogBytes {
		return status.Errorf(status.Unavailable, "log of group %d has %d bytes that are not applied", g.config.GroupID, pendingBytes)
	}
	q.entries = append(q.entries, &raftpb.Entry{Data: data})
	q.dataBytes += int64(len(data))
	q.peakCounts[0] = max(q.peakCounts[0], len(q.entries)+q.backlogCount)
	switch maxDelay := g.getMaxCommitDelay(); {
	case len(q.entries) == 1:
		q.scheduleBatch(g.host.env.Now(), maxDelay)
	case len(q.entries) == largeBatchCount:
		q.scheduleBatch(g.host.env.Now(), computeLargeBatchDelay(maxDelay))
	case !q.isBatchFull():
		return nil
	}
	signal(g.wake)
	return nil
}

// CountDiscardedProposals returns how many of the last proposals of term, whose leadership
// has ended, certainly are in no log.
func (g *Group) CountDiscardedProposals(term uint64) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if term != g.endedTerm {
		return 0
	}
	return g.discardedCount
}

// flushProposals appends the queued proposals if their batch is due or
// isForced is set. Otherwise it returns how long they must still wait.
func (r *replica) flushProposals(isForced bool) time.Duration {
	l := r.leadership
	r.continueHandover()
	// Raft drops proposals during a transfer, so they wait for its end.
	if basic := r.node.BasicStatus(); l.successor != 0 || basic.RaftState != raft.StateLeader || basic.LeadTransferee != raft.None {
		return 0
	}
	r.mutex.Lock()
	q := &r.proposals
	entries := q.entries
	if len(entries) == 0 {
		r.mutex.Unlock()
		return 0
	}
	if delay := time.Until(q.dueAt); delay > 0 && !isForced && !q.isBatchFull() {
		r.mutex.Unlock()
		return delay
	}
	r.lastCommitDelay.Store(int64(max(q.dueAt.Sub(q.startedAt), computeLargeBatchDelay(r.getMaxCommitDelay()))))
	r.recordQueue()
	l.standby.windowBytes += q.dataBytes
	q.backlogBytes += q.dataBytes
	q.backlogCount += len(entries)
	q.entries, q.dataBytes = nil, 0
	r.mutex.Unlock()

	r.host.metrics.proposals.Add(float64(len(entries)))
	r.host.metrics.proposalBatches.Inc()
	if err := r.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.config.ReplicaID), Entries: entries}); err != nil {
		// The checks above exclude every cause. Continuing would leave a gap.
		panic(err)
	}
	return 0
}

func (r *replica) startConcurrencyWindow() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.proposals.peakCounts = [2]int{0, r.proposals.peakCounts[0]}
}
