package discovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// Until the scan of the upgrade has passed a segment, its records with a trace ID in text are in no trace. A read of the
// records of traces therefore lacks those, and says so with a row of unresolvedTrace, which has the rounds of such segments.

// unresolvedTrace is the digest of no trace.
var unresolvedTrace record.TraceDigest

// ErrUnresolvedTraces is the error of a search for derived links that has to wait for the scan of the upgrade.
var ErrUnresolvedTraces = errors.New("the scan of the upgrade has not given all stored records their traces yet")

var movedRecordsGate = version.NewGate("discovery.moved_records", 3)

// findMovedSince returns readRequest.MovedSince, or 0 unless p is the search for late links. That can neither defer its
// verdicts nor wait for the scan. The nodes index what it reads, so it reads only the values that count for its markers.
func (p *pass) findMovedSince(summariesByTrace map[record.TraceDigest]*evidence) time.Duration {
	if p.writtenMarkers == nil || p.isDerived || !movedRecordsGate.IsOpen(p.Map.ClusterVersion) {
		return 0
	}
	oldestPending := AnyArrival
	for _, summary := range summariesByTrace {
		oldestPending = min(oldestPending, cmp.Or(summary.oldestPending, AnyArrival))
	}
	return max(p.findOldestValueArrival(oldestPending), 1)
}

// omitUnverifiedRounds limits the tombstones of each trace to one horizon before its pending marker, because
// the values that keep earlier records may be in unscanned segments before p.movedSince.
func (p *pass) omitUnverifiedRounds(summariesByTrace map[record.TraceDigest]*evidence) {
	current, horizon := p.GetLayout(), p.Horizon.Get()
	for _, summary := range summariesByTrace {
		first := current.Committed + 1
		for _, window := range current.Windows {
			if !window.IsEmpty() && window.NewestArrival+horizon >= summary.oldestPending {
				first = window.After + 1
				break
			}
		}
		summary.omitsEarlierRounds = true
		summary.rounds.omitBefore(first)
		summary.lateRounds.omitBefore(first)
		for index := range summary.erased {
			summary.erased[index].unownedRounds.omitBefore(first)
		}
	}
}

// appendUnresolvedRows appends to frame a row of unresolvedTrace for each source that has such segments.
func (s *scan) appendUnresolvedRows(frame []byte) []byte {
	if !s.request.ReadsRecords || s.request.ReviewsRecords || s.selection.Traces == nil && !s.request.ListsTraceIDs {
		return frame
	}
	for index := range s.sources {
		opened := &s.sources[index]
		if opened.result.Error != nil {
			continue
		}
		if after, through, isFound := opened.snapshot.FindUnresolvedSegments(s.view, opened.selection.After); isFound {
			unresolved := row{trace: unresolvedTrace}
			if opened.isShard {
				unresolved.rounds = roundRange{after + 1, through}
			}
			frame = appendRow(frame, &unresolved)
		}
	}
	return frame
}

// collectRecordEvidence is collectEvidence that adds the rounds of each row of unresolvedTrace to rounds. A search for derived links
// fails at such a row: the missing records may share or veto its traces. Reads wait for every other search, which therefore continues,
// and either defers its verdicts or has those records.
func (p *pass) collectRecordEvidence(summariesByTrace map[record.TraceDigest]*evidence, rounds *roundRange) func(*row) error {
	collect := collectEvidence(summariesByTrace)
	return func(current *row) error {
		if current.trace != unresolvedTrace {
			return collect(current)
		}
		if p.needsAllNodes {
			return ErrUnresolvedTraces
		}
		p.hasUnresolvedRecords = true
		rounds.extend(current.rounds)
		return nil
	}
}

// DeferredLink states that Trace names Owner, and that a later search has to decide whether that links it.
type DeferredLink struct {
	Trace record.TraceDigest
	Owner record.Owner
}

// deferUnverifiedLinks replaces each tombstone of found that would erase a trace from before the upgrade by a release of its
// owner and a deferred link, because unscanned records may share or veto that trace. The release has no Shared marker.
// An erasure through p.After is not deferred, because no later pass reads its retained links.
func (p *pass) deferUnverifiedLinks(found *Findings, summariesByTrace map[record.TraceDigest]*evidence) {
	for index := range found.Links {
		erased := &found.Links[index]
		if !erased.IsShared && erased.Erasure > p.After && p.findOldestValueArrival(summariesByTrace[erased.Trace].oldestArrival) <= p.History.OutdatedThrough {
			found.Deferred = append(found.Deferred, DeferredLink{erased.Trace, erased.Owner})
			erased.SetVerdict(link.Vetoed)
			erased.InvalidatesOwner = true
		}
	}
}

// removeUnverifiedOwners returns owners, those of a record of trace, without the subjects that only records and derived links show,
// if unscanned records may share or veto that trace. The erasure of such a subject takes a search that waits for the scan.
func (p *pass) removeUnverifiedOwners(trace record.TraceDigest, owners []record.Owner) []record.Owner {
	if !p.hasUnresolvedRecords {
		return owners
	}
	return slices.DeleteFunc(owners, func(owner record.Owner) bool {
		return link.GetKind(owner) == link.Subject && !slices.Contains(p.linkedOwners[trace], owner)
	})
}

// addIncompleteChunks lowers the result of GetIncompleteArrival to the records that can link the rows of chunks.
func (r *ownerResolver) addIncompleteChunks(chunks []Chunk) {
	oldestArrival, _ := findOldestArrival(r.initial)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, chunk := range chunks {
		r.incompleteArrival = min(r.incompleteArrival, max(oldestArrival, findArrivalAfter(r.initial, chunk.AfterRound)-r.finder.Horizon.Get()))
	}
}

// findArrivalAfter returns the OldestArrival of the window of pinned in which the rows after round start, or 0.
func findArrivalAfter(pinned *layout.Layout, round layout.Round) time.Duration {
	for _, window := range slices.Backward(pinned.Windows) {
		if !window.IsEmpty() && window.After <= round {
			return window.OldestArrival
		}
	}
	return 0
}

func (r *ownerResolver) GetIncompleteArrival() (arrival time.Duration, isIncomplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.incompleteArrival, r.incompleteArrival != AnyArrival
}
