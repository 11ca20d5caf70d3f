package discovery

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// A link row has what its records named under the rules of their arrival, and the first release wrote none.
// So only the records from before a rule change show the values and the rounds of their trace. Those rounds
// include the records with an erased owner, which an earlier matcher may have kept and stripped of it.

// AnyArrival is later than every arrival.
const AnyArrival time.Duration = math.MaxInt64

// History is what a pass needs from the ledger for the records that precede a rule change.
type History struct {
	// OutdatedThrough is an uptime after which no record has arrived under earlier rules, or 0 if none ever has.
	OutdatedThrough time.Duration
	// Rules is the newest rule version.
	Rules logpos.Sequence
	// HasMovedRecords, which only Finder.InvalidateOwners needs, is set if the scan of an upgrade moves records into their traces.
	HasMovedRecords bool
	// ListDigests returns those of the tombstones with the sequence erasure.
	ListDigests func(erasure logpos.Sequence) ([]record.SubjectDigest, error)
	// The cluster has recorded no link before UnlinkedBefore, in Unix nanoseconds. CountUnlinkedErasures
	// returns how many subjects the first release has erased until then, or at least link.MaxValueCount.
	UnlinkedBefore        uint64
	CountUnlinkedErasures func() (int, error)
	// SharedTraces, unless nil, keeps the Shared markers that no link row has.
	SharedTraces SharedTraceStore
	// ReadRetainedOwners, unless nil, returns the values of the sorted traces that have no link row and whose records another erasure has removed.
	ReadRetainedOwners func(traces []record.TraceDigest) (map[record.TraceDigest][]record.Owner, error)
}

// arrivalRange is the cluster uptimes from first until both last and the rows of lastRound.
type arrivalRange struct {
	first, last time.Duration
	lastRound   layout.Round
}

func (r *arrivalRange) overlaps(window *layout.Window) bool {
	return window.NewestArrival >= r.first && (window.OldestArrival <= r.last || window.After < r.lastRound)
}

// newOutdatedRange returns the arrivals from first until the last rule change. Only the rounds
// bound those records with certainty, because a row can precede the OldestArrival of its window.
func (p *pass) newOutdatedRange(first time.Duration) *arrivalRange {
	return &arrivalRange{first, p.History.OutdatedThrough, p.GetLayout().FindOutdatedRound(p.History.Rules)}
}

// addRecordEvidence adds the records that may lack link rows to the summaries of the result of selectErasedTraces.
func (p *pass) addRecordEvidence(ctx context.Context, traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) error {
	if p.History.OutdatedThrough == 0 && !p.isDerived {
		return nil
	}
	selected, arrivals := p.selectErasedTraces(traces, summariesByTrace)
	if selected == nil {
		return nil
	}
	if !p.isDerived {
		p.recordOffsets = p.findOutdatedOffsets()
	}
	p.movedSince = p.findMovedSince(summariesByTrace)
	defer func() { p.movedSince = 0 }()
	err := p.readRecords(ctx, traces, selected, arrivals, summariesByTrace)
	if p.recordOffsets = nil; err != nil {
		return err
	}
	if p.movedSince != 0 && p.hasUnresolvedRecords {
		p.omitUnverifiedRounds(summariesByTrace)
	}
	return p.reviewContestedTraces(ctx, traces, arrivals.first, summariesByTrace)
}

// addExpiredEvidence reads the records of the windows that findUnknownRounds adds to a tombstone because their
// link rows have expired. Their owners may veto the pending marker, or be its ninth value.
func (p *pass) addExpiredEvidence(ctx context.Context, pinned *layout.Layout, traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) error {
	expired, horizon := p.summaries.summarizeLayout(pinned).expired, p.Horizon.Get()
	if len(expired) == 0 || p.writtenMarkers == nil || p.isDerived {
		return nil
	}
	var selected []record.TraceDigest
	arrivals := &arrivalRange{first: AnyArrival, last: expired[len(expired)-1].NewestArrival}
	for _, trace := range traces {
		if summary := summariesByTrace[trace]; summary.oldestPending != 0 && summary.oldestPending-horizon <= arrivals.last && summary.erasesRecords(p.KeyGroups) {
			selected, arrivals.first = append(selected, trace), min(arrivals.first, summary.oldestPending-horizon)
		}
	}
	if selected == nil {
		return nil
	}
	p.recordOffsets = make([]logpos.Offset, len(p.offsets))
	defer func() { p.recordOffsets = nil }()
	return p.readRecords(ctx, traces, encodeHashes(selected), arrivals, summariesByTrace)
}

// outdatedOffsets has an offset of each partition after which every record has arrived later than through.
type outdatedOffsets struct {
	through time.Duration
	offsets []logpos.Offset
}

// findOutdatedOffsets returns the offsets of the first pass after History.OutdatedThrough. Once rounds
// have passed them, a search reads no record of a partition. A recovery can give records later offsets.
func (p *pass) findOutdatedOffsets() []logpos.Offset {
	if p.Clock.GetUptime() <= p.History.OutdatedThrough {
		return p.offsets
	}
	known := p.outdatedOffsets.Load()
	if known == nil || known.through != p.History.OutdatedThrough || !slices.EqualFunc(known.offsets, p.offsets, func(earlier, current logpos.Offset) bool {
		return earlier <= current && partitionrpc.GetRecoveryCount(earlier) == partitionrpc.GetRecoveryCount(current)
	}) {
		known = &outdatedOffsets{p.History.OutdatedThrough, p.offsets}
		p.outdatedOffsets.Store(known)
	}
	return known.offsets
}

// readRecords adds the records of selected, a readRequest.Traces among traces, that are not regrouped or in a window with arrivals.
func (p *pass) readRecords(ctx context.Context, traces []record.TraceDigest, selected []byte, arrivals *arrivalRange, summariesByTrace map[record.TraceDigest]*evidence) error {
	request := readRequest{Traces: selected, ReadsRecords: true, UnlinkedBefore: p.History.UnlinkedBefore}
	p.recordArrivals = arrivals
	defer func() { p.recordArrivals = nil }()
	linkedValueCounts := make([]int, len(traces))
	for index, trace := range traces {
		linkedValueCounts[index] = len(summariesByTrace[trace].listValues(link.PersonKey))
	}
	var unresolvedRounds roundRange
	_, err := p.readRows(ctx, request, Cursor{}, p.collectRecordEvidence(summariesByTrace, &unresolvedRounds))
	for index, trace := range traces {
		summariesByTrace[trace].lateRounds.extend(unresolvedRounds)
		// A phone can send old times to any release. Its values then have link rows.
		if summary := summariesByTrace[trace]; !p.isDerived && len(summary.listValues(link.PersonKey)) == linkedValueCounts[index] {
			summary.hasUnlinkedRecord = false
		}
	}
	return err
}

// selectErasedTraces returns, as readRequest.Traces, those of the sorted traces that would lose
// records, at least without a veto of earlier rules, and the arrivals at which their values may lack link rows.
func (p *pass) selectErasedTraces(traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) (selected []byte, _ *arrivalRange) {
	var erased []record.TraceDigest
	oldestArrival := p.Clock.GetUptime()
	for _, trace := range traces {
		if summary := summariesByTrace[trace]; summary.erasesRecords(p.KeyGroups) || p.History.OutdatedThrough != 0 && summary.hasVerdict(p.KeyGroups, link.Vetoed) {
			erased, oldestArrival = append(erased, trace), min(oldestArrival, summary.oldestArrival)
		}
	}
	if selected = encodeHashes(erased); p.isDerived {
		return selected, &arrivalRange{first: -AnyArrival, last: AnyArrival}
	}
	return selected, p.newOutdatedRange(p.findOldestValueArrival(oldestArrival))
}

// findOldestValueArrival returns the earliest arrival of a value that counts for a link with linkArrival.
// A link reaches back one horizon, and the values that keep those records one more.
func (p *pass) findOldestValueArrival(linkArrival time.Duration) time.Duration {
	return linkArrival - 2*p.Horizon.Get()
}

// listValues returns the subjects of key among e.owners.
func (e *evidence) listValues(key record.KeyID) []record.Owner {
	return slices.DeleteFunc(slices.Clone(e.owners), func(known record.Owner) bool { return known.Key != key || link.GetKind(known) != link.Subject })
}

// mayLackLinkRows reports whether an erased value of a trace may be in no link row under the layout pinned.
func (p *pass) mayLackLinkRows(pinned *layout.Layout) bool {
	return p.History.OutdatedThrough != 0 || p.isDerived || p.summaries.summarizeLayout(pinned).hasLostLinks || p.hasRecentLoss() ||
		slices.ContainsFunc(p.Map.Partitions, func(placement cluster.Partition) bool { return len(placement.AcceptedDamage) > 0 })
}

// erasesRecords reports whether the trace of e is linked to an erased owner.
func (e *evidence) erasesRecords(groups link.KeyGroups) bool {
	return e.hasVerdict(groups, link.Linked)
}

// hasVerdict reports whether one of the erased owners of e has verdict.
func (e *evidence) hasVerdict(groups link.KeyGroups, verdict link.Verdict) bool {
	return slices.ContainsFunc(e.erased, func(erased erasedOwner) bool { return e.decideLink(groups, erased.Owner) == verdict })
}

// countDroppedValues makes the trace of summary shared if a pending marker stands for its ninth
// value. The stored record with that value is erased, and may have left no link row.
func (p *pass) countDroppedValues(summary *evidence) error {
	for _, marker := range summary.erased {
		values := summary.listValues(marker.Key)
		if link.GetKind(marker.Owner) != link.Pending || len(values) != link.MaxValueCount {
			continue
		}
		digests, err := p.History.ListDigests(marker.erasure)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(values, func(value record.Owner) bool { return slices.Contains(digests, value.Digest) }) {
			summary.owners = link.AddOwner(summary.owners, link.NewSharedMarker(marker.Key))
		}
	}
	return nil
}
