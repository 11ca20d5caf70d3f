package execute

import (
	"context"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

const (
	// scanBudgetBytes bounds the partial results of the scans of a node, and
	// responseBudgetBytes the responses that it merges, encodes and sends.
	scanBudgetBytes     = 48 << 20
	responseBudgetBytes = 64 << 20
	// unchargedBytes of each request are outside the budget, so lookups pass an overload.
	unchargedBytes = 256 << 10
	// lookupReserveBytes extends each budget for the larger lookups.
	lookupReserveBytes = 24 << 20
	// maxHeadroomBytes is the part of the budget that a large unsent page leaves to other requests.
	maxHeadroomBytes = responseBudgetBytes / 4
	// maxWorkerGroupBytes is the size at which a worker moves its groups into the result of its scan.
	maxWorkerGroupBytes = 2 << 20

	// entryOverheadBytes is the memory of a row besides its content.
	entryOverheadBytes = 128
	// responseExpansionFactor covers the decoded and the JSON form of a result.
	responseExpansionFactor = 5
)

var errMemoryExhausted = status.Errorf(status.Unavailable, "the node is overloaded: its running queries have used up their memory")

// memoryBudget bounds the results that requests hold. Nothing waits for it. One
// request at a time may exceed it, within MaxResultBytes and MaxGroupCount, so
// the largest valid query succeeds on a quiet node and one makes progress in a flood.
type memoryBudget struct {
	mutex sync.Mutex
	// availableBytes is negative while lookups use their reserve.
	availableBytes int
	// exceededBy is the reservation that may exceed the budget, or nil.
	exceededBy *reservation
	// unsent holds the reservations that last until a response is sent, oldest first.
	unsent []*reservation
	// resetIfSlow is the argument of Engine.SetResponseReset, or nil.
	resetIfSlow func(context.Context) bool
}

// SetResponseReset may be called before the first query. resetIfSlow ends the response to the
// request with a context if its client is slow, and reports whether it did. It must not block.
func (e *Engine) SetResponseReset(resetIfSlow func(context.Context) bool) {
	e.memory.resetIfSlow = resetIfSlow
}

// reclaimLocked resets slow responses, newest first, until byteCount bytes are available for requester, and
// reports whether they are. It spares the oldest that leave maxHeadroomBytes, so slow clients make progress.
func (b *memoryBudget) reclaimLocked(requester *reservation, byteCount int) bool {
	if b.resetIfSlow == nil {
		return false
	}
	unsentBytes := 0
	for _, r := range b.unsent {
		unsentBytes += r.chargedBytes
	}
	for _, r := range slices.Backward(b.unsent) {
		if byteCount <= b.availableBytes || unsentBytes <= responseBudgetBytes-maxHeadroomBytes {
			break
		}
		if unsentBytes -= r.chargedBytes; r.chargedBytes > 0 && r.done != requester.done && b.resetIfSlow(r.owner) {
			r.returnChargeLocked()
		}
	}
	return byteCount <= b.availableBytes
}

// reservation is the share of one request. It is safe for concurrent use.
type reservation struct {
	budget *memoryBudget
	// done, if not nil, identifies the context of the request. The reservations of
	// a request with several queries may exceed the budget together.
	done     <-chan struct{}
	isLookup bool
	// The fields below are guarded by budget.mutex. owner is the context of the request while r is in budget.unsent.
	owner                   context.Context
	usedBytes, chargedBytes int
	isReleased              bool
}

// add records that the request holds byteCount more bytes, which may be negative.
// The charge does not shrink with them.
func (r *reservation) add(byteCount int) error {
	if r == nil || byteCount == 0 {
		return nil
	}
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.usedBytes += byteCount
	switch charge := r.usedBytes - unchargedBytes - r.chargedBytes; {
	case byteCount < 0 || charge <= 0 || b.exceededBy == r || r.isReleased:
	case charge <= b.availableBytes || r.isLookup && charge <= b.availableBytes+lookupReserveBytes:
		b.availableBytes, r.chargedBytes = b.availableBytes-charge, r.chargedBytes+charge
	case b.exceededBy == nil || b.exceededBy.hasEnded():
		// The excess is bounded by itself, so the budget is left to the other requests.
		b.exceededBy, b.availableBytes, r.chargedBytes = r, b.availableBytes+r.chargedBytes, 0
	case r.done != nil && r.done == b.exceededBy.done:
	case b.reclaimLocked(r, charge):
		b.availableBytes, r.chargedBytes = b.availableBytes-charge, r.chargedBytes+charge
	default:
		return errMemoryExhausted
	}
	return nil
}

// hasEnded reports whether the context of r has ended. The release follows on another goroutine.
func (r *reservation) hasEnded() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

type memoryOwnerKey struct{}

// WithMemoryOwner returns a context under which large results count against the memory budget until
// ctx ends, whichever timeouts derive from it. Without an owner, a result may count only during its call.
func WithMemoryOwner(ctx context.Context) context.Context {
	return context.WithValue(ctx, memoryOwnerKey{}, ctx)
}

func getMemoryOwner(ctx context.Context) context.Context {
	if owner, isSet := ctx.Value(memoryOwnerKey{}).(context.Context); isSet {
		return owner
	}
	return ctx
}

// resetUsage records that the request has dropped all but keptBytes.
func (r *reservation) resetUsage(keptBytes int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.usedBytes = keptBytes
}

// shrinkCharge subtracts droppedBytes from the usage of r, and returns any charge above that usage to the budget.
func (r *reservation) shrinkCharge(droppedBytes int) {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	r.usedBytes -= droppedBytes
	charge := min(r.chargedBytes, max(0, r.usedBytes-unchargedBytes))
	b.availableBytes, r.chargedBytes = b.availableBytes+r.chargedBytes-charge, charge
}

func (r *reservation) release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.returnChargeLocked(); r.owner != nil {
		b.unsent, r.owner = slices.DeleteFunc(b.unsent, func(other *reservation) bool { return other == r }), nil
	}
}

// markUnsent records that r lasts until the response to the request with the context owner is sent.
func (r *reservation) markUnsent(owner context.Context) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.owner, r.budget.unsent = owner, append(r.budget.unsent, r)
}

func (r *reservation) returnChargeLocked() {
	b := r.budget
	b.availableBytes, r.chargedBytes, r.isReleased = b.availableBytes+r.chargedBytes, 0, true
	if b.exceededBy == r {
		b.exceededBy = nil
	}
}

// releaseAfter releases r when ctx ends, or at once if it never does. The context
// of an HTTP request ends after its answer is written.
func (r *reservation) releaseAfter(ctx context.Context) {
	r.budget.mutex.Lock()
	isCharged := r.chargedBytes > 0 || r.budget.exceededBy == r
	r.budget.mutex.Unlock()
	if isCharged && ctx.Done() != nil {
		r.markUnsent(ctx)
		context.AfterFunc(ctx, r.release)
	} else {
		r.release()
	}
}

// chargeExpansion charges the decoded and the JSON form of result.
func (r *reservation) chargeExpansion(result *partialResult) error {
	return r.add(computeExpansionBytes(result.measure() - result.groups.StatisticsBytes))
}

func computeExpansionBytes(resultBytes int) int {
	return (responseExpansionFactor - 1) * max(0, resultBytes-unchargedBytes)
}

// chargeRowByRow is chargeExpansion for a response that is encoded one row at a time. A slow client keeps
// it for minutes, so r keeps only the charge of the response, and stays within the budget only if that leaves
// headroom for other requests. It releases the right to exceed the budget if that leaves maxHeadroomBytes.
func (r *reservation) chargeRowByRow(result *partialResult) error {
	largestBytes := 0
	for _, entry := range result.top.entries {
		largestBytes = max(largestBytes, measureRow(entry.row))
	}
	// The sum is at most the charge of chargeExpansion, so a small response needs little headroom.
	expansionBytes := computeExpansionBytes(largestBytes)
	headroomBytes := min(maxHeadroomBytes, computeExpansionBytes(result.measure())-expansionBytes)
	r.shrinkCharge(0)
	if err := r.add(expansionBytes + headroomBytes); err != nil {
		return err
	}
	r.shrinkCharge(headroomBytes)
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if charge := max(0, r.usedBytes-unchargedBytes); b.exceededBy == r && charge <= b.availableBytes-maxHeadroomBytes {
		b.exceededBy, b.availableBytes, r.chargedBytes = nil, b.availableBytes-charge, charge
	}
	return nil
}

// ResponseMemory is the share that a response has of the memory budget of an Engine,
// for what the charge of its queries does not cover. It is safe for concurrent use.
type ResponseMemory struct{ reservation reservation }

// NewResponseMemory returns the share of the request whose queries take ctx. The caller releases it.
func (e *Engine) NewResponseMemory(ctx context.Context) *ResponseMemory {
	memory := &ResponseMemory{reservation{budget: &e.memory, done: getMemoryOwner(ctx).Done()}}
	memory.reservation.markUnsent(ctx)
	return memory
}

// Charge precedes an allocation of byteCount bytes. It returns status.Unavailable if the node
// has no memory for it. One request at a time always succeeds, so the caller bounds its sum.
func (m *ResponseMemory) Charge(byteCount int) error { return m.reservation.add(byteCount) }

// ChargeJSON charges what escapes can add to the JSON of rows, beyond the charge of the query that
// has returned them. It returns a capacity for that JSON, so that no growing buffer copies it.
func (m *ResponseMemory) ChargeJSON(rows []record.Row) (capacity int, _ error) {
	capacity, excessBytes := otlp.EstimateJSONBytes(rows)
	return capacity, m.Charge(excessBytes)
}

// Release returns every charge.
func (m *ResponseMemory) Release() { m.reservation.release() }

// measure approximates the memory of r, in bytes.
func (r *partialResult) measure() int {
	return r.groups.Measure() + r.top.sizeBytes + entryOverheadBytes*len(r.top.entries)
}

// chargeResultLocked makes the reservation of s follow the size of its result. The caller holds s.mutex.
func (s *scan) chargeResultLocked() error {
	previousBytes := s.resultBytes
	s.resultBytes = s.result.measure()
	return s.memory.add(s.resultBytes - previousBytes)
}

// chargeGroups runs addRows, which adds to the groups of one worker, and charges their growth.
func (s *scan) chargeGroups(groups *expression.GroupCounts, addRows func() error) error {
	previousBytes := groups.Measure()
	if err := addRows(); err != nil {
		return err
	}
	return s.memory.add(groups.Measure() - previousBytes)
}

// collectGroups is chargeGroups, and then moves groups into the result if they are large.
func (s *scan) collectGroups(groups *expression.GroupCounts, addRows func() error) error {
	if err := s.chargeGroups(groups, addRows); err != nil || groups.Measure() < maxWorkerGroupBytes {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeGroupsLocked(groups)
}

// takeGroupsLocked moves groups into the result. The caller holds s.mutex.
func (s *scan) takeGroupsLocked(groups *expression.GroupCounts) error {
	_ = s.memory.add(-groups.Measure()) // The error for any excess comes from chargeResultLocked.
	err := s.result.groups.Merge(groups)
	if *groups = (expression.GroupCounts{}); err != nil {
		return err
	}
	return s.chargeResultLocked()
}
