package node

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
)

// discoveryCopies is the discovery.Copies and the regroup.Replicas of a node.
type discoveryCopies struct{ *node }

// ScanDerivedLinks covers the spills, the storage replicas and the shards, and the batches that logs keep for lost storage.
func (c discoveryCopies) ScanDerivedLinks(traces []record.TraceDigest, visit func(rows []record.Row) error) error {
	if c.collector != nil {
		if err := c.collector.ScanKeptLinks(traces, visit); err != nil {
			return err
		}
	}
	return c.stores.ScanDerivedLinks(traces, visit)
}

// OpenStorage refuses a replica that no leader has compared. The rows of a lost
// history would hide those that the log has at the same offsets (I12, I13).
func (c discoveryCopies) OpenStorage(ctx context.Context, id cluster.PartitionID, minThrough logpos.Offset) (*store.Snapshot, bool, error) {
	if c.storage != nil {
		if err := c.storage.ConfirmHistory(ctx, id); err != nil {
			return nil, false, err
		}
	}
	return c.node.OpenStorage(ctx, id, minThrough)
}

// OpenUnstoredLinks implements discovery.Copies.
func (c discoveryCopies) OpenUnstoredLinks(ctx context.Context, id cluster.PartitionID, traceHashes []uint64) ([]record.Row, *store.Snapshot, error) {
	if c.collector == nil {
		return nil, nil, status.Errorf(status.NotLeader, "node %s has no collector role", c.Name)
	}
	return c.collector.OpenUnstoredLinks(ctx, id, traceHashes)
}
