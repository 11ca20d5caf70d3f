package tombstone

import (
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// linkScope describes the records that a view checks. A link tombstone leaves the records of its trace in other
// rounds, which are beyond the link horizon. Every copy and every reader must leave the same ones. The zero value is all.
type linkScope struct {
	// The records are in the rounds (afterRound, throughRound], unless throughRound is 0.
	afterRound, throughRound layout.Round
	// checkedSequence is the sequence through which the records have met their link tombstones.
	checkedSequence logpos.Sequence
	// If isStored is set, the records were stored before the entries above storedSequence.
	storedSequence logpos.Sequence
	isStored       bool
	// If hasResolvedOwners is set, the Owners of the records come from all of their trace under the rule version ownerRules.
	ownerRules        logpos.Sequence
	hasResolvedOwners bool
	// skipsUnverifiedLinks excludes the tombstones with OmitsEarlierRounds.
	skipsUnverifiedLinks bool
}

// isErasedBy reports whether erased applies to the linked records of its trace in s.
func (s *linkScope) isErasedBy(erased *Link) bool {
	if s.skipsUnverifiedLinks && erased.OmitsEarlierRounds {
		return false
	}
	return !erased.IsShared && erased.Sequence > s.checkedSequence && (s.throughRound == 0 || erased.MayMatchRounds(s.afterRound, s.throughRound))
}

// LimitToRounds returns v for the records of the rounds in (after, through].
func (v *View) LimitToRounds(after, through layout.Round) *View {
	limited := *v
	limited.scope.afterRound, limited.scope.throughRound = after, through
	return &limited
}

// GetRounds returns the arguments of LimitToRounds, or zeros.
func (v *View) GetRounds() (after, through layout.Round) {
	return v.scope.afterRound, v.scope.throughRound
}

// LimitToStoredRecords returns v for the records of a copy whose stamp has sequence. Each later entry links them
// under the rules of its own sequence: another copy may have applied it before a rule change that protects them.
func (v *View) LimitToStoredRecords(sequence logpos.Sequence) *View {
	limited := *v
	limited.scope.storedSequence, limited.scope.isStored = sequence, true
	return &limited
}

// SkipCheckedLinks returns v for records that a store has masked through sequence, which knew their rounds.
func (v *View) SkipCheckedLinks(sequence logpos.Sequence) *View {
	limited := *v
	limited.scope.checkedSequence = sequence
	return &limited
}

// SkipUnverifiedLinks returns v without the link tombstones that have OmitsEarlierRounds.
func (v *View) SkipUnverifiedLinks() *View {
	limited := *v
	limited.scope.skipsUnverifiedLinks = true
	return &limited
}

// TrustResolvedOwners returns v for records that have no other copy, and whose Owners are a result of
// link.KeyGroups.SelectRecordOwners under the rule version rules. Those outlive the evidence that discovery can read.
func (v *View) TrustResolvedOwners(rules logpos.Sequence) *View {
	limited := *v
	limited.scope.ownerRules, limited.scope.hasResolvedOwners = rules, true
	return &limited
}

// isRefutedByOwners reports whether owners, those of a record, show that the Owner of erased is not linked to its trace.
func (v *View) isRefutedByOwners(erased *Link, owners []record.Owner) bool {
	if !v.scope.hasResolvedOwners {
		return false
	}
	// A later rule can withdraw the identity of a veto, and leaves a trace shared. An export may keep
	// withdrawn identities before the cluster version that brings subject.TraceMatcherVersion.
	isCurrent := v.scope.ownerRules == v.stamp.Rules && (v.stamp.Rules == 0 || v.Matcher().GetVersion() >= subject.TraceMatcherVersion)
	verdict := v.Matcher().KeyGroups().DecideLink(owners, erased.Owner.Key)
	return verdict == link.SharedTrace || verdict == link.Vetoed && isCurrent
}
