package load

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// newFailureConfig returns a run of 1 s against handler, with a timeout of 300 ms.
func newFailureConfig(t *testing.T, handler http.HandlerFunc) ServicesConfig {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		handler(writer, request)
	}))
	t.Cleanup(server.Close)
	return ServicesConfig{
		Target:   Target{URLs: []string{server.URL}, Timeout: 300 * time.Millisecond},
		Workload: workload.Config{Seed: 1, BatchSize: testBatchSize, RiderCount: 1000},
		Duration: time.Second, Rate: 2000, Concurrency: 8, GeneratorCount: 1, SkipUsage: true,
	}
}

func TestLoadContinuesAfterAFailedOperation(t *testing.T) {
	for _, failure := range []string{"batch", "read", "filing", "completion"} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			var batchCount atomic.Int64
			config := newFailureConfig(t, func(writer http.ResponseWriter, request *http.Request) {
				erasure := client.Erasure{ID: "e1"}
				switch {
				case strings.HasPrefix(request.URL.Path, "/v1/"):
					if batchCount.Add(1) == 1 && failure == "batch" {
						<-request.Context().Done()
					}
				case failure != "completion":
					writer.WriteHeader(http.StatusServiceUnavailable)
				case request.Method == http.MethodPost:
					_ = json.NewEncoder(writer).Encode(map[string]any{"results": []client.ErasureResult{{Erasure: &erasure}}})
				default:
					_ = json.NewEncoder(writer).Encode(erasure)
				}
			})
			if failure == "read" {
				config.SearchRate = 20
			} else if failure != "batch" {
				config.ErasureRate = 20
			}
			report, err := RunServices(t.Context(), config)
			if err == nil || report.ErrorCount == 0 || report.End.Sub(report.Start) < 2*config.Target.Timeout {
				t.Fatalf("RunServices() = %+v, %v, expected an error and a load that outlasts it", report, err)
			}
			if (failure == "batch" || failure == "filing") && report.UnknownCount == 0 {
				t.Error("UnknownCount = 0, expected the records of the failed operation")
			}
			if config.ErasureRate > 0 && report.OpenErasureCount == 0 {
				t.Error("OpenErasureCount = 0, expected every erasure")
			}
		})
	}
}

func TestStopDrainsAndCancellationReportsUnknownRecords(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		stop := make(chan struct{})
		var attemptCount atomic.Int64
		config := newFailureConfig(t, func(writer http.ResponseWriter, _ *http.Request) {
			if attemptCount.Add(1) == 1 {
				if close(stop); isCanceled {
					cancel()
				}
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		config.Stop, config.Concurrency, config.Duration, config.Target.Timeout = stop, 1, 0, time.Minute
		report, err := RunServices(ctx, config)
		cancel()
		if (err != nil) != isCanceled || (report.UnknownCount == testBatchSize) != isCanceled || (report.RecordCount == 0) != isCanceled {
			t.Errorf("RunServices() = %+v, %v with isCanceled = %t", report.Counters, err, isCanceled)
		}
	}
}

func TestIntervalHoldsOnlyItsSeconds(t *testing.T) {
	report := newServicesReport()
	for unixTime := range int64(4) {
		second := report.getSecond(unixTime)
		second.Counters = Counters{RecordCount: 100 * unixTime, RequestCount: 3, FailedAttemptCount: 1, ReadAttemptCount: 2, FailedReadCount: 1}
		second.Ack.add(time.Duration(unixTime) * time.Millisecond)
		second.Latencies.getHistogram(LatencyErasure).add(time.Duration(unixTime) * time.Second)
	}
	merged := MergeReports([]*ServicesReport{report, report})
	merged.AddInterval("fault", 1, 3)
	interval := merged.Intervals[0]
	actual := [...]float64{interval.RecordsPerSecond, interval.FailedAttemptFraction, interval.FailedReadFraction, interval.Latencies[LatencyAck].Max, interval.Latencies[LatencyErasure].P99}
	if expected := [...]float64{300, 0.25, 0.5, 2, 2000}; actual != expected {
		t.Errorf("figures = %v, expected %v", actual, expected)
	}
}

func TestBurstErasesRidersWithRecords(t *testing.T) {
	t.Parallel()
	const burstCount = 5
	config := newFailureConfig(t, func(writer http.ResponseWriter, request *http.Request) {
		erasure := client.Erasure{ID: "e1", State: client.ErasureCompleted}
		if request.Method == http.MethodGet {
			_ = json.NewEncoder(writer).Encode(erasure)
		} else if strings.HasSuffix(request.URL.Path, "/batch") {
			_ = json.NewEncoder(writer).Encode(map[string]any{"results": slices.Repeat([]client.ErasureResult{{Erasure: &erasure}}, burstCount)})
		}
	})
	config.BurstCount, config.BurstTime, config.Duration, config.Target.Timeout = burstCount, time.Second, 2*time.Second, time.Minute
	report, err := RunServices(t.Context(), config)
	if err != nil || report.ErasureCount != burstCount || report.Bursts[0].RecordCount < burstCount || report.Latencies[LatencyBurstCompleted] == nil {
		t.Fatalf("RunServices() = %+v, %v, expected %d completed erasures with records", report, err, burstCount)
	}
}
