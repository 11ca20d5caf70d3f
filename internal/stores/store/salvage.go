package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/salvage"
)

// maxDamageReportBytes bounds an encoded salvage.DamageReport, which holds three dictionaries.
const maxDamageReportBytes = 64 << 20

// ErrLossRefused is the error of a Salvage whose loss was not accepted.
var ErrLossRefused = errors.New("the copies do not hold all rows between them")

// pinOverlapping pins the entries that overlap offsets, and returns the highest of their stamps.
// It omits those that are missing or fail checkLinksApplied.
func (c *Chain) pinOverlapping(offsets Range) (entries []*entry, highest watermark.Stamp) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	expired := c.set.manager.tombstones.View().ExpiredLinkSequence()
	entries = slices.DeleteFunc(slices.Clone(c.listOverlappingLocked(offsets)), func(e *entry) bool { return e.isMissing || e.file != nil && e.stamp.Sequence < expired })
	pinLocked(entries)
	for _, e := range entries {
		highest = highest.Max(e.stamp)
	}
	return entries, highest
}

// openForSalvage returns the file of the pinned entry e, also if its header is unreadable.
func (s *Set) openForSalvage(e *entry) (file *segment.File, release func(), err error) {
	if e.file != nil {
		return e.file, func() {}, nil
	}
	handle, err := s.env.FS.Open(s.getPath(e))
	if err == nil {
		file, err = segment.OpenWithoutHeader(handle)
	}
	return file, func() { _ = file.Close() }, err // The file is only read.
}

// SendReadable writes to w one segment for offsets, scrubbed to at least minimum, with the
// rows that the chain can read. They may be none. A salvage.DamageReport in JSON follows it.
func (c *Chain) SendReadable(ctx context.Context, w io.Writer, offsets Range, minimum watermark.Stamp) error {
	entries, highest := c.pinOverlapping(offsets)
	defer c.set.unpin(entries)
	if c.name != "" && !areWithin(entries, offsets) {
		return errNotAligned
	}
	view, err := c.set.waitForStamp(ctx, minimum.Max(highest))
	if err != nil {
		return err
	}
	var report salvage.DamageReport
	metadata := segment.CombineArrivals(offsets, listMetadata(entries))
	err = c.sendRows(ctx, w, view, metadata, func(visit func(*record.Row) error) error {
		for _, e := range entries {
			file, release, err := c.set.openForSalvage(e)
			if err != nil {
				return err
			}
			report, err = salvage.ForEachRow(file, nil, visit)
			release()
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(entries) != 1 {
		report = salvage.DamageReport{}
	}
	return json.NewEncoder(w).Encode(report)
}

// SalvageResult is the outcome of combining the copies of a corrupt range.
type SalvageResult struct {
	// LostRowCount is an upper bound of the rows that no copy has supplied, or salvage.UnknownRowCount.
	LostRowCount int64
	// SourceErrors has one element for each source, which is nil if that source was read.
	SourceErrors []error
}

// Salvage rebuilds corrupt, an element of ChainStatus.Corrupt, from the readable rows of this copy and
// of sources, which open streams of SendReadable. If rows may be lost it calls isLossAccepted,
// and unless that returns true it changes nothing and returns ErrLossRefused.
func (c *Chain) Salvage(ctx context.Context, corrupt Range, sources []OpenStream, isLossAccepted func(SalvageResult) bool) error {
	ctx, end, err := c.set.beginOperation(ctx)
	if err != nil {
		return err
	}
	defer end()
	entries, minimum := c.pinOverlapping(corrupt)
	defer c.set.unpin(entries)
	var damaged *segment.File
	if len(entries) > 0 {
		file, release, err := c.set.openForSalvage(entries[0])
		if err != nil {
			return err
		}
		defer release()
		damaged = file
	}
	inputs := listMetadata(entries)
	result := SalvageResult{SourceErrors: make([]error, len(sources))}
	var copies []salvage.Copy
	for index, open := range sources {
		d, report, err := c.set.pending.receiveReadable(ctx, corrupt, open)
		if result.SourceErrors[index] = err; err != nil {
			continue
		}
		defer c.set.pending.finishFile(d)
		header := d.file.Header()
		copies = append(copies, salvage.Copy{Rows: d.file, Report: report})
		minimum, inputs = minimum.Max(header.Stamp), append(inputs, header.Metadata)
	}
	metadata := segment.CombineArrivals(corrupt, inputs)
	linkArrival := time.Duration(metadata.Arrival)
	if metadata.Arrival == 0 {
		metadata.Arrival = c.set.env.Now().UnixNano()
		metadata.ArrivalSpan = time.Duration(metadata.Arrival)
	}
	view, err := c.set.waitForStamp(ctx, minimum.Max(c.set.MinWatermark()))
	if err != nil {
		return err
	}
	metadata.Stamp = view.Stamp()
	d := c.set.pending.admitFile(metadata.Stamp)
	if d == nil {
		return errSuperseded
	}
	defer c.set.pending.finishFile(d)
	// Sweeps of damaged continue meanwhile, so view may lack a tombstone that they have applied.
	isErased := func(row *record.Row) (bool, error) {
		return c.set.removals.checkRemoval(c.set.limitView(c.set.manager.tombstones.View(), corrupt), row, 0)
	}
	err = c.set.pending.encodeMaskedFile(ctx, d, operationSalvage, metadata, func(writer *build.Writer) error {
		return c.addReindexedRows(ctx, writer, &c.set.removals, view, corrupt, func(visit func(*record.Row) error) (err error) {
			result.LostRowCount, err = salvage.CombineCopies(damaged, copies, isErased, visit)
			if err == nil && result.LostRowCount > 0 && c.set.partition != nil {
				_, err = salvage.CombineCopies(damaged, copies, isErased, newLinkVisitor(view, linkArrival, visit))
			}
			return err
		}, nil)
	})
	if err != nil {
		return err
	}
	if result.LostRowCount > 0 && !isLossAccepted(result) {
		return errors.Join(ErrLossRefused, errors.Join(result.SourceErrors...))
	}
	return c.commitRepair(ctx, corrupt, []*pendingFile{d})
}

// receiveReadable receives the stream of SendReadable for offsets.
func (p *pendingFileSet) receiveReadable(ctx context.Context, offsets Range, open OpenStream) (d *pendingFile, report salvage.DamageReport, err error) {
	stream, err := open(ctx, offsets, p.set.MinWatermark())
	if err != nil {
		return nil, report, err
	}
	defer stream.Close()
	d, err = p.receiveFile(ctx, stream, expectOffsets(offsets), nil)
	if err != nil {
		return nil, report, err
	}
	if err := json.NewDecoder(io.LimitReader(stream, maxDamageReportBytes)).Decode(&report); err != nil {
		p.finishFile(d)
		return nil, report, fmt.Errorf("read the damage report of offsets (%d, %d]: %w", offsets.After, offsets.Through, err)
	}
	return d, report, nil
}
