package erasure

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// A key with sharedTracePrefix ends in an entry: a trace digest and a key ID. A key with
	// sharedExpiryPrefix has the uptime at which that was added, and then the entry. Both have no value.
	sharedTracePrefix  = "e/x/"
	sharedExpiryPrefix = "e/y/"
	sharedEntryBytes   = len(record.TraceDigest{}) + 8
)

type shareTracesRequest struct {
	// Entries is a concatenation of entries of sharedEntryBytes.
	Entries []byte `json:"entries"`
	// AddedAt is an uptime. It is no deadline, because the retention can change.
	AddedAt time.Duration `json:"expires_at"`
}

// sharedTraceStore is the discovery.SharedTraceStore in the ledger.
type sharedTraceStore struct{ service *Service }

func (s sharedTraceStore) ReadSharedKeys(trace record.TraceDigest) (keys []record.KeyID, err error) {
	prefix := append([]byte(sharedTracePrefix), trace[:]...)
	err = s.service.group.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		keys = append(keys, record.KeyID(getLastNumber(key)))
		return true
	})
	return keys, err
}

// computeEvidenceCutoff returns the uptime before which no record arrived that can link a stored one.
func (c LinkConfig) computeEvidenceCutoff() time.Duration {
	if c.Retention == 0 {
		return 0
	}
	return max(c.Clock.GetUptime()-link.ComputeRetention(c.Retention, c.Horizon), 0)
}

func (s sharedTraceStore) AddSharedTraces(ctx context.Context, traces []discovery.SharedTrace) error {
	for part := range slices.Chunk(traces, maxCommandLinkCount) {
		request := &shareTracesRequest{AddedAt: s.service.links.Clock.GetUptime()}
		for _, shared := range part {
			for _, key := range shared.Keys {
				request.Entries = binary.BigEndian.AppendUint64(append(request.Entries, shared.Trace[:]...), uint64(key))
			}
		}
		if err := propose(ctx, s.service.appendLinksCommand, &appendLinksRequest{SharedTraces: request}); err != nil {
			return err
		}
	}
	return nil
}

func (w *ledgerWriter) addSharedTraces(request *shareTracesRequest) error {
	for entry := range slices.Chunk(request.Entries, sharedEntryBytes) {
		w.tx.Set(append([]byte(sharedTracePrefix), entry...), nil)
		w.tx.Set(append(makeKey(sharedExpiryPrefix, uint64(request.AddedAt)), entry...), nil)
	}
	return nil
}

// expireSharedTraces deletes the oldest entries that were added before uptime, up to maxCommandLinkCount.
func expireSharedTraces(tx *control.Tx, uptime time.Duration) error {
	var expiryKeys [][]byte
	err := tx.Scan([]byte(sharedExpiryPrefix), makeKey(sharedExpiryPrefix, uint64(uptime)), false, func(key, _ []byte) bool {
		expiryKeys = append(expiryKeys, slices.Clone(key))
		return len(expiryKeys) < maxCommandLinkCount
	})
	for _, key := range expiryKeys {
		tx.Delete(key)
		tx.Delete(append([]byte(sharedTracePrefix), key[max(len(key)-sharedEntryBytes, 0):]...))
	}
	return err
}
