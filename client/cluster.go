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
	Nodes []Node `json:"nodes"`
	// Partitions is empty until enough nodes have joined.
	Partitions []Partition `json:"partitions"`
	// Slots is sorted and routes every ingest slot to a partition.
	Slots             []SlotRange `json:"slots"`
	ErasureSequence   uint64      `json:"erasure_sequence"`
	CompletedSequence uint64      `json:"completed_sequence"`
	MapVersion        uint64      `json:"map_version"`
	// ControllerLeader is the name of the node that leads the control group.
	ControllerLeader string `json:"controller_leader"`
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
	// ControlVoter is set for a voter of the control group.
	ControlVoter bool `json:"control_voter,omitempty"`
	// Replaced is set when another data directory has joined under Name.
	Replaced bool `json:"replaced,omitempty"`
	// Quarantined is set when the data directory was rolled back.
	Quarantined bool `json:"quarantined,omitempty"`
}

// Partition is the placement and the progress of one partition.
type Partition struct {
	ID uint32 `json:"id"`
	// Leader is the name of the leading node, or empty if none is known.
	Leader          string    `json:"leader"`
	Log             []Replica `json:"log_replicas"`
	Storage         []Replica `json:"storage_replicas"`
	UnderReplicated bool      `json:"under_replicated"`
	// Unreadable is set if no active storage replica is on a node that is up.
	Unreadable bool `json:"unreadable,omitempty"`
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
	DiskDestroyed bool   `json:"disk_destroyed,omitempty"`
	AttestedBy    string `json:"attested_by,omitempty"`
}

// Recovery records one recovery of a partition and what it may have lost.
type Recovery struct {
	Partition uint32    `json:"partition"`
	Time      time.Time `json:"time"`
	// Seed is the name of the node whose log was kept, if the log was re-formed.
	Seed string `json:"seed,omitempty"`
	// MayBeLostAfter is set if the log was re-formed: batches that were
	// acknowledged before Time at a higher offset may be lost.
	MayBeLostAfter *uint64 `json:"may_be_lost_after_offset,omitempty"`
	// IdempotencyRecordsLost is set if no log replica was left: a retry of any
	// earlier batch of the partition is stored again, and its drop counts restart.
	IdempotencyRecordsLost bool `json:"idempotency_records_lost,omitempty"`
	// LostThrough is set if no storage replica was left: the records through this
	// offset are lost.
	LostThrough *uint64 `json:"lost_through_offset,omitempty"`
	// DamagedRanges lists the ranges with records that were damaged in every copy.
	DamagedRanges []DamagedRange `json:"damaged_ranges,omitempty"`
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
// attestation that the disk of a node that is down is destroyed.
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
