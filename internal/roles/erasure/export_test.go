package erasure

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
)

// InterceptRemovals runs intercept before each listing of removed rows, which fails with its error.
func (c *Client) InterceptRemovals(intercept func() error) {
	listRemovalsMethod.Handle(c.transport, func(ctx context.Context, from cluster.NodeID, request *removalsRequest) (*removalsResponse, error) {
		if err := intercept(); err != nil {
			return nil, err
		}
		return c.handleListRemovals(ctx, from, request)
	})
}

// The limits on the responses to fallback fetches, in tombstones.
const MaxFallbackRate, MaxDeltaTombstoneCount = maxFallbackRate, maxDeltaTombstoneCount

// CountDeltaTombstones returns the size of the response to a fetch of the entries that follow sequence after.
func (s *Service) CountDeltaTombstones(ctx context.Context, after uint64, isFallback bool) (int, error) {
	delta, err := s.handleReadDelta(ctx, 0, &deltaRequest{After: after, IsFallback: isFallback})
	return delta.CountTombstones(), err
}
