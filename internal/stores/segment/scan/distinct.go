package scan

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
)

// A listing needs one row of each class. Once a scan has read all rows of a file, the Cache keeps the number of
// their classes and the pages in which each was first found. A later one stops when it has found as many. It
// reads and masks its rows as any scan does, so the Cache holds and yields nothing of an erased record.

// maxCoverClassCount bounds the memory of a distinctScan.
const maxCoverClassCount = 1 << 16

// classCover is the cached result of a complete scan. It is immutable.
type classCover struct {
	key        [16]byte
	generation uint64
	classCount int
	// pages is sorted.
	pages []uint32
}

// distinctScan is the state of a Scan with Selection.DistinctKey.
type distinctScan struct {
	// known is nil if the Cache has no cover.
	known      *classCover
	isComplete atomic.Bool
	// hasOmittedRow is set once the offsets or the mask have removed a row, whose class a cover would lack.
	hasOmittedRow atomic.Bool

	mutex sync.Mutex
	// hashes holds the classes so far, and is nil once they cannot be counted or are not needed.
	hashes map[uint64]struct{}
	// found is cached when no page is left, if isCacheable is set.
	found           classCover
	isCacheable     bool
	unreadPageCount int
}

func (s *Scan) getCoverKey() segment.CacheKey {
	return segment.CacheKey{File: s.file, Slot: segment.GetSlot(segment.SlotClassCover, s.selection.Signal, binary.LittleEndian.Uint32(s.selection.DistinctKey[:])>>8)}
}

// forEachDistinctPage is ForEachPage for a selection with a DistinctKey.
func (s *Scan) forEachDistinctPage(visitor pageVisitor) error {
	f, selection := s.file, s.selection
	d := &distinctScan{found: classCover{key: *selection.DistinctKey, generation: f.Generation()}}
	if cover, _ := f.Cache.Services.Get(s.getCoverKey()).(*classCover); cover != nil && cover.key == d.found.key && cover.generation == d.found.generation && s.subject == nil {
		d.known = cover
		d.isComplete.Store(cover.classCount == 0)
	}
	summary, visit := &f.Header().Signals[selection.Signal-1], visitor.visit
	d.isCacheable = d.known == nil && !selection.ReadsOnlyCover && s.subject == nil && selection.TraceID == nil &&
		selection.StartTime <= summary.MinTime && summary.MaxTime <= selection.EndTime-1 && summary.MaxTime < math.MaxUint64
	if s.distinct = d; d.known != nil || d.isCacheable {
		d.hashes = map[uint64]struct{}{}
	}
	visitor.visit = func(summary PageSummary) {
		d.unreadPageCount++
		visit(summary)
	}
	switch {
	case !selection.ReadsOnlyCover:
		return s.forEachSelectedPage(visitor)
	case d.known == nil:
		return nil
	}
	return f.WithSharedLock(func() error { return f.ForEachListedPage(d.known.pages, visitor.visitEntry) })
}

// HasEveryClass reports whether ReadDistinctRows has returned a row of each class of the file.
func (s *Scan) HasEveryClass() bool { return s.distinct != nil && s.distinct.isComplete.Load() }

// ReadDistinctRows is ReadPage for a selection with a DistinctKey. It omits a row if it has returned one of the same class.
func (s *Scan) ReadDistinctRows(number uint32, buffer *PageBuffer, c *Classifier) ([]record.Row, error) {
	if s.HasEveryClass() {
		return nil, nil
	}
	if c.scan != s {
		c.Reset()
		c.scan = s
	}
	rows, err := s.readPage(number, s.getColumns(), s.selection.AttributeKeys, buffer, nil, c)
	if err != nil {
		return nil, err
	}
	return rows, s.file.WithSharedLock(func() error {
		s.addClasses(number, c, len(rows))
		return nil
	})
}

// addClasses records the first rowCount of c.hashes. It requires the read lock.
func (s *Scan) addClasses(number uint32, c *Classifier, rowCount int) {
	d := s.distinct
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hashes == nil || rowCount > 0 && len(c.Classes) == 0 || len(d.hashes) > maxCoverClassCount || s.file.Generation() != d.found.generation {
		d.hashes = nil
		return
	}
	for _, hash := range c.hashes[:rowCount] {
		d.hashes[hash] = struct{}{}
	}
	if len(d.hashes) > d.found.classCount {
		d.found.classCount, d.found.pages = len(d.hashes), append(d.found.pages, number)
	}
	if d.known != nil && d.found.classCount == d.known.classCount {
		d.isComplete.Store(true)
	} else if d.unreadPageCount--; d.unreadPageCount > 0 {
		return
	} else if cover := new(d.found); d.isCacheable && !d.hasOmittedRow.Load() {
		slices.Sort(cover.pages)
		s.file.Cache.Services.Replace(s.getCoverKey(), cover, int64(4*cap(cover.pages)+segment.CacheEntryOverheadBytes))
	}
	d.hashes = nil
}
