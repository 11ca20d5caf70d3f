package links

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// scanProbeInterval is the time between two searches for derived links while those wait for the scan of the upgrade.
const scanProbeInterval = time.Second

// scanThrottle keeps the stores of the cluster from each repeating a search that fails with discovery.ErrUnresolvedTraces.
type scanThrottle struct {
	// isScanning is set from such a failure until a search succeeds.
	isScanning atomic.Bool
	slot       platform.Semaphore
}

func newScanThrottle() *scanThrottle { return &scanThrottle{slot: platform.NewSemaphore(1)} }

// waitForTurn returns at once unless t.isScanning is set, and else for one caller in each scanProbeInterval.
func (t *scanThrottle) waitForTurn(ctx context.Context) error {
	if !t.isScanning.Load() {
		return nil
	}
	if err := t.slot.Acquire(ctx); err != nil {
		return err
	}
	defer t.slot.Release()
	if !t.isScanning.Load() {
		return nil
	}
	return platform.Sleep(ctx, scanProbeInterval)
}
