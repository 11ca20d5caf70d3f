package links

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

type linkMetrics struct {
	passDuration prometheus.Histogram
	linkCount    prometheus.Counter
	callBudget   prometheus.Gauge
}

// markerMetrics counts the calls with pending markers that one node makes.
type markerMetrics struct {
	leaderCallCount, delegateCallCount, hedgeCallCount, hedgeResponseCount prometheus.Counter
}

func newMarkerMetrics(registerer prometheus.Registerer) markerMetrics {
	factory := promauto.With(registerer)
	callCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_erasure_marker_calls_total", Help: "Calls with late links: to the controller leader, to a delegate, or as the hedge of a slow call.",
	}, []string{"route"})
	return markerMetrics{
		leaderCallCount: callCounts.WithLabelValues("leader"), delegateCallCount: callCounts.WithLabelValues("delegate"), hedgeCallCount: callCounts.WithLabelValues("hedge"),
		hedgeResponseCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tombline_erasure_marker_hedge_responses_total", Help: "Hedges that have responded before the call that they repeat.",
		}),
	}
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
		callBudget: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tombline_erasure_marker_call_budget", Help: "Calls with late links a second that the controller leader has last granted to its delegates.",
		}),
		linkCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tombline_erasure_link_tombstones_total", Help: "Link tombstones that this controller has appended to the ledger.",
		}),
	}
}
