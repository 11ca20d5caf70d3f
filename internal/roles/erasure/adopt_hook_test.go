package erasure

import (
	"context"

	"github.com/torvik/tombline/internal/stores/tombstone"
)

// AdoptDelta appends delta as a recovery does, which queues its links.
func (s *Service) AdoptDelta(ctx context.Context, delta *tombstone.Delta) error {
	return propose(ctx, s.adoptCommand, delta)
}
