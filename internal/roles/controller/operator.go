package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

// verdictPollInterval is how often a request of an operator checks for a heartbeat.
const verdictPollInterval = 100 * time.Millisecond

// waitForLiveness waits until each node of ids is down or has called again, so that
// a decision does not depend on a node that failed just before the request.
func (l *leadership) waitForLiveness(ctx context.Context, ids ...cluster.NodeID) error {
	// A heartbeat that was in flight may come from before the failure.
	threshold := time.Now().Add(verdictPollInterval)
	isUndecided := func(id cluster.NodeID) bool {
		c := l.liveness.getContactCopy(id)
		return !c.isDown && !c.lastHeard.After(threshold)
	}
	for slices.ContainsFunc(ids, isUndecided) {
		if err := platform.Sleep(ctx, verdictPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// getFate returns the attested fate of the disk, or "" for a request to drain the node.
func (r *DecommissionRequest) getFate() string {
	if r.DiskDestroyed {
		return client.DiskDestroyed
	}
	return r.DiskFate
}

func (r *DecommissionRequest) validate() error {
	switch fate := r.getFate(); {
	case !slices.Contains([]string{"", client.DiskDestroyed, client.DiskLost, client.DiskStolen}, r.DiskFate):
		return status.Errorf(status.InvalidArgument, "disk_fate must be %s, %s or %s", client.DiskDestroyed, client.DiskLost, client.DiskStolen)
	case r.DiskFate != "" && r.DiskFate != fate:
		return status.Errorf(status.InvalidArgument, "disk_destroyed contradicts disk_fate %s", r.DiskFate)
	case (fate == "") != (strings.TrimSpace(r.AttestedBy) == ""), fate == "" && r.DiskEncrypted != nil:
		return status.Errorf(status.InvalidArgument, "an attestation needs attested_by, and disk_destroyed or disk_fate")
	case fate != "" && fate != client.DiskDestroyed && r.DiskEncrypted == nil:
		return status.Errorf(status.InvalidArgument, "a disk that is %s needs disk_encrypted, true or false", fate)
	}
	return nil
}

func (l *leadership) decommissionNode(ctx context.Context, _ cluster.NodeID, request *DecommissionRequest) (*client.Node, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	if err := l.group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if l.state.Load().nodes[request.Node] == nil {
		return nil, status.Errorf(status.NotFound, "node %s does not exist", request.Node)
	}
	ids := []cluster.NodeID{request.Node}
	for id, record := range l.state.Load().nodes {
		if request.getFate() == "" && record.Replaced && !record.Decommissioned {
			ids = append(ids, id) // checkRemainingNodes depends on whether it is up.
		}
	}
	if err := l.waitForLiveness(ctx, ids...); err != nil {
		return nil, err
	}
	if err := l.update(ctx, func(d *mapBuilder) error { return l.prepareDecommission(d, request, "") }); err != nil {
		return nil, err
	}
	l.requestPlan()
	current := l.state.Load()
	return new(describeNode(&current.nodes[request.Node].Node, l.liveness.listStatuses(current)[request.Node])), nil
}

// prepareDecommission adds request to d. confirmation is the response of the machine check that has made it, or "".
func (l *leadership) prepareDecommission(d *mapBuilder, request *DecommissionRequest, confirmation string) error {
	record := d.findNode(request.Node)
	c := l.liveness.getContactCopy(request.Node)
	event := &audit.Event{Action: audit.ActionDecommission, Caller: request.Caller, Target: record.ID.String(), Details: map[string]string{"name": record.Name}}
	switch disk := (cluster.DiskStatement{Fate: request.getFate(), WasEncrypted: request.DiskEncrypted, Confirmation: confirmation}); {
	case record.Decommissioned:
		return checkRepeatedAttestation(record, disk)
	case disk.Fate != "" && c.isUp() && !record.Quarantined:
		return status.Errorf(status.Conflict, "node %s is up, so its disk is not %s: decommission it without an attestation", record.Name, disk.Fate)
	case disk.Fate != "":
		d.retireNode(request.Node)
		d.Attestation = &Attestation{NodeID: record.ID, NodeName: record.Name, AttestedBy: request.AttestedBy, Disk: disk, Caller: request.Caller, Time: l.env.Now().UTC()}
		attested := d.editNode(request.Node)
		attested.AttestedBy, attested.AttestedAt, attested.AttestedDisk = request.AttestedBy, d.Attestation.Time, disk
		event.Action, event.Details["attested_by"], event.Details["disk_fate"] = audit.ActionAttest, request.AttestedBy, disk.Fate
		if confirmation != "" {
			event.Details["confirmation"] = confirmation
		}
		if disk.WasEncrypted != nil {
			event.Details["disk_encrypted"] = fmt.Sprint(*disk.WasEncrypted)
		}
	case record.IsDecommissionRequested && (record.MayWipe || c.isUp()):
		return nil
	case !c.isUp():
		return status.Errorf(status.Conflict, `node %s is down and cannot wipe its disk: start it, or attest with {"disk_destroyed": true, "attested_by": "..."}, or with disk_fate if it is lost or stolen`, record.Name)
	default:
		if err := checkRemainingNodes(d.base, l.liveness.listStatuses(d.base), record, d.base.getCopyCount()); err != nil {
			return err
		}
	}
	d.editNode(request.Node).IsDecommissionRequested = true
	d.AuditEvent = event
	return nil
}

// checkRepeatedAttestation refuses a statement about the disk of a decommissioned node that contradicts the recorded one.
func checkRepeatedAttestation(record *nodeRecord, disk cluster.DiskStatement) error {
	recorded := record.AttestedDisk
	recordedFate := cmp.Or(recorded.Fate, client.DiskDestroyed)
	hasOtherEncryption := disk.WasEncrypted != nil && recorded.WasEncrypted != nil && *disk.WasEncrypted != *recorded.WasEncrypted
	if record.AttestedBy == "" || disk.Fate == "" || disk.Fate == recordedFate && !hasOtherEncryption {
		return nil
	}
	return status.Errorf(status.Conflict, "the disk of node %s is already attested as %s, and the request contradicts that statement, which receipts cite and which cannot be changed", record.Name, recordedFate)
}

// checkRemainingNodes refuses to drain a node whose work the others cannot take over.
// A node whose name another directory has taken counts as long as it is up.
func checkRemainingNodes(current *state, statuses map[cluster.NodeID]NodeStatus, leaving *nodeRecord, storageCopyCount int) error {
	requiredCounts := map[cluster.Role]int{cluster.RoleController: 1}
	if len(current.clusterMap.Partitions) > 0 {
		requiredCounts[cluster.RoleCollector], requiredCounts[cluster.RoleStorage] = placement.LogReplicaCount, storageCopyCount
	}
	for _, role := range leaving.Roles {
		remainingCount := 0
		for _, record := range current.nodes {
			if record.ID != leaving.ID && record.HasRole(role) && !record.IsDecommissionRequested && !record.Decommissioned && !statuses[record.ID].Replaced {
				remainingCount++
			}
		}
		if remainingCount < requiredCounts[role] {
			return status.Errorf(status.Conflict, "draining %s would leave %d nodes with the %s role, expected at least %d: add a node first", leaving.Name, remainingCount, role, requiredCounts[role])
		}
	}
	return nil
}

func (l *leadership) recoverPartition(ctx context.Context, _ cluster.NodeID, request *RecoverRequest) (*client.Recovery, error) {
	var nodes []cluster.NodeID
	if partition := l.Map().FindPartition(request.Partition); partition != nil {
		for _, replica := range slices.Concat(partition.Log, partition.Storage) {
			nodes = append(nodes, replica.Node)
		}
	}
	for _, node := range l.Map().Nodes {
		if node.HasRole(cluster.RoleStorage) && len(l.Layout().Windows) > 0 {
			nodes = append(nodes, node.ID)
		}
	}
	if err := l.waitForLiveness(ctx, nodes...); err != nil {
		return nil, err
	}
	recovery := &client.Recovery{Partition: uint32(request.Partition)}
	// refusal is the answer after a change that only prepares the recovery.
	var refusal error
	err := l.update(ctx, func(d *mapBuilder) error {
		previous, err := listRecoveries(l.group)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(previous, func(record recoveryRecord) bool { return record.RequestID == request.RequestID }); index >= 0 {
			*recovery = previous[index].Recovery
			return nil
		}
		if err := d.base.checkAwaitedNodes(cluster.AllRoles...); err != nil {
			return err
		}
		input := l.buildInput(d.base)
		input.LastTerms = l.liveness.listLastTerms(input.Map)
		var shardLosses []catalog.ShardLoss
		layoutInput := l.buildLayoutInput(d.base, input)
		d.Layout, shardLosses = catalog.RecoverShards(layoutInput)
		// Shards hold records of every partition, so the request for any partition covers them.
		plan, loss, err := placement.RecoverPartition(input, request.Partition)
		if quarantined, isQuarantined := errors.AsType[*placement.QuarantinedStorageError](err); isQuarantined {
			for _, id := range quarantined.Nodes {
				d.editNode(id).BlocksRecovery = true
			}
			d.Layout, refusal = nil, err
			return nil
		}
		if silent := catalog.FindSilentNode(layoutInput); silent != nil && errors.Is(err, placement.ErrNothingToRecover) {
			err = fmt.Errorf("%w; no shard is given up while node %s (%s), which may have a copy, is down and not attested", err, silent.Name, silent.ID)
		}
		if err != nil && (d.Layout == nil || !errors.Is(err, placement.ErrNothingToRecover)) {
			return err
		}
		if refusal = nil; d.Header.Adoption.MustSkipLayoutNumbers {
			if d.Layout, refusal = nil, l.newSalvageError(); loss.IsLogReformed() {
				d.setPlan(placement.AbandonFailedLogs(input, request.Partition))
			}
			return nil
		}
		if slices.ContainsFunc(shardLosses, func(loss catalog.ShardLoss) bool { return loss.ID.Kind == layout.RowShard }) {
			// Only the retry of a partly lost batch allows for links that were lost before its rows.
			isTotal := catalog.LosesLastRows(&input.Layout, shardLosses) && !catalog.HasLostLinks(&input.Layout)
			d.setPlan(placement.AddShardLoss(input, plan, isTotal, catalog.HasFailedRun(layoutInput)))
		} else if err == nil {
			d.setPlan(plan)
		}
		var descriptions []string
		if loss.Seed != 0 {
			recovery.Seed, recovery.MayBeLostAfter = d.findNode(loss.Seed).Name, new(uint64(loss.MayBeLostAfter))
			descriptions = append(descriptions, fmt.Sprintf("the log continues from %s; batches that were acknowledged above offset %d may be lost", recovery.Seed, loss.MayBeLostAfter))
		}
		if loss.IsSeedRolledBack {
			descriptions = append(descriptions, "that log was rolled back, and storage has only the recent idempotency records above that offset, so the retry of an older batch there is stored again")
		}
		for _, id := range loss.Diverged {
			descriptions = append(descriptions, fmt.Sprintf("the batches that only the diverged log on %s holds may be lost, at any offset", d.findNode(id).Name))
		}
		if loss.IsLogLost {
			recovery.IdempotencyRecordsLost, recovery.MayBeLostAfter = true, new(uint64(loss.MayBeLostAfter))
			descriptions = append(descriptions, fmt.Sprintf("no log replica survives; batches that were acknowledged above offset %d may be lost; "+
				"storage keeps the idempotency records and drop counts of at most the last 7 hours, so the retry of a batch at or below offset %d may be stored again",
				loss.MayBeLostAfter, loss.DeduplicatedAfter))
		}
		if loss.LostThrough != 0 {
			recovery.LostAfter, recovery.LostThrough = uint64(loss.LostAfter), new(uint64(loss.LostThrough))
			descriptions = append(descriptions, fmt.Sprintf("no complete storage replica survives; the records above offset %d and through offset %d are lost", recovery.LostAfter, loss.LostThrough))
		}
		if loss.NeedsLogRecovery {
			descriptions = append(descriptions, "storage now copies the later records from the spills of the failed log replicas: recover the partition again to re-form its log")
		}
		if len(loss.Damage) > 0 {
			ranges, description := describeDamage(loss.Damage)
			recovery.DamagedRanges, descriptions = ranges, append(descriptions, description)
		}
		if len(shardLosses) > 0 {
			windows, description := l.describeShardLosses(&d.base.layout.Layout, shardLosses)
			recovery.WindowLosses, descriptions = windows, append(descriptions, description)
		}
		recovery.Time, recovery.Description = l.env.Now().UTC(), strings.Join(descriptions, "; ")
		d.Recovery = &recoveryRecord{Recovery: *recovery, RequestID: request.RequestID}
		d.AuditEvent = &audit.Event{Action: audit.ActionRecover, Caller: request.Caller, Target: fmt.Sprint(request.Partition), Details: map[string]string{"loss": recovery.Description}}
		return nil
	})
	if err = cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	l.env.Logger.Warn("recovered a partition", "partition", request.Partition, "loss", recovery.Description)
	if recovery.LostThrough != nil || len(recovery.WindowLosses)+len(recovery.DamagedRanges) > 0 {
		// A leader with an older map answers the retry of a lost batch as a replay.
		return recovery, l.waitForCollectorMaps(ctx)
	}
	return recovery, nil
}

// waitForCollectorMaps waits until each running collector has the current map.
func (l *leadership) waitForCollectorMaps(ctx context.Context) error {
	clusterMap := l.Map()
	for slices.ContainsFunc(clusterMap.Nodes, func(node cluster.Node) bool {
		c := l.liveness.getContactCopy(node.ID)
		return node.HasRole(cluster.RoleCollector) && c.isUp() && !c.isQuarantined && c.mapVersion < clusterMap.Version
	}) {
		if err := cmp.Or(l.ctx.Err(), platform.Sleep(ctx, verdictPollInterval)); err != nil {
			return status.Errorf(status.Unavailable, "the recovery is committed, but a collector has not confirmed map version %d: %v", clusterMap.Version, err)
		}
	}
	return nil
}

func (l *leadership) setPartitionCount(ctx context.Context, _ cluster.NodeID, request *client.PartitionCount) (*client.PartitionCount, error) {
	if request.Count < 1 {
		return nil, status.Errorf(status.InvalidArgument, "count is %d, expected the new total number of partitions", request.Count)
	}
	// A new leader must hear from the nodes first, or it would use only some of them.
	for !l.liveness.detectFailures(l.state.Load()) {
		if err := platform.Sleep(ctx, verdictPollInterval); err != nil {
			return nil, err
		}
	}
	return request, l.update(ctx, func(d *mapBuilder) error {
		if err := d.base.checkAwaitedNodes(cluster.AllRoles...); err != nil {
			return err
		}
		plan, err := placement.AddPartitions(l.buildInput(d.base), request.Count)
		d.setPlan(plan)
		return err
	})
}
