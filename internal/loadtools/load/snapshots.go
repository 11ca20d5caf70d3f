package load

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// snapshotRate is the snapshots a second of one generator.
	snapshotRate = 0.5
	// A snapshot is a log record of snapshotService with these two resource attributes.
	snapshotService      = "tombline-load"
	snapshotRunKey       = "load.run"
	snapshotGeneratorKey = "load.generator"
	// The event times of the records that a generator sends after its last snapshot
	// are at most snapshotLookback before it, and at most snapshotLookahead after it.
	snapshotLookback  = 20 * time.Second
	snapshotLookahead = 15 * time.Second
	// snapshotExpiryMargin bounds the size of a snapshot: it omits the periods that are this far beyond the retention.
	snapshotExpiryMargin = 2 * time.Hour
)

// periodSnapshot is a Period in the body of a snapshot. Its times are Unix seconds.
type periodSnapshot struct {
	Start          int64                      `json:"t"`
	FirstSentAt    int64                      `json:"s"`
	ExpectedCounts [len(record.Signals)]int64 `json:"e"`
	UnknownCounts  [len(record.Signals)]int64 `json:"u,omitzero"`
}

// startSnapshots stores the periods of this generator in the cluster, so that the counts of those
// with the same seed can be checked without its report. Erased records are subtracted only at the
// end, so a generator with erasures stores none. It has a seed of its own.
func (r *servicesRun) startSnapshots(sending context.Context, group *sync.WaitGroup) {
	if r.config.Retention <= 0 || !r.config.SkipCounts || r.riders != nil {
		return
	}
	r.startAtRate(sending, group, snapshotRate, func(int, time.Time) error {
		body, err := r.encodeSnapshot()
		if err == nil {
			_, _ = r.connection.send(sending, client.Batch{Signal: client.SignalLogs, Body: body}) // The next one replaces it.
		}
		return err
	})
}

func (r *servicesRun) encodeSnapshot() ([]byte, error) {
	var periods []periodSnapshot
	r.mutex.Lock()
	now := time.Now()
	for start, period := range r.report.Periods {
		if now.Sub(time.Unix(start, 0)).Abs() <= r.config.Retention+snapshotExpiryMargin {
			periods = append(periods, periodSnapshot{start, period.FirstSentAt.Unix(), period.ExpectedCounts, period.UnknownCounts})
		}
	}
	r.mutex.Unlock()
	body, err := json.Marshal(periods)
	if err != nil {
		return nil, err
	}
	logs := plog.NewLogs()
	resourceLogs := logs.ResourceLogs().AppendEmpty()
	attributes := resourceLogs.Resource().Attributes()
	attributes.PutStr("service.name", snapshotService)
	attributes.PutStr(snapshotRunKey, r.workload.RunID())
	attributes.PutStr(snapshotGeneratorKey, r.report.GeneratorIDs[0])
	logRecord := resourceLogs.ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	logRecord.SetTimestamp(pcommon.NewTimestampFromTime(now))
	logRecord.Body().SetStr(string(body))
	return (&plog.ProtoMarshaler{}).MarshalLogs(logs)
}

// addMissingGenerators adds to report the newest snapshot of each generator of its runs that it lacks.
func (c *connection) addMissingGenerators(ctx context.Context, report *ServicesReport) error {
	request := newEqualityQuery(record.Logs, "service.name", snapshotService)
	generators, err := c.count(ctx, client.CountRequest{QueryRequest: request, GroupBy: []string{snapshotRunKey, snapshotGeneratorKey}})
	if err != nil {
		return fmt.Errorf("list the snapshots: %w", err)
	}
	for _, group := range generators.Groups {
		runID, generatorID := fmt.Sprint(group.Keys[snapshotRunKey]), fmt.Sprint(group.Keys[snapshotGeneratorKey])
		if !slices.Contains(report.RunIDs, runID) || slices.Contains(report.GeneratorIDs, generatorID) {
			continue
		}
		snapshotTime, periods, err := c.readSnapshot(ctx, generatorID)
		if err != nil {
			return fmt.Errorf("read the snapshot of generator %s: %w", generatorID, err)
		}
		report.addSnapshot(generatorID, snapshotTime, periods)
	}
	return nil
}

func (c *connection) readSnapshot(ctx context.Context, generatorID string) (snapshotTime time.Time, periods []periodSnapshot, err error) {
	request := newEqualityQuery(record.Logs, "service.name", snapshotService)
	request.Filters, request.Limit = append(request.Filters, client.Filter{Key: snapshotGeneratorKey, Op: "eq", Value: generatorID}), 1
	response, err := call(ctx, c, func(ctx context.Context, node *client.Client) (*client.QueryResponse, error) {
		return node.Query(ctx, request)
	})
	// The snapshots can have expired since they were listed.
	if err != nil || len(response.Records) == 0 {
		return time.Time{}, nil, err
	}
	var snapshot struct {
		Time time.Time `json:"time"`
		Body string    `json:"body"`
	}
	if err := json.Unmarshal(response.Records[0], &snapshot); err != nil {
		return time.Time{}, nil, err
	}
	err = json.Unmarshal([]byte(snapshot.Body), &periods)
	return snapshot.Time, periods, err
}

func (r *ServicesReport) addSnapshot(generatorID string, snapshotTime time.Time, periods []periodSnapshot) {
	r.GeneratorIDs = append(r.GeneratorIDs, generatorID)
	for _, period := range periods {
		r.mergePeriod(period.Start, &Period{ExpectedCounts: period.ExpectedCounts, UnknownCounts: period.UnknownCounts, FirstSentAt: time.Unix(period.FirstSentAt, 0)})
	}
	first, last := getPeriodStart(snapshotTime.Add(-snapshotLookback).UnixNano()), getPeriodStart(snapshotTime.Add(snapshotLookahead).UnixNano())
	for start := first; start <= last; start += periodSeconds {
		if period := r.Periods[start]; period != nil {
			period.IsUnbounded = true
		}
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf("generator %s has no report: its last snapshot supplies its counts, and those from Unix time %d to %d are lower bounds", generatorID, first, last+periodSeconds))
}
