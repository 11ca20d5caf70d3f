package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/segment"
)

// Open opens or creates the store in directory. It completes an interrupted scrub,
// removes orphans and reads only the header of each segment.
func (m *Manager) Open(directory string, options Options) (*Store, error) {
	s := &Store{
		manager: m, env: m.env, directory: directory, options: options, closed: make(chan struct{}),
		commitSlot: semaphore.NewWeighted(1), garbageSlot: semaphore.NewWeighted(1), scrubSlot: semaphore.NewWeighted(1),
		floor: options.Floor.Max(m.tombstones.View().Stamp()), drafts: map[*draft]struct{}{},
		lastAppendTime: time.Now(),
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), s.closeFiles())
	}
	s.update(func() {})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.stores == nil {
		return nil, errors.Join(errClosed, s.closeFiles())
	}
	m.stores[s] = struct{}{}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.operations.Go(func() { s.runTask(taskScrub, s.runSweep) })
	s.operations.Go(func() { s.runTask(taskCompact, s.runCompaction) })
	s.operations.Go(func() { s.runTask(taskBackfill, s.runBackfill) })
	s.operations.Go(func() { s.runTask(taskMaintain, s.runMaintenance) })
	s.operations.Go(func() { s.runTask(taskVerify, s.runVerification) })
	return s, nil
}

func (s *Store) load() error {
	if err := platform.CreateDirectory(s.env.FS, s.directory); err != nil {
		return err
	}
	// A process that was killed may have left renames and removals that are not
	// durable. Nothing may depend on them before they are.
	if err := s.syncDirectory(); err != nil {
		return err
	}
	names, err := s.env.FS.List(s.directory)
	if err != nil {
		return err
	}
	var entries []*entry
	for _, name := range names {
		var number uint64
		if e, isSegment := parseSegmentName(name); isSegment {
			entries, s.lastNumber = append(entries, e), max(s.lastNumber, e.number)
		} else if strings.HasSuffix(name, platform.TemporarySuffix) {
			if err := s.removeFile(s.joinPath(name)); err != nil {
				return err
			}
		} else if _, err := fmt.Sscanf(name, distrustNameFormat, &number); err == nil {
			s.distrustedThrough, s.lastNumber = max(s.distrustedThrough, number), max(s.lastNumber, number)
		} else if _, err := fmt.Sscanf(name, gapNameFormat, &number); err == nil {
			s.gapStarts = append(s.gapStarts, number)
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.offsets.After, b.offsets.After) })
	if err := errors.Join(s.loadState(entries), s.replayRedoLog(entries)); err != nil {
		return err
	}
	s.start, s.through, s.lastNumber = s.state.Start, s.state.Through, max(s.lastNumber, s.state.LastNumber)
	chain, obsolete := chooseChain(entries, s.start)
	for _, e := range obsolete {
		if err := s.removeFile(s.getPath(e)); err != nil {
			return err
		}
	}
	for _, e := range chain {
		if err := s.openEntry(e); err != nil {
			return err
		}
		s.chain, s.through = append(s.chain, e), max(s.through, e.offsets.Through)
	}
	s.loadVerification()
	return s.syncDirectory()
}

func (s *Store) loadState(entries []*entry) error {
	data, err := platform.ReadFile(s.env.FS, s.joinPath(stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		s.state, err = decodeState(data)
	}
	if !errors.Is(err, errDamaged) {
		return err
	}
	// The segments prove everything but the start, and sweeps restore their stamps.
	s.env.Logger.Error("store state is damaged; deriving it from the segments", "directory", s.directory)
	if len(entries) > 0 {
		s.state.Start, s.state.Through = slices.Min(append(slices.Clone(s.gapStarts), entries[0].offsets.After)), entries[0].offsets.After
	}
	return nil
}

func (s *Store) openEntry(e *entry) error {
	if e.number <= s.state.LastNumber {
		e.stamp = s.state.Stamp
	}
	if e.number <= s.distrustedThrough {
		e.isCorrupt = true
		s.reportCorruption(e, fmt.Errorf("%w: a damaged redo log may have patched a part of it", segment.ErrCorrupt))
		return nil
	}
	file, err := s.env.FS.OpenReadWrite(s.getPath(e), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	opened, err := s.manager.openSegment(file)
	if err == nil && opened.Header().Offsets != e.offsets {
		err = fmt.Errorf("%w: its offsets differ from its name", segment.ErrCorrupt)
	}
	if err == nil {
		e.file, e.stamp = opened, e.stamp.Max(opened.Header().Stamp)
		return nil
	}
	if errors.Is(err, segment.ErrCorrupt) {
		e.isCorrupt = true
		s.reportCorruption(e, err)
		err = nil
	}
	return errors.Join(err, file.Close())
}

// chooseChain splits entries, which are sorted by After, into those that form the
// chain above start and those that a crash has left behind. A file is obsolete if
// newer files cover its offsets: it is the input of a merge or a repaired segment.
// Newer files that cover only a part of it are an incomplete repair.
func chooseChain(entries []*entry, start uint64) (chain, obsolete []*entry) {
	for len(entries) > 0 {
		count, end := 1, entries[0].offsets.Through
		for ; count < len(entries) && entries[count].offsets.After < end; count++ {
			end = max(end, entries[count].offsets.Through)
		}
		group := entries[:count]
		entries = entries[count:]
		var needed []*entry
		for _, e := range group {
			covered := max(e.offsets.After, start)
			for _, other := range group {
				if other.number > e.number && other.offsets.After <= covered {
					covered = max(covered, other.offsets.Through)
				}
			}
			if covered >= e.offsets.Through {
				obsolete = append(obsolete, e)
			} else {
				needed = append(needed, e)
			}
		}
		for _, e := range needed {
			if slices.ContainsFunc(needed, func(other *entry) bool { return other.number < e.number && other.offsets.Overlaps(e.offsets) }) {
				obsolete = append(obsolete, e)
			} else {
				chain = append(chain, e)
			}
		}
	}
	return chain, obsolete
}

// openSegment takes ownership of file if it succeeds.
func (m *Manager) openSegment(file vfs.File) (*segment.File, error) {
	return segment.Open(file, m.cache, m.writerOptions.IndexKey, m.writerOptions.FindTokens)
}
