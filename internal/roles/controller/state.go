package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// The keys in the control group. Each value is JSON; see docs/internals/format/registry.md.
const (
	headerKey         = "m/header"
	completedKey      = "m/completed"
	slotsKey          = "m/slots"
	nodePrefix        = "m/node/"
	partitionPrefix   = "m/partition/"
	attestationPrefix = "m/attestation/"
	recoveryPrefix    = "m/recovery/"

	formatVersion = 3
)

// header holds the counters and constants of the cluster.
type header struct {
	FormatVersion int `json:"format_version"`
	// ClusterID is 0 until the first leader has initialized the cluster.
	ClusterID       uint64 `json:"cluster_id"`
	WrappedKey      []byte `json:"wrapped_key"`
	RegistryVersion uint64 `json:"registry_version"`
	MapVersion      uint64 `json:"map_version"`
	// SlotsVersion is the map version in which the slots last changed.
	SlotsVersion uint64        `json:"slots_version"`
	NextEpoch    cluster.Epoch `json:"next_epoch"`
	// RecoveredMapVersion is the first map version after the last recovery of the control group.
	RecoveredMapVersion uint64 `json:"recovered_map_version,omitempty"`
	// MatcherVersion is that of the subject matcher with which the cluster was formed. It is absent for version 1.
	MatcherVersion int      `json:"matcher_version,omitempty"`
	Adoption       adoption `json:"adoption,omitzero"`
	// MayBeRolledBack is set by a controller that leads before it has joined, and so may run on an older disk. It
	// lasts until every node has reported its ledger sequence, or the ledger has skipped those that a node may have.
	MayBeRolledBack bool `json:"may_be_rolled_back,omitempty"`
	// LossAdoptedAt is when a map or layout last showed a recovery of a partition whose report only lost controllers had.
	LossAdoptedAt time.Time `json:"loss_adopted_at,omitzero"`
	// ClusterVersion and Settings are zero until a leader has raised the format version to 3.
	ClusterVersion version.Version    `json:"cluster_version,omitempty"`
	Settings       settings.Committed `json:"settings,omitzero"`
	// IngestRules is zero below the cluster version of settings.IngestRulesGate.
	IngestRules settings.IngestRules `json:"ingest_rules,omitzero"`
	// UptimeOrigin is the result of getUptimeOrigin before the arrival of every record that is not regrouped.
	UptimeOrigin time.Time `json:"uptime_origin,omitzero"`
}

// checkFormat fails if a node with release cannot continue from h.
func (h *header) checkFormat(release version.Release) error {
	if h.FormatVersion > formatVersion {
		return fmt.Errorf("the registry has format version %d, expected at most %d", h.FormatVersion, formatVersion)
	}
	// A lower version is not refused here, because later entries of the log may raise it.
	if h.ClusterVersion > release.Versions.Max {
		return release.CheckSupport(h.ClusterVersion)
	}
	return nil
}

// newDelta returns the part of every delta that h decides.
func (h *header) newDelta() cluster.Delta {
	return cluster.Delta{
		Version: h.MapVersion, ProvisionalVersion: h.Adoption.getProvisionalVersion(), ClusterVersion: h.ClusterVersion, Settings: h.Settings, IngestRules: h.IngestRules,
		InitialMatcherVersion: h.getInitialMatcherVersion(),
	}
}

// nodeRecord is the committed state of one data directory.
type nodeRecord struct {
	cluster.Node
	// Version is the map version in which Node last changed.
	Version uint64 `json:"version"`
	Boot    uint64 `json:"boot"`
	// Release and File are those of Boot. They are absent if an earlier release or lost controllers have committed it.
	Release version.Release  `json:"release,omitzero"`
	File    *settings.Values `json:"file,omitempty"`
	// Replaced is set when another directory has booted under the same name since Boot.
	Replaced bool `json:"replaced,omitempty"`
	// IsDecommissionRequested is set once an operator has decommissioned the node. It drains
	// until Node.Decommissioned is set.
	IsDecommissionRequested bool `json:"dismissed,omitempty"`
	// MayWipe is set once the cluster needs nothing that the directory holds.
	MayWipe bool `json:"may_wipe,omitempty"`
	// KeepsStorage exempts from MayWipe the replicas and the shards, which no other node can take.
	KeepsStorage bool `json:"keeps_storage,omitempty"`
	// BlocksRecovery is set once the recovery of a partition has needed a replica of the quarantined node.
	BlocksRecovery bool `json:"blocks_recovery,omitempty"`
	// Successor is the node that has inherited the storage replicas and the shards.
	Successor cluster.NodeID `json:"successor,omitempty"`
	// AwaitsAdoption is set from a recovery of the controllers until the node has offered its map.
	AwaitsAdoption bool `json:"awaits_adoption,omitempty"`
}

func (r *nodeRecord) getVerdict() Verdict {
	mustWipe := r.MayWipe || r.Decommissioned
	switch {
	case r.KeepsStorage && !r.Decommissioned:
		return VerdictKeepStorage
	case mustWipe && r.IsDecommissionRequested:
		return VerdictDecommission
	case mustWipe:
		return VerdictWipe
	case r.Quarantined:
		return VerdictQuarantine
	}
	return VerdictRun
}

// Attestation is the statement of an operator that the disk of a node is destroyed, lost or stolen (I8).
type Attestation struct {
	NodeID     cluster.NodeID        `json:"node_id"`
	NodeName   string                `json:"node_name"`
	AttestedBy string                `json:"attested_by"`
	Disk       cluster.DiskStatement `json:"disk,omitzero"`
	// Caller is the name of the token that made the request.
	Caller string    `json:"caller,omitempty"`
	Time   time.Time `json:"time"`
	// CompletedSequence is the completed sequence at the time of the attestation.
	// The completion of every later erasure rests on the attestation.
	CompletedSequence logpos.Sequence `json:"completed_sequence"`
}

// state is one immutable version of the registry.
type state struct {
	header
	nodes      map[cluster.NodeID]*nodeRecord
	clusterMap *cluster.Map
	layout     *catalog.Snapshot
}

func newEmptyState() *state { return &state{clusterMap: &cluster.Map{}, layout: &catalog.Snapshot{}} }

// apply returns the state that follows s after change, except for its layout.
func (s *state) apply(change *change) (*state, error) {
	next := &state{header: change.Header, nodes: s.nodes, layout: s.layout}
	delta := next.newDelta()
	delta.Partitions, delta.Slots = change.Partitions, change.Slots
	if len(change.Nodes) > 0 {
		next.nodes = make(map[cluster.NodeID]*nodeRecord, len(s.nodes)+len(change.Nodes))
		maps.Copy(next.nodes, s.nodes)
		for id, record := range change.Nodes {
			next.nodes[id] = record
			delta.Nodes = append(delta.Nodes, record.Node)
		}
	}
	var err error
	next.clusterMap, err = s.clusterMap.Apply(delta)
	return next, err
}

// buildDelta returns what has changed since the map with version.
func (s *state) buildDelta(version uint64) cluster.Delta {
	delta := s.newDelta()
	for _, node := range s.clusterMap.Nodes {
		if s.nodes[node.ID].Version > version {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
	for _, partition := range s.clusterMap.Partitions {
		if partition.Version > version {
			delta.Partitions = append(delta.Partitions, partition)
		}
	}
	if s.SlotsVersion > version {
		delta.Slots = s.clusterMap.Slots
	}
	return delta
}

// readState reads the whole registry.
func readState(reader control.Reader, release version.Release) (*state, error) {
	loaded := change{Nodes: map[cluster.NodeID]*nodeRecord{}}
	var err error
	if loaded.Header, err = readValue[header](reader, headerKey); err != nil {
		return nil, err
	}
	if err := loaded.Header.checkFormat(release); err != nil {
		return nil, err
	}
	if loaded.Slots, err = readValue[[]cluster.SlotAssignment](reader, slotsKey); err != nil {
		return nil, err
	}
	if loaded.Partitions, err = readValues[cluster.Partition](reader, partitionPrefix); err != nil {
		return nil, err
	}
	records, err := readValues[*nodeRecord](reader, nodePrefix)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		loaded.Nodes[record.ID] = record
	}
	base := newEmptyState()
	if base.layout, err = catalog.ReadSnapshot(reader); err != nil {
		return nil, err
	}
	return base.apply(&loaded)
}

// ListAttestations returns every attestation, oldest first.
func ListAttestations(reader control.Reader) ([]Attestation, error) {
	return readValues[Attestation](reader, attestationPrefix)
}

// recoveryRecord is one committed recovery of a partition.
type recoveryRecord struct {
	client.Recovery
	RequestID uint64 `json:"request_id"`
}

func listRecoveries(reader control.Reader) ([]recoveryRecord, error) {
	return readValues[recoveryRecord](reader, recoveryPrefix)
}

// FindLastLinkLoss returns the time of the last recovery that may have lost link rows, or the zero time.
func FindLastLinkLoss(reader control.Reader) (lostAt time.Time, err error) {
	current, err := readValue[header](reader, headerKey)
	if err != nil {
		return lostAt, err
	}
	recoveries, err := listRecoveries(reader)
	for _, recovery := range recoveries {
		hasLostShard := slices.ContainsFunc(recovery.WindowLosses, func(loss client.WindowLoss) bool { return loss.LinksLost })
		if hasLostShard || recovery.LostThrough != nil || recovery.MayBeLostAfter != nil || len(recovery.DamagedRanges) > 0 {
			lostAt = recovery.Time
		}
	}
	if current.LossAdoptedAt.After(lostAt) {
		lostAt = current.LossAdoptedAt
	}
	return lostAt, err
}

func readCompleted(reader control.Reader) (watermark.Stamp, error) {
	return readValue[watermark.Stamp](reader, completedKey)
}

// formatKey returns a key that sorts by number.
func formatKey[Number ~uint32 | ~uint64](prefix string, number Number) string {
	return fmt.Sprintf("%s%016x", prefix, uint64(number))
}

// readValue returns the value of key, or the zero value if key is absent.
func readValue[T any](reader control.Reader, key string) (T, error) {
	var value T
	_, err := control.GetJSON(reader, []byte(key), &value)
	return value, err
}

// readValues returns the values of the keys with prefix, in key order.
func readValues[T any](reader control.Reader, prefix string) ([]T, error) {
	var values []T
	err := control.ScanJSON(reader, []byte(prefix), control.PrefixEnd([]byte(prefix)), false, func(value *T) bool {
		values = append(values, *value)
		return true
	})
	return values, err
}

// writeValues sets each key of values.
func writeValues(tx *control.Tx, values map[string]any) error {
	for key, value := range values {
		if err := tx.SetJSON([]byte(key), value); err != nil {
			return err
		}
	}
	return nil
}
