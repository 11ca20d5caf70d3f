package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment"
)

// writebackBytes of a draft are written between two starts of writeback, so that
// its final fsync does not stall the fsyncs of the log on the same disk.
const writebackBytes = 4 << 20

// draft is a file in flight. Its stamp holds back SetStatus.Scrubbed until it joins
// a chain or its removal is durable.
type draft struct {
	// paths holds each name that the file may have.
	paths  []string
	output *draftOutput
	// file reads through handle.
	file   *segment.File
	handle *cachedFile

	// The fields below are guarded by Set.mutex.
	stamp       watermark.Stamp
	isDiscarded bool
	// merge is set if the draft is the output of a merge.
	merge *mergeProgress
	// abandon, unless nil, ends the work on the draft. deadline calls it, and runs
	// while the draft holds an erasure back.
	abandon  func()
	deadline *time.Timer
}

// advanceDraft records that the durable bytes of d, and all later ones, are scrubbed to sequence.
func (s *Set) advanceDraft(d *draft, sequence uint64) {
	s.update(func() {
		d.raiseSequenceLocked(sequence)
		s.watchDraftsLocked()
	})
}

func (d *draft) raiseSequenceLocked(sequence uint64) {
	if sequence <= d.stamp.Sequence {
		return
	}
	if d.stamp.Sequence = sequence; d.deadline != nil {
		d.deadline.Stop()
		d.deadline = nil
	}
}

// watchDraftsLocked lets the output of each merge follow the stamps of its inputs
// while no scrub has changed them, and limits how long a draft may run while it is behind the sweeps.
func (s *Set) watchDraftsLocked() {
	sequence := s.findSweptSequenceLocked(s.manager.tombstones.View())
	for d := range s.drafts {
		if d.merge != nil && slices.Equal(d.merge.generations, listGenerations(d.merge.inputs)) {
			d.raiseSequenceLocked(computeMinimumStampLocked(d.merge.inputs).Sequence)
		}
		if d.abandon != nil && d.deadline == nil && d.stamp.Sequence < sequence {
			d.deadline = time.AfterFunc(s.manager.config.MaxMergeDelay, d.abandon)
		}
	}
}

// draftOutput writes the file of a draft.
type draftOutput struct {
	file            vfs.File
	writtenBytes    prometheus.Counter
	writebackOffset int64
	pacer           *pacer
}

// WriteAt implements io.WriterAt.
func (o *draftOutput) WriteAt(data []byte, offset int64) (int, error) {
	o.pacer.waitForTurn(len(data))
	count, err := o.file.WriteAt(data, offset)
	o.writtenBytes.Add(float64(count))
	if end := offset + int64(count); err == nil && end-o.writebackOffset >= writebackBytes {
		o.writebackOffset = end
		_, err = o.file.SyncTo(end)
	}
	return count, err
}

// addDraftLocked registers a draft with stamp. The caller publishes the status.
func (s *Set) addDraftLocked(stamp watermark.Stamp) *draft {
	s.lastDraftID++
	d := &draft{paths: []string{s.directory.JoinPath(fmt.Sprintf("%d%s%s", s.lastDraftID, segment.FileSuffix, platform.TemporarySuffix))}, stamp: stamp}
	s.drafts[d] = struct{}{}
	return d
}

// admitDraft registers a draft for rows that are new to this disk (I7). It returns
// nil if stamp does not cover the floor.
func (s *Set) admitDraft(stamp watermark.Stamp) (d *draft) {
	s.update(func() {
		if stamp.Covers(s.floor) {
			d = s.addDraftLocked(stamp)
		}
	})
	return d
}

// writeDraft creates the file of d, calls write, makes it durable and opens it.
func (s *Set) writeDraft(d *draft, operation string, write func(output *draftOutput) error) error {
	defer s.manager.metrics.addBusyTime(operation, time.Now())
	file, err := s.env.FS.Create(d.paths[0], vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.output = &draftOutput{file: file, writtenBytes: s.manager.metrics.writtenBytes.WithLabelValues(operation)}
	if err := write(d.output); err != nil {
		return err
	}
	if err := s.directory.SyncTemporaryFile(file); err != nil {
		return err
	}
	d.handle = &cachedFile{cache: s.manager.descriptors, file: file}
	d.file, err = s.manager.openSegment(d.handle)
	return err
}

// encodeDraft is writeDraft for the rows that addRows gives to a segment writer. pace may be nil.
func (s *Set) encodeDraft(ctx context.Context, d *draft, lifetime segment.Lifetime, pace *pacer, metadata segment.Metadata, addRows func(*segment.Writer) error) error {
	return s.writeDraft(d, operationBuild, func(output *draftOutput) error {
		options := s.manager.writerOptions
		output.pacer, options.Lifetime = pace, lifetime
		writer := segment.NewWriter(ctx, output, options)
		defer writer.Release()
		if err := addRows(writer); err != nil {
			return err
		}
		return writer.Finish(metadata)
	})
}

// finishDraft discards d unless it was committed.
func (s *Set) finishDraft(d *draft) {
	s.mutex.Lock()
	_, isPending := s.drafts[d]
	s.mutex.Unlock()
	if !isPending {
		return
	}
	// The file is about to be removed, so an error in closing it has no effect.
	if d.file != nil {
		_ = d.file.Close()
	} else if d.output != nil {
		_ = d.output.file.Close()
	}
	s.update(func() { d.isDiscarded = true })
	_ = s.collectGarbage() // The maintenance task retries it and reports the error.
}

var errSuperseded = status.Errorf(status.OutOfRange, "the segments of the store changed during the operation")

// publishDrafts turns drafts, which are durable, into segments of c and passes them to
// installLocked. It fails unless isCurrentLocked, which runs first, returns true.
func (s *Set) publishDrafts(ctx context.Context, c *Chain, drafts []*draft, isCurrentLocked func() bool, installLocked func(...*entry)) error {
	if err := s.storeDerivedLinks(); err != nil {
		return err
	}
	if err := s.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitLock.Release(1)
	s.mutex.Lock()
	isValid := s.chains[c.name] == c && isCurrentLocked()
	s.mutex.Unlock()
	if !isValid {
		return errSuperseded
	}
	entries := make([]*entry, len(drafts))
	for index, d := range drafts {
		s.lastID++
		entries[index] = &entry{id: s.lastID, chain: c, offsets: d.file.Header().Offsets, file: d.file, verifiedAt: time.Now()}
	}
	storedSequence, err := s.storeDraftStamps(drafts)
	if err != nil {
		return err
	}
	for index, d := range drafts {
		d.paths = append(d.paths, s.getPath(entries[index]))
		if err := s.env.FS.Rename(d.paths[0], d.paths[1]); err != nil {
			return err
		}
	}
	if err := s.directory.Sync(); err != nil {
		return err
	}
	for _, d := range drafts {
		d.handle.commit(d.paths[1])
	}
	s.update(func() {
		if len(s.segments) == 0 || storedSequence < s.storedSequence {
			s.storedSequence = storedSequence
		}
		for index, d := range drafts {
			entries[index].stamp = d.stamp
			s.addEntryLocked(entries[index])
			delete(s.drafts, d)
		}
		installLocked(entries...)
	})
	return nil
}
