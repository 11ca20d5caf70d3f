package plan

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Program is a task compiled for one node. It is immutable.
type Program struct {
	expression.Pushdown
	Task *Task
	View *tombstone.View
	// Monitor is that of conditions, or nil.
	Monitor *expression.RegexMonitor
	// subjects holds the subject filters that selection does not apply.
	subjects         []expression.SubjectFilter
	HasFullSelection bool
	// pageConditions holds those that a row from a page can fail.
	pageConditions []*expression.Condition
}

// Compile returns the Program of task under view, or status.InvalidArgument.
func Compile(task *Task, view *tombstone.View) (*Program, error) {
	p := &Program{Task: task, View: view}
	p.Selection = store.Selection{Signal: task.Signal, StartTime: task.StartTime, EndTime: task.EndTime}
	p.Selection.NeedsOnlyServiceName = true
	p.narrowTimeRange()
	if err := p.AddFilters(task.Filters); err != nil {
		return nil, err
	}
	for _, subject := range task.Subjects {
		if p.Selection.Subject == nil && !subject.IsNegated {
			p.Selection.Subject, p.Selection.SubjectKey = &subject.Digest, subject.Key
		} else {
			p.subjects = append(p.subjects, subject)
		}
	}
	for _, key := range task.Count.GroupBy {
		p.AddKey(key)
	}
	listsDurations := task.Count.MeasuresDuration(task.Signal) && p.Selection.Columns&segment.ColumnDuration == 0
	if task.Count.Measure != nil {
		p.AddKey(*task.Count.Measure)
	}
	if task.Search.SlowestFirst {
		p.RequireColumns(segment.ColumnDuration)
	}
	switch {
	case len(p.subjects) > 0, task.Operation == OperationSearch && p.IsLookup(), task.Operation == OperationStream && task.Stream.Columns == 0:
		p.RequireColumns(segment.AllColumns | segment.ColumnOwners)
		p.HasFullSelection = true
	case task.Operation == OperationStream && task.Stream.Distinct && task.Stream.ReadsOnlyKeys:
		p.RequireKeysOfColumns(task.Stream.Columns, task.Stream.Keys)
	case task.Operation == OperationStream:
		p.RequireColumns(task.Stream.Columns)
	case task.Operation == OperationKeys:
		p.RequireColumns(segment.ColumnAttributes | segment.ColumnResource)
	}
	if task.Operation == OperationCount || task.Operation == OperationKeys {
		// Only with its start does a duration show that the span has no valid end.
		needsTime := p.NeedsTime || task.Count.Step != 0 || p.Selection.Columns&segment.ColumnDuration != 0
		p.Selection.OmitTime, p.Selection.OmitPosition = !needsTime, true
		p.Selection.UsesGroupCounts = task.Operation == OperationCount
	}
	if step := uint64(task.Count.Step); step > 0 && step%uint64(time.Second) == 0 && task.Count.StepOrigin%uint64(time.Second) == 0 {
		p.Selection.StepSeconds, p.Selection.StepPhaseSeconds = step/uint64(time.Second), task.Count.StepOrigin%step/uint64(time.Second)
	}
	if p.NeedsAllKeys {
		p.Selection.AttributeKeys = nil
	}
	p.pageConditions = p.ListUnappliedConditions()
	p.addProjection(listsDurations)
	return p, nil
}

// addProjection lets the store return one row of each class, if that is all that the task needs.
func (p *Program) addProjection(listsDurations bool) {
	switch task := p.Task; {
	case p.NeedsTime || len(p.subjects) > 0:
	case task.Operation == OperationCount:
		projection := p.NewProjection()
		if projection.Step, projection.ListsDurations = uint64(task.Count.Step), listsDurations; projection.Step > 0 {
			projection.Phase = task.Count.StepOrigin % projection.Step
		}
		p.Selection.Projection = projection
	case task.Operation == OperationStream && task.Stream.PacksPoints:
		p.Selection.Projection = p.NewProjection()
		p.Selection.Projection.ListsPoints = true
	case task.Operation == OperationStream && task.Stream.Distinct:
		if p.Selection.Projection = p.NewProjection(); task.Signal == record.Metrics {
			p.Selection.Projection.AppendRest = AppendPointLayout
		}
		encoded, _ := json.Marshal(&Task{Filters: task.Filters, Stream: task.Stream}) // The task has arrived as JSON.
		p.Selection.DistinctKey = new(xxh3.Hash128Seed(encoded, distinctKeySeed).Bytes())
	}
}

// distinctKeySeed keeps a filter value from being guessed from a key in a cache.
var distinctKeySeed = platform.RandomUint64()

// AppendPointLayout appends what decides which series a data point with kind and rest has.
func AppendPointLayout(key []byte, kind int32, rest []byte) []byte {
	const histogramSum, histogramBounds, summaryQuantiles, quantileRank = 5, 7, 6, 1
	if kind != record.MetricHistogram && kind != record.MetricSummary {
		return key
	}
	for field := range wire.Fields(rest) {
		switch number := field.Tag.Number(); {
		case kind == record.MetricHistogram && number == histogramSum:
			key = append(key, histogramSum)
		case kind == record.MetricHistogram && number == histogramBounds:
			key = append(append(key, histogramBounds), field.Payload...)
		case kind == record.MetricSummary && number == summaryQuantiles:
			rank, _ := wire.FindField(field.Payload, quantileRank)
			key = binary.LittleEndian.AppendUint64(key, rank.Scalar)
		}
	}
	return key
}

// narrowTimeRange limits the selection to the times from task.Search.From through task.Search.Until.
func (p *Program) narrowTimeRange() {
	if p.Task.Search.SlowestFirst {
		return
	}
	oldest, newest := p.Task.Search.Until, p.Task.Search.From
	if p.Task.Search.OldestFirst {
		oldest, newest = newest, oldest
	}
	if oldest != nil {
		p.Selection.StartTime = max(p.Selection.StartTime, oldest.Time)
	}
	if endTime := p.Selection.EndTime; newest != nil && newest.Time < math.MaxUint64 && (endTime == 0 || newest.Time < endTime) {
		p.Selection.EndTime = newest.Time + 1
	}
}

// IsLookup reports whether an index leads to the few pages that the task reads.
func (p *Program) IsLookup() bool {
	return p.Selection.Subject != nil || p.Selection.TraceID != nil || len(p.Task.TraceIDs) > 0
}

// NewEvaluator returns the evaluator of one worker, for the rows that it reads from pages.
func (p *Program) NewEvaluator() *expression.Evaluator {
	return expression.NewEvaluator(p.pageConditions, p.subjects, p.View)
}

// NewIndexEvaluator is NewEvaluator for the rows that an index reports, which have passed no hint.
func (p *Program) NewIndexEvaluator() *expression.Evaluator {
	return expression.NewEvaluator(p.Conditions, p.subjects, p.View)
}
