package restore

import (
	"context"
	"errors"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Recoverer adds the entries of lost or rolled-back controllers to the ledger, from the tombstone sets of the nodes.
type Recoverer struct {
	ledger.Components
	fillGapsCommand control.Command[tombstone.Delta, []ledger.SequenceGap]
	adoptCommand    control.Command[tombstone.Delta, struct{}]
	// offerLock keeps the gaps that omitRepeatedPatterns has read until its delta is applied.
	offerLock platform.Semaphore
}

// NewRecoverer registers the commands and methods of a recovery. Call it before the control group starts.
func NewRecoverer(components ledger.Components) *Recoverer {
	r := &Recoverer{Components: components, offerLock: platform.NewSemaphore(1)}
	// Logs of earlier releases hold this command, which ignores a restore in progress.
	control.RegisterCommand(r.Group, "erasure.fill_gaps", r.applyFillGaps)
	r.fillGapsCommand = control.RegisterCommand(r.Group, "erasure.adopt_gap_entries", r.applyGapEntries).WithTrial()
	r.adoptCommand = control.RegisterCommand(r.Group, "erasure.adopt", r.applyAdopt).WithTrial()
	control.HandleOnLeader(r.Group, fillGapsMethod, r.handleFillGaps)
	control.HandleRead(r.Group, listGapsMethod, ledger.ListGaps)
	return r
}

// AdoptDelta appends delta, which must start at the head, under its own sequences, and queues its link tombstones.
func (r *Recoverer) AdoptDelta(ctx context.Context, delta *tombstone.Delta) error {
	return ledger.Propose(ctx, r.adoptCommand, delta)
}

// RecoverLedger follows control.Group.Recover on the leader. It adds the
// tombstones that the set of this node has and the ledger lacks, which include
// those of every completed erasure, and then skips the lost sequences. It
// returns the last sequence whose request the ledger has kept.
func (r *Recoverer) RecoverLedger(ctx context.Context, tombstones *tombstone.Set) (keptSequence logpos.Sequence, err error) {
	endRecovery := r.Sequencer.BeginRecovery()
	defer endRecovery()
	keptSequence = r.Ledger.Head()
	for {
		delta, err := tombstones.ReadDelta(r.Ledger.Head(), ledger.MaxDeltaTombstoneCount)
		if err != nil {
			return 0, err
		}
		if delta.Through <= r.Ledger.Head() {
			// A restore that the survivor has not finished cannot continue without a quorum, so it does not defer the skip.
			return keptSequence, ledger.Propose(ctx, r.Ledger.Commands.Skip, &ledger.SkipRequest{FollowsClock: true, StartsEpoch: true})
		}
		if err := r.AdoptDelta(ctx, &delta); err != nil {
			return 0, err
		}
	}
}

// SkipLostSequences moves the head beyond seenSequence and every other sequence that lost
// controllers may have issued. Nodes may know those as scrubbed, so a new erasure under one
// would complete early. During a restore the error is status.Unavailable.
func (r *Recoverer) SkipLostSequences(ctx context.Context, seenSequence logpos.Sequence) error {
	return ledger.Propose(ctx, r.Ledger.Commands.Skip, &ledger.SkipRequest{Sequence: seenSequence, RespectsRestore: true, FollowsClock: true, StartsEpoch: true})
}

// applyAdopt appends sequences that have tombstones or rules but no request.
func (r *Recoverer) applyAdopt(tx *control.Tx, delta *tombstone.Delta) (*struct{}, error) {
	w, err := newMergeWriter(tx)
	if err != nil {
		return nil, err
	}
	if delta.After != w.State.Head.Sequence {
		return nil, status.Errorf(status.Conflict, "adopted entries start after sequence %d, but the ledger ends at %d", delta.After, w.State.Head.Sequence)
	}
	return &struct{}{}, errors.Join(w.adoptDelta(*delta), r.Ledger.Commit(w.Writer))
}

// adoptDelta appends delta, which starts at the head, under its own sequences. Only its link tombstones get new ones.
func (w *mergeWriter) adoptDelta(delta tombstone.Delta) (err error) {
	w.State.Head.Sequence = delta.Through
	for _, change := range delta.RuleChanges {
		w.State.Head.Rules = change.Sequence
		w.Rules.Rules, w.Rules.Versions = change.Rules, append(w.Rules.Versions, change.Sequence)
		for _, rule := range change.Rules.Keys {
			w.Rules.KeyVersions[rule.Key] = change.Sequence
		}
		err = ledger.WriteValue(w.Tx, []byte(ledger.RulesKey), w.Rules)
	}
	links := delta.Links
	w.State.Links.ExpiredThrough = max(w.State.Links.ExpiredThrough, min(delta.LinksExpiredThrough, delta.Through))
	delta.Links, delta.LinksExpiredThrough = nil, 0
	return errors.Join(err, ledger.EnqueueLinks(w.Tx, links), w.WriteDelta(delta))
}
