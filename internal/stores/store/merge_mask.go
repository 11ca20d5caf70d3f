package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/scrub"
)

const (
	// maxMaskedBytes bounds the pages that one merge keeps in memory.
	maxMaskedBytes = 64 << 20
	// maskInterval is the least time between two searches of all written pages.
	maskInterval = 200 * time.Millisecond
)

// writtenPage is a page with subjects in the output of a merge.
type writtenPage struct {
	offset  int64
	length  int
	content build.PageContent
}

// mergeMask lets erasures complete while a merge or a backfill runs. It keeps each page with a
// candidate of a new tombstone off the disk, so the stamp of the pending file can rise.
// The finished segment is scrubbed before those pages, and the dictionaries and
// indexes that derive from them, are written (I7). One goroutine uses it.
type mergeMask struct {
	set         *Set
	pendingFile *pendingFile
	file        *maskedFile
	writer      *build.Writer
	pages       []writtenPage
	// offsets is that of the output.
	offsets Range
	// erased, unless nil, matches the tombstones after inputStamp through sequence.
	erased     *match.Predicate
	inputStamp watermark.Stamp
	sequence   logpos.Sequence

	nextMaskTime time.Time
	scheduler    yielder
}

// encodeMaskedFile is pendingFileSet.encodeFile for a merge or a backfill, which erasures must not wait for.
func (p *pendingFileSet) encodeMaskedFile(ctx context.Context, d *pendingFile, operation string, metadata segment.Metadata, addRows func(*build.Writer) error) error {
	return p.writeFile(d, operation, func(output *pendingOutput) error {
		file := &maskedFile{File: output.file, blocks: map[int64]*[maskBlockBytes]byte{}}
		mask := &mergeMask{set: p.set, pendingFile: d, file: file, offsets: metadata.Offsets, inputStamp: metadata.Stamp, sequence: metadata.Stamp.Sequence}
		if operation == operationMerge && p.set.partition == nil {
			mask.scheduler.manager = p.set.manager
		}
		writer := build.NewWriter(ctx, &pendingOutput{file: file, writtenBytes: output.writtenBytes}, p.set.manager.writerOptions)
		defer writer.Release()
		mask.writer, writer.OnPage = writer, mask.addPage
		if err := addRows(writer); err != nil {
			return err
		}
		file.masksWrites = len(file.blocks) > 0
		if err := writer.Finish(metadata); err != nil || !file.masksWrites {
			return err
		}
		if err := mask.scrub(); err != nil {
			return err
		}
		return file.unmask()
	})
}

// addPage is the Writer.OnPage of the merge.
func (m *mergeMask) addPage(offset int64, length int, content build.PageContent) error {
	if len(content) > 0 {
		m.pages = append(m.pages, writtenPage{offset, length, slices.Clone(content)})
		if err := m.maskCandidates(m.pages[len(m.pages)-1:]); err != nil {
			return err
		}
	}
	if m.scheduler.yieldIfDue(); time.Now().Before(m.nextMaskTime) {
		return nil
	}
	return m.followTombstones()
}

func (m *mergeMask) maskCandidates(pages []writtenPage) error {
	if m.erased == nil {
		return nil
	}
	for _, page := range pages {
		if !m.writer.HasCandidate(page.content, m.erased) {
			continue
		}
		if len(m.file.blocks)*maskBlockBytes > maxMaskedBytes {
			return ErrMergeTooSlow
		}
		if err := m.file.maskRange(page.offset, page.length); err != nil {
			return err
		}
	}
	return nil
}

// followTombstones raises the stamp of the pending file to that of the tombstone set,
// unless there are too many new tombstones to list.
func (m *mergeMask) followTombstones() error {
	s := m.set
	view := s.manager.tombstones.View()
	if view.Stamp().Sequence <= m.sequence {
		return nil
	}
	defer func() { m.nextMaskTime = time.Now().Add(maskInterval) }()
	erased, err := s.removals.newRemovalPredicate(s.limitView(view, m.offsets), m.inputStamp.Sequence, 0)
	if err != nil || erased.Candidates != match.ListedSubjects {
		return err
	}
	m.erased, m.sequence = erased, view.Stamp().Sequence
	if err = m.maskCandidates(m.pages); err == nil && m.file.needsSync {
		m.file.needsSync, err = false, s.directory.SyncTemporaryFile(m.file)
	}
	if err == nil {
		s.pending.advanceFile(m.pendingFile, m.sequence)
	}
	return err
}

// scrub removes the erased rows from the finished file. Its patches change only
// masked blocks, so they need no redo log.
func (m *mergeMask) scrub() error {
	file, err := m.set.manager.openSegment(m.file)
	if err != nil {
		return err
	}
	fileScrub, err := scrub.New(file, m.erased)
	for err == nil && !fileScrub.IsDone() {
		var patch *segment.Patch
		if patch, err = fileScrub.PlanPatch(patchPageCount); patch != nil {
			err = file.Apply(patch, func(vfs.File) error { return nil })
		}
	}
	return errors.Join(err, file.Close())
}
