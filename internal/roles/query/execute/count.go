package execute

import (
	"context"
	"fmt"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/store"
)

// rowCounter filters and groups rows for one worker of a count.
type rowCounter struct {
	evaluator *expression.Evaluator
	grouper   *expression.Grouper
	isGrouped bool
	count     uint64

	classifier store.Classifier
	// classes has an element for each class of classifier.
	classes []classResult
}

// classResult is the evaluation of one row of a class.
type classResult struct {
	expression.Contribution
	isMatch bool
}

func (s *scan) newRowCounter(evaluator *expression.Evaluator) *rowCounter {
	task := s.program.Task
	grouper := expression.NewGrouper(task.Signal, task.Count)
	grouper.MonitorRegexes(s.program.Monitor)
	return &rowCounter{evaluator: evaluator, grouper: grouper, isGrouped: len(task.Count.GroupBy) > 0 || task.Count.Step > 0 || task.Count.Measure != nil}
}

func (c *rowCounter) beginPage() {
	c.evaluator.BeginPage()
	c.grouper.BeginPage()
}

// addRows adds count rows that equal row, if it matches.
func (c *rowCounter) addRows(row *record.Row, count uint64) error {
	if !c.evaluator.MatchRow(row) {
		return nil
	}
	if c.count += count; c.isGrouped {
		return c.grouper.AddRows(row, count)
	}
	return nil
}

// addPage adds the result of CountPage.
func (c *rowCounter) addPage(rows []record.Row) (err error) {
	c.beginPage()
	classifier := &c.classifier
	if len(classifier.Classes) == 0 {
		for index := 0; err == nil && index < len(rows); index++ {
			err = c.addRows(&rows[index], 1)
		}
		return err
	}
	c.classes = c.classes[:classifier.FirstNewClass]
	for index := 0; err == nil && index < len(rows); index++ {
		result := classResult{isMatch: c.evaluator.MatchRow(&rows[index])}
		if result.isMatch && c.isGrouped {
			result.Contribution, err = c.grouper.FindContribution(&rows[index])
		}
		c.classes = append(c.classes, result)
	}
	for index := 0; err == nil && index < len(classifier.Classes); index++ {
		result := &c.classes[classifier.Classes[index]]
		if !result.isMatch {
			continue
		}
		if c.count++; len(classifier.Durations) > 0 {
			result.Number = expression.ConvertToMilliseconds(classifier.Durations[index])
		}
		if c.isGrouped {
			err = c.grouper.Add(result.Contribution, 1)
		}
	}
	return err
}

func (c *rowCounter) addTo(s *scan) error {
	s.result.count += c.count
	return s.takeGroupsLocked(&c.grouper.Groups)
}

// groupCountsPool holds empty tallies. Growing a new one to 4,000 services costs more than counting ten runs.
var groupCountsPool = sync.Pool{New: func() any { return new(store.GroupCounts) }}

func (s *scan) countPages(ctx context.Context, pages []page) error {
	return s.runWorkers(ctx, len(pages), func() worker {
		counter, groupCounts := s.newRowCounter(s.program.NewEvaluator()), new(store.GroupCounts)
		return worker{
			process: func(index int, buffer *store.PageBuffer) error {
				rows, err := s.readPage(pages, index, buffer, func(ref store.PageRef, buffer *store.PageBuffer) ([]record.Row, error) {
					return pages[index].plan.CountPage(ref, buffer, groupCounts, &counter.classifier)
				})
				if err != nil {
					return err
				}
				groups := &counter.grouper.Groups
				err = s.collectGroups(groups, func() error { return counter.addPage(rows) })
				// The classes refer to the groups, which may have been moved.
				if counter.isGrouped && len(groups.Counters) == 0 && len(counter.classes) > 0 {
					counter.classifier.Reset()
					counter.classes = counter.classes[:0]
				}
				return err
			},
			finish: func() error {
				groupCounts.Flush()
				return counter.addTo(s)
			},
		}
	})
}

// count lets the store tally rows from the count index or by dictionary ID where it
// can, and otherwise classify them. It evaluates each distinct value or class once.
func (s *scan) count(ctx context.Context, plans []plannedPart) error {
	pages, err := s.runMaskPasses(ctx, listPages(plans), func(masked []page) error { return s.countPages(ctx, masked) })
	if err == nil {
		err = s.countPages(ctx, pages)
	}
	if err != nil {
		return err
	}
	return s.runWorkers(ctx, len(plans), func() worker {
		counter, groupCounts := s.newRowCounter(s.program.NewIndexEvaluator()), groupCountsPool.Get().(*store.GroupCounts)
		return worker{
			process: func(index int, buffer *store.PageBuffer) error {
				counter.beginPage()
				return s.collectGroups(&counter.grouper.Groups, func() error {
					if err := plans[index].plan.ForEachTallied(buffer, groupCounts, counter.addRows); err != nil {
						return fmt.Errorf("count %v: %w", plans[index].source, err)
					}
					return nil
				})
			},
			finish: func() error {
				s.services.TakeServices(groupCounts)
				groupCountsPool.Put(groupCounts)
				if s.services.MeasureServices() >= maxWorkerGroupBytes {
					if err := s.countServices(); err != nil {
						return err
					}
				}
				return counter.addTo(s)
			},
		}
	})
}

// countServices moves s.services into the result. The caller holds s.mutex if workers run.
func (s *scan) countServices() error {
	counter := s.newRowCounter(s.program.NewIndexEvaluator())
	if counter.beginPage(); len(s.program.Task.Count.GroupBy) > 0 {
		counter.grouper.Groups.Reserve(s.services.CountServices())
	}
	if err := s.chargeGroups(&counter.grouper.Groups, func() error { return s.services.ForEachService(counter.addRows) }); err != nil {
		return err
	}
	return counter.addTo(s)
}
