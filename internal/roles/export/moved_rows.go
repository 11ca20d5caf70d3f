package export

import (
	"errors"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The scan of the upgrade moves stored records to their otlp.ResolveTraceID, and erasures link them by that ID. It does not reach exports.

var errOlderTraces = errors.New("the export precedes an upgrade that changed the traces of its rows: create it again")

// checkTraceIDs returns errOlderTraces if e precedes the upgrade of matcher, and that changes the trace of one of rows.
func (e *localExport) checkTraceIDs(matcher *subject.Matcher, rows []record.Row) error {
	for index := 0; index < len(rows) && e.ownerRules < matcher.GetTraceUpgradeVersion(); index++ {
		if otlp.ResolveTraceID(&rows[index]) != rows[index].TraceID {
			return errOlderTraces
		}
	}
	return nil
}

// resolveTraceIDs does for the scanned rows of e, in their array, what the scan of the upgrade may not have done yet.
// It removes those that a link tombstone of their new trace erases, because their store has not masked them.
func (e *localExport) resolveTraceIDs(view *tombstone.View, rows []record.Row) ([]record.Row, error) {
	if upgradeVersion := view.Matcher().GetTraceUpgradeVersion(); upgradeVersion == 0 || e.ownerRules < upgradeVersion {
		return rows, nil
	}
	kept := rows[:0]
	for index := range rows {
		row := &rows[index]
		if traceID := otlp.ResolveTraceID(row); traceID != row.TraceID {
			if otlp.HasPlaceholderTraceID(row) {
				row.Owners = nil
			}
			otlp.SetResolvedTraceID(row, traceID)
			if isErased, err := e.isErasedByLink(view, *row); err != nil {
				return nil, err
			} else if isErased {
				continue
			}
		}
		kept = append(kept, *row)
	}
	return kept, nil
}

// isErasedByLink reports whether the trace of row has a link tombstone and view erases row. row.Subjects need not be set.
func (e *localExport) isErasedByLink(view *tombstone.View, row record.Row) (bool, error) {
	if hasLinks, _, err := view.CheckTrace(&row.TraceID); !hasLinks || err != nil {
		return false, err
	}
	row.Subjects = nil
	view.Matcher().SetSubjects(&row)
	sequence, err := view.CheckRow(&row)
	if sequence != 0 && err == nil {
		err = e.checkUnverifiedLink(view, row)
	}
	return sequence != 0, err
}
