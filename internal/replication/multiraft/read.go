package multiraft

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/logpos"
)

// A round first asks only the followers that have confirmed the last one, and the others after readHedgeDelay.
const readHedgeDelay = 10 * time.Millisecond

// readQuorum selects the followers for the rounds of a leader. It affects only which heartbeats are sent.
type readQuorum struct {
	// confirmers have been the first voters to respond to the heartbeat with lastContext.
	confirmers  []uint64
	lastContext []byte
	// Only asked get the heartbeats of the round in flight before hedgeAt. It is empty if all do.
	asked   []uint64
	hedgeAt time.Time
}

// readRound is one confirmation of leadership, shared by the readers that
// arrived before it started.
type readRound struct {
	// index and err are set before done is closed.
	done  chan struct{}
	index uint64
	err   error
}

// ReadIndex returns when a quorum has confirmed this replica's leadership
// after the call began, and everything committed by then is applied. On any
// other replica the error is status.NotLeader.
func (g *Group) ReadIndex(ctx context.Context) error {
	g.mutex.Lock()
	if g.proposalTerm == 0 {
		g.mutex.Unlock()
		return g.newNotLeaderError()
	}
	if g.nextRead == nil {
		g.nextRead = &readRound{done: make(chan struct{})}
		signal(g.wake)
	}
	round := g.nextRead
	g.mutex.Unlock()
	select {
	case <-round.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if round.err != nil {
		return round.err
	}
	return g.waitUntilApplied(ctx, logpos.Index(round.index))
}

// startReadRound starts the next round unless one is in flight. It waits for
// an entry of the leader's term, before which its commit index may be stale.
func (r *replica) startReadRound() {
	l := r.leadership
	if l.read != nil || l.firstIndex == 0 {
		return
	}
	r.mutex.Lock()
	l.read, r.nextRead = r.nextRead, nil
	r.mutex.Unlock()
	if l.read != nil {
		l.readNumber++
		q := &l.readQuorum
		q.asked, q.confirmers, q.hedgeAt = q.confirmers, q.asked[:0], time.Now().Add(readHedgeDelay)
		r.requestReadIndex()
	}
}

// hedgeReadRound asks all followers once that is due. Until then it returns the remaining time, and otherwise 0.
func (r *replica) hedgeReadRound() time.Duration {
	q := &r.leadership.readQuorum
	if len(q.asked) == 0 {
		return 0
	}
	if delay := time.Until(q.hedgeAt); delay > 0 {
		return delay
	}
	q.asked = q.asked[:0]
	r.requestReadIndex()
	return 0
}

// admitHeartbeat reports whether m must be sent. The heartbeats of a tick always are.
func (q *readQuorum) admitHeartbeat(m *raftpb.Message, isTick bool) bool {
	if len(m.Context) == 0 {
		return true
	}
	q.lastContext = m.Context
	return isTick || len(q.asked) == 0 || slices.Contains(q.asked, m.GetTo())
}

// recordResponse counts the sender of m, a MsgHeartbeatResp, until the confirmers and the leader are a majority of voters.
func (q *readQuorum) recordResponse(m *raftpb.Message, voters []uint64) {
	if from := m.GetFrom(); len(m.Context) > 0 && bytes.Equal(m.Context, q.lastContext) && len(q.confirmers) < len(voters)/2 &&
		slices.Contains(voters, from) && !slices.Contains(q.confirmers, from) {
		q.confirmers = append(q.confirmers, from)
	}
}

func (r *replica) requestReadIndex() {
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.leadership.readNumber))
}

func (r *replica) finishReadRound(read raft.ReadState) {
	l := r.leadership
	if l == nil || l.read == nil || binary.LittleEndian.Uint64(read.RequestCtx) != l.readNumber {
		return
	}
	l.read.index = read.Index
	close(l.read.done)
	l.read, l.readQuorum.asked = nil, l.readQuorum.asked[:0]
}
