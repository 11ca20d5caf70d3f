package client

import (
	"context"
	"slices"
	"sync"
)

// minGateLimit lets one batch pass another whose attempt waits for a paused node.
const minGateLimit = 2

// gate is the congestion control of a Sender for one partition. Without it, every
// batch in flight ends up retrying at the slowest partition and keeps it overloaded.
//
// A gate is open until an attempt fails. Then only limit batches may make attempts,
// and they keep their slots while they back off. Each success raises the limit by
// one and each failure halves it. The gate opens again when no batch waits.
//
// A failure can concern one batch only, which must not block the others. So a batch
// passes its slot on after its backoff, and while only batches that have failed
// hold slots, one other batch at a time makes its first attempt without a slot.
type gate struct {
	mutex sync.Mutex
	// limit is 0 while the gate is open.
	limit, holderCount int
	// firstAttemptCount is the number of tickets with isFirstAttempt.
	firstAttemptCount int
	waiters           []*gateTicket
}

// gateTicket is the passage of one batch through a gate, which may be nil.
type gateTicket struct {
	gate                *gate
	isHolder, hasResult bool
	// isFirstAttempt is set from the grant of a first attempt until its result.
	isFirstAttempt bool
	granted        chan struct{}
}

// wait returns when the batch may make an attempt.
func (t *gateTicket) wait(ctx context.Context) error {
	g := t.gate
	if g == nil {
		return nil
	}
	g.mutex.Lock()
	if g.limit == 0 {
		g.mutex.Unlock()
		return nil
	}
	t.granted = make(chan struct{})
	g.waiters = append(g.waiters, t)
	t.releaseLocked()
	g.mutex.Unlock()
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := slices.Index(g.waiters, t); index >= 0 {
		g.waiters = slices.Delete(g.waiters, index, index+1)
		return ctx.Err()
	}
	return nil
}

// reportResult adjusts the limit after an attempt that ended with err.
func (t *gateTicket) reportResult(err error) {
	g := t.gate
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case err != nil && IsTransient(err) && (t.isHolder || g.limit == 0):
		g.limit = max(g.limit/2, minGateLimit)
	case err == nil && g.limit > 0:
		g.limit++
	}
	t.hasResult = true
	t.endFirstAttemptLocked()
	g.grantLocked()
}

// release ends the passage.
func (t *gateTicket) release() {
	g := t.gate
	if g == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	t.releaseLocked()
	if g.holderCount == 0 {
		g.limit = 0
	}
}

func (t *gateTicket) endFirstAttemptLocked() {
	if t.isFirstAttempt {
		t.isFirstAttempt = false
		t.gate.firstAttemptCount--
	}
}

// releaseLocked frees the slot, if the batch has one.
func (t *gateTicket) releaseLocked() {
	if t.isHolder {
		t.isHolder = false
		t.gate.holderCount--
	}
	t.endFirstAttemptLocked()
	t.gate.grantLocked()
}

// grantLocked grants the free slots in order, and then a first attempt if none is in progress.
func (g *gate) grantLocked() {
	for len(g.waiters) > 0 && g.holderCount < g.limit {
		g.waiters[0].isHolder = true
		g.holderCount++
		g.wakeLocked(0)
	}
	if g.firstAttemptCount == 0 {
		if index := slices.IndexFunc(g.waiters, func(waiter *gateTicket) bool { return !waiter.hasResult }); index >= 0 {
			g.wakeLocked(index)
		}
	}
}

func (g *gate) wakeLocked(index int) {
	waiter := g.waiters[index]
	if waiter.isFirstAttempt = !waiter.hasResult; waiter.isFirstAttempt {
		g.firstAttemptCount++
	}
	g.waiters = slices.Delete(g.waiters, index, index+1)
	close(waiter.granted)
}
