package erasure

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/control"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/tombstone"
)

const (
	// recoveryGap exceeds the number of ledger entries that a surviving controller
	// can have missed. Other nodes may know those sequences as scrubbed, so a new
	// erasure under one of them would complete early.
	recoveryGap = 1 << 30
	// quorumCheckTimeout outlasts an election.
	quorumCheckTimeout = 5 * time.Second
)

// HasQuorum reports whether the controllers that client reaches serve the ledger.
func HasQuorum(ctx context.Context, client *control.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumCheckTimeout)
	defer cancel()
	_, err := control.Call(ctx, client, readHeadMethod, &struct{}{})
	return err == nil
}

// RecoverLedger follows control.Group.Recover on the leader. It adds the
// tombstones that the set of this node has and the ledger lacks, which include
// those of every completed erasure, and then skips recoveryGap sequences. It
// returns the last sequence whose request the ledger has kept.
func (s *Service) RecoverLedger(ctx context.Context, tombstones *tombstone.Set) (keptSequence uint64, err error) {
	keptSequence = s.Head()
	for {
		delta, err := tombstones.ReadDelta(s.Head(), maxDeltaTombstoneCount)
		if err != nil {
			return 0, err
		}
		isLast := delta.Through <= s.Head()
		if isLast {
			delta = tombstone.Delta{After: s.Head(), Through: s.Head() + recoveryGap}
		}
		if _, err := s.adoptCommand.Propose(ctx, &delta); err != nil || isLast {
			return keptSequence, err
		}
	}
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
	w.state.Head.Sequence = delta.Through
	for _, change := range delta.RuleChanges {
		w.state.Head.Rules = change.Sequence
		w.rules.Rules, w.rules.Versions = change.Rules, append(w.rules.Versions, change.Sequence)
		for _, rule := range change.Rules.Keys {
			w.rules.KeyVersions[rule.Key] = change.Sequence
		}
	}
	return &struct{}{}, errors.Join(writeValue(tx, []byte(rulesKey), w.rules), w.writeDelta(*delta), s.commit(w))
}
