package ledger

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	// SharedTracePrefix is followed by an entry: a trace digest and a key ID. A key with
	// sharedExpiryPrefix has the uptime at which that was added, and then the entry. Both have no value.
	SharedTracePrefix  = "e/x/"
	sharedExpiryPrefix = "e/y/"
	sharedEntryBytes   = len(record.TraceDigest{}) + 8
)

// ShareTracesRequest records the keys under which traces are shared.
type ShareTracesRequest struct {
	// Entries is a concatenation of entries of sharedEntryBytes.
	Entries []byte `json:"entries"`
	// AddedAt is an uptime. It is no deadline, because the retention can change.
	AddedAt time.Duration `json:"expires_at"`
}

func (w *Writer) addSharedTraces(request *ShareTracesRequest) error {
	for entry := range slices.Chunk(request.Entries, sharedEntryBytes) {
		w.Tx.Set(append([]byte(SharedTracePrefix), entry...), nil)
		w.Tx.Set(append(MakeKey(sharedExpiryPrefix, uint64(request.AddedAt)), entry...), nil)
	}
	return nil
}

// expireSharedTraces deletes the oldest entries that were added before uptime, up to MaxCommandLinkCount.
func expireSharedTraces(tx *control.Tx, uptime time.Duration) error {
	var expiryKeys [][]byte
	err := tx.Scan([]byte(sharedExpiryPrefix), MakeKey(sharedExpiryPrefix, uint64(uptime)), false, func(key, _ []byte) bool {
		expiryKeys = append(expiryKeys, slices.Clone(key))
		return len(expiryKeys) < MaxCommandLinkCount
	})
	for _, key := range expiryKeys {
		tx.Delete(key)
		tx.Delete(append([]byte(SharedTracePrefix), key[max(len(key)-sharedEntryBytes, 0):]...))
	}
	return err
}
