package links

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

// sharedTraceStore is the discovery.SharedTraceStore in the ledger.
type sharedTraceStore struct{ searcher *Searcher }

func (s sharedTraceStore) ReadSharedKeys(traces []record.TraceDigest) (map[record.TraceDigest][]record.KeyID, error) {
	keys := map[record.TraceDigest][]record.KeyID{}
	return keys, ledger.ScanTraceKeys(s.searcher.Group, ledger.SharedTracePrefix, traces, func(trace record.TraceDigest, key []byte) {
		keys[trace] = append(keys[trace], record.KeyID(ledger.GetLastNumber(key)))
	})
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
