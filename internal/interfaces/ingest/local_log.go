package ingest

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// localLogMode is "serial" or "parallel" to time the logging of a batch where it arrives. It stores retries twice.
var localLogMode = os.Getenv("TOMBLINE_LOCAL_LOG")

// appendLocally commits an empty batch with the ID at its owner, as a binding would, and the body in a partition that this node leads.
func (s *Service) appendLocally(ctx context.Context, request *protocol.AppendRequest, deadline time.Time) (*protocol.AppendResponse, error) {
	self := s.config.View.LocalID()
	if localLogMode == "" || request.GetBodyBytes() <= protocol.MaxGroupedBodyBytes || s.config.Router.GuessLeader(request.Partition) == self {
		return s.forwarder.Append(ctx, request, deadline)
	}
	for _, assignment := range s.config.View.Map().Slots {
		if s.config.Router.GuessLeader(assignment.Partition) != self {
			continue
		}
		local, bound := *request, make(chan error, 1)
		local.Partition = assignment.Partition
		binary.BigEndian.PutUint16(local.ID[:], uint16(assignment.First))
		bind := func() {
			_, err := s.forwarder.Append(ctx, &protocol.AppendRequest{Partition: request.Partition, Signal: request.Signal, ID: request.ID}, deadline)
			bound <- err
		}
		if localLogMode == "serial" {
			bind()
		} else {
			go bind()
		}
		response, err := s.forwarder.Append(ctx, &local, deadline)
		return response, errors.Join(err, <-bound)
	}
	return s.forwarder.Append(ctx, request, deadline)
}
