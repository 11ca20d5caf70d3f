package erasure

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// upgradeCaller is the caller of the upgrade's rule change in the audit log.
	upgradeCaller     = "upgrade"
	upgradeRetryDelay = 200 * time.Millisecond
	// keylessMatcherVersion brought the default aliases, and the tombstones for a value without its key.
	keylessMatcherVersion = 2
)

// upgradeRequest describes the ledger through sequence Head.
type upgradeRequest struct {
	Head uint64 `json:"head"`
	// MatcherVersion and ErasedKeys are those of subject.Upgrade.
	MatcherVersion int      `json:"matcher_version,omitempty"`
	ErasedKeys     []string `json:"erased_keys"`
	// LinkRangeEnds holds the last sequence of each consecutive range of link entries that is appended again.
	LinkRangeEnds []uint64 `json:"link_range_ends,omitempty"`
}

// readInitialRules returns the rules of version 0. Those of an older cluster never
// change, because its controllers may still replay commands that extend them.
func readInitialRules(reader control.Reader) (subject.Rules, error) {
	if hasOlderMatcher, err := controller.WasFormedWithOlderMatcher(reader, keylessMatcherVersion); err != nil || hasOlderMatcher {
		return subject.BaseRules(), err
	}
	return subject.DefaultRules(), nil
}

// needsUpgrade reports whether stored data may be indexed by a matcher before matcherVersion, with no rule change to say so.
func needsUpgrade(reader control.Reader, matcherVersion int) (bool, error) {
	if hasOlderMatcher, err := controller.WasFormedWithOlderMatcher(reader, matcherVersion); err != nil || !hasOlderMatcher {
		return false, err
	}
	rules, err := readRuleState(reader)
	upgrade := rules.Rules.Upgrade
	return upgrade == nil || max(upgrade.MatcherVersion, subject.UnstatedMatcherVersion) < matcherVersion, err
}

// runUpgrade commits the upgrade as soon as this controller leads.
func (s *Service) runUpgrade(ctx context.Context) {
	for err := s.ensureUpgraded(ctx); err != nil && platform.Sleep(ctx, upgradeRetryDelay) == nil; err = s.ensureUpgraded(ctx) {
		s.env.Logger.Warn("the rule change for the current matcher is not committed yet", "error", err)
	}
}

// ensureUpgraded commits the rule change that brings the current matcher to the data of
// an older one. No query may start before it, and no erasure be filed: they would rely on the old indexes.
func (s *Service) ensureUpgraded(ctx context.Context) error {
	if s.isUpgraded.Load() {
		return nil
	}
	if err := s.upgradeSlot.Acquire(ctx); err != nil {
		return err
	}
	defer s.upgradeSlot.Release()
	if s.isUpgraded.Load() {
		return nil
	}
	request, err := control.ReadLinearizably(ctx, s.group, prepareUpgrade)
	if err == nil && request != nil {
		_, err = s.upgradeCommand.Propose(ctx, request)
	}
	s.isUpgraded.Store(err == nil)
	return err
}

// WaitForUpgrade returns, on the leader, once the ledger has subject.MatcherVersion.
func (s *Service) WaitForUpgrade(ctx context.Context) error { return s.ensureUpgraded(ctx) }

// prepareUpgrade reads the whole ledger, which would stall the group inside a command. It returns nil if no upgrade is needed.
func prepareUpgrade(reader control.Reader) (*upgradeRequest, error) {
	if isNeeded, err := needsUpgrade(reader, subject.MatcherVersion); err != nil || !isNeeded {
		return nil, err
	}
	state, stateError := readState(reader)
	// FinishRestore may replace the rules with those of the backup.
	if state.IsRestoring {
		return nil, errRestoring
	}
	erasedKeys, keysError := listKeysWithoutKeylessTombstones(reader, state.Head.Sequence)
	rangeEnds, err := listLinkRangeEnds(reader)
	return &upgradeRequest{Head: state.Head.Sequence, MatcherVersion: subject.MatcherVersion, ErasedKeys: erasedKeys, LinkRangeEnds: rangeEnds}, cmp.Or(stateError, keysError, err)
}

// listKeysWithoutKeylessTombstones returns the subject keys of the erasures through head, unless the cluster has had keylessMatcherVersion.
func listKeysWithoutKeylessTombstones(reader control.Reader, head uint64) (erasedKeys []string, _ error) {
	if isNeeded, err := needsUpgrade(reader, keylessMatcherVersion); err != nil || !isNeeded {
		return nil, err
	}
	rules, rulesError := readRuleState(reader)
	isErased, entryCount := map[string]bool{}, uint64(len(rules.Versions))
	err := scanErasures(reader, 0, func(erasure erasureRecord) bool {
		for _, key := range erasure.Keys {
			isErased[key] = true
		}
		entryCount++
		return true
	})
	for _, rule := range rules.Rules.Keys {
		// A recovery adopts tombstones without their requests, so their keys are unknown.
		if isErased[rule.Key] || entryCount < head {
			erasedKeys = append(erasedKeys, rule.Key)
		}
	}
	return erasedKeys, cmp.Or(rulesError, err)
}

// listErasingLinks returns the link tombstones, other than those of shared traces, of the first batches in the
// sequences (after, through] that reach maxCommandLinkCount of them, and the end of the last of those batches.
func listErasingLinks(reader control.Reader, after, through uint64) (links []tombstone.Link, end uint64, _ error) {
	for end = after; len(links) < maxCommandLinkCount; {
		batch, err := findLinkBatch(reader, end)
		if batch == nil || batch.Through > through {
			return links, end, err
		}
		stored, err := appendStoredLinks(nil, reader, batch.Through)
		if err != nil {
			return nil, 0, err
		}
		links, end = append(links, slices.DeleteFunc(stored, func(found tombstone.Link) bool { return found.IsShared })...), batch.Through
	}
	return links, end, nil
}

// listLinkRangeEnds divides the unexpired link entries into ranges that each have a result of listErasingLinks.
func listLinkRangeEnds(reader control.Reader) (ends []uint64, _ error) {
	for after := uint64(0); ; {
		links, end, err := listErasingLinks(reader, after, math.MaxUint64)
		if len(links) == 0 || err != nil {
			return ends, err
		}
		ends, after = append(ends, end), end
	}
}

// enqueueLinkRanges has the leader append the link tombstones through ends again, so that every consumer removes the records
// that an older matcher kept in their traces. Each queued delta has only its range: no link entry expires before the queue is empty.
func enqueueLinkRanges(tx *control.Tx, ends []uint64) error {
	var after uint64
	for _, end := range ends {
		encoded, err := tombstone.Delta{After: after, Through: end}.AppendBinary(nil)
		if err != nil {
			return err
		}
		tx.Set(makeKey(linkQueuePrefix, xxh3.Hash(encoded)), encoded)
		after = end
	}
	return nil
}

func (s *Service) applyUpgrade(tx *control.Tx, request *upgradeRequest) (*struct{}, error) {
	if isNeeded, err := needsUpgrade(tx, max(request.MatcherVersion, subject.UnstatedMatcherVersion)); err != nil || !isNeeded {
		return &struct{}{}, err
	}
	w, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	if w.state.Head.Sequence != request.Head {
		return nil, status.Errorf(status.Unavailable, "the ledger has advanced from sequence %d to %d during the upgrade", request.Head, w.state.Head.Sequence)
	}
	return &struct{}{}, errors.Join(w.appendUpgrade(request.MatcherVersion, request.ErasedKeys), enqueueLinkRanges(tx, request.LinkRangeEnds), s.commit(w), auditUpgrade(tx, request.Head+1))
}

// UpgradeRestoredLedger follows FinishRestore in a new cluster whose backup had a matcher before matcherVersion.
// The cluster holds no record, but that matcher has read the downloads of the backup.
func (s *Service) UpgradeRestoredLedger(tx *control.Tx, matcherVersion int) error {
	w, err := newLedgerWriter(tx)
	if err != nil {
		return err
	}
	err = w.appendUpgrade(matcherVersion, nil)
	w.state.RestoredSequence = w.state.Head.Sequence
	return errors.Join(err, s.commit(w), auditUpgrade(tx, w.state.Head.Rules))
}

func auditUpgrade(tx *control.Tx, version uint64) error {
	return audit.Append(tx, audit.Event{Action: audit.ActionChangeRules, Caller: upgradeCaller, Target: strconv.FormatUint(version, 10)})
}

// appendUpgrade appends a rule change of every key, after which the tombstones of erasedKeys also match without their key.
func (w *ledgerWriter) appendUpgrade(matcherVersion int, erasedKeys []string) error {
	upgrade := subject.Upgrade{Version: w.state.Head.Sequence + 1, MatcherVersion: matcherVersion, ErasedKeys: append([]string{}, erasedKeys...)}
	if earlier := w.rules.Rules.Upgrade; earlier != nil {
		upgrade.MatcherVersion, upgrade.ErasedKeys = max(matcherVersion, earlier.MatcherVersion), append(upgrade.ErasedKeys, earlier.ErasedKeys...)
	}
	slices.Sort(upgrade.ErasedKeys)
	upgrade.ErasedKeys = slices.Compact(upgrade.ErasedKeys)
	upgraded := w.rules.Rules.ApplyUpgrade(upgrade)
	var keys []string
	for _, rule := range upgraded.Keys {
		keys = append(keys, rule.Key)
	}
	return w.appendRuleChange(upgraded, keys)
}

// mergeUpgrade adopts the erased keys of upgrade, which another copy of the ledger holds and may be nil.
func (w *ledgerWriter) mergeUpgrade(upgrade *subject.Upgrade) error {
	current := w.rules.Rules.Upgrade
	if upgrade == nil || !slices.ContainsFunc(upgrade.ErasedKeys, func(key string) bool { return current == nil || !slices.Contains(current.ErasedKeys, key) }) {
		return nil
	}
	// The matcher of that copy says nothing about the data of this cluster.
	return w.appendUpgrade(0, upgrade.ErasedKeys)
}
