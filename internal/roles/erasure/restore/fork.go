package restore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	movedDeltaPrefix = "e/moved/"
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
	ID    uint64          `json:"id"`
	After logpos.Sequence `json:"after"`
	// HasOmittedRules is set if aliases of the backup contradict the rules.
	HasOmittedRules bool `json:"has_omitted_rules,omitempty"`
	// Source is nil unless restoreState.TracksRenumbering is set.
	Source *ledger.MergeSource `json:"source,omitempty"`
}

// movedDelta records that the delta of a backup whose encoding has Digest now ends at Through.
type movedDelta struct {
	Digest  []byte          `json:"digest"`
	ForkID  uint64          `json:"fork_id"`
	Through logpos.Sequence `json:"through"`
}

// renumberedChunk records that the erasures above After in a chunk of a fork have taken sequences that are higher by Shift.
type renumberedChunk struct {
	After logpos.Sequence `json:"after"`
	Shift logpos.Sequence `json:"shift"`
}

func (r *backupMerger) beginFork(after logpos.Sequence) error {
	if err := r.AppendGap(r.Backup.Head.Sequence); err != nil {
		return err
	}
	r.Fork = &fork{ID: uint64(r.State.Head.Sequence), After: after}
	if r.TracksRenumbering {
		var err error
		if r.Fork.Source, err = r.newMergeSource(after); err != nil {
			return err
		}
		if err := errors.Join(r.raiseUnsharedKeyVersions(), indexUnsharedChunks(r.Tx, after)); err != nil {
			return err
		}
	}
	if r.BackupRules == nil {
		return nil
	}
	clusterVersion, err := controller.ReadClusterVersion(r.Tx)
	if err != nil {
		return err
	}
	rules, compared := r.BackupRules.Rules, r.BackupRules.Rules
	if idempotentMergeGate.IsOpen(clusterVersion) {
		compared = r.Rules.Rules.OmitKnownAlternatives(rules)
	}
	_, _, conflict := r.Rules.Rules.Extend(compared)
	r.Fork.HasOmittedRules = conflict != nil
	if !r.TracksRenumbering {
		return r.mergeRules(addCompatibleRules(r.Rules.Rules, rules))
	}
	rules.ExemptKeys, rules.Upgrade = nil, nil // moveDelta adds each after the erasures that precede it.
	return r.mergeCompatibleRules(rules)
}

// raiseUnsharedKeyVersions puts each key change that the backup lacks above the rule versions
// of the backup. Otherwise its downloads would count as matched under that change.
func (r *backupMerger) raiseUnsharedKeyVersions() error {
	for key, version := range r.Rules.KeyVersions {
		if r.Fork.After < version && version <= r.Backup.Head.Rules {
			r.Rules.KeyVersions[key] = r.State.Head.Rules
		}
	}
	return ledger.WriteValue(r.Tx, []byte(ledger.RulesKey), r.Rules)
}

// moveDelta appends the tombstones of delta under new sequences, unless an earlier restore has.
func (r *backupMerger) moveDelta(delta tombstone.Delta, encoded []byte) error {
	if r.Fork == nil {
		if err := r.beginFork(delta.After); err != nil {
			return err
		}
	}
	key, digest := ledger.MakeKey(movedDeltaPrefix, uint64(delta.Through)), sha256.Sum256(encoded)
	var moved movedDelta
	if _, err := ledger.ReadValue(r.Tx, key, &moved); err != nil {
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
	return ledger.WriteValue(r.Tx, key, movedDelta{Digest: digest[:], ForkID: r.Fork.ID, Through: r.State.Head.Sequence})
}

// restoreForkedChunk links a chunk to its moved tombstones. Its erasures keep their sequences, and so their
// IDs and receipts, unless the ledger has another erasure under one: they then take those of the tombstones.
func (r *backupMerger) restoreForkedChunk(pair control.Pair) error {
	// The erasures wait for the rules after the last delta.
	if err := r.appendRematch(r.Fork.Source); err != nil {
		return err
	}
	var restored ledger.Chunk
	if err := ledger.DecodeValue(pair.Key, pair.Value, &restored); err != nil {
		return rejectUndecodable(err)
	}
	through := restored.GetThrough()
	deltaThrough := through + restored.Relocation.GetShift()
	var moved movedDelta
	if found, err := ledger.ReadValue(r.Tx, ledger.MakeKey(movedDeltaPrefix, uint64(deltaThrough)), &moved); err != nil {
		return err
	} else if !found {
		return r.Tx.SetIfAbsent(pair)
	}
	renumberedKey := ledger.MakeKey(renumberedChunkPrefix, r.Fork.ID, uint64(through))
	if moved.ForkID != r.Fork.ID {
		// An earlier restore, possibly an interrupted one, has added the chunk.
		earlier, found, err := r.Tx.Get(ledger.MakeKey(renumberedChunkPrefix, moved.ForkID, uint64(through)))
		if found {
			r.Tx.Set(renumberedKey, earlier)
		}
		return err
	}
	isTaken := false
	if err := ledger.ScanErasures(r.Tx, restored.After, func(next ledger.Erasure) bool {
		isTaken = next.Sequence <= through
		return false
	}); err != nil {
		return err
	}
	relocated := &ledger.Relocation{Rules: r.State.Head.Rules, ListsLaterDownloads: r.TracksRenumbering}
	if r.TracksRenumbering {
		if err := recordOriginalChunk(r.Tx, &restored, moved.Through, isTaken, relocated); err != nil {
			return err
		}
	}
	switch {
	case isTaken:
		if r.TracksRenumbering {
			if err := ledger.WriteValue(r.Tx, renumberedKey, renumberedChunk{After: restored.After, Shift: moved.Through - through}); err != nil {
				return err
			}
		}
		restored.After += moved.Through - through
		for _, renumbered := range restored.Entries {
			r.Tx.Set(ledger.MakeKey(ledger.ReferencePrefix, ledger.HashReference(renumbered.Reference), uint64(moved.Through)), nil)
		}
	case r.TracksRenumbering && restored.Relocation != nil && restored.Relocation.ForkID == 0 && restored.Relocation.Shift == 0:
		relocated.Shift, relocated.ForkID, relocated.ForkRules = moved.Through-through, r.Fork.ID, restored.Relocation.Rules
	case restored.Relocation != nil:
		relocated.Shift, relocated.ForkID = moved.Through-through, restored.Relocation.ForkID
	default:
		relocated.Shift, relocated.ForkID = moved.Through-through, r.Fork.ID
	}
	if restored.Relocation = relocated; r.TracksRenumbering {
		added := ledger.RelocatedRange{After: restored.After, TombstonesAfter: logpos.Sequence(r.Fork.ID), Stamp: r.State.Head}
		if earlier := r.State.Relocated; r.State.HasOpenRelocation() {
			added.After, added.TombstonesAfter = min(added.After, earlier.After), min(added.TombstonesAfter, earlier.TombstonesAfter)
		}
		r.State.Relocated = added
	}
	return ledger.WriteValue(r.Tx, ledger.MakeKey(ledger.EntryPrefix, uint64(restored.GetThrough())), restored)
}

// findRestoredSequence returns the sequence under which the ledger has the erasure of the backup with sequence, or 0.
func (r *backupMerger) findRestoredSequence(sequence logpos.Sequence) (logpos.Sequence, error) {
	if sequence <= r.Fork.After {
		return sequence, nil
	}
	var renumbered *renumberedChunk
	if err := ledger.ScanValues(r.Tx, ledger.MakeKey(renumberedChunkPrefix, r.Fork.ID), ledger.MakeKey(renumberedChunkPrefix, r.Fork.ID, uint64(sequence)), func(first *renumberedChunk) bool {
		renumbered = first
		return false
	}); err != nil {
		return 0, err
	}
	if renumbered != nil && renumbered.After < sequence {
		return sequence + renumbered.Shift, nil
	}
	r.finder.Reader = r.Tx
	erasure, err := r.finder.Find(sequence)
	if status.Is(err, status.NotFound) || err == nil && erasure.Relocation == nil {
		return 0, nil
	}
	return sequence, err
}

// renumberLinks gives links the sequences that their erasures have taken. The drops of their traces would otherwise count for other erasures.
func (r *backupMerger) renumberLinks(links []tombstone.Link) (err error) {
	if r.Fork == nil || !r.TracksRenumbering {
		return nil
	}
	var original, restored logpos.Sequence
	for index := 0; index < len(links) && err == nil; index++ {
		if links[index].Erasure != original {
			original = links[index].Erasure
			restored, err = r.findRestoredSequence(original)
		}
		links[index].Erasure = cmp.Or(restored, original)
	}
	return err
}

// restoreForkedPair adds pair with the restored sequence of the erasure at offset of field, which points to its key or value.
func (r *backupMerger) restoreForkedPair(pair *control.Pair, field *[]byte, offset int) error {
	if offset < 0 || offset+8 > len(*field) {
		return rejectUndecodable(fmt.Errorf("ledger value %q has no sequence", pair.Key))
	}
	sequence, err := r.findRestoredSequence(logpos.Sequence(binary.BigEndian.Uint64((*field)[offset:])))
	if err != nil || sequence == 0 {
		return err
	}
	*field = bytes.Clone(*field)
	binary.BigEndian.PutUint64((*field)[offset:], uint64(sequence))
	return r.Tx.SetIfAbsent(*pair)
}

// restoreForkedBatch adds the idempotency record of a batch, if the ledger has all of its erasures.
func (r *backupMerger) restoreForkedBatch(pair control.Pair) error {
	if !r.TracksRenumbering {
		return nil
	}
	var batch ledger.BatchRecord
	if err := ledger.DecodeValue(pair.Key, pair.Value, &batch); err != nil {
		return rejectUndecodable(err)
	}
	var original, previous logpos.Sequence
	for index, difference := range batch.Differences {
		original += logpos.Sequence(difference)
		sequence, err := r.findRestoredSequence(original)
		if err != nil || sequence == 0 && original != 0 {
			return err
		}
		batch.Differences[index], previous = int64(sequence-previous), sequence
	}
	_, err := ledger.WriteIfAbsent(r.Tx, pair.Key, batch)
	return err
}
