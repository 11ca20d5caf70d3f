package recovery

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	restorationTimeout = time.Minute
	repairCheckTimeout = 5 * time.Second
)

// Restorer stores those records of a retry that a recovery has declared lost, if others of its batch may survive. They
// become a batch of their own, a restoration, whose ID follows from the first position and the number of the loss.
type Restorer struct {
	View      cluster.View
	Layouts   layout.View
	Router    *routing.Router
	Transport *transport.Transport
	Clock     *clusterclock.Clock
	Retention settings.Duration
	// MaxLinkedAge is the time after its arrival for which no link row or later link tombstone of a record expires.
	MaxLinkedAge settings.Duration
	// ReadTombstones returns a view with every erasure that was filed before the call, and with needsLinks their link tombstones too.
	ReadTombstones func(ctx context.Context, needsLinks bool) (*tombstone.View, error)
	// CheckShardsIntact fails unless every holder of a row shard confirms that it has no corrupt segment.
	CheckShardsIntact func(ctx context.Context) error
	// ScanRows visits each stored row of selection once, or fails. It calls visit concurrently.
	ScanRows func(ctx context.Context, view *tombstone.View, selection BatchSelection, visit func([]record.Row) error) error
}

// BatchSelection is the rows of the log entries in (After, Offset] with a time from FirstTime through LastTime.
type BatchSelection struct {
	Signal              record.Signal
	Partition           cluster.PartitionID
	After, Offset       logpos.Offset
	FirstTime, LastTime uint64
}

// RestoreBatch restores the batch of request, whose response is the replay first, after each of its partial losses.
// It calls reserveMemory before it decodes request.
func (r *Restorer) RestoreBatch(ctx context.Context, request *protocol.AppendRequest, first *protocol.AppendResponse, reserveMemory func() error) error {
	ctx, cancel := context.WithTimeout(ctx, restorationTimeout)
	defer cancel()
	first = restoreStoredOffset(first)
	parts, err := r.listPositions(ctx, request, first)
	if err != nil {
		return err
	}
	var restorations []*protocol.AppendResponse
	var unusedIDs []protocol.Digest
	for number, lossCount := uint32(1), first.PartialLossCount; number <= lossCount; number++ {
		id := protocol.DeriveIDInSlot(request.ID, "restoration %d of %d:%d", number, first.Partition, first.Offset)
		switch part, err := r.lookUpID(ctx, id); {
		case status.Is(err, status.NotFound):
			unusedIDs = append(unusedIDs, id)
		case err != nil:
			return err
		default:
			restorations, lossCount = append(restorations, part), lossCount+part.PartialLossCount
		}
	}
	if len(unusedIDs) == 0 || r.mayHaveExpired(first) {
		return nil
	}
	if err := reserveMemory(); err != nil {
		return err
	}
	var lost lostRows
	if len(parts) == 1 && len(restorations) == 0 {
		if lost, err = r.restoreAsReturnedPart(ctx, request, parts[0]); err != nil || lost.hasOmissions {
			return err
		}
	}
	for _, stored := range parts {
		returned, err := r.endReturnedParts(ctx, stored)
		if err != nil {
			return err
		}
		parts = append(parts, returned...)
	}
	for _, restoration := range restorations {
		if parts, err = r.appendPart(ctx, parts, restoration); err != nil {
			return err
		}
	}
	// Concurrent retries take the IDs in the same order, so each reads what the winner has stored.
	for _, id := range unusedIDs {
		if lost.partCount != len(parts) {
			if lost, err = r.findLostRows(ctx, request, parts); err != nil {
				return err
			}
		}
		part, err := r.storeLostRows(ctx, request, id, lost.rows, parts)
		if err != nil && len(lost.rows) == 0 {
			return nil // The entry would only have spared the next retry its scan.
		} else if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	return nil
}

// storeLostRows stores rows, which request has and parts lack, as the batch with id.
func (r *Restorer) storeLostRows(ctx context.Context, request *protocol.AppendRequest, id protocol.Digest, rows []record.Row, parts []*protocol.AppendResponse) (*protocol.AppendResponse, error) {
	restoration := &protocol.AppendRequest{Signal: request.Signal, ID: id, IsRestoration: true, CallerHash: request.CallerHash, RecordCount: uint32(len(rows))}
	if len(rows) > 0 {
		if err := r.checkCopiesRepaired(ctx, parts); err != nil {
			return nil, err
		}
		restoration.Rows = &protocol.EncodedRows{BodyBytes: request.GetBodyBytes(), Payload: record.AppendBatch(nil, rows)}
	}
	part, err := r.sendRequest(ctx, restoration)
	if err == nil && part.PendingMarkers != "" {
		return nil, status.Errorf(status.Unavailable, "an erasure has overtaken the records") // The next retry settles its markers (I14).
	}
	return part, err
}

func (r *Restorer) sendRequest(ctx context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request.Partition = routeID(r.View, request.ID)
	response, err := protocol.Append(ctx, r.Router, r.Transport, request)
	return restoreStoredOffset(response), err
}

func (r *Restorer) lookUpID(ctx context.Context, id protocol.Digest) (*protocol.AppendResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := protocol.Lookup(ctx, r.Router, r.Transport, &protocol.LookupRequest{Partition: routeID(r.View, id), ID: id})
	return restoreStoredOffset(response), err
}

// listPositions returns first, the response to request, with each position that may have its rows.
func (r *Restorer) listPositions(ctx context.Context, request *protocol.AppendRequest, first *protocol.AppendResponse) ([]*protocol.AppendResponse, error) {
	stored := *first
	found, err := r.lookUpID(ctx, derivePositionID(request.ID, first.Partition, first.Offset))
	if err == nil {
		// The position of the response is another batch's.
		stored.Partition, stored.Offset = found.Partition, found.Offset+1
	} else if !status.Is(err, status.NotFound) {
		return nil, err
	}
	positions := []*protocol.AppendResponse{&stored}
	// An earlier release wrote no position entry.
	if first.LogOffset > 0 && (first.LogPartition != stored.Partition || first.LogOffset != stored.Offset) {
		positions = append(positions, &protocol.AppendResponse{Partition: first.LogPartition, Offset: first.LogOffset})
	}
	return positions, nil
}

// checkCopiesRepaired fails while a copy of parts may still have the damaged pages that a recovery has declared
// lost. A count reads their indexes without an error, so it would include a restored row twice.
func (r *Restorer) checkCopiesRepaired(ctx context.Context, parts []*protocol.AppendResponse) error {
	ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), repairCheckTimeout)
	defer cancel()
	for _, part := range parts {
		placement := r.View.Map().FindPartition(part.Partition)
		if placement == nil || len(placement.AcceptedDamage) == 0 || part.Offset <= r.Layouts.Layout().GetFrontier(part.Partition) {
			continue
		}
		if err := errors.Join(r.checkReplicasIntact(ctx, transfer.Storage, placement.Storage, part), r.checkReplicasIntact(ctx, transfer.Spill, placement.Log, part)); err != nil {
			return err
		}
	}
	if len(r.Layouts.Layout().AcceptedDamage) == 0 {
		return nil
	}
	return r.CheckShardsIntact(ctx)
}

func (r *Restorer) checkReplicasIntact(ctx context.Context, kind transfer.Kind, replicas []cluster.Replica, part *protocol.AppendResponse) error {
	for _, member := range replicas {
		if member.State != cluster.ReplicaActive {
			continue
		}
		description, err := transfer.SourceReplica{Transport: r.Transport, Kind: kind, Node: member.Node, Partition: part.Partition}.Describe(ctx)
		if err != nil {
			return err
		}
		if _, isCorrupt := description.FindCorrupt(part.Offset); isCorrupt {
			return status.Errorf(status.Unavailable, "node %s has not repaired offset %d of partition %d yet", member.Node, part.Offset, part.Partition)
		}
	}
	return nil
}

func (r *Restorer) getAge(first *protocol.AppendResponse) time.Duration {
	return r.Clock.Now().Sub(time.Unix(int64(first.ArrivalSeconds), 0))
}

// mayHaveExpired allows for the clocks of the nodes that apply the retention.
func (r *Restorer) mayHaveExpired(first *protocol.AppendResponse) bool {
	return r.getAge(first) >= r.Retention.Get()-min(r.Retention.Get()/10, time.Minute)
}
