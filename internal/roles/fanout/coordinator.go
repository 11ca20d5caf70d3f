// Package fanout reads one copy of each partition and shard, for queries, exports and the discovery
// of links. It chooses the nodes, fails over, hedges and follows the layout. The caller supplies
// the call to one node, as an Operation.
//
// Invariants:
//   - A Pass covers the partitions above the frontier and the shards through the committed round of one layout (I12).
//   - A Result has each target exactly once, or a TargetResult with its error (I11). The result of a
//     call is accepted or discarded whole for each target, never in part.
//   - A Stream delivers each row exactly once, across failovers and rounds.
//   - No goroutine outlives the method that starts it.
package fanout

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/replication/routing"
)

const (
	// DefaultMaxDirectNodeCount is the default of Coordinator.MaxDirectNodeCount.
	DefaultMaxDirectNodeCount = 32
	// SourceTimeout is how long an interactive read looks for a readable copy of a partition or a shard.
	// It spans a leader election.
	SourceTimeout = 3 * time.Second
	retryDelay    = 100 * time.Millisecond
	// lateBuildRetryTimeout follows each response of a leader whose builds are late. It spans a handover and the next response.
	lateBuildRetryTimeout = 2 * SourceTimeout
)

// Config is what a Coordinator needs.
type Config struct {
	View   cluster.View
	Router *routing.Router
	// Layouts may be nil if every Policy has a Layout.
	Layouts layout.View
	// ObserveFailover, unless nil, is called whenever the targets of a failed or stalled call go to other copies.
	ObserveFailover func()
}

// Coordinator holds what the reads of one node share. It is safe for concurrent use.
type Coordinator struct {
	// FindRelay and MaxDirectNodeCount apply with Policy.UsesDelegates, and may be set before the first read. FindRelay,
	// unless nil, returns 0, or the node through which to read because this one is cut off from storage.
	FindRelay func() cluster.NodeID
	// MaxDirectNodeCount is the number of nodes above which a second tier is used.
	MaxDirectNodeCount int

	config      Config
	health      nodeHealth
	lags        storageLags
	readOffsets readOffsets
	assignments assignmentCache
	hedgeSlots  chan struct{}
}

// NewCoordinator returns a Coordinator.
func NewCoordinator(config Config) *Coordinator {
	return &Coordinator{
		MaxDirectNodeCount: DefaultMaxDirectNodeCount,
		config:             config,
		health:             nodeHealth{suspectedAt: map[cluster.NodeID]time.Time{}, silences: map[cluster.NodeID]silence{}},
		readOffsets:        readOffsets{byPartition: map[cluster.PartitionID]readOffset{}},
		hedgeSlots:         make(chan struct{}, maxHedgeCount),
	}
}

// Policy states how a read chooses copies, and how long it waits for them. With the zero
// value, it asks each storage copy once, and then the spill of the leader.
type Policy struct {
	// Map and Layout, unless nil, replace the newest ones of the node as the source of placements.
	Map    *cluster.Map
	Layout *layout.Layout
	// RequiresRemovedShards makes a shard that has expired or is lost fail. It is otherwise skipped.
	RequiresRemovedShards bool
	// PrefersLocalCopy suits a read that costs less than a request to another node.
	PrefersLocalCopy bool
	// PrefersSpill reads each partition from its spill first, which does not wait for storage.
	PrefersSpill bool
	// SpillNodes, unless nil, has for each partition the only node whose spill to read.
	SpillNodes []cluster.NodeID
	// UsesDelegates allows calls with IsDelegated.
	UsesDelegates bool
	// IsHedged duplicates a stalled call on other copies. Otherwise a node is left only once its call has failed.
	IsHedged bool
	// MaxCallCount, unless 0, bounds the concurrent calls.
	MaxCallCount int

	// SilenceTimeout ends a call that has received no frame for that long; 0 means DefaultSilenceTimeout.
	// FirstFrameTimeout, unless 0, replaces it before the first frame, except in a retry.
	SilenceTimeout, FirstFrameTimeout time.Duration
	// RetryTimeout is how long the copies of a target are asked again after all have failed.
	RetryTimeout time.Duration
	// WaitsForSilentNodes extends RetryTimeout to MaxSilenceWait after the first silence of a node with a copy,
	// and for as long as the leader of a partition reports that its builds are late.
	WaitsForSilentNodes bool
	// Deadline is zero unless the read may be partial. A target that is unread by then has failed.
	Deadline time.Time

	// streamHedge is set with IsHedged for a stream.
	streamHedge *streamHedge
}

// selector chooses the copies for the targets of one read.
type selector struct {
	*Coordinator
	policy Policy
}

func (s *selector) getMap() *cluster.Map {
	if s.policy.Map != nil {
		return s.policy.Map
	}
	return s.config.View.Map()
}

func (s *selector) getLayout() *layout.Layout {
	if s.policy.Layout != nil {
		return s.policy.Layout
	}
	return s.config.Layouts.Layout()
}
