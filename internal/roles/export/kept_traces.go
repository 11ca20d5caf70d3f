package export

import (
	"context"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// An export can outlive the stored records of a shared trace, so its holder reports that trace for the receipt.

// keptTraceSet holds the traces that the values of user.id share. No other subject of the erasure can remove those.
type keptTraceSet map[tombstone.KeptTrace]struct{}

// addRows adds the shared trace of each of rows that names a subject which view erases. The Subjects of rows must be set.
func (s keptTraceSet) addRows(view *tombstone.View, rows []record.Row) error {
	// That matcher implies the cluster version of Config.RecordKeptTraces.
	if view.Matcher().GetVersion() < subject.TraceMatcherVersion {
		return nil
	}
	groups := view.Matcher().KeyGroups()
	var named []record.Owner
	for index := range rows {
		row := &rows[index]
		if !row.CanLink() || !groups.IsShared(row.Owners, link.PersonKey) {
			continue
		}
		if erasure, err := view.FindErasure(row.NamedSubjects()); err != nil {
			return err
		} else if erasure == 0 {
			continue
		}
		// Unlike NamedSubjects, the owners have no subject for a match that links no trace, such as a comparison.
		named = view.Matcher().AppendNamedSubjects(named[:0], row)
		for _, owner := range named {
			if erasure, isErased, err := view.Lookup(owner.Digest); err != nil {
				return err
			} else if isErased {
				s[tombstone.KeptTrace{Erasure: erasure, TraceHash: view.Digester().HashTrace(&row.TraceID)}] = struct{}{}
			}
		}
	}
	return nil
}

// reportKeptTraces calls Config.RecordKeptTraces until it succeeds. It precedes the watermark of the holder.
func (e *localExport) reportKeptTraces(ctx context.Context, traces keptTraceSet) error {
	if len(traces) == 0 {
		return nil
	}
	return e.manager.retryUntilDone(ctx, "report the shared traces of an export", func(ctx context.Context) error {
		return e.manager.config.RecordKeptTraces(ctx, slices.Collect(maps.Keys(traces)))
	})
}
