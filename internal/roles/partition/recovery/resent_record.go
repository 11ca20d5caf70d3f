package recovery

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// InheritResponse gives created, the idempotency record of a resent batch, the response of lost, that of its lost entry.
func InheritResponse(created *idempotency.Record, lost idempotency.Record) {
	lost.ID, lost.PayloadDigest, lost.ArrivalSeconds, lost.Diversion = created.ID, created.PayloadDigest, created.ArrivalSeconds, created.Diversion
	// An overwritten entry has no position. Its rows lack the records that it has counted.
	if lost.Offset == 0 {
		lost.ErasedCount += created.ErasedCount
	}
	*created = lost
}

// A resent batch keeps the position of its first response, so its idempotency record does not locate its rows. A position
// entry therefore directly precedes it: a batch without rows, whose record is in the same slot and is imported with it.

// derivePositionID returns the ID of the position entry of the batch with id, whose first response has partition and offset.
func derivePositionID(id protocol.Digest, partition cluster.PartitionID, offset logpos.Offset) protocol.Digest {
	return protocol.DeriveIDInSlot(id, "position of %d:%d", partition, offset)
}

// EncodePositionEntry returns the position entry of the batch with the idempotency record resent.
func EncodePositionEntry(resent *idempotency.Record) []byte {
	idempotencyRecord := idempotency.Record{ID: derivePositionID(resent.ID, resent.Partition, resent.Offset), ArrivalSeconds: resent.ArrivalSeconds}
	return logentry.AppendBatchHeader(nil, &idempotencyRecord, true, nil, nil, 0)
}
