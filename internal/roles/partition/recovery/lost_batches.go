// Package recovery handles what a partition has lost beyond its fault model: it tells which idempotency records
// an operator's recovery has made invalid, restores rows from retries, and resends the batches of a lost history.
//
// Each holder of such a batch, be it a diverged log, an overwritten entry or a segment, passes it to Resender.Resend.
package recovery

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// revokedOffset is the position of an idempotency record that hides the earlier ones of its ID.
const revokedOffset = 0

// MayBeLost reports whether a retry must store the batch of idempotencyRecord again: a recovery has declared it
// lost, or it is from the end of a recovered log, whose offsets storage may have consumed from another log.
// The partition local holds the record.
func MayBeLost(clusterMap *cluster.Map, local cluster.PartitionID, idempotencyRecord *idempotency.Record) bool {
	origin := clusterMap.FindPartition(idempotencyRecord.Partition)
	if origin == nil {
		return false
	}
	if idempotencyRecord.Offset == revokedOffset || slices.ContainsFunc(origin.LostBatches, func(lost cluster.OffsetRange) bool { return lost.Contains(idempotencyRecord.Offset) }) {
		return true
	}
	for index, kept := range origin.MayBeLostAfter {
		// An imported record may be from a lost log instead of the seed.
		isFromSeed := slices.ContainsFunc(origin.RecoveredLogSuffixes, func(tail cluster.RecoveredLogSuffix) bool {
			return tail.Index == index && (idempotencyRecord.Partition == local || state.SlotSet(tail.Slots).Contains(idempotency.GetSlot(idempotencyRecord.ID)))
		})
		isStored := isConfirmedByStorage(origin, kept, idempotencyRecord.Offset)
		if uint64(index) >= partitionrpc.GetRecoveryCount(idempotencyRecord.Offset) && idempotencyRecord.Offset > kept && !isFromSeed && !isStored {
			return true
		}
	}
	return false
}

// KeptRequest asks the leader of Partition whether its recoveries have kept the batch with ID at Offset.
type KeptRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	ID        protocol.Digest     `json:"id"`
	Offset    logpos.Offset       `json:"offset"`
}

// IsKeptMethod is served by the leader of a partition.
var IsKeptMethod = transport.NewMethod[KeptRequest, bool]("partition.is_kept")

// IsKeptByOrigin decides about idempotencyRecord, for which MayBeLost is true. A slot that was moving
// at a recovery has records from the seed and from the lost logs, and only their partition can tell them apart.
func IsKeptByOrigin(ctx context.Context, log *raftlog.Log, idempotencyRecord *idempotency.Record) (isKept bool, err error) {
	if origin := log.View.Map().FindPartition(idempotencyRecord.Partition); origin == nil || origin.ID == log.Partition || len(origin.RecoveredLogSuffixes) == 0 {
		return false, nil
	}
	request := &KeptRequest{Partition: idempotencyRecord.Partition, ID: idempotencyRecord.ID, Offset: idempotencyRecord.Offset}
	if err := log.Router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) error {
		response, err := IsKeptMethod.Call(ctx, log.Transport, transport.To(leader), request)
		isKept = err == nil && *response
		return err
	}); err != nil {
		return false, status.Errorf(status.Unavailable, "ask partition %d whether its recovery has kept the batch: %v", request.Partition, err)
	}
	return isKept, nil
}
