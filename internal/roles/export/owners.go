package export

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/discovery"
)

const (
	// maxResolvedChunkCount chunks of a scan share one read of link rows.
	maxResolvedChunkCount = 64
	// linkOutageTimeout is how long an export waits for unreadable link rows.
	linkOutageTimeout = 10 * time.Minute
)

// resolveOwners passes each chunk of input to output with the owners of its rows, by which
// parts are clustered and downloads are recorded. It takes all chunks that wait at once.
func (w *writer) resolveOwners(ctx context.Context, resolve discovery.OwnerResolver, input <-chan []record.Row, output chan<- []record.Row) error {
	for first := range input {
		chunks := [][]record.Row{first}
		for range len(input) {
			chunks = append(chunks, <-input)
		}
		for startedAt := time.Now(); ; {
			err := resolve(ctx, w.export.manager.config.Tombstones.View(), chunks)
			if err == nil {
				break
			}
			if errors.Is(err, discovery.ErrLinksLost) || time.Since(startedAt) > linkOutageTimeout || platform.Sleep(ctx, retryDelay) != nil {
				return fmt.Errorf("read the owners of the exported rows: %w", err)
			}
		}
		for _, chunk := range chunks {
			select {
			case output <- chunk:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}
