package ledger

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// ReadTimeout outlasts a controller election, and bounds the wait for a 503 without a quorum.
	ReadTimeout = 6 * time.Second
	// WriteTimeout leaves time for a full batch on a slow controller.
	WriteTimeout = 12 * time.Second
)

const (
	// MinRetryDelay is the first backoff delay of the loops that follow the ledger.
	MinRetryDelay = 50 * time.Millisecond
	// MaxRetryDelay is their longest one.
	MaxRetryDelay = 2 * time.Second
)

// SequenceRequest is a request or response that consists of one sequence.
type SequenceRequest struct {
	Sequence logpos.Sequence `json:"sequence"`
}

// CallLeader is control.Call with a timeout.
func CallLeader[Request, Response any](ctx context.Context, controllers *control.Client, timeout time.Duration, method transport.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return control.Call(ctx, controllers, method, request)
}

// SequencesRequest is a request that consists of several sequences.
type SequencesRequest struct {
	Sequences []logpos.Sequence `json:"sequences"`
}
