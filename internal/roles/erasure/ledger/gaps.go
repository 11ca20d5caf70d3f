package ledger

import (
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// GapsKey holds the list of every SequenceGap.
	GapsKey = "e/gaps"
	// AdoptedPrefix holds the tombstones of a gap as a delta with their first sequences, which pending markers carry.
	AdoptedPrefix = "e/adopted/"
)

// MinSequenceGap exceeds the number of entries that a copy of the ledger can have missed.
const MinSequenceGap = tombstone.MinSequenceGap

// SequenceGap is the sequences in (After, Through], which a recovery has skipped. Each node holds
// a prefix of what the lost controllers issued there, so After rises as the ledger adopts it.
type SequenceGap struct {
	After   logpos.Sequence `json:"after"`
	Through logpos.Sequence `json:"through"`
	// IsUnconfirmed is set if the controllers only could not exclude a rollback, because a node was silent at their
	// start. No rule change follows such a gap, since that starts a backfill. An entry in it starts the recovery.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// Source is nil until the first entry is adopted.
	Source *MergeSource `json:"source,omitempty"`
}

// SelectEntries returns the entries of delta in g. Its Through is the sequence of the last one, or g.After.
func (g SequenceGap) SelectEntries(delta tombstone.Delta) tombstone.Delta {
	selected := tombstone.Delta{After: g.After, Through: g.After}
	for _, erased := range delta.Tombstones {
		if g.After < erased.Sequence && erased.Sequence <= g.Through {
			selected.Tombstones, selected.Through = append(selected.Tombstones, erased), erased.Sequence
		}
	}
	for _, change := range delta.RuleChanges {
		if g.After < change.Sequence && change.Sequence <= g.Through {
			selected.RuleChanges, selected.Through = append(selected.RuleChanges, change), max(selected.Through, change.Sequence)
		}
	}
	for _, erased := range delta.Links {
		if g.After < erased.Sequence && erased.Sequence <= g.Through {
			selected.Links, selected.Through = append(selected.Links, erased), max(selected.Through, erased.Sequence)
		}
	}
	return selected
}

// ListGaps returns the value of GapsKey. The result is never nil.
func ListGaps(reader control.Reader, _ *struct{}) (*[]SequenceGap, error) {
	gaps := new([]SequenceGap)
	_, err := ReadValue(reader, []byte(GapsKey), gaps)
	return gaps, err
}

// CheckRestored reports whether the ledger comes from a backup or has a confirmed gap. An ordinary restart can leave an unconfirmed one.
func CheckRestored(reader control.Reader, _ *struct{}) (*bool, error) {
	state, stateError := ReadState(reader)
	gaps, err := ListGaps(reader, nil)
	return new(state.RestoredSequence > 0 || slices.ContainsFunc(*gaps, func(gap SequenceGap) bool { return !gap.IsUnconfirmed })), errors.Join(stateError, err)
}

// FindAdoptedDelta returns the first delta with AdoptedPrefix that ends at or after sequence, or an empty one.
func FindAdoptedDelta(reader control.Reader, sequence logpos.Sequence) (adopted tombstone.Delta, err error) {
	scanError := reader.Scan(MakeKey(AdoptedPrefix, uint64(sequence)), control.PrefixEnd([]byte(AdoptedPrefix)), false, func(_, value []byte) bool {
		err = adopted.UnmarshalBinary(value)
		return false
	})
	return adopted, errors.Join(err, scanError)
}

// ComputeUnusedSequence returns a sequence above those of every lost ledger that continued one
// with head. Such a ledger may itself have skipped sequences, so a constant gap is not enough: the
// result is at least the Unix time in microseconds, which rises faster than erasures can be filed.
func ComputeUnusedSequence(head logpos.Sequence, now time.Time) logpos.Sequence {
	return max(head+MinSequenceGap, logpos.Sequence(max(now.UnixMicro(), 0)))
}

// ComputeSkip is ComputeUnusedSequence at the time of the command. A head on the clock stays on it:
// a ledger that ran ahead would leave later skips nothing to tell them from its own.
func (w *Writer) ComputeSkip(head logpos.Sequence) logpos.Sequence {
	// maxClockLead covers the entries of one instant, and the clocks of two leaders.
	const maxClockLead = uint64(time.Second / time.Microsecond)
	if now := logpos.Sequence(max(w.Tx.Time().UnixMicro(), 0)); w.FollowsClock && now > MinSequenceGap && head < now+logpos.Sequence(maxClockLead) {
		return max(now, head+1)
	}
	return ComputeUnusedSequence(head, w.Tx.Time())
}

// MergeSource is the state of a merge from another copy of the ledger.
type MergeSource struct {
	// ExemptKeys are those of that copy after the last merged entry.
	ExemptKeys []string `json:"exempt_keys,omitempty"`
	// NeedsRematch is set from a tombstone of subject.DigestBeforeExemption until appendRematch.
	NeedsRematch bool `json:"needs_rematch,omitempty"`
}

// SkipRequest makes the ledger skip the sequences through Sequence, and those that may follow it.
type SkipRequest struct {
	Sequence logpos.Sequence `json:"sequence"`
	// IsUnconfirmed is set if no node has shown that sequences are lost.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// LacksWitnesses makes an unconfirmed gap a read barrier too.
	LacksWitnesses bool `json:"lacks_witnesses,omitempty"`
	// RespectsRestore is false in a command that applies during a restore too.
	RespectsRestore bool `json:"respects_restore,omitempty"`
	// FollowsClock is Writer.FollowsClock.
	FollowsClock bool `json:"follows_clock,omitempty"`
	// StartsEpoch supersedes the provisional entries that nodes have from the lost controllers. It is false in a command of an earlier release.
	StartsEpoch bool `json:"starts_epoch,omitempty"`
}

// ApplySkip applies Commands.Skip.
func (r *Replica) ApplySkip(tx *control.Tx, request *SkipRequest) (*struct{}, error) {
	w, err := NewWriter(tx)
	if err != nil {
		return nil, err
	}
	// The rest of the backup must continue the head, and its gaps replace those of the ledger.
	if w.State.IsRestoring && request.RespectsRestore {
		return nil, ErrRestoring
	}
	if w.FollowsClock = request.FollowsClock; request.IsUnconfirmed {
		err = w.skipGap(0, true)
	} else {
		err = w.AppendGap(request.Sequence)
	}
	// The gap may have had read barriers, which no node can offer, and link tombstones that are not adopted yet (I14).
	if !request.IsUnconfirmed || request.LacksWitnesses {
		w.State.Links.BarrierSequence = w.State.Head.Sequence
	}
	if err == nil && request.StartsEpoch {
		_, err = r.updateProvisional(tx, func(queue *provisionalWriter) error {
			queue.startEpoch(w)
			return nil
		})
	}
	return &struct{}{}, errors.Join(err, r.Commit(w))
}

// AppendGap records a gap beyond seenSequence and repeats the rules after it. Segments and logs can carry
// a rule version from the gap, and wait until the tombstone set has one that is at least as high.
func (w *Writer) AppendGap(seenSequence logpos.Sequence) error {
	return errors.Join(w.skipGap(seenSequence, false), w.AppendRuleChange(w.Rules.Rules, nil))
}

// skipGap records a gap beyond seenSequence and moves the head to its end. A confirmed gap confirms the earlier ones.
func (w *Writer) skipGap(seenSequence logpos.Sequence, isUnconfirmed bool) error {
	gaps, err := ListGaps(w.Tx, nil)
	if err != nil {
		return err
	}
	for index := range *gaps {
		(*gaps)[index].IsUnconfirmed = (*gaps)[index].IsUnconfirmed && isUnconfirmed
	}
	gap := SequenceGap{After: w.State.Head.Sequence, Through: w.ComputeSkip(max(w.State.Head.Sequence, seenSequence)), IsUnconfirmed: isUnconfirmed}
	return errors.Join(WriteValue(w.Tx, []byte(GapsKey), append(*gaps, gap)), w.SkipSequences(gap.Through))
}
