package restore

import (
	"context"
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

var (
	listGapsMethod = transport.NewMethod[struct{}, []ledger.SequenceGap]("erasure.list_gaps")
	fillGapsMethod = transport.NewMethod[tombstone.Delta, []ledger.SequenceGap]("erasure.fill_gaps")
)

// MayContainGap reports whether the sequences in (after, through] can include skipped ones.
func MayContainGap(after, through logpos.Sequence) bool {
	return through-after >= ledger.MinSequenceGap
}

// OfferTombstones gives the ledger the tombstones and rules that tombstones has from lost controllers.
func OfferTombstones(ctx context.Context, controllers *control.Client, tombstones *tombstone.Set) error {
	gaps, err := control.CallPaced(ctx, controllers, listGapsMethod, &struct{}{})
	for index := 0; err == nil && index < len(*gaps); {
		var delta tombstone.Delta
		if delta, err = tombstones.ReadDelta((*gaps)[index].After, ledger.MaxDeltaTombstoneCount); err != nil {
			return err
		}
		if delta = (*gaps)[index].SelectEntries(delta); delta.Through == delta.After {
			index++
		} else {
			gaps, err = control.CallPaced(ctx, controllers, fillGapsMethod, &delta)
		}
	}
	return err
}

func (r *Recoverer) handleFillGaps(ctx context.Context, _ cluster.NodeID, delta *tombstone.Delta) (*[]ledger.SequenceGap, error) {
	var readError error
	provesRollback := func() bool {
		var gaps *[]ledger.SequenceGap
		gaps, readError = ledger.ListGaps(r.Group, nil)
		return slices.ContainsFunc(*gaps, func(gap ledger.SequenceGap) bool {
			return gap.IsUnconfirmed && gap.SelectEntries(*delta).Through > gap.After
		})
	}
	if err := r.Controller.RecoverFromRollback(ctx, provesRollback, delta.Through); err != nil || readError != nil {
		return nil, errors.Join(err, readError)
	}
	if err := r.Sequencer.PrepareSequences(ctx); err != nil {
		return nil, err
	}
	if err := r.offerLock.Acquire(ctx); err != nil {
		return nil, err
	}
	defer r.offerLock.Release()
	if err := omitRepeatedPatterns(r.Group, delta); err != nil {
		return nil, err
	}
	return r.fillGapsCommand.Propose(ctx, delta)
}

// applyGapEntries appends, under new sequences, the entries of delta that lie in a gap.
func (r *Recoverer) applyGapEntries(tx *control.Tx, delta *tombstone.Delta) (*[]ledger.SequenceGap, error) {
	if state, err := ledger.ReadState(tx); err != nil {
		return nil, err
	} else if state.IsRestoring {
		return nil, ledger.ErrRestoring
	}
	return r.fillGaps(tx, delta, func(w *mergeWriter, gap *ledger.SequenceGap, selected tombstone.Delta) (err error) {
		if selected.Through == selected.After {
			return nil
		}
		if gap.Source == nil {
			if gap.Source, err = w.newMergeSource(gap.After); err != nil {
				return err
			}
		}
		encoded, err := tombstone.Delta{After: selected.After, Through: selected.Through, Tombstones: selected.Tombstones}.AppendBinary(nil)
		tx.Set(ledger.MakeKey(ledger.AdoptedPrefix, uint64(selected.Through)), encoded)
		return errors.Join(err, w.mergeDeltaInOrder(selected, gap.Source), w.appendRematch(gap.Source))
	})
}

// applyFillGaps replays a command of an earlier release, which appended all rule changes first.
func (r *Recoverer) applyFillGaps(tx *control.Tx, delta *tombstone.Delta) (*[]ledger.SequenceGap, error) {
	return r.fillGaps(tx, delta, func(w *mergeWriter, _ *ledger.SequenceGap, selected tombstone.Delta) error {
		for index, change := range selected.RuleChanges {
			selected.RuleChanges[index].Rules = addCompatibleRules(w.Rules.Rules, change.Rules)
		}
		return w.mergeDelta(selected)
	})
}

// fillGaps calls merge with the entries of delta in each gap.
func (r *Recoverer) fillGaps(tx *control.Tx, delta *tombstone.Delta, merge func(*mergeWriter, *ledger.SequenceGap, tombstone.Delta) error) (*[]ledger.SequenceGap, error) {
	gaps, gapsError := ledger.ListGaps(tx, nil)
	w, err := newMergeWriter(tx)
	if err := errors.Join(gapsError, err); err != nil {
		return nil, err
	}
	previousRules := w.State.Head.Rules
	for index, gap := range *gaps {
		selected := gap.SelectEntries(*delta)
		if err := merge(w, &(*gaps)[index], selected); err != nil {
			return nil, err
		}
		(*gaps)[index].After = selected.Through
	}
	if w.State.Head.Rules != previousRules {
		err = w.raiseRequiredRules()
	}
	return gaps, errors.Join(err, ledger.WriteValue(tx, []byte(ledger.GapsKey), gaps), r.Ledger.Commit(w.Writer))
}

// addCompatibleRules returns current with each key, alias and marker of lost that does not
// contradict it. An operator may have given an alias to another key since the recovery.
func addCompatibleRules(current, lost subject.Rules) subject.Rules {
	additions := []subject.Rules{lost}
	for _, rule := range lost.Keys {
		additions = append(additions, subject.Rules{Keys: []subject.KeyRule{{Key: rule.Key}}}, subject.Rules{Keys: []subject.KeyRule{{Key: rule.Key, ValuePattern: rule.ValuePattern}}})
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
func (w *mergeWriter) raiseRequiredRules() error {
	after, err := ledger.FindOpenStart(w.Tx, w.State)
	scanError := ledger.ScanValues(w.Tx, []byte(ledger.EntryPrefix), ledger.MakeKey(ledger.EntryPrefix, uint64(after+1)), func(open *ledger.Chunk) bool {
		for index, erasure := range open.Entries {
			if w.State.Completed.Covers(open.GetErasure(open.After + logpos.Sequence(index) + 1).GetRequiredStamp()) {
				continue
			}
			for _, key := range erasure.Keys {
				open.Entries[index].Rules = max(open.Entries[index].Rules, w.Rules.KeyVersions[key])
			}
		}
		err = errors.Join(err, ledger.WriteValue(w.Tx, ledger.MakeKey(ledger.EntryPrefix, uint64(open.GetThrough())), open))
		return err == nil
	})
	return errors.Join(err, scanError)
}
