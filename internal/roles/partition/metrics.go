package partition

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/records/record"
)

type metrics struct {
	storedBySignal               [len(record.Signals) + 1]prometheus.Counter
	erased, malformed, duplicate prometheus.Counter
}

func (h *Host) registerMetrics() {
	factory := promauto.With(h.env.Metrics)
	stored := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_log_appended_records_total", Help: "Records that the partitions led by this node have committed.",
	}, []string{"signal"})
	for _, signal := range record.Signals {
		h.metrics.storedBySignal[signal] = stored.WithLabelValues(signal.String())
	}
	dropped := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_ingest_dropped_records_total", Help: "Arriving records that the partitions led by this node have dropped.",
	}, []string{"reason"})
	h.metrics.erased, h.metrics.malformed = dropped.WithLabelValues("erased"), dropped.WithLabelValues("malformed")
	h.metrics.duplicate = factory.NewCounter(prometheus.CounterOpts{
		Name: "tombline_ingest_duplicate_batches_total", Help: "Retries that got their first answer again.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_spill_bytes", Help: "Size of the segments that storage has not taken yet."},
		func() float64 { return float64(h.countSpillBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_spill_quota_bytes", Help: "Size of the spill at which ingest is refused."},
		func() float64 { return float64(h.SpillQuotaBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_log_unqueryable_seconds", Help: "Age of the oldest acknowledged record that is in no segment, in the partitions led by this node.",
	}, func() (seconds float64) {
		for _, r := range h.replicas.List() {
			r.mutex.Lock()
			if r.leadership != nil {
				seconds = max(seconds, r.getUnbuiltAgeLocked().Seconds())
			}
			r.mutex.Unlock()
		}
		return seconds
	})
}

func (m *metrics) countBatch(signal record.Signal, storedCount, erasedCount, malformedCount int) {
	m.storedBySignal[signal].Add(float64(storedCount))
	m.erased.Add(float64(erasedCount))
	m.malformed.Add(float64(malformedCount))
}

func (m *metrics) countDuplicate(erasedCount int) {
	m.duplicate.Inc()
	m.erased.Add(float64(erasedCount))
}
