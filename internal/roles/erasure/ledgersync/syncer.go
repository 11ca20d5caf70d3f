// Package ledgersync brings the ledger to every node: Syncer copies its entries into the
// tombstone set, and HeadReader tells a read which of them it must apply (I9, I14).
package ledgersync

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	fetchTimeout = 3 * time.Second
	// peerWaitTimeout is how long a peer waits for an entry before it answers that it has none.
	peerWaitTimeout = time.Second
	// Entries spread through a tree with treeFanOut children a node, so that the controller does not send them to
	// every node. Each child costs 1 MB/s at 50,000 late links a second. Queries wait for them, so after
	// parentTimeout a node asks a random other one, and then the controller.
	treeFanOut    = 10
	parentTimeout = 250 * time.Millisecond
	// A busy controller delays the whole tree, and must not get more calls for it. From
	// minLargeNodeCount nodes, each asks largeSubstituteCount random ones, with a timeout that triples.
	minLargeNodeCount    = 32
	largeSubstituteCount = 3
	// A backlog of at least bulkSequenceCount entries has bulkTreeFanOut and fetchTimeout instead.
	bulkSequenceCount = 2048
	bulkTreeFanOut    = 4
	// fallbackPeerCount is the number of replicas of its own partitions that a node asks in one attempt.
	fallbackPeerCount = 3
)

// readPeerDeltaMethod is served by every node from its own tombstone set.
var readPeerDeltaMethod = transport.NewMethod[deltaRequest, tombstone.EncodedDelta]("erasure.read_peer_delta")

var errNoNewEntries = errors.New("the source has no newer ledger entries")

// Syncer copies the ledger entries into the tombstone set of one node, and serves them to other nodes.
type Syncer struct {
	env        platform.Env
	control    *control.Client
	agent      *membership.Agent
	transport  *transport.Transport
	tombstones *tombstone.Set

	// knownHead is the highest sequence that a response has named.
	knownHead        atomic.Uint64
	knownHeadChanged platform.Notifier
	// witnesses maps a cluster.NodeID to its last witnessResponse.
	witnesses sync.Map
	// stalePartitions receives those whose witnesses runWitnessRefresh should ask again.
	stalePartitions chan cluster.PartitionID

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewSyncer starts to keep tombstones in sync. agent must have joined.
func NewSyncer(env platform.Env, controlClient *control.Client, agent *membership.Agent, t *transport.Transport, tombstones *tombstone.Set) *Syncer {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Syncer{env: env, control: controlClient, agent: agent, transport: t, tombstones: tombstones, cancel: cancel, stalePartitions: make(chan cluster.PartitionID, maxRefreshCount)}
	s.registerMetrics()
	readPeerDeltaMethod.Handle(t, s.handleReadPeerDelta)
	storeEntriesMethod.Handle(t, s.handleStoreEntries)
	s.goroutines.Go(func() { s.runSync(ctx) })
	s.goroutines.Go(func() { s.runWitnessRefresh(ctx) })
	return s
}

// Close stops the goroutines of s. Call it before closing the tombstone set.
func (s *Syncer) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// ObserveHead makes the node fetch through sequence without waiting for a heartbeat.
func (s *Syncer) ObserveHead(sequence logpos.Sequence) {
	for known := s.knownHead.Load(); sequence > logpos.Sequence(known); known = s.knownHead.Load() {
		if s.knownHead.CompareAndSwap(known, uint64(sequence)) {
			s.knownHeadChanged.Notify()
		}
	}
}

// runSync fetches ledger entries whenever the tombstone set is known to lack some.
func (s *Syncer) runSync(ctx context.Context) {
	backoff := platform.Backoff{Min: ledger.MinRetryDelay, Max: ledger.MaxRetryDelay}
	var isControllerDown bool
	var linkBuffer []tombstone.Link
	for ctx.Err() == nil {
		ledgerChanged, headChanged, requestChanged := s.agent.LedgerChanged(), s.knownHeadChanged.Changed(), s.tombstones.RequestChanged()
		target := max(s.agent.LedgerHead(), s.agent.Completed().Sequence, logpos.Sequence(s.knownHead.Load()), s.tombstones.RequestedSequence())
		after := s.tombstones.View().Stamp().Sequence
		if after >= target {
			select {
			case <-ledgerChanged:
			case <-headChanged:
			case <-requestChanged:
			case <-ctx.Done():
			}
			continue
		}
		delta, err := s.fetchDelta(ctx, after, target, &isControllerDown)
		if err == nil {
			linkBuffer, err = s.applyDelta(delta, linkBuffer)
		}
		if err == nil {
			backoff.Reset()
			continue
		}
		if backoff.IsLastBelowMax() {
			s.env.Logger.Warn("fetching tombstones keeps failing", "sequence", after, "target", target, "error", err)
		}
		_ = backoff.Wait(ctx)
	}
}

// applyDelta adds encoded to the tombstone set. It returns linkBuffer for the next call.
func (s *Syncer) applyDelta(encoded *tombstone.EncodedDelta, linkBuffer []tombstone.Link) ([]tombstone.Link, error) {
	delta, err := encoded.Decode(linkBuffer)
	if err == nil {
		err = s.tombstones.Apply(delta)
	}
	return delta.Links, err
}

// fetchDelta returns entries that follow sequence after, from the first source
// that has some. Peers come first while the controller is down.
func (s *Syncer) fetchDelta(ctx context.Context, after, target logpos.Sequence, isControllerDown *bool) (*tombstone.EncodedDelta, error) {
	if delta := s.fetchFromTree(ctx, after, target-after >= bulkSequenceCount, *isControllerDown); delta != nil {
		return delta, nil
	}
	request := &deltaRequest{After: after}
	if *isControllerDown {
		if delta := s.fetchFromPeers(ctx, s.selectPeers(), fetchTimeout, request); delta != nil {
			return delta, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	delta, err := control.CallPaced(ctx, s.control, readDeltaMethod, request)
	if err == nil && delta.Delta.Through <= after {
		err = errNoNewEntries
	}
	*isControllerDown = err != nil
	return delta, err
}

// fetchFromTree returns nil if this node has no parent, or has found no entry after the sequence after in time.
func (s *Syncer) fetchFromTree(ctx context.Context, after logpos.Sequence, isBulk, isControllerDown bool) *tombstone.EncodedDelta {
	fanOut, timeout, substituteCount := treeFanOut, parentTimeout, 1
	if isBulk {
		fanOut, timeout = bulkTreeFanOut, fetchTimeout
	} else if !isControllerDown && len(s.agent.Map().Nodes) >= minLargeNodeCount {
		substituteCount = largeSubstituteCount
	}
	parent, request := cluster.ListTreeParent(s.agent, fanOut), &deltaRequest{After: after, Wait: true}
	if len(parent) == 0 {
		return nil
	}
	delta := s.fetchFromPeers(ctx, parent, timeout, request)
	// Among hundreds of nodes some parent is always slow, and all its descendants would ask the controller.
	for timeout = timeout * 3 / 4; delta == nil && substituteCount > 0; substituteCount, timeout = substituteCount-1, 3*timeout {
		delta = s.fetchFromPeers(ctx, s.selectSubstitute(parent[0]), timeout, request)
	}
	return delta
}

func (s *Syncer) fetchFromPeers(ctx context.Context, peers []cluster.NodeID, timeout time.Duration, request *deltaRequest) *tombstone.EncodedDelta {
	for _, peer := range peers {
		callContext, cancel := context.WithTimeout(transport.WithFailover(ctx), timeout)
		delta, err := readPeerDeltaMethod.Call(callContext, s.transport, transport.To(peer), request)
		cancel()
		if err == nil && delta.Delta.Through > request.After {
			return delta
		}
	}
	return nil
}

// selectSubstitute returns a random node that is up, other than parent, or nothing. Its ID is lower than that of this node, so waits form no cycle.
func (s *Syncer) selectSubstitute(parent cluster.NodeID) []cluster.NodeID {
	candidates := slices.DeleteFunc(cluster.ListUpNodes(s.agent), func(id cluster.NodeID) bool { return id == parent || id >= s.agent.LocalID() })
	if len(candidates) == 0 {
		return nil
	}
	return candidates[platform.RandomUint64()%uint64(len(candidates)):][:1]
}

// selectPeers returns some log replicas of this node's partitions, which have the
// entries that their logs name, and one other node.
func (s *Syncer) selectPeers() []cluster.NodeID {
	localID := s.agent.LocalID()
	isLocal := func(replica cluster.Replica) bool { return replica.Node == localID }
	var neighbors []cluster.NodeID
	for _, placement := range s.agent.Map().Partitions {
		if slices.ContainsFunc(placement.Log, isLocal) || slices.ContainsFunc(placement.Storage, isLocal) {
			for _, replica := range placement.Log {
				neighbors = append(neighbors, replica.Node)
			}
		}
	}
	var peers []cluster.NodeID
	addRandomPeer := func(candidates []cluster.NodeID) {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(id cluster.NodeID) bool { return id == localID || slices.Contains(peers, id) })
		if len(candidates) > 0 {
			peers = append(peers, candidates[platform.RandomUint64()%uint64(len(candidates))])
		}
	}
	for range fallbackPeerCount {
		addRandomPeer(neighbors)
	}
	addRandomPeer(cluster.ListUpNodes(s.agent))
	return peers
}

func (s *Syncer) handleReadPeerDelta(ctx context.Context, _ cluster.NodeID, request *deltaRequest) (*tombstone.EncodedDelta, error) {
	if request.Wait {
		ctx, cancel := context.WithTimeout(ctx, peerWaitTimeout)
		defer cancel()
		_, _ = s.tombstones.WaitFor(ctx, request.After+1) // After a timeout the delta is empty.
	}
	return s.tombstones.ReadEncodedDelta(request.After, ledger.MaxDeltaTombstoneCount)
}

func (s *Syncer) registerMetrics() {
	factory := promauto.With(s.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_tombstone_sequence", Help: "Ledger sequence through which this node has the tombstones."},
		func() float64 { return float64(s.tombstones.View().Stamp().Sequence) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_tombstones", Help: "Number of tombstones on this node."},
		func() float64 { return float64(s.tombstones.View().CountAfter(0)) })
}

type deltaRequest struct {
	After logpos.Sequence `json:"after"`
	// Wait asks a peer to fetch the next entry itself if it lacks it.
	Wait bool `json:"wait,omitempty"`
}

// WaitForRestoredTombstones returns once this node has the tombstones and link tombstones of every restored backup.
func (s *Syncer) WaitForRestoredTombstones(ctx context.Context) error {
	if s.agent.RestoredSequence() == 0 {
		return nil
	}
	head, err := control.CallPaced(ctx, s.control, readLinkedHeadMethod, &struct{}{})
	if err == nil {
		_, err = s.tombstones.WaitFor(ctx, *head)
	}
	return err
}
