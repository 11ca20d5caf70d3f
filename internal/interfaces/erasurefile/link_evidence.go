package erasurefile

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	// evidenceTimeout leaves a part of linkedCountTimeout for the traces whose naming records are stored.
	evidenceTimeout = linkedCountTimeout / 2
	// staleLayoutDelay precedes the retry of a read that a round has overtaken.
	staleLayoutDelay = 100 * time.Millisecond
	// After maxEvidenceTimeoutCount timeouts, the remaining rows of a file get estimates without a read.
	maxEvidenceTimeoutCount = 2 * maxConcurrentCountCalls
)

// evidenceReader reads the links of the rows of one dry run. It is safe for concurrent use.
type evidenceReader struct {
	finder          *discovery.Finder
	flushPartitions func() ([]logpos.Offset, error)
	timeoutCount    atomic.Int32
}

func (h *handler) newEvidenceReader(ctx context.Context) *evidenceReader {
	return &evidenceReader{finder: h.finder, flushPartitions: sync.OnceValues(func() ([]logpos.Offset, error) {
		ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
		defer cancel()
		return h.engine.FlushPartitions(ctx)
	})}
}

// previewTraces is discovery.Finder.PreviewTraces for the batches that were acknowledged before the first call.
func (r *evidenceReader) previewTraces(ctx context.Context, request discovery.PreviewRequest) (preview discovery.Preview, err error) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	if r.timeoutCount.Load() >= maxEvidenceTimeoutCount {
		return preview, context.DeadlineExceeded
	}
	if request.Offsets, err = r.flushPartitions(); err != nil {
		return preview, err
	}
	for {
		if preview, err = r.finder.PreviewTraces(ctx, request); !status.Is(err, status.StaleLayout) || platform.Sleep(ctx, staleLayoutDelay) != nil {
			break
		}
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		r.timeoutCount.Add(1)
	}
	return preview, err
}
