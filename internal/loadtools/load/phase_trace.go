package load

import (
	"fmt"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/phasetrace"
)

// recordBatchPhases adds the spans of a new batch that was due at scheduledAt and has been sent since sentAt.
func (r *servicesRun) recordBatchPhases(ack client.Ack, scheduledAt, sentAt time.Time) {
	var partition, offset uint64
	if !r.config.Phases.IsActive() {
		return
	} else if _, err := fmt.Sscanf(ack.Position, "%d:%d", &partition, &offset); err != nil {
		return
	}
	span := phasetrace.Span{Kind: "batch", Name: "schedule", Key: phasetrace.MakePositionKey(partition, offset), StartedAt: scheduledAt, EndedAt: sentAt}
	r.config.Phases.Record(span)
	span.Name, span.Value, span.StartedAt, span.EndedAt = "send", int64(ack.AttemptCount), sentAt, time.Time{}
	r.config.Phases.Record(span)
}
