package links

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

const (
	// A pass reads the state of the queue every queuePollInterval, until no entry has been removed for queueStallTimeout.
	queuePollInterval = 100 * time.Millisecond
	queueStallTimeout = 20 * time.Second
)

// findLinks is Finder.FindLinks, which leaves the provisional entries to their own search. If hasErasures, it returns only once
// those have their link tombstones too: a marker names the first erasure of its subject, which one of the pass may repeat.
func (d *discoverer) findLinks(ctx context.Context, request discovery.Request, hasErasures bool) (discovery.Cursor, error) {
	// Under steady late links every pass skips some entries, so the cursor follows one pass behind.
	if state, err := ledger.ReadProvisionalState(d.Group); err != nil {
		return request.Cursor, err
	} else if state.RemovedCount >= d.skippedThrough {
		request.Cursor = request.Cursor.SkipQueuedMarkers()
	}
	var skippedThrough uint64
	request.ScanQueuedMarkers = func(visit func([]link.Marker)) (err error) {
		skippedThrough, err = d.scanQueuedMarkers(visit)
		return err
	}
	request.ReadRules = d.readRules
	cursor, err := d.config.Finder.FindLinks(ctx, request)
	if d.skippedThrough = max(d.skippedThrough, skippedThrough); err != nil || !hasErasures {
		return cursor, err
	}
	if isRemoved, err := d.waitForRemoval(ctx, skippedThrough); err != nil {
		return request.Cursor, err
	} else if isRemoved {
		return cursor, nil
	}
	// This pass either resolves the markers, or names what blocks their search.
	request.ScanQueuedMarkers, request.Head = nil, max(request.Head, d.Ledger.Head())
	return d.config.Finder.FindLinks(ctx, request)
}

// scanQueuedMarkers visits the markers of the provisional entries, and returns the number of the last one, or 0.
func (s *Searcher) scanQueuedMarkers(visit func([]link.Marker)) (lastNumber uint64, _ error) {
	state, err := ledger.ReadProvisionalState(s.Group)
	if err != nil {
		return 0, err
	}
	var markers []link.Marker
	err = ledger.ScanProvisionalGroups(s.Group, state.RemovedCount, func(entries provisional.Entries, through uint64) bool {
		markers, lastNumber = entries.AppendMarkers(markers[:0]), through
		visit(markers)
		return true
	})
	return lastNumber, err
}

// waitForRemoval reports whether the provisional entries through the number through were removed before the queue stalled.
func (d *discoverer) waitForRemoval(ctx context.Context, through uint64) (isRemoved bool, _ error) {
	var removedCount uint64
	for progressedAt := time.Now(); time.Since(progressedAt) < queueStallTimeout; {
		state, err := ledger.ReadProvisionalState(d.Group)
		if err != nil || state.RemovedCount >= through {
			return err == nil, err
		}
		if state.RemovedCount > removedCount {
			removedCount, progressedAt = state.RemovedCount, time.Now()
			d.recordProgress()
		}
		if err := platform.Sleep(ctx, queuePollInterval); err != nil {
			return false, err
		}
	}
	return false, nil
}
