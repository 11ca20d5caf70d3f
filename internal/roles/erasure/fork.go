package erasure

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	movedDeltaPrefix     = "e/moved/"
	forkCompletionPrefix = "e/fork/"
	// A key with renumberedChunkPrefix ends in a fork ID and the last sequence that the chunk has in the backup.
	renumberedChunkPrefix = "e/renumbered/"
	// A key with originalChunkPrefix ends in the original last sequence and the request time of a renumbered chunk that is listed.
	originalChunkPrefix = "e/original/"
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
	// Source is nil unless restoreState.TracksRenumbering is set.
	Source *mergeSource `json:"source,omitempty"`
}

// movedDelta records that the delta of a backup whose encoding has Digest now ends at Through.
type movedDelta struct {
	Digest  []byte `json:"digest"`
	ForkID  uint64 `json:"fork_id"`
	Through uint64 `json:"through"`
}

// renumberedChunk records that the erasures above After in a chunk of a fork have taken sequences that are higher by Shift.
type renumberedChunk struct {
	After uint64 `json:"after"`
	Shift uint64 `json:"shift"`
}

// relocation is set on a chunk that came from a fork.
type relocation struct {
	// Shift is the sequence of the tombstones of an erasure minus its own.
	Shift uint64 `json:"shift"`
	// Rules is a rule version that includes all rules of the fork.
	Rules uint64 `json:"rules"`
	// ForkID selects the completions of the fork. It is 0 if the erasures were renumbered.
	ForkID uint64 `json:"fork_id,omitempty"`
	// ForkRules is the Rules that the chunk had in that fork, if the fork had renumbered it.
	ForkRules uint64 `json:"fork_rules,omitempty"`
	// ListsLaterDownloads is false if an earlier release has added the chunk. Its receipts keep their bytes.
	ListsLaterDownloads bool `json:"lists_later_downloads,omitempty"`
	// OriginalThrough is the last sequence under which a renumbered chunk was filed, or 0.
	OriginalThrough uint64 `json:"original_through,omitempty"`
	// IsDuplicate is set if the ledger lists the same erasures under other IDs. Those of this chunk only resolve.
	IsDuplicate bool `json:"is_duplicate,omitempty"`
}

// relocatedRange describes the erasures that restores have added from forks, until the completed stamp covers Stamp.
type relocatedRange struct {
	// Their sequences are above After, and those of their tombstones above TombstonesAfter.
	After           uint64          `json:"after"`
	TombstonesAfter uint64          `json:"tombstones_after"`
	Stamp           watermark.Stamp `json:"stamp"`
}

func (s ledgerState) hasOpenRelocation() bool { return !s.Completed.Covers(s.Relocated.Stamp) }

// getDownloadBound returns the completed sequence from which a download under older rules is too late for the receipt of the completed erasure.
func getDownloadBound(reader control.Reader, erasure erasureRecord) (uint64, error) {
	if erasure.relocation == nil || !erasure.relocation.ListsLaterDownloads {
		return erasure.sequence, nil
	}
	// A completion of this ledger, unlike one of the fork, is at or above the moved tombstones.
	first, err := findFirstCompletion(reader, erasure)
	if tombstoneSequence := erasure.getRequiredStamp().Sequence; first.Stamp.Sequence >= tombstoneSequence {
		return tombstoneSequence, err
	}
	return erasure.sequence, err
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
		first, err := findCompletion(reader, prefix, watermark.Stamp{Sequence: erasure.sequence, Rules: max(erasure.Rules, erasure.relocation.ForkRules)})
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
	if r.TracksRenumbering {
		var err error
		if r.Fork.Source, err = r.newMergeSource(after); err != nil {
			return err
		}
		if err := errors.Join(r.raiseUnsharedKeyVersions(), indexUnsharedChunks(r.tx, after)); err != nil {
			return err
		}
	}
	if r.BackupRules == nil {
		return nil
	}
	_, _, conflict := r.rules.Rules.Extend(r.BackupRules.Rules)
	r.Fork.HasOmittedRules = conflict != nil
	rules := r.BackupRules.Rules
	if !r.TracksRenumbering {
		return r.mergeRules(addCompatibleRules(r.rules.Rules, rules))
	}
	rules.ExemptKeys, rules.Upgrade = nil, nil // moveDelta adds each after the erasures that precede it.
	return r.mergeCompatibleRules(rules)
}

// raiseUnsharedKeyVersions puts each key change that the backup lacks above the rule versions
// of the backup. Otherwise its downloads would count as matched under that change.
func (r *restorer) raiseUnsharedKeyVersions() error {
	for key, version := range r.rules.KeyVersions {
		if r.Fork.After < version && version <= r.Backup.Head.Rules {
			r.rules.KeyVersions[key] = r.state.Head.Rules
		}
	}
	return writeValue(r.tx, []byte(rulesKey), r.rules)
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
	if _, err := readValue(r.tx, key, &moved); err != nil {
		return err
	}
	isMoved := bytes.Equal(moved.Digest, digest[:])
	if isMoved {
		delta.Tombstones = nil
	}
	var err error
	if r.Fork.Source == nil {
		err = r.mergeDelta(tombstone.Delta{Tombstones: delta.Tombstones})
	} else {
		err = r.mergeDeltaInOrder(tombstone.Delta{Tombstones: delta.Tombstones, RuleChanges: delta.RuleChanges}, r.Fork.Source)
	}
	if err != nil || isMoved {
		return err
	}
	return writeValue(r.tx, key, movedDelta{Digest: digest[:], ForkID: r.Fork.ID, Through: r.state.Head.Sequence})
}

// restoreForkedChunk links a chunk to its moved tombstones. Its erasures keep their sequences, and so their
// IDs and receipts, unless the ledger has another erasure under one: they then take those of the tombstones.
func (r *restorer) restoreForkedChunk(pair control.Pair) error {
	// The erasures wait for the rules after the last delta.
	if err := r.appendRematch(r.Fork.Source); err != nil {
		return err
	}
	var restored chunk
	if err := decodeValue(pair.Key, pair.Value, &restored); err != nil {
		return rejectUndecodable(err)
	}
	through := restored.getThrough()
	deltaThrough := through + restored.Relocation.getShift()
	var moved movedDelta
	if found, err := readValue(r.tx, makeKey(movedDeltaPrefix, deltaThrough), &moved); err != nil {
		return err
	} else if !found {
		return r.tx.SetIfAbsent(pair)
	}
	renumberedKey := makeKey(renumberedChunkPrefix, r.Fork.ID, through)
	if moved.ForkID != r.Fork.ID {
		// An earlier restore, possibly an interrupted one, has added the chunk.
		earlier, found, err := r.tx.Get(makeKey(renumberedChunkPrefix, moved.ForkID, through))
		if found {
			r.tx.Set(renumberedKey, earlier)
		}
		return err
	}
	isTaken := false
	if err := scanErasures(r.tx, restored.After, func(next erasureRecord) bool {
		isTaken = next.sequence <= through
		return false
	}); err != nil {
		return err
	}
	relocated := &relocation{Rules: r.state.Head.Rules, ListsLaterDownloads: r.TracksRenumbering}
	if r.TracksRenumbering {
		if err := recordOriginalChunk(r.tx, &restored, moved.Through, isTaken, relocated); err != nil {
			return err
		}
	}
	switch {
	case isTaken:
		if r.TracksRenumbering {
			if err := writeValue(r.tx, renumberedKey, renumberedChunk{After: restored.After, Shift: moved.Through - through}); err != nil {
				return err
			}
		}
		restored.After += moved.Through - through
		for _, renumbered := range restored.Entries {
			r.tx.Set(makeKey(referencePrefix, hashReference(renumbered.Reference), moved.Through), nil)
		}
	case r.TracksRenumbering && restored.Relocation != nil && restored.Relocation.ForkID == 0 && restored.Relocation.Shift == 0:
		relocated.Shift, relocated.ForkID, relocated.ForkRules = moved.Through-through, r.Fork.ID, restored.Relocation.Rules
	case restored.Relocation != nil:
		relocated.Shift, relocated.ForkID = moved.Through-through, restored.Relocation.ForkID
	default:
		relocated.Shift, relocated.ForkID = moved.Through-through, r.Fork.ID
	}
	if restored.Relocation = relocated; r.TracksRenumbering {
		added := relocatedRange{After: restored.After, TombstonesAfter: r.Fork.ID, Stamp: r.state.Head}
		if earlier := r.state.Relocated; r.state.hasOpenRelocation() {
			added.After, added.TombstonesAfter = min(added.After, earlier.After), min(added.TombstonesAfter, earlier.TombstonesAfter)
		}
		r.state.Relocated = added
	}
	return writeValue(r.tx, makeKey(entryPrefix, restored.getThrough()), restored)
}

// findRestoredSequence returns the sequence under which the ledger has the erasure of the backup with sequence, or 0.
func (r *restorer) findRestoredSequence(sequence uint64) (uint64, error) {
	if sequence <= r.Fork.After {
		return sequence, nil
	}
	var renumbered *renumberedChunk
	if err := scanValues(r.tx, makeKey(renumberedChunkPrefix, r.Fork.ID), makeKey(renumberedChunkPrefix, r.Fork.ID, sequence), func(first *renumberedChunk) bool {
		renumbered = first
		return false
	}); err != nil {
		return 0, err
	}
	if renumbered != nil && renumbered.After < sequence {
		return sequence + renumbered.Shift, nil
	}
	r.finder.reader = r.tx
	erasure, err := r.finder.find(sequence)
	if status.Is(err, status.NotFound) || err == nil && erasure.relocation == nil {
		return 0, nil
	}
	return sequence, err
}

// restoreForkedPair adds pair with the restored sequence of the erasure at offset of field, which points to its key or value.
func (r *restorer) restoreForkedPair(pair *control.Pair, field *[]byte, offset int) error {
	if offset < 0 || offset+8 > len(*field) {
		return rejectUndecodable(fmt.Errorf("ledger value %q has no sequence", pair.Key))
	}
	sequence, err := r.findRestoredSequence(binary.BigEndian.Uint64((*field)[offset:]))
	if err != nil || sequence == 0 {
		return err
	}
	*field = bytes.Clone(*field)
	binary.BigEndian.PutUint64((*field)[offset:], sequence)
	return r.tx.SetIfAbsent(*pair)
}

// restoreForkedBatch adds the idempotency record of a batch, if the ledger has all of its erasures.
func (r *restorer) restoreForkedBatch(pair control.Pair) error {
	if !r.TracksRenumbering {
		return nil
	}
	var batch batchRecord
	if err := decodeValue(pair.Key, pair.Value, &batch); err != nil {
		return rejectUndecodable(err)
	}
	var original, previous uint64
	for index, difference := range batch.Differences {
		original += uint64(difference)
		sequence, err := r.findRestoredSequence(original)
		if err != nil || sequence == 0 && original != 0 {
			return err
		}
		batch.Differences[index], previous = int64(sequence-previous), sequence
	}
	_, err := writeIfAbsent(r.tx, pair.Key, batch)
	return err
}
