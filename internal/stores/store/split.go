package store

import (
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// samplePageCount pages show how the rows of a segment are distributed over its offsets.
const samplePageCount = 256

// ErrUnresolvedSegment is the error of SplitRows for a segment that the scan of the upgrade has not passed.
var ErrUnresolvedSegment = errors.New("a segment waits for the scan of the upgrade")

// Part is some adjacent offsets of one segment.
type Part struct {
	Offsets Range `json:"offsets"`
	// RowCount includes the link rows, and SizeBytes the decoded dictionaries. Both are estimates.
	RowCount  int64 `json:"row_count"`
	SizeBytes int64 `json:"size_bytes"`
	// Arrival is that of the newest row of the segment, in cluster uptime.
	Arrival time.Duration `json:"arrival"`
	// ArrivalSpan is that of segment.Metadata.
	ArrivalSpan time.Duration `json:"arrival_span"`
}

// ListParts returns a Part for each segment after offset, up to the first corrupt or missing one.
func (s *Snapshot) ListParts(offset logpos.Offset) (parts []Part) {
	offset = max(offset, s.start)
	for _, e := range s.entries {
		if e.offsets.Through <= offset {
			continue
		}
		offsets := Range{After: offset, Through: e.offsets.Through}
		if s.checkIntact(offsets) != nil {
			break
		}
		header := e.file.Header()
		part := Part{Offsets: offsets, RowCount: header.RowCount(), SizeBytes: header.SizeBytes, Arrival: time.Duration(header.Arrival), ArrivalSpan: header.ArrivalSpan}
		for _, size := range header.DictionaryBytes {
			part.SizeBytes += int64(size)
		}
		parts, offset = append(parts, part), offsets.Through
	}
	return parts
}

// DividePart divides part, a result of ListParts, into parts that each have about
// 1/divisor of the rows of its whole segment. It does not divide the rows of one offset.
func (s *Snapshot) DividePart(part Part, divisor int) (parts []Part, err error) {
	err = s.forEachEntry(part.Offsets, func(e *entry, offsets Range) error {
		samples, err := e.file.SampleOffsets(samplePageCount)
		sampleCount, count := int64(max(len(samples), 1)), int64(0)
		appendPart := func(through logpos.Offset) {
			parts = append(parts, Part{Range{After: offsets.After, Through: through}, part.RowCount * count / sampleCount, part.SizeBytes * count / sampleCount, part.Arrival, part.ArrivalSpan})
			offsets.After, count = through, 0
		}
		for index, offset := range samples {
			if !offsets.Contains(offset) {
				continue
			}
			if count*int64(divisor) >= sampleCount && offset != samples[index-1] {
				appendPart(samples[index-1])
			}
			count++
		}
		appendPart(offsets.Through)
		return err
	})
	return parts, err
}

func (s *Snapshot) checkIntact(offsets Range) error {
	for _, corrupt := range s.corrupt {
		if corrupt.Overlaps(offsets) {
			return newCorruptRangeError(corrupt)
		}
	}
	return nil
}

// forEachEntry visits the segments with offsets, without those that the chain has dropped. It fails if it lacks others.
func (s *Snapshot) forEachEntry(offsets Range, visit func(e *entry, offsets Range) error) error {
	if offsets.Through > s.through {
		return status.Errorf(status.Unavailable, "the snapshot ends at offset %d, expected at least %d", s.through, offsets.Through)
	}
	if offsets.After = max(offsets.After, s.start); offsets.After >= offsets.Through {
		return nil
	}
	err := s.checkIntact(offsets)
	for _, e := range s.entries {
		if err == nil && e.offsets.Overlaps(offsets) {
			if err = s.chain.set.checkLinksApplied(e); err == nil {
				err = s.chain.set.checkReadError(e, visit(e, offsets))
			}
		}
	}
	return err
}

// ForEachTraceID is segment.File.ForEachTraceID for the rows in offsets that can have an owner.
func (s *Snapshot) ForEachTraceID(offsets Range, visit func(ids [][16]byte) error) error {
	return s.forEachEntry(offsets, func(e *entry, offsets Range) error {
		if e.file.Header().PrecedesLinks() {
			return nil
		}
		return e.file.ForEachTraceID(offsets, visit)
	})
}

// SplitRows adds the rows in offsets to splitter, for the round attempt, with their owners and at the stamp of view.
// findOwners is split.Input.FindOwners for the IDs of ForEachTraceID.
func (s *Snapshot) SplitRows(splitter *split.Splitter, attempt uint64, partition uint32, offsets Range, view *tombstone.View, findOwners func(*[16]byte) ([]record.Owner, error)) error {
	return s.forEachEntry(offsets, func(e *entry, offsets Range) (err error) {
		stamp, _ := s.chain.set.getEntryState(e)
		if stamp.Rules > view.Stamp().Rules {
			return status.Errorf(status.Unavailable, "a segment has rules version %d, expected at most %d", stamp.Rules, view.Stamp().Rules)
		}
		// A split copies trace IDs, and the scan of the upgrade omits its output, which has the stamp of view.
		if stamp.Rules < view.Matcher().GetTraceUpgradeVersion() {
			return ErrUnresolvedSegment
		}
		view := view.LimitToStoredRecords(stamp.Sequence)
		input := &split.Input{
			File: e.file, Offsets: offsets, Partition: partition, ChecksAllRows: stamp.Rules < view.Stamp().Rules || e.file.Header().HasOutdatedNamings,
			Check: func(row *record.Row) (bool, error) { return s.chain.set.removals.checkRemoval(view, row, attempt) },
		}
		if !e.file.Header().PrecedesLinks() {
			// A new owner has met no tombstone, whatever the stamp of its row.
			input.FindOwners = func(traceID *[16]byte) (owners []record.Owner, isErased bool, err error) {
				owners, err = findOwners(traceID)
				for index := 0; err == nil && !isErased && index < len(owners); index++ {
					_, isErased, err = view.Lookup(owners[index].Digest)
				}
				return owners, isErased, err
			}
		}
		if !input.ChecksAllRows {
			if input.Erased, err = s.chain.set.removals.newRemovalPredicate(view, stamp.Sequence, attempt); err != nil {
				return err
			}
		}
		if err := splitter.AddFile(input); err != nil {
			return err
		}
		return s.chain.set.StoreDerivedLinks()
	})
}
