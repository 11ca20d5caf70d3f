package tombstone

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

// Each link entry leaves a frame in the journal. A compaction replaces each series of frames that have only
// expired link entries by one empty frame. It copies the bytes of every other frame, so it encodes no tombstone or rule.

// minCompactedJournalBytes is the size below which the journal is not examined.
const minCompactedJournalBytes = 2 << 10

// journalCompactor belongs to the maintenance goroutine.
type journalCompactor struct {
	set *Set
	// examinedBytes is the size that the last examination has left, with the link entries expired through examinedSequence.
	examinedBytes    int64
	examinedSequence logpos.Sequence
}

// isDue reports whether the journal has doubled since its last examination, which bounds the reads and writes for each appended byte.
func (c *journalCompactor) isDue() bool {
	view := c.set.View()
	return view.end.offset >= max(2*c.examinedBytes, minCompactedJournalBytes) && view.ExpiredLinkSequence() > c.examinedSequence
}

// compactJournal rewrites the journal if that saves a quarter of it, and the disk has space for the copy.
func (c *journalCompactor) compactJournal(ctx context.Context) error {
	view := c.set.View()
	expired := view.ExpiredLinkSequence()
	compactedBytes, err := writeCompactedJournal(ctx, io.Discard, view, expired)
	if err != nil {
		return err
	}
	if 4*compactedBytes > 3*view.end.offset || !c.set.canRewrite(compactedBytes) {
		compactedBytes = view.end.offset
	} else if err := c.set.replaceJournal(ctx, view, expired); err != nil {
		return fmt.Errorf("compact tombstone journal: %w", err)
	}
	c.examinedBytes, c.examinedSequence = compactedBytes, expired
	return nil
}

// writeCompactedJournal writes the journal of view to output, without the frames of the link entries through expired.
func writeCompactedJournal(ctx context.Context, output io.Writer, view *View, expired logpos.Sequence) (writtenBytes int64, err error) {
	// The first error of writer lasts until Flush.
	writer := bufio.NewWriterSize(output, checkpointIntervalBytes)
	var omitted Delta
	writeOmitted := func() {
		if omitted.Through > omitted.After && err == nil {
			var frame []byte
			frame, err = appendFrame(nil, omitted)
			byteCount, _ := writer.Write(frame)
			writtenBytes += int64(byteCount)
		}
	}
	input := bufio.NewReaderSize(io.NewSectionReader(view.journal.file, 0, view.end.offset), checkpointIntervalBytes)
	scanError := scanJournal(view.journal.file, checkpoint{}, view.end.offset, func(delta Delta, frameBytes int) bool {
		if delta.Through <= expired && len(delta.Tombstones) == 0 && len(delta.RuleChanges) == 0 {
			// The journal can later end at this frame, which must then state that its link entries have expired.
			omitted.Through, omitted.LinksExpiredThrough = delta.Through, max(omitted.LinksExpiredThrough, delta.LinksExpiredThrough, delta.Through)
			_, err = input.Discard(frameBytes)
		} else if writeOmitted(); err == nil {
			omitted = Delta{After: delta.Through, Through: delta.Through}
			_, err = io.CopyN(writer, input, int64(frameBytes))
			writtenBytes += int64(frameBytes)
		}
		return err == nil && ctx.Err() == nil
	})
	writeOmitted()
	return writtenBytes, cmp.Or(scanError, err, ctx.Err(), writer.Flush())
}

// replaceJournal publishes a view whose journal is the result of writeCompactedJournal, with the frames that have followed view.
// Apply waits only while it copies those.
func (s *Set) replaceJournal(ctx context.Context, view *View, expired logpos.Sequence) (err error) {
	path := view.journal.path
	temporaryPath := path + platform.TemporarySuffix
	// A failed call can leave a file, whose frames would follow the new ones.
	if err := s.env.FS.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := s.env.FS.OpenReadWrite(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	compacted := &View{set: s, journal: newLinkFile(path, file), checkpoints: []checkpoint{{}}}
	defer func() {
		if s.View().journal != compacted.journal {
			compacted.journal.release()
			_ = s.env.FS.Remove(temporaryPath) // Open removes it too.
		}
	}()
	writtenBytes, err := writeCompactedJournal(ctx, io.NewOffsetWriter(file, 0), view, expired)
	if err == nil {
		err = compacted.syncAndAdvance(writtenBytes, view.end)
	}
	if err != nil {
		return err
	}

	s.writeLock.AcquireUninterruptibly()
	defer s.writeLock.Release()
	current := *s.View()
	writtenBytes, err = io.Copy(io.NewOffsetWriter(file, compacted.end.offset), io.NewSectionReader(view.journal.file, view.end.offset, current.end.offset-view.end.offset))
	if err = cmp.Or(err, s.writeError); err == nil && current.end != view.end {
		err = compacted.syncAndAdvance(writtenBytes, current.end)
	}
	if err == nil {
		err = s.env.FS.Rename(temporaryPath, path)
	}
	if err != nil {
		return err
	}
	// No frame may be appended to a file whose name is not durable.
	if err := platform.SyncDirectory(s.env.FS, s.index.directory); err != nil {
		s.writeError = fmt.Errorf("sync the directory of the tombstone journal: %w", err)
		s.env.Fail(s.writeError)
		return s.writeError
	}
	current.journal, current.checkpoints, current.end = compacted.journal, compacted.checkpoints, compacted.end
	s.view.Store(&current)
	view.journal.release()
	return nil
}

// syncAndAdvance makes the writtenBytes after the end of the unpublished view v durable, and advances v by their frames.
// It fails unless those end at the sequence of expected, with as many tombstones.
func (v *View) syncAndAdvance(writtenBytes int64, expected checkpoint) error {
	if err := v.journal.file.SyncData(); err != nil {
		return err
	}
	err := scanJournal(v.journal.file, v.end, v.end.offset+writtenBytes, func(delta Delta, frameBytes int) bool {
		v.advance(delta, frameBytes)
		return true
	})
	if err == nil && (v.end.sequence != expected.sequence || v.end.tombstoneCount != expected.tombstoneCount) {
		err = fmt.Errorf("the copy ends at %+v, expected the sequence and the tombstone count of %+v", v.end, expected)
	}
	return err
}
