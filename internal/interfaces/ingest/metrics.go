package ingest

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/traffic"
)

type wireProtocol int

const (
	protocolHTTP wireProtocol = iota
	protocolGRPC
)

var protocolNames = [...]string{protocolHTTP: "http", protocolGRPC: "grpc"}

// signalMetrics holds the series of one signal, so that a success looks up no label.
type signalMetrics struct {
	storedRequests  [len(protocolNames)]prometheus.Counter
	acceptedRecords prometheus.Counter
	acceptedBytes   prometheus.Counter
	duration        prometheus.Observer
}

type metrics struct {
	requests *prometheus.CounterVec
	bySignal [len(record.Signals) + 1]signalMetrics
}

func newMetrics(env platform.Env, b *budget, a *admission) *metrics {
	factory := promauto.With(env.Metrics)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{requests: newCounters("tombline_ingest_requests_total",
		"Authorized OTLP requests that this node received, by result: stored, replayed, limited or an error code.", "signal", "protocol", "result")}
	acceptedRecords := newCounters("tombline_ingest_accepted_records_total", "Records stored for requests that this node received, without replays.", "signal")
	acceptedBytes := newCounters("tombline_ingest_accepted_bytes_total", "Decompressed bytes of stored requests that this node received, without replays.", "signal")
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tombline_ingest_request_duration_seconds",
		Help:    "Time from the headers of a successful OTLP request to its answer.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5},
	}, []string{"signal"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_ingest_in_flight_bytes", Help: "Memory reserved for the OTLP requests in flight.",
	}, func() float64 { return float64(b.usedBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_ingest_queued_bytes", Help: "Memory of the OTLP requests that are being read or wait for the admission window.",
	}, func() float64 { queuedBytes, _ := a.getSizes(); return float64(queuedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_ingest_window_bytes", Help: "Decompressed bytes of the OTLP requests in progress at which further ones wait.",
	}, func() float64 { _, windowBytes := a.getSizes(); return float64(windowBytes) })

	for _, signal := range record.Signals {
		name, series := signal.String(), &m.bySignal[signal]
		series.acceptedRecords = acceptedRecords.WithLabelValues(name)
		series.acceptedBytes = acceptedBytes.WithLabelValues(name)
		series.duration = durations.WithLabelValues(name)
		for index, protocolName := range protocolNames {
			series.storedRequests[index] = m.requests.WithLabelValues(name, protocolName, "stored")
			// increase() misses the first errors of a series that did not start at 0.
			for _, code := range []status.Code{status.InvalidArgument, status.Conflict, status.TooLarge, status.UnsupportedMediaType} {
				m.requests.WithLabelValues(name, protocolName, string(code))
			}
		}
	}
	return m
}

func (m *metrics) recordRequest(signal record.Signal, carrier wireProtocol, start time.Time, response *protocol.AppendResponse, err error) {
	switch {
	case isLimited(err):
		m.requests.WithLabelValues(signal.String(), protocolNames[carrier], "limited").Inc()
		return
	case err != nil:
		m.requests.WithLabelValues(signal.String(), protocolNames[carrier], string(status.FromError(err).Code)).Inc()
		return
	case response != nil && response.Replayed:
		m.requests.WithLabelValues(signal.String(), protocolNames[carrier], "replayed").Inc()
	default:
		m.bySignal[signal].storedRequests[carrier].Inc()
	}
	m.bySignal[signal].duration.Observe(time.Since(start).Seconds())
}

func (m *metrics) recordResponse(signal record.Signal, bodyBytes int, response *protocol.AppendResponse) {
	if !response.Replayed {
		m.bySignal[signal].acceptedRecords.Add(float64(response.StoredCount))
		m.bySignal[signal].acceptedBytes.Add(float64(bodyBytes))
	}
}

func isLimited(err error) bool {
	_, isLimitError := errors.AsType[*traffic.LimitError](err)
	return isLimitError
}

// countForToken counts the request of caller with source, which has ended with response or err.
func (s *Service) countForToken(caller string, source *requestBody, response *protocol.AppendResponse, err error) {
	var counts traffic.Counts
	switch {
	case isLimited(err):
		counts[traffic.LimitedRequests] = 1
	case err != nil && isTransient(err):
		counts[traffic.UnavailableRequests] = 1
	case err != nil:
		counts[traffic.InvalidRequests] = 1
	case response != nil && response.Replayed:
		counts[traffic.DuplicateRecords] = uint64(response.RecordCount)
	case response != nil:
		counts = traffic.Counts{
			traffic.StoredRecords: uint64(response.StoredCount), traffic.ErasedRecords: uint64(response.ErasedCount),
			traffic.DroppedRecords: uint64(response.DroppedCount), traffic.MalformedRecords: uint64(response.MalformedCount),
		}
	}
	if err == nil {
		counts[traffic.AcceptedRequests], counts[traffic.AcceptedBytes] = 1, uint64(source.decompressedBytes)
	}
	s.config.Meter.CountToken(s.config.Meter.DigestToken(caller), caller, &counts)
}
