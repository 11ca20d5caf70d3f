package links

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

type linkMetrics struct {
	passDuration prometheus.Histogram
	linkCount    prometheus.Counter
}

func (s *Searcher) registerMetrics() {
	factory := promauto.With(s.Env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_erasure_late_link_age_seconds", Help: "How long a late link may have waited for the removal of its records. Only the controller leader sets it.",
	}, func() float64 {
		if s.discoveryStatus.Load() == nil {
			return 0
		}
		age, _ := s.MeasureLateLinkAge() // The cluster status reports the error.
		return age.Seconds()
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_erasure_provisional_entries", Help: "Acknowledged late links whose search has not ended. Reads of their traces wait.",
	}, func() float64 {
		state, _ := ledger.ReadProvisionalState(s.Group) // The cluster status reports the error.
		return float64(state.CountEntries())
	})
	s.metrics = linkMetrics{
		passDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tombline_erasure_discovery_seconds", Help: "Duration of a search for the traces of erased subjects.",
			Buckets: []float64{0.1, 1, 4, 15, 60, 300},
		}),
		linkCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tombline_erasure_link_tombstones_total", Help: "Link tombstones that this controller has appended to the ledger.",
		}),
	}
}
