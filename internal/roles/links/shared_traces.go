package links

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// sharedTraceStore is the discovery.SharedTraceStore in the ledger.
type sharedTraceStore struct{ searcher *Searcher }

func (s sharedTraceStore) ReadSharedKeys(trace record.TraceDigest) (keys []record.KeyID, err error) {
	prefix := append([]byte(ledger.SharedTracePrefix), trace[:]...)
	err = s.searcher.Group.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		keys = append(keys, record.KeyID(ledger.GetLastNumber(key)))
		return true
	})
	return keys, err
}

func (s sharedTraceStore) AddSharedTraces(ctx context.Context, traces []discovery.SharedTrace) error {
	for part := range slices.Chunk(traces, ledger.MaxCommandLinkCount) {
		request := &ledger.ShareTracesRequest{AddedAt: s.searcher.config.Clock.GetUptime()}
		for _, shared := range part {
			for _, key := range shared.Keys {
				request.Entries = binary.BigEndian.AppendUint64(append(request.Entries, shared.Trace[:]...), uint64(key))
			}
		}
		if err := ledger.Propose(ctx, s.searcher.Ledger.Commands.AppendLinks, &ledger.AppendLinksRequest{SharedTraces: request}); err != nil {
			return err
		}
	}
	return nil
}
