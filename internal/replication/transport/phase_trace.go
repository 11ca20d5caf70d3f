package transport

import (
	"github.com/torvik/tombline/internal/base/phasetrace"
)

// GetPhaseRecorder returns platform.Env.Phases.
func (t *Transport) GetPhaseRecorder() *phasetrace.Recorder { return t.env.Phases }

// recordCall adds the span of call, which has id on c and has ended. call may be nil.
func (c *connection) recordCall(id uint64, call *pendingCall, hasFailed bool) {
	if call == nil || call.startedAt.IsZero() {
		return
	}
	span := phasetrace.Span{Kind: "call", Name: call.name, Peer: uint64(c.route.target.ID), Key: id, StartedAt: call.startedAt}
	if hasFailed {
		span.Value = 1
	}
	c.transport.env.Phases.Record(span)
}
