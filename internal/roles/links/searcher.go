package links

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// getCommittedHorizon returns the link horizon without the lower bound that it has during an adoption.
// Nothing expires meanwhile, and ledger.LinkBatch.CanExpire adds any increase that the adoption brings.
func (s *Searcher) getCommittedHorizon() time.Duration {
	clusterMap := s.Controller.Map()
	if !settings.UptimeJumpGate.IsOpen(clusterMap.ClusterVersion) {
		return s.config.Horizon.Get() // That bound is then the only margin for an outdated uptime.
	}
	return clusterMap.Settings.GetLinkHorizon()
}

// proposeLinks completes request with links, which have one SettledThrough, and commits it.
func (s *Searcher) proposeLinks(ctx context.Context, links []tombstone.Link, request *ledger.AppendLinksRequest) (err error) {
	if err := s.Sequencer.PrepareSequences(ctx); err != nil {
		return err
	}
	request.Batch.Horizon = s.getCommittedHorizon()
	request.Batch.ExpiresAt = max(links[0].SettledThrough, s.config.Clock.GetUptime()) + request.Batch.Horizon
	if request.Links, request.EntryCount, err = ledger.EncodeLinks(links); err != nil {
		return err
	}
	// The erasures of queued links may be those of another ledger.
	if request.QueueID == nil {
		if request.KeptTraces, err = s.listKeptTraces(links); err != nil {
			return err
		}
	}
	request.MatchedHead = s.Ledger.Head()
	sets, err := ledger.ListTraceSets(s.Group, 0)
	if err != nil {
		return err
	}
	if request.Downloads, err = ledger.MatchTraceSets(s.Group, sets, links); err != nil {
		return err
	}
	if err := ledger.Propose(ctx, s.Ledger.Commands.AppendLinks, request); err != nil {
		return err
	}
	s.metrics.linkCount.Add(float64(len(links)))
	return nil
}

// FindSubjects completes request, whose ledger.TraceHashes may be unsorted and repeated, and runs it.
func (s *Searcher) FindSubjects(ctx context.Context, request discovery.SubjectRequest) (map[uint64][]record.Owner, error) {
	if len(request.TraceHashes) == 0 {
		return nil, nil
	}
	request.Head = s.Ledger.Head()
	if err := s.Sequencer.WaitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	slices.Sort(request.TraceHashes)
	groups, err := ledger.ReadKeyGroups(s.Group)
	if err != nil {
		return nil, err
	}
	request.Map, request.TraceHashes, request.KeyGroups = s.Controller.Map(), slices.Compact(request.TraceHashes), groups
	return s.config.Finder.FindSubjects(ctx, request)
}

// readRules implements discovery.Request.ReadRules.
func (s *Searcher) readRules() (link.KeyGroups, discovery.History, error) {
	groups, err := ledger.ReadKeyGroups(s.Group)
	return groups, s.GetHistory(), err
}

// searchMarkers commits the link tombstones of markers. limit is ledger.LinkBatch.Limit.
func (s *Searcher) searchMarkers(ctx context.Context, markers []link.Marker, limit *watermark.Stamp) error {
	groups, history, err := s.readRules()
	if err != nil {
		return err
	}
	return s.config.Finder.ResolveMarkers(ctx, discovery.MarkerRequest{
		Markers: markers, IsDerived: limit != nil, KeyGroups: groups, History: history,
		Commit: func(ctx context.Context, found discovery.Findings) (logpos.Sequence, error) {
			return s.commitLateLinks(ctx, found, limit)
		},
	})
}

func (s *Searcher) commitLateLinks(ctx context.Context, found discovery.Findings, limit *watermark.Stamp) (head logpos.Sequence, err error) {
	// Erasures that are not discovered yet wait for these entries, which may mask rows from their discovery.
	batch := ledger.LinkBatch{After: s.Ledger.State().GetDiscovered(ledger.HashLogs(s.Controller.Map())), OldestPending: found.OldestPending, Limit: limit}
	for links := range slices.Chunk(found.Links, ledger.MaxCommandLinkCount) {
		if err := s.proposeLinks(ctx, links, &ledger.AppendLinksRequest{Batch: batch}); err != nil {
			return 0, err
		}
	}
	return 0, nil // A pass for written markers does not mask.
}

// Searcher runs searches for links with the rules and the history of the ledger, and commits their link tombstones.
type Searcher struct {
	ledger.Components
	config  Config
	metrics linkMetrics
	// DiscoveryStatus is nil on a follower.
	discoveryStatus atomic.Pointer[DiscoveryStatus]
}
