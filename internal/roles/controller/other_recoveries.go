package controller

import (
	"context"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// The controllers that a recovery has left out may regain their quorum, or one may itself be recovered. Three rules keep two groups from both serving:
//   - A node that has stored a map of one recovery joins no other while the controllers of that map can have a quorum.
//   - Reads wait for every collector and storage node, and if one of those is attested, for every controller. While a controller is awaited, filings wait for those and for every query node.
//   - Each leader announces its recovery to the controllers that have not joined it, so the earlier recovery stops.

// announceRecovery stops the superseded control replicas of the awaited nodes, until ctx ends.
func (l *leadership) announceRecovery(ctx context.Context) {
	for platform.Sleep(ctx, planInterval) == nil {
		current := l.state.Load()
		if current.RecoveredMapVersion == 0 {
			continue
		}
		for id, record := range current.nodes {
			if id != l.localID && record.isAwaited() && record.HasRole(cluster.RoleController) {
				l.group.AnnounceRecovery(transport.Target{ID: id, Address: record.PeerAddress})
			}
		}
	}
}

// checkOtherRecoveries returns status.Unavailable while the node with id, which has stored offered, belongs to another control group.
func (l *leadership) checkOtherRecoveries(ctx context.Context, id cluster.NodeID, offered *cluster.Map) error {
	if id == l.localID {
		return nil
	}
	caller := offered.FindNode(id)
	if caller != nil && caller.HasRole(cluster.RoleController) {
		if err := l.group.CheckSameRecovery(ctx, transport.Target{ID: id, Address: caller.PeerAddress}); err != nil || caller.ControlMember {
			return err
		}
	}
	// Another recovery awaits this controller, so its maps are provisional.
	if local := offered.FindNode(l.localID); offered.ProvisionalVersion == 0 || local != nil && local.ControlMember {
		return nil
	}
	var refusal error
	err := l.update(ctx, func(d *mapBuilder) error {
		d.adoptNodes(offered)
		members := slices.DeleteFunc(slices.Clone(offered.Nodes), func(node cluster.Node) bool { return !node.ControlMember })
		var awaitedNames []string
		for _, member := range members {
			if d.findNode(member.ID).isAwaited() {
				awaitedNames = append(awaitedNames, member.Name)
			}
		}
		if len(awaitedNames) > len(members)/2 {
			refusal = status.Errorf(status.Unavailable, "this node has joined another recovery of the controllers, which may still serve: start %s, or attest that their disks are destroyed",
				strings.Join(awaitedNames, ", "))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return refusal
}

// CheckControllersMerged returns status.Unavailable while a controller that a recovery has left out may have erasures that the ledger lacks.
func (s *Service) CheckControllersMerged() error {
	err := s.state.Load().checkAwaitedNodes(cluster.RoleController)
	// An adoption without a recovery follows a rollback, which leaves one group.
	if err == nil || s.group.Raft().Status().RecoveryCount == 0 {
		return nil
	}
	return status.Errorf(status.Unavailable, "a former controller may have further erasures: %s", status.FromError(err).Message)
}

// CheckTombstonesAdopted is CheckControllersMerged once a collector or storage node has been attested instead of
// joining. That node may have been the only other one with the tombstones of an accepted erasure.
func (s *Service) CheckTombstonesAdopted() error {
	current := s.state.Load()
	if !current.Adoption.IsOpen {
		return nil
	}
	for _, record := range current.nodes {
		if record.AwaitsAdoption && record.Decommissioned && (record.HasRole(cluster.RoleCollector) || record.HasRole(cluster.RoleStorage)) {
			return s.CheckControllersMerged()
		}
	}
	return nil
}

// CheckSoleRecovery returns status.Unavailable while the awaited nodes may be able to serve records by themselves.
// A download needs only a query node, and a partial query only a collector.
func (s *Service) CheckSoleRecovery() error {
	if s.CheckControllersMerged() == nil {
		return nil
	}
	if err := s.state.Load().checkAwaitedNodes(cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery); err != nil {
		return status.Errorf(status.Unavailable, "the former controllers may still serve reads: %s", status.FromError(err).Message)
	}
	return nil
}
