package protocol

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
)

// LookupMethod fails as AppendMethod does, and with status.NotFound if the ID is unused.
var LookupMethod = transport.NewMethod[LookupRequest, AppendResponse]("partition.lookup")

// LookupRequest asks for the first response to the batch with ID, and stores nothing. Its fields are those of AppendRequest.
type LookupRequest struct {
	Partition     cluster.PartitionID `json:"partition"`
	IsRedirected  bool                `json:"is_redirected,omitempty"`
	ID            Digest              `json:"id"`
	PayloadDigest Digest              `json:"payload_digest"`
}

// Lookup calls LookupMethod on the leader of request.Partition.
func Lookup(ctx context.Context, router *routing.Router, t *transport.Transport, request *LookupRequest) (*AppendResponse, error) {
	return callLeaderOnce(ctx, router, t, request.Partition, LookupMethod, request)
}
