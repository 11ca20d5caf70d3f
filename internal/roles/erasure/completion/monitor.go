// Package completion collects the watermarks of the consumers on the controller leader. It proposes
// each completion with its counts of removed records, and names the blockers of the open erasures.
//
// No erasure completes while the cluster is known to lack the ledger of an earlier one.
package completion

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links"
)

// maxSnapshotDelay keeps the metrics current when no report arrives.
const maxSnapshotDelay = time.Second

// Monitor completes the erasures that every consumer has acknowledged, and describes what the others wait for.
type Monitor struct {
	ledger.Components
	transport          *transport.Transport
	view               cluster.View
	clock              *clusterclock.Clock
	maxDirectCallCount int
	getDiscoveryStatus func() *links.DiscoveryStatus
	tracker            *tracker
	metrics            *monitorMetrics
	// isLedgerMissing may be nil.
	isLedgerMissing func(control.Reader) (bool, error)
}

// NewMonitor registers the completion loop. Call it before the control group starts.
func NewMonitor(components ledger.Components, t *transport.Transport, getDiscoveryStatus func() *links.DiscoveryStatus, linkConfig links.Config) *Monitor {
	m := &Monitor{Components: components, transport: t, getDiscoveryStatus: getDiscoveryStatus, view: linkConfig.View, clock: linkConfig.Clock, maxDirectCallCount: linkConfig.MaxDirectCallCount}
	m.tracker, m.metrics = &tracker{registry: m.Controller, now: m.Env.Now}, newMonitorMetrics(m.Env, m.Ledger)
	m.tracker.isResolvingTraces = func() bool {
		isResolving, err := ledger.IsResolvingTraces(m.Group, *m.Ledger.State())
		return isResolving && err == nil
	}
	m.serveCountedCopies()
	m.Group.RunWhileLeader(m.runCompletion)
	return m
}

// runCompletion advances the completed stamp while this controller leads. It
// does no work while every erasure is completed.
func (m *Monitor) runCompletion(ctx context.Context) {
	m.tracker.reset()
	defer m.metrics.clearOpen()
	counter := m.newRemovalCounter()
	for ctx.Err() == nil {
		ledgerChanged, reportsChanged := m.Ledger.Changed(), m.Controller.Changed()
		state := *m.Ledger.State()
		if state.Completed.Covers(state.Head) {
			m.metrics.clearOpen()
			m.tracker.reset()
			select {
			case <-ledgerChanged:
			case <-ctx.Done():
			}
			counter.acceptDepartures()
			continue
		}
		progress := m.tracker.takeProgressSnapshot(state.Head)
		if err := m.advanceCompleted(ctx, state, progress, counter); err != nil && ctx.Err() == nil {
			m.Env.Logger.Warn("advancing the completed sequence failed", "error", err)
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

func (m *Monitor) advanceCompleted(ctx context.Context, before ledger.State, progress *progressSnapshot, counter *removalCounter) error {
	isLedgerMissing, err := m.checkLedgerMissing(m.Group)
	if err != nil {
		return err
	}
	if acknowledged := before.GetAcknowledged(); !isLedgerMissing && progress.minimum.Covers(acknowledged) {
		request := &ledger.CompleteRequest{Stamp: progress.minimum, RegistryVersion: progress.registryVersion, LogsHash: ledger.HashLogs(progress.clusterMap)}
		completed, err := ledger.ComputeCompleted(m.Group, before, request.Stamp, request.LogsHash)
		// The command completes no more than the stamp of its counts.
		completed.Sequence = max(min(completed.Sequence, progress.completionLimit), before.Completed.Sequence)
		if err == nil && (isAdvance(acknowledged, request.Stamp) || completed != before.Completed) {
			request.Consumers = progress.countConsumers()
			err = m.proposeCompletion(ctx, request, counter, before, completed)
		}
		if err != nil {
			return err
		}
	}
	requirements, err := m.newRequirementFinder(m.Group, *m.Ledger.State(), progress)
	if err != nil {
		return err
	}
	return m.metrics.update(m.Group, before, requirements, progress, isLedgerMissing)
}

// proposeCompletion commits request with the counts of the erasures from before.Completed to completed.
func (m *Monitor) proposeCompletion(ctx context.Context, request *ledger.CompleteRequest, counter *removalCounter, before ledger.State, completed watermark.Stamp) (err error) {
	if request.HasLostDownloads, err = checkDownloadsLost(m.Group, before, m.Controller); err != nil {
		return err
	}
	if request.HasLostLinks, err = checkLinksLost(m.Group, before, m.Controller.Map()); err != nil {
		return err
	}
	if request.HasRecoveredControllers, err = checkControllersRecovered(m.Group, before); err != nil {
		return err
	}
	if request.Removals, err = counter.countRemovals(ctx, before, completed); err != nil {
		return err
	}
	if ledger.LinkRenewalGate.IsOpen(m.Controller.Map().ClusterVersion) {
		if request.LinkRenewal, err = ledger.ComputeLinkRenewal(m.Group, before, m.clock.GetUptime()); err != nil {
			return err
		}
	}
	if _, err := m.Ledger.Commands.Complete.Propose(ctx, request); err != nil {
		return err
	}
	return counter.releaseRemovals(ctx, request.Removals)
}

// isAdvance reports whether candidate may replace completed. The component-wise
// maximum would not do: {10, 0} and {9, 5} do not imply {10, 5}.
func isAdvance(completed, candidate watermark.Stamp) bool {
	return candidate != completed && candidate.Covers(completed)
}
