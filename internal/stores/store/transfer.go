package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// sendVerifyInterval is the age of its last verification from which Send verifies
// a segment first. The receiver always verifies, but only the sender can repair.
const sendVerifyInterval = 10 * time.Second

// maxWatermarkHold is how long a source that sends nothing can delay the erasures of its receiver.
const maxWatermarkHold = 5 * time.Second

// sendEntry writes to w the offsets of the pinned entry e as one segment that is scrubbed to at least minimum.
func (c *Chain) sendEntry(ctx context.Context, w io.Writer, e *entry, offsets Range, minimum watermark.Stamp) (err error) {
	s := c.set
	if err := s.checkLinksApplied(e); err != nil {
		return err
	}
	stamp, verifiedAt := s.getEntryState(e)
	if offsets != e.offsets || stamp.Rules < minimum.Rules {
		return c.sendReindexed(ctx, w, e, offsets, minimum.Max(watermark.Stamp{Rules: stamp.Rules}))
	}
	if stamp.Sequence < minimum.Sequence {
		if stamp, err = s.scrubber.scrubEntry(ctx, e, minimum.Max(stamp)); err != nil {
			return err
		}
	}
	if time.Since(verifiedAt) >= sendVerifyInterval {
		if err := s.verifier.verifyEntry(e, func(int) error { return ctx.Err() }); err != nil {
			return err
		}
		// The minimum watermark of the receiver may have risen meanwhile.
		stamp, _ = s.getEntryState(e)
	}
	return s.checkReadError(e, e.file.Send(w, stamp, func() logpos.Sequence {
		current, _ := s.getEntryState(e)
		return current.Sequence
	}))
}

// sendReindexed encodes the rows of e in offsets straight into the stream.
func (c *Chain) sendReindexed(ctx context.Context, w io.Writer, e *entry, offsets Range, minimum watermark.Stamp) error {
	view, err := c.set.waitForStamp(ctx, minimum)
	if err != nil {
		return err
	}
	metadata := e.file.Header().Metadata
	metadata.Offsets = offsets
	stamp, _ := c.set.getEntryState(e)
	return c.set.checkReadError(e, c.sendRows(ctx, w, view.LimitToStoredRecords(stamp.Sequence), metadata, e.file.ForEachRow))
}

// sendRows writes to w a segment with the stamp of view, and the rows of forEachRow that are in metadata.Offsets.
func (c *Chain) sendRows(ctx context.Context, w io.Writer, view *tombstone.View, metadata segment.Metadata, forEachRow func(func(*record.Row) error) error) error {
	metadata.Stamp = view.Stamp()
	output, err := segment.NewStreamWriter(w, metadata)
	if err != nil {
		return err
	}
	writer := build.NewWriter(ctx, output, c.set.manager.writerOptions)
	defer writer.Release()
	if err := c.addReindexedRows(ctx, writer, &c.set.removals, view, metadata.Offsets, forEachRow, nil); err != nil {
		return err
	}
	if err := c.set.StoreDerivedLinks(); err != nil {
		return err
	}
	return writer.Finish(metadata)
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

// OpenStream returns the stream of Send or SendReadable for offsets on another copy. The end of ctx fails its reads.
type OpenStream func(ctx context.Context, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error)

// expectOffsets returns a check that accepts only expected.
func expectOffsets(expected Range) func(Range) error {
	return func(received Range) error {
		if received != expected {
			return status.Errorf(status.OutOfRange, "received offsets %v, expected %v", received, expected)
		}
		return nil
	}
}

// fetchFile is pendingFileSet.receiveFile for the stream that open returns. It keeps the minimum watermark at what it
// has asked for until the stream starts, for at most maxWatermarkHold. abandon, unless nil, is
// called if the pending file holds an erasure back for Config.MaxMergeDelay.
func (p *pendingFileSet) fetchFile(ctx context.Context, offsets Range, open OpenStream, abandon func(), checkOffsets func(Range) error) (*pendingFile, error) {
	minimum, release := p.set.HoldStamp(p.set.Status().IntactScrubbed.Min(p.set.manager.tombstones.View().Stamp()))
	defer release()
	defer time.AfterFunc(maxWatermarkHold, release).Stop()
	stream, err := open(ctx, offsets, minimum)
	if err != nil {
		return nil, err
	}
	defer stream.Close() // The content is verified, whatever the end of the stream says.
	return p.receiveFile(ctx, stream, checkOffsets, func(d *pendingFile) {
		release()
		p.set.update(func() {
			d.abandon = abandon
			p.watchFilesLocked()
		})
	})
}

// receiveFile writes one transfer stream to a pending file and verifies it. onAdmission, unless
// nil, is called before the first write.
func (p *pendingFileSet) receiveFile(ctx context.Context, r io.Reader, checkOffsets func(Range) error, onAdmission func(*pendingFile)) (*pendingFile, error) {
	r = contextReader{ctx, r}
	metadata, err := segment.ReadTransferMetadata(r)
	if err == nil {
		err = checkOffsets(metadata.Offsets)
	}
	if err != nil {
		return nil, err
	}
	d := p.admitFile(metadata.Stamp)
	if d == nil {
		return nil, status.Errorf(status.Unavailable, "segment stamp %v is below the minimum watermark %v", metadata.Stamp, p.set.MinWatermark())
	}
	if onAdmission != nil {
		onAdmission(d)
	}
	err = p.writeFile(d, operationReceive, func(output *pendingOutput) error {
		return segment.ReceiveContent(r, output, func(sequence logpos.Sequence) error {
			err := p.set.directory.SyncTemporaryFile(output.file)
			if err == nil {
				p.advanceFile(d, sequence)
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
		p.finishFile(d)
		return nil, fmt.Errorf("receive segment (%d, %d]: %w", metadata.Offsets.After, metadata.Offsets.Through, err)
	}
	return d, nil
}
