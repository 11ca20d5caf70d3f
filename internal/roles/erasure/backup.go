package erasure

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/replication/control"
)

// KeyPrefix starts every key of the ledger in the control group.
const KeyPrefix = "e/"

// Summary is the extent of a ledger.
type Summary struct {
	Sequence uint64
	// RestoredSequence is the head at the end of the last restore, or 0.
	RestoredSequence uint64
	// LastErasureAt is nil if the ledger has no erasure.
	LastErasureAt *time.Time
}

// ReadSummary returns the extent of the ledger.
func ReadSummary(reader control.Reader) (Summary, error) {
	state, stateError := readState(reader)
	summary := Summary{Sequence: state.Head.Sequence, RestoredSequence: state.RestoredSequence}
	var decodeError error
	err := reader.Scan([]byte(entryPrefix), control.PrefixEnd([]byte(entryPrefix)), true, func(key, encoded []byte) bool {
		var last chunk
		decodeError = decodeValue(key, encoded, &last)
		summary.LastErasureAt = new(convertTime(last.RequestedAt))
		return false
	})
	return summary, cmp.Or(stateError, err, decodeError)
}

// ReadDeltaDigest returns the hexadecimal SHA-256 of the delta that ends at sequence, or "" if there is none.
func ReadDeltaDigest(reader control.Reader, sequence uint64) (string, error) {
	encoded, found, err := reader.Get(makeKey(deltaPrefix, sequence))
	if !found {
		return "", err
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:]), nil
}

// HasDelta reports whether the ledger has the delta for which ReadDeltaDigest of some copy of it returned digest.
func HasDelta(reader control.Reader, sequence uint64, digest string) (bool, error) {
	if current, err := ReadDeltaDigest(reader, sequence); err != nil || current == digest {
		return err == nil, err
	}
	var moved movedDelta
	found, err := readValue(reader, makeKey(movedDeltaPrefix, sequence), &moved)
	return found && hex.EncodeToString(moved.Digest) == digest, err
}

// FindRequestTimeAfter returns when the first erasure above sequence was filed, or nil if there is none.
func FindRequestTimeAfter(reader control.Reader, sequence uint64) (requestedAt *time.Time, err error) {
	err = scanErasures(reader, sequence, func(erasure erasureRecord) bool {
		requestedAt = new(convertTime(erasure.requestedAt))
		return false
	})
	return requestedAt, err
}

// ScanBackup visits every pair of the ledger, whatever its key, in the order that MergeBackup needs.
func ScanBackup(reader control.Reader, visit func(control.Pair) error) error {
	leadingPrefixes := []string{stateKey, rulesKey, deltaPrefix, entryPrefix}
	for _, prefix := range leadingPrefixes {
		if err := control.ScanPrefix(reader, prefix, visit); err != nil {
			return err
		}
	}
	return control.ScanPrefix(reader, KeyPrefix, func(pair control.Pair) error {
		if slices.ContainsFunc(leadingPrefixes, func(prefix string) bool { return bytes.HasPrefix(pair.Key, []byte(prefix)) }) {
			return nil
		}
		return visit(pair)
	})
}
