package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/watermark"
)

// sendVerifyInterval is the age of its last verification from which Send verifies
// a segment first. The receiver always verifies, but only the sender can repair.
const sendVerifyInterval = 10 * time.Second

func newCorruptRangeError(offsets Range) error {
	return status.Errorf(status.Unavailable, "offsets (%d, %d] are corrupt on this replica", offsets.After, offsets.Through)
}

// Send writes to w one segment that starts at offsets.After, ends at or before
// offsets.Through and is scrubbed to at least minimum. The error is
// status.OutOfRange unless Start <= offsets.After < Through.
func (s *Store) Send(ctx context.Context, w io.Writer, offsets Range, minimum watermark.Stamp) error {
	e, err := s.pinEntryAfter(offsets)
	if err != nil {
		return err
	}
	defer s.unpin([]*entry{e})
	offsets.Through = min(offsets.Through, e.offsets.Through)
	stamp, verifiedAt := s.getEntryState(e)
	if offsets != e.offsets || stamp.Rules < minimum.Rules {
		return s.sendReindexed(ctx, w, e, offsets, minimum.Max(watermark.Stamp{Rules: stamp.Rules}))
	}
	if stamp.Sequence < minimum.Sequence {
		if stamp, err = s.scrubEntry(ctx, e, minimum.Max(stamp)); err != nil {
			return err
		}
	}
	if time.Since(verifiedAt) >= sendVerifyInterval {
		if err := s.verifyEntry(e, func(int) error { return ctx.Err() }); err != nil {
			return err
		}
		// The floor of the receiver may have risen meanwhile.
		stamp, _ = s.getEntryState(e)
	}
	return s.checkReadError(e, e.file.Send(s.paceStream(w, e.file.Header()), stamp, func() uint64 {
		current, _ := s.getEntryState(e)
		return current.Sequence
	}))
}

func (s *Store) getEntryState(e *entry) (watermark.Stamp, time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return e.stamp, e.verifiedAt
}

// pinEntryAfter pins the segment that holds the first offset of offsets.
func (s *Store) pinEntryAfter(offsets Range) (*entry, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, errClosed
	}
	if offsets.After < s.start || offsets.After >= min(s.through, offsets.Through) {
		return nil, status.Errorf(status.OutOfRange, "store holds (%d, %d], not the start of (%d, %d]", s.start, s.through, offsets.After, offsets.Through)
	}
	index := s.findEntryLocked(offsets.After)
	if index == len(s.chain) || s.chain[index].offsets.After > offsets.After || s.chain[index].isCorrupt {
		return nil, newCorruptRangeError(Range{After: offsets.After, Through: offsets.After + 1})
	}
	pinLocked(s.chain[index : index+1])
	return s.chain[index], nil
}

// sendReindexed encodes the rows of e in offsets straight into the stream.
func (s *Store) sendReindexed(ctx context.Context, w io.Writer, e *entry, offsets Range, minimum watermark.Stamp) error {
	view, err := s.waitForStamp(ctx, minimum)
	if err != nil {
		return err
	}
	metadata := e.file.Header().Metadata
	metadata.Offsets = offsets
	return s.checkReadError(e, s.sendRows(ctx, w, view, metadata, e.file.ForEachRow))
}

// sendRows writes to w a segment with the stamp of view, and the rows of forEachRow that are in metadata.Offsets.
func (s *Store) sendRows(ctx context.Context, w io.Writer, view *tombstone.View, metadata segment.Metadata, forEachRow func(func(*record.Row) error) error) error {
	metadata.Stamp = view.Stamp()
	output, err := segment.NewStreamWriter(w, metadata)
	if err != nil {
		return err
	}
	writer := segment.NewWriter(ctx, output, s.manager.writerOptions)
	defer writer.Release()
	if err := addReindexedRows(ctx, writer, view, metadata.Offsets, forEachRow); err != nil {
		return err
	}
	return writer.Finish(metadata)
}

// Receive appends the segment that Send wrote to r, durably on return. It must
// start at Through, else the error is status.OutOfRange. If its stamp is below the
// floor, the error is status.Unavailable and no byte is written. Close waits for
// Receive, so a read of r must not block for ever.
func (s *Store) Receive(ctx context.Context, r io.Reader) error {
	ctx, end, err := s.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	d, err := s.receiveDraft(ctx, r, nil, s.checkAppend)
	if err != nil {
		return err
	}
	defer s.finishDraft(d)
	return s.commitDrafts(ctx, []*draft{d}, func() bool { return s.through == d.file.Header().Offsets.After })
}

// contextReader fails its reads once ctx has ended.
type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}

// receiveDraft writes one transfer stream to a draft and verifies it. abandon,
// unless nil, is called if the draft holds an erasure back for Config.MaxMergeDelay.
func (s *Store) receiveDraft(ctx context.Context, r io.Reader, abandon func(), checkOffsets func(Range) error) (*draft, error) {
	r = contextReader{ctx, r}
	metadata, err := segment.ReadTransferMetadata(r)
	if err == nil {
		err = checkOffsets(metadata.Offsets)
	}
	if err != nil {
		return nil, err
	}
	d := s.admitDraft(metadata.Stamp)
	if d == nil {
		return nil, status.Errorf(status.Unavailable, "segment stamp %v is below the floor %v", metadata.Stamp, s.Floor())
	}
	if abandon != nil {
		s.update(func() {
			d.abandon = abandon
			s.watchDraftsLocked()
		})
	}
	err = s.writeDraft(d, operationReceive, func(output *draftOutput) error {
		return segment.ReceiveContent(r, output, func(sequence uint64) error {
			err := s.syncTemporaryFile(output.file)
			if err == nil {
				s.advanceDraft(d, sequence)
			}
			return err
		})
	})
	if err == nil && d.file.Header().Metadata != metadata {
		err = errors.New("segment header differs from the start of its stream")
	}
	if err == nil {
		err = d.file.Verify(nil)
	}
	if err != nil {
		s.finishDraft(d)
		return nil, fmt.Errorf("receive segment (%d, %d]: %w", metadata.Offsets.After, metadata.Offsets.Through, err)
	}
	return d, nil
}
