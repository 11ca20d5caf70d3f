package plan

import (
	"math"
	"time"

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
	case task.Operation == OperationStream:
		p.RequireColumns(task.Stream.Columns)
	case task.Operation == OperationKeys:
		p.RequireColumns(segment.ColumnAttributes | segment.ColumnResource)
	}
	if task.Operation == OperationCount || task.Operation == OperationKeys {
		// Only with its start does a duration show that the span has no valid end.
		needsTime := p.NeedsTime || task.Count.Step != 0 || p.Selection.Columns&segment.ColumnDuration != 0
		p.Selection.OmitTime, p.Selection.OmitPosition = !needsTime, true
		p.Selection.UsesTally = task.Operation == OperationCount
	}
	if step := uint64(task.Count.Step); step > 0 && step%uint64(time.Second) == 0 && task.Count.StepOrigin%uint64(time.Second) == 0 {
		p.Selection.StepSeconds, p.Selection.StepPhaseSeconds = step/uint64(time.Second), task.Count.StepOrigin%step/uint64(time.Second)
	}
	if p.NeedsAllKeys {
		p.Selection.AttributeKeys = nil
	}
	return p, nil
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

// NewEvaluator returns the evaluator of one worker.
func (p *Program) NewEvaluator() *expression.Evaluator {
	return expression.NewEvaluator(p.Conditions, p.subjects, p.View)
}
