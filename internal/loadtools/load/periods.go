package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	periodSeconds = 10
	// periodsPerQuery keeps one count of a large cluster within the time that a node allows a query.
	periodsPerQuery = 12
	// maxPeriodDistance keeps the event times of wrong clocks out of a report. It exceeds the
	// time between the starts of generators that run together.
	maxPeriodDistance = 6 * time.Hour
)

// Period holds the acknowledged records of periodSeconds of event time.
type Period struct {
	// ExpectedCounts is parallel to record.Signals.
	ExpectedCounts [len(record.Signals)]int64 `json:"expected_counts"`
	// UnknownCounts is the further records that the cluster may hold.
	UnknownCounts [len(record.Signals)]int64 `json:"unknown_counts,omitzero"`
	// IsUnbounded reports that a generator without a report may have sent any number of further records.
	IsUnbounded bool `json:"is_unbounded,omitempty"`
	// FirstSentAt is when the first of them was sent, so none expires earlier than the retention after it.
	FirstSentAt time.Time `json:"first_sent_at"`
}

func getPeriodStart(unixNanoseconds int64) int64 {
	return unixNanoseconds / int64(periodSeconds*time.Second) * periodSeconds
}

func (r *ServicesReport) getPeriod(start int64, sentAt time.Time) *Period {
	period := r.Periods[start]
	if period == nil {
		period = &Period{FirstSentAt: sentAt}
		r.Periods[start] = period
	}
	if sentAt.Before(period.FirstSentAt) {
		period.FirstSentAt = sentAt
	}
	return period
}

func (r *ServicesReport) mergePeriod(start int64, other *Period) {
	period := r.getPeriod(start, other.FirstSentAt)
	period.IsUnbounded = period.IsUnbounded || other.IsUnbounded
	for index := range period.ExpectedCounts {
		period.ExpectedCounts[index] += other.ExpectedCounts[index]
		period.UnknownCounts[index] += other.UnknownCounts[index]
	}
}

// addToPeriods counts the records of batch as unknown. A second call with isAcknowledged makes them expected.
func (r *ServicesReport) addToPeriods(batch *workload.Batch, sentAt time.Time, isAcknowledged bool) {
	first, last := r.Start.Add(-maxPeriodDistance).Unix(), sentAt.Add(maxPeriodDistance).Unix()
	var period *Period
	var previousStart int64
	for _, eventTime := range batch.Times {
		start := getPeriodStart(eventTime)
		if start < first || start > last {
			continue
		}
		if start != previousStart {
			period, previousStart = r.getPeriod(start, sentAt), start
		}
		if isAcknowledged {
			period.ExpectedCounts[batch.Signal-record.Traces]++
			period.UnknownCounts[batch.Signal-record.Traces]--
		} else {
			period.UnknownCounts[batch.Signal-record.Traces]++
		}
	}
}

// VerifyPeriods compares the stored count of each period of report that cannot have expired.
func VerifyPeriods(ctx context.Context, target Target, report *ServicesReport, retention time.Duration) error {
	connection, err := connect(target)
	if err != nil {
		return err
	}
	defer connection.close()
	err = connection.retryServerErrors(ctx, func() error { return connection.addMissingGenerators(ctx, report) })
	return errors.Join(err, connection.verifyPeriods(ctx, report, retention))
}

// verifyPeriods checks the signals concurrently, and the periods of each from the oldest.
func (c *connection) verifyPeriods(ctx context.Context, report *ServicesReport, retention time.Duration) (err error) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, signal := range record.Signals {
		group.Go(func() {
			for periodStarts := range slices.Chunk(report.listPeriods(), periodsPerQuery) {
				result, countError := c.waitForCounts(ctx, report, signal, periodStarts, retention)
				mutex.Lock()
				err = errors.Join(err, countError)
				for _, description := range result.descriptions {
					report.addViolation("%s", description)
				}
				report.ComparedCount += result.exactCount
				mutex.Unlock()
				if countError != nil {
					return
				}
			}
		})
	}
	group.Wait()
	if err == nil && report.ComparedCount == 0 && report.ViolationCount == 0 {
		err = fmt.Errorf("no period was compared exactly: each has unknown records or can have expired after retention %v, or the generators ran without one", retention)
	}
	report.Verified = err == nil && report.ViolationCount == 0 && report.UnknownCount == 0
	return err
}

// waitForCounts compares the periods at periodStarts until each has matched, or waiting cannot help.
//
// The count index knows only services, so the first count is that of all backend services.
// Only the periods in which it differs are scanned for the run IDs, and only that count can be a violation.
func (c *connection) waitForCounts(ctx context.Context, report *ServicesReport, signal record.Signal, periodStarts []int64, retention time.Duration) (comparison, error) {
	serviceFilters := []client.Filter{
		{Key: "service.name", Op: "ne", Value: workload.PhoneServiceName},
		{Key: "service.name", Op: "ne", Value: snapshotService},
		{Key: "service.name", Op: "not_contains", Value: "verify-"},
	}
	runIDs := slices.Compact(slices.Sorted(slices.Values(report.RunIDs)))
	runFilters := []client.Filter{{Key: workload.RunKey, Op: "regex", Value: "^(" + strings.Join(runIDs, "|") + ")$"}}
	result := comparison{mismatchedStarts: periodStarts}
	if _, err := c.waitUntil(ctx, func() (bool, error) {
		// Waiting any longer would only let a period with a wrong count expire.
		hasErasures := report.ErasureCount+report.OpenErasureCount > 0
		isFinal := time.Since(report.End) > maxQueryableDelay && (!hasErasures || time.Since(report.End) > lateLinkTimeout)
		for _, filters := range [][]client.Filter{serviceFilters, runFilters} {
			storedCounts, err := c.countPeriods(ctx, signal, filters, result.mismatchedStarts)
			if err != nil {
				return false, err
			}
			previousCount := result.exactCount
			result = report.comparePeriods(signal, result.mismatchedStarts, storedCounts, time.Now().Add(-retention))
			result.exactCount += previousCount
			if len(result.mismatchedStarts) == 0 {
				return true, nil
			}
		}
		return isFinal, nil
	}); err != nil {
		return comparison{exactCount: result.exactCount}, err
	}
	return result, nil
}

// countPeriods returns the stored records that match filters, by the start of their period. periodStarts is sorted.
func (c *connection) countPeriods(ctx context.Context, signal record.Signal, filters []client.Filter, periodStarts []int64) (map[int64]int64, error) {
	request := client.CountRequest{Step: fmt.Sprintf("%ds", periodSeconds)}
	request.Signal, request.Filters = signal.String(), filters
	request.Start, request.End = time.Unix(periodStarts[0], 0), time.Unix(periodStarts[len(periodStarts)-1]+periodSeconds, 0)
	counts := map[int64]int64{}
	return counts, c.retryServerErrors(ctx, func() error {
		response, err := c.count(ctx, request)
		if err != nil {
			return err
		}
		for _, group := range response.Groups {
			counts[group.Time.Unix()] = int64(group.Count)
		}
		return nil
	})
}

// retryServerErrors repeats query while it fails with HTTP 500, which call does not retry.
func (c *connection) retryServerErrors(ctx context.Context, query func() error) (err error) {
	_, _ = c.waitUntil(ctx, func() (bool, error) { // The wait can fail only while err is set.
		err = query()
		return !client.HasStatus(err, http.StatusInternalServerError), nil
	})
	return err
}

func formatCountRange(minCount, maxCount int64) string {
	if minCount == maxCount {
		return fmt.Sprint(minCount)
	}
	return fmt.Sprintf("%d to %d", minCount, maxCount)
}

// listPeriods returns the sorted starts of the periods that overlap the run.
func (r *ServicesReport) listPeriods() []int64 {
	first, last := getPeriodStart(r.Start.UnixNano()), getPeriodStart(r.End.UnixNano())
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Periods)), func(start int64) bool { return start < first || start > last })
}

// comparison is the result of comparePeriods.
type comparison struct {
	// mismatchedStarts and descriptions are parallel.
	mismatchedStarts []int64
	descriptions     []string
	// exactCount is the records of the matching periods that allow only one count.
	exactCount int64
}

// comparePeriods compares the periods at periodStarts. Those that were first sent
// before keptSince can lack records, but have none too many.
func (r *ServicesReport) comparePeriods(signal record.Signal, periodStarts []int64, storedCounts map[int64]int64, keptSince time.Time) (result comparison) {
	for _, start := range periodStarts {
		period := r.Periods[start]
		storedCount, expectedCount, isKept := storedCounts[start], period.ExpectedCounts[signal-record.Traces], period.FirstSentAt.After(keptSince)
		maxCount := expectedCount + period.UnknownCounts[signal-record.Traces]
		if !period.IsUnbounded && storedCount > maxCount || isKept && storedCount < expectedCount {
			result.mismatchedStarts = append(result.mismatchedStarts, start)
			result.descriptions = append(result.descriptions, fmt.Sprintf("the cluster holds %d records of %v in the period at Unix time %d, expected %s", storedCount, signal, start, formatCountRange(expectedCount, maxCount)))
		} else if isKept && !period.IsUnbounded && maxCount == expectedCount {
			result.exactCount += expectedCount
		}
	}
	return result
}
