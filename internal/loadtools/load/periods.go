package load

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	periodSeconds = 10
	// maxPeriodDistance keeps the event times of wrong clocks out of a report. It exceeds the
	// time between the starts of generators that run together.
	maxPeriodDistance = 6 * time.Hour
)

// Period holds the acknowledged records of periodSeconds of event time.
type Period struct {
	// ExpectedCounts is parallel to record.Signals.
	ExpectedCounts [len(record.Signals)]int64 `json:"expected_counts"`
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

// addToPeriods counts the records of an acknowledged batch.
func (r *ServicesReport) addToPeriods(batch *workload.Batch, sentAt time.Time) {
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
		period.ExpectedCounts[batch.Signal-record.Traces]++
	}
}

// DropPeriodsBefore leaves the periods that start before start out of every comparison.
func (r *ServicesReport) DropPeriodsBefore(start time.Time) {
	maps.DeleteFunc(r.Periods, func(periodStart int64, _ *Period) bool { return time.Unix(periodStart, 0).Before(start) })
}

// VerifyPeriods compares the stored count of each period of report that cannot have expired.
func VerifyPeriods(ctx context.Context, target Target, report *ServicesReport, retention time.Duration) error {
	connection, err := connect(target)
	if err != nil {
		return err
	}
	defer connection.close()
	return connection.verifyPeriods(ctx, report, retention)
}

func (c *connection) verifyPeriods(ctx context.Context, report *ServicesReport, retention time.Duration) error {
	for _, signal := range record.Signals {
		var mismatches []string
		var comparedCount int64
		if _, err := c.waitUntil(ctx, func() (bool, error) {
			// Waiting any longer would only let a period with a wrong count expire.
			isFinal := time.Since(report.End) > maxQueryableDelay
			storedCounts, err := c.countPeriods(ctx, report, signal)
			mismatches, comparedCount = report.comparePeriods(signal, storedCounts, time.Now().Add(-retention))
			return len(mismatches) == 0 || isFinal, err
		}); err != nil {
			return err
		}
		for _, mismatch := range mismatches {
			report.addViolation("%s", mismatch)
		}
		report.ComparedCount += comparedCount
	}
	if report.ComparedCount == 0 {
		return fmt.Errorf("no period was compared: each can have expired after retention %v, or the generators ran without one", retention)
	}
	report.Verified = report.ViolationCount == 0
	return nil
}

// countPeriods returns the stored records of all runs of report, by the start of their period.
func (c *connection) countPeriods(ctx context.Context, report *ServicesReport, signal record.Signal) (map[int64]int64, error) {
	counts := map[int64]int64{}
	for _, runID := range slices.Compact(slices.Sorted(slices.Values(report.RunIDs))) {
		request := client.CountRequest{QueryRequest: newEqualityQuery(signal, workload.RunKey, runID), Step: fmt.Sprintf("%ds", periodSeconds)}
		request.Start, request.End = report.getPeriodRange()
		response, err := c.count(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, group := range response.Groups {
			counts[group.Time.Unix()] += int64(group.Count)
		}
	}
	return counts, nil
}

// getPeriodRange returns the event times of the whole periods that overlap the run.
func (r *ServicesReport) getPeriodRange() (start, end time.Time) {
	return time.Unix(getPeriodStart(r.Start.UnixNano()), 0), time.Unix(getPeriodStart(r.End.UnixNano())+periodSeconds, 0)
}

// comparePeriods describes the wrong counts, and returns the records of the periods that were first sent after
// keptSince. Older periods can lack records, but have none too many.
func (r *ServicesReport) comparePeriods(signal record.Signal, storedCounts map[int64]int64, keptSince time.Time) (mismatches []string, comparedCount int64) {
	start, end := r.getPeriodRange()
	for _, periodStart := range slices.Sorted(maps.Keys(r.Periods)) {
		if periodStart < start.Unix() || periodStart >= end.Unix() {
			continue
		}
		period := r.Periods[periodStart]
		storedCount, expectedCount, isKept := storedCounts[periodStart], period.ExpectedCounts[signal-record.Traces], period.FirstSentAt.After(keptSince)
		if storedCount > expectedCount || isKept && storedCount < expectedCount {
			mismatches = append(mismatches, fmt.Sprintf("the cluster holds %d records of %v in the period at Unix time %d, expected %d", storedCount, signal, periodStart, expectedCount))
		}
		if isKept {
			comparedCount += expectedCount
		}
	}
	return mismatches, comparedCount
}
