package ingest

import (
	"context"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition"
)

// maxRestorationCount bounds the retries that hold their part of the admission window during a scan.
const maxRestorationCount = 4

// restoreBatch stores the records of forwarded that a recovery has given up. first is its replayed answer.
func (s *Service) restoreBatch(ctx context.Context, memory *reservation, forwarded *partition.AppendRequest, first *partition.AppendResponse, bodyBytes int) error {
	isCounted := false
	defer func() {
		if isCounted {
			s.restorationCount.Add(-1)
		}
	}()
	err := s.config.Restorer.RestoreBatch(ctx, forwarded, first, func() error {
		if isCounted = true; s.restorationCount.Add(1) > maxRestorationCount {
			return status.Errorf(status.Unavailable, "this node is restoring its limit of %d batches", maxRestorationCount)
		}
		return memory.grow(parseExpansionFactor * (bodyBytes + forwarded.ScopeCopyBytes))
	})
	if err != nil {
		return status.Errorf(status.Unavailable, "a recovery may have given up records of this batch, and they cannot be restored yet: %v", err)
	}
	return nil
}
