package idempotency

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// defaultFlushEntryCount entries in memory make a run. A restart reads that many records again.
	defaultFlushEntryCount = 32 << 10
	// Each run is more than runSizeRatio times as large as the next.
	runSizeRatio = 3
	// writebackBytes keeps the fsync of a large run from delaying those of the logs.
	writebackBytes    = 4 << 20
	indexerRetryDelay = time.Second
)

// runName states that a run replaces the flushes with the numbers first to last.
type runName struct {
	epoch       cluster.Epoch
	first, last uint64
}

func getRunPrefix(epoch cluster.Epoch) string { return fmt.Sprintf("index.%d.", uint64(epoch)) }

func (n runName) String() string {
	return fmt.Sprintf("%s%d-%d", getRunPrefix(n.epoch), n.first, n.last)
}

// index maps the hash of an ID to the groups that may hold its record. It is derived
// from the chunks, so a run that is lost or damaged is built again without another node.
type index struct {
	// changed is notified when the indexer has work, and when isLoaded or loadError changes.
	changed platform.Notifier

	// mutex guards the fields below, and keeps the files of runs open.
	mutex sync.RWMutex
	// recent and flushing are sorted and in no run. Only the indexer changes flushing and runs.
	recent, flushing []indexEntry
	// runs is ordered from the oldest.
	runs []*run
	// isLoaded is set while the index has an entry for every record.
	isLoaded  bool
	loadError error
	// unreadable is a run that the indexer must drop, or nil.
	unreadable *run
}

// addEntries merges added, which it sorts, into x.recent, and returns the length of that.
func (x *index) addEntries(added []indexEntry) int {
	slices.SortFunc(added, compareEntries)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	oldCount := len(x.recent)
	x.recent = append(x.recent, added...)
	for addedCount := len(added); addedCount > 0; addedCount-- {
		entry := added[addedCount-1]
		position, _ := slices.BinarySearchFunc(x.recent[:oldCount], entry, compareEntries)
		copy(x.recent[position+addedCount:], x.recent[position:oldCount])
		x.recent[position+addedCount-1], oldCount = entry, position
	}
	return len(x.recent)
}

// appendGroups appends the groups that may hold a record with hash. It waits while the index is being built.
func (x *index) appendGroups(ctx context.Context, dst []uint64, hash uint64) ([]uint64, error) {
	for {
		groups, isLoaded, err := x.tryAppendGroups(dst, hash)
		if failure, isRunError := errors.AsType[*runError](err); isRunError {
			x.markUnreadable(failure.run)
		} else if isLoaded || err != nil {
			return groups, err
		}
		if x.changed.WaitUntil(ctx, func() bool {
			x.mutex.RLock()
			defer x.mutex.RUnlock()
			return x.isLoaded || x.loadError != nil
		}) != nil || ctx.Err() != nil {
			return nil, status.Errorf(status.Unavailable, "the index of the idempotency records is being built")
		}
	}
}

func (x *index) tryAppendGroups(dst []uint64, hash uint64) (_ []uint64, isLoaded bool, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if !x.isLoaded {
		return nil, false, x.loadError
	}
	for _, entries := range [...][]indexEntry{x.recent, x.flushing} {
		position, _ := slices.BinarySearchFunc(entries, indexEntry{hash: hash}, compareEntries)
		for ; position < len(entries) && entries[position].hash == hash; position++ {
			dst = append(dst, entries[position].group)
		}
	}
	for _, r := range x.runs {
		if dst, err = r.appendGroups(dst, hash); err != nil {
			return nil, true, &runError{r, err}
		}
	}
	return dst, true, nil
}

// update calls change under x.mutex, and notifies the waiters.
func (x *index) update(change func()) {
	x.mutex.Lock()
	change()
	x.mutex.Unlock()
	x.changed.Notify()
}

func (x *index) markUnreadable(r *run) {
	x.update(func() {
		if slices.Contains(x.runs, r) {
			x.unreadable, x.isLoaded = r, false
		}
	})
}

// indexer is the state of Table.RunIndexer.
type indexer struct {
	*Table
	isOpened bool
	// loadedThrough is a log offset through which the index has every record, or math.MaxUint64 for all.
	loadedThrough logpos.Offset
}

// RunIndexer builds the index that Find needs, and maintains it until ctx ends.
func (t *Table) RunIndexer(ctx context.Context) {
	m := &indexer{Table: t}
	defer m.closeRuns()
	for ctx.Err() == nil {
		changed := t.index.changed.Changed()
		hasWorked, err := m.advance(ctx)
		if failure, isRunError := errors.AsType[*runError](err); isRunError {
			t.index.markUnreadable(failure.run)
		} else if err != nil && ctx.Err() == nil {
			t.env.Logger.Error("indexing the idempotency records failed", "epoch", t.epoch, "error", err)
			_ = platform.Sleep(ctx, indexerRetryDelay)
		} else if !hasWorked {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
}

// advance does the next piece of work, if there is any.
func (m *indexer) advance(ctx context.Context) (hasWorked bool, err error) {
	x := &m.index
	x.mutex.RLock()
	unreadable, isLoaded, isFlushDue := x.unreadable, x.isLoaded, len(x.flushing) > 0 || len(x.recent) >= m.flushEntryCount
	x.mutex.RUnlock()
	if unreadable != nil {
		m.env.Logger.Error("an index file of the idempotency records is unreadable and is built again", "name", unreadable.name.String())
		return true, m.dropRuns(slices.Index(x.runs, unreadable))
	}
	var flushError error
	if isFlushDue && m.isOpened {
		flushError = m.flush(ctx)
	}
	// On a full disk the entries stay in memory, so that retries are still answered.
	if !isLoaded {
		err := m.load()
		x.update(func() { x.loadError, x.isLoaded = err, m.loadedThrough == math.MaxUint64 && x.unreadable == nil })
		return true, errors.Join(flushError, err)
	}
	if isFlushDue {
		return true, flushError
	}
	return m.trimOldestRun(ctx)
}

// load adds about flushEntryCount records after m.loadedThrough to the index.
func (m *indexer) load() error {
	if !m.isOpened {
		if err := m.openRuns(); err != nil {
			return err
		}
	}
	if m.loadedThrough == math.MaxUint64 {
		return nil
	}
	var entries []indexEntry
	var lastOffset logpos.Offset
	reached := logpos.Offset(math.MaxUint64)
	err := m.scanRecords(m.loadedThrough, math.MaxUint64, func(record *LoggedRecord) (bool, error) {
		if len(entries) >= m.flushEntryCount && record.LogOffset > lastOffset {
			reached = lastOffset
			return false, nil
		}
		entries, lastOffset = append(entries, newIndexEntry(record)), record.LogOffset
		return true, nil
	})
	if err == nil {
		m.index.addEntries(entries)
		m.loadedThrough = reached
	}
	return err
}

func newIndexEntry(record *LoggedRecord) indexEntry {
	return indexEntry{hashID(&record.ID), uint64(record.LogOffset >> groupShift)}
}

// openRuns opens the longest sequence of intact runs from the first, and deletes the other files.
func (m *indexer) openRuns() error {
	fileNames, err := m.listRunFiles()
	if err != nil {
		return err
	}
	// Damage can take writes from the database. The chunks of a run must not be among them.
	through, err := m.ReadThrough()
	if err != nil {
		return err
	}
	var names []runName
	for _, fileName := range fileNames {
		name := runName{epoch: m.epoch}
		if _, err := fmt.Sscanf(strings.TrimPrefix(fileName, getRunPrefix(m.epoch)), "%d-%d", &name.first, &name.last); err == nil && name.String() == fileName {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b runName) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	var runs []*run
	for _, name := range names {
		if name.first != getNextFlushNumber(runs) {
			continue
		}
		r, err := m.openRun(name)
		switch {
		case err != nil:
			m.env.Logger.Error("an index file of the idempotency records is built again", "name", name.String(), "error", err)
		case r.Covered > through:
			_ = r.file.Close() // It was only read.
		default:
			runs, m.loadedThrough = append(runs, r), r.Covered
			fileNames = slices.DeleteFunc(fileNames, func(fileName string) bool { return fileName == name.String() })
		}
	}
	m.index.update(func() { m.index.runs = runs })
	m.isOpened = true
	return m.removeFiles(fileNames)
}

func getNextFlushNumber(runs []*run) uint64 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].name.last + 1
}

func (m *indexer) openRun(name runName) (*run, error) {
	file, err := m.env.FS.Open(m.getPath(name.String()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	r := &run{name: name, file: file}
	if err := r.readDirectory(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

// dropRuns deletes the runs from firstIndex on, so that load replaces them.
func (m *indexer) dropRuns(firstIndex int) error {
	x := &m.index
	dropped := slices.Clone(x.runs[firstIndex:])
	x.update(func() { x.runs, x.isLoaded, x.unreadable = x.runs[:firstIndex], false, nil })
	if m.loadedThrough = 0; firstIndex > 0 {
		m.loadedThrough = x.runs[firstIndex-1].Covered
	}
	return m.deleteRuns(dropped, runName{})
}

// deleteRuns closes runs and deletes their files, except one that keptName has replaced.
func (m *indexer) deleteRuns(runs []*run, keptName runName) error {
	var fileNames []string
	for _, r := range runs {
		if _ = r.file.Close(); r.name != keptName {
			fileNames = append(fileNames, r.name.String())
		}
	}
	return m.removeFiles(fileNames)
}

func (m *indexer) closeRuns() {
	x := &m.index
	x.update(func() {
		for _, r := range x.runs {
			_ = r.file.Close() // It was only read.
		}
		x.runs, x.isLoaded, x.loadError = nil, false, status.Errorf(status.Unavailable, "idempotency table %d is closed", m.epoch)
	})
}

// flush merges the entries in memory with the runs that are not much larger.
func (m *indexer) flush(ctx context.Context) error {
	x := &m.index
	// Under writeLock, every record through ReadThrough has its entry.
	m.writeLock.AcquireUninterruptibly()
	through, err := m.ReadThrough()
	if err == nil {
		x.addEntries(slices.Clone(x.flushing)) // Those of a failed attempt.
		x.update(func() { x.flushing, x.recent = x.recent, nil })
	}
	m.writeLock.Release()
	if err != nil {
		return err
	}
	firstIndex, entryCount := len(x.runs), uint64(len(x.flushing))
	for ; firstIndex > 0 && x.runs[firstIndex-1].EntryCount <= runSizeRatio*entryCount; firstIndex-- {
		entryCount += x.runs[firstIndex-1].EntryCount
	}
	name := runName{m.epoch, getNextFlushNumber(x.runs[:firstIndex]), getNextFlushNumber(x.runs)}
	return m.replaceRuns(ctx, firstIndex, len(x.runs), name, min(through, m.loadedThrough))
}

// trimOldestRun rewrites the oldest run once the first quarter of its groups has expired.
func (m *indexer) trimOldestRun(ctx context.Context) (hasWorked bool, err error) {
	if len(m.index.runs) == 0 || m.index.runs[0].EntryCount == 0 {
		return false, nil
	}
	oldest := m.index.runs[0]
	if firstGroup, err := m.readFirstGroup(); err != nil || firstGroup <= oldest.MinGroup+(oldest.MaxGroup-oldest.MinGroup)/4 {
		return false, err
	}
	return true, m.replaceRuns(ctx, 0, 1, oldest.name, oldest.Covered)
}

// replaceRuns merges the runs in [firstIndex, endIndex) and index.flushing into the run name.
func (m *indexer) replaceRuns(ctx context.Context, firstIndex, endIndex int, name runName, covered logpos.Offset) error {
	x := &m.index
	firstGroup, err := m.readFirstGroup()
	if err != nil {
		return err
	}
	replaced := slices.Clone(x.runs[firstIndex:endIndex])
	inputs := []*mergeInput{{entries: x.flushing}}
	for _, r := range replaced {
		inputs = append(inputs, &mergeInput{run: r})
	}
	path := m.getPath(name.String())
	file, err := m.env.FS.Create(path+platform.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	if err = writeRun(file, inputs, firstGroup, covered, ctx.Err); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, m.env.FS.Remove(path+platform.TemporarySuffix))
	}
	if err := m.env.FS.Rename(path+platform.TemporarySuffix, path); err != nil {
		return err
	}
	if err := platform.SyncDirectory(m.env.FS, m.database.Directory()); err != nil {
		return err
	}
	merged, err := m.openRun(name)
	if err != nil {
		return err
	}
	x.update(func() {
		x.runs, x.flushing = slices.Replace(x.runs, firstIndex, endIndex, merged), nil
		if slices.Contains(replaced, x.unreadable) {
			x.unreadable = nil // The merge has read all of it.
		}
	})
	return m.deleteRuns(replaced, name)
}
