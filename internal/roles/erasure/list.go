package erasure

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	defaultListLimit = 100
	maxListLimit     = 1000
	// maxListScanCount bounds the erasures that one page examines.
	maxListScanCount = 100_000
	// skippedBytesPerScanCount is how many bytes of a chunk outside the period count as one examined erasure.
	skippedBytesPerScanCount = 1024
)

type listRequest struct {
	State     string `json:"state"`
	Reference string `json:"reference"`
	// Search is a result of foldReference.
	Search string `json:"search,omitempty"`
	// Start and End are those of client.ErasureFilter.
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end,omitzero"`
	// Through is the highest sequence to list.
	Through uint64 `json:"through"`
	Limit   int    `json:"limit"`
}

type listResponse struct {
	Statuses statusList `json:"statuses"`
	// NextThrough is the Through of the next page, or 0.
	NextThrough uint64 `json:"next_through"`
}

// foldReference returns the letters and digits of text in lower case, so that "case 1042" finds CASE-1042.
func foldReference(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, text)
}

// ListErasures returns a page of erasures, newest first.
func (c *Client) ListErasures(ctx context.Context, filter client.ErasureFilter) (*client.ErasurePage, error) {
	request := &listRequest{
		State: filter.State, Reference: filter.Reference, Search: foldReference(filter.Search), Start: filter.Start, End: filter.End,
		Through: math.MaxUint64, Limit: min(cmp.Or(max(filter.Limit, 0), defaultListLimit), maxListLimit),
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
		if request.Through, err = strconv.ParseUint(filter.Cursor, 10, 64); err != nil {
			return nil, status.Errorf(status.InvalidArgument, "cursor is not the next_cursor of an earlier page")
		}
	}
	response, err := callLeader(ctx, c, readTimeout, listMethod, request)
	if err != nil {
		return nil, err
	}
	page := &client.ErasurePage{Erasures: c.expandStatuses(&response.Statuses)}
	if response.NextThrough != 0 {
		page.NextCursor = new(strconv.FormatUint(response.NextThrough, 10))
	}
	return page, nil
}

// forEachPage visits the pages of filter, from the first, until visit fails.
func (c *Client) forEachPage(ctx context.Context, filter client.ErasureFilter, visit func([]client.Erasure) error) error {
	for filter.Cursor, filter.Limit = "", maxListLimit; ; {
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

// selectIndex returns the prefix of the keys to scan for request, and whether its reference is compared in any letter case.
// Both indexes have one key for each chunk, which ends in its last sequence.
func selectIndex(reader control.Reader, request *listRequest) (prefix string, foldsCase bool, err error) {
	if request.Reference == "" {
		return entryPrefix, false, nil
	}
	exact, isIndexed := makeKey(referencePrefix, hashReference(request.Reference)), false
	err = reader.Scan(exact, control.PrefixEnd(exact), false, func(_, _ []byte) bool { isIndexed = true; return false })
	if isIndexed {
		return string(exact), false, err
	}
	return entryPrefix, true, err
}

func (r *listRequest) containsTime(unixNanoseconds int64) bool {
	requestedAt := convertTime(unixNanoseconds)
	return !requestedAt.Before(r.Start) && (r.End.IsZero() || requestedAt.Before(r.End))
}

func (r *listRequest) selects(state ledgerState, erasure erasureRecord, foldsCase bool) bool {
	return !erasure.relocation.isDuplicate() && r.containsTime(erasure.requestedAt) &&
		(r.Reference == "" || erasure.Reference == r.Reference || foldsCase && strings.EqualFold(erasure.Reference, r.Reference)) &&
		(r.Search == "" || strings.Contains(foldReference(erasure.Reference), r.Search)) &&
		(r.State == "" || state.Completed.Covers(erasure.getRequiredStamp()) == (r.State == client.ErasureCompleted))
}

func (s *Service) listErasures(reader control.Reader, request *listRequest) (*listResponse, error) {
	erasures, nextThrough, err := selectPage(reader, request)
	if err != nil {
		return nil, err
	}
	statuses, err := s.describeErasures(reader, erasures)
	if err != nil {
		return nil, err
	}
	return &listResponse{Statuses: *statuses, NextThrough: nextThrough}, nil
}

// selectPage returns the erasures of one page and listResponse.NextThrough. A clock jump or a restore
// puts request times in any order, so it checks the time of every chunk (journal/erasure-ledger.md).
func selectPage(reader control.Reader, request *listRequest) (erasures []erasureRecord, nextThrough uint64, err error) {
	state, stateError := readState(reader)
	prefix, foldsCase, err := selectIndex(reader, request)
	if err = cmp.Or(stateError, err); err != nil {
		return nil, 0, err
	}
	after, through := uint64(0), min(request.Through, state.Head.Sequence)
	switch request.State {
	case client.ErasureBlocked:
		if after, err = findOpenStart(reader, state); err != nil {
			return nil, 0, err
		}
	case client.ErasureCompleted:
		through = min(through, state.Completed.Sequence)
	}
	var chunkError error
	scanCount := 0
	err = reader.Scan(makeKey(prefix, after+1), makeKey(prefix, max(after, through)+maxChunkEntryCount), true, func(key, value []byte) bool {
		// A key of the reference index has no value, so its chunk is always decoded.
		if requestedAt, isParsed := parseChunkTime(value); isParsed && !request.containsTime(requestedAt) {
			if scanCount >= maxListScanCount {
				nextThrough = min(through, getLastNumber(key))
				return false
			}
			scanCount += 1 + len(value)/skippedBytesPerScanCount
			return true
		}
		var current chunk
		if _, chunkError = readValue(reader, makeKey(entryPrefix, getLastNumber(key)), &current); chunkError != nil {
			return false
		}
		for sequence := min(through, current.getThrough()); sequence > max(after, current.After); sequence-- {
			erasure := current.getRecord(sequence)
			isSelected := request.selects(state, erasure, foldsCase)
			if scanCount++; scanCount > maxListScanCount || (isSelected && len(erasures) == request.Limit) {
				nextThrough = sequence
				return false
			}
			if isSelected {
				erasures = append(erasures, erasure)
			}
		}
		return true
	})
	return erasures, nextThrough, cmp.Or(err, chunkError)
}
