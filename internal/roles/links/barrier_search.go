package links

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// runBarrierSearches ends each read barrier by a search for the pending markers before it, while this controller leads.
// Discovery ends it too, but only after every earlier erasure, whose linked records a read may return anyway.
func (s *Searcher) runBarrierSearches(ctx context.Context) {
	backoff := platform.Backoff{Min: searchRetryDelay, Max: maxSearchRetryDelay}
	for ctx.Err() == nil {
		ledgerChanged := s.Ledger.Changed()
		// The discovery reads the same copies, and reports those that fail.
		if err := s.searchOpenBarrier(ctx); err != nil {
			_ = backoff.Wait(ctx)
			continue
		}
		backoff.Reset()
		select {
		case <-ledgerChanged:
		case <-ctx.Done():
		}
	}
}

func (s *Searcher) searchOpenBarrier(ctx context.Context) error {
	if s.Ledger.State().GetOpenBarrier() == 0 {
		return nil
	}
	if err := s.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	barrier, err := s.findSearchableBarrier()
	if barrier == 0 || err != nil {
		return err
	}
	request := discovery.Request{
		Map: s.Controller.Map(), After: barrier, Through: barrier, Head: s.Ledger.Head(), ReadRules: s.readRules,
		Commit: func(ctx context.Context, found discovery.Findings) (logpos.Sequence, error) {
			_, err := s.commitLateLinks(ctx, found, nil)
			return s.Ledger.Head(), err
		},
		// The provisional entries hide their traces by themselves.
		ScanQueuedMarkers: func(visit func([]link.Marker)) error {
			_, err := s.scanQueuedMarkers(visit)
			return err
		},
	}
	if err := s.config.Finder.ResolveLoggedMarkers(ctx, request); err != nil {
		return err
	}
	return ledger.Propose(ctx, s.Ledger.Commands.EndBarrier, &ledger.EndBarrierRequest{Sequence: barrier})
}

// findSearchableBarrier returns the open read barrier, or 0 if there is none or only the discovery can end it.
func (s *Searcher) findSearchableBarrier() (logpos.Sequence, error) {
	state, clusterMap := s.Ledger.State(), s.Controller.Map()
	if state.IsRestoring || len(clusterMap.Partitions) == 0 || !ledger.BarrierSearchGate.IsOpen(clusterMap.ClusterVersion) {
		return 0, nil
	}
	if queueID, err := ledger.FindQueueID(s.Group); queueID != nil || err != nil {
		return 0, err
	}
	// Lost entries can include the link tombstones of an erasure that a client has seen completed.
	gaps, err := ledger.ListGaps(s.Group, nil)
	if err != nil || slices.ContainsFunc(*gaps, func(gap ledger.SequenceGap) bool {
		return !gap.IsUnconfirmed && gap.Through >= state.GetLastDiscovered()
	}) {
		return 0, err
	}
	return state.GetOpenBarrier(), nil
}
