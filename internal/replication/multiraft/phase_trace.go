package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/phasetrace"
)

// recordMessage adds a span for the arrival of entries, or of their acknowledgement.
func (h *Host) recordMessage(received *envelope) {
	if !h.env.Phases.IsActive() {
		return
	}
	span, m := phasetrace.Span{Kind: "raft", Peer: uint64(received.node), StartedAt: time.Now()}, received.message
	switch {
	case m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0:
		span.Name = "receive"
	case m.GetType() == raftpb.MsgAppResp && !m.GetReject():
		span.Name = "acknowledged"
	default:
		return
	}
	span.Key, span.EndedAt = phasetrace.MakePositionKey(received.groupID, m.GetIndex()+uint64(len(m.GetEntries()))), span.StartedAt
	h.env.Phases.Record(span)
}

// recordWrite adds the span of a write of entries that has lasted since startedAt.
func (g *Group) recordWrite(entries []*raftpb.Entry, startedAt time.Time) {
	if len(entries) > 0 {
		key := phasetrace.MakePositionKey(g.config.GroupID, entries[len(entries)-1].GetIndex())
		g.host.env.Phases.Record(phasetrace.Span{Kind: "raft", Name: "write", Key: key, StartedAt: startedAt})
	}
}

// recordQueue adds the span of the queued proposals, which are appended next. The caller holds r.mutex.
func (r *replica) recordQueue() {
	q := &r.proposals
	r.host.env.Phases.Record(phasetrace.Span{
		Kind: "raft", Name: "queue", Key: phasetrace.MakePositionKey(r.config.GroupID, r.lastIndex+uint64(len(q.entries))),
		Value: q.dueAt.Sub(q.startedAt).Microseconds(), StartedAt: q.startedAt,
	})
}
