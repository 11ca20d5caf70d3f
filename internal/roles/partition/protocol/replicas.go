package protocol

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

var (
	// HistoryMethod returns the committed history of the leader of a partition.
	HistoryMethod = transport.NewMethod[cluster.PartitionID, partitionrpc.History]("partition.history")
	// FirstTermMethod returns multiraft.Status.FirstLeaderTerm of any log replica.
	FirstTermMethod = transport.NewMethod[cluster.PartitionID, uint64]("partition.first_term")
)

// FullSpillMethod tells the leader that a follower holds records for storage and has no space for more.
var FullSpillMethod = transport.NewMethod[FullSpillRequest, FullSpillResponse]("partition.full_spill")

// FullSpillRequest is the request of FullSpillMethod.
type FullSpillRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Epoch     cluster.Epoch       `json:"epoch"`
	// Through is the last offset that is in the spill of the follower, or did not fit there.
	Through logpos.Offset `json:"through"`
	// IsAtLimit is set if the spills of the node exceed the quota, or are the cause of its lack of space.
	IsAtLimit bool `json:"is_at_limit"`
}

// FullSpillResponse is the response of FullSpillMethod.
type FullSpillResponse struct {
	// Durable is the committed durable offset of the log with RecoveryCount.
	Durable       logpos.Offset `json:"durable"`
	RecoveryCount uint64        `json:"recovery_count"`
}
