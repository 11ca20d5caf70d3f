package protocol

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/phasetrace"
)

// RecordPhase adds the span "batch." + name of the batch of r, unless r is nil, a replay or a binding. peer may be 0.
func (r *AppendResponse) RecordPhase(phases *phasetrace.Recorder, name string, peer cluster.NodeID, startedAt time.Time) {
	if phases.IsActive() && r != nil && !r.Replayed && r.Binding == nil {
		phases.Record(phasetrace.Span{Kind: "batch", Name: name, Peer: uint64(peer), Key: phasetrace.MakePositionKey(r.Partition, r.Offset), StartedAt: startedAt})
	}
}
