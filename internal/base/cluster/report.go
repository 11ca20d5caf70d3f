package cluster

import (
	"cmp"
	"time"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/base/watermark"
)

// ConsumerKind is a kind of holder of a copy, as the public API names it.
type ConsumerKind string

// The kinds. A log replica registration covers ConsumerLog and ConsumerSpill, a
// storage replica ConsumerStorage and ConsumerIndex, and a node ConsumerReader, with the
// query role ConsumerExport, and with the storage role ConsumerStorage and ConsumerIndex for its shards.
const (
	ConsumerLog     ConsumerKind = "log_replica"
	ConsumerSpill   ConsumerKind = "spill"
	ConsumerStorage ConsumerKind = "storage_replica"
	ConsumerIndex   ConsumerKind = "index"
	ConsumerExport  ConsumerKind = "export"
	ConsumerReader  ConsumerKind = "reader"
)

// Consumer is one entry of the consumer registry.
type Consumer struct {
	Kind  ConsumerKind
	Epoch Epoch
	Node  NodeID
	// Partition is nil for the consumers of a node.
	Partition *PartitionID
}

// ListConsumers returns the consumer registry as of m (I6).
func (m *Map) ListConsumers() []Consumer {
	var consumers []Consumer
	for index := range m.Nodes {
		node := &m.Nodes[index]
		if node.Decommissioned {
			continue
		}
		consumers = append(consumers, Consumer{Kind: ConsumerReader, Epoch: node.Epoch, Node: node.ID})
		if node.HasRole(RoleQuery) {
			consumers = append(consumers, Consumer{Kind: ConsumerExport, Epoch: node.Epoch, Node: node.ID})
		}
		if node.HasRole(RoleStorage) {
			consumers = append(consumers, Consumer{Kind: ConsumerStorage, Epoch: node.Epoch, Node: node.ID}, Consumer{Kind: ConsumerIndex, Epoch: node.Epoch, Node: node.ID})
		}
	}
	for index := range m.Partitions {
		partition := &m.Partitions[index]
		appendReplicas := func(replicas []Replica, kinds ...ConsumerKind) {
			for _, replica := range replicas {
				for _, kind := range kinds {
					consumers = append(consumers, Consumer{Kind: kind, Epoch: replica.Epoch, Node: replica.Node, Partition: &partition.ID})
				}
			}
		}
		appendReplicas(partition.Log, ConsumerLog, ConsumerSpill)
		appendReplicas(partition.Storage, ConsumerStorage, ConsumerIndex)
	}
	return consumers
}

// Acknowledgement is the durable watermark of one consumer.
type Acknowledgement struct {
	Kind      ConsumerKind    `json:"kind"`
	Epoch     Epoch           `json:"epoch"`
	Watermark watermark.Stamp `json:"watermark"`
	// ScrubbedSequence exceeds that of Watermark while only the derived links of later erasures hold that back. The consumer
	// has applied the ledger through it, so an erasure that Watermark covers does not wait for the discovery of those.
	ScrubbedSequence logpos.Sequence `json:"scrubbed_sequence,omitzero" gate:"the scrubbed sequence of a consumer"`
	// Cause says what holds Watermark back, if the consumer knows: one of
	// no_leader, lagging, scrubbing, link_backlog, disk_full, corrupt and io_error.
	Cause string `json:"cause,omitempty"`
	// SweepStepCount rises while the consumer scrubs the files that hold Watermark back.
	SweepStepCount uint64 `json:"sweep_step_count,omitempty"`
}

// ReplicaReport is the state of one log replica or storage replica.
type ReplicaReport struct {
	Partition PartitionID `json:"partition"`
	Epoch     Epoch       `json:"epoch"`
	// Through is the applied offset of a log replica, or the durable offset of a
	// storage replica.
	Through logpos.Offset `json:"through"`
	// DroppedThrough is the offset through which the replica has no segment and will get none.
	DroppedThrough logpos.Offset `json:"dropped_through,omitempty"`
	// LastTerm and LastIndex identify the last entry of a log replica. A storage replica has the term at Through, or 0.
	LastTerm  uint64       `json:"last_term,omitempty"`
	LastIndex logpos.Index `json:"last_index,omitempty"`
	// Voters is the Raft configuration that a log replica has applied, and
	// RecoveryCount the Partition.LogRecoveryCount that it runs under.
	Voters        []Epoch `json:"voters,omitempty"`
	RecoveryCount uint64  `json:"recovery_count,omitempty"`
	// Terms is the applied history of a log replica that has no leader.
	Terms []LogTerm `json:"terms,omitempty"`
	// IsFollowerOfLastTerm is multiraft.Status.IsFollowerOfLastTerm of a log replica that has no leader.
	IsFollowerOfLastTerm bool `json:"is_follower_of_last_term,omitzero" gate:"the end of a recovered log"`
	// SpillStart is the offset after which the spill and log of a log replica start.
	SpillStart logpos.Offset `json:"spill_start,omitempty"`
	// SeedStart replaces SpillStart if the replica becomes the seed of a recovery, which revokes the
	// durable offsets that it has not acted on.
	SeedStart logpos.Offset `json:"seed_start,omitempty"`
	// OverwrittenOffset, unless 0, is the lowest offset of an overwritten entry that a log replica has yet to resend.
	OverwrittenOffset logpos.Offset `json:"overwritten_offset,omitempty"`
	// OutcomesAfter is the offset after which a storage replica has the idempotency records.
	OutcomesAfter logpos.Offset `json:"outcomes_after,omitempty"`
	// StoredBytes is the size of the spill or of the stored segments.
	StoredBytes int64 `json:"stored_bytes"`
	// CaughtUp is set by a storage replica that its leader has confirmed as current.
	CaughtUp bool `json:"caught_up,omitempty"`
	// NeedsPeer is set by a storage replica that lacks records which the log has dropped,
	// and by a log replica whose idempotency table is damaged or incomplete.
	NeedsPeer bool `json:"needs_peer,omitempty"`
	// IsCorrupt is set while a segment is damaged or missing. Damage lists those that the replica has failed to repair.
	IsCorrupt bool     `json:"is_corrupt,omitempty"`
	Damage    []Damage `json:"damage,omitempty"`
	// UnreachableStorage lists the storage nodes of the partition that a log replica cannot reach.
	UnreachableStorage []NodeID `json:"unreachable_storage,omitempty"`
	// Failure is set by a replica that cannot continue and must be replaced.
	Failure string `json:"failure,omitempty"`
	// IntactSpill is set with Failure. It lists the offsets that storage can still copy from the spill.
	IntactSpill []OffsetRange `json:"intact_spill,omitempty"`
	// IsRolledBack is set with Failure by a log replica that is readable, but may lack entries which it has acknowledged.
	IsRolledBack bool `json:"is_rolled_back,omitempty"`
	// HoldsOnlyCopy is set with Failure by a diverged log replica that must not be destroyed yet.
	HoldsOnlyCopy bool `json:"holds_only_copy,omitempty"`
	// IsRedundant is set by a log replica in state ReplicaLeaving once it has found that the leader has its batches.
	IsRedundant bool `json:"is_redundant,omitempty"`
	// Destroyed is set once a replica in state ReplicaDestroying has no file left.
	Destroyed bool `json:"destroyed,omitempty"`
}

// LeaderReport is what the leader of a partition knows.
type LeaderReport struct {
	Partition PartitionID `json:"partition"`
	Term      uint64      `json:"term"`
	// MapVersion is committed in the partition log: no later leader acts on an older map.
	MapVersion uint64 `json:"map_version"`
	// Members lists the voters and learners of the applied Raft configuration.
	Members []Epoch `json:"members"`
	// Synced lists the voters that are caught up, spill included, and the active
	// storage replicas that hold every record that the log has dropped (I4).
	Synced []Epoch `json:"synced"`
	// OpenSlots lists the slots for which the partition accepts batches.
	OpenSlots []SlotRange `json:"open_slots"`
	// HasReplacedLeader is set if the previous leader has not handed over.
	HasReplacedLeader bool `json:"has_replaced_leader,omitempty"`
	// HasStandingQueue is set while the leader is congested, and no recent batch has passed without a wait.
	HasStandingQueue bool `json:"has_standing_queue,omitempty"`
	// IngestRefusal, unless empty, is why a follower or another partition makes the leader refuse batches.
	IngestRefusal string `json:"ingest_refusal,omitempty"`
}

// LogTerm is the committed entries of one partition leader, from the offset Start.
type LogTerm struct {
	Number uint64        `json:"number"`
	Start  logpos.Offset `json:"start"`
	// Tag is random, because replicas that were rolled back can use a Number twice.
	// It is 0 until the leader has committed it, which precedes its first cut.
	Tag uint64 `json:"tag,omitempty"`
}

// WriteError is a write to the disk that has been failing for Age and is retried.
type WriteError struct {
	// Epoch is that of the replica, or 0 for other files of the node.
	Epoch   Epoch         `json:"epoch,omitempty"`
	Message string        `json:"message"`
	Age     time.Duration `json:"age"`
}

// AddWriteError adds the lasting error of tracker, if it has one, for the replica with epoch.
func (r *Report) AddWriteError(epoch Epoch, tracker *diskspace.ErrorTracker) {
	if age, err := tracker.GetLastingError(); err != nil {
		r.WriteErrors = append(r.WriteErrors, WriteError{Epoch: epoch, Message: err.Error(), Age: age})
	}
}

// LinkLimitGate covers Report.IsAtLinkLimit, IsDiskCritical and IsLinkBacklogFull, and what they refuse or delay.
var LinkLimitGate = version.NewGate("the disk limit of link tombstones", 3)

// ScrubbedSequenceGate covers Acknowledgement.ScrubbedSequence.
var ScrubbedSequenceGate = version.NewGate("the scrubbed sequence of a consumer", 3)

// StalledLinkGate covers the checks of stalled links and their reports.
var StalledLinkGate = version.NewGate("a stalled link", 3)

// StalledLink states that a connection to Peer failed Age ago, and that no check of the link has succeeded since.
type StalledLink struct {
	Peer NodeID        `json:"peer"`
	Age  time.Duration `json:"age"`
	// FailedCheckAge is the time since the start of the last check that has failed, or 0.
	FailedCheckAge time.Duration `json:"failed_check_age,omitempty"`
}

// Compare orders links by Peer.
func (l StalledLink) Compare(other StalledLink) int { return cmp.Compare(l.Peer, other.Peer) }

// BackfillProgress describes the scan of the segments of one node under newer matching rules.
type BackfillProgress struct {
	// ScannedBytes were scanned in Duration, since the scan or the process started.
	ScannedBytes   int64         `json:"scanned_bytes"`
	Duration       time.Duration `json:"duration"`
	RemainingBytes int64         `json:"remaining_bytes"`
}

// Report is the content of one heartbeat.
type Report struct {
	Acknowledgements       []Acknowledgement `json:"acknowledgements"`
	Replicas               []ReplicaReport   `json:"replicas"`
	Leaders                []LeaderReport    `json:"leaders"`
	SpillBytes             int64             `json:"spill_bytes"`
	StoredBytes            int64             `json:"stored_bytes"`
	PendingCompactionBytes int64             `json:"pending_compaction_bytes"`
	DiskAvailableBytes     int64             `json:"disk_available_bytes"`
	// Backfill is zero unless a segment has older matching rules.
	Backfill BackfillProgress `json:"backfill,omitzero"`
	// IsDiskLow is set below the disk reserve.
	IsDiskLow   bool         `json:"is_disk_low,omitempty"`
	WriteErrors []WriteError `json:"write_errors,omitempty"`
	// IsAtLinkLimit is set while link tombstones have used their share of the disk reserve.
	IsAtLinkLimit bool `json:"is_at_link_limit,omitzero" gate:"the disk limit of link tombstones"`
	// IsDiskCritical is diskspace.Monitor.IsCritical. The discovery of large erasures then waits.
	IsDiskCritical bool `json:"is_disk_critical,omitzero" gate:"the disk limit of link tombstones"`
	// IsLinkBacklogFull is set by a controller while the derived links in its ledger exceed diskspace.Monitor.GetLinkBacklogLimit.
	IsLinkBacklogFull bool `json:"is_link_backlog_full,omitzero" gate:"the disk limit of link tombstones"`
	// StalledLinks lists the peers to which the connections of the node fail, also those that are down.
	StalledLinks []StalledLink `json:"stalled_links,omitzero" gate:"a stalled link"`
	// IngestRefusal, unless empty, is why the node has no room for a batch.
	IngestRefusal string `json:"ingest_refusal,omitempty"`
	// CPUSeconds is the CPU time that the process has used.
	CPUSeconds float64 `json:"cpu_seconds"`
	Load       Load    `json:"load,omitzero"`
	// Serving is false until the node has scrubbed to the completed stamp (I5).
	Serving bool `json:"serving"`
}

// StolenShareGate covers Load.StolenShare.
var StolenShareGate = version.NewGate("the stolen CPU time of a collector", 3)

// Load describes the last seconds of a collector. A member is 0 if it is unknown.
type Load struct {
	// Utilization is the share of the time of the CPUs of the process that was not idle,
	// while the node led a mean of LeaderCount partitions.
	Utilization float32 `json:"utilization,omitempty"`
	LeaderCount float32 `json:"leader_count,omitempty"`
	// RecentUtilization covers only the last second.
	RecentUtilization float32 `json:"recent_utilization,omitempty"`
	// StolenShare is the share of that time that a hypervisor has withheld, over about 8 s. Utilization includes it.
	StolenShare float32 `json:"stolen_share,omitempty"`
	// ProbeDelay is the time from when a probe was due until its first response.
	ProbeDelay time.Duration    `json:"probe_delay,omitempty"`
	Appends    *AppendLatencies `json:"appends,omitempty"`
}

// AppendLatencies describes the appends that a node has sent to leaders.
type AppendLatencies struct {
	CallsPerSecond float32 `json:"calls_per_second"`
	// MedianWait is the usual time until a leader has proposed a batch.
	MedianWait time.Duration `json:"median_wait"`
	// Late lists the calls of the last LateCallRetention that took much longer than most.
	Late []LateCalls `json:"late,omitempty"`
}

// LateCallRetention covers two heartbeats of the largest cluster.
const LateCallRetention = 8 * time.Second

// LateCalls counts the late appends at Leader that ended at about the same time.
type LateCalls struct {
	Leader          NodeID `json:"leader"`
	AgeMilliseconds int    `json:"age_ms"`
	Count           int    `json:"count"`
}
