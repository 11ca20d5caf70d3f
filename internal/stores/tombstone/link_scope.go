package tombstone

import (
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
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
}

// isErasedBy reports whether erased applies to the linked records of its trace in s.
func (s *linkScope) isErasedBy(erased *Link) bool {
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
