package erasure

import (
	"context"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	gapsKey = "e/gaps"
	// adoptedPrefix holds the tombstones of a gap as a delta with their first sequences, which pending markers carry.
	adoptedPrefix = "e/adopted/"
)

// sequenceGap is the sequences in (After, Through], which a recovery has skipped. Each node holds
// a prefix of what the lost controllers issued there, so After rises as the ledger adopts it.
type sequenceGap struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// IsUnconfirmed is set if the controllers only could not exclude a rollback, because a node was silent at their
	// start. No rule change follows such a gap, since that starts a backfill. An entry in it starts the recovery.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// Source is nil until the first entry is adopted.
	Source *mergeSource `json:"source,omitempty"`
}

// MayContainGap reports whether the sequences in (after, through] can include skipped ones.
func MayContainGap(after, through uint64) bool { return through-after >= minSequenceGap }

var (
	listGapsMethod = transport.NewMethod[struct{}, []sequenceGap]("erasure.list_gaps")
	fillGapsMethod = transport.NewMethod[tombstone.Delta, []sequenceGap]("erasure.fill_gaps")
)

// selectEntries returns the entries of delta in g. Its Through is the sequence of the last one, or g.After.
func (g sequenceGap) selectEntries(delta tombstone.Delta) tombstone.Delta {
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

// OfferTombstones gives the ledger the tombstones and rules that tombstones has from lost controllers.
func OfferTombstones(ctx context.Context, controllers *control.Client, tombstones *tombstone.Set) error {
	gaps, err := control.CallPaced(ctx, controllers, listGapsMethod, &struct{}{})
	for index := 0; err == nil && index < len(*gaps); {
		var delta tombstone.Delta
		if delta, err = tombstones.ReadDelta((*gaps)[index].After, maxDeltaTombstoneCount); err != nil {
			return err
		}
		if delta = (*gaps)[index].selectEntries(delta); delta.Through == delta.After {
			index++
		} else {
			gaps, err = control.CallPaced(ctx, controllers, fillGapsMethod, &delta)
		}
	}
	return err
}

func listGaps(reader control.Reader, _ *struct{}) (*[]sequenceGap, error) {
	gaps := new([]sequenceGap)
	_, err := readValue(reader, []byte(gapsKey), gaps)
	return gaps, err
}

func (s *Service) handleFillGaps(ctx context.Context, _ cluster.NodeID, delta *tombstone.Delta) (*[]sequenceGap, error) {
	var readError error
	provesRollback := func() bool {
		var gaps *[]sequenceGap
		gaps, readError = listGaps(s.group, nil)
		return slices.ContainsFunc(*gaps, func(gap sequenceGap) bool { return gap.IsUnconfirmed && gap.selectEntries(*delta).Through > gap.After })
	}
	if err := s.controller.RecoverFromRollback(ctx, provesRollback, delta.Through); err != nil || readError != nil {
		return nil, errors.Join(err, readError)
	}
	if err := s.prepareSequences(ctx); err != nil {
		return nil, err
	}
	return s.fillGapsCommand.Propose(ctx, delta)
}

// applyGapEntries appends, under new sequences, the entries of delta that lie in a gap.
func (s *Service) applyGapEntries(tx *control.Tx, delta *tombstone.Delta) (*[]sequenceGap, error) {
	if state, err := readState(tx); err != nil {
		return nil, err
	} else if state.IsRestoring {
		return nil, errRestoring
	}
	return s.fillGaps(tx, delta, func(w *ledgerWriter, gap *sequenceGap, selected tombstone.Delta) (err error) {
		if selected.Through == selected.After {
			return nil
		}
		if gap.Source == nil {
			if gap.Source, err = w.newMergeSource(gap.After); err != nil {
				return err
			}
		}
		encoded, err := tombstone.Delta{After: selected.After, Through: selected.Through, Tombstones: selected.Tombstones}.AppendBinary(nil)
		tx.Set(makeKey(adoptedPrefix, selected.Through), encoded)
		return errors.Join(err, w.mergeDeltaInOrder(selected, gap.Source), w.appendRematch(gap.Source))
	})
}

// findAdoptedDelta returns the first delta with adoptedPrefix that ends at or after sequence, or an empty one.
func findAdoptedDelta(reader control.Reader, sequence uint64) (adopted tombstone.Delta, err error) {
	scanError := reader.Scan(makeKey(adoptedPrefix, sequence), control.PrefixEnd([]byte(adoptedPrefix)), false, func(_, value []byte) bool {
		err = adopted.UnmarshalBinary(value)
		return false
	})
	return adopted, errors.Join(err, scanError)
}

// applyFillGaps replays a command of an earlier release, which appended all rule changes first.
func (s *Service) applyFillGaps(tx *control.Tx, delta *tombstone.Delta) (*[]sequenceGap, error) {
	return s.fillGaps(tx, delta, func(w *ledgerWriter, _ *sequenceGap, selected tombstone.Delta) error {
		for index, change := range selected.RuleChanges {
			selected.RuleChanges[index].Rules = addCompatibleRules(w.rules.Rules, change.Rules)
		}
		return w.mergeDelta(selected)
	})
}

// fillGaps calls merge with the entries of delta in each gap.
func (s *Service) fillGaps(tx *control.Tx, delta *tombstone.Delta, merge func(*ledgerWriter, *sequenceGap, tombstone.Delta) error) (*[]sequenceGap, error) {
	gaps, gapsError := listGaps(tx, nil)
	w, err := newLedgerWriter(tx)
	if err := errors.Join(gapsError, err); err != nil {
		return nil, err
	}
	previousRules := w.state.Head.Rules
	for index, gap := range *gaps {
		selected := gap.selectEntries(*delta)
		if err := merge(w, &(*gaps)[index], selected); err != nil {
			return nil, err
		}
		(*gaps)[index].After = selected.Through
	}
	if w.state.Head.Rules != previousRules {
		err = w.raiseRequiredRules()
	}
	return gaps, errors.Join(err, writeValue(tx, []byte(gapsKey), gaps), s.commit(w))
}

// addCompatibleRules returns current with each key, alias and marker of lost that does not
// contradict it. An operator may have given an alias to another key since the recovery.
func addCompatibleRules(current, lost subject.Rules) subject.Rules {
	additions := []subject.Rules{lost}
	for _, rule := range lost.Keys {
		additions = append(additions, subject.Rules{Keys: []subject.KeyRule{{Key: rule.Key}}})
		for _, alias := range rule.Aliases {
			additions = append(additions, subject.Rules{Keys: []subject.KeyRule{{Key: rule.Key, Aliases: []string{alias}}}})
		}
	}
	for _, marker := range lost.Markers {
		additions = append(additions, subject.Rules{Markers: []subject.Marker{marker}})
	}
	for _, key := range lost.OtherPartyKeys {
		additions = append(additions, subject.Rules{OtherPartyKeys: []string{key}})
	}
	for index, addition := range additions {
		if extended, _, err := current.Extend(addition); err == nil {
			if current = extended; index == 0 {
				break
			}
		}
	}
	return current
}

// raiseRequiredRules makes the open erasures wait for the backfill of the adopted rules.
// Their callers may have filed them after those rules were confirmed.
func (w *ledgerWriter) raiseRequiredRules() error {
	after, err := findOpenStart(w.tx, w.state)
	scanError := scanValues(w.tx, []byte(entryPrefix), makeKey(entryPrefix, after+1), func(open *chunk) bool {
		for index, erasure := range open.Entries {
			if w.state.Completed.Covers(open.getRecord(open.After + uint64(index) + 1).getRequiredStamp()) {
				continue
			}
			for _, key := range erasure.Keys {
				open.Entries[index].Rules = max(open.Entries[index].Rules, w.rules.KeyVersions[key])
			}
		}
		err = errors.Join(err, writeValue(w.tx, makeKey(entryPrefix, open.getThrough()), open))
		return err == nil
	})
	return errors.Join(err, scanError)
}
