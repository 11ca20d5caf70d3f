package leader

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

type metrics struct {
	storedBySignal                        [len(record.Signals) + 1]prometheus.Counter
	erased, malformed, dropped, duplicate prometheus.Counter
	bindings                              prometheus.Counter
	queueDelay                            prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) (m metrics) {
	factory := promauto.With(registry)
	stored := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_log_appended_records_total", Help: "Records that the partitions led by this node have committed.",
	}, []string{"signal"})
	for _, signal := range record.Signals {
		m.storedBySignal[signal] = stored.WithLabelValues(signal.String())
	}
	dropped := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_ingest_dropped_records_total", Help: "Arriving records that the partitions led by this node have dropped.",
	}, []string{"reason"})
	m.erased, m.malformed, m.dropped = dropped.WithLabelValues("erased"), dropped.WithLabelValues("malformed"), dropped.WithLabelValues("service")
	m.duplicate = factory.NewCounter(prometheus.CounterOpts{
		Name: "tombline_ingest_duplicate_batches_total", Help: "Retries that got their first answer again.",
	})
	m.bindings = factory.NewCounter(prometheus.CounterOpts{
		Name: "tombline_ingest_diverted_batches_total", Help: "Batches that the partitions led by this node have diverted to others.",
	})
	m.queueDelay = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "tombline_ingest_queue_delay_seconds", Help: "The queue delay that the partitions led by this node have stated in their responses.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 8),
	})
	return m
}

func (m *metrics) countBatch(signal record.Signal, storedCount int, response *idempotency.Record) {
	m.storedBySignal[signal].Add(float64(storedCount))
	m.erased.Add(float64(response.ErasedCount))
	m.malformed.Add(float64(response.MalformedCount))
	m.dropped.Add(float64(response.DroppedCount))
}

func (m *metrics) countDuplicate(erasedCount int) {
	m.duplicate.Inc()
	m.erased.Add(float64(erasedCount))
}
