package recovery

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// A recovery commits the last entries of its seed at their offsets. If the seed was a deposed leader, a lost log has
// acknowledged other batches there, and no survivor can tell which. So those entries report positions that no log has used.

// unconfirmedOffsetFlag is the highest bit of the Raft index in an offset. No log reaches it.
var unconfirmedOffsetFlag = partitionrpc.ComputeOffset(1, 0) / 2

// GetReportedOffset returns the offset in the response to a retry of the batch at offset of origin.
func GetReportedOffset(origin *cluster.Partition, offset logpos.Offset) logpos.Offset {
	recovered, recoveryCount := recoveredLog{partition: origin}, partitionrpc.GetRecoveryCount(offset)
	seed := recovered.findSeed(recoveryCount)
	if seed == nil || !seed.MayBeDeposed || offset <= origin.MayBeLostAfter[recoveryCount] || offset > seed.SeedThrough || isConfirmedByStorage(origin, origin.MayBeLostAfter[recoveryCount], offset) {
		return offset
	}
	return offset | unconfirmedOffsetFlag
}

// isConfirmedByStorage reports whether the recovery that has kept the offsets through kept has imported the outcome at offset from storage.
func isConfirmedByStorage(origin *cluster.Partition, kept, offset logpos.Offset) bool {
	return slices.ContainsFunc(origin.StorageSuffixes, func(tail cluster.OffsetRange) bool { return tail.After == kept && tail.Contains(offset) })
}

// restoreStoredOffset returns a copy of response, which may be nil, with the offset of its rows. It reverses GetReportedOffset.
func restoreStoredOffset(response *protocol.AppendResponse) *protocol.AppendResponse {
	if response == nil {
		return nil
	}
	stored := *response
	stored.Offset &^= unconfirmedOffsetFlag
	return &stored
}
