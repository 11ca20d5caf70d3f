package store

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
)

// Repair replaces the corrupt offsets within offsets with segments of another copy, which it
// opens one at a time. A damaged file stays until all of its replacements are durable, and
// is skipped if it extends beyond offsets. Missing offsets are filled segment by segment.
func (s *Store) Repair(ctx context.Context, offsets Range, open OpenStream) error {
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	for _, corrupt := range s.Status().Corrupt {
		part := Range{After: max(corrupt.After, offsets.After), Through: min(corrupt.Through, offsets.Through)}
		s.mutex.Lock()
		hasFile := len(s.listOverlappingLocked(corrupt)) > 0
		s.mutex.Unlock()
		if !hasFile {
			err = s.fillGap(ctx, part, open)
		} else if part == corrupt {
			err = s.replaceDamagedFile(ctx, corrupt, open)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) fillGap(ctx context.Context, gap Range, open OpenStream) error {
	for gap.After < gap.Through {
		d, err := s.receivePrefix(ctx, gap, open)
		if err != nil {
			return err
		}
		received := d.file.Header().Offsets
		err = s.commitFiles(ctx, []*pendingFile{d}, func() bool { return received.After >= s.start && len(s.listOverlappingLocked(received)) == 0 })
		s.pending.finishFile(d)
		if err != nil {
			return err
		}
		gap.After = received.Through
	}
	return nil
}

func (s *Store) replaceDamagedFile(ctx context.Context, corrupt Range, open OpenStream) error {
	var pendingFiles []*pendingFile
	for remaining := corrupt; remaining.After < remaining.Through; {
		d, err := s.receivePrefix(ctx, remaining, open)
		if err != nil {
			return err
		}
		defer s.pending.finishFile(d)
		pendingFiles, remaining.After = append(pendingFiles, d), d.file.Header().Offsets.Through
	}
	return s.commitRepair(ctx, corrupt, pendingFiles)
}

// commitRepair replaces corrupt, an element of Status.Corrupt, with pendingFiles.
func (c *Chain) commitRepair(ctx context.Context, corrupt Range, pendingFiles []*pendingFile) error {
	if err := c.commitFiles(ctx, pendingFiles, func() bool { return slices.Contains(c.published.Corrupt, corrupt) }); err != nil {
		return err
	}
	return c.set.collector.collectGarbage()
}

// receivePrefix receives the segment that starts offsets.
func (s *Store) receivePrefix(ctx context.Context, offsets Range, open OpenStream) (*pendingFile, error) {
	return s.pending.fetchFile(ctx, offsets, open, nil, func(received Range) error {
		if received.After != offsets.After || !offsets.Contains(received.Through) {
			return status.Errorf(status.OutOfRange, "received offsets %v, expected a prefix of %v", received, offsets)
		}
		return nil
	})
}

// SkipThrough raises Through to at least offset, durably on return. The skipped offsets are
// in Status.Corrupt until they are repaired, and later segments can be appended meanwhile.
func (s *Store) SkipThrough(ctx context.Context, offset logpos.Offset) error {
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	return s.commitBounds(ctx, 0, offset)
}
