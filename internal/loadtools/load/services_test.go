package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

const testBatchSize = 10

// fakeStore counts the batches of each signal, and can break one promise.
type fakeStore struct {
	defect string
	// stall delays the first ingest request.
	stall time.Duration

	mutex     sync.Mutex
	positions map[string]string
	counts    map[string]uint64
}

func (s *fakeStore) start(t *testing.T) Target {
	s.positions, s.counts = map[string]string{}, map[string]uint64{}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/{signal}", s.handleIngest)
	mux.HandleFunc("GET /api/v1/cluster", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(client.Cluster{})
	})
	mux.HandleFunc("POST /api/v1/count", func(writer http.ResponseWriter, request *http.Request) {
		var count client.CountRequest
		_ = json.NewDecoder(request.Body).Decode(&count)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		_ = json.NewEncoder(writer).Encode(client.CountResponse{Count: s.counts[count.Signal]})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return Target{URLs: []string{server.URL}, Timeout: 5 * time.Second}
}

func (s *fakeStore) handleIngest(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.positions) == 0 {
		time.Sleep(s.stall)
	}
	ingestID := request.Header.Get("Idempotency-Key")
	_, isRetry := s.positions[ingestID]
	if !isRetry || s.defect == "new position for a retry" {
		s.positions[ingestID] = fmt.Sprint("0:", len(s.positions))
	}
	isLost := s.defect == "lost batch" && len(s.positions) == 1
	if (!isRetry && !isLost) || (isRetry && s.defect == "stored retry") {
		s.counts[request.PathValue("signal")] += testBatchSize
	}
	writer.Header().Set("Tombline-Position", s.positions[ingestID])
	writer.Header().Set("Idempotent-Replayed", fmt.Sprint(isRetry))
	if s.defect == "rejection without an erasure" {
		_, _ = writer.Write([]byte{0x0a, 2, 0x08, 1})
	}
}

func runAgainst(t *testing.T, store *fakeStore, config ServicesConfig) *ServicesReport {
	t.Helper()
	config.Target, config.Workload = store.start(t), workload.Config{Seed: 1, BatchSize: testBatchSize}
	config.RecordLimit, config.Concurrency, config.GeneratorCount, config.Verify = 100*testBatchSize, 1, 1, true
	report, err := RunServices(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestVerificationFindsEachDefect(t *testing.T) {
	for defect, expectedViolation := range map[string]string{
		"none":                         "",
		"lost batch":                   "the cluster holds",
		"stored retry":                 "the cluster holds",
		"new position for a retry":     "expected a replay",
		"rejection without an erasure": "had 1 records rejected",
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			report := runAgainst(t, &fakeStore{defect: defect}, ServicesConfig{RetryFraction: 0.5})
			if report.Verified != (defect == "none") || !strings.Contains(strings.Join(report.Descriptions, "\n"), expectedViolation) {
				t.Errorf("verified = %t with violations %q, expected %q", report.Verified, report.Descriptions, expectedViolation)
			}
			if count := report.RecordCount + report.PointCount + report.DroppedCount; count != 100*testBatchSize || report.RequestCount != 100+report.RetryCount {
				t.Errorf("counters = %+v, expected 100 batches besides the retries", report.Counters)
			}
		})
	}
}

func TestOpenLoopChargesAStallToEveryDelayedRequest(t *testing.T) {
	t.Parallel()
	// The schedule lasts about 10 ms, so nearly every request waits for the first.
	report := runAgainst(t, &fakeStore{stall: 500 * time.Millisecond}, ServicesConfig{Rate: 100_000})
	if ack := report.Latencies[LatencyAck]; ack.P50 < 400 {
		t.Fatalf("ack latency = %v, expected a median of at least 400 ms", ack)
	}
}

func TestMergeAlignsSecondsAndKeepsPercentiles(t *testing.T) {
	var reports []*ServicesReport
	for reportIndex, unixTime := range []int64{103, 100} {
		report := newServicesReport()
		report.Start, report.End, report.ServerCPUSeconds = time.Unix(unixTime, 0), time.Unix(unixTime+1, 0), float64(1+reportIndex)
		second := report.getSecond(unixTime)
		second.RecordCount = 400
		for index := range 500 {
			second.Ack.add(time.Duration(500*reportIndex+index+1) * time.Millisecond)
		}
		reports = append(reports, report)
	}
	merged := MergeReports(reports)
	if len(merged.Series) != 4 || merged.Series[3].RecordCount != 400 || merged.RecordsPerSecond != 200 || merged.RecordsPerCPUSecond != 400 {
		t.Errorf("merged = %+v, expected 4 seconds, 200 records/s and 400 records/CPU-s", merged)
	}
	ack := merged.Latencies[LatencyAck]
	for expected, actual := range map[float64]float64{500: ack.P50, 990: ack.P99, 999: ack.P999, 1000: ack.Max} {
		if actual < expected || actual > math.Ceil(expected*bucketGrowth) {
			t.Errorf("percentile = %v ms, expected %v ms to 2%% more", actual, expected)
		}
	}
}

func TestPeriodsAreExactUnlessTheyCanHaveExpired(t *testing.T) {
	var reports []*ServicesReport
	for range 2 {
		report := newServicesReport()
		report.Start, report.End = time.Unix(1000, 0), time.Unix(1025, 0)
		// The second batch has a replay, and a record from a clock that is ahead.
		report.addToPeriods(&workload.Batch{Signal: record.Logs, Times: []int64{1001e9, 1002e9}}, time.Unix(1003, 0))
		report.addToPeriods(&workload.Batch{Signal: record.Logs, Times: []int64{1011e9, 5e9, 1021e9}}, time.Unix(1012, 0))
		reports = append(reports, report)
	}
	merged := MergeReports(reports)
	for _, test := range []struct {
		keptSince                            int64
		storedCounts                         map[int64]int64
		expectedMismatches, expectedCompared int
	}{
		{1000, map[int64]int64{1000: 4, 1010: 2, 1020: 2}, 0, 8},
		{1000, map[int64]int64{1000: 3, 1010: 2, 1020: 2}, 1, 8},
		{1005, map[int64]int64{1000: 3, 1010: 2, 1020: 2}, 0, 4},
		{1005, map[int64]int64{1000: 5, 1010: 2}, 2, 4},
		{1015, nil, 0, 0},
	} {
		mismatches, comparedCount := merged.comparePeriods(record.Logs, test.storedCounts, time.Unix(test.keptSince, 0))
		if len(mismatches) != test.expectedMismatches || comparedCount != int64(test.expectedCompared) {
			t.Errorf("case %+v has mismatches %q among %d records", test, mismatches, comparedCount)
		}
	}

	// A generator without a report has sent records of the first two periods.
	merged.DropPeriodsBefore(time.Unix(1015, 0))
	for storedCount, expectedMismatches := range map[int64]int{1: 1, 2: 0, 3: 1} {
		mismatches, comparedCount := merged.comparePeriods(record.Logs, map[int64]int64{1000: 9, 1010: 9, 1020: storedCount}, time.Unix(1000, 0))
		if len(mismatches) != expectedMismatches || comparedCount != 2 {
			t.Errorf("%d stored records in the last period give the mismatches %q among %d records", storedCount, mismatches, comparedCount)
		}
	}
}

func TestInterruptedRunReturnsItsReportWithTheError(t *testing.T) {
	const batchCount = 20
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := ServicesConfig{Target: (&fakeStore{}).start(t), Workload: workload.Config{BatchSize: testBatchSize}, Concurrency: 1, GeneratorCount: 1, Verify: true}
	generator, generatedCount := workload.New(config.Workload).NewGenerator(0), 0
	config.Source = func(batch *workload.Batch) bool {
		// With one batch in flight and one at the dispatcher, batchCount have been acknowledged by now.
		if generatedCount++; generatedCount > batchCount+generatedBatchBacklog+2 {
			cancel()
		}
		generator.Next(batch, time.Now())
		return true
	}
	report, err := RunServices(ctx, config)
	if err == nil || report == nil {
		t.Fatalf("RunServices returned report %v and error %v, expected both", report, err)
	}
	if report.RequestCount < batchCount || report.Latencies[LatencyAck].Count != report.RequestCount {
		t.Errorf("the report has %d requests and %d latencies, expected at least %d of each", report.RequestCount, report.Latencies[LatencyAck].Count, batchCount)
	}
	if report.Verified || len(report.Warnings) == 0 {
		t.Errorf("the report has Verified %v and warnings %q, expected false and the cause", report.Verified, report.Warnings)
	}
}
