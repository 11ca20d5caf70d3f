package ledger

import (
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A key with replicatedLinksPrefix ends in the limit of a store.LinkDeposit and a hash of its links.
	// Deposits concern only the stored records of this cluster, so they are outside KeyPrefix and its backups.
	replicatedLinksPrefix = "deposits/"
	// Deposits share one search until they have maxResolvedBatchBytes.
	maxResolvedBatchBytes = 128 << 10
)

func (w *Writer) addReplicatedLinks(deposit *store.LinkDeposit) error {
	if deposit.IsLost {
		w.State.Links.LostAt = w.Tx.Time().UnixNano()
		return nil
	}
	return WriteValue(w.Tx, MakeKey(replicatedLinksPrefix, uint64(deposit.Limit.Sequence), uint64(deposit.Limit.Rules), xxh3.Hash(deposit.Links)), deposit)
}

func (w *Writer) deleteReplicatedLinks(keys *[][]byte) error {
	for _, key := range *keys {
		w.Tx.Delete(key)
	}
	return nil
}

// ReadOldestReplicatedLinks returns the first batches that reach maxResolvedBatchBytes, and their keys.
func ReadOldestReplicatedLinks(reader control.Reader) (keys [][]byte, deposits []store.LinkDeposit, err error) {
	sizeBytes := 0
	scanError := reader.Scan([]byte(replicatedLinksPrefix), control.PrefixEnd([]byte(replicatedLinksPrefix)), false, func(key, value []byte) bool {
		var deposit store.LinkDeposit
		err = DecodeValue(key, value, &deposit)
		keys, deposits, sizeBytes = append(keys, append([]byte(nil), key...)), append(deposits, deposit), sizeBytes+len(deposit.Links)
		return err == nil && sizeBytes < maxResolvedBatchBytes
	})
	return keys, deposits, errors.Join(err, scanError)
}

// limitToReplicatedLinks lowers completed to the limit of each deposit.
func limitToReplicatedLinks(reader control.Reader, state State, completed watermark.Stamp) (watermark.Stamp, error) {
	err := reader.Scan([]byte(replicatedLinksPrefix), control.PrefixEnd([]byte(replicatedLinksPrefix)), false, func(key, _ []byte) bool {
		limit := watermark.Stamp{Sequence: logpos.Sequence(GetLastNumber(key[:len(key)-16])), Rules: logpos.Sequence(GetLastNumber(key[:len(key)-8]))}
		completed = completed.Min(limit).Max(state.Completed)
		return completed != state.Completed
	})
	return completed, err
}
