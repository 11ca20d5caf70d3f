package erasurefile

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	maxConcurrentCountCalls = 4
	// A node counts for one request on every second core, and for at least minCountSlotCount. Others wait up to countSlotTimeout.
	minCountSlotCount = 4
	countSlotTimeout  = 10 * time.Second
)

func getCountSlotCount() int { return max(platform.GetCoreCount()/2, minCountSlotCount) }

// acquireCountSlot precedes the registration of the reader, so that a waiting request delays no erasure.
func (h *handler) acquireCountSlot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, countSlotTimeout)
	defer cancel()
	if h.countSlots.Acquire(ctx) != nil {
		return status.Errorf(status.Unavailable, "this node is counting for %d other dry runs, of which none has ended in %s: try again later", getCountSlotCount(), countSlotTimeout)
	}
	return nil
}

// countRows sets the counts and the UndeclaredKeys of each of rows, and with findsRelated its Related.
func (h *handler) countRows(r *http.Request, rows []acceptedRow, findsRelated bool) error {
	if err := h.acquireCountSlot(r.Context()); err != nil {
		return err
	}
	defer h.countSlots.Release()
	response, err := h.readers.Begin(r)
	if err != nil {
		return err
	}
	var isRiderService map[string]bool
	if !findsRelated {
		// The response holds no value of a record, so a concurrent erasure need not abort it.
		response.SetRecheck(func(context.Context, *tombstone.View) (bool, error) { return true, nil })
	} else if isRiderService, err = h.riderServices.ReadNames(r.Context()); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(maxConcurrentCountCalls)
	var sharedTraces sync.Map
	keyFinder := newUndeclaredKeyFinder(response.View().Matcher(), rows)
	evidence := h.newEvidenceReader(ctx)
	// An erasure also removes the acknowledged records that a query does not return yet. Without a flush, every row is an estimate.
	if offsets, err := evidence.flushPartitions(); err == nil {
		ctx = fanout.WithMinOffsets(ctx, offsets)
	}
	for _, row := range rows {
		group.Go(func() error {
			matchCount, err := h.countMatches(ctx, response.View(), row.request.Subjects)
			row.result.LinkedCount, row.result.MentionCount, row.result.KeptSharedTraceCount = new(uint64), new(uint64), new(uint64)
			if row.result.MatchCount = &matchCount; err == nil {
				err = h.countLinkedRecords(ctx, response.View(), evidence, &sharedTraces, keyFinder, row)
			}
			if err == nil && findsRelated && matchCount > 0 {
				err = h.findRelated(ctx, response.View(), isRiderService, row)
			}
			return err
		})
	}
	var isSamplePartial atomic.Bool
	for index := 0; index < len(record.Signals) && len(rows) > 0; index++ {
		group.Go(func() error {
			isComplete, err := keyFinder.sampleRecords(ctx, h.engine, response.View(), record.Signals[index])
			if !isComplete {
				isSamplePartial.Store(true)
			}
			return err
		})
	}
	err = group.Wait()
	for _, row := range rows {
		row.result.UndeclaredKeysArePartial = isSamplePartial.Load() || len(row.result.UndeclaredKeys) == maxUndeclaredKeyCount
	}
	return err
}

// countMatches counts the records that name one of subjects. Each count excludes
// the earlier subjects that had a match, as far as the limit on filters allows.
func (h *handler) countMatches(ctx context.Context, view *tombstone.View, subjects []client.Subject) (uint64, error) {
	var total uint64
	for _, signal := range record.Signals {
		var exclusions []expression.Filter
		for _, item := range subjects {
			if err := ctx.Err(); err != nil {
				return 0, err
			}
			filter := newSubjectFilter(item, expression.Equal)
			result, err := h.engine.Count(ctx, view, query.CountRequest{Query: query.Query{Signal: signal, Filters: append([]expression.Filter{filter}, exclusions...)}})
			if err != nil {
				return 0, err
			}
			total += result.Count
			if result.Count > 0 && len(exclusions) < expression.MaxFilterCount-1 {
				filter.Operator = expression.NotEqual
				exclusions = append(exclusions, filter)
			}
		}
	}
	return total, nil
}
