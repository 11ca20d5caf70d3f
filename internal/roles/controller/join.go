package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/placement"
)

// joinDelayPerNode spaces the commits of joins, by 250 ms at 1,000 nodes. Each
// commit is a map version that every node fetches.
const joinDelayPerNode = 250 * time.Microsecond

var errNeedsAdoption = errors.New("the controllers were recovered during the boot of the node")

// checkCredential refuses a directory of another cluster, and a release that does not support the cluster version.
func checkCredential(current *state, credential Credential) error {
	if credential.ClusterID != 0 && credential.ClusterID != current.ClusterID {
		return status.Errorf(status.PermissionDenied, "the data directory belongs to cluster %016x, but the controllers run cluster %016x", credential.ClusterID, current.ClusterID)
	}
	if err := credential.Release.CheckSupport(current.ClusterVersion); err != nil {
		return status.Errorf(status.PermissionDenied, "%v", err)
	}
	return nil
}

// findCaller returns the record of a node that must be registered.
func findCaller(current *state, id cluster.NodeID, credential Credential) (*nodeRecord, error) {
	if err := checkCredential(current, credential); err != nil {
		return nil, err
	}
	if current.nodes[id] == nil {
		return nil, status.Errorf(status.NotFound, "node %s is not registered", id)
	}
	return current.nodes[id], nil
}

func (l *leadership) checkNode(ctx context.Context, from cluster.NodeID, credential *Credential) (*CheckResponse, error) {
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := l.recoverIfRolledBack(ctx, from, *credential, 0); err != nil {
		return nil, err
	}
	current := l.state.Load()
	if current.needsAdoption(from, *credential) {
		return &CheckResponse{NeedsAdoption: true, LayoutVersion: current.layout.Version}, nil
	}
	record := current.nodes[from]
	if record == nil {
		return &CheckResponse{}, nil
	}
	return &CheckResponse{
		Verdict:    record.getVerdict(),
		Generation: max(record.Boot, l.liveness.getContactCopy(from).generation),
		Peers:      current.clusterMap.ListPeers(from),
	}, nil
}

// pendingJoin is a join that waits for the next commit.
type pendingJoin struct {
	request *JoinRequest
	result  chan error
}

func (l *leadership) joinNode(ctx context.Context, from cluster.NodeID, request *JoinRequest) (*JoinResponse, error) {
	if request.Node.ID != from || request.Node.Name == "" {
		return nil, status.Errorf(status.InvalidArgument, "node %s joins with ID %s and name %q, expected its own ID and a name", from, request.Node.ID, request.Node.Name)
	}
	restoredSequence, err := l.admitJoin()
	if err != nil {
		return nil, err
	}
	join := &pendingJoin{request: request, result: make(chan error, 1)}
	select {
	case l.joins <- join:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err = <-join.result
	current := l.state.Load()
	if errors.Is(err, errNeedsAdoption) {
		return &JoinResponse{Verdict: VerdictRestart, ClusterID: current.ClusterID, WrappedKey: current.WrappedKey}, nil
	}
	if err != nil {
		return nil, err
	}
	return &JoinResponse{Verdict: current.nodes[from].getVerdict(), ClusterID: current.ClusterID, WrappedKey: current.WrappedKey, RestoredSequence: restoredSequence}, nil
}

// commitJoins commits all waiting joins together, until ctx ends.
func (l *leadership) commitJoins(ctx context.Context) {
	for {
		var batch []*pendingJoin
		select {
		case join := <-l.joins:
			batch = append(batch, join)
		case <-ctx.Done():
			return
		}
		for isDrained := false; !isDrained; {
			select {
			case join := <-l.joins:
				batch = append(batch, join)
			default:
				isDrained = true
			}
		}
		l.commitJoinBatch(ctx, batch)
		l.requestPlan()
		if platform.Sleep(ctx, time.Duration(len(l.state.Load().nodes))*joinDelayPerNode) != nil {
			return
		}
	}
}

func (l *leadership) commitJoinBatch(ctx context.Context, batch []*pendingJoin) {
	refusals := make([]error, len(batch))
	err := l.update(ctx, func(d *mapBuilder) error {
		idsByName := map[string][]cluster.NodeID{}
		for id, record := range d.base.nodes {
			if !record.Decommissioned {
				idsByName[record.Name] = append(idsByName[record.Name], id)
			}
		}
		for index, join := range batch {
			refusals[index] = l.prepareJoin(d, join.request, idsByName[join.request.Node.Name])
		}
		d.followFiles(l.group.Raft().Status().Voters)
		return nil
	})
	for index, join := range batch {
		if err != nil {
			refusals[index] = err
		}
		join.result <- refusals[index]
	}
}

// prepareJoin adds one boot to d. sameName lists the nodes with the name of the request.
func (l *leadership) prepareJoin(d *mapBuilder, request *JoinRequest, sameName []cluster.NodeID) error {
	if err := checkCredential(d.base, request.Credential); err != nil {
		return err
	}
	if d.base.needsAdoption(request.Node.ID, request.Credential) {
		return errNeedsAdoption
	}
	if err := d.base.checkHeldEpochs(request.HeldEpochs); err != nil {
		return err
	}
	node := request.Node
	node.Decommissioned, node.Quarantined, node.ControlMember = false, false, false
	switch previous := d.findNode(node.ID); {
	case previous == nil:
		node.Epoch, node.IsProvisional = d.Header.NextEpoch, len(d.base.clusterMap.Partitions) > 0
		d.Header.NextEpoch++
		node.ControlMember = node.HasRole(cluster.RoleController) && slices.Contains(l.group.Raft().Status().Voters, uint64(node.ID))
	case previous.getVerdict() != VerdictRun || previous.Boot == request.Boot:
		return nil
	case previous.Boot > request.Boot:
		return status.Errorf(status.Conflict, "boot %d of node %s precedes its committed boot %d", request.Boot, node.ID, previous.Boot)
	case slices.ContainsFunc(previous.Roles, func(role cluster.Role) bool { return !node.HasRole(role) }):
		// The files of a role would stay on the disk without a consumer to scrub them.
		return status.Errorf(status.InvalidArgument, "node %s has the roles %v and cannot change to %v: decommission it to remove a role", node.Name, previous.Roles, node.Roles)
	default:
		node.Epoch, node.ControlMember, node.IsProvisional = previous.Epoch, previous.ControlMember, previous.IsProvisional
	}
	record := d.editNode(node.ID)
	record.Node, record.Boot, record.Replaced = node, request.Boot, false
	record.Release, record.File = request.Release, &request.File
	l.liveness.recordJoin(node.ID)
	for _, id := range sameName {
		if id != node.ID {
			replaced := d.editNode(id)
			replaced.Replaced = true
			// At another address, the name may be used twice by mistake.
			if replaced.PeerAddress == node.PeerAddress {
				l.liveness.recordReplacement(id)
			}
			l.env.Logger.Warn("a node has joined under the name of another data directory", "name", node.Name, "id", node.ID, "replaced_id", id)
		}
	}
	return nil
}

// confirmRegistrations clears IsProvisional for each node that every controller has stored in its map.
func (l *leadership) confirmRegistrations(d *mapBuilder, conditions map[cluster.NodeID]placement.NodeCondition) {
	storedVersion := d.base.MapVersion
	for id, record := range d.base.nodes {
		if record.HasRole(cluster.RoleController) && !conditions[id].Unusable {
			storedVersion = min(storedVersion, l.liveness.getContactCopy(id).storedMapVersion)
		}
	}
	for id, record := range d.base.nodes {
		if record.IsProvisional && record.Version <= storedVersion {
			d.editNode(id).IsProvisional = false
		}
	}
}

func (l *leadership) quarantineNode(ctx context.Context, from cluster.NodeID, credential *Credential) (*Verdict, error) {
	err := l.update(ctx, func(d *mapBuilder) error {
		record, err := findCaller(d.base, from, *credential)
		if err == nil && !record.Quarantined && !record.Decommissioned {
			d.editNode(from).Quarantined = true
			l.env.Logger.Warn("quarantining a node with a rolled-back data directory", "name", record.Name, "id", from)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	l.liveness.recordQuarantine(from)
	return new(l.state.Load().nodes[from].getVerdict()), nil
}

func (l *leadership) confirmWipe(ctx context.Context, from cluster.NodeID, request *ConfirmWipeRequest) (*struct{}, error) {
	return &struct{}{}, l.update(ctx, func(d *mapBuilder) error {
		record, err := findCaller(d.base, request.Node, request.Credential)
		switch {
		case status.Is(err, status.NotFound) && d.base.RecoveredMapVersion != 0 && !d.base.Adoption.IsOpen:
			return nil // Only lost controllers knew the node.
		case err != nil || record.Decommissioned:
			return err
		case !record.MayWipe && !record.AwaitsAdoption:
			// Only a deposed leader has not applied the permission, unless lost controllers gave it.
			return status.Errorf(status.Unavailable, "node %s has no permission to wipe its directory", request.Node)
		case request.KeepsStorage:
			return d.inheritStorage(record, from)
		}
		d.retireNode(request.Node)
		return nil
	})
}

// inheritStorage retires predecessor and registers its replicas for
// successor in one step, so that their files always have a consumer (I6).
func (d *mapBuilder) inheritStorage(predecessor *nodeRecord, successor cluster.NodeID) error {
	for _, role := range []cluster.Role{cluster.RoleStorage, cluster.RoleCollector} {
		if record := d.findNode(successor); record == nil || predecessor.HasRole(role) && !record.HasRole(role) {
			return status.Errorf(status.InvalidArgument, "the data directory of %s holds replicas, so it must join with the %s role", predecessor.Name, role)
		}
	}
	retired := d.editNode(predecessor.ID)
	retired.Decommissioned, retired.Successor = true, successor
	if predecessor.IsDecommissionRequested {
		d.editNode(successor).IsDecommissionRequested = true
	}
	d.setPlan(placement.InheritStorage(placement.Input{Map: d.base.clusterMap, NextEpoch: d.Header.NextEpoch}, predecessor.ID, successor))
	return nil
}
