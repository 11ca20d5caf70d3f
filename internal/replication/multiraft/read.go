package multiraft

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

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
	return g.waitUntilApplied(ctx, round.index)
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
		r.requestReadIndex()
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
	l.read = nil
}
