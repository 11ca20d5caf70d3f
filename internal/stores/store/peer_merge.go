package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
)

// MergePeer is another replica of the partition that merges in place of this one.
// Copying its result costs a quarter of a merge. Nothing depends on it: after any
// error or Config.PeerMergeTimeout, the store merges its own segments.
type MergePeer interface {
	// WaitForMerge calls Store.WaitForMerge on the peer.
	WaitForMerge(ctx context.Context, first Range, through logpos.Offset) (Range, error)
	// Open returns the stream of Store.Send on the peer. The end of ctx fails its reads.
	Open(ctx context.Context, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error)
}

var errNotAligned = errors.New("the merged segment of the peer does not match whole segments of this replica")

// WaitForMerge waits until one segment holds first and later offsets, and returns
// the offsets of that segment. The error is status.OutOfRange if the store has
// reached through and plans no merge of first.
func (s *Store) WaitForMerge(ctx context.Context, first Range, through logpos.Offset) (merged Range, err error) {
	waitErr := s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if index := s.findEntryLocked(first.Through); index < len(s.entries) && s.entries[index].offsets.After <= first.After {
			merged = s.entries[index].offsets
			return true
		}
		// The caller may have become idle a little earlier than this store.
		isIdle := s.through == through || time.Since(s.lastAppendTime) >= s.manager.config.IdleMergeDelay/2
		if s.through >= through && !s.compactor.isMergePlannedLocked(first, isIdle) {
			err = status.Errorf(status.OutOfRange, "no merge of offsets (%d, %d] is pending", first.After, through)
		}
		return err != nil
	})
	return merged, errors.Join(err, waitErr)
}

func (c *compactor) isMergePlannedLocked(offsets Range, isIdle bool) (isPlanned bool) {
	c.newMergePolicyLocked(isIdle).forEachMerge(c.store.entries, func(inputs []*entry) bool {
		isPlanned = getOffsets(inputs).Overlaps(offsets)
		return !isPlanned
	})
	return isPlanned
}

// mergeOnPeer replaces inputs, or a longer or shorter run with the same start, with
// the merged segment of a peer, if it is the peer's turn. Otherwise it returns the
// offsets of the peer's segment, if any: a merge that ends where that one does
// gives both replicas the same inputs for their next merge.
func (c *compactor) mergeOnPeer(ctx context.Context, inputs []*entry) (isReplaced bool, merged Range) {
	if c.store.options.ChooseMergePeer == nil {
		return false, Range{}
	}
	offsets := getOffsets(inputs)
	peer := c.store.options.ChooseMergePeer(offsets)
	if peer == nil {
		return false, Range{}
	}
	waitCtx, cancel := context.WithTimeout(ctx, c.store.manager.config.PeerMergeTimeout)
	defer cancel()
	merged, err := peer.WaitForMerge(waitCtx, inputs[0].offsets, offsets.Through)
	if err == nil && (merged.After != offsets.After || c.store.options.ChooseMergePeer(merged) == nil) {
		err = errNotAligned
	}
	if err == nil {
		err = c.store.changed.WaitUntil(waitCtx, func() bool { return c.store.Status().Through >= merged.Through })
	}
	if err == nil {
		err = c.store.receiveMerge(ctx, merged, peer.Open)
	}
	if err != nil {
		c.store.manager.metrics.failedPeerMerges.Inc()
		c.store.env.Logger.Debug("merging locally instead of on the peer", "directory", c.store.directory.Path, "error", err)
		return false, merged
	}
	c.store.manager.metrics.peerMerges.Inc()
	return true, merged
}

// pinMergeInputs pins the entries that hold exactly offsets, if they are intact and at least minCount.
func (c *Chain) pinMergeInputs(offsets Range, minCount int) ([]*entry, error) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	inputs := c.entries[c.findEntryLocked(offsets.After):]
	inputs = inputs[:max(slices.IndexFunc(inputs, func(e *entry) bool { return e.offsets.Through == offsets.Through })+1, 0)]
	if len(inputs) < minCount || getOffsets(inputs) != offsets || offsets.After < c.start || slices.ContainsFunc(c.published.Corrupt, offsets.Overlaps) {
		return nil, errNotAligned
	}
	pinLocked(inputs)
	return inputs, nil
}

// receiveMerge replaces the segments in offsets with the one of a peer. Like any copy
// it must cover the minimum watermark, and holds the watermark back at the stamp that the peer has
// scrubbed it to (I7). It ends if that holds an erasure back for Config.MaxMergeDelay.
func (c *Chain) receiveMerge(ctx context.Context, offsets Range, open OpenStream) error {
	inputs, err := c.pinMergeInputs(offsets, 2)
	if err != nil {
		return err
	}
	defer c.set.unpin(inputs)
	transferCtx, cancel := context.WithTimeout(ctx, c.set.manager.config.PeerMergeTimeout)
	defer cancel()
	d, err := c.set.pending.fetchFile(transferCtx, offsets, open, cancel, expectOffsets(offsets))
	if err != nil {
		return err
	}
	defer c.set.pending.finishFile(d)
	if checkRowCounts(d, inputs) != nil {
		// The peer may have applied erasures that the inputs still wait for.
		c.set.mutex.Lock()
		stamp := d.stamp
		c.set.mutex.Unlock()
		view, err := c.set.waitForStamp(transferCtx, stamp)
		if err == nil {
			err = c.set.scrubber.sweep(ctx, inputs, view, &c.set.removals)
		}
		if err := errors.Join(err, checkRowCounts(d, inputs)); err != nil {
			return err
		}
	}
	return c.commitFiles(ctx, []*pendingFile{d}, func() bool { return areLiveLocked(inputs) })
}

// checkRowCounts fails if d has fewer rows of a signal than inputs.
func checkRowCounts(d *pendingFile, inputs []*entry) error {
	for index, summary := range d.file.Header().Signals {
		var expected uint64
		for _, e := range inputs {
			expected += e.file.Header().Signals[index].RowCount
		}
		if summary.RowCount < expected {
			return fmt.Errorf("the merged segment of the peer has %d rows of signal %d, expected at least %d", summary.RowCount, index+1, expected)
		}
	}
	return nil
}
