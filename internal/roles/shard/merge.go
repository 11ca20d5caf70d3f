package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// maxMergeInputCount bounds the pages that one merge holds in memory. A row shard of an open
	// window is merged only when it has that many runs, so its rows are normally merged once.
	maxMergeInputCount = 160
	// linkFanIn runs of an open link shard are merged, because each round searches all of them.
	// An hour of 120 rounds then takes two levels.
	linkFanIn = 12
	// maxBlockBytes bounds the output of a merge, at four times the size that placement aims at.
	maxBlockBytes = 8 << 30
	// After a merge that was too slow, merges have half its size, but at least minSlowMergeBytes,
	// for a time that starts at minFullMergeDelay and doubles with each such merge.
	minSlowMergeBytes = 64 << 20
	minFullMergeDelay = 5 * time.Minute
	// peerMergeTimeout is how long a node waits for a merge that the first holder has planned.
	// That merge may be queued behind all others of its window.
	peerMergeTimeout = 30 * time.Minute
)

func getRounds(segments []store.SegmentInfo) store.Range {
	return store.Range{After: segments[0].Offsets.After, Through: segments[len(segments)-1].Offsets.Through}
}

func sumSizes(segments []store.SegmentInfo) (sizeBytes int64) {
	for _, member := range segments {
		sizeBytes += member.SizeBytes
	}
	return sizeBytes
}

// findFitting returns the first adjacent segments, at least two, that fit one merge of maxBytes, or nil.
func findFitting(segments []store.SegmentInfo, maxBytes int64) []store.SegmentInfo {
	maxMemoryBytes := store.GetMergeMemoryLimit()
	for ; len(segments) > 1; segments = segments[1:] {
		count := 0
		for remainingBytes, remainingMemory := maxBytes, maxMemoryBytes; count < min(len(segments), maxMergeInputCount); count++ {
			remainingBytes, remainingMemory = remainingBytes-segments[count].SizeBytes, remainingMemory-segments[count].MergeMemoryBytes
			if min(remainingBytes, remainingMemory) < 0 || count > 0 && segments[count].IsMergeBoundary {
				break
			}
		}
		if count > 1 {
			return segments[:count]
		}
	}
	return nil
}

// findFullTier is findFitting within the first fanIn adjacent segments of one level that has a result.
func findFullTier(segments []store.SegmentInfo, fanIn int, maxBytes int64) []store.SegmentInfo {
	for ; len(segments) >= fanIn; segments = segments[1:] {
		isMixed := slices.ContainsFunc(segments[:fanIn], func(member store.SegmentInfo) bool { return member.Level != segments[0].Level })
		if inputs := findFitting(segments[:fanIn], maxBytes); !isMixed && inputs != nil {
			return inputs
		}
	}
	return nil
}

// planMerge sets next to the merge that is due among the intact segments of held, if
// any, and held.pendingMergeBytes to the input of those that its window will need.
func (h *Host) planMerge(held *localShard, next *job, segments []store.SegmentInfo) {
	isLinkShard := held.id.Kind == layout.LinkShard
	if isLinkShard && next.window.HasExpiredLinks && len(segments) > 0 && (len(segments) > 1 || segments[0].Level < store.FilteredLevel) {
		next.kind, next.inputs, held.pendingMergeBytes = jobFilter, getRounds(segments), sumSizes(segments)
		return
	}
	if findFitting(segments, maxBlockBytes) != nil {
		held.pendingMergeBytes = sumSizes(segments)
	}
	chooseInputs := func(maxBytes int64) []store.SegmentInfo {
		switch {
		case next.window.IsClosed:
			return findFitting(segments, maxBytes)
		case isLinkShard:
			return findFullTier(segments, linkFanIn, maxBytes)
		}
		return findFullTier(segments, maxMergeInputCount, maxBytes)
	}
	var inputs []store.SegmentInfo
	if time.Now().Before(held.fullMergeTime) {
		inputs = chooseInputs(held.reducedMergeBytes)
	}
	if inputs == nil {
		inputs, next.earliestTime = chooseInputs(maxBlockBytes), held.fullMergeTime
	}
	if held.lastRound != next.window.Through {
		held.lastRound, held.idleTime = next.window.Through, time.Now().Add(h.config.RoundInterval+layout.IdleDelay)
	}
	if inputs == nil && h.config.RoundInterval > 0 && next.window.IsSmall() {
		inputs, next.earliestTime = findFitting(segments, maxBlockBytes), held.idleTime
	}
	if inputs == nil {
		return
	}
	next.kind, next.inputs = jobCopyMerged, getRounds(inputs)
	if holders := next.placement.Holders; held.mergesLocally || len(holders) == 0 || holders[0] == h.config.View.LocalID() {
		next.kind = jobMerge
	}
}

// copyMerged replaces local segments with one that the first holder has merged, which costs
// a quarter of a merge. Nothing depends on that node: if it fails, the next job merges locally.
func (h *Host) copyMerged(ctx context.Context, held *localShard, started job) error {
	if held.peerWaitStart.IsZero() {
		held.peerWaitStart = time.Now()
	}
	source := started.placement.Holders[0]
	other, err := h.describeCopy(ctx, source, held.id)
	if err == nil {
		local, _ := held.chain.ListSegments()
		index := slices.IndexFunc(other.Segments, func(offered store.SegmentInfo) bool { return isMergeOf(offered, local) })
		if index >= 0 {
			err = held.chain.CopyMerged(ctx, other.Segments[index].Offsets, h.newOpener(source, fetchRequest{Shard: held.id}, nil))
		} else if (other.HasPendingMerge || other.PlannedVersion < started.window.Version) && time.Since(held.peerWaitStart) < peerMergeTimeout {
			return errNotReady
		} else {
			err = fmt.Errorf("node %s has not merged the rounds (%d, %d]", source, started.inputs.After, started.inputs.Through)
		}
	}
	held.peerWaitStart, held.mergesLocally = time.Time{}, err != nil
	if err != nil {
		h.logger.Debug("merging locally instead of on the first holder", "shard", held.id, "error", err)
	}
	return nil
}

// isMergeOf reports whether offered is intact and has exactly the rounds of several local segments.
func isMergeOf(offered store.SegmentInfo, local []store.SegmentInfo) bool {
	first := slices.IndexFunc(local, func(own store.SegmentInfo) bool { return own.Offsets.After == offered.Offsets.After })
	last := slices.IndexFunc(local, func(own store.SegmentInfo) bool { return own.Offsets.Through == offered.Offsets.Through })
	return !offered.IsCorrupt && first >= 0 && last > first
}

// mergeLocally runs a jobMerge or a jobFilter.
func (h *Host) mergeLocally(ctx context.Context, held *localShard, started job) error {
	if started.kind == jobFilter {
		return held.chain.Filter(ctx, started.inputs, func(row *record.Row) bool { return link.IsRetained(row.Owners) })
	}
	segments, _ := held.chain.ListSegments()
	inputs := slices.DeleteFunc(segments, func(member store.SegmentInfo) bool { return !member.Offsets.Overlaps(started.inputs) })
	// A block is smaller than its runs, so a merge frees space.
	if h.config.IsDiskLow() && (h.config.CanRewrite == nil || !h.config.CanRewrite(sumSizes(inputs))) {
		return errDiskLow
	}
	err := held.chain.Merge(ctx, started.inputs)
	if errors.Is(err, store.ErrMergeTooSlow) {
		held.reducedMergeBytes, held.fullMergeDelay = max(sumSizes(inputs)/2, minSlowMergeBytes), max(2*held.fullMergeDelay, minFullMergeDelay)
		held.fullMergeTime = time.Now().Add(held.fullMergeDelay)
	}
	held.mergesLocally = held.mergesLocally && err != nil
	return err
}
