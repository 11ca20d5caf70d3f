package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/store"
)

// searchWindowAges splits a newest-first search into time windows, so that a
// search which the newest records satisfy does not plan the whole store.
var searchWindowAges = [...]time.Duration{2 * time.Hour, 16 * time.Hour, 128 * time.Hour}

// search finds the keys of the first rows, reading only the columns that the
// filters need, and then fetches those rows. A lookup does both at once.
func (s *scan) search(ctx context.Context) error {
	task := s.program.task
	startTime, endTime := task.StartTime, task.EndTime
	if from := task.From; from != nil && task.OldestFirst {
		startTime = max(startTime, from.Time)
	} else if from != nil && from.Time < math.MaxUint64 && (endTime == 0 || from.Time < endTime) {
		endTime = from.Time + 1
	}
	var windowStarts []uint64
	if !task.OldestFirst && !s.program.isLookup() {
		newest := min(uint64(max(s.server.now().UnixNano(), 0)), endTime-1)
		for _, age := range searchWindowAges {
			if newest > uint64(2*age) && newest-uint64(2*age) > startTime {
				windowStarts = append(windowStarts, newest-uint64(age))
			}
		}
	}
	var pages []page
	for _, windowStart := range append(windowStarts, startTime) {
		windowPages, err := s.planPages(ctx, windowStart, endTime)
		if err != nil {
			return err
		}
		if err := s.findTopKeys(ctx, windowPages, len(pages)); err != nil {
			return err
		}
		if pages, endTime = append(pages, windowPages...), windowStart; s.result.top.next != nil {
			break
		}
	}
	if s.program.hasFullSelection {
		return nil
	}
	return s.fetchTopRows(ctx, pages)
}

// findTopKeys sorts pages and adds their matches to the result, with page
// indexes that begin at firstPageIndex. It stops at the first page whose rows
// all come after those that the result holds.
func (s *scan) findTopKeys(ctx context.Context, pages []page, firstPageIndex int) error {
	task, top := s.program.task, &s.result.top
	// A rank is a time that ascends in result order.
	rankMask := uint64(math.MaxUint64)
	getFirstRank := func(page page) uint64 { return ^page.ref.MaxTime }
	if task.OldestFirst {
		rankMask, getFirstRank = 0, func(page page) uint64 { return page.ref.MinTime }
	}
	slices.SortFunc(pages, func(first, second page) int { return cmp.Compare(getFirstRank(first), getFirstRank(second)) })
	var maxRank atomic.Uint64
	maxRank.Store(math.MaxUint64)

	return s.runWorkers(ctx, len(pages), maxPagesPerTurn, func() worker {
		evaluator := s.program.newEvaluator()
		var candidates []topEntry
		return worker{
			isNeeded: func(index int) bool { return getFirstRank(pages[index]) <= maxRank.Load() },
			process: func(index int, buffer *store.PageBuffer) error {
				page := pages[index]
				rows, err := s.readPage(page, buffer, page.plan.ReadPage)
				if err != nil {
					return err
				}
				evaluator.beginPage()
				candidates = candidates[:0]
				rankLimit := maxRank.Load()
				for rowIndex := range rows {
					row := &rows[rowIndex]
					if row.Time^rankMask > rankLimit || !evaluator.matchRow(row) {
						continue
					}
					entry := topEntry{key: Cursor{row.Time, page.partition, row.Position}, pageIndex: firstPageIndex + index}
					if task.From != nil && top.precedes(entry.key, *task.From) {
						continue
					}
					if s.program.hasFullSelection {
						entry.row = new(row.Clone())
					}
					candidates = append(candidates, entry)
				}
				if len(candidates) > 0 {
					s.mutex.Lock()
					defer s.mutex.Unlock()
					for _, entry := range candidates {
						top.add(entry)
					}
					if top.next != nil {
						maxRank.Store(top.next.Time ^ rankMask)
					}
				}
				return nil
			},
		}
	})
}

// fetchTopRows replaces the keys in the result with whole rows. A row that was
// scrubbed since findTopKeys is left out.
func (s *scan) fetchTopRows(ctx context.Context, pages []page) error {
	top := &s.result.top
	keysByPage := map[int]map[record.Position]Cursor{}
	var pageIndexes []int
	for _, entry := range top.entries {
		if keysByPage[entry.pageIndex] == nil {
			keysByPage[entry.pageIndex] = map[record.Position]Cursor{}
			pageIndexes = append(pageIndexes, entry.pageIndex)
		}
		keysByPage[entry.pageIndex][entry.key.Position] = entry.key
	}
	top.entries = nil
	return s.runWorkers(ctx, len(pageIndexes), maxPagesPerTurn, func() worker {
		return worker{process: func(index int, buffer *store.PageBuffer) error {
			page, keys := pages[pageIndexes[index]], keysByPage[pageIndexes[index]]
			rows, err := s.readPage(page, buffer, page.plan.ReadFullPage)
			for rowIndex := range rows {
				if key, isSelected := keys[rows[rowIndex].Position]; isSelected {
					entry := topEntry{key: key, row: new(rows[rowIndex].Clone())}
					s.mutex.Lock()
					top.add(entry)
					s.mutex.Unlock()
				}
			}
			return err
		}}
	})
}
