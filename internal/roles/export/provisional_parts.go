package export

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// A part can precede the late link of one of its traces. It is neither listed nor served until the link
// tombstone of that trace has shown whether it must be withdrawn (I14).

// findProvisionalEntries returns the current entries if a part that isSelected accepts has a trace of them, else nil.
// caller reads the ledger head. A tombstone view that is taken afterwards has the link tombstones of all other late links.
func (e *localExport) findProvisionalEntries(ctx context.Context, caller cluster.NodeID, isSelected func(*part) bool) (*provisional.View, error) {
	if e.signal == record.Metrics || !e.hasManifest() {
		return nil, nil
	}
	config := &e.manager.config
	if err := config.Provisional.Refresh(ctx, caller); err != nil {
		return nil, err
	}
	entries := config.Provisional.View()
	for _, p := range e.listParts() {
		if entries.IsEmpty() || !isSelected(p) {
			continue
		}
		var hasTrace bool
		err := e.checkPart(ctx, p, config.Tombstones.View(), func() error {
			// The replacement of a withdrawn part can keep such a trace.
			filter := e.loadFilterLocked(p)
			hasTrace = filter == nil || filter.hasAnyTrace(entries.ListHashes())
			return nil
		})
		if err != nil || hasTrace {
			return entries, err
		}
	}
	return nil, nil
}

// waitForLinksOfPart returns once the tombstone set has the link tombstone of each acknowledged late link of the part with partID.
func (e *localExport) waitForLinksOfPart(ctx context.Context, caller cluster.NodeID, partID string) error {
	requested, _, err := e.findPart(partID)
	if err != nil {
		return err
	}
	entries, err := e.findProvisionalEntries(ctx, caller, func(p *part) bool { return p == requested })
	if err != nil || entries == nil {
		return err
	}
	return e.manager.config.Provisional.WaitWhileResolving(ctx, caller, entries, provisional.ReadTimeout)
}

// describeWithLinks is describe, under which e is not ready while a part has a provisional trace.
func (e *localExport) describeWithLinks(ctx context.Context, caller cluster.NodeID) *progress {
	waitContext, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	// The parts of an export that is published during the wait are not checked.
	wasPublished := e.hasManifest()
	entries, err := e.findProvisionalEntries(waitContext, caller, func(*part) bool { return true })
	isAwaited := err == nil && entries != nil
	if isAwaited {
		err = e.manager.config.Provisional.WaitUntilResolved(waitContext, caller, entries, describeTimeout)
	}
	result := e.describe(ctx, e.manager.config.Tombstones.View())
	if err != nil || !wasPublished {
		result.IsReady, result.Parts = false, nil
	}
	if err != nil && isAwaited {
		result.Outage = provisional.ErrUnresolved.Error()
	}
	return result
}

// hasAnyTrace reports whether a row has a trace with one of the sorted hashes.
func (f *subjectFilter) hasAnyTrace(hashes []uint64) bool {
	for _, traces := range [...][]uint64{f.anonymousTraces.compact(), f.identifiedTraces.compact()} {
		if slices.ContainsFunc(hashes, func(hash uint64) bool { _, isFound := slices.BinarySearch(traces, hash); return isFound }) {
			return true
		}
	}
	return false
}
