package token

import (
	"encoding/json"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

// KeyPrefix starts every key of this package in the control group.
const KeyPrefix = "t/"

// ScanBackup visits the pairs that MergeBackup needs. The others derive from them.
func ScanBackup(reader control.Reader, visit func(control.Pair) error) error {
	if err := control.ScanPrefix(reader, originKey, visit); err != nil {
		return err
	}
	return control.ScanPrefix(reader, infoKeyPrefix, visit)
}

// MergeBackup adds the tokens, revocations and origin that pairs have and the state lacks.
func MergeBackup(tx *control.Tx, pairs []control.Pair) error {
	for _, pair := range pairs {
		merge := mergeInfo
		if string(pair.Key) == originKey {
			merge = mergeOrigin
		}
		if err := merge(tx, pair); err != nil {
			return err
		}
	}
	return nil
}

func mergeOrigin(tx *control.Tx, pair control.Pair) error {
	var origin Origin
	if err := json.Unmarshal(pair.Value, &origin); err != nil {
		return status.Errorf(status.InvalidArgument, "decode the origin of the backup: %v", err)
	}
	if origin.IsFreshStart {
		return WriteOrigin(tx, origin)
	}
	return tx.SetIfAbsent(pair)
}

func mergeInfo(tx *control.Tx, pair control.Pair) error {
	var restored Info
	if err := json.Unmarshal(pair.Value, &restored); err != nil {
		return status.Errorf(status.InvalidArgument, "decode a token of the backup: %v", err)
	}
	current, found, err := readInfo(tx, restored.ID)
	if err != nil {
		return err
	}
	isNewlyRevoked := current.RevokedAt.IsZero() && !restored.RevokedAt.IsZero()
	if !found || isNewlyRevoked {
		tx.Set(pair.Key, pair.Value)
	}
	if isNewlyRevoked {
		addRevocation(tx, restored.ID)
	}
	return nil
}
