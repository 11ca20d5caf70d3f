package storage

import (
	"context"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transfer"
)

// copyFailedSpills copies what the spills of failed log replicas hold after the end of r.
// A recovery of the log waits for that, because it destroys them.
func (r *replica) copyFailedSpills(ctx context.Context) error {
	for {
		placement, through := r.host.View.Map().FindPartition(r.partition), r.store.Status().Through
		var err error
		for _, log := range placement.Log {
			if log.State != cluster.ReplicaDestroying && !r.host.View.IsDown(log.Node) && r.store.Status().Through == through {
				err = errors.Join(err, r.copyFromFailedSpill(ctx, placement, log.Node))
			}
		}
		if r.store.Status().Through == through {
			return err
		}
		r.host.ReportSoon()
	}
}

// copyFromFailedSpill appends at most one segment, if the log replica on node has failed and is ahead.
func (r *replica) copyFromFailedSpill(ctx context.Context, placement *cluster.Partition, node cluster.NodeID) error {
	donor := transfer.Donor{Transport: r.host.Transport, Kind: transfer.FailedSpill, Node: node, Partition: r.partition}
	through := r.store.Status().Through
	description, err := describeDonor(ctx, donor)
	switch isAhead := err == nil && description.Through > through; {
	case !isAhead:
		return nil
	case r.host.Disk.IsLow():
		return errDiskLow
	case through < placement.GapThrough:
		return r.crossGap(ctx, placement)
	}
	return donor.CopyNext(ctx, r.store, description.Through, r.getPassed())
}
