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

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/storedir"
)

const tombstoneRefillTimeout = time.Minute

// OpenSet opens or creates the set of shards in directory.
func (m *Manager) OpenSet(directory string, options SetOptions) (*Set, error) {
	s, err := m.loadSet(directory, options)
	if err != nil {
		return nil, err
	}
	return s, s.startTasks(nil)
}

// directoryListing is what the file names of a set state.
type directoryListing struct {
	// entries is sorted by After.
	entries []*entry
	// The segments through corruptThrough may be partly patched.
	corruptThrough SegmentID
	runNumbers     []uint64
	// removedSubjects is what the redo log still has to take out of the subject runs.
	removedSubjects []removedSubject
}

// loadSet returns a set that runs no task yet. It completes an interrupted scrub,
// removes orphans and reads only the header of each segment.
func (m *Manager) loadSet(directory string, options SetOptions) (*Set, error) {
	s := m.newSet(directory, options)
	files, err := s.listDirectory()
	if err == nil {
		err = errors.Join(s.loadState(), s.scrubber.replayRedoLog(files))
	}
	if err == nil {
		err = s.loadChains(files)
	}
	if err == nil {
		err = s.locator.loadRuns(files)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), s.Close())
	}
	return s, nil
}

// listDirectory creates the directory if it is missing, and removes the temporary files.
func (s *Set) listDirectory() (*directoryListing, error) {
	if err := platform.CreateDirectory(s.env.FS, s.directory.Path); err != nil {
		return nil, err
	}
	// A process that was killed may have left renames and removals that are not
	// durable. Nothing may depend on them before they are.
	if err := s.directory.Sync(); err != nil {
		return nil, err
	}
	names, err := s.env.FS.List(s.directory.Path)
	if err != nil {
		return nil, err
	}
	files := new(directoryListing)
	for _, name := range names {
		var number uint64
		if parsed, isSegment := parseSegmentName(name); isSegment {
			s.mutex.Lock()
			e := &entry{id: parsed.id, chain: s.getChainLocked(parsed.chain), offsets: parsed.offsets}
			s.mutex.Unlock()
			files.entries, s.committer.lastID = append(files.entries, e), max(s.committer.lastID, e.id)
		} else if strings.HasSuffix(name, platform.TemporarySuffix) || strings.HasPrefix(name, obsoleteGapPrefix) {
			if err := s.directory.RemoveFile(s.directory.JoinPath(name)); err != nil {
				return nil, err
			}
		} else if _, err := fmt.Sscanf(name, distrustNameFormat, &number); err == nil {
			files.corruptThrough, s.committer.lastID = max(files.corruptThrough, SegmentID(number)), max(s.committer.lastID, SegmentID(number))
		} else if _, err := fmt.Sscanf(name, runNameFormat, &number); err == nil {
			files.runNumbers = append(files.runNumbers, number)
		} else {
			s.derivedLinks.LoadFile(name)
		}
	}
	slices.SortFunc(files.entries, func(a, b *entry) int { return cmp.Compare(a.offsets.After, b.offsets.After) })
	return files, nil
}

// loadState reads the state file. Without an intact one the start is 0: the names of the segments
// cannot tell dropped offsets from lost ones, so the offsets before the first count as corrupt.
func (s *Set) loadState() error {
	data, err := platform.ReadFile(s.env.FS, s.directory.JoinPath(stateFileName))
	if err == nil {
		s.committer.state, err = decodeState(data)
	}
	if s.committer.isStateStored = err == nil; !errors.Is(err, storedir.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
		s.committer.lastID = max(s.committer.lastID, s.committer.state.LastID)
		return err
	}
	if errors.Is(err, storedir.ErrDamaged) {
		s.env.Logger.Error("store state is damaged; deriving it from the segments", "directory", s.directory.Path)
	}
	// This consumer has acknowledged each link entry that has expired, and sweeps restore the rest of the stamps.
	if s.committer.lastID > 0 {
		// A tombstone set that is lost too knows that sequence only after its refill. Without it, a repair replaces the segments.
		ctx, cancel := context.WithTimeout(s.ctx, tombstoneRefillTimeout)
		defer cancel()
		_, _ = s.manager.tombstones.WaitFor(ctx, s.minWatermark.Sequence)
		s.committer.state.LastID, s.committer.state.Stamp.Sequence = s.committer.lastID, s.manager.tombstones.View().ExpiredLinkSequence()
	}
	return nil
}

// loadChains removes the obsolete segments of files and opens the others.
func (s *Set) loadChains(files *directoryListing) error {
	for _, e := range files.entries {
		e.chain.entries = append(e.chain.entries, e)
	}
	var entries []*entry
	for _, c := range s.chains {
		var obsolete []*entry
		c.entries, obsolete = chooseChain(c.entries, s.committer.state.Start)
		entries = append(entries, c.entries...)
		for _, e := range obsolete {
			if err := s.directory.RemoveFile(s.getPath(e)); err != nil {
				return err
			}
		}
	}
	errs := make([]error, len(entries))
	runConcurrently(len(entries), func(index int) { errs[index] = s.openEntry(entries[index], files) })
	s.verifier.loadVerification(entries)
	s.update(func() {
		for _, e := range entries {
			e.isUnscrubbable = e.file == nil
			s.addEntryLocked(e)
		}
		s.committer.storedSequence = computeMinimumStampLocked(entries).Min(s.minWatermark).Sequence
		for _, c := range s.chains {
			c.deriveBoundsLocked()
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	return s.directory.Sync()
}

// deriveBoundsLocked sets the bounds that the entries prove. Only the layout can prove
// that the last segment of a shard is committed.
func (c *Chain) deriveBoundsLocked() {
	if last := len(c.entries) - 1; last >= 0 {
		c.start, c.through = c.entries[0].offsets.After, c.entries[last].offsets.Through
		if e := c.entries[last]; c.name != "" && (e.file == nil || e.file.Header().Level == 0) {
			c.entries, c.attempt, c.through = c.entries[:last], e, e.offsets.After
		}
	}
	c.publishLocked()
}

func (s *Set) openEntry(e *entry, files *directoryListing) error {
	if e.id <= s.committer.state.LastID {
		e.stamp = s.committer.state.Stamp
	}
	if e.id <= files.corruptThrough {
		e.isCorrupt = true
		s.reportCorruption(e, fmt.Errorf("%w: a damaged redo log may have patched a part of it", segment.ErrCorrupt))
		return nil
	}
	file := &cachedFile{cache: s.manager.descriptors, path: s.getPath(e)}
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
// newer files cover its offsets: it is the input of a merge, a repaired segment or the
// run of a failed attempt. Newer files that cover only a part of it are an incomplete repair.
func chooseChain(entries []*entry, start logpos.Offset) (chain, obsolete []*entry) {
	for len(entries) > 0 {
		count, end := 1, entries[0].offsets.Through
		for ; count < len(entries) && entries[count].offsets.After < end; count++ {
			end = max(end, entries[count].offsets.Through)
		}
		group := slices.Clone(entries[:count])
		entries = entries[count:]
		isCovered := func(e *entry) bool {
			covered := max(e.offsets.After, start)
			for _, other := range group {
				if other.id > e.id && other.offsets.After <= covered {
					covered = max(covered, other.offsets.Through)
				}
			}
			return covered >= e.offsets.Through
		}
		isIncomplete := func(e *entry) bool {
			return !isCovered(e) && slices.ContainsFunc(group, func(older *entry) bool {
				return older.id < e.id && older.offsets.Overlaps(e.offsets) && !isCovered(older)
			})
		}
		// A file of an incomplete repair covers nothing.
		for index := slices.IndexFunc(group, isIncomplete); index >= 0; index = slices.IndexFunc(group, isIncomplete) {
			obsolete = append(obsolete, group[index])
			group = slices.Delete(group, index, index+1)
		}
		for _, e := range group {
			if isCovered(e) {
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
