package client

import (
	"sync/atomic"
	"time"
)

// maxTimePerByte is the time of a byte at the lowest upload rate that a node accepts, 1 KiB/s.
const maxTimePerByte = time.Second / (1 << 10)

// attemptTimeout adds time for the size of a batch to base, but only while attempts are slow:
// on a fast link, a node that does not answer is left after base.
type attemptTimeout struct {
	base        time.Duration
	timePerByte atomic.Int64
}

func (t *attemptTimeout) get(sizeBytes int) time.Duration {
	return t.base + time.Duration(t.timePerByte.Load()*int64(sizeBytes))
}

// recordAttempt follows an attempt with sizeBytes that has succeeded or timed out after duration.
func (t *attemptTimeout) recordAttempt(sizeBytes int, duration time.Duration) {
	observed := int64(min(2*duration/time.Duration(max(sizeBytes, 1)), maxTimePerByte))
	// A small batch is fast on any link, so only its time for each byte can lower the allowance.
	if isSlow := duration > t.base/2; isSlow == (observed > t.timePerByte.Load()) {
		t.timePerByte.Store(observed)
	}
}
