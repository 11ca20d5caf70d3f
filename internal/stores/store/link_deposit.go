package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/watermark"
)

// Other copies take a segment without the records that its source has removed, so a derived link can exist on one disk only.
// A set therefore deposits the links that may have no link row with the controllers, whose leader settles them too (I13).

// depositTimeout outlasts an election of the controllers.
const depositTimeout = 3 * time.Second

// LinkDeposit is a copy of derived links in the ledger.
type LinkDeposit struct {
	// Links has the payload format of a file of derived links.
	Links []byte `json:"links"`
	// Rules is at least the rule version under which they were derived.
	Rules uint64 `json:"rules"`
	// Nothing beyond Limit completes until they are settled.
	Limit watermark.Stamp `json:"limit"`
	// IsLost replaces the other fields if their file is damaged. Later receipts state the loss.
	IsLost bool `json:"is_lost,omitempty"`
}

// depositDerivedLinks deposits those of the closed groups that are not deposited yet.
func (s *Set) depositDerivedLinks(ctx context.Context, groups []*derivedLinkGroup) (err error) {
	for _, group := range groups {
		if err = s.depositGroup(ctx, group); err != nil {
			break
		}
	}
	s.derivedLinks.hasDepositFailed.Store(err != nil)
	return err
}

func (s *Set) depositGroup(ctx context.Context, group *derivedLinkGroup) (err error) {
	rules := s.manager.tombstones.View().Stamp().Rules
	s.mutex.Lock()
	links, isDeposited := group.links, group.isDeposited
	s.mutex.Unlock()
	if isDeposited || rules == 0 && !s.isSpill {
		return nil
	}
	if links == nil {
		if links, err = s.appendStoredLinks(nil, group); errors.Is(err, errDamaged) {
			err = s.sendDeposit(ctx, &LinkDeposit{IsLost: true})
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A missing file is settled.
			return err
		}
	}
	links = slices.DeleteFunc(slices.Clone(links), func(derived derivedLink) bool { return derived.isInLinkShard })
	for chunk := range slices.Chunk(links, maxSettledLinkCount) {
		if err := s.sendDeposit(ctx, &LinkDeposit{Links: encodeDerivedLinks(chunk), Rules: rules, Limit: group.limit}); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A spill must acknowledge erasures while storage is down. After a rule change, ScanDerivedLinks needs its links.
	group.isDeposited, group.isDelegated = true, rules == 0
	return nil
}

var errNotDeposited = errors.New("the ledger has not taken the derived links")

func (s *Set) sendDeposit(ctx context.Context, deposit *LinkDeposit) error {
	ctx, cancel := context.WithTimeout(ctx, depositTimeout)
	defer cancel()
	if err := s.manager.config.Links.DepositDerivedLinks(ctx, deposit); err != nil {
		return errors.Join(errNotDeposited, err)
	}
	return nil
}

// SettleDeposits has the ledger append the link tombstones that deposits lack.
func (m *Manager) SettleDeposits(ctx context.Context, deposits []LinkDeposit) (err error) {
	var links []derivedLink
	limit, rules := watermark.Unbounded, uint64(0)
	for _, deposit := range deposits {
		if links, err = appendDecodedLinks(links, deposit.Links); err != nil {
			return err
		}
		limit, rules = limit.Min(deposit.Limit), max(rules, deposit.Rules)
	}
	if _, err := m.tombstones.WaitFor(ctx, rules); err != nil {
		return err
	}
	return m.settleLinks(ctx, links, limit)
}
