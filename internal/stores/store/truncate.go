package store

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
)

// TruncateAfter lowers Through to offset, or to Start if that is higher, durably on return. No segment
// may be appended meanwhile. A crash leaves a part of the later offsets, so the caller must repeat it.
func (s *Store) TruncateAfter(ctx context.Context, offset logpos.Offset) error {
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	offset = max(offset, s.Status().Start)
	s.mutex.Lock()
	kept := s.findKeptPrefixLocked(offset)
	s.mutex.Unlock()
	var pendingFiles []*pendingFile
	if kept.After < kept.Through {
		d, err := s.copyPrefix(ctx, kept)
		if err != nil {
			return err
		}
		defer s.pending.finishFile(d)
		pendingFiles = append(pendingFiles, d)
	}
	isCurrentLocked := func() bool { return offset >= s.start && s.findKeptPrefixLocked(offset) == kept }
	if err := s.committer.publishFiles(ctx, s.Chain, pendingFiles, isCurrentLocked, func(prefix ...*entry) {
		index := s.findEntryLocked(offset)
		for _, e := range s.entries[index:] {
			s.retireLocked(e)
		}
		s.entries, s.through = slices.Concat(s.entries[:index], prefix), min(s.through, offset)
		s.historyID = lastHistoryID.Add(1)
		s.publishLocked()
	}); err != nil {
		return err
	}
	if err := s.commitBounds(ctx, 0, 0); err != nil {
		return err
	}
	// A restart would take a file that a reader still pins for a part of the chain.
	for err = s.collector.collectGarbage(); err == nil && s.hasRetiredAfter(offset); err = s.collector.collectGarbage() {
		if err := platform.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return err
}

// findKeptPrefixLocked returns the offsets through offset of the segment that also has later ones.
func (s *Store) findKeptPrefixLocked(offset logpos.Offset) Range {
	kept := Range{After: offset, Through: offset}
	if index := s.findEntryLocked(offset); index < len(s.entries) {
		kept.After = min(offset, max(s.start, s.entries[index].offsets.After))
	}
	return kept
}

// copyPrefix writes offsets, which are within one segment, to a pending file.
func (s *Store) copyPrefix(ctx context.Context, offsets Range) (*pendingFile, error) {
	var sender sync.WaitGroup
	defer sender.Wait()
	return s.pending.fetchFile(ctx, offsets, func(ctx context.Context, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		sender.Go(func() { writer.CloseWithError(s.Send(ctx, writer, offsets, minimum)) })
		return reader, nil
	}, nil, expectOffsets(offsets))
}

func (s *Store) hasRetiredAfter(offset logpos.Offset) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.retired)), func(e *entry) bool { return e.offsets.Through > offset })
}
