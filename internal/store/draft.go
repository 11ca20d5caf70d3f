package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/watermark"
)

// writebackBytes of a draft are written between two starts of writeback, so that
// its final fsync does not stall the fsyncs of the log on the same disk.
const writebackBytes = 4 << 20

// draft is a file in flight. Its stamp holds back Status.Scrubbed until it joins
// the chain or its removal is durable.
type draft struct {
	// paths holds each name that the file may have.
	paths  []string
	output *draftOutput
	file   *segment.File

	// The fields below are guarded by Store.mutex.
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
func (s *Store) advanceDraft(d *draft, sequence uint64) {
	s.update(func() {
		d.raiseSequence(sequence)
		s.watchDraftsLocked()
	})
}

// raiseSequence requires Store.mutex.
func (d *draft) raiseSequence(sequence uint64) {
	if sequence <= d.stamp.Sequence {
		return
	}
	if d.stamp.Sequence = sequence; d.deadline != nil {
		d.deadline.Stop()
		d.deadline = nil
	}
}

// watchDraftsLocked lets the output of each merge follow the stamps of its inputs
// while no scrub has changed them, and limits how long a draft that is behind may run.
func (s *Store) watchDraftsLocked() {
	sequence := s.manager.tombstones.View().Stamp().Sequence
	for d := range s.drafts {
		if d.merge != nil && slices.Equal(d.merge.generations, listGenerations(d.merge.inputs)) {
			d.raiseSequence(computeMinimumStamp(d.merge.inputs).Sequence)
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

// addDraftLocked registers a draft with stamp. The caller publishes the Status.
func (s *Store) addDraftLocked(stamp watermark.Stamp) *draft {
	s.lastDraftID++
	d := &draft{paths: []string{s.joinPath(fmt.Sprintf("%d%s%s", s.lastDraftID, segment.FileSuffix, platform.TemporarySuffix))}, stamp: stamp}
	s.drafts[d] = struct{}{}
	return d
}

// admitDraft registers a draft for rows that are new to this disk (I7). It returns
// nil if stamp does not cover the floor.
func (s *Store) admitDraft(stamp watermark.Stamp) (d *draft) {
	s.update(func() {
		if stamp.Covers(s.floor) {
			d = s.addDraftLocked(stamp)
		}
	})
	return d
}

// writeDraft creates the file of d, calls write, makes it durable and opens it.
func (s *Store) writeDraft(d *draft, operation string, write func(output *draftOutput) error) error {
	defer s.manager.metrics.addBusyTime(operation, time.Now())
	file, err := s.env.FS.Create(d.paths[0], vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.output = &draftOutput{file: file, writtenBytes: s.manager.metrics.writtenBytes.WithLabelValues(operation)}
	if err := write(d.output); err != nil {
		return err
	}
	if err := s.syncTemporaryFile(file); err != nil {
		return err
	}
	d.file, err = s.manager.openSegment(file)
	return err
}

// encodeDraft is writeDraft for the rows that addRows gives to a segment writer.
func (s *Store) encodeDraft(ctx context.Context, d *draft, operation string, metadata segment.Metadata, addRows func(*segment.Writer) error) error {
	return s.writeDraft(d, operation, func(output *draftOutput) error {
		if operation == operationBuild {
			output.pacer = s.newBuildPacer()
		}
		writer := segment.NewWriter(ctx, output, s.manager.writerOptions)
		defer writer.Release()
		if err := addRows(writer); err != nil {
			return err
		}
		return writer.Finish(metadata)
	})
}

// finishDraft discards d unless it was committed.
func (s *Store) finishDraft(d *draft) {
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

// commitDrafts adds drafts, which are durable and adjacent, to the chain in place
// of the entries that they overlap. isCurrent runs first, under the mutex.
func (s *Store) commitDrafts(ctx context.Context, drafts []*draft, isCurrent func() bool) error {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitSlot.Release(1)
	s.mutex.Lock()
	isValid := isCurrent()
	s.mutex.Unlock()
	if !isValid {
		return errSuperseded
	}
	entries := make([]*entry, len(drafts))
	for index, d := range drafts {
		s.lastNumber++
		entries[index] = &entry{number: s.lastNumber, offsets: d.file.Header().Offsets, file: d.file, verifiedAt: time.Now()}
		d.paths = append(d.paths, s.getPath(entries[index]))
		if err := s.env.FS.Rename(d.paths[0], d.paths[1]); err != nil {
			return err
		}
	}
	if err := s.syncDirectory(); err != nil {
		return err
	}
	s.update(func() {
		for index, d := range drafts {
			entries[index].stamp = d.stamp
			delete(s.drafts, d)
		}
		if entries[0].offsets.After == s.through {
			s.lastAppendTime, s.lastAppendBytes = time.Now(), entries[0].file.Header().SizeBytes
		}
		s.replaceLocked(entries...)
	})
	return nil
}

// staleReaderTimeout is how long a pin keeps a retired file that cannot be scrubbed.
const staleReaderTimeout = 5 * time.Second

// listGarbageLocked returns the files that can be removed now, and the time until
// the next one can be removed without a change.
func (s *Store) listGarbageLocked() (entries []*entry, drafts []*draft, delay time.Duration) {
	delay = never
	rules := s.manager.tombstones.View().Stamp().Rules
	for _, e := range s.retired {
		remaining := never
		if e.isCorrupt || e.stamp.Rules < rules {
			remaining = staleReaderTimeout - time.Since(e.retiredAt)
		}
		if e.pinCount == 0 || remaining <= 0 {
			entries = append(entries, e)
		} else {
			delay = min(delay, remaining)
		}
	}
	for d := range s.drafts {
		if d.isDiscarded {
			drafts = append(drafts, d)
		}
	}
	return entries, drafts, delay
}

// collectGarbage durably removes the discarded drafts and the retired files that
// no reader needs, and only then stops counting their stamps.
func (s *Store) collectGarbage() error {
	_ = s.garbageSlot.Acquire(context.Background(), 1) // Acquire fails only if its context ends.
	defer s.garbageSlot.Release(1)
	s.mutex.Lock()
	entries, drafts, _ := s.listGarbageLocked()
	s.mutex.Unlock()
	if len(entries)+len(drafts) == 0 {
		return nil
	}
	var err error
	isRemoved := make(map[*entry]bool, len(entries))
	for _, e := range entries {
		if e.file != nil {
			_ = e.file.Close() // The file is removed next.
		}
		err, isRemoved[e] = errors.Join(err, s.removeFile(s.getPath(e))), true
	}
	for _, d := range drafts {
		for _, path := range d.paths {
			err = errors.Join(err, s.removeFile(path))
		}
	}
	if err == nil {
		err = s.syncDirectory()
	}
	if err != nil {
		return fmt.Errorf("remove obsolete files: %w", err)
	}
	s.update(func() {
		s.retired = slices.DeleteFunc(s.retired, func(e *entry) bool { return isRemoved[e] })
		for _, d := range drafts {
			delete(s.drafts, d)
		}
	})
	return nil
}
