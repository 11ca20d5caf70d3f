package ingest

import (
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

// What a request costs besides its buffers.
const (
	// requestOverheadBytes covers goroutine stacks, connection buffers and headers.
	requestOverheadBytes = 32 << 10
	// jsonExpansionFactor covers the protobuf form of a JSON body while it grows.
	jsonExpansionFactor = 2
	// parseExpansionFactor covers the canonical copy of a protobuf body and its
	// compressed form: in the encoder, in the proposal and in Raft's clone of that.
	parseExpansionFactor = 4
)

// lowMemoryDivisor divides the budget while platform.IsMemoryLow.
const lowMemoryDivisor = 4

// budget counts the memory of the requests in flight.
type budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// reservation is the share of one request. At most three quarters of the budget
// are charged to it, so the largest valid request succeeds on a quiet node, and
// never runs beside another large one.
type reservation struct {
	budget      *budget
	neededBytes int64
}

func (r *reservation) getCharge(neededBytes int64) int64 {
	return min(neededBytes, r.budget.limitBytes/4*3)
}

// grow reserves byteCount more bytes, or fails with status.Unavailable.
func (r *reservation) grow(byteCount int) error {
	charge := r.getCharge(r.neededBytes+int64(byteCount)) - r.getCharge(r.neededBytes)
	for {
		usedBytes := r.budget.usedBytes.Load()
		if usedBytes+charge > r.budget.limitBytes {
			return status.Errorf(status.Unavailable, "the node is overloaded: its requests in flight have reached %d bytes", r.budget.limitBytes)
		}
		if charge > 0 && usedBytes+charge > r.budget.limitBytes/lowMemoryDivisor && platform.IsMemoryLow() {
			return status.Errorf(status.Unavailable, "the node is overloaded: its heap is near its memory limit")
		}
		if r.budget.usedBytes.CompareAndSwap(usedBytes, usedBytes+charge) {
			r.neededBytes += int64(byteCount)
			return nil
		}
	}
}

func (r *reservation) shrink(byteCount int) {
	r.budget.usedBytes.Add(r.getCharge(r.neededBytes-int64(byteCount)) - r.getCharge(r.neededBytes))
	r.neededBytes -= int64(byteCount)
}

func (r *reservation) shrinkTo(neededBytes int64) { r.shrink(int(r.neededBytes - neededBytes)) }

func (r *reservation) release() { r.shrinkTo(0) }
