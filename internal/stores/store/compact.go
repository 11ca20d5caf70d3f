package store

import (
	"context"
	"errors"
	"slices"
	"time"
)

// compactor merges the segments of a Store, or copies the result of the merge of a MergePeer.
type compactor struct {
	store *Store
	// slowMergeRowCount is the size of the last merge that was abandoned, at slowMergeTime. Set.mutex guards both.
	slowMergeRowCount int64
	slowMergeTime     time.Time
}

// chooseInputsLocked returns the segments to merge, or else the time until the policy changes.
func (c *compactor) chooseInputsLocked() (inputs []*entry, delay time.Duration) {
	delay = c.store.manager.config.IdleMergeDelay - time.Since(c.store.lastAppendTime)
	policy := c.newMergePolicyLocked(delay <= 0)
	policy.forEachMerge(c.store.entries, func(group []*entry) bool {
		inputs = group
		return false
	})
	if delay <= 0 {
		if delay = slowMergeBackoff - time.Since(c.slowMergeTime); time.Since(c.slowMergeTime) >= slowMergeBackoff {
			delay = never
		}
	}
	return inputs, delay
}

// runCompaction runs one merge.
func (c *compactor) runCompaction(ctx context.Context) (time.Duration, error) {
	c.store.mutex.Lock()
	inputs, delay := c.chooseInputsLocked()
	var inputBytes int64
	for _, e := range inputs {
		inputBytes += e.sizeBytes
	}
	c.store.mutex.Unlock()
	if len(inputs) == 0 {
		return delay, nil
	}
	manager := c.store.manager
	mergingBytes := manager.mergingBytes.Add(inputBytes)
	defer manager.mergingBytes.Add(-inputBytes)
	if manager.config.CanRewrite != nil && !manager.config.CanRewrite(mergingBytes) || manager.linkBacklog.CheckSpace() != nil {
		return retryDelay, nil
	}
	// Erasures can wait for the backfill of the inputs, so it must not wait for their merge.
	stamp, _ := c.store.getEntryState(inputs[0])
	ctx, stop := c.store.withRules(ctx, stamp.Rules)
	defer stop()
	isReplaced, peerSegment := c.mergeOnPeer(ctx, inputs)
	if isReplaced || c.store.manager.mergeSlots.Acquire(ctx, 1) != nil {
		return 0, nil
	}
	defer c.store.manager.mergeSlots.Release(1)
	c.store.update(func() {
		inputs, _ = c.chooseInputsLocked()
		if last := slices.IndexFunc(inputs, func(e *entry) bool { return e.offsets.Through == peerSegment.Through }); last > 0 {
			inputs = inputs[:last+1]
		}
		if pinLocked(inputs); len(inputs) > 0 {
			c.store.mergingOffsets = getOffsets(inputs)
		}
	})
	if len(inputs) == 0 {
		return 0, nil
	}
	defer c.store.unpin(inputs)
	defer c.store.update(func() { c.store.mergingOffsets = Range{} })
	switch err := c.store.merge(ctx, inputs); {
	case errors.Is(err, ErrMergeTooSlow):
		var rowCount int64
		for _, e := range inputs {
			rowCount += e.file.Header().RowCount()
		}
		c.store.update(func() { c.slowMergeRowCount, c.slowMergeTime = rowCount, time.Now() })
	case ctx.Err() == nil:
		return 0, c.store.ignoreLostInput(inputs, err)
	}
	return 0, nil
}
