// Package cluster defines the cluster map, which the controller commits and
// every node follows, and the reports that nodes send back. The map is also the
// consumer registry: see Map.ListConsumers.
package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/base/watermark"
)

// NodeID names one data directory. It is random and never 0.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns id as 16 hexadecimal digits.
func (id NodeID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses the output of MarshalText.
func (id *NodeID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = NodeID(value)
	return err
}

// PartitionID is the index of a partition in Map.Partitions.
type PartitionID uint32

// Epoch identifies one registration of a consumer. It is unique in the cluster
// and never 0. The Epoch of a log replica is also its Raft ID.
type Epoch uint64

// Role is a part of the work that a node can take.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleCollector  Role = "collector"
	RoleStorage    Role = "storage"
	RoleQuery      Role = "query"
)

// AllRoles lists every Role.
var AllRoles = []Role{RoleController, RoleCollector, RoleStorage, RoleQuery}

// Node is one registered data directory.
type Node struct {
	ID          NodeID `json:"id"`
	Name        string `json:"name"`
	Roles       []Role `json:"roles"`
	Zone        string `json:"zone,omitempty"`
	PeerAddress string `json:"peer_address"`
	HTTPURL     string `json:"http_url,omitempty"`
	GRPCAddress string `json:"grpc_address,omitempty"`
	// Epoch is the registration of the reader and export consumers of the node.
	Epoch Epoch `json:"epoch"`
	// ControlMember is set for a controller that is in the control group or is being added.
	ControlMember bool `json:"control_member,omitempty"`
	// IsProvisional is set until every controller has stored a map with the node. A recovery from one
	// that has not would complete erasures without the node, so it gets only the records that no other can take (I6).
	IsProvisional bool `json:"is_provisional,omitempty"`
	// Quarantined nodes have a rolled-back directory. Their replicas never run again.
	Quarantined bool `json:"quarantined,omitempty"`
	// Decommissioned nodes hold no copy and are no consumers.
	Decommissioned bool `json:"decommissioned,omitempty"`
	// AttestedBy and AttestedAt are set if an operator has attested that the disk is gone.
	AttestedBy   string        `json:"attested_by,omitempty"`
	AttestedAt   time.Time     `json:"attested_at,omitzero"`
	AttestedDisk DiskStatement `json:"attested_disk,omitzero"`
}

// DiskStatement is what an operator has attested of a disk. Its fields are those of client.AttestedDisk.
type DiskStatement struct {
	Fate         string `json:"fate"`
	WasEncrypted *bool  `json:"was_encrypted,omitempty"`
	Confirmation string `json:"confirmation,omitempty"`
}

// HasRole reports whether n has role.
func (n *Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }

// ReplicaState is a step in the life of a replica. The steps only go forward.
type ReplicaState string

// The states. A replica is a consumer in each of them.
const (
	// ReplicaJoining is catching up: a Raft learner, or a storage replica that
	// neither answers queries nor counts towards the durable offset.
	ReplicaJoining ReplicaState = "joining"
	ReplicaActive  ReplicaState = "active"
	// ReplicaLeaving is a log replica that its leader removes from the Raft group.
	ReplicaLeaving ReplicaState = "leaving"
	// ReplicaDestroying deletes its files. It is unregistered once its node has
	// reported that, or an operator has attested that the disk is destroyed.
	ReplicaDestroying ReplicaState = "destroying"
)

// Replica is one log replica with its spill, or one storage replica with its indexes.
type Replica struct {
	Node  NodeID       `json:"node"`
	Epoch Epoch        `json:"epoch"`
	State ReplicaState `json:"state"`
	// MinWatermark is the completed stamp at registration (I7).
	MinWatermark watermark.Stamp `json:"floor"`
	// IsRolledBack is set for a log replica that its node has inherited from a quarantined one.
	// It may have forgotten votes and entries, so it runs only as the seed of a recovery (I5).
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
}

// Partition is the placement of one partition.
type Partition struct {
	ID PartitionID `json:"id"`
	// Version is the version of the map in which the partition, or a slot
	// assignment that names it, last changed. The controller acts on a
	// LeaderReport only if its MapVersion is at least Version.
	Version uint64    `json:"version"`
	Log     []Replica `json:"log"`
	Storage []Replica `json:"storage"`
	// PreferredLeader is the log replica that the current leader hands over to.
	PreferredLeader Epoch `json:"preferred_leader"`
	// The Initial fields are the state before the first log entry. They change only
	// if every log replica is lost. A partition that is added later has no slots.
	InitialVoters []Epoch         `json:"initial_voters"`
	InitialStamp  watermark.Stamp `json:"initial_stamp"`
	InitialSlots  []SlotRange     `json:"initial_slots,omitempty"`
	InitialOffset logpos.Offset   `json:"initial_offset,omitempty"`
	// InitialTailCount is the number of the last elements of StorageSuffixes that a new log imports.
	InitialTailCount int `json:"initial_tail_count,omitempty"`
	// LogRecoveryCount counts recoveries from a lost quorum. When it rises, the
	// replica LogRecoverySeed makes itself the only voter.
	LogRecoveryCount uint64 `json:"log_recovery_count,omitempty"`
	LogRecoverySeed  Epoch  `json:"log_recovery_seed,omitempty"`
	// RebindCount is LogRecoveryCount if the last recovery can have lost the binding of a diverted batch, and otherwise 0.
	RebindCount uint64 `json:"rebind_count,omitzero" gate:"the diversion of a batch"`
	// MayBeLostAfter holds, for each of those recoveries, the offset that its seed
	// had applied. The later entries of that log may differ from what storage has.
	MayBeLostAfter []logpos.Offset `json:"may_be_lost_after,omitempty"`
	// RecoveredLogSuffixes lists the recoveries whose seeds have valid idempotency records after MayBeLostAfter.
	RecoveredLogSuffixes []RecoveredLogSuffix `json:"kept_tails,omitempty"`
	// StorageSuffixes holds the offsets that storage had after an element of MayBeLostAfter. The recovered log imports their outcomes from storage.
	StorageSuffixes []OffsetRange `json:"stored_tails,omitempty"`
	// LostThrough is the offset through which a recovery declared the records lost,
	// because no storage replica was left. New storage replicas start after it.
	LostThrough logpos.Offset `json:"lost_through,omitempty"`
	// The last recovery that kept the earlier records of a storage replica declared those in (GapAfter, GapThrough]
	// lost. The storage replicas copy what any of them has, and then append an empty segment through GapThrough.
	GapAfter   logpos.Offset `json:"gap_after,omitempty"`
	GapThrough logpos.Offset `json:"gap_through,omitempty"`
	// LostBatches holds the offsets of which recoveries have left no record. The retry of such a batch is stored again.
	LostBatches []OffsetRange `json:"lost_batches,omitempty"`
	// PartlyLostBatches holds, for each loss, the offsets that may have lost some of their records. It only grows.
	PartlyLostBatches []OffsetRange `json:"partly_lost_batches,omitempty"`
	// TotalLossThrough ends the last element of PartlyLostBatches that has left no row shard, but the run of a failed round.
	TotalLossThrough logpos.Offset `json:"total_loss_through,omitzero" gate:"the return of a failed run"`
	// ConflictingBatches holds the elements of PartlyLostBatches at whose offsets two histories had different batches. Storage has either.
	ConflictingBatches []OffsetRange `json:"conflicting_batches,omitzero" gate:"the return of a failed run"`
	// AcceptedDamage holds the Damage.ID of each loss that the last recovery has accepted.
	AcceptedDamage []uint64 `json:"accepted_damage,omitempty"`
}

// RecoveredLogSuffix is the recovery at Index of Partition.MayBeLostAfter.
type RecoveredLogSuffix struct {
	Index int `json:"index"`
	// Slots were assigned to the partition then. Another partition can have their records only from the seed.
	Slots []SlotRange `json:"slots"`
	// StorageThrough, unless nil, is an offset that no storage replica exceeded then.
	StorageThrough *logpos.Offset `json:"storage_through,omitempty"`
	// SeedThrough, unless 0, is the offset of the last entry of the seed.
	SeedThrough logpos.Offset `json:"seed_through,omitzero" gate:"the end of a recovered log"`
	// MayBeDeposed is set if the controller leader has heard of a later leader than the seed has, or of none and the seed may have led.
	MayBeDeposed bool `json:"may_be_deposed,omitzero" gate:"the end of a recovered log"`
	// IsTruncated is set if the seed discards its entries after SeedThrough. Storage has a later term there, so they were never committed.
	IsTruncated bool `json:"is_truncated,omitzero" gate:"the end of a recovered log"`
}

// DiversionGate is the gate of bindings, and of all that concerns them.
var DiversionGate = version.NewGate("the diversion of a batch", 3)

// ReturnedRowsGate is the gate of the rows that a failed run or a log supplies after the loss of a shard.
var ReturnedRowsGate = version.NewGate("the return of a failed run", 3)

// SeedThroughGate is the gate of RecoveredLogSuffix.SeedThrough and the fields after it, and of ReplicaReport.IsFollowerOfLastTerm.
var SeedThroughGate = version.NewGate("the end of a recovered log", 3)

// UnmarshalJSON also accepts a bare Index, as earlier builds wrote it.
func (k *RecoveredLogSuffix) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &k.Index) == nil {
		return nil
	}
	type fields RecoveredLogSuffix
	return json.Unmarshal(data, (*fields)(k))
}

// MayHaveStorageBeyond reports whether a storage replica may have had more than
// the offset through at one of the log recoveries with the indexes in [first, end).
func (p *Partition) MayHaveStorageBeyond(through logpos.Offset, first, end uint64) bool {
	for index := first; index < end; index++ {
		if !slices.ContainsFunc(p.RecoveredLogSuffixes, func(tail RecoveredLogSuffix) bool {
			return uint64(tail.Index) == index && tail.StorageThrough != nil && *tail.StorageThrough <= through
		}) {
			return true
		}
	}
	return false
}

// OffsetRange is the offsets (After, Through] of a partition.
type OffsetRange struct {
	After   logpos.Offset `json:"after"`
	Through logpos.Offset `json:"through"`
}

// Contains reports whether offset is in r.
func (r OffsetRange) Contains(offset logpos.Offset) bool {
	return r.After < offset && offset <= r.Through
}

// CountPartialLosses returns the number of elements of PartlyLostBatches that contain offset.
func (p *Partition) CountPartialLosses(offset logpos.Offset) (lossCount uint32) {
	for _, lost := range p.PartlyLostBatches {
		if lost.Contains(offset) {
			lossCount++
		}
	}
	return lossCount
}

// GetLastLostOffset returns the end of the last range that a recovery of the storage replicas has given up, or 0.
func (p *Partition) GetLastLostOffset() logpos.Offset { return max(p.LostThrough, p.GapThrough) }

// HasOneRecoveredLog reports whether the log was recovered from a seed and has no second active replica.
// Its replicas in the state ReplicaDestroying then keep their files, which may be the second copy (I4).
func (p *Partition) HasOneRecoveredLog() bool {
	activeCount := 0
	for _, replica := range p.Log {
		if replica.State == ReplicaActive {
			activeCount++
		}
	}
	return p.LogRecoverySeed != 0 && activeCount <= 1
}

// GetPreferredNode returns the node of PreferredLeader, or 0.
func (p *Partition) GetPreferredNode() NodeID {
	for _, replica := range p.Log {
		if replica.Epoch == p.PreferredLeader {
			return replica.Node
		}
	}
	return 0
}

// Slot is a unit of ingest routing.
type Slot uint16

// SlotCount is the number of slots.
const SlotCount = 1 << 16

// HashIngestID returns the slot of an Idempotency-Key. The hash has no key, so
// that a client can route a batch.
func HashIngestID(ingestID string) Slot { return Slot(xxh3.HashString(ingestID) >> 48) }

// SlotRange is the slots from First to Last, both inclusive.
type SlotRange struct {
	First Slot `json:"first"`
	Last  Slot `json:"last"`
}

// Contains reports whether slot is in r.
func (r SlotRange) Contains(slot Slot) bool { return r.First <= slot && slot <= r.Last }

// SlotAssignment routes a range of slots to a partition.
type SlotAssignment struct {
	SlotRange
	Partition PartitionID `json:"partition"`
	// MovingFrom is set until Partition has copied the idempotency records of the
	// range from this partition and opened the range.
	MovingFrom *PartitionID `json:"moving_from,omitempty"`
}

// Map is one version of the cluster map. It is immutable once published.
type Map struct {
	Version uint64 `json:"version"`
	// ProvisionalVersion is 0 unless recovered controllers still collect the maps of the nodes.
	// It is then the version, as the lost controllers issued it, that the placement comes from.
	ProvisionalVersion uint64 `json:"provisional_version,omitempty"`
	// ClusterVersion is 0 in a map that an earlier release has stored.
	ClusterVersion version.Version `json:"cluster_version,omitempty"`
	// InitialMatcherVersion is that of the subject matcher of the first records, if the first partitions had cluster version 3 or above.
	InitialMatcherVersion int `json:"initial_matcher_version,omitempty"`
	// Settings is read with GetSettings.
	Settings    settings.Committed   `json:"settings,omitzero"`
	IngestRules settings.IngestRules `json:"ingest_rules,omitzero"`
	// Nodes is sorted by ID.
	Nodes []Node `json:"nodes"`
	// Partitions is empty until enough nodes have joined.
	Partitions []Partition `json:"partitions"`
	// Slots is sorted and covers every slot once Partitions is not empty.
	Slots []SlotAssignment `json:"slots"`
}

// GetPlacementVersion returns the version by which two placements are ordered. A provisional
// map can have an older placement than a map with a lower Version.
func (m *Map) GetPlacementVersion() uint64 { return cmp.Or(m.ProvisionalVersion, m.Version) }

// GetSettings returns Settings. They are not final in a provisional map: lost controllers may have changed them.
func (m *Map) GetSettings() settings.Committed {
	committed := m.Settings
	committed.IsFinal = committed.IsFinal && m.ProvisionalVersion == 0
	return committed
}

// FindNode returns the node with id, or nil.
func (m *Map) FindNode(id NodeID) *Node {
	index, found := sort.Find(len(m.Nodes), func(index int) int { return cmp.Compare(id, m.Nodes[index].ID) })
	if !found {
		return nil
	}
	return &m.Nodes[index]
}

// GetNodeName returns the name of the node with id, or id as text if m lacks it.
func (m *Map) GetNodeName(id NodeID) string {
	if node := m.FindNode(id); node != nil {
		return node.Name
	}
	return id.String()
}

// FindPartition returns the partition with id, or nil.
func (m *Map) FindPartition(id PartitionID) *Partition {
	if int(id) >= len(m.Partitions) {
		return nil
	}
	return &m.Partitions[id]
}

// RouteSlot returns the partition of slot, or false before the first placement.
func (m *Map) RouteSlot(slot Slot) (PartitionID, bool) {
	index := sort.Search(len(m.Slots), func(index int) bool { return m.Slots[index].Last >= slot })
	if index == len(m.Slots) {
		return 0, false
	}
	return m.Slots[index].Partition, true
}

// View is a node's current knowledge of the cluster.
type View interface {
	// LocalID returns the ID of this node.
	LocalID() NodeID
	// Map returns the newest known map. It is never nil.
	Map() *Map
	// MapChanged returns a channel that is closed when Map next changes.
	MapChanged() <-chan struct{}
	// Completed returns the newest known completed stamp.
	Completed() watermark.Stamp
	// GuessLeader returns the last reported leader of partition. It is 0 if none is
	// known, and may be 0 for the preferred leader.
	GuessLeader(partition PartitionID) NodeID
	// IsDown reports whether the controller has stopped hearing from node.
	IsDown(node NodeID) bool
}
