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
)

// proposalQueue holds accepted proposals until the loop appends them.
//
// Group commit: a batch is appended MaxCommitDelay after the previous one, or
// as soon as it has as many proposals as were recently outstanding at once,
// because then no other proposer can be expected. A lone proposer never waits.
// journal/decisions/partition-log.md has the measurements.
type proposalQueue struct {
	entries   []*raftpb.Entry
	dataBytes int64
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

// GetMaxCommitDelay returns the longest time that a proposal waits for others.
func (h *Host) GetMaxCommitDelay() time.Duration { return h.config.MaxCommitDelay }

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
	if len(q.entries) == 1 || q.isBatchFull() {
		signal(g.wake)
	}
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
	now := time.Now()
	if delay := l.lastFlush.Add(cmp.Or(r.config.MaxCommitDelay, r.host.config.MaxCommitDelay)).Sub(now); delay > 0 && !isForced && !q.isBatchFull() {
		r.mutex.Unlock()
		return delay
	}
	l.standby.windowBytes += q.dataBytes
	q.backlogBytes += q.dataBytes
	q.backlogCount += len(entries)
	q.entries, q.dataBytes = nil, 0
	r.mutex.Unlock()

	l.lastFlush = now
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
