package storage

import (
	"context"
	"errors"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// copyFailedSpills copies what the spills of failed log replicas hold after the end of r.
// A recovery of the log waits for that, because it destroys them.
func (r *replica) copyFailedSpills(ctx context.Context) error {
	for {
		placement, through := r.host.View.Map().FindPartition(r.partition), r.store.Status().Through
		var err error
		for _, log := range placement.Log {
			if log.State != cluster.ReplicaDestroying && !r.host.View.IsDown(log.Node) && r.store.Status().Through == through {
				err = errors.Join(err, r.copyFromFailedSpill(ctx, placement, log))
			}
		}
		if r.store.Status().Through == through {
			return err
		}
		r.host.ReportSoon()
	}
}

// copyFromFailedSpill appends at most one segment, if log has failed and is ahead.
func (r *replica) copyFromFailedSpill(ctx context.Context, placement *cluster.Partition, log cluster.Replica) error {
	sourceReplica := transfer.SourceReplica{Transport: r.host.Transport, Kind: transfer.FailedSpill, Node: log.Node, Partition: r.partition}
	through := r.store.Status().Through
	description, err := describeSourceReplica(ctx, sourceReplica)
	switch isAhead := err == nil && description.Through > through; {
	case !isAhead:
		return nil
	case r.host.Disk.IsLow():
		return errDiskLow
	case through < placement.GapThrough:
		return r.crossGap(ctx, placement)
	}
	if err := r.copyFailedOutcomes(ctx, log, description.Through); err != nil {
		return err
	}
	return sourceReplica.CopyNext(ctx, r.store, description.Through, r.getPassed())
}

// copyFailedOutcomes stores the outcomes of the segments through the offset through, which a recovered log imports.
func (r *replica) copyFailedOutcomes(ctx context.Context, log cluster.Replica, through logpos.Offset) error {
	for r.outcomes.history.Through < through {
		offsets := cluster.OffsetRange{After: max(r.outcomes.history.Through, r.store.Status().Through), Through: through}
		callCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		outcomes, err := partitionrpc.FailedOutcomesMethod.Call(callCtx, r.host.Transport, transport.To(log.Node), &partitionrpc.FailedOutcomesRequest{Partition: r.partition, Epoch: log.Epoch, Offsets: offsets})
		if cancel(); err == nil {
			err = r.outcomes.appendOutcomes(outcomes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
