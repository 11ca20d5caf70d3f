package regroup

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The phases of a round on one node.
const (
	joinPhase = iota
	splitPhase
	buildPhase
	copyPhase
	phaseCount
)

var phaseNames = [phaseCount]string{"join", "split", "build", "copy"}

type driverMetrics struct {
	rounds           *prometheus.CounterVec
	rows, successors prometheus.Counter
	unownedRows      prometheus.Counter
	roundDuration    prometheus.Histogram
	lag              prometheus.Gauge
	phaseEnds        *prometheus.GaugeVec
}

func newDriverMetrics(registerer prometheus.Registerer) *driverMetrics {
	factory := promauto.With(registerer)
	return &driverMetrics{
		rounds:     factory.NewCounterVec(prometheus.CounterOpts{Name: "tombline_regroup_rounds_total", Help: "Rounds that this node has driven."}, []string{"outcome"}),
		rows:       factory.NewCounter(prometheus.CounterOpts{Name: "tombline_regroup_rows_total", Help: "Rows of the rounds that this node has committed."}),
		successors: factory.NewCounter(prometheus.CounterOpts{Name: "tombline_regroup_overlapping_rounds_total", Help: "Committed rounds that were planned during the previous one."}),
		unownedRows: factory.NewCounter(prometheus.CounterOpts{
			Name: "tombline_regroup_rows_without_lookahead_total", Help: "Rows of the committed rounds that had no lookahead, and so stored no owners.",
		}),
		roundDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tombline_regroup_round_seconds", Help: "Time from the registration of a round to its commit.", Buckets: prometheus.ExponentialBuckets(0.125, 2, 10),
		}),
		lag: factory.NewGauge(prometheus.GaugeOpts{Name: "tombline_regroup_lag_seconds", Help: "Time for which the oldest row of the last plan had been due."}),
		phaseEnds: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tombline_regroup_phase_end_seconds", Help: "Time from the start of the last committed round to the end of a phase, on the median and the last node.",
		}, []string{"phase", "node"}),
	}
}

func (m *driverMetrics) observeCommit(r *round, rowCount int64) {
	m.rounds.WithLabelValues("committed").Inc()
	m.rows.Add(float64(rowCount))
	m.roundDuration.Observe(r.duration.Seconds())
	if r.template.Predecessor != 0 {
		m.successors.Inc()
	}
	if r.omitsOwners {
		m.unownedRows.Add(float64(rowCount))
	}
	for phase, name := range phaseNames {
		var ends []time.Duration
		for _, outcome := range r.results {
			if end := outcome.PhaseEnds[phase]; end > 0 {
				ends = append(ends, end)
			}
		}
		if slices.Sort(ends); len(ends) > 0 {
			m.phaseEnds.WithLabelValues(name, "median").Set(ends[len(ends)/2].Seconds())
			m.phaseEnds.WithLabelValues(name, "last").Set(ends[len(ends)-1].Seconds())
		}
	}
}

// notePhaseEnd follows each task of phase.
func (a *attempt) notePhaseEnd(phase int) {
	a.updateResult(func(r *result) { r.PhaseEnds[phase] = time.Since(a.startedAt) })
}
