package erasure

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A retained link states that a trace names a subject which is not erased. It has no link row, and
// another erasure has removed its record. The discovery of that subject replaces it with a link tombstone.

const (
	// A key with retainedSubjectPrefix ends in an entry: a subject digest, a trace digest and a key ID. Its value is the
	// uptime at which it was added. retainedExpiryPrefix has that uptime and the entry, and retainedTracePrefix has the trace first.
	retainedSubjectPrefix = "e/retained/s/"
	retainedTracePrefix   = "e/retained/t/"
	retainedExpiryPrefix  = "e/retained/u/"
	retainedEntryBytes    = len(record.SubjectDigest{}) + len(record.TraceDigest{}) + 8
	// maxCommandRetainedCount keeps a command near 0.5 MB.
	maxCommandRetainedCount = 8 << 10
)

var retainLinksMethod = transport.NewMethod[retainLinksRequest, struct{}]("erasure.retain_links")

type retainLinksRequest struct {
	// Rows is encoded link rows, none of whose subjects is erased through CheckedSequence.
	Rows            []byte `json:"rows"`
	CheckedSequence uint64 `json:"checked_sequence"`
}

// retainedLinksUpdate takes no sequence. Added and Deleted are concatenations of entries of retainedEntryBytes.
type retainedLinksUpdate struct {
	Added   []byte `json:"added,omitempty"`
	Deleted []byte `json:"deleted,omitempty"`
	// CheckedSequence and AddedAt, as in shareTracesRequest, are those of Added.
	CheckedSequence uint64        `json:"checked_sequence,omitempty"`
	AddedAt         time.Duration `json:"expires_at,omitempty"`
}

type retainedLink struct {
	trace record.TraceDigest
	owner record.Owner
}

func (l retainedLink) encodeEntry() []byte {
	return slices.Concat(l.owner.Digest[:], l.trace[:], makeKey("", uint64(l.owner.Key)))
}

func (l retainedLink) makeSubjectKey() []byte {
	return append([]byte(retainedSubjectPrefix), l.encodeEntry()...)
}

func (l retainedLink) makeTraceKey() []byte {
	return slices.Concat([]byte(retainedTracePrefix), l.trace[:], l.owner.Digest[:], makeKey("", uint64(l.owner.Key)))
}

func (l retainedLink) makeExpiryKey(encodedUptime []byte) []byte {
	return slices.Concat([]byte(retainedExpiryPrefix), encodedUptime, l.encodeEntry())
}

// decodeRetainedLink decodes the entry in which key ends.
func decodeRetainedLink(key []byte) (decoded retainedLink) {
	entry := key[len(key)-retainedEntryBytes:]
	copy(decoded.trace[:], entry[copy(decoded.owner.Digest[:], entry):])
	decoded.owner.Key = record.KeyID(getLastNumber(entry))
	return decoded
}

// RetainLinks implements store.LinkLedger.
func (c *Client) RetainLinks(ctx context.Context, rows []record.Row, checkedSequence uint64) error {
	_, err := callLeader(ctx, c, derivedLinksTimeout, retainLinksMethod, &retainLinksRequest{Rows: record.AppendBatch(nil, rows), CheckedSequence: checkedSequence})
	return err
}

func (s *Service) handleRetainLinks(ctx context.Context, _ cluster.NodeID, request *retainLinksRequest) (*struct{}, error) {
	var batch record.Batch
	if err := record.DecodeBatch(&batch, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the retained links: %v", err)
	}
	entries, err := s.encodeMissingLinks(ctx, batch.Rows)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read the link rows of retained links: %v", err)
	}
	for part := range slices.Chunk(entries, maxCommandRetainedCount*retainedEntryBytes) {
		added := &retainedLinksUpdate{Added: part, CheckedSequence: request.CheckedSequence, AddedAt: s.links.Clock.GetUptime()}
		if err := propose(ctx, s.retainLinksCommand, added); err != nil {
			return nil, err
		}
	}
	return &struct{}{}, nil
}

// encodeMissingLinks returns the entries of the links of rows that no stored link row has.
func (s *Service) encodeMissingLinks(ctx context.Context, rows []record.Row) (entries []byte, _ error) {
	if s.getOutdatedThrough() == 0 {
		return nil, nil
	}
	var request discovery.SubjectRequest
	for index := range rows {
		request.TraceHashes = append(request.TraceHashes, record.TraceDigest(rows[index].TraceID).Hash())
	}
	subjectsByHash, err := s.findSubjects(ctx, request)
	for index := range rows {
		trace := record.TraceDigest(rows[index].TraceID)
		for _, owner := range rows[index].Owners {
			if !slices.Contains(subjectsByHash[trace.Hash()], owner) {
				entries = append(entries, retainedLink{trace, owner}.encodeEntry()...)
			}
		}
	}
	return entries, err
}

// scanTombstones visits the tombstones with a sequence in (after, through].
func scanTombstones(reader control.Reader, after, through uint64, visit func(tombstone.Tombstone) error) error {
	return scanDeltas(reader, after, func(part *tombstone.Delta) (bool, error) {
		for _, erased := range part.Tombstones {
			if erased.Sequence > after && erased.Sequence <= through {
				if err := visit(erased); err != nil {
					return false, err
				}
			}
		}
		return part.Through < through, nil
	})
}

// updateRetainedLinks adds no subject that is erased by now. The caller of RetainLinks settles those.
func (w *ledgerWriter) updateRetainedLinks(request *retainedLinksUpdate) error {
	if err := deleteRetainedLinks(w.tx, request.Deleted); err != nil || len(request.Added) == 0 {
		return err
	}
	isErased := map[record.SubjectDigest]bool{}
	if err := scanTombstones(w.tx, request.CheckedSequence, w.state.Head.Sequence, func(erased tombstone.Tombstone) error {
		isErased[erased.Digest] = true
		return nil
	}); err != nil {
		return err
	}
	addedAt := makeKey("", uint64(request.AddedAt))
	for entry := range slices.Chunk(request.Added, retainedEntryBytes) {
		added := decodeRetainedLink(entry)
		if _, exists, err := w.tx.Get(added.makeSubjectKey()); err != nil {
			return err
		} else if !exists && !isErased[added.owner.Digest] {
			w.tx.Set(added.makeSubjectKey(), addedAt)
			w.tx.Set(added.makeTraceKey(), nil)
			w.tx.Set(added.makeExpiryKey(addedAt), nil)
		}
	}
	return nil
}

// deleteRetainedLinks deletes the keys of a concatenation of entries.
func deleteRetainedLinks(tx *control.Tx, entries []byte) error {
	for entry := range slices.Chunk(entries, retainedEntryBytes) {
		deleted := decodeRetainedLink(entry)
		addedAt, _, err := tx.Get(deleted.makeSubjectKey())
		if err != nil {
			return err
		}
		tx.Delete(deleted.makeExpiryKey(addedAt))
		tx.Delete(deleted.makeSubjectKey())
		tx.Delete(deleted.makeTraceKey())
	}
	return nil
}

// listExpiredEntries returns those of the oldest retained links that were added before uptime, up to maxCommandRetainedCount.
func listExpiredEntries(reader control.Reader, uptime time.Duration) (entries []byte, err error) {
	err = reader.Scan([]byte(retainedExpiryPrefix), makeKey(retainedExpiryPrefix, uint64(uptime)), false, func(key, _ []byte) bool {
		entries = append(entries, key[len(key)-retainedEntryBytes:]...)
		return len(entries) < maxCommandRetainedCount*retainedEntryBytes
	})
	return entries, err
}

// readRetainedOwners returns the owner list of the retained links of trace.
func readRetainedOwners(reader control.Reader, trace record.TraceDigest) (owners []record.Owner, err error) {
	prefix := append([]byte(retainedTracePrefix), trace[:]...)
	err = reader.Scan(prefix, control.PrefixEnd(prefix), false, func(key, _ []byte) bool {
		owner := record.Owner{Key: record.KeyID(getLastNumber(key))}
		copy(owner.Digest[:], key[len(prefix):])
		owners = link.AddOwner(owners, owner)
		return true
	})
	return owners, err
}

// hasKeys reports whether a key starts with prefix.
func hasKeys(reader control.Reader, prefix string) (exists bool, err error) {
	err = reader.Scan([]byte(prefix), control.PrefixEnd([]byte(prefix)), false, func(_, _ []byte) bool {
		exists = true
		return false
	})
	return exists, err
}

// settleRetainedLinks replaces the retained links of the subjects of request with link tombstones, and deletes expired ones.
func (d *discoverer) settleRetainedLinks(ctx context.Context, request discovery.Request) error {
	if exists, err := hasKeys(d.group, retainedSubjectPrefix); !exists || err != nil {
		return err
	}
	var rows []record.Row
	entries, err := listExpiredEntries(d.group, d.links.computeEvidenceCutoff())
	if err != nil {
		return err
	}
	err = scanTombstones(d.group, request.After, request.Through, func(erased tombstone.Tombstone) error {
		return control.ScanPrefix(d.group, retainedSubjectPrefix+string(erased.Digest[:]), func(pair control.Pair) error {
			found := decodeRetainedLink(pair.Key)
			rows = append(rows, record.Row{Signal: record.Links, TraceID: found.trace, Owners: []record.Owner{link.NewPendingMarker(found.owner.Key, erased.Sequence)}})
			entries = append(entries, found.encodeEntry()...)
			return nil
		})
	})
	if err != nil {
		return err
	}
	if len(rows) == 0 {
		return d.proposeRetainedDeletions(ctx, entries)
	}
	if err := d.links.Finder.ResolveMarkers(ctx, discovery.MarkerRequest{
		Map: request.Map, Rows: rows, IsDerived: true, SkipsDownNodes: true, KeyGroups: request.KeyGroups, History: request.History,
		Commit: func(ctx context.Context, found discovery.Findings) (uint64, error) {
			_, err := request.Commit(ctx, found)
			return 0, err // A pass for written markers does not mask.
		},
	}); err != nil {
		return err
	}
	return d.proposeRetainedDeletions(ctx, entries)
}

func (d *discoverer) proposeRetainedDeletions(ctx context.Context, entries []byte) error {
	for part := range slices.Chunk(entries, maxCommandRetainedCount*retainedEntryBytes) {
		if err := propose(ctx, d.retainLinksCommand, &retainedLinksUpdate{Deleted: part}); err != nil {
			return err
		}
	}
	return nil
}
