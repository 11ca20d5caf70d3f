package erasure

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	fetchTimeout = 3 * time.Second
	// peerWaitTimeout is how long a peer waits for an entry before it answers that it has none.
	peerWaitTimeout = time.Second
	minRetryDelay   = 50 * time.Millisecond
	maxRetryDelay   = 2 * time.Second

	// Entries spread through a tree with treeFanOut children a node, so that the controller
	// does not send them to every node. Queries wait for them, so a node asks the controller
	// after parentTimeout.
	treeFanOut    = 16
	parentTimeout = 250 * time.Millisecond
	// A backlog of at least bulkSequenceCount entries has bulkTreeFanOut and fetchTimeout instead.
	bulkSequenceCount = 2048
	bulkTreeFanOut    = 4
	// fallbackPeerCount is the number of replicas of its own partitions that a node asks in one attempt.
	fallbackPeerCount = 3
)

var errNoNewEntries = errors.New("the source has no newer ledger entries")

// noteHead makes the node fetch through sequence without waiting for a heartbeat.
func (c *Client) noteHead(sequence uint64) {
	for known := c.knownHead.Load(); sequence > known; known = c.knownHead.Load() {
		if c.knownHead.CompareAndSwap(known, sequence) {
			c.knownHeadChanged.Notify()
		}
	}
}

// runSync fetches ledger entries whenever the tombstone set is known to lack some.
func (c *Client) runSync(ctx context.Context) {
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	var isControllerDown bool
	for ctx.Err() == nil {
		ledgerChanged, headChanged, requestChanged := c.agent.LedgerChanged(), c.knownHeadChanged.Changed(), c.tombstones.RequestChanged()
		target := max(c.agent.LedgerHead(), c.agent.Completed().Sequence, c.knownHead.Load(), c.tombstones.RequestedSequence())
		after := c.tombstones.View().Stamp().Sequence
		if after >= target {
			select {
			case <-ledgerChanged:
			case <-headChanged:
			case <-requestChanged:
			case <-ctx.Done():
			}
			continue
		}
		delta, err := c.fetchDelta(ctx, after, target, &isControllerDown)
		if err == nil {
			err = c.tombstones.Apply(*delta)
		}
		if err == nil {
			backoff.Reset()
			continue
		}
		if backoff.IsLastBelowMax() {
			c.env.Logger.Warn("fetching tombstones keeps failing", "sequence", after, "target", target, "error", err)
		}
		_ = backoff.Wait(ctx)
	}
}

// fetchDelta returns entries that follow sequence after, from the first source
// that has some. Peers come first while the controller is down.
func (c *Client) fetchDelta(ctx context.Context, after, target uint64, isControllerDown *bool) (*tombstone.Delta, error) {
	fanOut, timeout := treeFanOut, parentTimeout
	if target-after >= bulkSequenceCount {
		fanOut, timeout = bulkTreeFanOut, fetchTimeout
	}
	if delta := c.fetchFromPeers(ctx, cluster.ListTreeParent(c.agent, fanOut), timeout, &deltaRequest{After: after, Wait: true}); delta != nil {
		return delta, nil
	}
	request := &deltaRequest{After: after}
	if *isControllerDown {
		if delta := c.fetchFromPeers(ctx, c.selectPeers(), fetchTimeout, request); delta != nil {
			return delta, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	delta, err := control.CallPaced(ctx, c.control, readDeltaMethod, request)
	if err == nil && delta.Through <= after {
		err = errNoNewEntries
	}
	*isControllerDown = err != nil
	return delta, err
}

func (c *Client) fetchFromPeers(ctx context.Context, peers []cluster.NodeID, timeout time.Duration, request *deltaRequest) *tombstone.Delta {
	for _, peer := range peers {
		callContext, cancel := context.WithTimeout(transport.WithFailover(ctx), timeout)
		delta, err := readPeerDeltaMethod.Call(callContext, c.transport, transport.To(peer), request)
		cancel()
		if err == nil && delta.Through > request.After {
			return delta
		}
	}
	return nil
}

// selectPeers returns some log replicas of this node's partitions, which have the
// entries that their logs name, and one other node.
func (c *Client) selectPeers() []cluster.NodeID {
	localID := c.agent.LocalID()
	isLocal := func(replica cluster.Replica) bool { return replica.Node == localID }
	var neighbors []cluster.NodeID
	for _, placement := range c.agent.Map().Partitions {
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
	addRandomPeer(cluster.ListUpNodes(c.agent))
	return peers
}

func (c *Client) handleReadPeerDelta(ctx context.Context, _ cluster.NodeID, request *deltaRequest) (*tombstone.Delta, error) {
	if request.Wait {
		ctx, cancel := context.WithTimeout(ctx, peerWaitTimeout)
		defer cancel()
		_, _ = c.tombstones.WaitFor(ctx, request.After+1) // After a timeout the delta is empty.
	}
	delta, err := c.tombstones.ReadDelta(request.After, maxDeltaTombstoneCount)
	return &delta, err
}

func (c *Client) registerMetrics() {
	factory := promauto.With(c.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_tombstone_sequence", Help: "Ledger sequence through which this node has the tombstones."},
		func() float64 { return float64(c.tombstones.View().Stamp().Sequence) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_tombstones", Help: "Number of tombstones on this node."},
		func() float64 { return float64(c.tombstones.View().CountAfter(0)) })
}
