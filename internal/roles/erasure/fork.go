package erasure

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	movedDeltaPrefix     = "e/moved/"
	forkCompletionPrefix = "e/fork/"
)

// fork describes a backup that shares only the entries through After with the ledger, which has
// skipped the next sequences or used them again. Consumers may have acknowledged those, so the
// later tombstones of the backup take new sequences.
type fork struct {
	// ID is the head before the first moved tombstone.
	ID    uint64 `json:"id"`
	After uint64 `json:"after"`
	// HasOmittedRules is set if aliases of the backup contradict the rules.
	HasOmittedRules bool `json:"has_omitted_rules,omitempty"`
}

// movedDelta records that the delta of a backup whose encoding has Digest now ends at Through.
type movedDelta struct {
	Digest  []byte `json:"digest"`
	ForkID  uint64 `json:"fork_id"`
	Through uint64 `json:"through"`
}

// relocation is set on a chunk that came from a fork.
type relocation struct {
	// Shift is the sequence of the tombstones of an erasure minus its own.
	Shift uint64 `json:"shift"`
	// Rules is a rule version that includes all rules of the fork.
	Rules uint64 `json:"rules"`
	// ForkID selects the completions of the fork. It is 0 if the erasures were renumbered.
	ForkID uint64 `json:"fork_id,omitempty"`
}

func (r *relocation) getShift() uint64 {
	if r == nil {
		return 0
	}
	return r.Shift
}

// findFirstCompletion returns the completion that the receipt of a completed erasure cites.
func findFirstCompletion(reader control.Reader, erasure erasureRecord) (completion, error) {
	if erasure.relocation != nil {
		prefix := string(makeKey(forkCompletionPrefix, erasure.relocation.ForkID))
		first, err := findCompletion(reader, prefix, watermark.Stamp{Sequence: erasure.sequence, Rules: erasure.Rules})
		if !errors.Is(err, errNoCompletion) {
			return first, err
		}
	}
	return findCompletion(reader, completionPrefix, erasure.getRequiredStamp())
}

func (r *restorer) beginFork(after uint64) error {
	if err := r.appendGap(r.Backup.Head.Sequence); err != nil {
		return err
	}
	r.Fork = &fork{ID: r.state.Head.Sequence, After: after}
	if r.BackupRules == nil {
		return nil
	}
	_, _, conflict := r.rules.Rules.Extend(r.BackupRules.Rules)
	r.Fork.HasOmittedRules = conflict != nil
	return r.mergeRules(addCompatibleRules(r.rules.Rules, r.BackupRules.Rules))
}

// moveDelta appends the tombstones of delta under new sequences, unless an earlier restore has.
func (r *restorer) moveDelta(delta tombstone.Delta, encoded []byte) error {
	if r.Fork == nil {
		if err := r.beginFork(delta.After); err != nil {
			return err
		}
	}
	key, digest := makeKey(movedDeltaPrefix, delta.Through), sha256.Sum256(encoded)
	var moved movedDelta
	if _, err := readValue(r.tx, key, &moved); err != nil || bytes.Equal(moved.Digest, digest[:]) {
		return err
	}
	if err := r.mergeDelta(tombstone.Delta{Tombstones: delta.Tombstones}); err != nil {
		return err
	}
	return writeValue(r.tx, key, movedDelta{Digest: digest[:], ForkID: r.Fork.ID, Through: r.state.Head.Sequence})
}

// restoreForkedChunk links a chunk to its moved tombstones. Its erasures keep their sequences, and so their
// IDs and receipts, unless the ledger has another erasure under one: they then take those of the tombstones.
func (r *restorer) restoreForkedChunk(pair control.Pair) error {
	var restored chunk
	if err := decodeValue(pair.Key, pair.Value, &restored); err != nil {
		return rejectUndecodable(err)
	}
	through := restored.getThrough()
	deltaThrough := through + restored.Relocation.getShift()
	var moved movedDelta
	if found, err := readValue(r.tx, makeKey(movedDeltaPrefix, deltaThrough), &moved); err != nil || found && moved.ForkID != r.Fork.ID {
		return err
	} else if !found {
		return r.tx.SetIfAbsent(pair)
	}
	isTaken := false
	if err := scanErasures(r.tx, restored.After, func(next erasureRecord) bool {
		isTaken = next.sequence <= through
		return false
	}); err != nil {
		return err
	}
	relocated := &relocation{Rules: r.state.Head.Rules}
	switch {
	case isTaken:
		restored.After += moved.Through - through
		for _, renumbered := range restored.Entries {
			r.tx.Set(makeKey(referencePrefix, hashReference(renumbered.Reference), moved.Through), nil)
		}
	case restored.Relocation != nil:
		relocated.Shift, relocated.ForkID = moved.Through-through, restored.Relocation.ForkID
	default:
		relocated.Shift, relocated.ForkID = moved.Through-through, r.Fork.ID
	}
	restored.Relocation = relocated
	return writeValue(r.tx, makeKey(entryPrefix, restored.getThrough()), restored)
}

// restoreUnlessRenumbered adds pair, which belongs to the erasure of the backup with sequence, if
// the sequence still names that erasure.
func (r *restorer) restoreUnlessRenumbered(pair control.Pair, sequence uint64) error {
	if sequence > r.Fork.After {
		erasure, err := (&recordFinder{reader: r.tx}).find(sequence)
		if status.Is(err, status.NotFound) || err == nil && erasure.relocation == nil {
			return nil
		} else if err != nil {
			return err
		}
	}
	return r.tx.SetIfAbsent(pair)
}
