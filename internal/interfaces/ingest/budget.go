package ingest

import (
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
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

func (r *reservation) release() { r.shrink(int(r.neededBytes)) }

// countRecords counts the records of a protobuf request without reading them,
// up to the first malformed field.
func countRecords(signal record.Signal, body []byte) int {
	const resourceField, scopeField, retiredScopeField, recordField = 1, 2, 1000, 2
	recordCount := 0
	for resource := range wire.Fields(body) {
		if resource.Tag != wire.MakeTag(resourceField, wire.Bytes) {
			continue
		}
		for scope := range wire.Fields(resource.Payload) {
			if scope.Tag != wire.MakeTag(scopeField, wire.Bytes) && scope.Tag != wire.MakeTag(retiredScopeField, wire.Bytes) {
				continue
			}
			for item := range wire.Fields(scope.Payload) {
				switch {
				case item.Tag != wire.MakeTag(recordField, wire.Bytes):
				case signal == record.Metrics:
					recordCount += countPoints(item.Payload)
				default:
					recordCount++
				}
			}
		}
	}
	return recordCount
}

func countPoints(metric []byte) int {
	const pointField = 1
	pointCount := 0
	for data := range wire.Fields(metric) {
		if wire.FindPointMessage(int32(data.Tag.Number())) == nil {
			continue
		}
		for point := range wire.Fields(data.Payload) {
			if point.Tag == wire.MakeTag(pointField, wire.Bytes) {
				pointCount++
			}
		}
	}
	return pointCount
}
