package erasure

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
)

const (
	// upgradeCaller is the caller of the upgrade's rule change in the audit log.
	upgradeCaller     = "upgrade"
	upgradeRetryDelay = 200 * time.Millisecond
)

// upgradeRequest holds the subject keys of the erasures through sequence Head.
type upgradeRequest struct {
	Head       uint64   `json:"head"`
	ErasedKeys []string `json:"erased_keys"`
}

// readInitialRules returns the rules of version 0. Those of an older cluster never
// change, because its controllers may still replay commands that extend them.
func readInitialRules(reader control.Reader) (subject.Rules, error) {
	if hasOlderMatcher, err := controller.WasFormedWithOlderMatcher(reader); err != nil || hasOlderMatcher {
		return subject.BaseRules(), err
	}
	return subject.DefaultRules(), nil
}

// needsUpgrade reports whether stored data may be indexed by an older matcher, with no rule change to say so.
func needsUpgrade(reader control.Reader) (bool, error) {
	if hasOlderMatcher, err := controller.WasFormedWithOlderMatcher(reader); err != nil || !hasOlderMatcher {
		return false, err
	}
	rules, err := readRuleState(reader)
	return rules.Rules.Upgrade == nil, err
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

// prepareUpgrade reads the whole ledger, which would stall the group inside a command. It returns nil if no upgrade is needed.
func prepareUpgrade(reader control.Reader) (*upgradeRequest, error) {
	if isNeeded, err := needsUpgrade(reader); err != nil || !isNeeded {
		return nil, err
	}
	state, stateError := readState(reader)
	rules, rulesError := readRuleState(reader)
	isErased, entryCount := map[string]bool{}, uint64(len(rules.Versions))
	err := scanErasures(reader, 0, func(erasure erasureRecord) bool {
		for _, key := range erasure.Keys {
			isErased[key] = true
		}
		entryCount++
		return true
	})
	request := &upgradeRequest{Head: state.Head.Sequence}
	for _, rule := range rules.Rules.Keys {
		// A recovery adopts tombstones without their requests, so their keys are unknown.
		if isErased[rule.Key] || entryCount < state.Head.Sequence {
			request.ErasedKeys = append(request.ErasedKeys, rule.Key)
		}
	}
	return request, cmp.Or(stateError, rulesError, err)
}

func (s *Service) applyUpgrade(tx *control.Tx, request *upgradeRequest) (*struct{}, error) {
	if isNeeded, err := needsUpgrade(tx); err != nil || !isNeeded {
		return &struct{}{}, err
	}
	w, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	if w.state.Head.Sequence != request.Head {
		return nil, status.Errorf(status.Unavailable, "the ledger has advanced from sequence %d to %d during the upgrade", request.Head, w.state.Head.Sequence)
	}
	event := audit.Event{Action: audit.ActionChangeRules, Caller: upgradeCaller, Target: strconv.FormatUint(request.Head+1, 10)}
	return &struct{}{}, errors.Join(w.appendUpgrade(request.ErasedKeys), s.commit(w), audit.Append(tx, event))
}

// appendUpgrade appends a rule change of every key, after which the tombstones of erasedKeys also match without their key.
func (w *ledgerWriter) appendUpgrade(erasedKeys []string) error {
	upgrade := subject.Upgrade{Version: w.state.Head.Sequence + 1, ErasedKeys: append([]string{}, erasedKeys...)}
	if earlier := w.rules.Rules.Upgrade; earlier != nil {
		upgrade.ErasedKeys = append(upgrade.ErasedKeys, earlier.ErasedKeys...)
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
	return w.appendUpgrade(upgrade.ErasedKeys)
}
