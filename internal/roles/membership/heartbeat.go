package membership

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/controller"
)

const (
	// generationInterval bounds the age of a rollback that the generation misses.
	generationInterval = 250 * time.Millisecond
	heartbeatTimeout   = 3 * time.Second
	// unplacedHeartbeatInterval makes a new cluster start soon after its first placement.
	unplacedHeartbeatInterval = 200 * time.Millisecond
)

// Run raises the generation and sends heartbeats with the result of collect, until
// ctx ends (it then returns nil) or the node must restart (ErrRestart).
func (a *Agent) Run(ctx context.Context, collect func() cluster.Report) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	readMapMethod.Handle(a.transport, a.handleReadMap)
	control.RequestHeartbeatMethod.Handle(a.transport, a.handleHeartbeatRequest)
	workers.Go(func() { a.publishGenerations(ctx) })
	workers.Go(func() { a.config.Layouts.Run(ctx, a, a.transport, a.client) })

	for isConnected, failureCount := true, 0; ; {
		if a.isQuarantineRequested.Load() {
			return a.applyVerdict(controller.VerdictQuarantine)
		}
		start := time.Now()
		report := collect()
		report.StalledLinks = a.listStalledLinks()
		response, peerDelta, err := a.sendHeartbeat(ctx, &report)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && isConnected:
			a.env.Logger.Warn("heartbeats fail", "error", err)
		case err == nil && !isConnected:
			a.env.Logger.Info("heartbeats succeed again")
		}
		a.shedsConnections.Store(err == nil && response.ShedsConnections)
		if isConnected = err == nil; isConnected {
			failureCount = 0
		} else {
			failureCount++
		}
		a.selectStandbyController(failureCount)
		if isConnected {
			if err := a.applyHeartbeatResponse(response, start); err != nil {
				return err
			}
		} else if status.Is(err, status.Unavailable) && peerDelta.Version > a.Map().Version {
			if err := a.applyMapDelta(peerDelta); err != nil {
				return err
			}
		}
		if a.waitForNextHeartbeat(ctx, start) != nil {
			return nil
		}
	}
}

// selectStandbyController makes calls try one controller outside the group, another after each failed
// heartbeat: a recovery may have made it the only member. An election ends before the first is tried.
func (a *Agent) selectStandbyController(failureCount int) {
	const minFailureCount = 3
	var selected cluster.NodeID
	if failureCount >= minFailureCount {
		standbys := slices.DeleteFunc(slices.Clone(a.Map().Nodes), func(node cluster.Node) bool {
			return !node.HasRole(cluster.RoleController) || node.ControlMember || node.Decommissioned
		})
		if len(standbys) > 0 {
			selected = standbys[failureCount%len(standbys)].ID
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.standbyController = selected
}

// sendHeartbeat calls the controllers. peerDelta is the result of fetchPeerMap if the call
// comes close to its timeout. Both run at once, so that a silent peer delays no heartbeat.
func (a *Agent) sendHeartbeat(ctx context.Context, report *cluster.Report) (response *controller.HeartbeatResponse, peerDelta cluster.Delta, err error) {
	_, interval := controller.GetHeartbeatTiming(len(a.Map().Nodes))
	timeout := max(heartbeatTimeout, 2*interval)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var fetcher sync.WaitGroup
	fetcher.Go(func() {
		if platform.Sleep(ctx, timeout-peerMapTimeout) == nil {
			peerDelta = a.fetchPeerMap(ctx)
		}
	})
	response, err = control.CallPaced(ctx, a.client, controller.HeartbeatMethod, a.buildHeartbeat(report))
	cancel()
	fetcher.Wait()
	return response, peerDelta, err
}

// MustShedConnections reports whether the last heartbeat has found this node much busier or slower than the others.
func (a *Agent) MustShedConnections() bool { return a.shedsConnections.Load() }

// GetNodeAtLinkLimit returns controller.HeartbeatResponse.NodeAtLinkLimit of the last heartbeat.
func (a *Agent) GetNodeAtLinkLimit() cluster.NodeID { return cluster.NodeID(a.nodeAtLinkLimit.Load()) }

// IsLinkBacklogFull returns controller.HeartbeatResponse.IsLinkBacklogFull of the last heartbeat.
func (a *Agent) IsLinkBacklogFull() bool { return a.isLinkBacklogFull.Load() }

// ReportSoon asks for an early heartbeat. It never blocks.
func (a *Agent) ReportSoon() {
	select {
	case a.reportSoon <- struct{}{}:
	default:
	}
}

func (a *Agent) handleHeartbeatRequest(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) {
	select {
	case a.reportNow <- struct{}{}:
	default:
	}
	return &struct{}{}, nil
}

// waitForNextHeartbeat returns when the heartbeat after the one at previous is due.
func (a *Agent) waitForNextHeartbeat(ctx context.Context, previous time.Time) error {
	clusterMap := a.Map()
	gap, interval := controller.GetHeartbeatTiming(len(clusterMap.Nodes))
	// The jitter spreads out nodes that a change of the controller leader has aligned.
	interval = interval*9/10 + platform.AddJitter(interval/15)
	timer := time.NewTimer(min(gap, interval) - time.Since(previous))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-a.reportNow:
		return ctx.Err()
	case <-ctx.Done():
	}
	if len(clusterMap.Partitions) == 0 {
		interval = min(interval, max(unplacedHeartbeatInterval, 2*gap))
	}
	timer.Reset(interval - time.Since(previous))
	select {
	case <-timer.C:
	case <-a.reportNow:
	case <-a.reportSoon:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (a *Agent) buildHeartbeat(report *cluster.Report) *controller.HeartbeatRequest {
	a.heartbeatSequence++
	ledgerSequence := a.LedgerHead()
	if a.config.GetTombstoneSequence != nil {
		ledgerSequence = max(ledgerSequence, a.config.GetTombstoneSequence())
	}
	var shardReport *catalog.NodeReport
	if a.config.ReportShards != nil {
		shardReport = a.config.ReportShards()
	}
	return &controller.HeartbeatRequest{
		Credential:     a.getCredential(),
		Boot:           a.boot,
		Sequence:       a.heartbeatSequence,
		Generation:     a.identity.generation.get(),
		SyncLatency:    a.identity.generation.getSyncLatency(),
		Uptime:         a.identity.Clock().GetUptime(),
		Report:         report,
		ShardReport:    shardReport,
		LedgerSequence: ledgerSequence,
		MapVersion:     a.Map().Version,
		HintVersion:    a.hintVersion,
		IsMapUnstored:  a.isMapUnstored,
	}
}

// applyHeartbeatResponse applies the response to a heartbeat that was sent at or after sentAt.
func (a *Agent) applyHeartbeatResponse(response *controller.HeartbeatResponse, sentAt time.Time) error {
	receivedAt := time.Now() // Storing the map can take seconds.
	if err := a.applyVerdict(response.Verdict); err != nil {
		return err
	}
	a.recoveredMapVersion.Store(response.RecoveredMapVersion)
	a.nodeAtLinkLimit.Store(uint64(response.NodeAtLinkLimit))
	a.isLinkBacklogFull.Store(response.IsLinkBacklogFull)
	a.applyHints(response.Hints)
	a.config.Layouts.Announce(response.LayoutVersion)
	if response.RevocationVersion != a.revocationVersion {
		a.revocationVersion = response.RevocationVersion
		a.revocationsChanged.Notify()
	}
	completed := a.Completed().Max(response.Completed)
	if completed != a.Completed() || response.LedgerHead > a.LedgerHead() {
		a.ledgerHead.Store(uint64(max(a.LedgerHead(), response.LedgerHead)))
		a.completed.Store(&completed)
		a.ledgerChanged.Notify()
	}
	if err := a.applyEncodedDelta(response.MapDelta); err != nil {
		return err
	}
	// Records expire by the uptime, so the map with a longer retention comes first.
	a.identity.Clock().ConfirmUptime(response.Uptime, sentAt, receivedAt)
	return nil
}

// applyEncodedDelta applies encoded, which is empty if the map is unchanged.
func (a *Agent) applyEncodedDelta(encoded []byte) error {
	if len(encoded) == 0 {
		if a.isMapUnstored {
			a.storeMap(a.Map())
		}
		return nil
	}
	delta, err := cluster.DecodeDelta(encoded)
	if err != nil {
		return err
	}
	return a.applyMapDelta(delta)
}

func (a *Agent) applyMapDelta(delta cluster.Delta) error {
	next, err := a.Map().Apply(delta)
	if err != nil {
		return err
	}
	for _, node := range delta.Nodes {
		a.setAddress(node.ID, node.PeerAddress)
	}
	if a.isAffectedBy(delta) {
		a.storeMap(next)
	}
	// The witnesses of a new group are stored before the node starts that group.
	a.setPeers(next.ListPeers(a.LocalID()))
	a.identity.generation.removeObsoleteEntries(next)
	a.transport.RaiseClusterVersion(next.ClusterVersion)
	a.clusterMap.Store(next)
	a.mapChanged.Notify()
	return nil
}

func (a *Agent) applyHints(hints controller.Hints) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if hints.Version.Leadership != a.hintVersion.Leadership {
		clear(a.down)
		clear(a.leaders)
	}
	a.hintVersion = hints.Version
	maps.Copy(a.down, hints.Down)
	maps.Copy(a.leaders, hints.Leaders)
}

// publishGenerations raises the generation and sends it to the witnesses, until ctx ends.
func (a *Agent) publishGenerations(ctx context.Context) {
	for isFailing := false; ; {
		generation, err := a.identity.generation.advance()
		if err != nil && !isFailing {
			a.env.Logger.Error("cannot raise the generation", "error", err)
		}
		if isFailing = err != nil; !isFailing {
			payload := binary.LittleEndian.AppendUint64(nil, generation)
			for _, peer := range a.listPeers() {
				if peer.IsWitness {
					a.transport.Send(transport.To(peer.ID), generationChannel, payload)
				}
			}
		}
		if platform.Sleep(ctx, generationInterval) != nil {
			return
		}
	}
}
