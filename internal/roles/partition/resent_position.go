package partition

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// A resent batch keeps the position of its first answer, so its idempotency record does not locate its rows. A position
// entry therefore directly precedes it: a batch without rows, whose record is in the same slot and is imported with it.

// derivePositionID returns the ID of the position entry of the batch with id, whose first answer has partition and offset.
func derivePositionID(id Digest, partition cluster.PartitionID, offset uint64) Digest {
	return deriveIDInSlot(id, "position of %d:%d", partition, offset)
}

func encodePositionEntry(resent *idempotency.Record) []byte {
	outcome := idempotency.Record{ID: derivePositionID(resent.ID, resent.Partition, resent.Offset), ArrivalSeconds: resent.ArrivalSeconds}
	return appendBatchHeader(nil, &outcome, true, nil, nil, 0)
}

// listPositions returns first, the answer to request, with each position that may have its rows.
func (r *Restorer) listPositions(ctx context.Context, request *AppendRequest, first *AppendResponse) ([]*AppendResponse, error) {
	stored := *first
	found, err := r.sendRequest(ctx, &AppendRequest{Signal: request.Signal, ID: derivePositionID(request.ID, first.Partition, first.Offset), IsLookup: true})
	if err == nil {
		// The position of the answer is another batch's.
		stored.Partition, stored.Offset = found.Partition, found.Offset+1
	} else if !status.Is(err, status.NotFound) {
		return nil, err
	}
	positions := []*AppendResponse{&stored}
	// An earlier release wrote no position entry.
	if first.LogOffset > 0 && (first.LogPartition != stored.Partition || first.LogOffset != stored.Offset) {
		positions = append(positions, &AppendResponse{Partition: first.LogPartition, Offset: first.LogOffset})
	}
	return positions, nil
}
