package tombstone

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

// linkState is one immutable version of a linkLog. Later versions append to its slices.
type linkState struct {
	// entries holds the link entries after expiredThrough.
	entries        []linkEntry
	expiredThrough logpos.Sequence
	// runs and then tables index entries, in order. There are several tables only while no run can be written.
	runs   []*linkRun
	tables []*linkTable
}

// countThrough returns the number of entries with at most sequence.
func (s *linkState) countThrough(sequence logpos.Sequence) int {
	return sort.Search(len(s.entries), func(index int) bool { return s.entries[index].sequence > sequence })
}

// sliceEntries returns the entries in (after, through].
func (s *linkState) sliceEntries(after, through logpos.Sequence) []linkEntry {
	return s.entries[s.countThrough(min(after, through)):s.countThrough(through)]
}

// getLastEntry returns an entry without a file at expiredThrough if there is none.
func (s *linkState) getLastEntry() linkEntry {
	if len(s.entries) == 0 {
		return linkEntry{sequence: s.expiredThrough}
	}
	return s.entries[len(s.entries)-1]
}

// measureBytes returns the disk space of the entries, and of the runs that index them or will.
func (s *linkState) measureBytes() int64 {
	if len(s.entries) == 0 {
		return 0
	}
	// The expired entries at the start of the first file still take their space.
	first, last := s.entries[0], s.getLastEntry()
	return first.offset + last.precedingBytes + int64(last.frameBytes) - first.precedingBytes + slotBytes*int64(countLinks(s.entries))
}

func (s *linkState) appendEntry(file *linkFile, offset int64, frameBytes int, links []Link) {
	last := s.getLastEntry()
	s.entries = append(s.entries, linkEntry{
		sequence: links[0].Sequence, file: file, offset: offset, frameBytes: int32(frameBytes),
		linkCount: int32(len(links)), precedingCount: last.precedingCount + int(last.linkCount), precedingBytes: last.precedingBytes + int64(last.frameBytes),
	})
}

// linkLog holds the link tombstones of a Set. It may be ahead of the journal; a view
// ignores the entries above its stamp. Only the holder of Set.writeLock changes it.
type linkLog struct {
	env       platform.Env
	directory string
	// flushCount is the number of slots at which a table becomes a run.
	flushCount     int
	maxFilterBytes int64
	state          atomic.Pointer[linkState]
	// cache keeps the records of one erased trace from reading its entry again.
	cache        [lookupCacheSize]atomic.Pointer[cachedLinks]
	entryIndexes entryIndexCache
}

// load opens the intact link entries in (expiredThrough, through] that precede the first
// gap, and removes the files without any.
func (l *linkLog) load(expiredThrough, through logpos.Sequence) error {
	state := &linkState{expiredThrough: expiredThrough}
	l.state.Store(state)
	names, err := l.env.FS.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, linkFileSuffix) {
			if err := l.loadFile(state, name, through); err != nil {
				return err
			}
		}
	}
	return l.loadRuns(state, names)
}

func (l *linkLog) loadFile(state *linkState, name string, through logpos.Sequence) error {
	path := l.env.FS.PathJoin(l.directory, name)
	var after logpos.Sequence
	if _, err := fmt.Sscanf(name, linkFileNameFormat, &after); err != nil || max(after, state.expiredThrough) != state.getLastEntry().sequence {
		return l.env.FS.Remove(path)
	}
	opened, err := l.env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file := newLinkFile(path, opened)
	var offset int64
	err = scanValidPrefix(opened, after, func(delta Delta, frameBytes int) bool {
		if delta.Through > through || len(delta.Links) == 0 {
			return false
		}
		if offset == 0 {
			file.firstSettledThrough = delta.Links[0].SettledThrough
		}
		if delta.Through > state.expiredThrough {
			state.appendEntry(file, offset, frameBytes, delta.Links)
		}
		offset += int64(frameBytes)
		return true
	})
	if state.getLastEntry().file == file {
		return err
	}
	if file.release(); err != nil {
		return err
	}
	return l.env.FS.Remove(path)
}

// appendLinks durably adds the entries of links that l lacks. None of them is at or below expiredThrough.
func (l *linkLog) appendLinks(links []Link, expiredThrough logpos.Sequence) error {
	state := *l.state.Load()
	last := state.getLastEntry()
	after := max(last.sequence, expiredThrough)
	if links = links[countLinksThrough(links, after):]; len(links) == 0 {
		return nil
	}
	frames := make([]byte, 0, len(links)*usualLinkBytes)
	var entries [][]Link
	var frameSizes []int
	for previous := after; len(links) > 0; {
		entry, start := links[:countLinksThrough(links, links[0].Sequence)], len(frames)
		var err error
		if frames, err = appendFrame(frames, Delta{After: previous, Through: entry[0].Sequence, Links: entry}); err != nil {
			return err
		}
		entries, frameSizes = append(entries, entry), append(frameSizes, len(frames)-start)
		previous, links = entry[0].Sequence, links[len(entry):]
	}
	file, offset := last.file, last.offset+int64(last.frameBytes)
	if settledThrough := entries[0][0].SettledThrough; last.sequence <= expiredThrough || settledThrough > file.firstSettledThrough+linkFileInterval {
		path := l.env.FS.PathJoin(l.directory, fmt.Sprintf(linkFileNameFormat, after))
		created, err := l.env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return fmt.Errorf("create %s: %w", path, err)
		}
		file, offset = newLinkFile(path, created), 0
		file.firstSettledThrough = settledThrough
	}
	if err := l.writeFrames(file, frames, offset); err != nil {
		if offset == 0 {
			file.release()
		}
		return err
	}
	var keys []linkSlot
	var flushError error
	for index, entry := range entries {
		state.appendEntry(file, offset, frameSizes[index], entry)
		offset, keys = offset+int64(frameSizes[index]), appendSlotKeys(keys[:0], entry)
		// The entries are durable whether or not a flush succeeds. The next call retries.
		if l.indexEntry(&state, entry[0].Sequence, keys); flushError == nil {
			flushError = l.flushTables(&state)
		}
	}
	l.state.Store(&state)
	return nil
}

// writeFrames may be repeated after any error, because it writes the same bytes again.
func (l *linkLog) writeFrames(file *linkFile, frames []byte, offset int64) error {
	_, err := file.file.WriteAt(frames, offset)
	if err == nil {
		err = file.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", file.path, err)
	}
	if offset == 0 {
		return platform.SyncDirectory(l.env.FS, l.directory)
	}
	return nil
}

// expire drops the entries through sequence, and deletes the files that hold no other.
func (l *linkLog) expire(sequence logpos.Sequence) {
	state := *l.state.Load()
	if sequence <= state.expiredThrough {
		return
	}
	entries, expiredCount := state.entries, state.countThrough(sequence)
	if state.entries, state.expiredThrough = entries[expiredCount:], sequence; len(state.entries) == 0 {
		state.entries = nil
	}
	expiredRuns := state.dropExpiredSlots()
	l.state.Store(&state)
	for _, file := range releaseFiles(entries, expiredCount) {
		l.removeFile(file.path)
	}
	for _, expired := range expiredRuns {
		expired.release()
		l.removeFile(expired.path)
	}
}

func (l *linkLog) removeFile(path string) {
	if err := l.env.FS.Remove(path); err != nil {
		l.env.Logger.Warn("an obsolete file of link tombstones stays until the next start", "error", err)
	}
}

// releaseFiles releases and returns the files that end within entries[:count].
func releaseFiles(entries []linkEntry, count int) (released []*linkFile) {
	for index := range count {
		if file := entries[index].file; index+1 == len(entries) || entries[index+1].file != file {
			file.release()
			released = append(released, file)
		}
	}
	return released
}

func (l *linkLog) close() {
	if state := l.state.Load(); state != nil {
		releaseFiles(state.entries, len(state.entries))
		for _, r := range state.runs {
			r.release()
		}
	}
}
