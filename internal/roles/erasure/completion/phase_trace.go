package completion

import (
	"github.com/torvik/tombline/internal/base/phasetrace"
)

// recordAcknowledgements adds a span for each consumer of v whose scrubbed sequence has risen since the previous call.
func (m *monitorMetrics) recordAcknowledgements(v *progressSnapshot) {
	previous := m.tracedProgress
	if m.tracedProgress = nil; !m.phases.IsActive() {
		return
	}
	m.tracedProgress = v
	for index := range v.consumers {
		progress := &v.consumers[index]
		sequence := min(progress.scrubbedSequence, v.head.Sequence)
		if previous != nil {
			if earlier := previous.findConsumer(progress.Node, progress.Epoch, progress.Kind); earlier != nil && min(earlier.scrubbedSequence, previous.head.Sequence) >= sequence {
				continue
			}
		}
		m.phases.Record(phasetrace.Span{
			Kind: "watermark", Name: string(progress.Kind), Peer: uint64(progress.Node), Key: uint64(sequence), Value: int64(progress.Epoch),
			StartedAt: v.takenAt, EndedAt: v.takenAt,
		})
	}
}
