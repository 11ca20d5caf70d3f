package recovery

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// The return of a partly lost batch leaves out its erased records, so no leader derives their links. A running replica does
// that in its scrub. A discarded one resends the link rows of those traces instead, with the identities that veto or share them (I13).

const (
	// maxReturnedTraceCount bounds the memory of returnedLinks.
	maxReturnedTraceCount = 100_000
	maxResentLinkRowCount = 1000
)

// returnedLinks collects the link rows of the batches that a discarded replica has passed to Resender.returnRows.
type returnedLinks struct {
	rowsByTrace map[record.TraceDigest]record.Row
}

// addBatch adds the links of rows, a batch from arrivalSeconds with its link rows.
func (l *returnedLinks) addBatch(log *raftlog.Log, rows []record.Row, arrivalSeconds uint64) {
	now := time.Duration(log.GetArrivalSeconds()) * time.Second
	arrival := cmp.Or(time.Duration(arrivalSeconds)*time.Second, now)
	// A search would lack the identities whose link rows have expired since.
	if now-arrival > log.View.Map().GetSettings().GetLinkHorizon() {
		return
	}
	if l.rowsByTrace == nil {
		l.rowsByTrace = map[record.TraceDigest]record.Row{}
	}
	entry := entryCopy{Data: encodeSpilledBatch(&idempotency.Record{}, false, slices.Clone(rows))}
	for trace, owners := range collectOwners(log.Tombstones.View(), []entryCopy{entry}) {
		l.rowsByTrace[trace] = record.Row{Signal: record.Links, Time: uint64(arrival), TraceID: trace, Owners: link.MergeOwners(l.rowsByTrace[trace].Owners, owners)}
	}
}

// resendErasedLinks resends the link rows of l that name an erased subject, and empties l.
func (l *returnedLinks) resendErasedLinks(ctx context.Context, log *raftlog.Log, resender Resender) error {
	view := log.Tombstones.View()
	var rows []record.Row
	for _, row := range l.rowsByTrace {
		for _, owner := range row.Owners {
			if _, isErased, err := view.Lookup(owner.Digest); err != nil {
				return err
			} else if isErased || link.GetKind(owner) == link.Pending {
				rows = append(rows, row)
				break
			}
		}
	}
	for chunk := range slices.Chunk(rows, maxResentLinkRowCount) {
		links := record.AppendBatch(nil, chunk)
		// The ID outlives the erasure, so it must not follow from the digests of subjects.
		var id protocol.Digest
		_, _ = rand.Read(id[:]) // It never fails.
		if err := resender.sendRequest(ctx, &protocol.ResendRequest{Batch: protocol.AppendRequest{Signal: record.Traces, ID: id}, DroppedLinks: links}); err != nil {
			return err
		}
	}
	l.rowsByTrace = nil
	return nil
}
