package controller

import (
	"context"
	"fmt"
	"reflect"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/placement"
)

// change is the one command that modifies the registry. The leader computes it
// from a state, and it commits only if that state is still the current one.
type change struct {
	// Header is the next header. Its RegistryVersion is one above that of the state.
	Header      header                         `json:"header"`
	Nodes       map[cluster.NodeID]*nodeRecord `json:"nodes,omitempty"`
	Partitions  []cluster.Partition            `json:"partitions,omitempty"`
	Slots       []cluster.SlotAssignment       `json:"slots,omitempty"`
	Layout      *catalog.Delta                 `json:"layout,omitempty"`
	Attestation *Attestation                   `json:"attestation,omitempty"`
	Recovery    *recoveryRecord                `json:"recovery,omitempty"`
	AuditEvent  *audit.Event                   `json:"audit_event,omitempty"`
	// AdoptedAttestations were made to lost controllers.
	AdoptedAttestations []Attestation `json:"adopted_attestations,omitempty"`
}

// mapBuilder is a change in preparation.
type mapBuilder struct {
	change
	base *state
}

func newMapBuilder(base *state) *mapBuilder {
	return &mapBuilder{base: base, change: change{Header: base.header, Nodes: map[cluster.NodeID]*nodeRecord{}}}
}

// findNode returns the record of id as of d, or nil. The caller must not modify it.
func (d *mapBuilder) findNode(id cluster.NodeID) *nodeRecord {
	if record, found := d.Nodes[id]; found {
		return record
	}
	return d.base.nodes[id]
}

// editNode returns a record of id that the caller may modify.
func (d *mapBuilder) editNode(id cluster.NodeID) *nodeRecord {
	if d.Nodes[id] == nil {
		d.Nodes[id] = &nodeRecord{}
		if record := d.base.nodes[id]; record != nil {
			*d.Nodes[id] = *record
		}
	}
	return d.Nodes[id]
}

func (d *mapBuilder) setPlan(plan placement.Plan) {
	d.Partitions, d.Slots, d.Header.NextEpoch = plan.Partitions, plan.Slots, plan.NextEpoch
}

// retireNode unregisters every consumer of a node whose directory holds no data.
func (d *mapBuilder) retireNode(id cluster.NodeID) {
	d.editNode(id).Decommissioned = true
	d.setPlan(placement.RemoveNode(placement.Input{Map: d.base.clusterMap, NextEpoch: d.Header.NextEpoch}, id))
}

// assignVersions sets the versions of d, and reports whether d changes anything.
func (d *mapBuilder) assignVersions() bool {
	if len(d.Nodes) == 0 && len(d.Partitions) == 0 && d.Layout == nil && reflect.DeepEqual(d.Header, d.base.header) {
		return false
	}
	d.Header.RegistryVersion++
	mapVersion := d.Header.MapVersion + 1
	d.closeAdoptionIfComplete()
	if d.Header.Adoption.getProvisionalVersion() != d.base.Adoption.getProvisionalVersion() || d.Header.ClusterVersion != d.base.ClusterVersion ||
		d.Header.IngestRules.Version != d.base.IngestRules.Version {
		d.Header.MapVersion = mapVersion
	}
	if d.Header.Settings != d.base.Settings {
		d.Header.MapVersion = mapVersion
		// Adopted settings keep their version, so that newer ones can replace them.
		next := d.Header.Settings
		if next.UptimeJumps = d.base.Settings.UptimeJumps; next != d.base.Settings && next.Version == d.base.Settings.Version {
			d.Header.Settings.Version = mapVersion
		}
	}
	for id, record := range d.Nodes {
		if previous := d.base.nodes[id]; previous == nil || !reflect.DeepEqual(previous.Node, record.Node) {
			record.Version, d.Header.MapVersion = mapVersion, mapVersion
		}
	}
	for index := range d.Partitions {
		d.Partitions[index].Version, d.Header.MapVersion = mapVersion, mapVersion
	}
	if d.Slots != nil {
		d.Header.SlotsVersion = mapVersion
	}
	return true
}

// update calls prepare with a mapBuilder of the current state and commits the result,
// unless prepare fails or changes nothing. Updates run one at a time.
func (s *Service) update(ctx context.Context, prepare func(*mapBuilder) error) error {
	if err := s.updateSemaphore.Acquire(ctx); err != nil {
		return err
	}
	defer s.updateSemaphore.Release()
	d := newMapBuilder(s.state.Load())
	if err := prepare(d); err != nil || !d.assignVersions() {
		return err
	}
	_, err := s.changeCommand.Propose(ctx, &d.change)
	return err
}

// applyChange is the deterministic part of update. It sets the floors of new
// replicas here, so that they equal the completed stamp at registration (I7).
func (s *Service) applyChange(tx *control.Tx, change *change) (*struct{}, error) {
	previous, err := readValue[header](tx, headerKey)
	if err != nil {
		return nil, err
	}
	if err := change.Header.checkFormat(s.transport.Release()); err != nil {
		return nil, err
	}
	version := change.Header.RegistryVersion
	if version != previous.RegistryVersion+1 {
		return nil, status.Errorf(status.Unavailable, "registry version %d does not follow the current version %d", version, previous.RegistryVersion)
	}
	completed, err := readCompleted(tx)
	if err != nil {
		return nil, err
	}
	values := map[string]any{headerKey: change.Header}
	for id, record := range change.Nodes {
		values[formatKey(nodePrefix, id)] = record
	}
	for index := range change.Partitions {
		partition := &change.Partitions[index]
		if partition.InitialVoters[0] >= previous.NextEpoch {
			partition.InitialStamp = completed
		}
		for _, replicas := range [][]cluster.Replica{partition.Log, partition.Storage} {
			for index := range replicas {
				if replicas[index].Epoch >= previous.NextEpoch {
					replicas[index].MinWatermark = completed
				}
			}
		}
		values[formatKey(partitionPrefix, partition.ID)] = partition
	}
	if change.Slots != nil {
		values[slotsKey] = change.Slots
	}
	if change.Attestation != nil {
		change.Attestation.CompletedSequence = completed.Sequence
		values[formatKey(attestationPrefix, version)] = change.Attestation
	}
	for _, attestation := range change.AdoptedAttestations {
		attestation.CompletedSequence = completed.Sequence
		values[formatKey(formatKey(attestationPrefix, version), attestation.NodeID)] = attestation
	}
	if change.Recovery != nil {
		values[formatKey(recoveryPrefix, version)] = change.Recovery
	}
	if change.AuditEvent != nil {
		if err := audit.Append(tx, *change.AuditEvent); err != nil {
			return nil, err
		}
	}
	nextLayout := s.state.Load().layout
	if change.Layout != nil {
		if nextLayout, err = nextLayout.WriteDelta(tx, change.Layout); err != nil {
			return nil, err
		}
	}
	tx.AfterCommit(func() {
		next, err := s.state.Load().apply(change)
		if err != nil {
			s.env.Fail(fmt.Errorf("apply registry version %d: %w", version, err))
			return
		}
		next.layout = nextLayout
		s.publishState(next)
	})
	return &struct{}{}, writeValues(tx, values)
}

// AdvanceCompleted raises the completed stamp to cover stamp, provided that the
// registry still has registryVersion, which the caller read before it took the
// minimum of the acknowledgements. It reports whether the registry was
// unchanged. This is the commit-time check of I6.
func AdvanceCompleted(tx *control.Tx, s *Service, stamp watermark.Stamp, registryVersion uint64) (bool, error) {
	current, err := readValue[header](tx, headerKey)
	if err != nil || current.RegistryVersion != registryVersion {
		return false, err
	}
	completed, err := readCompleted(tx)
	if err != nil {
		return false, err
	}
	completed = completed.Max(stamp)
	tx.AfterCommit(func() { s.completed.Store(&completed) })
	return true, writeValues(tx, map[string]any{completedKey: completed})
}
