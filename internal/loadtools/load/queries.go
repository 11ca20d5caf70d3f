package load

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// maxQueryableDelay is the promised time from an acknowledgement to visibility.
	maxQueryableDelay = 30 * time.Second
	minSearchWindow   = time.Hour
	// searchedServiceCount is the number of the busiest services that searches pick from.
	searchedServiceCount = 100
)

func newEqualityQuery(signal record.Signal, key, value string) client.QueryRequest {
	return client.QueryRequest{Selection: client.Selection{Signal: signal.String(), Filters: []client.Filter{{Key: key, Op: "eq", Value: value}}}}
}

func (c *connection) count(ctx context.Context, request client.CountRequest) (*client.CountResponse, error) {
	response, err := call(ctx, c, func(ctx context.Context, node *client.Client) (*client.CountResponse, error) {
		return node.Count(ctx, request)
	})
	if err != nil {
		return nil, fmt.Errorf("count %s: %w", request.Signal, err)
	}
	return response, nil
}

// countMatches returns the number of records of signal in which key equals value.
func (c *connection) countMatches(ctx context.Context, signal record.Signal, key, value string) (int64, error) {
	response, err := c.count(ctx, client.CountRequest{QueryRequest: newEqualityQuery(signal, key, value)})
	if err != nil {
		return 0, err
	}
	return int64(response.Count), nil
}

func (r *servicesRun) startQueries(ctx, sending context.Context, group *errgroup.Group) {
	// Probes have a run ID and riders of their own, so no count or erasure covers them.
	probes := workload.New(workload.Config{Phones: true, BatchSize: 1, Mix: workload.Mix{Spans: 1}})
	startAtRate(sending, group, r.config.ProbeRate, func(index int, _ time.Time) error {
		return r.probeFreshness(ctx, probes, index)
	})
	startAtRate(sending, group, r.config.LookupRate, func(index int, scheduled time.Time) error {
		return r.runLookup(ctx, index, scheduled)
	})
	startAtRate(sending, group, r.config.SearchRate, func(index int, scheduled time.Time) error {
		return r.runSearch(ctx, index, scheduled)
	})
}

// probeFreshness sends one span and measures the time from its 200 until a query returns it.
func (r *servicesRun) probeFreshness(ctx context.Context, probes *workload.Workload, index int) error {
	var batch workload.Batch
	probes.NewGenerator(uint64(index)).Next(&batch, time.Now())
	if _, err := r.connection.send(ctx, newClientBatch("", &batch)); err != nil {
		return fmt.Errorf("send a freshness probe: %w", err)
	}
	acknowledged, traceID := time.Now(), hex.EncodeToString(batch.TraceID[:])
	// A query that fails gives no wrong answer, so only an empty answer can be too late.
	var lastEmptyDelay time.Duration
	isQueryable, err := r.connection.waitUntil(ctx, func() (bool, error) {
		delay := time.Since(acknowledged)
		count, err := r.connection.countMatches(ctx, record.Traces, "trace_id", traceID)
		if count == 0 {
			lastEmptyDelay = delay
		}
		return count > 0, err
	})
	if err != nil {
		return err
	}
	r.recordLatency(LatencyQueryable, acknowledged)
	if !isQueryable || lastEmptyDelay > maxQueryableDelay {
		r.addViolation("trace %s was missing %v after its acknowledgement", traceID, lastEmptyDelay.Round(time.Millisecond))
	}
	return nil
}

// runLookup alternates between a trace and a rider of an acknowledged batch.
func (r *servicesRun) runLookup(ctx context.Context, index int, scheduled time.Time) error {
	// Metric batches have neither, and a log batch can lack the trace.
	const maxPickCount = 16
	for range maxPickCount {
		batch := r.history.pickBatch(true)
		if batch == nil {
			break
		}
		if index%2 == 0 && batch.Signal == record.Traces {
			return r.measureQuery(ctx, LatencyTraceLookup, scheduled, func(ctx context.Context, node *client.Client) (any, error) {
				trace, err := node.GetTrace(ctx, hex.EncodeToString(batch.TraceID[:]))
				if client.HasStatus(err, http.StatusNotFound) {
					return nil, nil // The trace is erased or not queryable yet.
				}
				return trace, err
			})
		}
		riderIndex := slices.IndexFunc(batch.Riders, func(rider workload.Rider) bool { return rider != workload.NoRider })
		if index%2 == 1 && riderIndex >= 0 {
			return r.measureQuery(ctx, LatencyRiderLookup, scheduled, func(ctx context.Context, node *client.Client) (any, error) {
				return node.Query(ctx, newEqualityQuery(batch.Signal, workload.RiderKey, r.workload.RiderID(batch.Riders[riderIndex])))
			})
		}
	}
	return nil
}

// runSearch cycles through a service search, a text search and a grouped count of the last hour.
func (r *servicesRun) runSearch(ctx context.Context, index int, scheduled time.Time) error {
	request := newEqualityQuery(record.Traces, "service.name", r.workload.ServiceName(rand.IntN(searchedServiceCount)))
	request.Start = time.Now().Add(-max(r.config.SearchWindow, minSearchWindow))
	name, query := LatencyServiceSearch, func(ctx context.Context, node *client.Client) (any, error) { return node.Query(ctx, request) }
	switch index % 3 {
	case 0:
		request.Filters = append(request.Filters, client.Filter{Key: "status", Op: "eq", Value: "error"})
	case 1:
		// A few log records in 100,000 match.
		text := fmt.Sprintf("for trip %03x", rand.IntN(1<<12))
		name, request.Signal, request.Filters = LatencyTextSearch, record.Logs.String(), []client.Filter{{Key: "body", Op: "contains", Value: text}}
	default:
		name, request.Filters = LatencyGroupedCount, nil
		query = func(ctx context.Context, node *client.Client) (any, error) {
			return node.Count(ctx, client.CountRequest{QueryRequest: request, GroupBy: []string{"service.name"}})
		}
	}
	return r.measureQuery(ctx, name, scheduled, query)
}

func (r *servicesRun) measureQuery(ctx context.Context, name string, scheduled time.Time, query func(context.Context, *client.Client) (any, error)) error {
	if _, err := call(ctx, r.connection, func(ctx context.Context, node *client.Client) (any, error) {
		start := time.Now()
		response, err := query(ctx, node)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		second := r.report.getSecond(start.Unix())
		if second.ReadAttemptCount++; err != nil {
			second.FailedReadCount++
		}
		return response, err
	}); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	r.recordLatency(name, scheduled)
	return nil
}
