package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
)

// A congested leader schedules the batches that it receives: each forwarder holds its
// batches until the leader grants credit for them. journal/overload.md has the measurements.
const (
	// The credit window of a node covers the time from a grant until the proposal, about 100 ms of
	// work. At its maximum, the batches fit into maxForwardedBytes.
	creditWindowBytesPerCore = 2 << 20
	maxCreditWindowBytes     = 8 << 20
	// The cost of a batch is its decompressed size plus baseCostBytes, and at most maxGrantBytes.
	baseCostBytes = 2 << 10
	maxGrantBytes = 512 << 10
	// grantTimeout returns the credit of a forwarder that has failed or has lost its batches.
	grantTimeout = time.Second
	// A partition is congested for congestionDuration after a reservation has had to
	// wait, or after a batch in a full window has waited for congestionDelay.
	congestionDelay    = 100 * time.Millisecond
	congestionDuration = 500 * time.Millisecond
	// leaderWaitTimeout bounds the wait for an election, because the replica may be cut off from it.
	leaderWaitTimeout = 250 * time.Millisecond
)

// ReserveMethod returns when the leader of a partition can take batches. It fails with status.NotLeader on another replica.
var ReserveMethod = transport.NewMethod[ReserveRequest, struct{}]("partition.reserve")

// ReserveRequest asks for the credit to send batches with CostBytes.
type ReserveRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	CostBytes int                 `json:"cost_bytes"`
	// AwaitsElection makes a replica wait briefly while it knows no leader, or one in UnreachableNodes.
	AwaitsElection   bool             `json:"awaits_election,omitempty"`
	UnreachableNodes []cluster.NodeID `json:"unreachable_nodes,omitempty"`
}

func (r *AppendRequest) getCostBytes() int { return min(baseCostBytes+r.getBodyBytes(), maxGrantBytes) }

// creditWindow counts the batches of one partition from their grant, or else their arrival, until their proposal.
type creditWindow struct {
	// turn orders the reservations. Its holder receives from released.
	turn     platform.Semaphore
	released chan struct{}

	mutex sync.Mutex
	// usedBytes includes grants, which are the unused credits, oldest first.
	usedBytes   int
	grants      []grant
	congestedAt time.Time
}

type grant struct {
	forwarder cluster.NodeID
	costBytes int
	grantedAt time.Time
}

func newCreditWindow() *creditWindow {
	return &creditWindow{turn: platform.NewSemaphore(1), released: make(chan struct{}, 1)}
}

// reserveCredit grants costBytes to forwarder, in the order of the calls, once fewer bytes are used than getLimitBytes returns.
func (w *creditWindow) reserveCredit(ctx context.Context, forwarder cluster.NodeID, costBytes int, getLimitBytes func() (int, error)) error {
	if err := w.turn.Acquire(ctx); err != nil {
		return err
	}
	defer w.turn.Release()
	for {
		limitBytes, err := getLimitBytes()
		if err != nil || w.tryGrant(forwarder, costBytes, limitBytes) {
			return err
		}
		select {
		case <-w.released:
		case <-time.After(admissionPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *creditWindow) tryGrant(forwarder cluster.NodeID, costBytes, limitBytes int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.expireGrantsLocked(); w.usedBytes >= limitBytes {
		w.congestedAt = time.Now()
		return false
	}
	w.usedBytes += costBytes
	w.grants = append(w.grants, grant{forwarder, costBytes, time.Now()})
	return true
}

func (w *creditWindow) expireGrantsLocked() {
	w.grants = slices.DeleteFunc(w.grants, func(unused grant) bool {
		isExpired := unused.costBytes == 0 || time.Since(unused.grantedAt) > grantTimeout
		if isExpired {
			w.usedBytes -= unused.costBytes
		}
		return isExpired
	})
}

// recordArrival counts a batch of forwarder, with or without a grant. The caller must call releaseCredit.
func (w *creditWindow) recordArrival(forwarder cluster.NodeID, costBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.expireGrantsLocked()
	for index := range w.grants {
		if unused := &w.grants[index]; unused.forwarder == forwarder {
			coveredBytes := min(unused.costBytes, costBytes)
			unused.costBytes, costBytes = unused.costBytes-coveredBytes, costBytes-coveredBytes
		}
	}
	w.usedBytes += costBytes
}

func (w *creditWindow) releaseCredit(costBytes, limitBytes int, arrivedAt time.Time) {
	w.mutex.Lock()
	if w.usedBytes >= limitBytes && time.Since(arrivedAt) > congestionDelay {
		w.congestedAt = time.Now()
	}
	w.usedBytes -= costBytes
	w.mutex.Unlock()
	select {
	case w.released <- struct{}{}:
	default:
	}
}

func (w *creditWindow) isCongested() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.congestedAt.IsZero() && time.Since(w.congestedAt) < congestionDuration
}

// getCreditLimitBytes divides the window of the node, so that a congested partition does not starve the others.
func (h *Host) getCreditLimitBytes() int {
	return max(h.creditWindowBytes/max(int(h.load.leaderCount.Load()), 1), maxGrantBytes)
}

// releaseCredit follows startAppend for batches with costBytes.
func (r *replica) releaseCredit(costBytes int, arrivedAt time.Time) {
	r.credits.releaseCredit(costBytes, r.host.getCreditLimitBytes(), arrivedAt)
	r.appendedBytes.Add(int64(costBytes))
}

func (h *Host) handleReserve(ctx context.Context, forwarder cluster.NodeID, request *ReserveRequest) (*struct{}, error) {
	r, err := h.findReplica(request.Partition)
	if err != nil {
		return nil, err
	}
	r.waitForElection(ctx, request)
	err = r.credits.reserveCredit(ctx, forwarder, request.CostBytes, func() (int, error) {
		l, err := r.getLeadership()
		// A batch for a full disk is refused at once, with that cause.
		if err != nil || r.isOverloaded(l) && h.checkSpace() == nil && r.checkFollowerSpace(l) == nil {
			return 0, err
		}
		return h.getCreditLimitBytes(), nil
	})
	return &struct{}{}, err
}

// waitForElection implements request.AwaitsElection. It also waits
// until r has applied the earlier terms if it is the new leader.
func (r *replica) waitForElection(ctx context.Context, request *ReserveRequest) {
	if r.hasLeadership() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderWaitTimeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := r.group.Changed()
		current := r.group.Status()
		if current.IsLeader {
			_ = r.changed.WaitUntil(ctx, r.hasLeadership)
			return
		}
		if leader, isKnown := r.resolveNode(current.Leader); !request.AwaitsElection || isKnown && !slices.Contains(request.UnreachableNodes, leader) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
