package store

import (
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// checkRemovalInResolvedTrace is checkRemoval that also gives row, which an earlier matcher may have stored, the trace that ingest now would.
func (r *removalRecorder) checkRemovalInResolvedTrace(view *tombstone.View, row *record.Row, attempt uint64) (bool, error) {
	traceID := otlp.ResolveTraceID(row)
	if traceID == row.TraceID || view.Matcher().GetVersion() < subject.TraceMatcherVersion {
		return r.checkRemoval(view, row, attempt)
	}
	// The owners and the link tombstones of the stored ID count if it is another form of traceID, and not a placeholder.
	if stored := (record.Row{Signal: row.Signal, TraceID: row.TraceID, SpanID: row.SpanID}); otlp.ResolveTraceID(&stored) == [len(traceID)]byte{} {
		row.Owners = nil
	} else if isErased, err := r.checkRemoval(view, row, attempt); isErased || err != nil {
		return isErased, err
	}
	row.TraceID = traceID
	return r.checkRemoval(view, row, attempt)
}
