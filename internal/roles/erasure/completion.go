package erasure

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
)

const (
	// maxSnapshotDelay keeps the metrics current when no report arrives.
	maxSnapshotDelay = time.Second
	// maxLatencySampleCount bounds the erasures that one completion adds to the histogram.
	maxLatencySampleCount = 10_000
)

// runCompletion advances the completed stamp while this controller leads. It
// does no work while every erasure is completed.
func (s *Service) runCompletion(ctx context.Context) {
	s.tracker.reset()
	defer s.metrics.clearOpen()
	counter := &removalCounter{Service: s, incompleteThrough: s.Head(), uncomparedThrough: s.state.Load().CountsOverlapThrough}
	counter.acceptDepartures()
	for ctx.Err() == nil {
		ledgerChanged, reportsChanged := s.stateChanged.Changed(), s.controller.Changed()
		state := *s.state.Load()
		if state.Completed.Covers(state.Head) {
			s.metrics.clearOpen()
			s.tracker.reset()
			select {
			case <-ledgerChanged:
			case <-ctx.Done():
			}
			counter.acceptDepartures()
			continue
		}
		progress := s.tracker.takeProgressSnapshot(state.Head)
		if err := s.advanceCompleted(ctx, state, progress, counter); err != nil && ctx.Err() == nil {
			s.env.Logger.Warn("advancing the completed sequence failed", "error", err)
		}
		_ = platform.Sleep(ctx, progress.getInterval())
		select {
		case <-ledgerChanged:
		case <-reportsChanged:
		case <-time.After(maxSnapshotDelay):
		case <-ctx.Done():
		}
	}
}

func (s *Service) advanceCompleted(ctx context.Context, before ledgerState, progress *progressSnapshot, counter *removalCounter) error {
	isLedgerMissing, err := s.checkLedgerMissing(s.group)
	if err != nil {
		return err
	}
	if acknowledged := before.getAcknowledged(); !isLedgerMissing && progress.minimum.Covers(acknowledged) {
		request := &completeRequest{Stamp: progress.minimum, RegistryVersion: progress.registryVersion, LogsHash: hashLogs(progress.clusterMap)}
		completed, err := computeCompleted(s.group, before, request.Stamp, request.LogsHash)
		if err == nil && (isAdvance(acknowledged, request.Stamp) || completed != before.Completed) {
			request.Consumers = progress.countConsumers()
			err = s.proposeCompletion(ctx, request, counter, before, completed)
		}
		if err != nil {
			return err
		}
	}
	requirements, err := s.newRequirementFinder(s.group, *s.state.Load(), progress)
	if err != nil {
		return err
	}
	return s.metrics.update(s.group, before, requirements, progress, isLedgerMissing)
}

// proposeCompletion commits request with the counts of the erasures from before.Completed to completed.
func (s *Service) proposeCompletion(ctx context.Context, request *completeRequest, counter *removalCounter, before ledgerState, completed watermark.Stamp) (err error) {
	if request.HasLostDownloads, err = checkDownloadsLost(s.group, before, s.controller.Map()); err != nil {
		return err
	}
	if request.HasLostLinks, err = checkLinksLost(s.group, before); err != nil {
		return err
	}
	if request.Removals, err = counter.countRemovals(ctx, before, completed); err != nil {
		return err
	}
	if _, err := s.completeCommand.Propose(ctx, request); err != nil {
		return err
	}
	return counter.releaseRemovals(ctx, request.Removals)
}

// serviceMetrics holds the metrics that only the leader sets.
type serviceMetrics struct {
	now               func() time.Time
	oldestOpenAge     prometheus.Gauge
	needsOperator     prometheus.Gauge
	completionLatency prometheus.Histogram
	passDuration      prometheus.Histogram
	linkCount         prometheus.Counter
	// oldestOpen is the oldest open erasure as of scannedState, or nil.
	oldestOpen   *erasureRecord
	scannedState ledgerState
}

func newServiceMetrics(s *Service) *serviceMetrics {
	factory := promauto.With(s.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_erasure_head_sequence", Help: "Newest sequence of the erasure ledger."},
		func() float64 { return float64(s.Head()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_erasure_completed_sequence", Help: "Sequence through which every erasure is completed."},
		func() float64 { return float64(s.state.Load().Completed.Sequence) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombline_erasure_late_link_age_seconds", Help: "How long a late link may have waited for the removal of its records. Only the controller leader sets it.",
	}, func() float64 {
		if s.discoveryStatus.Load() == nil {
			return 0
		}
		age, _ := s.measureLateLinkAge() // The cluster status reports the error.
		return age.Seconds()
	})
	return &serviceMetrics{
		now: s.env.Now,
		passDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tombline_erasure_discovery_seconds", Help: "Duration of a search for the traces of erased subjects.",
			Buckets: []float64{0.1, 1, 4, 15, 60, 300},
		}),
		linkCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tombline_erasure_link_tombstones_total", Help: "Link tombstones that this controller has appended to the ledger.",
		}),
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

func (m *serviceMetrics) clearOpen() {
	m.oldestOpenAge.Set(0)
	m.needsOperator.Set(0)
}

// update observes the erasures that completed between the state before and that of requirements.
func (m *serviceMetrics) update(reader control.Reader, before ledgerState, requirements *requirementFinder, progress *progressSnapshot, isLedgerMissing bool) error {
	now, after := m.now(), requirements.state
	if before.Completed != after.Completed {
		sampleCount := 0
		err := scanOpenErasures(reader, before, func(erasure erasureRecord) bool {
			if after.Completed.Covers(erasure.getRequiredStamp()) {
				m.completionLatency.Observe(max(now.Sub(convertTime(erasure.requestedAt)).Seconds(), 0))
			}
			sampleCount++
			return erasure.sequence < after.Completed.Sequence && sampleCount < maxLatencySampleCount
		})
		if err != nil {
			return err
		}
	}
	if after != m.scannedState && (m.oldestOpen == nil || after.Completed.Covers(m.oldestOpen.getRequiredStamp())) {
		m.oldestOpen = nil
		if err := scanOpenErasures(reader, after, func(erasure erasureRecord) bool { m.oldestOpen = &erasure; return false }); err != nil {
			return err
		}
		m.scannedState = after
	}
	if m.oldestOpen == nil {
		m.clearOpen()
		return nil
	}
	m.oldestOpenAge.Set(max(now.Sub(convertTime(m.oldestOpen.requestedAt)).Seconds(), 0))
	if isLedgerMissing || slices.ContainsFunc(progress.listDiagnoses(requirements.findRequirement(*m.oldestOpen)), diagnosis.needsOperator) {
		m.needsOperator.Set(1)
	} else {
		m.needsOperator.Set(0)
	}
	return nil
}

// scanOpenErasures visits the erasures that state.Completed does not cover, in order, until visit returns false.
func scanOpenErasures(reader control.Reader, state ledgerState, visit func(erasureRecord) bool) error {
	after, err := findOpenStart(reader, state)
	if err != nil {
		return err
	}
	return scanErasures(reader, after, func(erasure erasureRecord) bool {
		return state.Completed.Covers(erasure.getRequiredStamp()) || visit(erasure)
	})
}
