package links

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

var retainLinksMethod = transport.NewMethod[retainLinksRequest, struct{}]("erasure.retain_links")

type retainLinksRequest struct {
	// Rows is encoded link rows, none of whose subjects is erased through CheckedSequence.
	Rows            []byte          `json:"rows"`
	CheckedSequence logpos.Sequence `json:"checked_sequence"`
}

// RetainLinks implements store.LinkLedger.
func (c *Client) RetainLinks(ctx context.Context, rows []record.Row, checkedSequence logpos.Sequence) error {
	_, err := ledger.CallLeader(ctx, c.control, derivedLinksTimeout, retainLinksMethod, &retainLinksRequest{Rows: record.AppendBatch(nil, rows), CheckedSequence: checkedSequence})
	return err
}

func (s *evidenceStore) handleRetainLinks(ctx context.Context, _ cluster.NodeID, request *retainLinksRequest) (*struct{}, error) {
	var batch record.Batch
	if err := record.DecodeBatch(&batch, request.Rows); err != nil {
		return nil, status.Errorf(status.InvalidArgument, "decode the retained links: %v", err)
	}
	if err := s.checkCallSpace(len(batch.Rows)); err != nil {
		return nil, err
	}
	entries, err := s.encodeMissingLinks(ctx, batch.Rows)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read the link rows of retained links: %v", err)
	}
	// A link is needed only as long as the records that its own can link.
	now, arrival := s.config.Clock.GetUptime(), time.Duration(0)
	for index := range batch.Rows {
		arrival = max(arrival, cmp.Or(time.Duration(batch.Rows[index].Time), now))
	}
	// The ledger keeps an existing entry as it is, so one that would expire too early is replaced.
	update := ledger.RetainedLinksUpdate{Added: entries, CheckedSequence: request.CheckedSequence, AddedAt: min(arrival, now)}
	for ; err == nil && len(update.Added) > 0; update.Deleted = update.Added {
		if err = s.proposeRetainedLinks(ctx, update); err == nil {
			update.Added, err = ledger.SelectEarlierEntries(s.Group, update.Added, update.AddedAt)
		}
	}
	return &struct{}{}, err
}

// proposeRetainedLinks commits update in parts. Its Deleted is empty or equal to its Added.
func (s *Searcher) proposeRetainedLinks(ctx context.Context, update ledger.RetainedLinksUpdate) error {
	for part := range slices.Chunk(update.Added, ledger.MaxCommandRetainedCount*ledger.RetainedEntryBytes) {
		if update.Added = part; len(update.Deleted) > 0 {
			update.Deleted = part
		}
		if err := ledger.Propose(ctx, s.Ledger.Commands.UpdateRetainedLinks, &update); err != nil {
			return err
		}
	}
	return nil
}

// encodeMissingLinks returns the entries of the links of rows that no stored link row has.
func (s *evidenceStore) encodeMissingLinks(ctx context.Context, rows []record.Row) (entries []byte, _ error) {
	if s.getOutdatedThrough() == 0 {
		return nil, nil
	}
	var request discovery.SubjectRequest
	for index := range rows {
		request.TraceHashes = append(request.TraceHashes, record.TraceDigest(rows[index].TraceID).Hash())
	}
	subjectsByHash, err := s.FindSubjects(ctx, request)
	for index := range rows {
		trace := record.TraceDigest(rows[index].TraceID)
		missing := slices.DeleteFunc(slices.Clone(rows[index].Owners), func(owner record.Owner) bool { return slices.Contains(subjectsByHash[trace.Hash()], owner) })
		// A Late marker only vetoes the mentions beside it.
		if !slices.ContainsFunc(missing, func(owner record.Owner) bool {
			return link.GetKind(owner) != link.Late
		}) {
			continue
		}
		for _, owner := range missing {
			entries = append(entries, ledger.RetainedLink{Trace: trace, Owner: owner}.EncodeEntry()...)
		}
	}
	return entries, err
}

// resolveRetainedLinks replaces the retained links of the subjects of request with link tombstones, and deletes expired ones.
func (d *discoverer) resolveRetainedLinks(ctx context.Context, request discovery.Request) error {
	if exists, err := ledger.HasKeys(d.Group, ledger.RetainedSubjectPrefix); !exists || err != nil {
		return err
	}
	entries, err := ledger.ListExpiredEntries(d.Group, d.config.computeEvidenceCutoff())
	if err != nil {
		return err
	}
	var links []derivedlink.ErasedLink
	err = ledger.ScanTombstones(d.Group, request.After, request.Through, func(erased tombstone.Tombstone) error {
		return control.ScanPrefix(d.Group, ledger.RetainedSubjectPrefix+string(erased.Digest[:]), func(pair control.Pair) error {
			found := ledger.DecodeRetainedLink(pair.Key)
			links = append(links, derivedlink.ErasedLink{Trace: found.Trace, Owner: found.Owner, Erasure: erased.Sequence})
			return nil
		})
	})
	isResolving, stateError := ledger.IsResolvingTraces(d.Group, *d.Ledger.State())
	switch err = cmp.Or(err, stateError); {
	case err != nil || len(links) == 0:
	case isResolving:
		err = d.deferRetainedLinks(ctx, links)
	default:
		entries, err = appendErasedEntries(entries, links), d.searchRetainedLinks(ctx, request, links)
	}
	if err != nil {
		return err
	}
	return d.proposeRetainedDeletions(ctx, entries)
}

// deleteExpiredRetainedLinks is resolveRetainedLinks without erasures.
func (d *discoverer) deleteExpiredRetainedLinks(ctx context.Context) error {
	return d.resolveRetainedLinks(ctx, discovery.Request{})
}

// appendErasedEntries appends the result of ledger.RetainedLink.EncodeEntry for each of links.
func appendErasedEntries(dst []byte, links []derivedlink.ErasedLink) []byte {
	for _, erased := range links {
		dst = append(dst, ledger.RetainedLink{Trace: erased.Trace, Owner: erased.Owner}.EncodeEntry()...)
	}
	return dst
}

// searchRetainedLinks commits the link tombstones of links.
func (d *discoverer) searchRetainedLinks(ctx context.Context, request discovery.Request, links []derivedlink.ErasedLink) error {
	markers := make([]link.Marker, len(links))
	for index, erased := range links {
		markers[index] = link.Marker{Trace: erased.Trace, Owner: link.NewPendingMarker(erased.Owner.Key, erased.Erasure)}
	}
	return d.config.Finder.ResolveMarkers(ctx, discovery.MarkerRequest{
		Markers: markers, IsDerived: true, SkipsDownNodes: true, KeyGroups: request.KeyGroups, History: request.History,
		Commit: func(ctx context.Context, found discovery.Findings) (logpos.Sequence, error) {
			_, err := request.Commit(ctx, found)
			return 0, err // A pass for written markers does not mask.
		},
	})
}

func (s *Searcher) proposeRetainedDeletions(ctx context.Context, entries []byte) error {
	for part := range slices.Chunk(entries, ledger.MaxCommandRetainedCount*ledger.RetainedEntryBytes) {
		if err := ledger.Propose(ctx, s.Ledger.Commands.UpdateRetainedLinks, &ledger.RetainedLinksUpdate{Deleted: part}); err != nil {
			return err
		}
	}
	return nil
}
