package completion

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

// maxLatencySampleCount bounds the erasures that one completion adds to the histogram.
const maxLatencySampleCount = 10_000

// monitorMetrics holds the metrics that only the leader sets.
type monitorMetrics struct {
	now               func() time.Time
	phases            *phasetrace.Recorder
	oldestOpenAge     prometheus.Gauge
	needsOperator     prometheus.Gauge
	completionLatency prometheus.Histogram

	// oldestOpen is the oldest open erasure as of scannedState, or nil.
	oldestOpen   *ledger.Erasure
	scannedState ledger.State
	// tracedProgress is the last snapshot of a phase trace, or nil.
	tracedProgress *progressSnapshot
}

func newMonitorMetrics(env platform.Env, replica *ledger.Replica) *monitorMetrics {
	factory := promauto.With(env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_erasure_head_sequence", Help: "Newest sequence of the erasure ledger."},
		func() float64 { return float64(replica.Head()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_erasure_completed_sequence", Help: "Sequence through which every erasure is completed."},
		func() float64 { return float64(replica.State().Completed.Sequence) })
	return &monitorMetrics{
		now: env.Now, phases: env.Phases,
		oldestOpenAge: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tombline_erasure_oldest_open_age_seconds", Help: "Age of the oldest erasure that is not completed. Only the controller leader sets it.",
		}),
		needsOperator: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tombline_erasure_needs_operator", Help: "1 while the oldest open erasure needs an operator. Only the controller leader sets it.",
		}),
		completionLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tombline_erasure_completion_seconds", Help: "Time from the filing of an erasure to its completion.",
			Buckets: []float64{1, 2, 4, 8, 15, 30, 60, 300, 3600, 86400},
		}),
	}
}

func (m *monitorMetrics) clearOpen() {
	m.oldestOpenAge.Set(0)
	m.needsOperator.Set(0)
}

// update observes the erasures that completed between the state before and that of requirements.
func (m *monitorMetrics) update(reader control.Reader, before ledger.State, requirements *requirementFinder, progress *progressSnapshot, isLedgerMissing bool) error {
	m.recordAcknowledgements(progress)
	now, after := m.now(), requirements.state
	if before.Completed != after.Completed {
		sampleCount := 0
		err := ledger.ScanOpenErasures(reader, before, func(erasure ledger.Erasure) bool {
			if after.Completed.Covers(erasure.GetRequiredStamp()) {
				m.completionLatency.Observe(max(now.Sub(ledger.ConvertTime(erasure.RequestedAt)).Seconds(), 0))
				m.phases.Record(phasetrace.Span{Kind: "erasure", Name: "total", Key: uint64(erasure.Sequence), StartedAt: ledger.ConvertTime(erasure.RequestedAt)})
			}
			sampleCount++
			return erasure.Sequence < after.Completed.Sequence && sampleCount < maxLatencySampleCount
		})
		if err != nil {
			return err
		}
	}
	if after != m.scannedState && (m.oldestOpen == nil || after.Completed.Covers(m.oldestOpen.GetRequiredStamp())) {
		m.oldestOpen = nil
		if err := ledger.ScanOpenErasures(reader, after, func(erasure ledger.Erasure) bool { m.oldestOpen = &erasure; return false }); err != nil {
			return err
		}
		m.scannedState = after
	}
	if m.oldestOpen == nil {
		m.clearOpen()
		return nil
	}
	m.oldestOpenAge.Set(max(now.Sub(ledger.ConvertTime(m.oldestOpen.RequestedAt)).Seconds(), 0))
	if isLedgerMissing || slices.ContainsFunc(progress.listDiagnoses(requirements.findRequirement(*m.oldestOpen)), diagnosis.needsOperator) {
		m.needsOperator.Set(1)
	} else {
		m.needsOperator.Set(0)
	}
	return nil
}
