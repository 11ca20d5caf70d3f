package tombstone

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

const maintenanceRetryDelay = 10 * time.Second

// runMaintenance resizes filters, merges runs and link runs, and compacts the journal until ctx ends.
// It is the only goroutine that removes runs, so it reads them without a reference.
func (s *Set) runMaintenance(ctx context.Context) {
	compactor := journalCompactor{set: s}
	for ctx.Err() == nil {
		changed := s.Changed()
		runs, links := s.index.listRuns(), s.links.state.Load()
		var err error
		if tombstoneCount := s.View().end.tombstoneCount; s.index.filter.Load().isTooSmall(tombstoneCount) {
			err = s.growFilter(ctx, runs, tombstoneCount)
		} else if start := findMergeStart(runs, countRunEntries); start < len(runs) && s.canRewrite(sumCounts(runs[start:], countRunEntries)*int64(entryBytes)) {
			err = s.replaceRuns(ctx, start, runs[start:])
		} else if oversized := s.links.findOversizedRun(links); oversized != nil {
			err = s.links.shrinkFilter(ctx, oversized)
		} else if inputs := s.links.selectMergeInputs(links.runs); len(inputs) > 0 && s.canRewrite(sumCounts(inputs, countRunSlots)*slotBytes) {
			err = s.replaceLinkRuns(ctx, inputs)
		} else if compactor.isDue() {
			err = compactor.compactJournal(ctx)
		} else {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
		if err != nil && ctx.Err() == nil {
			s.env.Logger.Warn("tombstone maintenance failed", "error", s.reportReadError(err))
			_ = platform.Sleep(ctx, maintenanceRetryDelay)
		}
	}
}

func countRunEntries(r *run) int   { return r.entryCount }
func countRunSlots(r *linkRun) int { return r.slotCount }

func sumCounts[Run any](runs []Run, getCount func(Run) int) (sum int64) {
	for _, r := range runs {
		sum += int64(getCount(r))
	}
	return sum
}

// growFilter builds a larger filter beside the current one. Readers never wait
// for it, and Apply only while it adds the tombstones that came after runs.
func (s *Set) growFilter(ctx context.Context, runs []*run, tombstoneCount int) error {
	grown := newFilter(tombstoneCount)
	if err := addRunsToFilter(ctx, grown, runs); err != nil {
		return err
	}
	s.writeLock.AcquireUninterruptibly()
	defer s.writeLock.Release()
	if err := addRunsToFilter(ctx, grown, s.index.runs[len(runs):]); err != nil {
		return err
	}
	for digest := range s.index.memoryTable {
		grown.add(&digest)
	}
	s.index.filter.Store(grown)
	return nil
}

// replaceRuns merges inputs, which start at index start of the run list.
func (s *Set) replaceRuns(ctx context.Context, start int, inputs []*run) error {
	output := newRun(s.env.FS, s.index.directory, inputs[0].after, inputs[len(inputs)-1].through)
	if err := output.write(s.env.FS, mergeRuns(ctx, inputs)); err != nil {
		return err
	}
	s.writeLock.AcquireUninterruptibly()
	s.index.mutex.Lock()
	s.index.runs = slices.Concat(s.index.runs[:start], []*run{output}, s.index.runs[start+len(inputs):])
	s.index.mutex.Unlock()
	s.writeLock.Release()
	releaseRuns(inputs)
	for _, input := range inputs {
		if err := s.env.FS.Remove(input.path); err != nil {
			return err
		}
	}
	return nil
}
