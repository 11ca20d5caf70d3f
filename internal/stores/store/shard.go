package store

import (
	"context"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// FilteredLevel is the SegmentInfo.Level of the output of Shard.Filter.
const FilteredLevel = 1 << 16

// Shard is a Chain whose offsets are rounds. The layout, not the directory, states its
// bounds. Above them it may have the run of one attempt, which only Send can read (I12).
type Shard struct{ *Chain }

// GetShard returns the shard with name, which is empty if the set has none. name is a
// non-empty file name without an underscore.
func (s *Set) GetShard(name string) Shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Shard{s.getChainLocked(name)}
}

// ListShardNames returns the names of all shards.
func (s *Set) ListShardNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.chains))
}

// TakeDamagedShardNames returns the shards in which a read has found a corrupt segment since the last call.
func (s *Set) TakeDamagedShardNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer clear(s.damagedNames)
	return slices.Collect(maps.Keys(s.damagedNames))
}

// SetCommitted records that the shard consists of at least rounds. Those that it lacks
// become ChainStatus.Corrupt, which is no damage if isJoining.
func (c Shard) SetCommitted(rounds Range, isJoining bool) {
	c.set.mutex.Lock()
	isKnown := c.start == rounds.After && c.through >= rounds.Through && c.isJoining == isJoining
	c.set.mutex.Unlock()
	if isKnown {
		return
	}
	c.set.update(func() {
		if c.set.chains[c.name] != c.Chain {
			return
		}
		if rounds.After < c.start || len(c.listWithAttemptLocked()) == 0 {
			c.start = rounds.After
		}
		c.through, c.isJoining = max(c.through, rounds.Through), isJoining
		// If the attempt has failed, a gap follows it, and the repair of that gap replaces it.
		if run := c.attempt; run != nil && run.offsets.Through <= c.through {
			c.attempt = nil
			c.replaceLocked(run)
		}
		c.publishLocked()
	})
}

// installLocked is replaceLocked, except that it keeps a run beyond the committed rounds as the attempt.
func (c *Chain) installLocked(entries ...*entry) {
	offsets := getOffsets(entries)
	if c.attempt != nil && (offsets.Through > c.through || offsets.Overlaps(c.attempt.offsets)) {
		c.set.retireLocked(c.attempt)
		c.attempt = nil
	}
	if offsets.Through > c.through {
		c.attempt = entries[0]
	} else {
		c.replaceLocked(entries...)
	}
}

// BuildRun is Store.Build for the run of an attempt. rounds.After must be the last committed
// round. The run replaces that of a lower attempt. The error is status.OutOfRange if the
// shard has a later committed round, or the run of this attempt or a higher one.
func (c Shard) BuildRun(ctx context.Context, builder *build.Builder, rounds Range, stamp watermark.Stamp, arrival time.Time) (SegmentInfo, error) {
	return c.addRun(ctx, rounds, func(ctx context.Context) (*pendingFile, error) {
		return c.buildPendingFile(ctx, builder, rounds, stamp, arrival, 0, build.UntilMerge, nil)
	})
}

// CopyRun is BuildRun for a run that another holder has built.
func (c Shard) CopyRun(ctx context.Context, rounds Range, open OpenStream) (SegmentInfo, error) {
	return c.addRun(ctx, rounds, func(ctx context.Context) (*pendingFile, error) {
		return c.set.pending.fetchFile(ctx, rounds, open, nil, expectOffsets(rounds))
	})
}

func (c Shard) addRun(ctx context.Context, rounds Range, write func(context.Context) (*pendingFile, error)) (run SegmentInfo, err error) {
	ctx, end, err := c.set.beginOperation(ctx)
	if err != nil {
		return run, err
	}
	defer end()
	isCurrentLocked := func() bool {
		return rounds.After == c.through && rounds.Through > c.through && (c.attempt == nil || c.attempt.offsets.Through < rounds.Through)
	}
	c.set.mutex.Lock()
	isCurrent, through := isCurrentLocked(), c.through
	c.set.mutex.Unlock()
	if !isCurrent {
		return run, status.Errorf(status.OutOfRange, "run (%d, %d] is not the newest attempt of shard %s, which is committed through round %d", rounds.After, rounds.Through, c.name, through)
	}
	d, err := write(ctx)
	if err != nil {
		return run, err
	}
	defer c.set.pending.finishFile(d)
	err = c.set.committer.publishFiles(ctx, c.Chain, []*pendingFile{d}, isCurrentLocked, func(entries ...*entry) {
		c.installLocked(entries...)
		run = entries[0].describeLocked()
	})
	return run, err
}

// FindAttempt returns the intact run of the attempt with rounds, if the shard has it.
func (c Shard) FindAttempt(rounds Range) (run SegmentInfo, isFound bool) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if c.attempt == nil || c.attempt.offsets != rounds || c.attempt.isCorrupt {
		return run, false
	}
	return c.attempt.describeLocked(), true
}

// DropAttempt removes the run of an attempt through round lastFailed, if the shard has one.
func (c Shard) DropAttempt(ctx context.Context, lastFailed uint64) error {
	return c.changeBetweenCommits(ctx, func() {
		if c.attempt != nil && c.attempt.offsets.Through <= logpos.Offset(lastFailed) {
			c.set.retireLocked(c.attempt)
			c.attempt = nil
		}
	})
}

// ForEachAttemptRow visits the rows of the run of the attempt round, unless the shard has no intact one. The memory of a row is reused.
func (c Shard) ForEachAttemptRow(round logpos.Offset, visit func(*record.Row) error) error {
	inputs := c.pinAttempt(round)
	defer c.set.unpin(inputs)
	if len(inputs) == 0 {
		return nil
	}
	if err := c.set.checkLinksApplied(inputs...); err != nil {
		return err
	}
	return c.set.checkReadError(inputs[0], inputs[0].file.ForEachRow(visit))
}

// pinAttempt returns the intact run of the attempt round, pinned, or nothing.
func (c Shard) pinAttempt(round logpos.Offset) (inputs []*entry) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if run := c.attempt; run != nil && run.offsets.Through == round && !run.isCorrupt {
		inputs = append(inputs, run)
	}
	pinLocked(inputs)
	return inputs
}

// FilterAttempt keeps only the rows that isRetained accepts in the run of the attempt
// round. The error is status.NotFound if the shard has no intact run of it.
func (c Shard) FilterAttempt(ctx context.Context, round uint64, isRetained func(*record.Row) bool) error {
	ctx, end, err := c.set.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	inputs := c.pinAttempt(logpos.Offset(round))
	defer c.set.unpin(inputs)
	if len(inputs) == 0 {
		return status.Errorf(status.NotFound, "shard %s has no intact run of round %d", c.name, round)
	}
	return c.rewriteRows(ctx, inputs, operationMerge, inputs[0].file.Header().Metadata, isRetained)
}

// Remove takes the shard out of its set. Its files count toward the watermark, and are
// scrubbed for their readers, until they are removed in the background. Later writes fail.
func (c Shard) Remove(ctx context.Context) error {
	return c.changeBetweenCommits(ctx, func() {
		if c.set.chains[c.name] != c.Chain {
			return
		}
		delete(c.set.chains, c.name)
		for _, e := range c.listWithAttemptLocked() {
			c.set.retireLocked(e)
		}
		c.entries, c.attempt, c.isJoining = nil, nil, true
		c.publishLocked()
	})
}

// changeBetweenCommits calls changeLocked while no commit is between its check and its effect.
func (c Shard) changeBetweenCommits(ctx context.Context, changeLocked func()) error {
	if err := c.set.committer.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.set.committer.lock.Release(1)
	c.set.update(changeLocked)
	return nil
}

func (c *Chain) listWithAttemptLocked() []*entry {
	if c.attempt == nil {
		return c.entries
	}
	return append(slices.Clip(c.entries), c.attempt)
}

// SegmentInfo describes one segment.
type SegmentInfo struct {
	Offsets Range `json:"offsets"`
	// Level is that of segment.Metadata.
	Level     uint32          `json:"level,omitempty"`
	SizeBytes int64           `json:"size_bytes"`
	RowCount  int64           `json:"row_count"`
	Stamp     watermark.Stamp `json:"stamp"`
	IsCorrupt bool            `json:"is_corrupt,omitempty"`
	// MergeMemoryBytes is build.EstimateMergeBytes.
	MergeMemoryBytes int64 `json:"-"`
	// IsMergeBoundary is set if the segment can only be the first input of a merge.
	IsMergeBoundary bool `json:"-"`
}

func (e *entry) describeLocked() SegmentInfo {
	info := SegmentInfo{Offsets: e.offsets, SizeBytes: e.sizeBytes, Stamp: e.stamp, IsCorrupt: e.isCorrupt, IsMergeBoundary: e.isMergeBoundary}
	if e.file != nil {
		info.Level, info.RowCount = e.file.Header().Level, e.file.Header().RowCount()
		info.MergeMemoryBytes = build.EstimateMergeBytes(e.file.Header())
	}
	return info
}

// ListSegments returns the committed segments in order, and the round of the attempt that the shard has a run of, or 0.
func (c Shard) ListSegments() (segments []SegmentInfo, attempt uint64) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	segments = make([]SegmentInfo, len(c.entries))
	for index, e := range c.entries {
		segments[index] = e.describeLocked()
	}
	if c.attempt != nil {
		attempt = uint64(c.attempt.offsets.Through)
	}
	return segments, attempt
}

// SnapshotThrough is Snapshot for the rounds through a committed one. The error is
// status.StaleLayout if that round is merged with a later one.
func (c Shard) SnapshotThrough(round uint64) (*Snapshot, error) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if err := c.checkCutLocked(round); err != nil {
		return nil, err
	}
	return c.newSnapshotLocked(logpos.Offset(round)), nil
}

func (c Shard) checkCutLocked(round uint64) error {
	if round > uint64(c.through) {
		return status.Errorf(status.Unavailable, "shard %s is committed through round %d, not %d", c.name, c.through, round)
	}
	if index := c.findEntryLocked(logpos.Offset(round)); index < len(c.entries) && c.entries[index].offsets.After < logpos.Offset(round) {
		return status.Errorf(status.StaleLayout, "shard %s has merged round %d with later ones", c.name, round)
	}
	return nil
}

// NewEmptySnapshot returns a snapshot of rounds without any row.
func (s *Set) NewEmptySnapshot(rounds Range) *Snapshot {
	return &Snapshot{chain: &Chain{set: s}, start: rounds.After, through: rounds.Through}
}

// Send writes to w the segment or the run with exactly rounds, scrubbed to at least
// minimum. The error is status.OutOfRange if the shard has no such intact one.
func (c Shard) Send(ctx context.Context, w io.Writer, rounds Range, minimum watermark.Stamp) error {
	c.set.mutex.Lock()
	matches := slices.DeleteFunc(slices.Clone(c.listWithAttemptLocked()), func(e *entry) bool { return e.offsets != rounds || e.isCorrupt })
	pinLocked(matches)
	c.set.mutex.Unlock()
	defer c.set.unpin(matches)
	if len(matches) == 0 {
		return status.Errorf(status.OutOfRange, "shard %s has no intact segment with the rounds (%d, %d]", c.name, rounds.After, rounds.Through)
	}
	return c.sendEntry(ctx, w, matches[0], rounds, minimum)
}

// CopySegments replaces whatever the shard has of some committed rounds with the adjacent
// segments of another copy that parts lists. No local segment may extend beyond them.
func (c Shard) CopySegments(ctx context.Context, parts []Range, open OpenStream) error {
	ctx, end, err := c.set.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	pendingFiles := make([]*pendingFile, len(parts))
	for index, part := range parts {
		if index > 0 && part.After != parts[index-1].Through {
			return errNotAligned
		}
		if pendingFiles[index], err = c.set.pending.fetchFile(ctx, part, open, nil, expectOffsets(part)); err != nil {
			return err
		}
		defer c.set.pending.finishFile(pendingFiles[index])
	}
	rounds := Range{After: parts[0].After, Through: parts[len(parts)-1].Through}
	return c.set.committer.publishFiles(ctx, c.Chain, pendingFiles, func() bool {
		return rounds.After >= c.start && rounds.Through <= c.through && areWithin(c.listOverlappingLocked(rounds), rounds)
	}, c.installLocked)
}

// CopyMerged replaces the intact segments with exactly rounds with the merged segment of
// another copy, unless that has fewer rows.
func (c Shard) CopyMerged(ctx context.Context, rounds Range, open OpenStream) error {
	ctx, end, err := c.set.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	return c.receiveMerge(ctx, rounds, open)
}

// Merge replaces the intact segments with exactly rounds with one. They must be indexed
// under the current rules. At most one Merge or Filter of a shard may be in progress.
func (c Shard) Merge(ctx context.Context, rounds Range) error {
	return c.withMergeInputs(ctx, rounds, c.merge)
}

// Filter is Merge, but keeps only the rows that isRetained accepts. Its output has FilteredLevel.
func (c Shard) Filter(ctx context.Context, rounds Range, isRetained func(*record.Row) bool) error {
	return c.withMergeInputs(ctx, rounds, func(ctx context.Context, inputs []*entry) error {
		metadata := combineMetadata(inputs)
		metadata.Level = FilteredLevel
		return c.rewriteRows(ctx, inputs, operationMerge, metadata, isRetained)
	})
}

// withMergeInputs waits for a merge slot and calls replace with the pinned segments of rounds.
// A rule change ends its context.
func (c Shard) withMergeInputs(ctx context.Context, rounds Range, replace func(context.Context, []*entry) error) error {
	s := c.set
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	if err := s.manager.mergeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.manager.mergeSlots.Release(1)
	inputs, err := c.pinMergeInputs(rounds, 1)
	if err != nil {
		return err
	}
	defer s.unpin(inputs)
	rules := s.manager.tombstones.View().Stamp().Rules
	s.update(func() {
		c.mergingOffsets = rounds
		if slices.ContainsFunc(inputs, func(e *entry) bool { return e.stamp.Rules != rules }) {
			err = status.Errorf(status.Unavailable, "shard %s is not indexed under rules version %d yet", c.name, rules)
		}
	})
	defer s.update(func() { c.mergingOffsets = Range{} })
	if err != nil {
		return err
	}
	ctx, stop := s.withRules(ctx, rules)
	defer stop()
	return replace(ctx, inputs)
}

// areWithin reports whether rounds contains each of entries. A segment cannot be cut at a round.
func areWithin(entries []*entry, rounds Range) bool {
	return !slices.ContainsFunc(entries, func(e *entry) bool { return e.offsets.After < rounds.After || e.offsets.Through > rounds.Through })
}
