package links

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links/discovery"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A search that releases an owner without a final verdict first retains its link (I13). During the scan of the upgrade, the discovery
// of its erasure adds a derived link, whose search waits for that scan. The retained link stays until then, because it counts for others.

// retainDeferredLinks retains those of links whose owners are not erased after checkedSequence.
func (s *Searcher) retainDeferredLinks(ctx context.Context, links []discovery.DeferredLink, checkedSequence logpos.Sequence) error {
	update := ledger.RetainedLinksUpdate{CheckedSequence: checkedSequence, AddedAt: s.config.Clock.GetUptime()}
	for _, deferred := range links {
		update.Added = append(update.Added, ledger.RetainedLink(deferred).EncodeEntry()...)
	}
	return s.proposeRetainedLinks(ctx, update)
}

// retainReleasedOwners retains links, whose owners are not erased through checkedSequence. It
// fails if one is erased since, because the ledger may then have skipped it. A new search omits that owner.
func (s *Searcher) retainReleasedOwners(ctx context.Context, links []discovery.DeferredLink, checkedSequence logpos.Sequence) error {
	if err := s.retainDeferredLinks(ctx, links, checkedSequence); err != nil || len(links) == 0 {
		return err
	}
	isReleased := map[record.SubjectDigest]bool{}
	for _, released := range links {
		isReleased[released.Owner.Digest] = true
	}
	return ledger.ScanTombstones(s.Group, checkedSequence, s.Ledger.Head(), func(erased tombstone.Tombstone) error {
		if isReleased[erased.Digest] {
			return status.Errorf(status.Unavailable, "the erasure with sequence %d has a subject of this search", erased.Sequence)
		}
		return nil
	})
}

// deferRetainedLinks commits links as derived links. Their erasures do not complete before those have link tombstones.
func (d *discoverer) deferRetainedLinks(ctx context.Context, links []derivedlink.ErasedLink) error {
	for part := range slices.Chunk(links, derivedlink.MaxBatchLinkCount) {
		if err := ledger.Propose(ctx, d.Ledger.Commands.AddReplicatedLinks, derivedlink.NewReplicatedBatch(part, d.Ledger.State().Head.Rules)); err != nil {
			return err
		}
		d.recordProgress()
	}
	return nil
}

// deleteDeferredLinks deletes the retained links for which linkBatches, which have their link tombstones, may stand.
func (s *Searcher) deleteDeferredLinks(ctx context.Context, linkBatches []derivedlink.ReplicatedBatch) error {
	if exists, err := ledger.HasKeys(s.Group, ledger.RetainedSubjectPrefix); !exists || err != nil {
		return err
	}
	var entries []byte
	for index := range linkBatches {
		links, err := linkBatches[index].ListErasedLinks()
		if err != nil {
			return err
		}
		entries = appendErasedEntries(entries, links)
	}
	return s.proposeRetainedDeletions(ctx, entries)
}
