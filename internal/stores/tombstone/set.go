// Package tombstone keeps every tombstone and rule change of the erasure ledger
// on the local disk, so that the tombstone check needs no other node (I3).
//
// Invariants:
//   - The journal is a gapless prefix of the ledger. The sorted runs and the Bloom
//     filter are derived from it.
//   - Link tombstones expire, so they are in files of their own, which are written
//     before the journal. The journal ends before the first link entry that they lack.
//   - A View is published only after its tombstones are durable and indexed, so it
//     never misses a tombstone at or below its stamp. It reports none above.
//   - A hit of the filter is confirmed exactly. A read error is an error, never a miss.
//   - The package imports nothing that can make a remote call.
//
// docs/internals/format/tombstones.md describes the files.
package tombstone

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// Set is the tombstone set of one node. It is safe for concurrent use.
type Set struct {
	env       platform.Env
	digestKey [32]byte
	index     index
	links     linkLog
	digester  link.Digester
	view      atomic.Pointer[View]
	changed   platform.Notifier
	removals  Removals
	services  serviceNames

	getInitialMatcherVersion func() int
	canRewrite               func(sizeBytes int64) bool

	// writeLock serializes changes. It guards writeError,
	// which is set by Close or a failed fsync.
	writeLock   platform.Semaphore
	writeError  error
	writeErrors diskspace.ErrorTracker

	// waiterMutex guards waiterCounts: the number of WaitFor calls for each sequence.
	waiterMutex  sync.Mutex
	waiterCounts map[logpos.Sequence]int
	requested    platform.Notifier

	stopMaintenance func()
	onCorruption    func(error)
	corruptionOnce  sync.Once
}

// Open opens or creates the set in directory. A damaged run is rebuilt from the
// journal. A damaged journal is cut at the damage, and Apply restores the rest.
func Open(env platform.Env, directory string, digestKey [32]byte) (*Set, error) {
	return OpenWithOptions(env, directory, digestKey, Options{})
}

// Options tunes a Set. The zero value of a field selects its default.
type Options struct {
	// FlushCount is the number of tombstones or link tombstones at which a table in memory becomes a run.
	FlushCount int
	// MaxLinkFilterBytes bounds the filters of the link runs. Beyond it they get less dense, and more lookups read a block.
	MaxLinkFilterBytes int64
	// IndexKey is the key of the trace indexes of the cluster, from which trace digests are derived.
	IndexKey [32]byte
	// OnCorruption is called at the first read of a damaged file, and must not block. Such
	// reads fail until the set is opened again, which repairs it. Default platform.Env.Fail.
	OnCorruption func(error)
	// GetInitialMatcherVersion is subject.History.GetInitialVersion.
	GetInitialMatcherVersion func() int
	// CanRewrite is that of diskspace.Monitor. Runs stay unmerged while it is false. Default always true.
	CanRewrite func(sizeBytes int64) bool
}

// OpenWithOptions is Open with options.
func OpenWithOptions(env platform.Env, directory string, digestKey [32]byte, options Options) (*Set, error) {
	if options.OnCorruption == nil {
		options.OnCorruption = env.Fail
	}
	if options.CanRewrite == nil {
		options.CanRewrite = func(int64) bool { return true }
	}
	if err := platform.CreateDirectory(env.FS, directory); err != nil {
		return nil, err
	}
	journalPath := env.FS.PathJoin(directory, journalName)
	journal, err := env.FS.OpenReadWrite(journalPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open tombstone journal in %s: %w", directory, err)
	}
	s := &Set{
		env: env, digestKey: digestKey, onCorruption: options.OnCorruption, getInitialMatcherVersion: options.GetInitialMatcherVersion,
		index: index{env: env, directory: directory, flushCount: cmp.Or(options.FlushCount, defaultFlushCount), memoryTable: map[record.SubjectDigest]logpos.Sequence{}},
		links: linkLog{
			env: env, directory: directory, flushCount: cmp.Or(options.FlushCount, defaultLinkFlushCount),
			maxFilterBytes: cmp.Or(options.MaxLinkFilterBytes, debug.SetMemoryLimit(-1)/filterMemoryDivisor),
		},
		digester:     link.NewDigester(options.IndexKey),
		canRewrite:   options.CanRewrite,
		writeLock:    platform.NewSemaphore(1),
		waiterCounts: map[logpos.Sequence]int{},
	}
	s.links.entryIndexes.maxBytes = min(s.links.maxFilterBytes/2, maxEntryIndexCacheBytes)
	s.services.initialize(digestKey)
	if err := s.load(newLinkFile(journalPath, journal)); err != nil {
		releaseRuns(s.index.runs)
		s.links.close()
		return nil, errors.Join(fmt.Errorf("load tombstones from %s: %w", directory, err), journal.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var maintenance sync.WaitGroup
	maintenance.Go(func() { s.runMaintenance(ctx) })
	s.stopMaintenance = func() { cancel(); maintenance.Wait() }
	return s, nil
}

func (s *Set) load(journal *linkFile) error {
	// A killed process can leave frames that are readable but not durable.
	if err := errors.Join(journal.file.SyncData(), platform.SyncDirectory(s.env.FS, s.index.directory)); err != nil {
		return err
	}
	platform.EvictCleanPages(journal.file)
	view, err := s.loadJournalAndLinks(journal)
	if err != nil {
		return err
	}
	s.index.filter.Store(newFilter(view.end.tombstoneCount))
	if err := s.index.load(view.stamp.Sequence); err != nil {
		return err
	}
	s.view.Store(view)
	var flushError error
	return view.scanAfter(s.index.getFlushedThrough(), func(delta Delta) bool {
		s.index.add(delta.Tombstones)
		// A full disk must not prevent a restart: the memory table keeps the rest.
		if flushError == nil {
			flushError = s.index.flushIfFull(delta.Through)
		}
		return true
	})
}

// loadJournal returns the view of the intact frames that end below the sequence before, and what they say of link entries.
func (s *Set) loadJournal(journal *linkFile, before logpos.Sequence) (view *View, summary Delta, err error) {
	view = &View{set: s, journal: journal, checkpoints: []checkpoint{{}}}
	ruleChanges := []RuleChange{{Rules: subject.DefaultRules()}}
	err = scanValidPrefix(journal.file, 0, func(delta Delta, frameBytes int) bool {
		if delta.Through >= before {
			return false
		}
		view.advance(delta, frameBytes)
		ruleChanges = append(ruleChanges, delta.RuleChanges...)
		summary.linkEntries, summary.LinksExpiredThrough = append(summary.linkEntries, delta.linkEntries...), max(summary.LinksExpiredThrough, delta.LinksExpiredThrough)
		for len(summary.linkEntries) > 0 && summary.linkEntries[0].sequence <= summary.LinksExpiredThrough {
			summary.linkEntries = summary.linkEntries[1:]
		}
		return true
	})
	if err == nil {
		view.rules, err = s.compileRules(ruleChanges)
	}
	return view, summary, err
}

// loadJournalAndLinks returns the view of the longest prefix of the journal whose link entries are intact.
func (s *Set) loadJournalAndLinks(journal *linkFile) (*View, error) {
	view, summary, err := s.loadJournal(journal, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	if err := s.links.load(summary.LinksExpiredThrough, view.stamp.Sequence); err != nil {
		return nil, err
	}
	loadedThrough := s.links.state.Load().getLastEntry().sequence
	if index := slices.IndexFunc(summary.linkEntries, func(entry linkEntrySize) bool { return entry.sequence > loadedThrough }); index >= 0 {
		s.env.Logger.Warn("fetching the ledger again from an unreadable link entry on", "sequence", summary.linkEntries[index].sequence)
		view, _, err = s.loadJournal(journal, summary.linkEntries[index].sequence)
	}
	return view, err
}

// Close stops the background work and closes the files.
func (s *Set) Close() error {
	s.stopMaintenance()
	s.writeLock.AcquireUninterruptibly()
	defer s.writeLock.Release()
	if errors.Is(s.writeError, errClosed) {
		return nil
	}
	s.writeError = errClosed
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	s.index.isClosed = true
	releaseRuns(s.index.runs)
	s.links.close()
	s.View().journal.release()
	return nil
}

// Apply adds the part of delta that the set lacks. That part is durable and in
// View on return. The error is status.OutOfRange if delta starts after a gap.
func (s *Set) Apply(delta Delta) error {
	if delta.Through <= s.View().stamp.Sequence {
		return nil
	}
	if err := delta.validate(); err != nil {
		return err
	}
	s.writeLock.AcquireUninterruptibly()
	defer s.writeLock.Release()
	view := *s.View()
	sequence := view.stamp.Sequence
	switch {
	case delta.Through <= sequence:
		return nil
	case s.writeError != nil:
		return s.writeError
	case delta.After > sequence:
		return status.Errorf(status.OutOfRange, "tombstone delta starts after sequence %d, but the set ends at %d", delta.After, sequence)
	}
	delta = delta.slice(sequence, delta.Through)
	if count := len(delta.RuleChanges); count > 0 {
		var err error
		if view.rules, err = s.compileRules(slices.Concat(view.rules.changes, delta.RuleChanges)); err != nil {
			return fmt.Errorf("compile rules of sequence %d: %w", delta.RuleChanges[count-1].Sequence, err)
		}
	}
	delta.LinksExpiredThrough = max(delta.LinksExpiredThrough, view.ExpiredLinkSequence())
	err := s.writeDelta(&view, delta)
	if s.writeErrors.RecordResult("apply", err); err != nil {
		return err
	}
	s.links.expire(delta.LinksExpiredThrough)
	s.index.add(delta.Tombstones)
	s.view.Store(&view)
	s.changed.Notify()
	// The delta is durable whether or not this succeeds. The next Apply retries.
	_ = s.index.flushIfFull(delta.Through)
	return nil
}

// writeDelta makes delta, which starts at the end of view, durable and advances view.
func (s *Set) writeDelta(view *View, delta Delta) error {
	if err := s.index.flushIfFull(delta.After); err != nil {
		return err
	}
	if err := s.links.appendLinks(delta.Links, delta.LinksExpiredThrough); err != nil {
		return err
	}
	return s.appendToJournal(view, delta)
}

// WriteErrors has the result of the writes of the last Apply.
func (s *Set) WriteErrors() *diskspace.ErrorTracker { return &s.writeErrors }

// MeasureLinkBytes returns the disk space that the link tombstones need.
func (s *Set) MeasureLinkBytes() int64 { return s.links.state.Load().measureBytes() }

// appendToJournal durably writes delta at the end of view and advances view. After
// a failed write, the next call overwrites whatever reached the file.
func (s *Set) appendToJournal(view *View, delta Delta) error {
	offset := view.end.offset
	var frames []byte
	for delta.After < delta.Through {
		part, start := delta.limit(maxFrameTombstoneCount), len(frames)
		var err error
		if frames, err = appendFrame(frames, part.summarizeLinks()); err != nil {
			return err
		}
		view.advance(part, len(frames)-start)
		delta = delta.slice(part.Through, delta.Through)
	}
	if _, err := view.journal.file.WriteAt(frames, offset); err != nil {
		return fmt.Errorf("write tombstone journal: %w", err)
	}
	if err := view.journal.file.SyncData(); err != nil {
		s.writeError = fmt.Errorf("sync tombstone journal: %w", err)
		s.env.Fail(s.writeError)
	}
	return s.writeError
}

// reportReadError returns err, after it has called Options.OnCorruption if err says that a file is damaged.
func (s *Set) reportReadError(err error) error {
	if isDamage(err) {
		s.corruptionOnce.Do(func() { s.onCorruption(fmt.Errorf("tombstone set is corrupt: %w", err)) })
	}
	return err
}

// ReadDelta returns the ledger entries that follow sequence after: whole entries
// with at most maxTombstoneCount tombstones and as many link tombstones, but at least
// one entry if there is one. Through equals After if there is none.
func (s *Set) ReadDelta(after logpos.Sequence, maxTombstoneCount int) (Delta, error) {
	encoded, err := s.ReadEncodedDelta(after, maxTombstoneCount)
	if err != nil {
		return Delta{}, err
	}
	return encoded.Decode(nil)
}

// ReadEncodedDelta is ReadDelta without decoding a link tombstone.
func (s *Set) ReadEncodedDelta(after logpos.Sequence, maxTombstoneCount int) (*EncodedDelta, error) {
	view, result := s.View(), Delta{After: after, Through: after}
	err := view.scanAfter(after, func(delta Delta) bool {
		part := delta.limit(maxTombstoneCount - len(result.Tombstones))
		result.Through = part.Through
		result.Tombstones = append(result.Tombstones, part.Tombstones...)
		result.RuleChanges = append(result.RuleChanges, part.RuleChanges...)
		return part.Through == delta.Through && len(result.Tombstones) <= maxTombstoneCount
	})
	if err != nil {
		return nil, err
	}
	encoded := &EncodedDelta{Delta: result.limit(maxTombstoneCount)}
	entries := s.links.state.Load().sliceEntries(after, encoded.Delta.Through)
	for index := range entries {
		entry := &entries[index]
		if index > 0 && countLinks(entries[:index+1]) > maxTombstoneCount {
			encoded.Delta = encoded.Delta.slice(after, entry.sequence-1)
			break
		}
		err := entry.readPayload(make([]byte, entry.frameBytes), func(payload []byte) error {
			encoded.LinkParts = append(encoded.LinkParts, LinkPart{entry.sequence, payload})
			return nil
		})
		if err := view.checkEntryError(entry, err); err != nil {
			return nil, err
		}
	}
	// This is read last, so that it covers an entry that expired during the scan.
	encoded.Delta.LinksExpiredThrough = view.ExpiredLinkSequence()
	return encoded, nil
}

// View returns the current view. It takes no lock.
func (s *Set) View() *View { return s.view.Load() }

// Changed returns a channel that is closed when View next changes.
func (s *Set) Changed() <-chan struct{} { return s.changed.Changed() }

// WaitFor returns a view that includes sequence. While it waits,
// RequestedSequence asks for it. The error is status.Unavailable if ctx ends first.
func (s *Set) WaitFor(ctx context.Context, sequence logpos.Sequence) (*View, error) {
	if view := s.View(); view.stamp.Sequence >= sequence {
		return view, nil
	}
	s.addWaiters(sequence, 1)
	defer s.addWaiters(sequence, -1)
	s.requested.Notify()
	if err := s.changed.WaitUntil(ctx, func() bool { return s.View().stamp.Sequence >= sequence }); err != nil {
		return nil, status.Errorf(status.Unavailable, "this node has tombstones through sequence %d and needs %d: %v", s.View().stamp.Sequence, sequence, err)
	}
	return s.View(), nil
}

func (s *Set) addWaiters(sequence logpos.Sequence, count int) {
	s.waiterMutex.Lock()
	defer s.waiterMutex.Unlock()
	if s.waiterCounts[sequence] += count; s.waiterCounts[sequence] == 0 {
		delete(s.waiterCounts, sequence)
	}
}

// RequestedSequence returns the highest sequence that a WaitFor call waits for, or 0.
func (s *Set) RequestedSequence() logpos.Sequence {
	s.waiterMutex.Lock()
	defer s.waiterMutex.Unlock()
	var highest logpos.Sequence
	for sequence := range s.waiterCounts {
		highest = max(highest, sequence)
	}
	return highest
}

// RequestChanged returns a channel that is closed when a WaitFor call next starts to wait.
func (s *Set) RequestChanged() <-chan struct{} { return s.requested.Changed() }
