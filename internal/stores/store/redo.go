package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/storedir"
)

// redoRecordHeaderBytes is the SegmentID and the length that precede a patch.
const redoRecordHeaderBytes = 12

// locatorRecordID, which no segment has, marks the record with redoBatch.removedSubjects.
const locatorRecordID SegmentID = 0

// redoBatch is patches, at most one for each file, that share one redo log.
type redoBatch struct {
	entries   []*entry
	patches   []*segment.Patch
	sizeBytes int
	// pendingFile accounts for the redo log, which holds the surviving rows of the
	// replaced pages. It is nil until the log may exist.
	pendingFile *pendingFile
	// removedSubjects is set with pendingFile.
	removedSubjects []removedSubject
	// isLogged is true once the redo log is durable.
	isLogged bool
}

// flushRedo makes the pending batch durable in the redo log, applies it in place
// and clears the log. After an error the batch stays pending. The caller holds scrubber.lock.
func (s *scrubber) flushRedo(ctx context.Context) error {
	batch := s.pendingRedo
	if batch == nil {
		return nil
	}
	if batch.pendingFile == nil {
		s.set.update(func() {
			batch.dropRemovedFilesLocked(s.set)
			batch.pendingFile = s.set.pending.addFileLocked(computeMinimumStampLocked(batch.entries))
			batch.removedSubjects = s.set.locator.listRemovedSubjectsLocked(batch)
		})
	}
	writtenBytes := s.set.manager.metrics.writtenBytes.WithLabelValues(operationScrub)
	if !batch.isLogged {
		if err := s.set.StoreDerivedLinks(); err != nil {
			return err
		}
		if err := s.set.locator.removeRunsLackingMarkers(batch); err != nil {
			return err
		}
		budget, plannedBytes := s.set.manager.scrubBudget, batch.sizeBytes
		for _, patch := range batch.patches {
			plannedBytes += patch.GetMaxEncodedBytes()
		}
		if err := budget.WaitN(ctx, min(plannedBytes, budget.Burst())); err != nil {
			return err
		}
		payloadBytes, err := s.set.directory.WriteSealedFile(redoFileName, redoMagic, len(batch.patches)+1, batch.appendRecord)
		if err != nil {
			return err
		}
		batch.isLogged = true
		writtenBytes.Add(float64(payloadBytes))
	}
	errs := make([]error, len(batch.patches))
	runConcurrently(len(batch.patches), func(index int) {
		if s.set.manager.IsIngesting() {
			// A logged batch is applied even if ctx ends, so Acquire cannot fail.
			_ = s.set.manager.applySlots.Acquire(context.WithoutCancel(ctx), 1)
			defer s.set.manager.applySlots.Release(1)
		}
		if err := batch.entries[index].file.Apply(batch.patches[index], s.set.directory.SyncFile); err != nil {
			errs[index] = fmt.Errorf("scrub %s: %w", s.set.getPath(batch.entries[index]), err)
			s.set.update(func() { s.patchError = errs[index] })
			return
		}
		writtenBytes.Add(float64(batch.patches[index].SizeBytes()))
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	if err := s.set.locator.scrubRuns(batch.removedSubjects); err != nil {
		return err
	}
	if err := s.clearRedoLog(); err != nil {
		return err
	}
	for _, patch := range batch.patches {
		s.set.manager.metrics.scrubbedRows.Add(float64(patch.RemovedRowCount))
	}
	s.pendingRedo = nil
	s.set.update(func() {
		s.patchError = nil
		for _, e := range batch.entries {
			s.set.reclassifyLocked(e, func() {}) // A patch can grow its file.
		}
		delete(s.set.pending.files, batch.pendingFile)
	})
	return nil
}

// appendRecord appends the redo record of the patch with index, or after the last one that of the locator.
func (b *redoBatch) appendRecord(dst []byte, index int) []byte {
	if index == len(b.patches) {
		return appendLocatorRecord(dst, b.removedSubjects)
	}
	start, patch := len(dst), b.patches[index]
	dst = slices.Grow(dst, redoRecordHeaderBytes+patch.GetMaxEncodedBytes())
	dst = patch.AppendTo(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(dst, uint64(b.entries[index].id)), 0))
	binary.LittleEndian.PutUint32(dst[start+8:], uint32(len(dst)-start-redoRecordHeaderBytes))
	return dst
}

// dropRemovedFilesLocked drops the patches of files whose stamps no longer count, so that
// the redo log brings no row back to the disk.
func (b *redoBatch) dropRemovedFilesLocked(s *Set) {
	for index := len(b.entries) - 1; index >= 0; index-- {
		if e := b.entries[index]; s.segments[e.id] != e {
			b.entries, b.patches = slices.Delete(b.entries, index, index+1), slices.Delete(b.patches, index, index+1)
		}
	}
}

func appendLocatorRecord(payload []byte, removed []removedSubject) []byte {
	if len(removed) == 0 {
		return payload
	}
	payload = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(payload, uint64(locatorRecordID)), uint32(binary.Size(removed)))
	payload, _ = binary.Append(payload, binary.LittleEndian, removed) // Append fails only for a type without a fixed size.
	return payload
}

// decodeRedoLog returns the encoded patches by segment.
func decodeRedoLog(data []byte) (map[SegmentID][]byte, error) {
	payload, err := storedir.UnsealPayload(redoMagic, data)
	patches := map[SegmentID][]byte{}
	for err == nil && len(payload) > 0 {
		if len(payload) < redoRecordHeaderBytes || int64(binary.LittleEndian.Uint32(payload[8:])) > int64(len(payload)-redoRecordHeaderBytes) {
			return nil, errors.New("truncated record")
		}
		end := redoRecordHeaderBytes + int(binary.LittleEndian.Uint32(payload[8:]))
		patches[SegmentID(binary.LittleEndian.Uint64(payload))], payload = payload[redoRecordHeaderBytes:end], payload[end:]
	}
	return patches, err
}

// replayRedoLog completes an interrupted scrub of files, which are not open yet,
// and leaves in the log only what loadRuns needs.
func (s *scrubber) replayRedoLog(files *directoryListing) error {
	path := s.set.directory.JoinPath(redoFileName)
	data, err := platform.ReadFile(s.set.env.FS, path)
	var patches map[SegmentID][]byte
	if err == nil {
		patches, err = decodeRedoLog(data)
	}
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case err == nil && len(patches) == 0:
		return nil
	// The log is replaced by a rename, so its length proves that a damaged one held no patch.
	case isMissing && len(files.entries) == 0, errors.Is(err, storedir.ErrDamaged) && len(data) == len(storedir.SealPayload(redoMagic, nil)):
		err = nil
	case isMissing || errors.Is(err, storedir.ErrDamaged):
		err = s.markSegmentsCorrupt(files)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for _, e := range files.entries {
		patch, isPatched := patches[e.id]
		if !isPatched {
			continue
		}
		file, err := s.set.env.FS.OpenReadWrite(s.set.getPath(e), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err = segment.ReplayPatch(file, patch); err == nil {
			err = s.set.directory.SyncFile(file)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("replay %s: %w", path, err)
		}
	}
	files.removedSubjects = make([]removedSubject, len(patches[locatorRecordID])/binary.Size(removedSubject{}))
	_, _ = binary.Decode(patches[locatorRecordID], binary.LittleEndian, files.removedSubjects) // The record has that many.
	return s.set.directory.WriteFile(redoFileName, storedir.SealPayload(redoMagic, appendLocatorRecord(nil, files.removedSubjects)))
}

// clearRedoLog durably replaces the redo log with one that has no patch. The file
// exists before the first segment and is never removed, so its loss is detected.
func (s *scrubber) clearRedoLog() error {
	return s.set.directory.WriteFile(redoFileName, storedir.SealPayload(redoMagic, nil))
}

// markSegmentsCorrupt durably marks every segment as corrupt, so that each is repaired
// from another copy. Without the redo log, a partly patched file, which may hold
// erased bytes under a newer stamp, cannot be told from an intact one.
func (s *scrubber) markSegmentsCorrupt(files *directoryListing) error {
	s.set.env.Logger.Error("redo log is damaged or missing; every segment will be repaired from another copy", "directory", s.set.directory.Path)
	files.corruptThrough = max(files.corruptThrough, s.set.committer.lastID)
	return s.set.directory.WriteFile(fmt.Sprintf(distrustNameFormat, files.corruptThrough), nil)
}

// IsSettled reports whether path is a segment that no patch can have changed in part: the redo
// log beside it is intact and has none for it, and no earlier redo log of it was lost.
func IsSettled(fs vfs.FS, path string) bool {
	segmentName, isSegment := parseSegmentName(fs.PathBase(path))
	if !isSegment {
		return false
	}
	data, readError := platform.ReadFile(fs, fs.PathJoin(fs.PathDir(path), redoFileName))
	patches, decodeError := decodeRedoLog(data)
	names, listError := fs.List(fs.PathDir(path))
	_, isPatched := patches[segmentName.id]
	return cmp.Or(readError, decodeError, listError) == nil && !isPatched && !slices.ContainsFunc(names, func(name string) bool {
		var through SegmentID
		_, err := fmt.Sscanf(name, distrustNameFormat, &through)
		return err == nil && segmentName.id <= through
	})
}
