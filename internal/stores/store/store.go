package store

import (
	"context"
	"io"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// Options are the parameters of one store.
type Options struct {
	// Partition is the one whose log the store follows.
	Partition uint32
	// MinWatermark and IsDiskLow are those of SetOptions.
	MinWatermark watermark.Stamp
	IsDiskLow    func() bool
	// Retention is the time after its arrival at which a row is dropped; 0 is never.
	Retention settings.Duration
	// GetExpiryTime is the clock of Retention. It returns the zero time while it is unknown.
	GetExpiryTime func() time.Time
	// MayExpire, unless nil, is asked before the offsets through an offset expire, none of which arrived after arrival.
	MayExpire func(ctx context.Context, through logpos.Offset, arrival time.Time) bool
	// DefersMerges delays merges until the chain is long, and disables those of fewer than Config.FanIn
	// segments on an idle store, because its segments are about to be dropped.
	DefersMerges bool
	// Spill implies DefersMerges, disables the locator, and lets Config.IsPaced apply to Send.
	Spill bool
	// MergeSeed, unless 0, varies the size of each merge and shifts the arrival windows,
	// so that partitions merge at different times. The replicas of one need the same seed.
	MergeSeed uint64
	// ChooseMergePeer, unless nil, returns the replica whose turn it is to merge
	// offsets, or nil if it is this one's.
	ChooseMergePeer func(offsets Range) MergePeer
}

// Status is the state of a Store. Start and Through are durable.
type Status struct {
	SetStatus
	ChainStatus
}

// Store is a spill or a storage replica: a Set with one Chain, which follows the log of
// one partition, merges itself and applies the retention. It is safe for concurrent use.
type Store struct {
	*Set
	*Chain
	options   Options
	compactor compactor
	expirer   expirer
	// mutex guards unpacedThrough, the argument of SkipPacingThrough.
	unpacedThrough logpos.Offset
}

// Open opens or creates the store in directory.
func (m *Manager) Open(directory string, options Options) (*Store, error) {
	options.DefersMerges = options.DefersMerges || options.Spill
	set, err := m.loadSet(directory, SetOptions{MinWatermark: options.MinWatermark, IsDiskLow: options.IsDiskLow, isSpill: options.Spill})
	if err != nil {
		return nil, err
	}
	set.partition = &options.Partition
	s := &Store{Set: set, options: options}
	s.compactor.store, s.expirer.store = s, s
	s.update(func() {
		s.Chain = s.getChainLocked("")
		s.start, s.through = s.committer.state.Start, max(s.through, s.committer.state.Through)
		s.computeMergeBytesLocked = s.compactor.sumMergeInputsLocked
		s.publishLocked()
	})
	return s, s.startTasks(map[task]taskStep{taskCompact: s.compactor.runCompaction, taskRetention: s.expirer.runRetention})
}

// Status returns the current state.
func (s *Store) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Status{s.status, s.published}
}

// Build appends the rows of builder as the segment of offsets, durably on return.
// offsets.After must equal Through, else the error is status.OutOfRange. The rows
// are filtered, and their Subjects computed, at least to stamp; Build drops those
// that the tombstone set matches now, or while derived links are limited those that
// the minimum watermark requires. arrival is the newest arrival time of a row,
// and arrivalSpan the time since the oldest. builder may be nil, and keeps its rows.
func (s *Store) Build(ctx context.Context, builder *build.Builder, offsets Range, stamp watermark.Stamp, arrival time.Time, arrivalSpan time.Duration) error {
	if err := s.checkAppend(offsets); err != nil {
		return err
	}
	if s.options.Spill && builder != nil && builder.RowCount() >= minIngestRowCount {
		s.manager.lastBuildTime.Store(new(time.Now()))
	}
	return s.appendPendingFile(ctx, func(ctx context.Context) (*pendingFile, error) {
		return s.buildPendingFile(ctx, builder, offsets, stamp, arrival, arrivalSpan, s.predictLifetime(), s.newBuildPacer(offsets))
	})
}

// predictLifetime returns the lifetime of the next built segment. One that joins a backlog may stay for hours, and be merged.
func (s *Store) predictLifetime() build.Lifetime {
	const minBacklogSegmentCount = 16
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.manager.config.IsRegrouping && len(s.entries) < minBacklogSegmentCount {
		return build.UntilRound
	}
	return build.UntilMerge
}

// Receive appends the segment that Send wrote to r, durably on return. It must
// start at Through, else the error is status.OutOfRange. If its stamp is below the
// minimum watermark, the error is status.Unavailable and no byte is written. Close waits for
// Receive, so a read of r must not block for ever.
func (s *Store) Receive(ctx context.Context, r io.Reader) error {
	return s.appendPendingFile(ctx, func(ctx context.Context) (*pendingFile, error) {
		return s.pending.receiveFile(ctx, r, s.checkAppend, nil)
	})
}

// appendPendingFile appends the result of write to the chain.
func (s *Store) appendPendingFile(ctx context.Context, write func(context.Context) (*pendingFile, error)) error {
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	d, err := write(ctx)
	if err != nil {
		return err
	}
	defer s.pending.finishFile(d)
	return s.commitFiles(ctx, []*pendingFile{d}, func() bool { return s.through == d.file.Header().Offsets.After })
}

func (s *Store) checkAppend(offsets Range) error {
	if through := s.Status().Through; offsets.After != through || offsets.Through <= through {
		return status.Errorf(status.OutOfRange, "segment (%d, %d] does not continue the store, which ends at %d", offsets.After, offsets.Through, through)
	}
	return nil
}

// Send writes to w one segment that starts at offsets.After, ends at or before
// offsets.Through and is scrubbed to at least minimum. The error is
// status.OutOfRange unless Start <= offsets.After < Through.
func (s *Store) Send(ctx context.Context, w io.Writer, offsets Range, minimum watermark.Stamp) error {
	e, err := s.pinEntryAfter(offsets)
	if err != nil {
		return err
	}
	defer s.unpin([]*entry{e})
	offsets.Through = min(offsets.Through, e.offsets.Through)
	return s.sendEntry(ctx, s.paceStream(w, e.file.Header()), e, offsets, minimum)
}

// pinEntryAfter pins the segment that holds the first offset of offsets.
func (s *Store) pinEntryAfter(offsets Range) (*entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, errClosed
	}
	if offsets.After < s.start || offsets.After >= min(s.through, offsets.Through) {
		return nil, status.Errorf(status.OutOfRange, "store holds (%d, %d], not the start of (%d, %d]", s.start, s.through, offsets.After, offsets.Through)
	}
	index := s.findEntryLocked(offsets.After)
	if index == len(s.entries) || s.entries[index].offsets.After > offsets.After || s.entries[index].isCorrupt {
		return nil, newCorruptRangeError(Range{After: offsets.After, Through: offsets.After + 1})
	}
	pinLocked(s.entries[index : index+1])
	return s.entries[index], nil
}
