package state

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/store"
)

// Range is the batches between two cuts, which become one segment.
type Range struct {
	// These fields change until the cut, and not after it.
	Offsets store.Range
	// Filtered is the stamp of the last erasure entry before the range.
	Filtered       watermark.Stamp
	Batches        []batches.Logged
	PayloadBytes   int
	ArrivalSeconds uint64
	// IsStored is set if a batch lacks its rows, because storage holds the range.
	IsStored bool
	// StartedAt and CutAt are the times at which this replica applied the first batch and the cut.
	StartedAt, CutAt time.Time
	// Proposed, unless nil, has the rows of batches that this replica proposed.
	Proposed *batches.ProposedRows
	// Unlisted has the entries that were applied with batches.ProposedEntry.HasUnlistedTraces. Most lose that a moment later.
	Unlisted []*batches.ProposedEntry
	// Listing changes after the cut, together with Proposed, if a leader has inherited the range.
	Listing Listing
}

// Listing tells whether Range.Proposed has every batch of a cut range, whoever has proposed it.
type Listing int

// The values of Listing.
const (
	NotListed Listing = iota
	Listed
	// ListingFailed leaves the link rows of the range to its segment.
	ListingFailed
)

func newRange(current State, now time.Time) *Range {
	return &Range{Offsets: store.Range{After: current.CutOffset}, Filtered: current.Erased, StartedAt: now}
}

func (s *Range) appendBatch(offset logpos.Offset, decoded *logentry.Entry) {
	s.Batches = append(s.Batches, batches.Logged{Offset: offset, ArrivalSeconds: decoded.Record.ArrivalSeconds, Payload: decoded.Payload, DroppedLinks: decoded.DroppedLinks})
	s.IsStored = s.IsStored || decoded.IsStored
	s.PayloadBytes += len(decoded.Payload) + len(decoded.DroppedLinks)
	s.ArrivalSeconds = max(s.ArrivalSeconds, decoded.Record.ArrivalSeconds)
}

// GetArrivalSpan returns the time from the oldest arrival of a batch to s.ArrivalSeconds.
func (s *Range) GetArrivalSpan() time.Duration {
	oldest := s.ArrivalSeconds
	for index := range s.Batches {
		oldest = min(oldest, s.Batches[index].ArrivalSeconds)
	}
	return time.Duration(s.ArrivalSeconds-oldest) * time.Second
}

// MeasureMemory returns the bytes of the entries of s and of its proposed rows.
func (s *Range) MeasureMemory() int64 {
	if s.Proposed == nil {
		return int64(s.PayloadBytes)
	}
	return int64(s.PayloadBytes) + s.Proposed.SizeBytes.Load()
}

// GetLastBatchOffset returns an offset that no applied record exceeds and that the next segment reaches.
func (m *Machine) GetLastBatchOffset() logpos.Offset {
	if m.Uncut != nil {
		return m.Uncut.Batches[len(m.Uncut.Batches)-1].Offset
	}
	return m.State.CutOffset
}

// SkipListedRanges returns the offset that segments must reach so that they and the Listed ranges have every link row through offset.
func (m *Machine) SkipListedRanges(offset logpos.Offset) logpos.Offset {
	for _, cutRange := range slices.Backward(m.Unbuilt) {
		if cutRange.Listing == Listed && cutRange.Offsets.After < offset && offset <= cutRange.Offsets.Through {
			offset = cutRange.Offsets.After
		}
	}
	return offset
}

// GetUnbuiltAge returns the age at now of the oldest batch that is in no segment.
func (m *Machine) GetUnbuiltAge(now time.Time) time.Duration {
	switch {
	case len(m.Unbuilt) > 0:
		return now.Sub(m.Unbuilt[0].StartedAt)
	case m.Uncut != nil:
		return now.Sub(m.Uncut.StartedAt)
	}
	return 0
}

// DiscardBuilt removes from m.Unbuilt the ranges that storage or a spill through spillThrough holds.
func (m *Machine) DiscardBuilt(spillThrough logpos.Offset) {
	covered := max(spillThrough, m.State.Durable)
	m.Unbuilt = slices.DeleteFunc(m.Unbuilt, func(cutRange *Range) bool { return cutRange.Offsets.Through <= covered })
}

// FindCheckpoint returns the newest cut through maxIndex whose records storage or a spill through spillThrough holds (I4).
func (m *Machine) FindCheckpoint(spillThrough logpos.Offset, maxIndex logpos.Index) (target Boundary, found bool) {
	for index := range m.Boundaries {
		candidate := &m.Boundaries[index]
		if candidate.State.CutOffset > max(spillThrough, m.State.Durable) || candidate.Index > maxIndex {
			break
		}
		target, found = *candidate, true
	}
	// The entry that states why the records are safe may follow the cut.
	target.State.Durable = m.State.Durable
	return target, found
}

// SetCheckpoint records that the log is deleted through target, a result of FindCheckpoint.
func (m *Machine) SetCheckpoint(target Boundary) {
	if target.State.Offset > m.Checkpoint.Offset {
		m.Checkpoint = target.State
	}
	m.Boundaries = slices.DeleteFunc(m.Boundaries, func(candidate Boundary) bool { return candidate.Index <= target.Index })
}
