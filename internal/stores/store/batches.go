package store

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// maxBatchPassBytes of rows, or one batch, are collected in each pass over a segment.
const maxBatchPassBytes = 64 << 20

// ForEachBatch visits the rows and link rows of each log entry after offset, in log order. An entry
// without any has nil. It fails at a damaged segment, and skips a missing one. No log recovery may follow offset.
func (s *Store) ForEachBatch(ctx context.Context, offset logpos.Offset, visit func(offset logpos.Offset, rows []record.Row) error) error {
	return s.forEachBatch(ctx, offset, maxBatchPassBytes, visit)
}

func (s *Store) forEachBatch(ctx context.Context, after logpos.Offset, maxPassBytes int, visit func(logpos.Offset, []record.Row) error) error {
	for {
		collected := rowCollector{maxBytes: maxPassBytes}
		after = max(after, s.Status().Start)
		offsets, err := s.readSegmentAfter(after, func(row *record.Row) error {
			collected.addRow(row)
			return ctx.Err()
		})
		if err != nil || offsets.Through == 0 {
			return err
		}
		through := cmp.Or(collected.through, offsets.Through)
		for offset := max(after, offsets.After) + 1; offset <= through; offset++ {
			rows, err := collected.decodeRows(offset)
			if err == nil {
				err = visit(offset, rows)
			}
			if err != nil {
				return err
			}
		}
		after = through
	}
}

// readSegmentAfter visits the rows above offset of the first segment that ends after it, in no order,
// and returns the offsets of that segment, or zeros without one. The memory of a row is reused.
func (s *Store) readSegmentAfter(offset logpos.Offset, visit func(*record.Row) error) (Range, error) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	index := slices.IndexFunc(snapshot.entries, func(e *entry) bool { return e.offsets.Through > offset })
	if index < 0 {
		return Range{}, nil
	}
	e := snapshot.entries[index]
	if slices.ContainsFunc(snapshot.corrupt, e.offsets.Overlaps) {
		return Range{}, newCorruptRangeError(e.offsets)
	}
	if err := s.checkLinksApplied(e); err != nil {
		return Range{}, err
	}
	return e.offsets, s.checkReadError(e, e.file.ForEachRow(func(row *record.Row) error {
		if row.Position.Offset <= offset {
			return nil
		}
		return visit(row)
	}))
}

// rowCollector keeps the rows of the lowest offsets that fit in maxBytes. A segment is not in the order of its offsets.
type rowCollector struct {
	maxBytes, sizeBytes int
	// batches holds each row as a positioned batch.
	batches map[logpos.Offset][][]byte
	// through, unless 0, is the offset above which rows are left out.
	through logpos.Offset
}

func (c *rowCollector) addRow(row *record.Row) {
	offset := row.Position.Offset
	if offset > cmp.Or(c.through, math.MaxUint64) {
		return
	}
	if c.batches == nil {
		c.batches = map[logpos.Offset][][]byte{}
	}
	encoded := record.AppendPositionedBatch(nil, []record.Row{*row})
	c.batches[offset] = append(c.batches[offset], encoded)
	if c.sizeBytes += len(encoded); c.sizeBytes <= c.maxBytes {
		return
	}
	for offsets := slices.Sorted(maps.Keys(c.batches)); len(offsets) > 1 && c.sizeBytes > c.maxBytes/2; offsets = offsets[:len(offsets)-1] {
		last := offsets[len(offsets)-1]
		for _, discarded := range c.batches[last] {
			c.sizeBytes -= len(discarded)
		}
		delete(c.batches, last)
		c.through = last - 1
	}
}

func (c *rowCollector) decodeRows(offset logpos.Offset) (rows []record.Row, err error) {
	for _, encoded := range c.batches[offset] {
		var decoded record.Batch
		if err := record.DecodePositionedBatch(&decoded, encoded); err != nil {
			return nil, err
		}
		rows = append(rows, decoded.Rows...)
	}
	slices.SortFunc(rows, func(first, second record.Row) int { return first.Position.Compare(second.Position) })
	return rows, nil
}
