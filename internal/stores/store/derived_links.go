package store

import (
	"context"
	"sync"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/derivedlink"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// ErrLinkBacklogFull is in SetStatus.Err while a sweep or a backfill waits for the link tombstones of earlier derived links.
var ErrLinkBacklogFull = derivedlink.ErrBacklogFull

// ReplicatedLinkBatch is a copy of derived links in the ledger.
type ReplicatedLinkBatch = derivedlink.ReplicatedBatch

// CommitReplicatedLinks is derivedlink.Committer.CommitBatches.
func (m *Manager) CommitReplicatedLinks(ctx context.Context, batches []derivedlink.ReplicatedBatch) error {
	return m.linkCommitter.CommitBatches(ctx, batches)
}

// ScanDerivedLinks is derivedlink.Queue.Scan for every set.
func (m *Manager) ScanDerivedLinks(traces []record.TraceDigest, visit func(rows []record.Row) error) error {
	for _, s := range m.listSets() {
		if err := s.derivedLinks.Scan(traces, visit); err != nil {
			return err
		}
	}
	return nil
}

// DeriveLinks queues the links of what view erases in rows, which are records and link rows that no discovery reads.
// findOwners returns the owners that the link rows of a trace would have there. StoreDerivedLinks must precede the removal.
func (s *Set) DeriveLinks(view *tombstone.View, rows []record.Row, findOwners func(record.TraceDigest) []record.Owner) error {
	recorder := &removalRecorder{set: s, findUnstoredOwners: findOwners}
	for _, row := range rows {
		if row.Signal == record.Links {
			if err := s.deriveLinksOfOwners(view, row); err != nil {
				return err
			}
			continue
		}
		sequence, err := findErasure(view, &row)
		if err == nil && sequence != 0 {
			err = recorder.addDerivedLinks(view, &row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deriveLinksOfOwners queues a link for each owner of the link row that view erases.
func (s *Set) deriveLinksOfOwners(view *tombstone.View, row record.Row) error {
	storedOwners := row.Owners
	row.Owners = nil
	for _, owner := range storedOwners {
		if sequence, isErased, err := view.Lookup(owner.Digest); err != nil {
			return err
		} else if isErased {
			row.Owners = append(row.Owners, link.NewPendingMarker(owner.Key, sequence))
		}
	}
	return s.derivedLinks.AddEditedLinkRow(view, &row, storedOwners, false)
}

// StoreDerivedLinks must precede each write that makes the removal of a record durable.
func (s *Set) StoreDerivedLinks() error { return s.derivedLinks.Flush(s.ctx) }

// scanPartitionLinks is derivedlink.QueueConfig.ScanLinkRows.
func (s *Set) scanPartitionLinks(traces []record.TraceDigest, visit func(*record.Row)) error {
	s.mutex.Lock()
	chain := s.chains[""]
	if s.mutex.Unlock(); s.partition == nil || chain == nil {
		return nil
	}
	snapshot := chain.Snapshot()
	defer snapshot.Release()
	return snapshot.ScanLinks(context.Background(), LinkSelection{Traces: traces}, new(PageBuffer), func(rows []record.Row, _ Range) error {
		for index := range rows {
			visit(&rows[index])
		}
		return nil
	})
}

// newBuilderRecorder returns the recorder for the removals from builder, whose link rows scanPartitionLinks cannot read yet.
// With isOutdated, those follow earlier rules than view, and may lack the mentions that they veto.
func (s *Set) newBuilderRecorder(view *tombstone.View, builder *build.Builder, isOutdated bool) *removalRecorder {
	if s.partition == nil {
		return &s.removals
	}
	collectOwners := sync.OnceValue(func() map[record.TraceDigest][]record.Owner {
		ownersByTrace, groups := map[record.TraceDigest][]record.Owner{}, view.Matcher().KeyGroups()
		builder.ForEachLink(func(trace record.TraceDigest, owners []record.Owner) {
			if isOutdated || derivedlink.MayProtectTrace(groups, owners) {
				ownersByTrace[trace] = link.MergeOwners(ownersByTrace[trace], owners)
			}
		})
		return ownersByTrace
	})
	return &removalRecorder{set: s, findUnstoredOwners: func(trace record.TraceDigest) []record.Owner { return collectOwners()[trace] }}
}
