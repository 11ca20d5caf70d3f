package erasure

import (
	"bytes"
	"context"
	"errors"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// restoreKey holds a restoreState from BeginRestore to FinishRestore.
const restoreKey = "e/restore"

var errRestoring = status.Errorf(status.Unavailable, "the erasure ledger is being restored")

// readLinkedHeadMethod returns the head, and status.Unavailable while restored link tombstones have no sequence yet.
var readLinkedHeadMethod = transport.NewMethod[struct{}, uint64]("erasure.read_linked_head")

func readLinkedHead(reader control.Reader, _ *struct{}) (*uint64, error) {
	state, stateError := readState(reader)
	queueID, err := findQueueID(reader)
	if state.IsRestoring || queueID != nil {
		return nil, errRestoring
	}
	return &state.Head.Sequence, errors.Join(stateError, err)
}

// WaitForRestoredTombstones returns once this node has the tombstones and link tombstones of every restored backup.
func (c *Client) WaitForRestoredTombstones(ctx context.Context) error {
	if c.agent.RestoredSequence() == 0 {
		return nil
	}
	head, err := control.CallPaced(ctx, c.control, readLinkedHeadMethod, &struct{}{})
	if err == nil {
		_, err = c.tombstones.WaitFor(ctx, *head)
	}
	return err
}

// restoreState is the progress of merging one backup into the ledger.
type restoreState struct {
	// Backup and BackupRules are the values of stateKey and rulesKey in the backup.
	Backup      ledgerState `json:"backup"`
	BackupRules *ruleState  `json:"backup_rules,omitempty"`
	// IsAhead is set while the ledger is known to be a proper prefix of the backup.
	IsAhead bool `json:"is_ahead,omitempty"`
	// Fork is set once the backup has an entry whose sequence the ledger has passed without it.
	Fork *fork `json:"fork,omitempty"`
	// HistoryDigest is that of the backup, if it has one.
	HistoryDigest string `json:"history_digest,omitempty"`
	// TracksRenumbering is false in a restore that an earlier release has begun, whose commands must replay as they applied.
	// It selects everything that a fork keeps beyond its tombstones and rules.
	TracksRenumbering bool `json:"tracks_renumbering,omitempty"`
}

// restorer merges pairs of a backup within one command.
type restorer struct {
	*ledgerWriter
	restoreState
	finder recordFinder
}

// updateRestore calls update with the stored progress, and commits the ledger.
func (s *Service) updateRestore(tx *control.Tx, update func(*restorer) error) error {
	writer, err := newLedgerWriter(tx)
	if err != nil {
		return err
	}
	r := &restorer{ledgerWriter: writer}
	if _, err := readValue(tx, []byte(restoreKey), &r.restoreState); err != nil {
		return err
	}
	r.followsClock = r.TracksRenumbering
	if err := update(r); err != nil {
		return err
	}
	if !r.state.IsRestoring {
		tx.Delete([]byte(restoreKey))
		return s.commit(writer)
	}
	return errors.Join(writeValue(tx, []byte(restoreKey), r.restoreState), s.commit(writer))
}

// BeginRestore suspends filings, rule changes and completions until FinishRestore.
// It abandons a restore in progress, whose merged pairs stay. headDigest is that of the backup.
func (s *Service) BeginRestore(tx *control.Tx, headDigest string, tracksRenumbering bool) error {
	return s.updateRestore(tx, func(r *restorer) error {
		r.state.IsRestoring, r.restoreState = true, restoreState{TracksRenumbering: tracksRenumbering}
		if isHistoryDigest(headDigest) {
			r.HistoryDigest = headDigest
		}
		return nil
	})
}

// MergeBackup adds what the ledger lacks of pairs, the next ones that ScanBackup has visited.
func (s *Service) MergeBackup(tx *control.Tx, pairs []control.Pair) error {
	return s.updateRestore(tx, func(r *restorer) error {
		for _, pair := range pairs {
			if err := r.mergePair(pair); err != nil {
				return err
			}
		}
		return nil
	})
}

// FinishRestore skips the sequences that may have been used after the backup. It reports
// whether aliases of the backup contradict the rules and were left out.
//
// A new cluster holds no record, so it takes the completed stamp of the backup. In any other
// the merged erasures are open until every consumer has acknowledged them.
func (s *Service) FinishRestore(tx *control.Tx, isNewCluster bool) (hasOmittedRules bool, err error) {
	err = s.updateRestore(tx, func(r *restorer) error {
		if r.Fork != nil {
			hasOmittedRules = r.Fork.HasOmittedRules
			if err := r.appendRematch(r.Fork.Source); err != nil {
				return err
			}
			if r.HistoryDigest != "" {
				tx.Set([]byte(mergedHistoryPrefix+r.HistoryDigest), nil)
			}
		}
		if r.IsAhead && r.BackupRules != nil {
			// The deltas do not tell which keys each rule change has changed.
			r.rules, r.state.Relocated = *r.BackupRules, r.Backup.Relocated
			if err := writeValue(tx, []byte(rulesKey), r.rules); err != nil {
				return err
			}
		}
		if err := r.skipUsedSequences(isNewCluster); err != nil {
			return err
		}
		r.state.IsRestoring, r.state.RestoredSequence = false, r.state.Head.Sequence
		if !isNewCluster || r.Fork != nil {
			return nil
		}
		r.state.Completed = r.Backup.Completed
		_, err := controller.AdvanceCompleted(tx, s.controller, r.state.Completed, 0)
		return err
	})
	return hasOmittedRules, err
}

func (r *restorer) skipUsedSequences(isNewCluster bool) error {
	switch {
	case r.Fork != nil:
		return nil // beginFork has skipped them.
	case isNewCluster:
		return r.skipSequences(r.computeSkip(r.state.Head.Sequence))
	}
	// A disk that is newer than the backup can supply tombstones of the gap.
	return r.appendGap(0)
}

// rejectUndecodable makes err, which describes a pair of the request, a rejection of the command.
func rejectUndecodable(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(status.InvalidArgument, "this release cannot read the backup: %v", err)
}

// mergePair copies a pair as it is, unless its key is known to need more.
func (r *restorer) mergePair(pair control.Pair) error {
	hasPrefix := func(prefix string) bool { return bytes.HasPrefix(pair.Key, []byte(prefix)) }
	switch {
	case string(pair.Key) == stateKey:
		return rejectUndecodable(decodeValue(pair.Key, pair.Value, &r.Backup))
	case string(pair.Key) == rulesKey:
		return rejectUndecodable(decodeValue(pair.Key, pair.Value, &r.BackupRules))
	case hasPrefix(deltaPrefix):
		return r.restoreDelta(pair)
	case hasPrefix(entryPrefix):
		if r.Fork != nil {
			return r.restoreForkedChunk(pair)
		}
	case hasPrefix(completionPrefix):
		return r.restoreCompletion(pair)
	case hasPrefix(linkPrefix), hasPrefix(linkQueuePrefix):
		return r.restoreLinks(pair)
	case hasPrefix(linkBatchPrefix):
		return nil
	case r.IsAhead:
		r.tx.Set(pair.Key, pair.Value)
		return nil
	case r.Fork == nil:
	case hasPrefix(movedDeltaPrefix), hasPrefix(renumberedChunkPrefix):
		// Their sequences may name other entries here.
		return nil
	case hasPrefix(batchPrefix):
		return r.restoreForkedBatch(pair)
	case hasPrefix(idempotencyPrefix):
		return r.restoreForkedPair(&pair, &pair.Value, len(pair.Value)-8)
	case hasPrefix(downloadPrefix):
		return r.restoreForkedPair(&pair, &pair.Key, len(downloadPrefix))
	}
	return r.tx.SetIfAbsent(pair)
}

func (r *restorer) restoreDelta(pair control.Pair) error {
	if current, _, err := r.tx.Get(pair.Key); err != nil || bytes.Equal(current, pair.Value) {
		return err
	}
	var delta tombstone.Delta
	if err := delta.UnmarshalBinary(pair.Value); err != nil {
		return rejectUndecodable(err)
	}
	if r.IsAhead = delta.After == r.state.Head.Sequence; r.IsAhead {
		return r.adoptDelta(delta)
	}
	return r.moveDelta(delta, pair.Value)
}

// restoreLinks queues link tombstones, unless the ledger has them or has expired them.
func (r *restorer) restoreLinks(pair control.Pair) error {
	if current, _, err := r.tx.Get(pair.Key); err != nil || bytes.Equal(current, pair.Value) {
		return err
	}
	if r.Fork == nil && bytes.HasPrefix(pair.Key, []byte(linkPrefix)) && getLastNumber(pair.Key) <= r.state.Links.ExpiredThrough {
		return nil
	}
	var stored tombstone.Delta
	if err := stored.UnmarshalBinary(pair.Value); err != nil {
		return rejectUndecodable(err)
	}
	return enqueueLinks(r.tx, stored.Links)
}

// restoreCompletion never puts a completion before one that a receipt already cites.
func (r *restorer) restoreCompletion(pair control.Pair) error {
	var restored completion
	if err := decodeValue(pair.Key, pair.Value, &restored); err != nil {
		return rejectUndecodable(err)
	}
	if r.Fork != nil && restored.Stamp.Sequence > r.Fork.After {
		pair.Key = makeKey(forkCompletionPrefix, r.Fork.ID, restored.Stamp.Sequence, restored.Stamp.Rules)
	} else if r.state.Completed.Covers(restored.Stamp) {
		return nil
	}
	return r.tx.SetIfAbsent(pair)
}
