package ledger

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A key with replicatedLinksPrefix ends in the limit of a store.ReplicatedLinkBatch and a hash of its links.
	// Deposits concern only the stored records of this cluster, so they are outside KeyPrefix and its backups.
	replicatedLinksPrefix = "deposits/"
	// Deposits share one deletion until they have maxResolvedBatchBytes, or are maxResolvedBatchCount.
	maxResolvedBatchBytes = 4 << 20
	maxResolvedBatchCount = 2048
)

func (w *Writer) addReplicatedLinks(linkBatch *store.ReplicatedLinkBatch) error {
	if linkBatch.IsLost {
		w.State.Links.LostAt = w.Tx.Time().UnixNano()
		return nil
	}
	return WriteValue(w.Tx, MakeKey(replicatedLinksPrefix, uint64(linkBatch.Limit.Sequence), uint64(linkBatch.Limit.Rules), xxh3.Hash(linkBatch.Links)), linkBatch)
}

func (w *Writer) deleteReplicatedLinks(keys *[][]byte) error {
	for _, key := range *keys {
		w.Tx.Delete(key)
	}
	if len(*keys) < 2 {
		return nil
	}
	// This removes no further key. It keeps each search for the first deposit from decompressing the deleted part of a backlog.
	start := []byte(replicatedLinksPrefix)
	end := control.PrefixEnd(start)
	err := w.Tx.Scan(start, end, false, func(key, _ []byte) bool {
		end = bytes.Clone(key)
		return false
	})
	if err == nil {
		w.Tx.DeleteRange(start, end)
	}
	return err
}

// ReadOldestReplicatedLinks returns the first batches that reach maxResolvedBatchBytes, and their keys.
func ReadOldestReplicatedLinks(reader control.Reader) (keys [][]byte, linkBatches []store.ReplicatedLinkBatch, err error) {
	sizeBytes := 0
	scanError := reader.Scan([]byte(replicatedLinksPrefix), control.PrefixEnd([]byte(replicatedLinksPrefix)), false, func(key, value []byte) bool {
		var linkBatch store.ReplicatedLinkBatch
		err = DecodeValue(key, value, &linkBatch)
		keys, linkBatches, sizeBytes = append(keys, append([]byte(nil), key...)), append(linkBatches, linkBatch), sizeBytes+len(linkBatch.Links)
		return err == nil && sizeBytes < maxResolvedBatchBytes && len(keys) < maxResolvedBatchCount
	})
	return keys, linkBatches, errors.Join(err, scanError)
}

// HasMoreReplicatedLinks reports whether the readable deposits exceed limitBytes. It reads about that much.
func HasMoreReplicatedLinks(reader control.Reader, limitBytes int64) bool {
	_ = reader.Scan([]byte(replicatedLinksPrefix), control.PrefixEnd([]byte(replicatedLinksPrefix)), false, func(key, value []byte) bool {
		limitBytes -= int64(len(key) + len(value))
		return limitBytes >= 0
	})
	return limitBytes < 0
}

// limitToReplicatedLinks lowers completed to the limit of each deposit. The first key with a limit sequence has the lowest
// rules of those, and later keys have higher sequences. So it reads one deposit, or one a sequence during a rule change.
func limitToReplicatedLinks(reader control.Reader, state State, completed watermark.Stamp) (watermark.Stamp, error) {
	for start := []byte(replicatedLinksPrefix); start != nil; {
		var next []byte
		err := reader.Scan(start, control.PrefixEnd([]byte(replicatedLinksPrefix)), false, func(key, _ []byte) bool {
			limit := watermark.Stamp{Sequence: logpos.Sequence(GetLastNumber(key[:len(key)-16])), Rules: logpos.Sequence(GetLastNumber(key[:len(key)-8]))}
			if completed = completed.Min(limit).Max(state.Completed); completed.Rules > state.Completed.Rules {
				next = control.PrefixEnd(key[:len(key)-16])
			}
			return false
		})
		if err != nil {
			return completed, err
		}
		start = next
	}
	return completed, nil
}
