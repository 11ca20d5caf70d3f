package store

import (
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// checkRemovalInResolvedTrace is checkRemoval that also gives row, which an earlier matcher may have stored, the trace that ingest now would.
func (r *removalRecorder) checkRemovalInResolvedTrace(view *tombstone.View, row *record.Row, attempt uint64) (bool, error) {
	traceID := resolveStoredTraceID(view, row)
	// Another copy may have removed row under its stored ID.
	if isErased, err := r.checkRemoval(view, row, attempt); isErased || err != nil || traceID == row.TraceID {
		return isErased, err
	}
	moveRecord(row, traceID)
	return r.checkRemoval(view, row, attempt)
}

// moveRecord gives row traceID, its otlp.ResolveTraceID. The owners of a placeholder are not those of that trace.
func moveRecord(row *record.Row, traceID [16]byte) {
	if otlp.HasPlaceholderTraceID(row) {
		row.Owners = nil
	}
	otlp.SetResolvedTraceID(row, traceID)
}

// resolveStoredTraceID returns the trace of row under the matcher of view.
func resolveStoredTraceID(view *tombstone.View, row *record.Row) [16]byte {
	if view.Matcher().GetVersion() < subject.TraceMatcherVersion {
		return row.TraceID
	}
	return otlp.ResolveTraceID(row)
}

// addDerivedLinks queues the links of the erased row. A sweep can remove it before the scan of the upgrade has given it its trace.
func (r *removalRecorder) addDerivedLinks(view *tombstone.View, row *record.Row) error {
	traceID := resolveStoredTraceID(view, row)
	if traceID == row.TraceID {
		return r.set.derivedLinks.AddErasedRecord(view, row, r.findUnstoredOwners, r.isDeferrable)
	}
	// No round has stored a link of row to that trace, and its Owners would claim so.
	moved := *row
	moved.TraceID, moved.Owners = traceID, nil
	return r.set.derivedLinks.AddErasedRecord(view, &moved, r.findUnstoredOwners, r.isDeferrable)
}

// FindUnresolvedSegments reports whether a segment after offset may have a record that the scan of the upgrade
// still moves to another trace, which no lookup of that trace finds. In a Shard, those are in the rounds (after, through].
func (s *Snapshot) FindUnresolvedSegments(view *tombstone.View, offset logpos.Offset) (after, through layout.Round, isFound bool) {
	upgradeVersion := view.Matcher().GetTraceUpgradeVersion()
	if upgradeVersion == 0 {
		return 0, 0, false
	}
	s.chain.set.mutex.Lock()
	defer s.chain.set.mutex.Unlock()
	for _, e := range s.entries {
		if e.offsets.Through <= offset || e.stamp.Rules >= upgradeVersion {
			continue
		}
		if !isFound {
			after, isFound = layout.Round(e.offsets.After), true
		}
		through = layout.Round(e.offsets.Through)
	}
	return after, through, isFound
}
