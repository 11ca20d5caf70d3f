package controller

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strings"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// adoption is what the registry has learned from the nodes about the changes that it lacked
// at its last recovery. Each node offers its stored map before it joins again.
type adoption struct {
	// IsOpen is set until every registered node has offered its map or is decommissioned.
	// Meanwhile no placement is planned, so a newer map can replace the whole placement.
	IsOpen bool `json:"is_open,omitempty"`
	// MustSkipLayoutNumbers is set until the first change of the layout after the adoption. Until then
	// the layout keeps the version that the lost controllers gave it, so that a newer one can replace it.
	MustSkipLayoutNumbers bool `json:"must_skip_layout_numbers,omitempty"`
	// MapVersion and PartitionCount describe the newest map of the lost controllers that is known.
	MapVersion     uint64 `json:"map_version"`
	PartitionCount int    `json:"partition_count"`
	// UnknownEpochs holds the epochs that lost controllers may have issued after that map.
	UnknownEpochs []epochRange `json:"unknown_epochs"`
	// HasIngested is set once a partition has had a leader under the uptime of the recovered or rolled-back controllers.
	// A later recovery keeps it, because a node with the uptime from before the first one may still start.
	HasIngested bool `json:"has_ingested,omitzero" gate:"a jump of the uptime"`
}

// epochRange is the epochs in [First, End).
type epochRange struct {
	First cluster.Epoch `json:"first"`
	End   cluster.Epoch `json:"end"`
}

// getProvisionalVersion returns the value of cluster.Map.ProvisionalVersion.
func (a *adoption) getProvisionalVersion() uint64 {
	if a.IsOpen {
		return a.MapVersion
	}
	return 0
}

func (r *nodeRecord) isAwaited() bool { return r.AwaitsAdoption && !r.Decommissioned }

// needsAdoption reports whether the node with id must call AdoptMethod before it joins.
func (s *state) needsAdoption(id cluster.NodeID, credential Credential) bool {
	if record := s.nodes[id]; record != nil {
		return record.isAwaited()
	}
	return credential.StoredMapVersion != 0 && credential.StoredMapVersion < s.RecoveredMapVersion
}

// checkAwaitedNodes fails if a node with one of roles has not offered its map.
func (s *state) checkAwaitedNodes(roles ...cluster.Role) error {
	if s.RecoveredMapVersion == 0 {
		return nil
	}
	var names []string
	for _, record := range s.nodes {
		if record.isAwaited() && slices.ContainsFunc(roles, record.HasRole) {
			names = append(names, record.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return status.Errorf(status.Conflict, "the controllers were recovered, and these nodes may hold a newer cluster map: %s. Start them, or attest that their disks are destroyed", strings.Join(names, ", "))
}

// CountPartitions returns the number of partitions. It fails while a collector has not offered
// its map after a recovery: that one may have moved slots to an unknown partition (I11).
func (s *Service) CountPartitions() (int, error) {
	current := s.state.Load()
	return len(current.clusterMap.Partitions), current.checkAwaitedNodes(cluster.RoleCollector)
}

// checkHeldEpochs refuses a node with a replica that the registry has never heard of.
// The node would delete it, since the map does not list it.
func (s *state) checkHeldEpochs(heldEpochs []cluster.Epoch) error {
	for _, epoch := range heldEpochs {
		isUnknown := epoch >= s.NextEpoch || slices.ContainsFunc(s.Adoption.UnknownEpochs, func(epochs epochRange) bool { return epochs.First <= epoch && epoch < epochs.End })
		if isUnknown && !slices.ContainsFunc(s.clusterMap.ListConsumers(), func(consumer cluster.Consumer) bool { return consumer.Epoch == epoch }) {
			return status.Errorf(status.Conflict, "this node holds the replica with epoch %d, which only lost controllers registered and which may be a last copy: "+
				"it joins once another node has supplied a map with that replica", epoch)
		}
	}
	return nil
}

// closeAdoptionIfComplete ends the adoption once d awaits no node.
func (d *mapBuilder) closeAdoptionIfComplete() {
	if !d.Header.Adoption.IsOpen {
		return
	}
	for _, records := range []map[cluster.NodeID]*nodeRecord{d.base.nodes, d.Nodes} {
		for id := range records {
			if d.findNode(id).isAwaited() {
				return
			}
		}
	}
	d.Header.Adoption.IsOpen = false
}

func (l *leadership) adoptMap(ctx context.Context, from cluster.NodeID, request *AdoptRequest) (*struct{}, error) {
	if current := l.state.Load(); checkCredential(current, request.Credential) == nil && current.needsAdoption(from, request.Credential) {
		if err := l.checkOtherRecoveries(ctx, from, &request.Map); err != nil {
			return nil, err
		}
	}
	err := l.update(ctx, func(d *mapBuilder) error {
		if d.base.needsAdoption(from, request.Credential) {
			// Every replica would stop at a header with that version.
			if err := l.transport.Release().CheckSupport(max(request.Map.ClusterVersion, d.Header.ClusterVersion)); err != nil {
				return status.Errorf(status.Conflict, "the recovered controller has an outdated release: %v", err)
			}
			d.mergeMap(&request.Map)
			d.adoptLayout(request.Layout)
			if d.adoptsLoss() {
				d.Header.LossAdoptedAt = l.env.Now().UTC()
			}
		}
		return checkCredential(d.base, request.Credential)
	})
	if err != nil {
		return nil, err
	}
	// A node whose map lacks one of its replicas stays awaited: it proves that a newer map exists.
	return &struct{}{}, l.update(ctx, func(d *mapBuilder) error {
		if record, err := findCaller(d.base, from, request.Credential); err != nil || !record.isAwaited() {
			return err
		}
		d.editNode(from).AwaitsAdoption = false
		return d.base.checkHeldEpochs(request.HeldEpochs)
	})
}

// adoptLayout takes offered, which may be nil, if it continues the layout of d.
func (d *mapBuilder) adoptLayout(offered *catalog.Delta) {
	if offered != nil && offered.Header.Version > d.base.layout.Version {
		if _, err := d.base.layout.Apply(offered); err == nil {
			d.Layout, d.Header.Adoption.MustSkipLayoutNumbers = offered, true
		}
	}
}

// adoptsLoss reports whether the map or the layout of d shows a loss that those of d.base lack.
func (d *mapBuilder) adoptsLoss() bool {
	for _, adopted := range d.Partitions {
		known := cmp.Or(d.base.clusterMap.FindPartition(adopted.ID), new(cluster.Partition))
		if adopted.LogRecoveryCount != known.LogRecoveryCount || adopted.GetLastLostOffset() != known.GetLastLostOffset() || !slices.Equal(adopted.AcceptedDamage, known.AcceptedDamage) {
			return true
		}
	}
	if d.Layout == nil {
		return false
	}
	adopted, _ := d.base.layout.Apply(d.Layout) // adoptLayout has checked it.
	for _, window := range adopted.Windows {
		for id, shard := range window.AllShards() {
			if id.Kind != layout.LinkShard || !shard.IsLost {
				continue
			}
			if known := d.base.layout.FindShard(id); known == nil || !known.IsLost {
				return true
			}
		}
	}
	return !slices.Equal(adopted.AcceptedDamage, d.base.layout.AcceptedDamage)
}

// mergeMap adds to d what is new in offered. It may modify offered.
func (d *mapBuilder) mergeMap(offered *cluster.Map) {
	d.adoptNodes(offered)
	d.Header.ClusterVersion = max(d.Header.ClusterVersion, offered.ClusterVersion)
	d.Header.MatcherVersion = max(d.Header.MatcherVersion, offered.InitialMatcherVersion)
	known := d.Header.Settings
	if offered.Settings.IsFinal && (!known.IsFinal || offered.Settings.Version > known.Version) {
		d.Header.Settings = offered.Settings
	}
	d.Header.Settings.UptimeJumps = known.UptimeJumps.Adopt(offered.Settings.UptimeJumps)
	if offered.IngestRules.Version > d.Header.IngestRules.Version {
		d.Header.IngestRules = offered.IngestRules
	}
	adoption := &d.Header.Adoption
	if offered.GetPlacementVersion() <= adoption.MapVersion {
		return
	}
	adoption.MapVersion = offered.GetPlacementVersion()
	if adoption.IsOpen {
		d.replacePlacement(offered)
	} else {
		d.extendPlacement(offered)
	}
}

// adoptNodes registers the unknown nodes of offered, and takes over what is permanent for the others.
func (d *mapBuilder) adoptNodes(offered *cluster.Map) {
	for _, node := range offered.Nodes {
		previous := d.findNode(node.ID)
		if previous == nil {
			node.ControlMember = false
			*d.editNode(node.ID) = nodeRecord{Node: node, AwaitsAdoption: true}
			previous = &nodeRecord{}
		}
		if len(node.Roles) > len(previous.Roles) {
			d.editNode(node.ID).Roles = node.Roles
		}
		if node.Quarantined && !previous.Quarantined {
			d.editNode(node.ID).Quarantined = true
		}
		if node.Decommissioned && !previous.Decommissioned {
			record := d.editNode(node.ID)
			record.Decommissioned, record.IsDecommissionRequested, record.AttestedBy, record.AttestedAt = true, true, node.AttestedBy, node.AttestedAt
			if record.AttestedDisk = node.AttestedDisk; node.AttestedBy != "" {
				d.AdoptedAttestations = append(d.AdoptedAttestations, Attestation{NodeID: node.ID, NodeName: node.Name, AttestedBy: node.AttestedBy, Disk: node.AttestedDisk, Time: node.AttestedAt})
			}
		}
	}
}

// replacePlacement takes the partitions and the slots of offered.
func (d *mapBuilder) replacePlacement(offered *cluster.Map) {
	for _, current := range d.base.clusterMap.Partitions {
		// A successor may have inherited a storage replica since the recovery.
		for _, replica := range current.Storage {
			if partition := offered.FindPartition(current.ID); partition != nil {
				if index := slices.IndexFunc(partition.Storage, func(other cluster.Replica) bool {
					return other.Epoch == replica.Epoch && d.findNode(other.Node).Decommissioned
				}); index >= 0 {
					partition.Storage[index] = replica
				}
			}
		}
	}
	adoption := &d.Header.Adoption
	adoption.PartitionCount, adoption.UnknownEpochs = len(offered.Partitions), slices.Clone(adoption.UnknownEpochs)
	for _, consumer := range offered.ListConsumers() {
		for index, epochs := range adoption.UnknownEpochs {
			if epochs.First <= consumer.Epoch && consumer.Epoch < epochs.End {
				adoption.UnknownEpochs[index].First = consumer.Epoch + 1
			}
		}
	}
	d.setAdoptedPartitions(offered.Partitions)
	d.Slots = offered.Slots
}

// extendPlacement adds the replicas on the nodes that only offered has, and its further
// partitions. It serves a node that no other knew and that returns after the adoption has
// closed, when the placement may have changed. checkHeldEpochs protects what cannot be added.
func (d *mapBuilder) extendPlacement(offered *cluster.Map) {
	adoption, partitions := &d.Header.Adoption, slices.Clone(d.base.clusterMap.Partitions)
	isAwaited := func(replica cluster.Replica) bool { return d.findNode(replica.Node).isAwaited() }
	mergeReplicas := func(current, late []cluster.Replica) []cluster.Replica {
		return append(slices.DeleteFunc(slices.Clone(current), isAwaited), slices.DeleteFunc(late, func(replica cluster.Replica) bool { return !isAwaited(replica) })...)
	}
	for index, late := range offered.Partitions[:min(adoption.PartitionCount, len(offered.Partitions))] {
		// After a recovery on one side, the same offsets can hold other records.
		if current := &partitions[index]; current.LogRecoverySeed == late.LogRecoverySeed && slices.Equal(current.MayBeLostAfter, late.MayBeLostAfter) && current.GetLastLostOffset() == late.GetLastLostOffset() {
			current.Log, current.Storage = mergeReplicas(current.Log, late.Log), mergeReplicas(current.Storage, late.Storage)
		}
	}
	// The IDs are free unless an operator has added partitions since.
	if len(partitions) == adoption.PartitionCount && len(offered.Partitions) > len(partitions) {
		partitions = append(partitions, offered.Partitions[len(partitions):]...)
		adoption.PartitionCount, d.Slots = len(partitions), offered.Slots
	}
	d.setAdoptedPartitions(partitions)
}

// setAdoptedPartitions adds to d those of partitions that differ, without the replicas of decommissioned nodes.
func (d *mapBuilder) setAdoptedPartitions(partitions []cluster.Partition) {
	isRetired := func(replica cluster.Replica) bool { return d.findNode(replica.Node).Decommissioned }
	for _, partition := range partitions {
		partition.Log, partition.Storage = slices.DeleteFunc(slices.Clone(partition.Log), isRetired), slices.DeleteFunc(slices.Clone(partition.Storage), isRetired)
		if !reflect.DeepEqual(&partition, d.base.clusterMap.FindPartition(partition.ID)) {
			d.Partitions = append(d.Partitions, partition)
		}
	}
}

// HasLostNode reports whether a node with role has been decommissioned without joining the last recovery of the controllers.
func (s *Service) HasLostNode(role cluster.Role) bool {
	current := s.state.Load()
	for _, record := range current.nodes {
		if record.HasRole(role) && record.Decommissioned && record.AwaitsAdoption && record.Version > current.Adoption.MapVersion {
			return true
		}
	}
	return false
}
