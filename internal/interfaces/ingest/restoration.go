package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/inflate"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// restorationBudgetDivisor divides the memory budget. Only a single restoration can exceed that share.
	restorationBudgetDivisor = 4
	maxRestorationScanCount  = 4
	// firstScanTimeout bounds the wait for the first scan of a restoration, and so the queue before its later ones.
	firstScanTimeout = time.Second
)

// restorationLimiter bounds the memory and the scans of restorations. Their number has no
// other limit, because each spends most of its time waiting for the discovery of links.
type restorationLimiter struct {
	limitBytes int64
	scanSlots  platform.Semaphore

	mutex     sync.Mutex
	usedBytes int64
}

func newRestorationLimiter(budgetBytes int64) *restorationLimiter {
	return &restorationLimiter{limitBytes: budgetBytes / restorationBudgetDivisor, scanSlots: platform.NewSemaphore(maxRestorationScanCount)}
}

func (l *restorationLimiter) reserveBytes(byteCount int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.usedBytes > 0 && l.usedBytes+byteCount > l.limitBytes {
		return status.Errorf(status.Unavailable, "the restorations of this node have reached %d bytes", l.limitBytes)
	}
	l.usedBytes += byteCount
	return nil
}

func (l *restorationLimiter) releaseBytes(byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes -= byteCount
}

// limitScans returns a copy of restorer for one batch, whose scans take one of l.scanSlots.
func (l *restorationLimiter) limitScans(restorer *recovery.Restorer) *recovery.Restorer {
	limited, hasScanned := *restorer, false
	limited.ScanRows = func(ctx context.Context, view *tombstone.View, selection recovery.BatchSelection, visit func([]record.Row) error) error {
		waitContext, cancel := context.WithTimeout(ctx, firstScanTimeout)
		defer cancel()
		if hasScanned {
			waitContext = ctx
		}
		if l.scanSlots.Acquire(waitContext) != nil {
			return status.Errorf(status.Unavailable, "this node is scanning for its limit of %d batches", maxRestorationScanCount)
		}
		defer l.scanSlots.Release()
		hasScanned = true
		return restorer.ScanRows(ctx, view, selection, visit)
	}
	return &limited
}

// measureRestoration returns the bytes that the restoration of forwarded needs beyond memory.
func measureRestoration(memory *reservation, forwarded *protocol.AppendRequest, bodyBytes int) (int, error) {
	if forwarded.Body != nil || forwarded.Gzip == nil {
		return parseExpansionFactor * (bodyBytes + forwarded.ScopeCopyBytes), nil
	}
	// Only the leader has counted its rows.
	buffer := &bodyBuffer{memory: memory}
	defer buffer.release()
	if err := buffer.resize(bodyBytes); err != nil {
		return 0, err
	}
	body, err := inflate.AppendPlainGzip(buffer.getBytes(), forwarded.Gzip)
	scopeCopyBytes, recordCount := otlp.MeasureScopeCopies(forwarded.Signal, body), otlp.CountRecords(forwarded.Signal, body)
	return parseExpansionFactor*(bodyBytes+scopeCopyBytes) + record.RowBytes*recordCount, err
}

// restoreBatch stores the records of forwarded that a recovery has given up. first is its replayed answer.
// If that needs a scan, it finishes permit first, so that the wait holds back no new batch.
func (s *Service) restoreBatch(ctx context.Context, memory *reservation, permit *admissionPermit, forwarded *protocol.AppendRequest, first *protocol.AppendResponse, bodyBytes int) error {
	var reservedBytes int64
	defer func() { s.restorations.releaseBytes(reservedBytes) }()
	err := s.restorations.limitScans(s.config.Restorer).RestoreBatch(ctx, forwarded, first, func() error {
		addedBytes, err := measureRestoration(memory, forwarded, bodyBytes)
		if err != nil {
			return err
		}
		totalBytes := memory.neededBytes + int64(addedBytes)
		if err := s.restorations.reserveBytes(totalBytes); err != nil {
			return err
		}
		reservedBytes = totalBytes
		s.admission.finish(permit, bodyBytes, false)
		return memory.grow(addedBytes)
	})
	if err != nil {
		return status.Errorf(status.Unavailable, "a recovery may have given up records of this batch, and they cannot be restored yet: %v", err)
	}
	return nil
}
