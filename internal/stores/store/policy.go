package store

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

const (
	// maxMergeInputCount bounds the pages that one merge holds in memory.
	maxMergeInputCount = 160
	// minIdleMergeCount is the fewest segments that an idle store merges.
	minIdleMergeCount = 4
	// A store that defers merges starts them only while it has deferredFanInFactor times Config.FanIn segments. All
	// three log replicas would merge the same rows, with CPU time that ingest needs.
	deferredFanInFactor = 8
	// A round decodes a whole segment for any part of it. The limits of those merges are therefore divided
	// by deferredSizeDivisor, until the chain is longChainFactor times as long as at their start.
	deferredSizeDivisor = 8
	longChainFactor     = 4
	// segmentWeight is added to the row count in comparing sizes, so that empty
	// segments have one.
	segmentWeight = 1000
	// After a merge is abandoned, merges are smaller for slowMergeBackoff, but their
	// limit is at least minMergeRowLimit rows.
	slowMergeBackoff = 5 * time.Minute
	minMergeRowLimit = 1 << 16
)

// mergePolicy chooses adjacent segments to merge. A run is a maximal sequence of
// small segments with the same arrival window. A merge waits for the backfill of its inputs.
type mergePolicy struct {
	fanIn                 int
	maxRowCount, maxBytes int64
	maxMemoryBytes        int64
	window                time.Duration
	windowShift           int64
	start                 logpos.Offset
	rules                 logpos.Sequence
	seed                  uint64
	isIdle                bool
	// minSegmentCount is the length below which a chain is not merged.
	minSegmentCount int
}

// getMergeRowLimitLocked returns Config.MaxSegmentRowCount, or half the size of a
// merge that was too slow recently.
func (c *compactor) getMergeRowLimitLocked() int64 {
	limit := c.store.manager.config.MaxSegmentRowCount
	if time.Since(c.slowMergeTime) < slowMergeBackoff {
		limit = min(limit, max(c.slowMergeRowCount/2, minMergeRowLimit))
	}
	return limit
}

func (c *compactor) newMergePolicyLocked(isIdle bool) *mergePolicy {
	config := &c.store.manager.config
	window := config.MergeWindow
	if c.store.options.Retention.Get() > 0 {
		window = max(min(window, c.store.options.Retention.Get()/10), 1)
	}
	minSegmentCount := 0
	if c.store.options.DefersMerges {
		minSegmentCount = deferredFanInFactor * config.FanIn
	}
	policy := &mergePolicy{
		seed:            c.store.options.MergeSeed,
		minSegmentCount: minSegmentCount,
		maxMemoryBytes:  config.MaxMergeMemoryBytes,
		fanIn:           config.FanIn, maxRowCount: c.getMergeRowLimitLocked(), maxBytes: config.MaxSegmentBytes, window: window,
		start: c.store.start, rules: c.store.manager.tombstones.View().Stamp().Rules, isIdle: isIdle && !c.store.options.DefersMerges,
	}
	if len(c.store.entries) < longChainFactor*minSegmentCount {
		policy.maxRowCount = min(policy.maxRowCount, config.MaxSegmentRowCount/deferredSizeDivisor)
		policy.maxBytes /= deferredSizeDivisor
	}
	if policy.seed != 0 {
		policy.windowShift = int64(xxh3.HashSeed(nil, policy.seed) % uint64(window))
	}
	return policy
}

// scaleLimits returns p with the limits of a merge that starts at first: from three
// to five quarters of the configured ones.
func (p *mergePolicy) scaleLimits(first *entry) mergePolicy {
	scaled := *p
	if p.seed != 0 {
		var offset [8]byte
		binary.LittleEndian.PutUint64(offset[:], uint64(first.offsets.After))
		factor := 0.75 + float64(xxh3.HashSeed(offset[:], p.seed)>>32)/(1<<33)
		scaled.fanIn = max(int(factor*float64(p.fanIn)), 2)
		scaled.maxRowCount, scaled.maxBytes = int64(factor*float64(p.maxRowCount)), int64(factor*float64(p.maxBytes))
	}
	return scaled
}

func (p *mergePolicy) isMergeable(e *entry) bool {
	if e.isCorrupt || e.offsets.After < p.start || e.isFiltered() {
		return false
	}
	header := e.file.Header()
	return header.RowCount() <= p.maxRowCount/4 && header.SizeBytes <= p.maxBytes/4 && build.EstimateMergeBytes(header) <= p.maxMemoryBytes/4
}

func (p *mergePolicy) getWindow(e *entry) int64 {
	return (e.file.Header().Arrival + p.windowShift) / int64(p.window)
}

// forEachMerge visits disjoint groups of chain to merge, oldest first, until visit
// returns false.
func (p *mergePolicy) forEachMerge(chain []*entry, visit func(inputs []*entry) bool) {
	if len(chain) < p.minSegmentCount {
		return
	}
	for len(chain) > 0 {
		count := 1
		if p.isMergeable(chain[0]) {
			for count < len(chain) && p.isMergeable(chain[count]) && chain[count].offsets.After == chain[count-1].offsets.Through &&
				p.getWindow(chain[count]) == p.getWindow(chain[0]) && !chain[count].isMergeBoundary {
				count++
			}
		}
		run := chain[:count]
		chain = chain[count:]
		for len(run) > 1 {
			first, end := p.chooseInputs(run, len(chain) > 0)
			if end-first < 2 {
				break
			}
			if !slices.ContainsFunc(run[first:end], func(e *entry) bool { return e.stamp.Rules != p.rules }) && !visit(run[first:end]) {
				return
			}
			run = run[end:]
		}
	}
}

// countFitting returns the length of the longest prefix of run that fits one merge.
func (p *mergePolicy) countFitting(run []*entry) int {
	var rowCount, sizeBytes, memoryBytes int64
	for count, e := range run {
		header := e.file.Header()
		rowCount, sizeBytes, memoryBytes = rowCount+header.RowCount(), sizeBytes+header.SizeBytes, memoryBytes+build.EstimateMergeBytes(header)
		if count == min(4*p.fanIn, maxMergeInputCount) || rowCount > p.maxRowCount || sizeBytes > p.maxBytes || memoryBytes > p.maxMemoryBytes {
			return count
		}
	}
	return len(run)
}

// chooseInputs returns the index range of the first merge in run, or an empty one.
// A closed run gets no further segment.
func (p *mergePolicy) chooseInputs(run []*entry, isClosed bool) (first, end int) {
	// A group is adjacent segments of one level, with any of a lower level between them.
	for first = 0; first < len(run); first = end {
		level, levelCount := run[first].file.Header().Level, 0
		for index := first; index < len(run) && run[index].file.Header().Level <= level; index++ {
			if run[index].file.Header().Level == level {
				levelCount, end = levelCount+1, index+1
			}
		}
		limits := p.scaleLimits(run[first])
		if fitting := limits.countFitting(run[first:end]); levelCount >= limits.fanIn || fitting < end-first {
			return first, first + fitting
		}
	}
	if isClosed {
		return 0, p.countFitting(run)
	}
	if !p.isIdle {
		return 0, 0
	}
	// The longest suffix in which no segment is over half of the total. Each merge
	// of a row then doubles its segment, so at a low rate it is rewritten O(log n) times.
	first = len(run)
	var total, largest int64
	for index := len(run) - 1; index >= 0; index-- {
		weight := run[index].file.Header().RowCount() + segmentWeight
		total, largest = total+weight, max(largest, weight)
		if len(run)-index >= minIdleMergeCount && 2*largest <= total {
			first = index
		}
	}
	return first, first + p.countFitting(run[first:])
}

func (c *compactor) sumMergeInputsLocked() int64 {
	policy := c.newMergePolicyLocked(true)
	var sizeBytes int64
	policy.forEachMerge(c.store.entries, func(inputs []*entry) bool {
		for _, e := range inputs {
			sizeBytes += e.file.Header().SizeBytes
		}
		return true
	})
	return sizeBytes
}
