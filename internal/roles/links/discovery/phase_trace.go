package discovery

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/phasetrace"
)

// recordPhase adds a span of p, of the kind search for written markers, and else of the kind discovery. peer may be 0.
func (p *pass) recordPhase(name string, peer cluster.NodeID, startedAt time.Time, duration time.Duration) {
	if !p.isOnLeader || startedAt.IsZero() {
		return
	}
	kind := "discovery"
	if p.isDerived {
		kind = "derived"
	} else if p.writtenMarkers != nil {
		kind = "search"
	}
	p.Transport.GetPhaseRecorder().Record(phasetrace.Span{
		Kind: kind, Name: name, Peer: uint64(peer), Key: uint64(p.startedAt.UnixMicro()), Value: int64(len(p.writtenMarkers)), StartedAt: startedAt, EndedAt: startedAt.Add(duration),
	})
}

// startPhase returns the function that ends the span name of p.
func (p *pass) startPhase(name string) (end func()) {
	startedAt := p.Transport.GetPhaseRecorder().StartSpan()
	if p.startedAt.IsZero() {
		p.startedAt = startedAt
	}
	return func() { p.recordPhase(name, 0, startedAt, time.Since(startedAt)) }
}
