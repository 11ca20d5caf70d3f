package execute

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/segment"
	segmentscan "github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// These bound the segments whose page lists are in memory at once. A single segment may have more pages.
const (
	maxPartsPerPlan    = 64
	maxCountPlanFactor = 8
	maxPagesPerPlan    = 1 << 20
	// A scan without an index lists every page, and keeps the list while it waits behind other long scans.
	maxPagesPerUnindexedPlan = 1 << 16
)

// indexedColumns are those that a count by service and status selects.
const indexedColumns = segment.ColumnResource | segment.ColumnAttributes | segment.ColumnStatus

// prefetchPageCount disk reads of a scan can be in flight.
const prefetchPageCount = 32

// scan runs one request on the sources of one node.
type scan struct {
	server  *Server
	caller  cluster.NodeID
	program *plan.Program
	monitor *expression.RegexMonitor
	// traces, unless nil, restricts the rows.
	traces  *store.TraceFilter
	writer  *frameWriter
	pin     fanout.Pin
	sources []source
	report  fanout.Report
	// hasRun is set while result and runError are those of run under program.
	hasRun   bool
	runError error

	memory reservation
	// admission is the channel of the workerPool of which the scan holds an element, or nil.
	admission       chan struct{}
	busyNanoseconds atomic.Int64
	// maskSlot is admission during runMaskPass, and else nil.
	maskSlot chan struct{}

	// mutex guards result, resultBytes, its size in memory, and services while workers run.
	// regexBytes is the usage of memory without a result.
	regexBytes int

	mutex       sync.Mutex
	result      *partialResult
	resultBytes int
	// services holds what the count indexes have added to a count, until countServices.
	services store.GroupCounts
	// minDuration is the least duration that can still reach the result of task.Search.SlowestFirst.
	minDuration uint64
	// sent serves task.Stream.Distinct.
	sent rowSet
	// readsOnlyCover is the field of the selection, during the first pass of streamDistinct.
	readsOnlyCover bool
	// seenClasses is that of the selection, during streamDistinct.
	seenClasses *segmentscan.ClassSet
}

// page is one page of one source.
type page struct {
	plannedPart
	ref *store.PageRef
}

// compile sets s.program, and charges its regular expressions first.
func (s *scan) compile(task *plan.Task, view *tombstone.View) error {
	if s.program == nil {
		var err error
		if s.regexBytes, err = task.MeasureRegexes(); err != nil {
			return err
		} else if err := s.memory.add(s.regexBytes); err != nil {
			return err
		}
	}
	program, err := plan.Compile(task, view)
	if err == nil {
		expression.MonitorRegexes(program.Conditions, s.monitor)
		s.program, program.Monitor = program, s.monitor
	}
	return err
}

// updateView makes s mask with the newest tombstones of the node.
func (s *scan) updateView() error {
	if view := s.server.tombstones.View(); view != s.program.View {
		s.discardResult()
		return s.compile(s.program.Task, view)
	}
	return nil
}

func (s *scan) release() {
	s.memory.release()
	for _, source := range s.sources {
		source.snapshot.Release()
	}
}

// runOnce is run, unless s has its result.
func (s *scan) runOnce(ctx context.Context) error {
	if !s.hasRun {
		s.hasRun, s.runError = true, s.run(ctx)
	}
	return s.runError
}

// discardResult makes the next runOnce start again.
func (s *scan) discardResult() {
	if s.hasRun {
		s.memory.resetUsage(s.regexBytes)
		s.hasRun, s.result, s.resultBytes, s.services, s.minDuration = false, newPartialResult(s.program.Task), 0, store.GroupCounts{}, 0
	}
}

func (s *scan) run(ctx context.Context) error {
	defer s.releaseAdmission()
	task := s.program.Task
	var read func(context.Context, []plannedPart) error
	switch task.Operation {
	case plan.OperationSearch:
		return s.search(ctx)
	case plan.OperationCount:
		read = s.count
	case plan.OperationKeys:
		read = s.collectKeys
	case plan.OperationStream:
		if s.program.Selection.DistinctKey != nil {
			return s.streamDistinct(ctx)
		}
		if read = s.stream; task.Stream.PacksPoints && s.program.Selection.Projection != nil {
			read = s.streamPackedPoints
		}
	case plan.OperationWindows:
		return s.listWindows()
	default:
		return status.Errorf(status.InvalidArgument, "operation %q is unknown", task.Operation)
	}
	maxPartCount := maxPartsPerPlan
	if task.Operation == plan.OperationCount && s.program.Selection.NeedsOnlyServiceName {
		// The count index counts a run in less time than a worker takes to start and finish a batch.
		maxPartCount *= min(cap(s.server.workers.buffers), maxCountPlanFactor)
	}
	if err := s.readParts(ctx, maxPartCount, read); err != nil {
		return err
	}
	if task.Operation == plan.OperationCount {
		return s.countServices()
	}
	return nil
}

// readParts calls read with the plans of all sources, up to maxPartCount at a time.
func (s *scan) readParts(ctx context.Context, maxPartCount int, read func(context.Context, []plannedPart) error) error {
	parts, err := s.splitSources()
	if err != nil {
		return err
	}
	return s.readBatches(ctx, parts, maxPartCount, read)
}

func (s *scan) readBatches(ctx context.Context, parts []sourcePart, maxPartCount int, read func(context.Context, []plannedPart) error) error {
	maxPageCount, selection := maxPagesPerPlan, &s.program.Selection
	isCountedByIndex := selection.UsesGroupCounts && selection.NeedsOnlyServiceName && selection.Columns&^indexedColumns == 0
	if !isCountedByIndex && len(selection.ServiceNames) == 0 && s.traces == nil && !s.readsOnlyCover {
		maxPageCount = maxPagesPerUnindexedPlan
	}
	for len(parts) > 0 {
		batchSize := limitBatchSize(parts, maxPartCount, maxPageCount)
		plans, err := s.planParts(ctx, parts[:batchSize])
		parts = parts[batchSize:]
		if err == nil {
			err = read(ctx, plans)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sourcePart is what one Plan covers.
type sourcePart struct {
	source  *source
	traceID *[16]byte
	// SegmentRef has no PageCount and no bounds of time if the part is a whole source.
	store.SegmentRef
	// slice is nil unless a search plans the segment in several steps.
	slice *timeSlice
}

// splitSources returns disjoint parts that hold every match: one for each segment, or for a
// lookup one for each source and trace. A search by subject can stop between the segments of shards.
func (s *scan) splitSources() ([]sourcePart, error) {
	var parts []sourcePart
	task, selection := s.program.Task, s.program.Selection
	for index := range s.sources {
		source := &s.sources[index]
		if source.offsets.Through <= source.offsets.After || (selection.EndTime != 0 && selection.StartTime >= selection.EndTime) {
			continue
		}
		part := sourcePart{source: source, traceID: selection.TraceID}
		part.Offsets, part.MaxTime, part.MaxRowCount = source.offsets, math.MaxUint64, math.MaxInt32
		switch {
		case len(task.TraceIDs) > 0:
			for index := range task.TraceIDs {
				part.traceID = &task.TraceIDs[index]
				parts = append(parts, part)
			}
		case s.program.IsLookup() && (source.isPartition() || task.Operation != plan.OperationSearch || selection.TraceID != nil):
			parts = append(parts, part)
		default:
			selection.Offsets = source.offsets
			segments, err := source.snapshot.ListSegments(selection, s.program.View)
			if err != nil {
				return nil, fmt.Errorf("plan %v: %w", source, err)
			}
			for _, part.SegmentRef = range segments {
				parts = append(parts, part)
			}
		}
	}
	return parts, nil
}

// limitBatchSize returns how many of the first parts to plan at once: from 1 to maxCount.
func limitBatchSize(parts []sourcePart, maxCount, maxPageCount int) int {
	count, pageCount := 1, parts[0].PageCount
	for ; count < min(maxCount, len(parts)); count++ {
		if pageCount += parts[count].PageCount; pageCount > maxPageCount {
			break
		}
	}
	return count
}

// plannedPart is the Plan of a sourcePart.
type plannedPart struct {
	source *source
	plan   *store.Plan
}

func (s *scan) planParts(ctx context.Context, parts []sourcePart) ([]plannedPart, error) {
	plans := make([]plannedPart, len(parts))
	return plans, s.runWorkers(ctx, len(parts), func() worker {
		return worker{process: func(index int, _ *store.PageBuffer) error {
			part, selection := &parts[index], s.program.Selection
			selection.Offsets, selection.TraceID, selection.ReadsOnlyCover = part.Offsets, part.traceID, s.readsOnlyCover
			selection.SeenClasses = s.seenClasses
			selection.MinDuration = max(selection.MinDuration, s.minDuration)
			if !part.source.isPartition() {
				selection.PartitionOffsets = s.pin.PartitionOffsets
			}
			if part.slice != nil {
				selection.PageTimes = &part.slice.times
			}
			plan, err := part.source.snapshot.PlanTraces(selection, s.program.View, s.traces)
			if err != nil {
				return fmt.Errorf("plan %v: %w", part.source, err)
			}
			if part.slice != nil {
				plan.Pages, part.slice.isLast = part.slice.retainNewPages(plan.Pages), !plan.UsedPageTimes
			}
			plans[index] = plannedPart{part.source, plan}
			return nil
		}}
	})
}

func listPages(plans []plannedPart) []page {
	var pages []page
	for _, part := range plans {
		pages = slices.Grow(pages, len(part.plan.Pages))
		for index := range part.plan.Pages {
			pages = append(pages, page{part, &part.plan.Pages[index]})
		}
	}
	return pages
}

// readMatches calls visit for each row of pages[pageIndex] that passes evaluator.
func (s *scan) readMatches(pages []page, pageIndex int, buffer *store.PageBuffer, evaluator *expression.Evaluator, visit func(*record.Row) error) error {
	rows, err := s.readPage(pages, pageIndex, buffer, pages[pageIndex].plan.ReadPage)
	if err != nil {
		return err
	}
	evaluator.BeginPage()
	for index := range rows {
		if row := &rows[index]; evaluator.MatchRow(row) {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPage reads pages[index], and prefetches the pages that follow.
func (s *scan) readPage(pages []page, index int, buffer *store.PageBuffer, read func(store.PageRef, *store.PageBuffer) ([]record.Row, error)) ([]record.Row, error) {
	first, page := index+prefetchPageCount, pages[index]
	if index == 0 {
		first = 1
	}
	for ahead := first; ahead <= index+prefetchPageCount && ahead < len(pages); ahead++ {
		pages[ahead].plan.PrefetchPage(*pages[ahead].ref)
	}
	s.server.pageCount.Inc()
	rows, err := read(*page.ref, buffer)
	if err != nil {
		return nil, fmt.Errorf("read %v: %w", page.source, err)
	}
	if page.source.isPartition() && !s.program.Selection.OmitPosition {
		for index := range rows {
			rows[index].Position.Partition = uint32(page.source.partition)
		}
	}
	return rows, nil
}

func (s *scan) collectKeys(ctx context.Context, plans []plannedPart) error {
	pages := listPages(plans)
	return s.runWorkers(ctx, len(pages), func() worker {
		evaluator, collector := s.program.NewEvaluator(), new(expression.KeyCollector)
		return worker{
			process: func(index int, buffer *store.PageBuffer) error {
				collector.Resources.BeginPage()
				return s.collectGroups(&collector.Groups, func() error { return s.readMatches(pages, index, buffer, evaluator, collector.AddRow) })
			},
			finish: func() error { return s.takeGroupsLocked(&collector.Groups) },
		}
	})
}

// stream sends one frame for each page with matches. A worker that waits for a
// slow receiver holds no buffer.
func (s *scan) stream(ctx context.Context, plans []plannedPart) error {
	pages := listPages(plans)
	return s.runWorkers(ctx, len(pages), func() worker {
		var (
			evaluator  = s.program.NewEvaluator()
			matches    []record.Row
			classifier store.Classifier
		)
		return s.newStreamWorker(func(index int, buffer *store.PageBuffer) ([]record.Row, error) {
			read := pages[index].plan.ReadPage
			if s.program.Selection.DistinctKey != nil {
				read = func(ref store.PageRef, buffer *store.PageBuffer) ([]record.Row, error) {
					return pages[index].plan.ReadDistinctRows(ref, buffer, &classifier)
				}
			}
			rows, err := s.readPage(pages, index, buffer, read)
			evaluator.BeginPage()
			matches = matches[:0]
			for rowIndex := range rows {
				if row := &rows[rowIndex]; s.program.Task.Stream.TraceClass.Contains(&row.TraceID) && evaluator.MatchRow(row) {
					matches = append(matches, rows[rowIndex])
				}
			}
			if task := s.program.Task; task.Stream.Distinct {
				matches = s.sent.retainNew(matches, task.Stream.Columns)
			}
			return matches, err
		})
	})
}

// newStreamWorker returns the worker that sends what read returns for each page.
func (s *scan) newStreamWorker(read func(index int, buffer *store.PageBuffer) ([]record.Row, error)) worker {
	// frames holds those of one turn, which share a write.
	var frames []byte
	return worker{
		process: func(index int, buffer *store.PageBuffer) error {
			rows, err := read(index, buffer)
			if err == nil && len(rows) > 0 {
				frames = appendRowFrame(frames, rows)
			}
			return err
		},
		isFull: func() bool { return len(frames) >= streamWriteBytes },
		endTurn: func(ctx context.Context) (err error) {
			if len(frames) > 0 {
				err = s.writer.writeBytes(ctx, frames)
			}
			// It could otherwise keep the memory of a large record.
			if frames = frames[:0]; cap(frames) > rowFrameBytes {
				frames = nil
			}
			return err
		},
	}
}
