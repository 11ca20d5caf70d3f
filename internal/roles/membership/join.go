package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/stores/wal"
)

// Join boots the node: it forms or finds the cluster, checks the directory for a
// rollback, commits the boot and fetches the map. It waits for a controller
// quorum, and blocks while the directory is quarantined. It returns ErrRestart or
// ErrDecommissioned if the node must not run.
//
// startControl starts the control group, with nil voters if the node is to wait
// until the group adds it. It is nil without the controller role. Start no other
// Raft group before Join has returned, and call Run right after.
func (a *Agent) Join(ctx context.Context, t *transport.Transport, client *control.Client, startControl func(initialVoters []cluster.NodeID) error) error {
	a.transport, a.client = t, client
	a.config.Node.PeerAddress = cmp.Or(a.config.Node.PeerAddress, t.Address())
	a.setAddress(a.LocalID(), a.config.Node.PeerAddress)
	probeMethod.Handle(t, a.handleProbe)
	controller.ServePings(t)
	t.HandleMessages(generationChannel, a.receiveGeneration)

	if a.identity.content.Load().Quarantined {
		runsControl, err := a.startRecoverySeed(ctx, startControl)
		if err != nil {
			return err
		}
		return a.waitInQuarantine(ctx, runsControl)
	}
	// A node that inherits storage replicas confirms the wipe once it is registered.
	if !a.identity.content.Load().KeepsStorage {
		if err := a.confirmWipe(ctx); err != nil {
			return err
		}
	}
	if startControl != nil {
		if err := a.bootController(ctx, startControl); err != nil {
			return err
		}
	}
	if a.config.RestoreLedger != nil {
		if err := a.config.RestoreLedger(ctx); err != nil {
			return err
		}
	}
	if err := a.checkForRollback(ctx); err != nil {
		return err
	}
	if err := a.commitBoot(ctx); err != nil {
		return err
	}
	if err := a.confirmWipe(ctx); err != nil {
		return err
	}
	return a.fetchMap(ctx)
}

// fetchMap sends heartbeats until one brings the map and the completed stamp.
func (a *Agent) fetchMap(ctx context.Context) error {
	for {
		response, err := callController(ctx, a, controller.HeartbeatMethod, a.buildHeartbeat(nil))
		if err != nil {
			return err
		}
		if !response.IsDeferred {
			// The start of the call can precede a whole outage, which must not count as a delay of the response.
			return a.applyHeartbeatResponse(response, time.Now())
		}
		delay := max(unplacedHeartbeatInterval, a.client.GetSharedInterval(controller.MaxHeartbeatRate))
		if err := platform.Sleep(ctx, platform.AddJitter(delay)); err != nil {
			return err
		}
	}
}

// callController calls method until it succeeds or fails permanently.
func callController[Request, Response any](ctx context.Context, a *Agent, method transport.Method[Request, Response], request *Request) (*Response, error) {
	for {
		callCtx, cancel := context.WithTimeout(ctx, waitLogInterval)
		response, err := control.CallPaced(callCtx, a.client, method, request)
		cancel()
		if err == nil {
			return response, nil
		}
		if errors.Is(err, control.ErrOtherCluster) {
			err = status.Errorf(status.PermissionDenied, "%v", err)
		}
		if code := status.FromError(err).Code; code == status.PermissionDenied || code == status.InvalidArgument {
			return nil, fmt.Errorf("the controller refuses this node: %w", err)
		}
		if err := platform.Sleep(ctx, platform.AddJitter(2*probeInterval)); err != nil {
			return nil, err
		}
		a.env.Logger.Warn("waiting for the controllers, which need a quorum and the same secret", "method", method.Name(), "error", err)
	}
}

// waitInQuarantine reports the rollback until the controller permits the wipe.
func (a *Agent) waitInQuarantine(ctx context.Context, runsControl bool) error {
	a.env.Logger.Warn("the data directory is quarantined until other nodes hold its data", "id", a.LocalID())
	for {
		if runsControl {
			a.followRegistry()
		}
		if _, err := a.callCheck(ctx); err != nil {
			return err
		}
		verdict, err := callController(ctx, a, controller.QuarantineMethod, new(a.getCredential()))
		if err != nil {
			return err
		}
		if *verdict == controller.VerdictWipe || *verdict == controller.VerdictKeepStorage || *verdict == controller.VerdictDecommission {
			return a.applyVerdict(*verdict)
		}
		if err := platform.Sleep(ctx, controller.MinHeartbeatInterval); err != nil {
			return err
		}
	}
}

// confirmWipe tells the controller that the predecessor of this ID is wiped, if there is one.
func (a *Agent) confirmWipe(ctx context.Context) error {
	content := a.identity.content.Load()
	if content.Predecessor == 0 {
		return nil
	}
	request := &controller.ConfirmWipeRequest{Credential: a.getCredential(), Node: content.Predecessor, KeepsStorage: content.KeepsStorage}
	if _, err := callController(ctx, a, controller.ConfirmWipeMethod, request); err != nil {
		return err
	}
	if content.Decommissioned {
		if a.config.MarkDecommissioned != nil {
			if err := a.config.MarkDecommissioned(); err != nil {
				return err
			}
		}
		return cmp.Or(a.identity.remove(), ErrDecommissioned)
	}
	return a.identity.update(func(content *identityContent) { content.Predecessor, content.KeepsStorage = 0, false })
}

// bootController starts the control group, unless a peer proves that the directory
// must not vote. The controller cannot be asked yet: it may need this vote.
func (a *Agent) bootController(ctx context.Context, startControl func([]cluster.NodeID) error) error {
	if a.identity.content.Load().isFresh() {
		voters, awaitsRestore, err := a.findInitialVoters(ctx)
		if err == nil && (voters != nil || awaitsRestore) {
			err = a.identity.update(func(content *identityContent) { content.InitialVoters, content.AwaitsRestore = voters, awaitsRestore })
		}
		if err != nil {
			return err
		}
	}
	peers := a.listPeers()
	memberCount := 1
	for _, peer := range peers {
		if peer.IsController {
			memberCount++
		}
	}
	probed, err := a.probeWitnesses(ctx, append(a.listJoinTargets(), listWitnessTargets(peers)...), memberCount/2)
	if err != nil {
		return err
	}
	if probed.isDecommissioned {
		// Removed members could otherwise form a quorum of their old configuration.
		return a.applyVerdict(controller.VerdictQuarantine)
	}
	if err := a.checkGeneration(probed.generation); err != nil {
		return err
	}
	content := a.identity.content.Load()
	voters := content.InitialVoters
	if content.ClusterID != 0 {
		// The group has run here, so a missing log must not be bootstrapped again.
		voters = nil
	}
	err = startControl(voters)
	// A sole member keeps its directory as it is: no controller could permit the wipe.
	if errors.Is(err, wal.ErrCorrupt) && memberCount > 1 {
		a.env.Logger.Error("the log of the control group is corrupt", "error", err)
		return a.applyVerdict(controller.VerdictQuarantine)
	}
	return err
}

// checkForRollback asks the controller and the current witnesses.
func (a *Agent) checkForRollback(ctx context.Context) error {
	response, err := a.callCheck(ctx)
	if err != nil {
		return err
	}
	if response.Peers != nil {
		for _, peer := range response.Peers {
			// The address of a controller comes from a probe, which is newer than the map.
			if _, isKnown := a.ResolveAddress(peer.ID); !isKnown || !peer.IsController {
				a.setAddress(peer.ID, peer.Address)
			}
		}
		a.setPeers(response.Peers)
	}
	if err := a.applyVerdict(response.Verdict); err != nil {
		return err
	}
	probed, err := a.probeWitnesses(ctx, listWitnessTargets(response.Peers), 0)
	if err != nil {
		return err
	}
	return a.checkGeneration(max(response.Generation, probed.generation))
}

// checkGeneration quarantines the directory if it is older than witnessedGeneration.
func (a *Agent) checkGeneration(witnessedGeneration uint64) error {
	generation := a.identity.generation.get()
	if witnessedGeneration <= generation {
		return nil
	}
	a.env.Logger.Error("the data directory was rolled back", "generation", generation, "witnessed_generation", witnessedGeneration)
	return a.applyVerdict(controller.VerdictQuarantine)
}

// commitBoot registers a new generation as the boot of this node, which voids the
// acknowledgements of earlier boots, and obtains the cluster key.
func (a *Agent) commitBoot(ctx context.Context) error {
	heldEpochs, err := a.listHeldEpochs()
	if err != nil {
		return err
	}
	if a.boot, err = a.identity.generation.advance(); err != nil {
		return err
	}
	request := &controller.JoinRequest{Credential: a.getCredential(), Node: a.config.Node, Boot: a.boot, HeldEpochs: heldEpochs, File: a.config.Settings}
	response, err := callController(ctx, a, controller.JoinMethod, request)
	if err != nil {
		return err
	}
	if a.clusterKey, err = a.config.Secret.UnwrapKey(response.WrappedKey); err != nil {
		return fmt.Errorf("unwrap the cluster key: %w", err)
	}
	a.restoredSequence = response.RestoredSequence
	isFirstJoin := len(a.identity.content.Load().WrappedKey) == 0
	err = a.identity.update(func(content *identityContent) {
		content.ClusterID, content.WrappedKey = response.ClusterID, response.WrappedKey
	})
	if err != nil && isFirstJoin {
		return err
	}
	if err != nil {
		// A node must boot on a full disk. Only offline audits read the stored key.
		a.env.Logger.Warn("cannot store the wrapped cluster key", "error", err)
	}
	return a.applyVerdict(response.Verdict)
}
