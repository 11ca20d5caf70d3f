package discovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// roundRange is the rounds in [first, last]. The zero value is empty.
type roundRange struct{ first, last layout.Round }

func (r *roundRange) extend(other roundRange) {
	if r.last == 0 {
		*r = other
	} else if other.last != 0 {
		*r = roundRange{min(r.first, other.first), max(r.last, other.last)}
	}
}

func (r *roundRange) omitBefore(first layout.Round) {
	if r.first = max(r.first, first); r.first > r.last {
		*r = roundRange{}
	}
}

// erasedOwner is an erased subject or a pending marker of one trace.
type erasedOwner struct {
	owner
	// unownedRounds covers the regrouped records of the trace that do not carry the owner.
	unownedRounds roundRange
}

// Beyond maxTrackedOwnerCount erased owners, as in a shared trace, the tombstones of a trace cover all its rounds.
const maxTrackedOwnerCount = 32

// evidence summarizes the link rows of one trace. The order of the rows and repeated rows have no effect.
type evidence struct {
	// owners is the merged owner list.
	owners []record.Owner
	erased []erasedOwner
	// named is the part of owners that addCurrentOwners has added, and withdrawn what removeWithdrawnIdentities has removed.
	named, withdrawn []record.Owner
	// storedMarkers holds the Shared markers that a stored link row has.
	storedMarkers []record.Owner
	// written is the owners of the argument of keepWrittenMarkers.
	written []owner
	// hasUnlinkedRecord is set if a row has isUnlinked.
	hasUnlinkedRecord bool
	// hasUnvetoedMention is set if a round may have stored an erased mention as an owner.
	hasUnvetoedMention bool
	// omitsEarlierRounds is set by omitUnverifiedRounds.
	omitsEarlierRounds bool
	// erasedSet holds the owners of erased, and is nil up to maxTrackedOwnerCount of them.
	erasedSet map[record.Owner]bool
	// rounds covers every regrouped record, and lateRounds those before a late link.
	rounds, lateRounds                          roundRange
	oldestPending, oldestArrival, newestArrival time.Duration
}

// newSummaries returns count empty ones. Each has room for the one erased owner of a usual trace, without an allocation of its own.
func newSummaries(count int) []evidence {
	summaries, owners, erased := make([]evidence, count), make([]record.Owner, count), make([]erasedOwner, count)
	for index := range summaries {
		summaries[index].owners, summaries[index].erased = owners[index:index:index+1], erased[index:index:index+1]
	}
	return summaries
}

func (e *evidence) addRow(added *row) {
	for _, current := range added.owners {
		e.owners = link.AddOwner(e.owners, current.Owner)
		switch kind := link.GetKind(current.Owner); {
		case kind == link.Shared && added.arrival != 0:
			e.storedMarkers = link.AddOwner(e.storedMarkers, current.Owner)
		case kind == link.Late:
			e.lateRounds.extend(roundRange{layout.Round(link.GetMarkerNumber(current.Owner)), added.rounds.last})
		case kind == link.Pending && (e.oldestPending == 0 || added.arrival < e.oldestPending):
			e.oldestPending = added.arrival
		}
		if current.erasure != 0 {
			e.addErasedOwner(current)
		}
	}
	for index := 0; index < len(e.erased) && e.erasedSet == nil; index++ {
		if erased := &e.erased[index]; link.GetKind(erased.Owner) == link.Pending || !slices.Contains(added.owners, erased.owner) {
			erased.unownedRounds.extend(added.rounds)
		}
	}
	e.rounds.extend(added.rounds)
	e.hasUnlinkedRecord = e.hasUnlinkedRecord || added.isUnlinked
	if added.arrival != 0 {
		e.oldestArrival, e.newestArrival = min(cmp.Or(e.oldestArrival, added.arrival), added.arrival), max(e.newestArrival, added.arrival)
	}
}

func (e *evidence) addErasedOwner(added owner) {
	if e.erasedSet[added.Owner] || e.erasedSet == nil && slices.ContainsFunc(e.erased, func(known erasedOwner) bool { return known.Owner == added.Owner }) {
		return
	}
	if e.erased = append(e.erased, erasedOwner{added, e.rounds}); len(e.erased) > maxTrackedOwnerCount {
		if e.erasedSet == nil {
			e.erasedSet = map[record.Owner]bool{}
		}
		for _, erased := range e.erased[len(e.erasedSet):] {
			e.erasedSet[erased.Owner] = true
		}
	}
}

// appendLinks appends a link tombstone for each erased owner and each result of listMergedOwners. unknownRounds covers the
// records whose link rows are gone. The tombstones lack the fields that all traces share.
func (e *evidence) appendLinks(dst []tombstone.Link, trace record.TraceDigest, unknownRounds roundRange, groups link.KeyGroups) []tombstone.Link {
	for _, erased := range e.erased {
		rounds := erased.unownedRounds
		if e.erasedSet != nil {
			rounds = e.rounds
		}
		rounds.extend(e.lateRounds)
		rounds.extend(unknownRounds)
		found := tombstone.Link{
			Erasure: erased.erasure, Owner: erased.Owner, Trace: trace, FirstRound: rounds.first, LastRound: rounds.last, Protection: groups.FindProtection(e.owners, erased.Key),
		}
		found.SetVerdict(e.decideLink(groups, erased.Owner))
		found.OmitsEarlierRounds = e.omitsEarlierRounds && !found.IsShared
		dst = append(dst, found)
	}
	for _, merged := range e.listMergedOwners(groups) {
		dst = append(dst, tombstone.Link{
			Erasure: merged.erasure, Owner: merged.Owner, Trace: trace, IsShared: true, IsVetoed: !groups.IsShared(e.owners, merged.Key), InvalidatesOwner: true,
		})
	}
	return dst
}

// GetUnreadThrough reports whether a node may hold link rows that a pass which has ended has not read: copies
// differ after any expiry, loss or recovery. arrival is the newest one of a row that has expired or is lost, or 0.
func (f *Finder) GetUnreadThrough() (arrival time.Duration, mayHaveUnreadRows bool) {
	current := f.GetLayout()
	if current.ExpiredThrough > 0 {
		arrival = f.Clock.GetUptime()
		if index := slices.IndexFunc(current.Windows, func(window *layout.Window) bool { return !window.IsEmpty() }); index >= 0 {
			arrival = current.Windows[index].NewestArrival
		}
	}
	for _, window := range current.Windows {
		if !window.IsEmpty() && (window.HasExpiredLinks || current.HasLostLinks(window)) {
			arrival = max(arrival, window.NewestArrival)
		}
	}
	// Without rounds, each storage replica expires its segments by itself.
	if f.Retention.Get() > 0 {
		arrival = max(arrival, f.Clock.GetUptime()-f.Retention.Get())
	}
	isRecovered := func(placement cluster.Partition) bool {
		return placement.LogRecoveryCount > 0 || placement.GetLastLostOffset() > 0 || len(placement.AcceptedDamage) > 0
	}
	return arrival, arrival > 0 || slices.ContainsFunc(f.View.Map().Partitions, isRecovered)
}

// findUnknownRounds returns the rounds that can hold linked records of trace without a link row.
func (s *layoutSummary) findUnknownRounds(trace record.TraceDigest, known *evidence, horizon time.Duration) (rounds roundRange) {
	for _, window := range s.damaged {
		if window.Shards[layout.LinkShard][window.RouteKey(layout.LinkShard, trace.Hash())].IsLost {
			rounds.extend(roundRange{window.After + 1, window.Through})
		}
	}
	// A pending marker outlives the ordinary link rows of its trace.
	for _, window := range slices.Backward(s.expired) {
		if known.oldestPending == 0 || window.NewestArrival+horizon < known.oldestPending {
			break
		}
		rounds.extend(roundRange{window.After + 1, window.Through})
	}
	return rounds
}
