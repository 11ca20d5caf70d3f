package erasure

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// quorumCheckTimeout outlasts an election.
const quorumCheckTimeout = 5 * time.Second

// HasQuorum reports whether the controllers that client reaches serve the ledger.
func HasQuorum(ctx context.Context, client *control.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumCheckTimeout)
	defer cancel()
	_, err := control.Call(ctx, client, getRulesMethod, &struct{}{})
	return err == nil
}

// RecoverLedger follows control.Group.Recover on the leader. It adds the
// tombstones that the set of this node has and the ledger lacks, which include
// those of every completed erasure, and then skips the lost sequences. It
// returns the last sequence whose request the ledger has kept.
func (s *Service) RecoverLedger(ctx context.Context, tombstones *tombstone.Set) (keptSequence uint64, err error) {
	s.isRecovering.Store(true)
	defer s.isRecovering.Store(false)
	keptSequence = s.Head()
	for {
		delta, err := tombstones.ReadDelta(s.Head(), maxDeltaTombstoneCount)
		if err != nil {
			return 0, err
		}
		if delta.Through <= s.Head() {
			// A restore that the survivor has not finished cannot continue without a quorum, so it does not defer the skip.
			return keptSequence, propose(ctx, s.skipCommand, &skipRequest{FollowsClock: true})
		}
		if _, err := s.adoptCommand.Propose(ctx, &delta); err != nil {
			return 0, err
		}
	}
}

// skipRequest makes the ledger skip the sequences through Sequence, and those that may follow it.
type skipRequest struct {
	Sequence uint64 `json:"sequence"`
	// IsUnconfirmed is set if no node has shown that sequences are lost.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// LacksWitnesses makes an unconfirmed gap a read barrier too.
	LacksWitnesses bool `json:"lacks_witnesses,omitempty"`
	// RespectsRestore is false in a command that applies during a restore too.
	RespectsRestore bool `json:"respects_restore,omitempty"`
	// FollowsClock is ledgerWriter.followsClock.
	FollowsClock bool `json:"follows_clock,omitempty"`
}

// SkipLostSequences moves the head beyond seenSequence and every other sequence that lost
// controllers may have issued. Nodes may know those as scrubbed, so a new erasure under one
// would complete early. During a restore the error is status.Unavailable.
func (s *Service) SkipLostSequences(ctx context.Context, seenSequence uint64) error {
	return propose(ctx, s.skipCommand, &skipRequest{Sequence: seenSequence, RespectsRestore: true, FollowsClock: true})
}

// prepareSequences returns once no node can hold another entry under a sequence above the head.
func (s *Service) prepareSequences(ctx context.Context) error {
	isConfirmed, lacksWitnesses, err := s.waitForRollbackCheck(ctx)
	switch {
	case err != nil:
		return err
	case s.isRecovering.Load():
		return status.Errorf(status.Unavailable, "the erasure ledger is being recovered")
	case isConfirmed:
		return nil
	}
	return s.controller.EndRollbackCheck(ctx, func() error {
		return propose(ctx, s.skipCommand, &skipRequest{IsUnconfirmed: true, LacksWitnesses: lacksWitnesses, RespectsRestore: true, FollowsClock: true})
	})
}

func (s *Service) applySkip(tx *control.Tx, request *skipRequest) (*struct{}, error) {
	w, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	// The rest of the backup must continue the head, and its gaps replace those of the ledger.
	if w.state.IsRestoring && request.RespectsRestore {
		return nil, errRestoring
	}
	if w.followsClock = request.FollowsClock; request.IsUnconfirmed {
		err = w.skipGap(0, true)
	} else {
		err = w.appendGap(request.Sequence)
	}
	// The gap may have had read barriers, which no node can offer, and link tombstones that are not adopted yet (I14).
	if !request.IsUnconfirmed || request.LacksWitnesses {
		w.state.Links.BarrierSequence = w.state.Head.Sequence
	}
	return &struct{}{}, errors.Join(err, s.commit(w))
}

// appendGap records a gap beyond seenSequence and repeats the rules after it. Segments and logs can carry
// a rule version from the gap, and wait until the tombstone set has one that is at least as high.
func (w *ledgerWriter) appendGap(seenSequence uint64) error {
	return errors.Join(w.skipGap(seenSequence, false), w.appendRuleChange(w.rules.Rules, nil))
}

// skipGap records a gap beyond seenSequence and moves the head to its end. A confirmed gap confirms the earlier ones.
func (w *ledgerWriter) skipGap(seenSequence uint64, isUnconfirmed bool) error {
	gaps, err := listGaps(w.tx, nil)
	if err != nil {
		return err
	}
	for index := range *gaps {
		(*gaps)[index].IsUnconfirmed = (*gaps)[index].IsUnconfirmed && isUnconfirmed
	}
	gap := sequenceGap{After: w.state.Head.Sequence, Through: w.computeSkip(max(w.state.Head.Sequence, seenSequence)), IsUnconfirmed: isUnconfirmed}
	return errors.Join(writeValue(w.tx, []byte(gapsKey), append(*gaps, gap)), w.skipSequences(gap.Through))
}

// applyAdopt appends sequences that have tombstones or rules but no request.
func (s *Service) applyAdopt(tx *control.Tx, delta *tombstone.Delta) (*struct{}, error) {
	w, err := newLedgerWriter(tx)
	if err != nil {
		return nil, err
	}
	if delta.After != w.state.Head.Sequence {
		return nil, status.Errorf(status.Conflict, "adopted entries start after sequence %d, but the ledger ends at %d", delta.After, w.state.Head.Sequence)
	}
	return &struct{}{}, errors.Join(w.adoptDelta(*delta), s.commit(w))
}

// adoptDelta appends delta, which starts at the head, under its own sequences. Only its link tombstones get new ones.
func (w *ledgerWriter) adoptDelta(delta tombstone.Delta) (err error) {
	w.state.Head.Sequence = delta.Through
	for _, change := range delta.RuleChanges {
		w.state.Head.Rules = change.Sequence
		w.rules.Rules, w.rules.Versions = change.Rules, append(w.rules.Versions, change.Sequence)
		for _, rule := range change.Rules.Keys {
			w.rules.KeyVersions[rule.Key] = change.Sequence
		}
		err = writeValue(w.tx, []byte(rulesKey), w.rules)
	}
	links := delta.Links
	w.state.Links.ExpiredThrough = max(w.state.Links.ExpiredThrough, min(delta.LinksExpiredThrough, delta.Through))
	delta.Links, delta.LinksExpiredThrough = nil, 0
	return errors.Join(err, enqueueLinks(w.tx, links), w.writeDelta(delta))
}
