package regroup

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// CompactMethod calls Driver.RequestCompaction on the control leader.
var CompactMethod = transport.NewMethod[struct{}, struct{}]("regroup.compact")

// compaction is a request to regroup each partition through its element of targets, and to close the window.
type compaction struct{ targets []logpos.Offset }

// RequestCompaction returns once every acknowledged row is in a segment. Rounds then take
// those rows without a delay, and their window closes.
func (d *Driver) RequestCompaction(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*struct{}, error) {
	targets, err := d.flushPartitions(ctx, len(d.Registry.Map().Partitions), 0, flushTimeout)
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "flush the partitions: %v", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.compaction != nil {
		for partition, offset := range d.compaction.targets[:min(len(targets), len(d.compaction.targets))] {
			targets[partition] = max(targets[partition], offset)
		}
	}
	if d.Interval.Get() > 0 {
		d.compaction = &compaction{targets}
		d.requested.Notify()
	}
	return &struct{}{}, nil
}

func (d *Driver) getCompaction() *compaction {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.compaction
}

// finishCompaction closes the window if committed has reached the targets of request.
func (d *Driver) finishCompaction(ctx context.Context, request *compaction, committed *plan) error {
	for partition, offset := range request.targets {
		switch {
		case committed.reaches(partition, offset):
		case committed.hasBacklog:
			return nil
		default:
			return status.Errorf(status.Unavailable, "no storage replica of partition %d is intact through offset %d", partition, offset)
		}
	}
	if _, err := d.Registry.CloseWindow(ctx); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.compaction == request {
		d.compaction = nil
	}
	return nil
}

func (d *Driver) observeCommit(sizeBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastRoundBytes, d.lastCommitTime = sizeBytes, time.Now()
}

// AddPendingWork shows on the leader the work that no heartbeat has reported yet, so that
// a client which polls right after its request does not take the compaction for finished.
func (d *Driver) AddPendingWork(described *client.Cluster) {
	leader := slices.IndexFunc(described.Nodes, func(node client.Node) bool { return node.ID == d.Transport.LocalID().String() })
	if leader < 0 || slices.ContainsFunc(described.Nodes, func(node client.Node) bool { return node.PendingCompactionBytes > 0 }) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.compaction != nil || time.Since(d.lastCommitTime) < layout.GracePeriod {
		described.Nodes[leader].PendingCompactionBytes = max(d.lastRoundBytes, 1)
	}
}
