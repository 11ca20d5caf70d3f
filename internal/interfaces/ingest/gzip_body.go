package ingest

import (
	"context"

	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// submitGzip is submit for a protobuf body that input compresses, and that is stated to have bodyBytes.
// It forwards input as it came. After protocol.ErrNeedsBody nothing was stored.
func (s *Service) submitGzip(ctx context.Context, memory *reservation, request submission, input []byte, bodyBytes int) (*protocol.AppendResponse, error) {
	if request.ingestID != "" {
		forwarded := &protocol.AppendRequest{Signal: request.signal, ID: s.digester.digestIngestID(request.ingestID), Gzip: input, CallerHash: request.hashCaller()}
		response, err := s.appendRequest(ctx, memory, request.permit, forwarded, bodyBytes)
		if isDefectOfPayload(err) {
			return nil, protocol.ErrNeedsBody // The lookup of the ID needs the digest of the body.
		}
		return response, err
	}
	// Without an ingest ID, only the digest of the body tells its partition.
	body := &bodyBuffer{memory: memory}
	defer body.release()
	err := body.resize(bodyBytes)
	if err != nil {
		return nil, err
	}
	if request.body, err = inflate.AppendPlainGzip(body.getBytes(), input); err != nil {
		return nil, protocol.ErrNeedsBody
	}
	request.gzip = input
	return s.submit(ctx, memory, request)
}
