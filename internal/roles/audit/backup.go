package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	// KeyPrefix starts every key of this package in the control group.
	KeyPrefix = "a/"
	// renumberedKeyPrefix is followed by the SHA-256 of an event of a backup that has another sequence here.
	renumberedKeyPrefix = "a/renumbered/"
)

// ScanBackup visits every event, oldest first.
func ScanBackup(reader control.Reader, visit func(control.Pair) error) error {
	return control.ScanPrefix(reader, eventKeyPrefix, visit)
}

// ContainsBackup reports whether the log has the export or the restore of the backup with backupID. Either event is
// committed after everything in that backup, and a restore merges it last, so the state then has all of the backup.
func ContainsBackup(ctx context.Context, reader control.Reader, backupID string) (bool, error) {
	return ContainsEvent(ctx, reader, func(event *Event) bool {
		return event.Target == backupID && (event.Action == ActionExportLedger || event.Action == ActionRestoreLedger)
	})
}

// ContainsEvent reports whether isMatch is true for an event. It tries the newest first.
func ContainsEvent(ctx context.Context, reader control.Reader, isMatch func(*Event) bool) (isFound bool, err error) {
	err = control.ScanJSON(reader, []byte(eventKeyPrefix), control.PrefixEnd([]byte(eventKeyPrefix)), true, func(event *Event) bool {
		isFound = isMatch(event)
		return !isFound && ctx.Err() == nil
	})
	return isFound, cmp.Or(err, ctx.Err())
}

// MergeBackup appends the events of pairs that the log lacks, with their times.
// They keep their sequences unless the log has used those for other events.
func MergeBackup(tx *control.Tx, pairs []control.Pair) error {
	for _, pair := range pairs {
		if err := mergeEvent(tx, pair); err != nil {
			return err
		}
	}
	return nil
}

func mergeEvent(tx *control.Tx, pair control.Pair) error {
	current, isUsed, err := tx.Get(pair.Key)
	if err != nil || bytes.Equal(current, pair.Value) {
		return err
	}
	if isUsed {
		digest := sha256.Sum256(pair.Value)
		key := append([]byte(renumberedKeyPrefix), digest[:]...)
		if _, found, err := tx.Get(key); err != nil || found {
			return err
		}
		tx.Set(key, nil)
	}
	event, err := decodeSavedEvent(pair)
	if err != nil {
		return err
	}
	return appendEvent(tx, event)
}

func decodeSavedEvent(pair control.Pair) (event Event, err error) {
	if err := json.Unmarshal(pair.Value, &event); err != nil {
		return event, status.Errorf(status.InvalidArgument, "decode an audit event of the backup: %v", err)
	}
	return event, nil
}
