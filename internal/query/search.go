package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/store"
)

// ranking maps a time to a rank, which ascends in result order.
type ranking struct{ oldestFirst bool }

func (r ranking) getRank(time uint64) uint64 {
	if r.oldestFirst {
		return time
	}
	return ^time
}

func (r ranking) getFirstRank(minTime, maxTime uint64) uint64 {
	return min(r.getRank(minTime), r.getRank(maxTime))
}

// getNodeLimit returns the number of rows that a search of targetCount partitions
// returns. Fetching a row decodes its page, which is most of the cost of a search.
func (p *program) getNodeLimit(targetCount int) int {
	// The margin covers the rows of one batch, which are in one partition.
	const marginRowCount = 10
	if p.task.PartitionCount == 0 || p.isLookup() {
		return p.task.Limit
	}
	share := float64(p.task.Limit*targetCount) / float64(p.task.PartitionCount)
	return min(p.task.Limit, int(1.1*share+2*math.Sqrt(share))+marginRowCount)
}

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
	order := ranking{task.OldestFirst}
	getFirstRank := func(part sourcePart) uint64 { return order.getFirstRank(part.minTime, part.maxTime) }
	parts, err := s.splitSources(startTime, endTime)
	if err != nil {
		return err
	}
	slices.SortFunc(parts, func(first, second sourcePart) int { return cmp.Compare(getFirstRank(first), getFirstRank(second)) })
	// The batches grow, so a search that the first segments satisfy plans no others.
	for batchSize := len(s.sources); len(parts) > 0; batchSize *= 2 {
		if next := s.result.top.next; next != nil && getFirstRank(parts[0]) > order.getRank(next.Time) {
			break
		}
		batchSize = min(batchSize, maxPartsPerPlan, len(parts))
		plans, err := s.planParts(ctx, parts[:batchSize])
		if err != nil {
			return err
		}
		if err := s.findTopKeys(ctx, listPages(plans)); err != nil {
			return err
		}
		parts = parts[batchSize:]
	}
	if s.program.hasFullSelection {
		return nil
	}
	return s.fetchTopRows(ctx)
}

// sortPages returns those of pages whose rank is at most maxRank, in the order of their ranks.
func sortPages(pages []page, getRank func(page) uint64, maxRank uint64) []page {
	type rankedPage struct {
		rank  uint64
		index int
	}
	ranked := make([]rankedPage, 0, len(pages))
	for index, page := range pages {
		if rank := getRank(page); rank <= maxRank {
			ranked = append(ranked, rankedPage{rank, index})
		}
	}
	slices.SortFunc(ranked, func(first, second rankedPage) int { return cmp.Compare(first.rank, second.rank) })
	sorted := make([]page, len(ranked))
	for position, page := range ranked {
		sorted[position] = pages[page.index]
	}
	return sorted
}

// findTopKeys adds the matches in pages to the result. It stops at the first
// page whose rows all come after those that the result holds.
func (s *scan) findTopKeys(ctx context.Context, pages []page) error {
	task, top, order := s.program.task, &s.result.top, ranking{s.program.task.OldestFirst}
	getFirstRank := func(page page) uint64 { return order.getFirstRank(page.ref.MinTime, page.ref.MaxTime) }
	var maxRank atomic.Uint64
	maxRank.Store(math.MaxUint64)
	if top.next != nil {
		maxRank.Store(order.getRank(top.next.Time))
	}
	pages = sortPages(pages, getFirstRank, maxRank.Load())

	return s.runWorkers(ctx, len(pages), func() worker {
		evaluator := s.program.newEvaluator()
		var candidates []topEntry
		return worker{
			isNeeded: func(index int) bool { return getFirstRank(pages[index]) <= maxRank.Load() },
			process: func(index int, buffer *store.PageBuffer) error {
				page := pages[index]
				rows, err := s.readPage(pages, index, buffer, page.plan.ReadPage)
				if err != nil {
					return err
				}
				evaluator.beginPage()
				candidates = candidates[:0]
				rankLimit := maxRank.Load()
				for rowIndex := range rows {
					row := &rows[rowIndex]
					if order.getRank(row.Time) > rankLimit || !evaluator.matchRow(row) {
						continue
					}
					entry := topEntry{key: Cursor{row.Time, page.partition, row.Position}, page: page}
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
						maxRank.Store(order.getRank(top.next.Time))
					}
					return s.chargeResult()
				}
				return nil
			},
		}
	})
}

// fetchTopRows replaces the keys in the result with whole rows. A row that was
// scrubbed since findTopKeys is left out.
func (s *scan) fetchTopRows(ctx context.Context) error {
	top := &s.result.top
	keysByPage := map[page]map[record.Position]Cursor{}
	var pages []page
	for _, entry := range top.entries {
		if keysByPage[entry.page] == nil {
			keysByPage[entry.page] = map[record.Position]Cursor{}
			pages = append(pages, entry.page)
		}
		keysByPage[entry.page][entry.key.Position] = entry.key
	}
	top.entries = nil
	return s.runWorkers(ctx, len(pages), func() worker {
		return worker{process: func(index int, buffer *store.PageBuffer) error {
			page, keys := pages[index], keysByPage[pages[index]]
			rows, err := s.readPage(pages, index, buffer, page.plan.ReadFullPage)
			for rowIndex := range rows {
				if key, isSelected := keys[rows[rowIndex].Position]; isSelected {
					entry := topEntry{key: key, row: new(rows[rowIndex].Clone())}
					s.mutex.Lock()
					top.add(entry)
					s.mutex.Unlock()
				}
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return cmp.Or(err, s.chargeResult())
		}}
	})
}
