package erasure

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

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
	// One sequence can hold 1,024 link tombstones, so a node also has a backlog while it fetches more than
	// bulkTombstoneCount, plus bulkTombstoneRate a second. Until then it asks its parent for maxTreeTombstoneCount.
	bulkTombstoneCount    = 8 << 10
	bulkTombstoneRate     = 1 << 10
	maxTreeTombstoneCount = 4 << 10
	// bulkHoldTime spans the pauses between the link entries of one discovery.
	bulkHoldTime = 10 * time.Second
	// maxFallbackRate bounds the tombstones a second (about 2 MB) that the controller sends to the children of slow parents.
	maxFallbackRate = 64 << 10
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
	var bulkUntil time.Time
	volume := rate.NewLimiter(bulkTombstoneRate, bulkTombstoneCount)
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
		delta, err := c.fetchDelta(ctx, after, target-after >= bulkSequenceCount || time.Now().Before(bulkUntil), &isControllerDown)
		if err == nil {
			if !volume.AllowN(time.Now(), delta.CountTombstones()) {
				bulkUntil = time.Now().Add(bulkHoldTime)
			}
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
// that has some. Peers come first while the controller is down or refuses.
func (c *Client) fetchDelta(ctx context.Context, after uint64, isBulk bool, isControllerDown *bool) (*tombstone.Delta, error) {
	fanOut, timeout, maxCount := treeFanOut, parentTimeout, maxTreeTombstoneCount
	if isBulk {
		fanOut, timeout, maxCount = bulkTreeFanOut, fetchTimeout, 0
	}
	parents := cluster.ListTreeParent(c.agent, fanOut)
	if delta := c.fetchFromPeers(ctx, parents, timeout, &deltaRequest{After: after, Wait: true, MaxCount: maxCount}); delta != nil {
		return delta, nil
	}
	request := &deltaRequest{After: after, IsFallback: len(parents) > 0}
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

// handleReadDelta needs no ReadIndex, since applied entries are committed and never change.
// It refuses with an empty delta, because an error would make the caller try the other controllers.
func (s *Service) handleReadDelta(_ context.Context, _ cluster.NodeID, request *deltaRequest) (*tombstone.Delta, error) {
	if request.IsFallback && s.fallbackLimiter.Tokens() <= 0 {
		return &tombstone.Delta{After: request.After, Through: request.After}, nil
	}
	delta, err := readDelta(s.group, request.After)
	if request.IsFallback {
		s.fallbackLimiter.ReserveN(time.Now(), min(delta.CountTombstones(), s.fallbackLimiter.Burst()))
	}
	return delta, err
}

func (c *Client) handleReadPeerDelta(ctx context.Context, _ cluster.NodeID, request *deltaRequest) (*tombstone.Delta, error) {
	if request.Wait {
		ctx, cancel := context.WithTimeout(ctx, peerWaitTimeout)
		defer cancel()
		_, _ = c.tombstones.WaitFor(ctx, request.After+1) // After a timeout the delta is empty.
	}
	delta, err := c.tombstones.ReadDelta(request.After, cmp.Or(request.MaxCount, maxDeltaTombstoneCount))
	return &delta, err
}

func (c *Client) registerMetrics() {
	factory := promauto.With(c.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_tombstone_sequence", Help: "Ledger sequence through which this node has the tombstones."},
		func() float64 { return float64(c.tombstones.View().Stamp().Sequence) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_tombstones", Help: "Number of tombstones on this node."},
		func() float64 { return float64(c.tombstones.View().CountAfter(0)) })
}
