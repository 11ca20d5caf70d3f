package partitionrpc

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
)

// These return the history of the replica of a partition on the called node, or the zero value. They need no leader.
var (
	LogHistoryMethod     = transport.NewMethod[cluster.PartitionID, History]("partition.local_history")
	StorageHistoryMethod = transport.NewMethod[cluster.PartitionID, History]("storage.history")
)

// DiffersThrough reports whether h and other are known to have different entries at or before offset.
func (h History) DiffersThrough(other History, offset logpos.Offset) bool {
	offset = min(offset, h.Through, other.Through)
	// Storage keeps what a recovery has lost from the log, and the later terms do not describe that.
	if GetRecoveryCount(offset) != GetRecoveryCount(max(h.Through, other.Through)) {
		return false
	}
	term, otherTerm := h.Terms.FindTerm(offset), other.Terms.FindTerm(offset)
	differ := func(first, second uint64) bool { return first != 0 && second != 0 && first != second }
	return differ(term.Number, otherTerm.Number) || differ(term.Tag, otherTerm.Tag)
}

// NewHistoryCheck returns the transfer.Repairer.HasOtherHistory of the replica that getHistory describes.
func NewHistoryCheck(getHistory func() History) func(context.Context, transfer.SourceReplica, logpos.Offset) (bool, error) {
	return func(ctx context.Context, sourceReplica transfer.SourceReplica, offset logpos.Offset) (bool, error) {
		method := StorageHistoryMethod
		if sourceReplica.IsSpill() {
			method = LogHistoryMethod
		}
		other, err := method.Call(ctx, sourceReplica.Transport, transport.To(sourceReplica.Node), &sourceReplica.Partition)
		return err == nil && getHistory().DiffersThrough(*other, offset), err
	}
}
