package store

import (
	"context"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/derivedlink"
)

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

// storeDerivedLinks must precede each write that makes the removal of a record durable.
func (s *Set) storeDerivedLinks() error { return s.derivedLinks.Flush(s.ctx) }
