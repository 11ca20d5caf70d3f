package platform

import "context"

// Semaphore admits a fixed number of holders, in order of arrival. Use one of
// capacity 1 instead of a sync.Mutex whose holder waits for the disk or the
// network: the clock of testing/synctest stops while a goroutine waits for a mutex.
type Semaphore struct{ slots chan struct{} }

// NewSemaphore returns a Semaphore that admits capacity holders.
func NewSemaphore(capacity int) Semaphore { return Semaphore{make(chan struct{}, capacity)} }

// Acquire waits for a slot. It returns the error of ctx if ctx ends first.
func (s Semaphore) Acquire(ctx context.Context) error {
	select {
	case s.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TryAcquire takes a slot if one is free, and reports whether it did.
func (s Semaphore) TryAcquire() bool {
	select {
	case s.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

// AcquireUninterruptibly waits for a slot without a timeout.
func (s Semaphore) AcquireUninterruptibly() { s.slots <- struct{}{} }

// Release frees a slot that the caller has acquired.
func (s Semaphore) Release() { <-s.slots }
