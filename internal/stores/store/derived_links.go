package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// An erased record can be the only evidence of its link: it names its subject under a later rule, or its link row is
// lost, damaged or only in a copy that discovery does not read. A set derives that link, stores it before the record is gone,
// and holds its watermark until the ledger has it (I13).

// maxSettledLinkCount derived links share one search of the controller leader.
const maxSettledLinkCount = 1 << 12

// LinkLedger turns derived links into link tombstones.
type LinkLedger interface {
	// HasLostLinks reports whether a recovery has given up link rows that a record in the rounds (after, through] may need.
	HasLostLinks(after, through layout.Round) bool
	// WaitForDiscovery returns the head of the ledger once discovery has passed sequence. HasLostLinks then covers every earlier recovery.
	WaitForDiscovery(ctx context.Context, sequence uint64) (head uint64, err error)
	// SettleDerivedLinks commits a link tombstone for each pending marker of rows.
	// Nothing beyond limit completes before every consumer has applied those.
	SettleDerivedLinks(ctx context.Context, rows []record.Row, limit watermark.Stamp) error
	// RetainLinks keeps the links of rows that have no link row, for the erasures of their subjects. None of
	// those is erased through checkedSequence, and it skips the ones that have been erased since.
	RetainLinks(ctx context.Context, rows []record.Row, checkedSequence uint64) error
	// DepositDerivedLinks commits deposit. The controller leader passes it to Manager.SettleDeposits.
	DepositDerivedLinks(ctx context.Context, deposit *LinkDeposit) error
}

// derivedLink states that a removed record of trace has named an erased subject.
type derivedLink struct {
	trace record.TraceDigest
	// marker is the pending marker of that subject, and named the owner list of the record, with its variants.
	marker record.Owner
	named  []record.Owner
	// The record was in the rounds (afterRound, throughRound], or not regrouped if throughRound is 0.
	afterRound, throughRound layout.Round
	// isInLinkShard is set if a round has stored the link, so that only a loss keeps it from discovery.
	isInLinkShard bool
}

func (d *derivedLink) equals(other derivedLink) bool {
	return d.trace == other.trace && d.marker == other.marker && d.throughRound == other.throughRound &&
		d.isInLinkShard == other.isInLinkShard && slices.Equal(d.named, other.named)
}

// isSettled reports whether view has a link tombstone for d, from a discovery or from another copy of the record.
func (d *derivedLink) isSettled(view *tombstone.View) (bool, error) {
	if d.marker == retainedMarker {
		return d.isObsolete(view)
	}
	links, err := view.FindLinks(d.trace)
	return slices.ContainsFunc(links, func(found tombstone.Link) bool {
		coversRecord := found.Erasure == link.GetMarkerNumber(d.marker) && (d.throughRound == 0 || found.MayMatchRounds(d.afterRound, d.throughRound))
		return found.Owner.Key == d.marker.Key && (found.IsShared || coversRecord)
	}), err
}

// deriveLinks queues the links of row, which view erases, to the erased subjects for which it may have no link row.
func (s *Set) deriveLinks(view *tombstone.View, row *record.Row) error {
	if !row.CanLink() || len(row.NamedSubjects()) == 0 || s.manager.config.Links == nil {
		return nil
	}
	derived, named := derivedLink{trace: view.Digester().DigestTrace(&row.TraceID)}, view.Matcher().AppendNamedSubjects(nil, row)
	derived.afterRound, derived.throughRound = view.GetRounds()
	for _, owner := range named {
		sequence, isErased, err := view.Lookup(owner.Digest)
		if err != nil {
			return err
		}
		if !isErased {
			continue
		}
		if derived.marker = link.NewPendingMarker(owner.Key, sequence); derived.named == nil {
			derived.named = view.Matcher().AddVariantOwners(link.MergeOwners(nil, named), row)
		}
		// An owner is a copy of a link row.
		derived.isInLinkShard = slices.Contains(row.Owners, owner) || derived.throughRound != 0 && view.Stamp().Rules == 0
		if err := s.enqueueUnlessSettled(derived); err != nil {
			return err
		}
	}
	return s.deriveRetainedLinks(view, row, derived, named)
}

// deriveUnreadLinks queues the pending markers that view has added to the link row, which had storedOwners.
// Each replaces an erased subject that discovery has not found in the copy that it has read.
func (s *Set) deriveUnreadLinks(view *tombstone.View, row *record.Row, storedOwners []record.Owner) error {
	for _, owner := range row.Owners {
		if link.GetKind(owner) != link.Pending || slices.Contains(storedOwners, owner) || s.manager.config.Links == nil {
			continue
		}
		derived := derivedLink{trace: row.TraceID, marker: owner}
		derived.named = slices.DeleteFunc(slices.Clone(storedOwners), func(stored record.Owner) bool {
			return link.GetKind(stored) != link.Subject && link.GetKind(stored) != link.Shared
		})
		derived.afterRound, derived.throughRound = view.GetRounds()
		if err := s.enqueueUnlessSettled(derived); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) enqueueUnlessSettled(derived derivedLink) error {
	isSettled, err := derived.isSettled(s.manager.tombstones.View())
	if err == nil && !isSettled {
		s.enqueueDerivedLink(derived)
	}
	return err
}

// runLinkSettlement has the ledger take the oldest derived links, and then deletes them.
func (s *Set) runLinkSettlement(ctx context.Context) (time.Duration, error) {
	if s.manager.config.Links == nil {
		return never, nil
	}
	groups := s.closeDerivedLinkGroups()
	if err := s.depositDerivedLinks(ctx, groups); errors.Is(err, errNotDeposited) {
		return retryDelay / 10, nil
	}
	links, groups, err := s.readOldestDerivedLinks(groups)
	if len(groups) == 0 || err != nil {
		return never, err
	}
	for chunk := range slices.Chunk(links, maxSettledLinkCount) {
		// A failure of the ledger is no error of this disk.
		for backoff := (platform.Backoff{Min: retryDelay / 10, Max: retryDelay}); ; {
			err := s.manager.settleLinks(ctx, chunk, computeLimit(groups))
			if err == nil {
				break
			}
			if backoff.IsLastBelowMax() {
				s.env.Logger.Info("derived links are waiting for the controllers", "directory", s.directory, "error", err)
			}
			if err := backoff.Wait(ctx); err != nil {
				return never, err
			}
			_ = s.depositDerivedLinks(ctx, s.closeDerivedLinkGroups()) // The next iteration repeats it.
		}
	}
	return 0, s.deleteDerivedLinks(groups)
}

// settleLinks passes to the ledger those of links that are not settled after the discovery of their erasures.
func (m *Manager) settleLinks(ctx context.Context, links []derivedLink, limit watermark.Stamp) error {
	if err := m.settleErasedLinks(ctx, slices.DeleteFunc(slices.Clone(links), func(derived derivedLink) bool { return derived.marker == retainedMarker }), limit); err != nil {
		return err
	}
	erased, err := m.retainLinks(ctx, links)
	if err != nil {
		return err
	}
	return m.settleErasedLinks(ctx, erased, limit)
}

// waitForDiscovery returns a view with the head of the ledger, once discovery has passed sequence.
func (m *Manager) waitForDiscovery(ctx context.Context, sequence uint64) (*tombstone.View, error) {
	// A discovery through the rule change also proves that each partition has cut the records before it.
	head, err := m.config.Links.WaitForDiscovery(ctx, max(sequence, m.tombstones.View().Stamp().Rules))
	if err != nil {
		return nil, err
	}
	return m.tombstones.WaitFor(ctx, head)
}

// settleErasedLinks is settleLinks for links without retainedMarker.
func (m *Manager) settleErasedLinks(ctx context.Context, links []derivedLink, limit watermark.Stamp) error {
	if len(links) == 0 {
		return nil
	}
	ledger, sequence := m.config.Links, uint64(0)
	for index := range links {
		sequence = max(sequence, link.GetMarkerNumber(links[index].marker))
	}
	view, err := m.waitForDiscovery(ctx, sequence)
	if err != nil {
		return err
	}
	var rows []record.Row
	isLostByRounds := map[[2]layout.Round]bool{}
	for _, derived := range links {
		if rounds := [...]layout.Round{derived.afterRound, derived.throughRound}; derived.isInLinkShard {
			if _, isKnown := isLostByRounds[rounds]; !isKnown {
				isLostByRounds[rounds] = ledger.HasLostLinks(rounds[0], rounds[1])
			}
			if !isLostByRounds[rounds] {
				continue
			}
		}
		if isSettled, err := derived.isSettled(view); err != nil {
			return err
		} else if !isSettled {
			// A shared marker would displace the pending one from a common row.
			rows = append(rows, record.Row{Signal: record.Links, TraceID: derived.trace, Owners: []record.Owner{derived.marker}},
				record.Row{Signal: record.Links, TraceID: derived.trace, Owners: derived.named})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	return ledger.SettleDerivedLinks(ctx, rows, limit)
}
