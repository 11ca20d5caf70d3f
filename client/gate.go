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
type gate struct {
	mutex sync.Mutex
	// limit is 0 while the gate is open.
	limit, holderCount int
	waiters            []chan struct{}
}

// gateTicket is the passage of one batch through a gate, which may be nil.
type gateTicket struct {
	gate     *gate
	isHolder bool
}

// wait returns when the batch may make an attempt.
func (t *gateTicket) wait(ctx context.Context) error {
	g := t.gate
	if g == nil {
		return nil
	}
	g.mutex.Lock()
	if g.limit == 0 || (t.isHolder && g.holderCount <= g.limit) {
		g.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	g.waiters = append(g.waiters, granted)
	t.releaseLocked()
	g.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if index := slices.Index(g.waiters, granted); index >= 0 {
		g.waiters = slices.Delete(g.waiters, index, index+1)
		return ctx.Err()
	}
	t.isHolder = true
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

// releaseLocked frees the slot, if the batch has one, and grants the free slots in order.
func (t *gateTicket) releaseLocked() {
	g := t.gate
	if t.isHolder {
		t.isHolder = false
		g.holderCount--
	}
	for len(g.waiters) > 0 && g.holderCount < g.limit {
		close(g.waiters[0])
		g.waiters = g.waiters[1:]
		g.holderCount++
	}
}
