package leader

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/fairshare"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/spill"
	"github.com/torvik/tombline/internal/roles/traffic"
)

// Config is what the leaders of a node need besides their logs.
type Config struct {
	// CutInterval is the time from the first batch of a segment to its cut.
	CutInterval time.Duration
	// DigestPayload returns protocol.AppendRequest.PayloadDigest for a body.
	DigestPayload func(signal record.Signal, body []byte) protocol.Digest
	Limits        *spill.Limits
	Meter         *traffic.Meter
	// IsCutOffFromStorage reports whether the probes of a storage replica of partition fail.
	IsCutOffFromStorage func(partition cluster.PartitionID) bool
	// GetNodeAtLinkLimit, unless nil, returns a node that has no space for further link tombstones, or 0.
	GetNodeAtLinkLimit func() cluster.NodeID
	// Witnesses may be nil.
	Witnesses Witnesses
}

// Witnesses tells how much of the ledger two log replicas of a partition have stored. ledgersync.Syncer implements it.
type Witnesses interface {
	GetWitnessedSequence(partition cluster.PartitionID) logpos.Sequence
	WaitForWitnesses(ctx context.Context, partition cluster.PartitionID, sequence logpos.Sequence) error
}

// Node is the memory, the cores and the metrics that the leaders of a node share.
type Node struct {
	Config
	metrics metrics
	// forwardedBudget counts the bytes of the bodies from other nodes that are in flight.
	forwardedBudget *fairshare.Semaphore[uint32]
	// cores admits one batch for each core from its decoding to its proposal, and one more of a light caller. It is charged for every batch.
	cores *fairshare.Semaphore[uint32]
	// largeAppendLock admits one batch above logentry.LargeBatchBytes.
	largeAppendLock *fairshare.Semaphore[uint32]
}

// NewNode returns a Node, and registers its metrics.
func NewNode(registry prometheus.Registerer, config Config) *Node {
	return &Node{
		Config: config, metrics: newMetrics(registry), forwardedBudget: fairshare.NewSemaphore[uint32](maxForwardedBytes, lightForwardedBytes),
		cores: fairshare.NewSemaphore[uint32](int64(platform.GetCoreCount()), 1), largeAppendLock: fairshare.NewSemaphore[uint32](1, 0),
	}
}
