package erasure

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/completion"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const defaultListLimit = 100

type listResponse struct {
	Statuses completion.StatusList `json:"statuses"`
	// NextThrough is the Through of the next page, or 0.
	NextThrough logpos.Sequence `json:"next_through"`
}

// ListErasures returns a page of erasures, newest first.
func (c *Client) ListErasures(ctx context.Context, filter client.ErasureFilter) (*client.ErasurePage, error) {
	request := &ledger.ListRequest{
		State: filter.State, Reference: filter.Reference, Search: ledger.FoldReference(filter.Search), Start: filter.Start, End: filter.End,
		Through: math.MaxUint64, Limit: min(cmp.Or(max(filter.Limit, 0), defaultListLimit), ledger.MaxListLimit),
	}
	switch {
	case filter.State != "" && filter.State != client.ErasureBlocked && filter.State != client.ErasureCompleted:
		return nil, status.Errorf(status.InvalidArgument, "state must be %s or %s", client.ErasureBlocked, client.ErasureCompleted)
	case filter.Search != "" && request.Search == "":
		return nil, status.Errorf(status.InvalidArgument, "search must have a letter or a digit")
	case !filter.End.IsZero() && !filter.Start.Before(filter.End):
		return nil, status.Errorf(status.InvalidArgument, "start must be before end")
	case filter.Cursor != "":
		var err error
		through, err := strconv.ParseUint(filter.Cursor, 10, 64)
		if request.Through = logpos.Sequence(through); err != nil {
			return nil, status.Errorf(status.InvalidArgument, "cursor is not the next_cursor of an earlier page")
		}
	}
	response, err := ledger.CallLeader(ctx, c.control, ledger.ReadTimeout, listMethod, request)
	if err != nil {
		return nil, err
	}
	page := &client.ErasurePage{Erasures: c.expandStatuses(&response.Statuses)}
	if response.NextThrough != 0 {
		page.NextCursor = new(strconv.FormatUint(uint64(response.NextThrough), 10))
	}
	return page, nil
}

// forEachPage visits the pages of filter, from the first, until visit fails.
func (c *Client) forEachPage(ctx context.Context, filter client.ErasureFilter, visit func([]client.Erasure) error) error {
	for filter.Cursor, filter.Limit = "", ledger.MaxListLimit; ; {
		page, err := c.ListErasures(ctx, filter)
		if err != nil {
			return err
		}
		if err := visit(page.Erasures); err != nil || page.NextCursor == nil {
			return err
		}
		filter.Cursor = *page.NextCursor
	}
}

// SummarizeErasures returns the totals of all erasures that filter selects.
func (c *Client) SummarizeErasures(ctx context.Context, filter client.ErasureFilter) (*client.ErasureSummary, error) {
	summary := &client.ErasureSummary{}
	var durations []time.Duration
	err := c.forEachPage(ctx, filter, func(erasures []client.Erasure) error {
		for _, erasure := range erasures {
			if summary.ErasureCount++; erasure.CompletedAt == nil {
				summary.OldestBlockedAt = erasure.RequestedAt
				continue
			}
			durations = append(durations, erasure.CompletedAt.Sub(erasure.RequestedAt))
			count := erasure.RemovedRecordCount
			if count == nil || erasure.RemovedRecordCountIsLowerBound {
				summary.RemovedRecordCountIsLowerBound = true
			} else if *count == 0 {
				summary.WithoutRecordsCount++
			}
			summary.RemovedRecordCount += *cmp.Or(count, new(uint64))
		}
		return nil
	})
	if summary.CompletedCount = len(durations); len(durations) > 0 {
		slices.Sort(durations)
		summary.MedianCompletionSeconds, summary.MaxCompletionSeconds = durations[len(durations)/2].Seconds(), durations[len(durations)-1].Seconds()
	}
	return summary, err
}

func (s *Service) listErasures(reader control.Reader, request *ledger.ListRequest) (*listResponse, error) {
	erasures, nextThrough, err := ledger.SelectPage(reader, request)
	if err != nil {
		return nil, err
	}
	statuses, err := s.Completion.DescribeErasures(reader, erasures)
	if err != nil {
		return nil, err
	}
	return &listResponse{Statuses: *statuses, NextThrough: nextThrough}, nil
}
