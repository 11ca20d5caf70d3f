package execute

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/store"
)

// ranking maps a time to a rank, which ascends in result order. With ignoresTime all ranks are equal.
type ranking struct{ oldestFirst, ignoresTime bool }

func getRanking(t *plan.Task) ranking { return ranking{t.Search.OldestFirst, t.Search.SlowestFirst} }

func (r ranking) getRank(time uint64) uint64 {
	if r.ignoresTime {
		return 0
	} else if r.oldestFirst {
		return time
	}
	return ^time
}

func (r ranking) getFirstRank(minTime, maxTime uint64) uint64 {
	return min(r.getRank(minTime), r.getRank(maxTime))
}

// computeRowLimits returns the number of rows that a search returns from each window, and
// under window 0 from the partitions. Fetching a row decodes its page, which is most of the
// cost of a search. The result is nil if only task.Search.Limit applies.
func (s *scan) computeRowLimits() map[layout.WindowID]int {
	// The margin covers the rows of one batch or one trace, which are in one source.
	const marginRowCount = 10
	task := s.program.Task
	if task.Search.PartitionCount == 0 || s.program.IsLookup() {
		return nil
	}
	shares, limits := map[layout.WindowID]float64{}, map[layout.WindowID]int{}
	for _, source := range s.sources {
		shares[source.shard.Window] += float64(task.Search.Limit) / float64(source.peerCount)
	}
	for window, share := range shares {
		limits[window] = min(task.Search.Limit, int(1.1*share+2*math.Sqrt(share))+marginRowCount)
	}
	return limits
}

// applyRowLimits ends the result before the first key that exceeds one of limits, which it modifies.
func (s *scan) applyRowLimits(limits map[layout.WindowID]int) {
	top := &s.result.top
	for _, entry := range slices.SortedFunc(slices.Values(top.entries), func(first, second topEntry) int {
		if top.precedes(first.key, second.key) {
			return -1
		}
		return 1
	}) {
		window := entry.page.source.shard.Window
		if limits[window]--; limits[window] < 0 {
			top.exclude(entry.key)
			return
		}
	}
}

// search finds the keys of the first rows, reading only the columns that the
// filters need, and then fetches those rows. A lookup does both at once, and
// so does a search by service until it has enough rows.
func (s *scan) search(ctx context.Context) error {
	task, top, limits := s.program.Task, &s.result.top, s.computeRowLimits()
	if len(limits) > 0 {
		top.limit = slices.Max(slices.Collect(maps.Values(limits)))
	}
	if task.Search.Until != nil {
		top.exclude(*task.Search.Until)
	}
	order := getRanking(task)
	parts, err := s.splitSources()
	if err != nil {
		return err
	}
	queue := newPartQueue(parts, order)
	// The first batch has a segment for each source of the first window, or for each partition.
	batchSize := 0
	for index := 0; index < len(s.sources) && len(parts) > 0; index++ {
		if s.sources[index].shard.Window == queue.parts[0].source.shard.Window {
			batchSize++
		}
	}
	// The batches grow, so a search that the first segments satisfy plans no others.
	for ; ; batchSize = 2 * len(parts) {
		maxRank := uint64(math.MaxUint64)
		if top.next != nil {
			maxRank, s.minDuration = order.getRank(top.next.Time), top.next.Duration
		}
		if parts = queue.takeBatch(batchSize, top.limit+1-len(top.entries), maxRank); len(parts) == 0 {
			break
		}
		plans, err := s.planParts(ctx, parts)
		if err != nil {
			return err
		}
		if err := s.findTopKeys(ctx, listPages(plans)); err != nil {
			return err
		}
	}
	if len(limits) > 1 {
		s.applyRowLimits(limits)
	}
	if s.program.HasFullSelection {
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
	task, top, order := s.program.Task, &s.result.top, getRanking(s.program.Task)
	getFirstRank := func(page page) uint64 { return order.getFirstRank(page.ref.MinTime, page.ref.MaxTime) }
	var maxRank, minDuration atomic.Uint64
	maxRank.Store(math.MaxUint64)
	if top.next != nil {
		maxRank.Store(order.getRank(top.next.Time))
	}
	isNeeded := func(index int) bool { return getFirstRank(pages[index]) <= maxRank.Load() }
	if task.Search.SlowestFirst {
		minDuration.Store(s.minDuration)
		pages = sortPages(pages, func(page page) uint64 { return ^page.ref.MaxDuration }, math.MaxUint64)
		isNeeded = func(index int) bool { return pages[index].ref.MaxDuration >= minDuration.Load() }
	} else {
		pages = sortPages(pages, getFirstRank, maxRank.Load())
	}

	return s.runWorkers(ctx, len(pages), func() worker {
		evaluator := s.program.NewEvaluator()
		var candidates []topEntry
		return worker{
			isNeeded: isNeeded,
			process: func(index int, buffer *store.PageBuffer) error {
				page := pages[index]
				read, readsWholeRows := page.plan.ReadPage, s.program.HasFullSelection
				if !readsWholeRows && s.program.IsFullyIndexed && !order.ignoresTime && maxRank.Load() == math.MaxUint64 {
					read, readsWholeRows = page.plan.ReadFullPage, true
				}
				rows, err := s.readPage(pages, index, buffer, read)
				if err != nil {
					return err
				}
				evaluator.BeginPage()
				candidates = candidates[:0]
				rankLimit, durationLimit := maxRank.Load(), minDuration.Load()
				for rowIndex := range rows {
					row := &rows[rowIndex]
					if order.getRank(row.Time) > rankLimit || row.Duration < durationLimit || !evaluator.MatchRow(row) {
						continue
					}
					entry := topEntry{key: top.getKey(row), page: page}
					if task.Search.From != nil && top.precedes(entry.key, *task.Search.From) {
						continue
					}
					if readsWholeRows {
						entry.row = s.copyRow(row)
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
						minDuration.Store(top.next.Duration)
					}
					return s.chargeResultLocked()
				}
				return nil
			},
		}
	})
}

// copyRow returns the row for a topEntry, which the caller adds while row is valid.
func (s *scan) copyRow(row *record.Row) *record.Row {
	switch {
	case s.program.Task.Search.OmitsContent:
		return &record.Row{Signal: row.Signal, Position: row.Position, Time: row.Time, Duration: row.Duration, TraceID: row.TraceID}
	case s.result.top.sharesResourceOf(row):
		return row
	}
	return new(row.Clone())
}

// fetchTopRows replaces the keys in the result with whole rows. A row that was
// scrubbed since findTopKeys is left out.
func (s *scan) fetchTopRows(ctx context.Context) error {
	top := &s.result.top
	keysByPage := map[page]map[query.Cursor]bool{}
	var pages []page
	entries := top.entries
	top.entries, top.sizeBytes = nil, 0
	for _, entry := range entries {
		if entry.row != nil {
			top.add(entry)
			continue
		}
		if keysByPage[entry.page] == nil {
			keysByPage[entry.page] = map[query.Cursor]bool{}
			pages = append(pages, entry.page)
		}
		keysByPage[entry.page][entry.key] = true
	}
	return s.runWorkers(ctx, len(pages), func() worker {
		return worker{process: func(index int, buffer *store.PageBuffer) error {
			page, keys := pages[index], keysByPage[pages[index]]
			rows, err := s.readPage(pages, index, buffer, page.plan.ReadFullPage)
			for rowIndex := range rows {
				if key := top.getKey(&rows[rowIndex]); keys[key] {
					entry := topEntry{key: key, row: s.copyRow(&rows[rowIndex])}
					s.mutex.Lock()
					top.add(entry)
					s.mutex.Unlock()
				}
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return cmp.Or(err, s.chargeResultLocked())
		}}
	})
}
