package ingest

import "github.com/torvik/tombline/internal/records/record"

// recordGRPCRefusal has no function. It goes with its last caller.
func (*Service) recordGRPCRefusal(*requestBody, record.Signal, error) {}
