package links

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

var readLinkHistoryMethod = transport.NewMethod[linkHistoryRequest, discovery.HistoryExcerpt]("erasure.read_link_history")

type linkHistoryRequest struct {
	// Traces is a concatenation of trace digests.
	Traces []byte `json:"traces"`
}

// ReadLinkHistory implements discovery.Config.ReadHistory.
func (c *Client) ReadLinkHistory(ctx context.Context, traces []byte) (*discovery.HistoryExcerpt, error) {
	return ledger.CallLeader(ctx, c.control, ledger.WriteTimeout, readLinkHistoryMethod, &linkHistoryRequest{Traces: traces})
}

func (s *evidenceStore) handleReadLinkHistory(ctx context.Context, _ cluster.NodeID, request *linkHistoryRequest) (*discovery.HistoryExcerpt, error) {
	const traceBytes = len(record.TraceDigest{})
	if len(request.Traces)%traceBytes != 0 {
		return nil, status.Errorf(status.InvalidArgument, "the request has %d bytes of traces, expected a multiple of %d", len(request.Traces), traceBytes)
	}
	if err := s.Group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	history := s.GetHistory()
	var traces []record.TraceDigest
	for trace := range slices.Chunk(request.Traces, traceBytes) {
		traces = append(traces, record.TraceDigest(trace))
	}
	slices.SortFunc(traces, func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
	retainedOwners, err := history.ReadRetainedOwners(traces)
	if err != nil {
		return nil, err
	}
	sharedKeys, err := history.SharedTraces.ReadSharedKeys(traces)
	if err != nil {
		return nil, err
	}
	var rows []record.Row
	for _, trace := range traces {
		owners := retainedOwners[trace]
		for _, key := range sharedKeys[trace] {
			owners = link.AddOwner(owners, link.NewSharedMarker(key))
		}
		if len(owners) > 0 {
			rows = append(rows, record.Row{Signal: record.Links, TraceID: trace, Owners: owners})
		}
	}
	erasureCount, err := history.CountUnlinkedErasures()
	excerpt := &discovery.HistoryExcerpt{
		OutdatedThrough: history.OutdatedThrough, UnlinkedBefore: history.UnlinkedBefore, UnlinkedErasureCount: erasureCount, Rows: record.AppendBatch(nil, rows),
	}
	if current := s.Controller.Map(); discovery.PartitionCountGate.IsOpen(current.ClusterVersion) {
		excerpt.PartitionCount = len(current.Partitions)
	}
	return excerpt, err
}

// getOutdatedThrough returns discovery.History.OutdatedThrough.
func (s *Searcher) getOutdatedThrough() time.Duration {
	switch state := s.Ledger.State(); {
	case state.Head.Rules > state.Links.Discovered:
		return discovery.AnyArrival
	case state.Links.OutdatedThrough == 0:
		return 0
	default:
		// The uptime of a collector may be ahead.
		return link.ComputeSettledThrough(state.Links.OutdatedThrough, s.config.Horizon.Get())
	}
}

// GetLinkRules returns the newest rule version, or 0 if no record precedes a rule change, and whether every partition has logged it.
func (s *Searcher) GetLinkRules() (version logpos.Sequence, isLogged bool) {
	switch isUpgraded, state := s.Sequencer.IsUpgraded(), s.Ledger.State(); {
	case !isUpgraded:
		// The rule change of an upgrade may not be committed yet.
		return math.MaxUint64, false
	case state.Head.Rules > state.Links.Discovered:
		return state.Head.Rules, false
	case state.Links.OutdatedThrough == 0:
		return 0, true
	default:
		return state.Head.Rules, true
	}
}

// GetHistory returns what a search needs to know of earlier rules, releases and removals.
func (s *Searcher) GetHistory() discovery.History {
	since := cmp.Or(s.Ledger.State().Links.Since, math.MaxInt64)
	return discovery.History{
		OutdatedThrough: s.getOutdatedThrough(), Rules: s.Ledger.State().Head.Rules, ListDigests: s.listDigests, SharedTraces: sharedTraceStore{s},
		UnlinkedBefore: uint64(since), CountUnlinkedErasures: func() (int, error) { return countUnlinkedErasures(s.Group, since) },
		ReadRetainedOwners: func(traces []record.TraceDigest) (map[record.TraceDigest][]record.Owner, error) {
			return ledger.ReadRetainedOwners(s.Group, traces)
		},
	}
}

// countUnlinkedErasures counts the subjects that the first release has erased before the time since. It stops at link.MaxValueCount.
func countUnlinkedErasures(reader control.Reader, since int64) (subjectCount int, _ error) {
	if isFirstRelease, err := controller.WasFormedWithOlderMatcher(reader, ledger.KeylessMatcherVersion); err != nil || !isFirstRelease {
		return 0, err
	}
	err := ledger.ScanErasures(reader, 0, func(erasure ledger.Erasure) bool {
		if erasure.RequestedAt >= since {
			return false
		}
		subjectCount += erasure.SubjectCount
		return subjectCount < link.MaxValueCount
	})
	return subjectCount, err
}

// listDigests returns those of the tombstones with the sequence erasure.
func (s *Searcher) listDigests(erasure logpos.Sequence) (digests []record.SubjectDigest, err error) {
	appendDigests := func(part *tombstone.Delta) (bool, error) {
		for _, erased := range part.Tombstones {
			if erased.Sequence == erasure {
				digests = append(digests, erased.Digest)
			}
		}
		return part.Through < erasure, nil
	}
	if err := ledger.ScanDeltas(s.Group, erasure-1, appendDigests); err != nil || len(digests) > 0 {
		return digests, err
	}
	// The nodes that had a tombstone from lost controllers keep its first sequence.
	adopted, err := ledger.FindAdoptedDelta(s.Group, erasure)
	if err == nil {
		_, err = appendDigests(&adopted)
	}
	return digests, err
}
