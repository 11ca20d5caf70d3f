package membership

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	probeTimeout  = time.Second
	probeInterval = 100 * time.Millisecond
	// witnessTimeout is how long a boot waits for witnesses that do not answer.
	witnessTimeout = time.Second
	// quorumWitnessTimeout replaces witnessTimeout on a controller that hears from
	// less than a quorum of controllers. It could not do anything sooner anyway.
	quorumWitnessTimeout = 30 * time.Second
	// waitLogInterval spaces the messages about a boot that is waiting.
	waitLogInterval = 10 * time.Second

	generationChannel = "membership.generation"
)

// probeMethod asks a peer about itself and about the caller. Every node serves it,
// also before it has joined.
var probeMethod = transport.NewMethod[probeRequest, probeResponse]("membership.probe")

type probeRequest struct {
	// Address is the peer address of the caller, which may have changed.
	Address string `json:"address"`
}

type probeResponse struct {
	ID           cluster.NodeID `json:"id"`
	Address      string         `json:"address"`
	IsController bool           `json:"is_controller"`
	// IsFresh is set by a node that has neither formed nor joined a cluster.
	IsFresh        bool             `json:"is_fresh"`
	ProposedVoters []cluster.NodeID `json:"proposed_voters,omitempty"`
	InitialVoters  []cluster.NodeID `json:"initial_voters,omitempty"`
	AwaitsRestore  bool             `json:"awaits_restore,omitempty"`
	// CallerGeneration is the highest generation that the caller has published here.
	CallerGeneration       uint64 `json:"caller_generation"`
	IsCallerDecommissioned bool   `json:"is_caller_decommissioned,omitempty"`
}

func (a *Agent) handleProbe(_ context.Context, from cluster.NodeID, request *probeRequest) (*probeResponse, error) {
	a.setAddress(from, request.Address)
	content := a.identity.content.Load()
	response := &probeResponse{
		ID:                     content.ID,
		Address:                a.config.Node.PeerAddress,
		IsController:           a.config.Node.HasRole(cluster.RoleController),
		IsFresh:                content.isFresh(),
		InitialVoters:          content.InitialVoters,
		AwaitsRestore:          a.AwaitsRestore(),
		CallerGeneration:       a.identity.generation.getWitnessed(from),
		IsCallerDecommissioned: isDecommissioned(a.Map(), from),
	}
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	response.ProposedVoters = a.proposedVoters
	return response, nil
}

func (a *Agent) receiveGeneration(from cluster.NodeID, payload []byte) {
	if len(payload) == 8 {
		a.identity.generation.recordWitnessed(from, binary.LittleEndian.Uint64(payload))
	}
}

// probeTargets probes targets in parallel. It returns the responses and the targets that gave
// none. Unless another node responds, refusals has the error of each target whose cluster version this node does not support.
func (a *Agent) probeTargets(ctx context.Context, targets []transport.Target) (replies []*probeResponse, silent []transport.Target, refusals []error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	responses, errs := make([]*probeResponse, len(targets)), make([]error, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			response, err := probeMethod.Call(ctx, a.transport, target, &probeRequest{Address: a.config.Node.PeerAddress})
			if errs[index] = err; err == nil {
				a.setAddress(response.ID, response.Address)
				responses[index] = response
			}
		})
	}
	calls.Wait()
	for index, response := range responses {
		if response == nil {
			silent = append(silent, targets[index])
		} else {
			replies = append(replies, response)
		}
	}
	if slices.ContainsFunc(replies, func(reply *probeResponse) bool { return reply.ID != a.LocalID() }) {
		return replies, silent, nil
	}
	return replies, silent, slices.DeleteFunc(errs, func(err error) bool { return !transport.IsUnsupportedVersion(err) })
}

func (a *Agent) listJoinTargets() []transport.Target {
	targets := make([]transport.Target, len(a.config.Join))
	for index, address := range a.config.Join {
		targets[index] = transport.Target{Address: address}
	}
	return targets
}

// findInitialVoters runs on a fresh controller. It returns the voters that form a
// new cluster with it, or nil if a cluster exists without it. A cluster forms only
// when every join address answers as fresh and proposes the same voters.
// awaitsRestore is set if AwaitsRestore is true on any of them.
func (a *Agent) findInitialVoters(ctx context.Context) (voters []cluster.NodeID, awaitsRestore bool, err error) {
	lastLog, awaitsRestore := time.Now(), a.AwaitsRestore()
	for {
		replies, silent, refusals := a.probeTargets(ctx, a.listJoinTargets())
		if len(refusals) > 0 {
			return nil, false, refusals[0]
		}
		awaitsRestore = awaitsRestore || slices.ContainsFunc(replies, func(reply *probeResponse) bool { return reply.AwaitsRestore })
		proposal := []cluster.NodeID{a.LocalID()}
		clusterExists := false
		for _, reply := range replies {
			if slices.Contains(reply.InitialVoters, a.LocalID()) {
				return reply.InitialVoters, awaitsRestore, nil
			}
			clusterExists = clusterExists || !reply.IsFresh
			if reply.IsController {
				proposal = append(proposal, reply.ID)
			}
		}
		if clusterExists {
			return nil, awaitsRestore, nil
		}
		if len(silent) == 0 {
			slices.Sort(proposal)
			proposal = slices.Compact(proposal)
			a.mutex.Lock()
			a.proposedVoters = proposal
			a.mutex.Unlock()
			if !slices.ContainsFunc(replies, func(reply *probeResponse) bool {
				return reply.IsController && reply.ID != a.LocalID() && !slices.Equal(reply.ProposedVoters, proposal)
			}) {
				return proposal, awaitsRestore, nil
			}
		}
		if time.Since(lastLog) > waitLogInterval {
			lastLog = time.Now()
			a.env.Logger.Warn("waiting to form a cluster: every join address must answer, with the same secret and the same join addresses", "unreachable", silent)
		}
		if err := platform.Sleep(ctx, probeInterval); err != nil {
			return nil, false, err
		}
	}
}

// probeResult is what the witnesses know about this node.
type probeResult struct {
	generation       uint64
	isDecommissioned bool
}

// probeWitnesses probes targets until all have answered or witnessTimeout has passed.
// It waits longer while fewer than controllerCount other controllers have answered.
func (a *Agent) probeWitnesses(ctx context.Context, targets []transport.Target, controllerCount int) (probeResult, error) {
	var result probeResult
	controllers := map[cluster.NodeID]bool{}
	for start := time.Now(); ; {
		replies, silent, refusals := a.probeTargets(ctx, targets)
		// A node of another cluster may have the address of a witness, so a release is refused only by all other controllers.
		if controllerCount > 0 && len(controllers) == 0 && len(refusals) > 0 && len(refusals) == len(silent) {
			return result, refusals[0]
		}
		targets = silent
		for _, reply := range replies {
			result.generation = max(result.generation, reply.CallerGeneration)
			result.isDecommissioned = result.isDecommissioned || reply.IsCallerDecommissioned
			if reply.IsController && reply.ID != a.LocalID() {
				controllers[reply.ID] = true
			}
		}
		timeout := witnessTimeout
		if len(controllers) < controllerCount {
			timeout = quorumWitnessTimeout
		}
		if len(targets) == 0 || time.Since(start) >= timeout {
			return result, ctx.Err()
		}
		if err := platform.Sleep(ctx, probeInterval); err != nil {
			return result, err
		}
	}
}

// listWitnessTargets returns the witnesses among peers.
func listWitnessTargets(peers []cluster.Peer) []transport.Target {
	var targets []transport.Target
	for _, peer := range peers {
		if peer.IsWitness {
			targets = append(targets, transport.To(peer.ID))
		}
	}
	return targets
}

// ListControlWitnesses returns the witnesses of the commits of the control group.
func (a *Agent) ListControlWitnesses() (ids []cluster.NodeID) {
	for _, peer := range a.listPeers() {
		if !peer.IsController && len(ids) < cluster.ControlWitnessCount {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}
