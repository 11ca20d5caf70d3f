package restore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// historyDigestPrefix distinguishes the digest of all deltas from that of the last one, which older backups have.
	historyDigestPrefix = "h-"
	// mergedHistoryPrefix is followed by the history digest of a backup whose tombstones took other sequences.
	mergedHistoryPrefix = "e/merged/"
)

// Summary is the extent of a ledger.
type Summary struct {
	Sequence logpos.Sequence
	// RestoredSequence is the head at the end of the last restore, or 0.
	RestoredSequence logpos.Sequence
	// LastErasureAt is nil if the ledger has no erasure.
	LastErasureAt *time.Time
}

// ReadSummary returns the extent of the ledger.
func ReadSummary(reader control.Reader) (Summary, error) {
	state, stateError := ledger.ReadState(reader)
	summary := Summary{Sequence: state.Head.Sequence, RestoredSequence: state.RestoredSequence}
	var decodeError error
	err := reader.Scan([]byte(ledger.EntryPrefix), control.PrefixEnd([]byte(ledger.EntryPrefix)), true, func(key, encoded []byte) bool {
		var last ledger.Chunk
		decodeError = ledger.DecodeValue(key, encoded, &last)
		summary.LastErasureAt = new(ledger.ConvertTime(last.RequestedAt))
		return false
	})
	return summary, cmp.Or(stateError, err, decodeError)
}

func isHistoryDigest(digest string) bool { return strings.HasPrefix(digest, historyDigestPrefix) }

// ReadHistory returns the digest of all deltas, and whether the ledger has every
// tombstone and rule change of the copy that ended at copySequence with copyDigest.
func ReadHistory(ctx context.Context, reader control.Reader, copySequence logpos.Sequence, copyDigest string) (digest string, containsCopy bool, err error) {
	history := sha256.New()
	formatDigest := func() string { return historyDigestPrefix + hex.EncodeToString(history.Sum(nil)) }
	containsCopy = copySequence == 0
	var length [8]byte
	if err := control.ScanPrefix(reader, ledger.DeltaPrefix, func(pair control.Pair) error {
		binary.BigEndian.PutUint64(length[:], uint64(len(pair.Value)))
		history.Write(length[:])
		history.Write(pair.Value)
		if ledger.GetLastNumber(pair.Key) == uint64(copySequence) {
			containsCopy = formatDigest() == copyDigest
		}
		return ctx.Err()
	}); err != nil {
		return "", false, err
	}
	switch {
	case containsCopy:
	case isHistoryDigest(copyDigest):
		_, containsCopy, err = reader.Get([]byte(mergedHistoryPrefix + copyDigest))
	default:
		containsCopy, err = hasDelta(reader, copySequence, copyDigest)
	}
	return formatDigest(), containsCopy, err
}

// IsHistoryCompacted reports whether deltas may have changed, so that ReadHistory can miss a copy that the ledger contains.
func IsHistoryCompacted(reader control.Reader) (bool, error) {
	state, err := ledger.ReadState(reader)
	return state.Links.CompactedThrough > 0, err
}

// hasDelta reports whether the ledger has the delta that ended at sequence and whose hexadecimal SHA-256 is digest.
func hasDelta(reader control.Reader, sequence logpos.Sequence, digest string) (bool, error) {
	encoded, found, err := reader.Get(ledger.MakeKey(ledger.DeltaPrefix, uint64(sequence)))
	if current := sha256.Sum256(encoded); err != nil || found && hex.EncodeToString(current[:]) == digest {
		return err == nil, err
	}
	var moved movedDelta
	found, err = ledger.ReadValue(reader, ledger.MakeKey(movedDeltaPrefix, uint64(sequence)), &moved)
	return found && hex.EncodeToString(moved.Digest) == digest, err
}

// FindRequestTimeAfter returns when the first erasure above sequence was filed, or nil if there is none.
func FindRequestTimeAfter(reader control.Reader, sequence logpos.Sequence) (requestedAt *time.Time, err error) {
	err = ledger.ScanErasures(reader, sequence, func(erasure ledger.Erasure) bool {
		requestedAt = new(ledger.ConvertTime(erasure.RequestedAt))
		return false
	})
	return requestedAt, err
}

// HasTombstonesAfter reports whether an entry above sequence has a tombstone, or the link tombstones of
// an earlier one whose completion has waited for them. A tombstone that was adopted from the nodes has no erasure.
func HasTombstonesAfter(reader control.Reader, sequence logpos.Sequence) (isFound bool, _ error) {
	state, stateError := ledger.ReadState(reader)
	linkedThrough := sequence
	err := ledger.ScanLinkBatches(reader, sequence, func(batch *ledger.LinkBatch) bool {
		after := batch.After
		if batch.Limit != nil {
			after = min(after, batch.Limit.Sequence)
		}
		// A restore appends the link tombstones of its backup again.
		linkedThrough = min(linkedThrough, max(after, state.RestoredSequence))
		return true
	})
	if err := cmp.Or(stateError, err); err != nil {
		return false, err
	}
	err = ledger.ScanDeltas(reader, linkedThrough, func(part *tombstone.Delta) (bool, error) {
		isFound = len(part.Tombstones) > 0
		return !isFound, nil
	})
	return isFound, err
}

// ScanBackup visits every pair of the ledger, whatever its key, in the order that MergeBackup needs.
func ScanBackup(reader control.Reader, visit func(control.Pair) error) error {
	leadingPrefixes := []string{ledger.StateKey, ledger.RulesKey, ledger.DeltaPrefix, ledger.EntryPrefix}
	for _, prefix := range leadingPrefixes {
		if err := control.ScanPrefix(reader, prefix, visit); err != nil {
			return err
		}
	}
	if err := scanUncitedAttestations(reader, visit); err != nil {
		return err
	}
	return control.ScanPrefix(reader, ledger.KeyPrefix, func(pair control.Pair) error {
		if slices.ContainsFunc(leadingPrefixes, func(prefix string) bool { return bytes.HasPrefix(pair.Key, []byte(prefix)) }) {
			return nil
		}
		return visit(pair)
	})
}

// scanUncitedAttestations visits the pairs that the next completion would add for attestations, which only the registry has until then.
func scanUncitedAttestations(reader control.Reader, visit func(control.Pair) error) error {
	state, stateError := ledger.ReadState(reader)
	attestations, err := controller.ListAttestations(reader)
	if err := cmp.Or(stateError, err); err != nil {
		return err
	}
	// The first completion after a restore has a higher sequence.
	stamp := state.Completed
	stamp.Sequence++
	for _, attestation := range attestations {
		key := ledger.MakeKey(ledger.AttestationPrefix, uint64(attestation.NodeID))
		if _, isCited, err := reader.Get(key); err != nil {
			return err
		} else if isCited {
			continue
		}
		value, err := ledger.EncodeValue(key, ledger.CiteAttestation(attestation, stamp))
		if err == nil {
			err = visit(control.Pair{Key: key, Value: value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
