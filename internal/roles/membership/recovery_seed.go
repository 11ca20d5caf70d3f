package membership

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/controller"
)

// leaderSearchTimeout exceeds the time of an election among the other controllers.
const leaderSearchTimeout = 5 * time.Second

// startRecoverySeed starts the control group of a quarantined directory if it was recovered here and has no leader elsewhere.
// That log begins a new history, so it has forgotten no vote. Its group replaces it like any quarantined member.
func (a *Agent) startRecoverySeed(ctx context.Context, startControl func([]cluster.NodeID) error) (isStarted bool, err error) {
	if startControl == nil || !a.identity.content.Load().IsRecoverySeed {
		return false, nil
	}
	probed, err := a.probeWitnesses(ctx, append(a.listJoinTargets(), listWitnessTargets(a.listPeers())...), 0)
	if err != nil || probed.isDecommissioned {
		return false, err
	}
	searchCtx, cancel := context.WithTimeout(ctx, leaderSearchTimeout)
	defer cancel()
	if _, err := control.Call(searchCtx, a.client, controller.CheckMethod, new(a.getCredential())); err == nil || ctx.Err() != nil {
		return false, ctx.Err()
	}
	a.env.Logger.Warn("the quarantined node leads the recovered controllers until another controller has joined")
	if err := startControl(nil); err != nil {
		return false, err
	}
	a.followRegistry()
	return true, nil
}

// followRegistry publishes the map of the local control replica, whose leader needs one. A quarantined node gets none by heartbeat.
func (a *Agent) followRegistry() {
	current := a.config.GetRegistryMap()
	if current == a.Map() {
		return
	}
	a.mutex.Lock()
	for _, node := range current.Nodes {
		a.addresses[node.ID] = node.PeerAddress
	}
	a.peers = current.ListPeers(a.LocalID())
	a.mutex.Unlock()
	a.clusterMap.Store(current)
	a.mapChanged.Notify()
}
