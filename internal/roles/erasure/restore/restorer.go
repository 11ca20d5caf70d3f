// Package restore adds the entries of another copy to the ledger: those of a backup (Restorer), and
// those that the nodes have from lost or rolled-back controllers (Recoverer).
//
// Consumers may have acknowledged any sequence that the ledger has passed, so an entry from there takes a new one.
package restore

import (
	"bytes"
	"errors"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// restoreKey holds a restoreState from BeginRestore to FinishRestore.
const restoreKey = "e/restore"

// Restorer merges backups into the ledger. Its methods run within the commands of its caller.
type Restorer struct{ replica *ledger.Replica }

// NewRestorer returns the restorer of one controller.
func NewRestorer(replica *ledger.Replica) *Restorer { return &Restorer{replica} }

// restoreState is the progress of merging one backup into the ledger.
type restoreState struct {
	// Backup and BackupRules are the values of ledger.StateKey and ledger.RulesKey in the backup.
	Backup      ledger.State      `json:"backup"`
	BackupRules *ledger.RuleState `json:"backup_rules,omitempty"`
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

// backupMerger merges pairs of a backup within one command.
type backupMerger struct {
	*mergeWriter
	restoreState
	finder ledger.ErasureFinder
}

// updateRestore calls update with the stored progress, and commits the ledger.
func (s *Restorer) updateRestore(tx *control.Tx, update func(*backupMerger) error) error {
	writer, err := newMergeWriter(tx)
	if err != nil {
		return err
	}
	r := &backupMerger{mergeWriter: writer}
	if _, err := ledger.ReadValue(tx, []byte(restoreKey), &r.restoreState); err != nil {
		return err
	}
	r.FollowsClock = r.TracksRenumbering
	if err := update(r); err != nil {
		return err
	}
	if !r.State.IsRestoring {
		tx.Delete([]byte(restoreKey))
		return s.replica.Commit(writer.Writer)
	}
	return errors.Join(ledger.WriteValue(tx, []byte(restoreKey), r.restoreState), s.replica.Commit(writer.Writer))
}

// BeginRestore suspends filings, rule changes and completions until FinishRestore.
// It abandons a restore in progress, whose merged pairs stay. headDigest is that of the backup.
func (s *Restorer) BeginRestore(tx *control.Tx, headDigest string, tracksRenumbering bool) error {
	return s.updateRestore(tx, func(r *backupMerger) error {
		r.State.IsRestoring, r.restoreState = true, restoreState{TracksRenumbering: tracksRenumbering}
		if isHistoryDigest(headDigest) {
			r.HistoryDigest = headDigest
		}
		return nil
	})
}

// MergeBackup adds what the ledger lacks of pairs, the next ones that ScanBackup has visited.
func (s *Restorer) MergeBackup(tx *control.Tx, pairs []control.Pair) error {
	return s.updateRestore(tx, func(r *backupMerger) error {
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
func (s *Restorer) FinishRestore(tx *control.Tx, isNewCluster bool) (hasOmittedRules bool, err error) {
	err = s.updateRestore(tx, func(r *backupMerger) error {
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
			r.Rules, r.State.Relocated = *r.BackupRules, r.Backup.Relocated
			if err := ledger.WriteValue(tx, []byte(ledger.RulesKey), r.Rules); err != nil {
				return err
			}
		}
		if err := r.skipUsedSequences(isNewCluster); err != nil {
			return err
		}
		r.State.IsRestoring, r.State.RestoredSequence = false, r.State.Head.Sequence
		if !isNewCluster || r.Fork != nil {
			return nil
		}
		r.State.Completed = r.Backup.Completed
		return s.replica.SetInitialWatermark(tx, r.State.Completed)
	})
	return hasOmittedRules, err
}

// AbandonRestore is FinishRestore for an existing cluster that has merged only the first pairs of the backup.
func (s *Restorer) AbandonRestore(tx *control.Tx) error {
	if err := s.updateRestore(tx, func(r *backupMerger) error {
		r.HistoryDigest, r.BackupRules = "", nil
		return nil
	}); err != nil {
		return err
	}
	_, err := s.FinishRestore(tx, false)
	return err
}

func (r *backupMerger) skipUsedSequences(isNewCluster bool) error {
	switch {
	case r.Fork != nil:
		return nil // beginFork has skipped them.
	case isNewCluster:
		return r.SkipSequences(r.ComputeSkip(r.State.Head.Sequence))
	}
	// A disk that is newer than the backup can supply tombstones of the gap.
	return r.AppendGap(0)
}

// rejectUndecodable makes err, which describes a pair of the request, a rejection of the command.
func rejectUndecodable(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(status.InvalidArgument, "this release cannot read the backup: %v", err)
}

// mergePair copies a pair as it is, unless its key is known to need more.
func (r *backupMerger) mergePair(pair control.Pair) error {
	hasPrefix := func(prefix string) bool { return bytes.HasPrefix(pair.Key, []byte(prefix)) }
	switch {
	case string(pair.Key) == ledger.StateKey:
		return rejectUndecodable(ledger.DecodeValue(pair.Key, pair.Value, &r.Backup))
	case string(pair.Key) == ledger.RulesKey:
		return rejectUndecodable(ledger.DecodeValue(pair.Key, pair.Value, &r.BackupRules))
	case hasPrefix(ledger.DeltaPrefix):
		return r.restoreDelta(pair)
	case hasPrefix(ledger.EntryPrefix):
		if r.Fork != nil {
			return r.restoreForkedChunk(pair)
		}
	case hasPrefix(ledger.CompletionPrefix):
		return r.restoreCompletion(pair)
	case hasPrefix(ledger.LinkPrefix), hasPrefix(ledger.LinkQueuePrefix):
		return r.restoreLinks(pair)
	case hasPrefix(ledger.LinkBatchPrefix):
		return nil
	case r.IsAhead:
		r.Tx.Set(pair.Key, pair.Value)
		return nil
	case r.Fork == nil:
	case hasPrefix(movedDeltaPrefix), hasPrefix(renumberedChunkPrefix):
		// Their sequences may name other entries here.
		return nil
	case hasPrefix(ledger.BatchPrefix):
		return r.restoreForkedBatch(pair)
	case hasPrefix(ledger.IdempotencyPrefix):
		return r.restoreForkedPair(&pair, &pair.Value, len(pair.Value)-8)
	case hasPrefix(ledger.DownloadPrefix):
		return r.restoreForkedPair(&pair, &pair.Key, len(ledger.DownloadPrefix))
	}
	return r.Tx.SetIfAbsent(pair)
}

func (r *backupMerger) restoreDelta(pair control.Pair) error {
	if current, _, err := r.Tx.Get(pair.Key); err != nil || bytes.Equal(current, pair.Value) {
		return err
	}
	var delta tombstone.Delta
	if err := delta.UnmarshalBinary(pair.Value); err != nil {
		return rejectUndecodable(err)
	}
	// A compaction of either copy changes the bounds of empty deltas, which is no fork.
	if head := r.State.Head.Sequence; delta.After < min(head, max(r.State.Links.CompactedThrough, r.Backup.Links.CompactedThrough)) && ledger.IsCompactable(&delta) {
		isShared, err := ledger.HasOnlyCompactableDeltas(r.Tx, delta.After, delta.Through)
		if isShared {
			// The history digest of the backup cannot be computed from these deltas, as IsHistoryCompacted must tell.
			r.State.Links.CompactedThrough = max(r.State.Links.CompactedThrough, 1)
		}
		if err != nil || isShared && delta.Through <= head {
			return err
		} else if isShared {
			delta.After = head
		}
	}
	if r.IsAhead = delta.After == r.State.Head.Sequence; r.IsAhead {
		if delta.After < r.Backup.Links.CompactedThrough {
			r.State.Links.CompactedThrough = delta.Through
		}
		return r.adoptDelta(delta)
	}
	return r.moveDelta(delta, pair.Value)
}

// restoreLinks queues link tombstones, unless the ledger has them or has expired them.
func (r *backupMerger) restoreLinks(pair control.Pair) error {
	if current, _, err := r.Tx.Get(pair.Key); err != nil || bytes.Equal(current, pair.Value) {
		return err
	}
	if r.Fork == nil && bytes.HasPrefix(pair.Key, []byte(ledger.LinkPrefix)) && ledger.GetLastNumber(pair.Key) <= uint64(r.State.Links.ExpiredThrough) {
		return nil
	}
	var stored tombstone.Delta
	if err := stored.UnmarshalBinary(pair.Value); err != nil {
		return rejectUndecodable(err)
	}
	if err := r.renumberLinks(stored.Links); err != nil {
		return err
	}
	return ledger.EnqueueLinks(r.Tx, stored.Links)
}

// restoreCompletion never puts a completion before one that a receipt already cites.
func (r *backupMerger) restoreCompletion(pair control.Pair) error {
	var restored ledger.Completion
	if err := ledger.DecodeValue(pair.Key, pair.Value, &restored); err != nil {
		return rejectUndecodable(err)
	}
	if r.Fork != nil && restored.Stamp.Sequence > r.Fork.After {
		pair.Key = ledger.MakeKey(ledger.ForkCompletionPrefix, r.Fork.ID, uint64(restored.Stamp.Sequence), uint64(restored.Stamp.Rules))
	} else if r.State.Completed.Covers(restored.Stamp) {
		return nil
	}
	return r.Tx.SetIfAbsent(pair)
}

// UpgradeRestoredLedger follows FinishRestore in a new cluster whose backup had backupMatcherVersion, which precedes matcherVersion.
// The cluster holds no record, but that matcher has read the downloads of the backup.
func (s *Restorer) UpgradeRestoredLedger(tx *control.Tx, backupMatcherVersion, matcherVersion int) error {
	w, err := ledger.NewWriter(tx)
	if err != nil {
		return err
	}
	err = w.AppendUpgrade(matcherVersion, nil, backupMatcherVersion <= subject.LastLegacyMatcherVersion)
	w.State.RestoredSequence = w.State.Head.Sequence
	return errors.Join(err, s.replica.Commit(w), ledger.AuditUpgrade(tx, w.State.Head.Rules))
}
