package links

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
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
	entries, err := s.encodeMissingLinks(ctx, batch.Rows)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read the link rows of retained links: %v", err)
	}
	for part := range slices.Chunk(entries, ledger.MaxCommandRetainedCount*ledger.RetainedEntryBytes) {
		added := &ledger.RetainedLinksUpdate{Added: part, CheckedSequence: request.CheckedSequence, AddedAt: s.config.Clock.GetUptime()}
		if err := ledger.Propose(ctx, s.Ledger.Commands.UpdateRetainedLinks, added); err != nil {
			return nil, err
		}
	}
	return &struct{}{}, nil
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
	var rows []record.Row
	entries, err := ledger.ListExpiredEntries(d.Group, d.config.computeEvidenceCutoff())
	if err != nil {
		return err
	}
	err = ledger.ScanTombstones(d.Group, request.After, request.Through, func(erased tombstone.Tombstone) error {
		return control.ScanPrefix(d.Group, ledger.RetainedSubjectPrefix+string(erased.Digest[:]), func(pair control.Pair) error {
			found := ledger.DecodeRetainedLink(pair.Key)
			rows = append(rows, record.Row{Signal: record.Links, TraceID: found.Trace, Owners: []record.Owner{link.NewPendingMarker(found.Owner.Key, erased.Sequence)}})
			entries = append(entries, found.EncodeEntry()...)
			return nil
		})
	})
	if err != nil {
		return err
	}
	if len(rows) == 0 {
		return d.proposeRetainedDeletions(ctx, entries)
	}
	if err := d.config.Finder.ResolveMarkers(ctx, discovery.MarkerRequest{
		Markers: link.ListMarkers(rows), IsDerived: true, SkipsDownNodes: true, KeyGroups: request.KeyGroups, History: request.History,
		Commit: func(ctx context.Context, found discovery.Findings) (logpos.Sequence, error) {
			_, err := request.Commit(ctx, found)
			return 0, err // A pass for written markers does not mask.
		},
	}); err != nil {
		return err
	}
	return d.proposeRetainedDeletions(ctx, entries)
}

func (d *discoverer) proposeRetainedDeletions(ctx context.Context, entries []byte) error {
	for part := range slices.Chunk(entries, ledger.MaxCommandRetainedCount*ledger.RetainedEntryBytes) {
		if err := ledger.Propose(ctx, d.Ledger.Commands.UpdateRetainedLinks, &ledger.RetainedLinksUpdate{Deleted: part}); err != nil {
			return err
		}
	}
	return nil
}
