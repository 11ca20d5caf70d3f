package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"

	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/replication/control"
)

// ContentIndexGate selects MergeBackupByContent.
var ContentIndexGate = version.NewGate("the merge of audit events by content", 3)

const (
	// contentKeyPrefix is followed by a digest of an event without its sequence. Only a merge of two different logs writes these.
	contentKeyPrefix = "a/content/"
	// indexedKey holds the last sequence that has a content key.
	indexedKey = "a/indexed"
)

func getContentKey(event Event) []byte {
	event.Sequence = 0
	encoded, _ := json.Marshal(event) // It was decoded from JSON.
	digest := sha256.Sum256(encoded)
	return append([]byte(contentKeyPrefix), digest[:16]...)
}

// MergeBackupByContent is MergeBackup that recognizes an event under any sequence.
func MergeBackupByContent(tx *control.Tx, pairs []control.Pair) error {
	var indexedSequence uint64
	isIndexed, err := control.GetJSON(tx, []byte(indexedKey), &indexedSequence)
	if err != nil {
		return err
	}
	for _, pair := range pairs {
		current, isUsed, err := tx.Get(pair.Key)
		if err != nil {
			return err
		} else if bytes.Equal(current, pair.Value) {
			continue
		}
		event, err := decodeSavedEvent(pair)
		// Until the logs differ, this one is a prefix of the backup, and so lacks the event.
		isPresent := false
		if isIndexed = isIndexed || isUsed; err == nil && isIndexed {
			if indexedSequence, err = indexEvents(tx, indexedSequence); err == nil {
				_, isPresent, err = tx.Get(getContentKey(event))
			}
		}
		if err == nil && !isPresent {
			err = appendEvent(tx, event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// indexEvents writes the content keys of the events above the sequence after, and returns the last sequence.
func indexEvents(tx *control.Tx, after uint64) (last uint64, _ error) {
	last = after
	err := control.ScanJSON(tx, getEventKey(after+1), control.PrefixEnd([]byte(eventKeyPrefix)), false, func(event *Event) bool {
		tx.Set(getContentKey(*event), nil)
		last = event.Sequence
		return true
	})
	if last == after {
		return last, err
	}
	return last, cmp.Or(err, tx.SetJSON([]byte(indexedKey), last))
}
