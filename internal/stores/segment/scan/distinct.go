package scan

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// A listing needs one row of each class. Once a scan has read all rows of a file, the Cache keeps the hashes of
// their classes and the pages in which each was first found, until the next patch. A later one stops when any file has
// yielded each of those classes. It reads and masks its rows as any scan does, so it yields nothing of an erased record.

const (
	// maxCoverClassCount bounds the memory of a distinctScan, and maxSeenClassCount that of a ClassSet.
	maxCoverClassCount = 1 << 16
	maxSeenClassCount  = 4 * maxCoverClassCount
	// A cover of up to maxUnlistedPageCount pages is mostly skipped, so their entries are not read ahead.
	maxUnlistedPageCount = 32
)

// ClassSet holds the classes that the scans of one request have returned a row of. The zero value is empty.
type ClassSet struct {
	mutex  sync.RWMutex
	hashes map[uint64]struct{}
}

func (s *ClassSet) add(hashes []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	for index := 0; index < len(hashes) && len(s.hashes) < maxSeenClassCount; index++ {
		s.hashes[hashes[index]] = struct{}{}
	}
}

// countLeading returns how many of the first hashes s has.
func (s *ClassSet) countLeading(hashes []uint64) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index, hash := range hashes {
		if _, isSeen := s.hashes[hash]; !isSeen {
			return index
		}
	}
	return len(hashes)
}

// classCover is the cached result of a complete scan. It is immutable.
type classCover struct {
	key        [16]byte
	generation uint64
	hashes     []uint64
	// pages is sorted.
	pages []coverPage
}

// coverPage has the classes in a range of classCover.hashes.
type coverPage struct {
	number  uint32
	classes encoding.Span
}

// distinctScan is the state of a Scan with Selection.DistinctKey.
type distinctScan struct {
	// known is nil if the Cache has no cover. Selection.SeenClasses has the first seenCount of its hashes.
	known     *classCover
	seenCount atomic.Int64
	// hasOmittedRow is set once the offsets or the mask have removed a row, whose class a cover would lack.
	hasOmittedRow atomic.Bool

	mutex sync.Mutex
	// hashes holds the classes of found, and is nil once no cover can be made.
	hashes map[uint64]struct{}
	// found is cached when no page is left.
	found           classCover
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
	}
	summary, visit := &f.Header().Signals[selection.Signal-1], visitor.visit
	isCacheable := d.known == nil && !selection.ReadsOnlyCover && s.subject == nil && selection.TraceID == nil &&
		selection.StartTime <= summary.MinTime && summary.MaxTime <= selection.EndTime-1 && summary.MaxTime < math.MaxUint64
	if s.distinct = d; isCacheable {
		d.hashes = map[uint64]struct{}{}
	}
	visitor.visit = func(summary PageSummary) {
		d.unreadPageCount++
		visit(summary)
	}
	switch {
	case !selection.ReadsOnlyCover:
		return s.forEachSelectedPage(visitor)
	case d.known == nil || s.HasEveryClass():
		return nil
	}
	numbers := make([]uint32, len(d.known.pages))
	for index, listed := range d.known.pages {
		if numbers[index] = listed.number; len(numbers) <= maxUnlistedPageCount {
			visit(PageSummary{Number: listed.number, MinTime: summary.MinTime, MaxTime: summary.MaxTime})
		}
	}
	if len(numbers) <= maxUnlistedPageCount {
		return nil
	}
	return f.WithSharedLock(func() error { return f.ForEachListedPage(numbers, visitor.visitEntry) })
}

// HasEveryClass reports whether ReadDistinctRows has returned, from any file, a row of each class of this one.
func (s *Scan) HasEveryClass() bool {
	d := s.distinct
	if d == nil || d.known == nil {
		return false
	}
	count := d.seenCount.Load()
	count += int64(s.selection.SeenClasses.countLeading(d.known.hashes[count:]))
	d.seenCount.Store(count)
	return int(count) == len(d.known.hashes)
}

// needsPage reports whether the page with number may add a class.
func (s *Scan) needsPage(number uint32) bool {
	if d := s.distinct; d != nil && d.known != nil && s.selection.ReadsOnlyCover {
		index, _ := slices.BinarySearchFunc(d.known.pages, number, func(p coverPage, number uint32) int { return cmp.Compare(p.number, number) })
		classes := d.known.pages[index].classes
		return s.selection.SeenClasses.countLeading(d.known.hashes[classes.Start:classes.End]) < classes.Length()
	}
	return !s.HasEveryClass()
}

// ReadDistinctRows is ReadPage for a selection with a DistinctKey. It omits a row if it has returned one of the same class.
func (s *Scan) ReadDistinctRows(number uint32, buffer *PageBuffer, c *Classifier) ([]record.Row, error) {
	if !s.needsPage(number) {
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
	if len(c.Classes) > 0 {
		s.selection.SeenClasses.add(c.hashes[:len(rows)])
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
	start := len(d.found.hashes)
	for _, hash := range c.hashes[:rowCount] {
		if _, isKnown := d.hashes[hash]; !isKnown {
			d.hashes[hash], d.found.hashes = struct{}{}, append(d.found.hashes, hash)
		}
	}
	if end := len(d.found.hashes); end > start {
		d.found.pages = append(d.found.pages, coverPage{number, encoding.Span{Start: uint32(start), End: uint32(end)}})
	}
	if d.unreadPageCount--; d.unreadPageCount > 0 {
		return
	}
	if cover := new(d.found); !d.hasOmittedRow.Load() {
		slices.SortFunc(cover.pages, func(first, second coverPage) int { return cmp.Compare(first.number, second.number) })
		s.file.Cache.Services.Replace(s.getCoverKey(), cover, int64(8*cap(cover.hashes)+12*cap(cover.pages)+segment.CacheEntryOverheadBytes))
	}
	d.hashes = nil
}
