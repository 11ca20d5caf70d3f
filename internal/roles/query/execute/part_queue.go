package execute

import (
	"container/heap"
	"slices"

	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
)

// minSliceRowCount rows are listed in about the time that planning a segment takes anyway.
const minSliceRowCount = 1 << 15

// timeSlice is the part of one segment that a search plans next. Most pages of a
// block span its whole hour, so only its time table tells which have the first rows.
type timeSlice struct {
	times segment.TimeRange
	// listedPages has a bit for each page of the earlier slices. A page is read once, for all of its times.
	listedPages []uint64
	// isLast is set if no page is left for other times.
	isLast bool
}

func (s *timeSlice) retainNewPages(pages []store.PageRef) []store.PageRef {
	return slices.DeleteFunc(pages, func(page store.PageRef) bool {
		word, bit := int(page.Number/64), uint64(1)<<(page.Number%64)
		s.listedPages = append(s.listedPages, make([]uint64, max(word+1-len(s.listedPages), 0))...)
		isListed := s.listedPages[word]&bit != 0
		s.listedPages[word] |= bit
		return isListed
	})
}

// partQueue is a heap of the parts that a search has not planned completely, by their first rank.
type partQueue struct {
	parts []sourcePart
	order ranking
}

func newPartQueue(parts []sourcePart, order ranking) *partQueue {
	queue := &partQueue{parts, order}
	heap.Init(queue)
	return queue
}

func (q *partQueue) getFirstRank(index int) uint64 {
	return q.order.getFirstRank(q.parts[index].MinTime, q.parts[index].MaxTime)
}

func (q *partQueue) Len() int { return len(q.parts) }

func (q *partQueue) Less(first, second int) bool {
	return q.getFirstRank(first) < q.getFirstRank(second)
}

func (q *partQueue) Swap(first, second int) {
	q.parts[first], q.parts[second] = q.parts[second], q.parts[first]
}

func (q *partQueue) Push(part any) { q.parts = append(q.parts, part.(sourcePart)) }

func (q *partQueue) Pop() any {
	part := q.parts[len(q.parts)-1]
	q.parts = q.parts[:len(q.parts)-1]
	return part
}

// takeBatch returns the next slice of the first parts whose rank is at most maxRank: partCount of them, or
// more if those cannot have missingRowCount rows, and at most maxPartsPerPlan. They are valid until the next call.
func (q *partQueue) takeBatch(partCount, missingRowCount int, maxRank uint64) (batch []sourcePart) {
	for pageCount := 0; len(q.parts) > 0 && len(batch) < maxPartsPerPlan && (len(batch) < partCount || missingRowCount > 0) && q.getFirstRank(0) <= maxRank; {
		if slice := q.parts[0].slice; slice != nil && slice.isLast {
			heap.Pop(q)
			continue
		}
		if pageCount += q.parts[0].PageCount; pageCount > maxPagesPerPlan && len(batch) > 0 {
			break
		}
		missingRowCount = max(missingRowCount-q.parts[0].MaxRowCount, 0)
		batch = append(batch, heap.Pop(q).(sourcePart))
	}
	for index := 0; index < len(batch) && !q.order.ignoresTime; index++ {
		part := &batch[index]
		times := part.CutSlice(minSliceRowCount, q.order.oldestFirst)
		if !part.IsEmpty() {
			if part.slice == nil {
				part.slice = new(timeSlice)
			}
			heap.Push(q, *part)
		}
		if part.slice != nil {
			part.slice.times = times
		}
	}
	return batch
}
