package leader

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/fairshare"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// maxLargeLockWait covers the commit of the batch that holds the lock.
const maxLargeLockWait = 2 * time.Second

// takeLargeLock reports whether it has acquired lock for a batch of caller with bodyBytes. A waiting batch keeps
// its memory, so only a light caller waits, after a call of prepareWait. It then precedes the others.
func takeLargeLock(ctx context.Context, lock *fairshare.Semaphore[uint32], caller uint32, bodyBytes int, prepareWait func()) bool {
	cost := protocol.ComputeCost(bodyBytes)
	if lock.TryAcquire(caller, 1, cost) {
		return true
	}
	if !lock.IsLight(caller) {
		return false
	}
	prepareWait()
	ctx, cancel := context.WithTimeout(ctx, maxLargeLockWait)
	defer cancel()
	return lock.Acquire(ctx, caller, 1, cost) == nil
}
