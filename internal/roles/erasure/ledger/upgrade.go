package ledger

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// upgradeCaller is the caller of the upgrade's rule change in the audit log.
	upgradeCaller = "upgrade"
	// KeylessMatcherVersion brought the default aliases, and the tombstones for a value without its key.
	KeylessMatcherVersion = 2
)

// matcherGates holds each matcher that this build implements, with the gate from which a cluster applies it. Nodes of two
// releases must find the same subjects, so a later matcher takes effect only in a cluster that has had it from its first
// partitions on, or under rules whose Upgrade has its version.
var matcherGates = map[int]version.Gate{subject.MatcherVersion: {}, subject.TraceMatcherVersion: subject.TraceMatcherGate}

// GetMatcherVersion returns the newest matcher that every node of a cluster with clusterVersion implements.
func GetMatcherVersion(clusterVersion version.Version) (newest int) {
	for matcherVersion, gate := range matcherGates {
		if gate.IsOpen(clusterVersion) {
			newest = max(newest, matcherVersion)
		}
	}
	return newest
}

// upgradeRequest describes the ledger through sequence Head.
type upgradeRequest struct {
	Head logpos.Sequence `json:"head"`
	// MatcherVersion and ErasedKeys are those of subject.Upgrade.
	MatcherVersion int      `json:"matcher_version,omitempty"`
	ErasedKeys     []string `json:"erased_keys"`
	// LinkRangeEnds holds the last sequence of each consecutive range of link entries that is appended again.
	LinkRangeEnds []logpos.Sequence `json:"link_range_ends,omitempty"`
}

// readInitialRules returns the rules of version 0. Those of an older cluster never
// change, because its controllers may still replay commands that extend them.
func readInitialRules(reader control.Reader) (subject.Rules, error) {
	if hasOlderMatcher, err := controller.WasFormedWithOlderMatcher(reader, KeylessMatcherVersion); err != nil || hasOlderMatcher {
		return subject.BaseRules(), err
	}
	return subject.DefaultRules(), nil
}

// needsUpgrade reports whether stored data may be indexed by a matcher before matcherVersion, with no rule change to say so.
func needsUpgrade(reader control.Reader, matcherVersion int) (bool, error) {
	if hasOlderMatcher, err := controller.WasFormedWithOlderMatcher(reader, matcherVersion); err != nil || !hasOlderMatcher {
		return false, err
	}
	rules, err := ReadRuleState(reader)
	upgrade := rules.Rules.Upgrade
	return upgrade == nil || max(upgrade.MatcherVersion, subject.UnstatedMatcherVersion) < matcherVersion, err
}

// IsResolvingTraces reports whether the scan of the upgrade to subject.TraceMatcherVersion may still move stored records into traces.
func IsResolvingTraces(reader control.Reader, state State) (bool, error) {
	if state.Completed.Rules >= state.Head.Rules {
		return false, nil
	}
	rules, err := ReadRuleState(reader)
	return state.Completed.Rules < rules.Rules.GetTraceUpgradeVersion(), err
}

// prepareUpgrade reads the whole ledger, which would stall the group inside a command. It returns nil if no upgrade is needed.
func prepareUpgrade(reader control.Reader, matcherVersion int) (*upgradeRequest, error) {
	if isNeeded, err := needsUpgrade(reader, matcherVersion); err != nil || !isNeeded {
		return nil, err
	}
	state, stateError := ReadState(reader)
	// FinishRestore may replace the rules with those of the backup.
	if state.IsRestoring {
		return nil, ErrRestoring
	}
	erasedKeys, keysError := listKeysWithoutKeylessTombstones(reader, state.Head.Sequence)
	rangeEnds, err := listLinkRangeEnds(reader)
	return &upgradeRequest{Head: state.Head.Sequence, MatcherVersion: matcherVersion, ErasedKeys: erasedKeys, LinkRangeEnds: rangeEnds}, cmp.Or(stateError, keysError, err)
}

// listKeysWithoutKeylessTombstones returns the subject keys of the erasures through head, unless the cluster has had KeylessMatcherVersion.
func listKeysWithoutKeylessTombstones(reader control.Reader, head logpos.Sequence) (erasedKeys []string, _ error) {
	if isNeeded, err := needsUpgrade(reader, KeylessMatcherVersion); err != nil || !isNeeded {
		return nil, err
	}
	rules, rulesError := ReadRuleState(reader)
	isErased, entryCount := map[string]bool{}, logpos.Sequence(len(rules.Versions))
	err := ScanErasures(reader, 0, func(erasure Erasure) bool {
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

// ListErasingLinks returns the link tombstones, other than those of shared traces, of the first batches in the
// sequences (after, through] that reach MaxCommandLinkCount of them, and the end of the last of those batches.
func ListErasingLinks(reader control.Reader, after, through logpos.Sequence) (links []tombstone.Link, end logpos.Sequence, _ error) {
	for end = after; len(links) < MaxCommandLinkCount; {
		batch, err := FindLinkBatch(reader, end)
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

// listLinkRangeEnds divides the unexpired link entries into ranges that each have a result of ListErasingLinks.
func listLinkRangeEnds(reader control.Reader) (ends []logpos.Sequence, _ error) {
	for after := logpos.Sequence(0); ; {
		links, end, err := ListErasingLinks(reader, after, math.MaxUint64)
		if len(links) == 0 || err != nil {
			return ends, err
		}
		ends, after = append(ends, end), end
	}
}

// enqueueLinkRanges has the leader append the link tombstones through ends again, so that every consumer removes the records
// that an older matcher kept in their traces. Each queued delta has only its range: no link entry expires before the queue is empty.
func enqueueLinkRanges(tx *control.Tx, ends []logpos.Sequence) error {
	var after logpos.Sequence
	for _, end := range ends {
		encoded, err := tombstone.Delta{After: after, Through: end}.AppendBinary(nil)
		if err != nil {
			return err
		}
		tx.Set(MakeKey(LinkQueuePrefix, xxh3.Hash(encoded)), encoded)
		after = end
	}
	return nil
}

func (r *Replica) applyUpgrade(tx *control.Tx, request *upgradeRequest) (*struct{}, error) {
	if isNeeded, err := needsUpgrade(tx, max(request.MatcherVersion, subject.UnstatedMatcherVersion)); err != nil || !isNeeded {
		return &struct{}{}, err
	}
	w, err := NewWriter(tx)
	if err != nil {
		return nil, err
	}
	if w.State.Head.Sequence != request.Head {
		return nil, status.Errorf(status.Unavailable, "the ledger has advanced from sequence %d to %d during the upgrade", request.Head, w.State.Head.Sequence)
	}
	isLegacy, err := needsUpgrade(tx, subject.LastLegacyMatcherVersion+1)
	return &struct{}{}, errors.Join(err, w.AppendUpgrade(request.MatcherVersion, request.ErasedKeys, isLegacy), enqueueLinkRanges(tx, request.LinkRangeEnds), r.Commit(w), AuditUpgrade(tx, request.Head+1))
}

// AuditUpgrade appends the audit event for the matcher upgrade with ruleVersion.
func AuditUpgrade(tx *control.Tx, ruleVersion logpos.Sequence) error {
	return audit.Append(tx, audit.Event{Action: audit.ActionChangeRules, Caller: upgradeCaller, Target: strconv.FormatUint(uint64(ruleVersion), 10)})
}

// AppendUpgrade appends a rule change of every key, after which the tombstones of erasedKeys also match without their key.
// isLegacy is set if a legacy matcher may have applied the newest erasures.
func (w *Writer) AppendUpgrade(matcherVersion int, erasedKeys []string, isLegacy bool) error {
	upgrade := subject.Upgrade{Version: w.State.Head.Sequence + 1, MatcherVersion: matcherVersion, ErasedKeys: append([]string{}, erasedKeys...)}
	if earlier := w.Rules.Rules.Upgrade; earlier != nil {
		upgrade.MatcherVersion, upgrade.ErasedKeys = max(matcherVersion, earlier.MatcherVersion), append(upgrade.ErasedKeys, earlier.ErasedKeys...)
	}
	if legacyEnd := w.Rules.Rules.GetLegacyEnd(); !isLegacy {
		upgrade.LegacyEnd = &legacyEnd
	}
	slices.Sort(upgrade.ErasedKeys)
	upgrade.ErasedKeys = slices.Compact(upgrade.ErasedKeys)
	upgraded := w.Rules.Rules.ApplyUpgrade(upgrade)
	var keys []string
	for _, rule := range upgraded.Keys {
		keys = append(keys, rule.Key)
	}
	return w.AppendRuleChange(upgraded, keys)
}
