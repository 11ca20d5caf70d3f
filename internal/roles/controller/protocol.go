package controller

import (
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

const (
	// MinHeartbeatInterval is the time between two regular heartbeats in a cluster of up to 250 nodes.
	MinHeartbeatInterval = time.Second
	minHeartbeatGap      = 50 * time.Millisecond
	// MaxHeartbeatRate bounds the heartbeats a second of all nodes together, so that
	// they cost the leader the same share of a core at any cluster size.
	MaxHeartbeatRate = 250
)

// GetHeartbeatTiming returns the least and the longest time between two
// heartbeats of a node in a cluster of nodeCount nodes.
func GetHeartbeatTiming(nodeCount int) (gap, interval time.Duration) {
	gap = max(minHeartbeatGap, time.Duration(nodeCount)*time.Second/MaxHeartbeatRate)
	return gap, max(gap, MinHeartbeatInterval)
}

// The calls of a node about itself. The leader of the control group serves them,
// and each is idempotent.
var (
	// CheckMethod reads what the controller knows about the caller. It changes
	// nothing, so a delayed call from an earlier boot is harmless.
	CheckMethod = transport.NewMethod[Credential, CheckResponse]("controller.check")
	// AdoptMethod offers the stored map of the caller to recovered controllers.
	AdoptMethod = transport.NewMethod[AdoptRequest, struct{}]("controller.adopt")
	// JoinMethod registers the caller if it is new, and commits its boot.
	JoinMethod      = transport.NewMethod[JoinRequest, JoinResponse]("controller.join")
	HeartbeatMethod = transport.NewMethod[HeartbeatRequest, HeartbeatResponse]("controller.heartbeat")
	// QuarantineMethod is the heartbeat of a node whose directory was rolled back.
	QuarantineMethod = transport.NewMethod[Credential, Verdict]("controller.quarantine")
	// ConfirmWipeMethod states that the directory of a node has been wiped.
	ConfirmWipeMethod = transport.NewMethod[ConfirmWipeRequest, struct{}]("controller.confirm_wipe")
)

// The calls of the HTTP API.
var (
	DescribeMethod          = transport.NewMethod[struct{}, client.Cluster]("controller.describe")
	CheckStopMethod         = transport.NewMethod[client.StopRequest, client.StopCheck]("controller.check_stop")
	DecommissionMethod      = transport.NewMethod[DecommissionRequest, client.Node]("controller.decommission")
	RecoverMethod           = transport.NewMethod[RecoverRequest, client.Recovery]("controller.recover")
	SetPartitionCountMethod = transport.NewMethod[client.PartitionCount, client.PartitionCount]("controller.set_partition_count")
	ChangeSettingsMethod    = transport.NewMethod[SettingsRequest, client.SettingsChange]("controller.change_settings")
	FinalizeUpgradeMethod   = transport.NewMethod[FinalizeUpgradeRequest, client.ClusterVersion]("controller.finalize_upgrade")
)

// CountRecordsMethod is served by storage nodes.
var CountRecordsMethod = transport.NewMethod[CountRecordsRequest, int64]("controller.count_records")

// CountRecordsRequest selects the segments of a storage replica that end after the offset
// Frontier, and may have a record that arrived at or before the uptime Arrival.
type CountRecordsRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Frontier  logpos.Offset       `json:"frontier"`
	Arrival   time.Duration       `json:"arrival"`
}

// SettingsRequest changes the settings in the name of Caller.
type SettingsRequest struct {
	client.SettingsRequest
	Caller string `json:"caller"`
}

// FinalizeUpgradeRequest raises the cluster version in the name of Caller.
type FinalizeUpgradeRequest struct {
	Caller string `json:"caller"`
}

// Verdict tells a node what to do with its data directory.
type Verdict string

// The verdicts.
const (
	VerdictRun Verdict = ""
	// VerdictRestart makes the node forget what it has learned from lost controllers.
	VerdictRestart Verdict = "restart"
	// VerdictQuarantine stops the node from voting and answering (I5).
	VerdictQuarantine Verdict = "quarantine"
	// VerdictWipe makes the node wipe its directory and rejoin under a new ID.
	VerdictWipe Verdict = "wipe"
	// VerdictKeepStorage is VerdictWipe, except that the new ID inherits the storage replicas.
	VerdictKeepStorage Verdict = "keep_storage"
	// VerdictDecommission makes the node wipe its directory and exit.
	VerdictDecommission Verdict = "decommission"
)

// Credential names the cluster that the data directory of the caller belongs to.
type Credential struct {
	// ClusterID is 0 for a directory that has never joined a cluster.
	ClusterID uint64 `json:"cluster_id"`
	// StoredMapVersion is the version of the map in the directory, or 0.
	StoredMapVersion uint64 `json:"stored_map_version,omitempty"`
	// LayoutVersion is the version of the layout that the node has.
	LayoutVersion layout.Version  `json:"layout_version,omitempty"`
	Release       version.Release `json:"release"`
}

// AdoptRequest carries the stored map of a node, which is empty if it has none.
type AdoptRequest struct {
	Credential
	Map cluster.Map `json:"map"`
	// Layout is the whole layout of the node, unless CheckResponse.LayoutVersion covers it.
	Layout *catalog.Delta `json:"layout,omitempty"`
	// HeldEpochs is as in JoinRequest.
	HeldEpochs []cluster.Epoch `json:"held_epochs,omitempty"`
}

// CheckResponse is what the controller knows about a node before it boots.
type CheckResponse struct {
	// NeedsAdoption makes the node call AdoptMethod and check again. Only LayoutVersion is then set.
	NeedsAdoption bool           `json:"needs_adoption,omitempty"`
	LayoutVersion layout.Version `json:"layout_version,omitempty"`
	Verdict       Verdict        `json:"verdict"`
	// Generation is the highest generation that the controller has seen.
	Generation uint64 `json:"generation"`
	// Peers lists the controllers and the witnesses of the node.
	Peers []cluster.Peer `json:"peers"`
}

// JoinRequest announces a boot.
type JoinRequest struct {
	Credential
	Node cluster.Node `json:"node"`
	// Boot is the generation of the directory at this boot. It rises with each boot.
	Boot uint64 `json:"boot"`
	// HeldEpochs lists the replicas that have a directory on the node.
	HeldEpochs []cluster.Epoch `json:"held_epochs,omitempty"`
	// File holds the values of the configuration file.
	File settings.Values `json:"file"`
}

// JoinResponse confirms a committed boot, unless Verdict is not VerdictRun.
type JoinResponse struct {
	Verdict    Verdict `json:"verdict"`
	ClusterID  uint64  `json:"cluster_id"`
	WrappedKey []byte  `json:"wrapped_key"`
	// RestoredSequence is the end of the last restore of the ledger, or 0.
	RestoredSequence logpos.Sequence `json:"restored_sequence,omitempty"`
}

// HeartbeatRequest carries the report of a node and says what the node knows.
type HeartbeatRequest struct {
	Credential
	Boot uint64 `json:"boot"`
	// Sequence rises with each heartbeat of a boot.
	Sequence   uint64 `json:"sequence"`
	Generation uint64 `json:"generation"`
	// SyncLatency is the recent duration of a small write with fsync.
	SyncLatency time.Duration `json:"sync_latency"`
	// Uptime is the highest uptime of the cluster that the node knows.
	Uptime time.Duration `json:"uptime"`
	// LedgerSequence is the highest sequence of the erasure ledger that the node knows.
	LedgerSequence logpos.Sequence `json:"ledger_sequence"`
	// Report is nil until the node runs its roles.
	Report      *cluster.Report `json:"report,omitempty"`
	MapVersion  uint64          `json:"map_version"`
	HintVersion HintVersion     `json:"hint_version"`
	// IsMapUnstored is set while the write of the map with StoredMapVersion fails.
	IsMapUnstored bool `json:"is_map_unstored,omitempty"`
	// ShardReport is nil unless the node has opened its shards.
	ShardReport *catalog.NodeReport `json:"shard_report,omitempty"`
}

// HeartbeatResponse carries what has changed since the versions of the request.
type HeartbeatResponse struct {
	Verdict Verdict `json:"verdict,omitempty"`
	// IsDeferred is set if the leader has no bandwidth left for MapDelta and Hints. Completed
	// is then zero, because a node needs a map that is at least as new as that stamp.
	IsDeferred bool `json:"is_deferred,omitempty"`
	// MapDelta is an encoded cluster.Delta, or empty if the node has the current map.
	MapDelta      []byte          `json:"map_delta,omitempty"`
	LedgerHead    logpos.Sequence `json:"ledger_head"`
	Completed     watermark.Stamp `json:"completed"`
	LayoutVersion layout.Version  `json:"layout_version,omitempty"`
	Hints         Hints           `json:"hints"`
	// ShedsConnections is set if senders would be served better by other nodes.
	ShedsConnections bool `json:"sheds_connections,omitempty"`
	// NodeAtLinkLimit, unless 0, reports cluster.Report.IsAtLinkLimit. Partition leaders then refuse late links.
	NodeAtLinkLimit cluster.NodeID `json:"node_at_link_limit,omitzero" gate:"the disk limit of link tombstones"`
	// IsLinkBacklogFull is set while a controller reports it. Stores then defer the removals that need a derived link.
	IsLinkBacklogFull bool `json:"is_link_backlog_full,omitzero" gate:"the disk limit of link tombstones"`
	// Uptime is the uptime of the cluster; see package clusterclock. It is 0 while the node lacks the current settings.
	Uptime time.Duration `json:"uptime"`
	// RevocationVersion changes with each revocation of a token.
	RevocationVersion uint64 `json:"revocation_version,omitempty"`
	// RecoveredMapVersion is the first map version after the last recovery of the controllers, or 0.
	RecoveredMapVersion uint64 `json:"recovered_map_version,omitempty"`
}

// HintVersion identifies a state of the hints of one leadership of the control group.
type HintVersion struct {
	// Leadership is random. Versions of different leaderships are unrelated.
	Leadership uint64 `json:"leadership"`
	Counter    uint64 `json:"counter"`
}

// Hints are the changes of uncommitted knowledge. If Version.Leadership differs
// from that of the request, Down lists every node that is down, and Leaders every
// leader that is not the preferred one.
type Hints struct {
	Version HintVersion                            `json:"version"`
	Leaders map[cluster.PartitionID]cluster.NodeID `json:"leaders,omitempty"`
	Down    map[cluster.NodeID]bool                `json:"down,omitempty"`
}

// ConfirmWipeRequest is sent by the successor of Node in the same directory.
type ConfirmWipeRequest struct {
	Credential
	Node cluster.NodeID `json:"node"`
	// KeepsStorage is set if the storage replicas were exempt from the wipe.
	KeepsStorage bool `json:"keeps_storage,omitempty"`
}

// DecommissionRequest drains Node, or attests that its disk is destroyed.
type DecommissionRequest struct {
	client.DecommissionRequest
	Node cluster.NodeID `json:"node"`
	// Caller is the name of the token of the operator.
	Caller string `json:"caller"`
}

// RecoverRequest re-forms Partition from its survivors.
type RecoverRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	// RequestID is random. A repeated request returns the recovery that it has made.
	RequestID uint64 `json:"request_id"`
	Caller    string `json:"caller"`
}
