package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// The values of Node.State.
const (
	NodeUp   = "up"
	NodeDown = "down"
	// NodeRecovering is starting, scrubbing to the completed sequence, or quarantined.
	NodeRecovering     = "recovering"
	NodeDraining       = "draining"
	NodeDecommissioned = "decommissioned"
)

// Cluster is the answer of GET /api/v1/cluster.
type Cluster struct {
	Health Health `json:"health"`
	// LedgerMissing is set while the cluster refuses batches because it was formed again without its ledger.
	LedgerMissing bool   `json:"ledger_missing,omitempty"`
	Nodes         []Node `json:"nodes"`
	// Partitions is empty until enough nodes have joined.
	Partitions []Partition `json:"partitions"`
	// Slots is sorted and routes every ingest slot to a partition.
	Slots             []SlotRange `json:"slots"`
	ErasureSequence   uint64      `json:"erasure_sequence"`
	CompletedSequence uint64      `json:"completed_sequence"`
	MapVersion        uint64      `json:"map_version"`
	// LateLinkAgeSeconds is how long records that a late arrival links to an erased subject may
	// have waited for their removal. LateLinksOverdue is set from two hours on.
	LateLinkAgeSeconds int64 `json:"late_link_age_seconds"`
	LateLinksOverdue   bool  `json:"late_links_overdue"`
	// ControllerLeader is the name of the node that leads the control group.
	ControllerLeader string `json:"controller_leader"`
	Layout           Layout `json:"layout"`
	// ClusterVersion decides which releases can run in the cluster, and which of their features.
	ClusterVersion uint32   `json:"cluster_version"`
	Settings       Settings `json:"settings"`
}

// The states of Health.Data.
const (
	DataSafe = "safe"
	// DataDegraded has readable records that lack a copy.
	DataDegraded = "degraded"
	// DataUnavailable has records without an intact copy on a running node.
	DataUnavailable = "unavailable"
	// DataLost is DataSafe, except that a recovery has declared shards lost that have not expired yet.
	DataLost = "lost"
)

// The states of Health.Writes.
const (
	WritesAccepted      = "accepted"
	WritesPartlyRefused = "partly_refused"
	WritesRefused       = "refused"
)

// Health summarizes a Cluster. Writes does not cover a passing overload.
type Health struct {
	Data          Condition `json:"data"`
	Writes        Condition `json:"writes"`
	Configuration Condition `json:"configuration"`
}

// Condition is a state, and its cause in words.
type Condition struct {
	State       string `json:"state"`
	Description string `json:"description"`
}

// ShardCounts describes a set of shards. The sizes are those of one copy.
type ShardCounts struct {
	ShardCount int   `json:"shard_count"`
	SizeBytes  int64 `json:"size_bytes"`
	// An under-replicated shard has fewer intact copies on running nodes than it should.
	UnderReplicatedCount int   `json:"under_replicated_shard_count"`
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	// UnreadableCount counts those of them that have none.
	UnreadableCount int `json:"unreadable_shard_count"`
	// LostCount counts the shards that a recovery has declared lost.
	LostCount int `json:"lost_shard_count"`
}

// Layout describes the regrouped records.
type Layout struct {
	Version        uint64 `json:"version"`
	CommittedRound uint64 `json:"committed_round"`
	WindowCount    int    `json:"window_count"`
	ShardCounts
	// Windows lists the 5 newest windows and up to 20 older ones with under-replicated or lost shards, newest first.
	Windows []Window `json:"windows"`
}

// WindowPeriod names a window and bounds the arrival of its records.
type WindowPeriod struct {
	ID            uint64    `json:"id"`
	OldestArrival time.Time `json:"oldest_arrival"`
	NewestArrival time.Time `json:"newest_arrival"`
}

// Window is the regrouped records of about one hour of arrivals.
type Window struct {
	WindowPeriod
	ShardCounts
	Open         bool `json:"open"`
	LinksExpired bool `json:"links_expired"`
	// RecordCount includes the records that were erased after they were regrouped.
	RecordCount int64 `json:"record_count"`
}

// WindowLoss is what a recovery has discarded of one window.
type WindowLoss struct {
	WindowPeriod
	// LostShardCount counts the shards without a copy.
	LostShardCount           int   `json:"lost_shard_count,omitempty"`
	EstimatedLostRecordCount int64 `json:"estimated_lost_record_count,omitempty"`
	// DamagedShardCount counts the shards with a part that is damaged in every copy.
	DamagedShardCount     int   `json:"damaged_shard_count,omitempty"`
	MaxDamagedRecordCount int64 `json:"max_damaged_record_count,omitempty"`
	// LinksLost is set if one of those shards holds links of traces to subjects.
	LinksLost bool `json:"links_lost,omitempty"`
}

// Node is one data directory. Its sizes are those of its last heartbeat.
type Node struct {
	ID                     string   `json:"id"`
	Name                   string   `json:"name"`
	Roles                  []string `json:"roles"`
	State                  string   `json:"state"`
	Zone                   string   `json:"zone"`
	HTTPURL                string   `json:"http_url"`
	GRPCAddress            string   `json:"grpc_address"`
	SpillBytes             int64    `json:"spill_bytes"`
	PendingCompactionBytes int64    `json:"pending_compaction_bytes"`
	StoredBytes            int64    `json:"stored_bytes"`
	DiskAvailableBytes     int64    `json:"disk_available_bytes"`
	CPUSeconds             float64  `json:"cpu_seconds"`
	// IngestRefusal, unless empty, is why the partitions that the node leads refuse batches.
	IngestRefusal string `json:"ingest_refusal,omitempty"`
	// WriteError, unless empty, is the error of a write to the disk that has been failing for seconds.
	WriteError string `json:"write_error,omitempty"`
	// ControlVoter is set for a voter of the control group.
	ControlVoter bool `json:"control_voter,omitempty"`
	// Replaced is set when another data directory has joined under Name.
	Replaced bool `json:"replaced,omitempty"`
	// Quarantined is set when the data directory was rolled back.
	Quarantined bool `json:"quarantined,omitempty"`
	// These describe the last start of the node, and are absent if that precedes cluster versions.
	Build             string              `json:"build,omitempty"`
	MinClusterVersion uint32              `json:"min_cluster_version,omitempty"`
	MaxClusterVersion uint32              `json:"max_cluster_version,omitempty"`
	DifferingSettings []SettingDifference `json:"differing_settings,omitempty"`
}

// OffsetRange is the offsets (After, Through] of a partition.
type OffsetRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// Partition is the placement and the progress of one partition.
type Partition struct {
	ID uint32 `json:"id"`
	// Leader is the name of the leading node, or empty if none is known.
	Leader  string    `json:"leader"`
	Log     []Replica `json:"log_replicas"`
	Storage []Replica `json:"storage_replicas"`
	// LostBatches holds the offsets of which recoveries have left no record. The retry of such a batch is stored again.
	LostBatches []OffsetRange `json:"lost_batches,omitempty"`
	// RegroupedThrough is the last offset whose records are in shards.
	RegroupedThrough uint64 `json:"regrouped_through_offset"`
	// UnderReplicated covers the replicas and, once the partition has records in them, the shards.
	UnderReplicated bool `json:"under_replicated"`
	// Unreadable is set if no active storage replica is on a node that is up, or such a shard is unreadable.
	Unreadable bool `json:"unreadable,omitempty"`
	// IngestRefusal, unless empty, names a follower without space, or another partition, that makes the leader refuse batches.
	IngestRefusal string `json:"ingest_refusal,omitempty"`
	// Recoveries lists the recoveries of the partition, oldest first.
	Recoveries []Recovery `json:"recoveries,omitempty"`
}

// Replica is one log replica or storage replica.
type Replica struct {
	// Node is the name of the node.
	Node   string `json:"node"`
	NodeID string `json:"node_id"`
	// State is joining, active, leaving or destroying.
	State string `json:"state"`
	// Offset is the applied offset of a log replica or the durable offset of a
	// storage replica; 0 if the node has not reported it.
	Offset uint64 `json:"offset"`
	// Failure is the reason why the replica cannot continue.
	Failure string `json:"failure,omitempty"`
	// Corrupt is set while a segment of the replica is damaged or missing.
	Corrupt bool `json:"corrupt,omitempty"`
}

// SlotRange routes the slots from First to Last, both inclusive, to Partition.
type SlotRange struct {
	First     uint16 `json:"first"`
	Last      uint16 `json:"last"`
	Partition uint32 `json:"partition"`
	// MovingFrom is the previous partition while the range moves.
	MovingFrom *uint32 `json:"moving_from,omitempty"`
}

// DecommissionRequest is the body of POST /api/v1/nodes/{id}/decommission. Its
// zero value drains a live node.
type DecommissionRequest struct {
	// DiskDestroyed is short for the DiskFate of that name.
	DiskDestroyed bool   `json:"disk_destroyed,omitempty"`
	DiskFate      string `json:"disk_fate,omitempty"`
	// DiskEncrypted is required for a disk that is lost or stolen.
	DiskEncrypted *bool  `json:"disk_encrypted,omitempty"`
	AttestedBy    string `json:"attested_by,omitempty"`
}

// What an operator can attest of a disk.
const (
	DiskDestroyed = "destroyed"
	DiskLost      = "lost"
	DiskStolen    = "stolen"
)

// Recovery records one recovery of a partition and what it may have lost.
type Recovery struct {
	Partition uint32    `json:"partition"`
	Time      time.Time `json:"time"`
	// Seed is the name of the node whose log was kept, if the log was re-formed.
	Seed string `json:"seed,omitempty"`
	// MayBeLostAfter is set if the log was re-formed: batches that were
	// acknowledged before Time at a higher offset may be lost.
	MayBeLostAfter *uint64 `json:"may_be_lost_after_offset,omitempty"`
	// IdempotencyRecordsLost is set if no log replica was left: a retry of a batch
	// whose outcome storage no longer has is stored again, and its drop counts are lost.
	IdempotencyRecordsLost bool `json:"idempotency_records_lost,omitempty"`
	// LostThrough is set if no storage replica had all records: those above LostAfter
	// and through this offset are lost.
	LostThrough *uint64 `json:"lost_through_offset,omitempty"`
	LostAfter   uint64  `json:"lost_after_offset,omitempty"`
	// DamagedRanges lists the ranges with records that were damaged in every copy.
	DamagedRanges []DamagedRange `json:"damaged_ranges,omitempty"`
	// WindowLosses lists the losses of regrouped records, which belong to all partitions.
	WindowLosses []WindowLoss `json:"window_losses,omitempty"`
	// Description states the possible loss in words.
	Description string `json:"description"`
}

// DamagedRange is the offsets (After, Through], of which a recovery destroys the unreadable records.
type DamagedRange struct {
	After   uint64 `json:"after_offset"`
	Through uint64 `json:"through_offset"`
	// MaxLostRecordCount is nil if no copy states how many records the range had.
	MaxLostRecordCount *int64 `json:"max_lost_record_count,omitempty"`
}

// PartitionCount is the body and the answer of POST /api/v1/partitions.
type PartitionCount struct {
	// Count is the total number of partitions.
	Count int `json:"count"`
}

// GetCluster returns the nodes, the partitions and the erasure progress.
func (c *Client) GetCluster(ctx context.Context) (*Cluster, error) {
	return requestJSON[Cluster](ctx, c, http.MethodGet, "/api/v1/cluster", nil)
}

// DecommissionNode starts to drain the live node with nodeID, or records the
// attestation that the disk of a node that is down is gone.
func (c *Client) DecommissionNode(ctx context.Context, nodeID string, request DecommissionRequest) (*Node, error) {
	return requestJSON[Node](ctx, c, http.MethodPost, "/api/v1/nodes/"+url.PathEscape(nodeID)+"/decommission", request)
}

// RecoverPartition re-forms a partition from its survivors after attested losses.
func (c *Client) RecoverPartition(ctx context.Context, partitionID uint32) (*Recovery, error) {
	return requestJSON[Recovery](ctx, c, http.MethodPost, fmt.Sprintf("/api/v1/partitions/%d/recover", partitionID), nil)
}

// SetPartitionCount adds partitions until there are count. Slots move to them in
// the background.
func (c *Client) SetPartitionCount(ctx context.Context, count int) error {
	return c.DoJSON(ctx, http.MethodPost, "/api/v1/partitions", PartitionCount{Count: count}, new(PartitionCount))
}

// RequestCompaction starts every pass that the acknowledged records still need. They
// have finished when the PendingCompactionBytes of every node is 0.
func (c *Client) RequestCompaction(ctx context.Context) error {
	return c.DoJSON(ctx, http.MethodPost, "/api/v1/compact", nil, nil)
}
