package partition

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// Above maxHeldBytes on a node, each token and partition is limited to an equal share. A batch counts
	// with its decompressed size plus heldOverheadBytes, and takes up to seven times that of the ingest budget.
	maxHeldBytes      = 16 << 20
	heldOverheadBytes = 6 << 10
	// minSendTimeout keeps a leader from working on batches that are about to time out.
	minSendTimeout = 3 * time.Second
	// A leader does not see the bodies that queue in its network, so a forwarder also
	// reserves credit after a call that took slowCallTime, or while none has ended for that long.
	slowCallTime = 400 * time.Millisecond
	// These bound the delay after a batch was refused in spite of its credit.
	minResendDelay, maxResendDelay = 10 * time.Millisecond, time.Second
)

// Origin is the request that a batch belongs to.
type Origin interface {
	// GetTokenName identifies the senders that share one turn in a hold queue.
	GetTokenName() string
	// NoteHold is called when the batch starts to wait. isCommon is set if batches wait for most partitions.
	NoteHold(isCommon bool)
}

// holdQueue holds the batches for a partition that is congested or has no known leader. One call
// of ReserveMethod at a time stands for all of them, so that no body is sent in vain.
type holdQueue struct {
	partition cluster.PartitionID
	// needsCredit follows the last answer for the partition.
	needsCredit atomic.Bool

	callMutex sync.Mutex
	callCount int
	// progressAt is when a call last ended, or callCount left 0.
	progressAt time.Time

	// Forwarder.holdMutex guards the other fields. batches is sorted by round.
	batches []*heldBatch
	flows   map[string]*heldFlow
	// stopReserving ends the goroutine that runs while batches is not empty.
	stopReserving context.CancelFunc
	// routingError is the last failure of the current reservation.
	routingError error
}

// heldFlow describes the batches of one token in a holdQueue.
type heldFlow struct {
	heldBytes, lastRound int
}

type heldBatch struct {
	tokenName string
	// A round has one batch of each token.
	round, costBytes, heldBytes int
	// released is closed when the batch has left the queue, with a leader or else an err.
	released chan struct{}
	leader   cluster.NodeID
	err      error
}

// isActive reports whether a batch must wait for credit.
func (q *holdQueue) isActive() bool {
	q.callMutex.Lock()
	defer q.callMutex.Unlock()
	return q.needsCredit.Load() || q.callCount > 0 && time.Since(q.progressAt) > slowCallTime
}

// beginCall precedes the sending of batches. It returns the argument for endCall.
func (q *holdQueue) beginCall() (startedAt time.Time) {
	q.callMutex.Lock()
	defer q.callMutex.Unlock()
	startedAt = time.Now()
	if q.callCount++; q.callCount == 1 {
		q.progressAt = startedAt
	}
	return startedAt
}

func (q *holdQueue) endCall(startedAt time.Time, response *AppendResponse, err error) {
	q.callMutex.Lock()
	defer q.callMutex.Unlock()
	q.callCount, q.progressAt = q.callCount-1, time.Now()
	if err == nil {
		q.needsCredit.Store(response.IsCongested || q.progressAt.Sub(startedAt) > slowCallTime)
	} else if isResendable(err) || status.Is(err, status.Unavailable) {
		q.needsCredit.Store(true)
	}
}

func (f *Forwarder) getHoldQueue(partition cluster.PartitionID) *holdQueue {
	f.holdMutex.Lock()
	defer f.holdMutex.Unlock()
	queue := f.holdQueues[partition]
	if queue == nil {
		queue = &holdQueue{partition: partition, flows: map[string]*heldFlow{}}
		f.holdQueues[partition] = queue
	}
	return queue
}

// waitForCredit returns the leader that has granted credit for request.
func (f *Forwarder) waitForCredit(ctx context.Context, queue *holdQueue, request *AppendRequest, deadline time.Time) (cluster.NodeID, error) {
	batch := &heldBatch{costBytes: request.getCostBytes(), heldBytes: heldOverheadBytes + request.getBodyBytes(), released: make(chan struct{})}
	if request.Origin != nil {
		batch.tokenName = request.Origin.GetTokenName()
	}
	activeQueueCount, isHeld := f.holdBatch(queue, batch)
	if !isHeld {
		return 0, batch.err
	}
	if request.Origin != nil {
		request.Origin.NoteHold(2*activeQueueCount > f.router.CountPartitions())
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-batch.released:
	case <-ctx.Done():
		f.holdMutex.Lock()
		defer f.holdMutex.Unlock()
		if index := slices.Index(queue.batches, batch); index >= 0 {
			f.releaseBatchLocked(queue, index, 0, queue.newRefusalLocked())
		}
	}
	return batch.leader, batch.err
}

func (q *holdQueue) newRefusalLocked() error {
	if q.routingError != nil {
		return status.Errorf(status.Unavailable, "partition %d has no reachable leader: %v", q.partition, q.routingError)
	}
	return newOverloadedError(q.partition)
}

// holdBatch adds batch to queue, or else sets its err.
func (f *Forwarder) holdBatch(queue *holdQueue, batch *heldBatch) (activeQueueCount int, isHeld bool) {
	f.holdMutex.Lock()
	defer f.holdMutex.Unlock()
	flow := queue.flows[batch.tokenName]
	if flow == nil {
		flow = new(heldFlow)
		queue.flows[batch.tokenName] = flow
		f.heldFlowCount++
	} else if f.heldBytes >= maxHeldBytes && flow.heldBytes >= maxHeldBytes/f.heldFlowCount {
		batch.err = queue.newRefusalLocked()
		return 0, false
	}
	if batch.round = flow.lastRound + 1; len(queue.batches) > 0 {
		batch.round = max(batch.round, queue.batches[0].round)
	} else {
		f.activeQueueCount++
		f.startReservationsLocked(queue)
	}
	index := len(queue.batches)
	for index > 0 && queue.batches[index-1].round > batch.round {
		index--
	}
	queue.batches = slices.Insert(queue.batches, index, batch)
	flow.lastRound, flow.heldBytes, f.heldBytes = batch.round, flow.heldBytes+batch.heldBytes, f.heldBytes+batch.heldBytes
	return f.activeQueueCount, true
}

func (f *Forwarder) releaseBatchLocked(queue *holdQueue, index int, leader cluster.NodeID, err error) {
	batch := queue.batches[index]
	flow := queue.flows[batch.tokenName]
	if flow.heldBytes, f.heldBytes = flow.heldBytes-batch.heldBytes, f.heldBytes-batch.heldBytes; flow.heldBytes == 0 {
		delete(queue.flows, batch.tokenName)
		f.heldFlowCount--
	}
	if queue.batches = slices.Delete(queue.batches, index, index+1); len(queue.batches) == 0 {
		queue.stopReserving()
		queue.routingError = nil
		f.activeQueueCount--
	}
	batch.leader, batch.err = leader, err
	close(batch.released)
}

func (f *Forwarder) startReservationsLocked(queue *holdQueue) {
	var ctx context.Context
	ctx, queue.stopReserving = context.WithCancel(context.Background())
	go f.runReservations(ctx, queue)
}

// runReservations releases the batches of queue until ctx ends, which is when queue is empty or has a new leader.
// A reservation so keeps its turn at the leader although the oldest batches time out.
func (f *Forwarder) runReservations(ctx context.Context, queue *holdQueue) {
	f.holdMutex.Lock()
	defer f.holdMutex.Unlock()
	for ctx.Err() == nil {
		costBytes := 0
		for index := 0; index < len(queue.batches) && costBytes+queue.batches[index].costBytes <= maxGrantBytes; index++ {
			costBytes += queue.batches[index].costBytes
		}
		f.holdMutex.Unlock()
		leader, err := f.reserveCredit(ctx, queue, costBytes)
		f.holdMutex.Lock()
		for queue.routingError = nil; ctx.Err() == nil && costBytes > 0; {
			costBytes -= queue.batches[0].costBytes
			f.releaseBatchLocked(queue, 0, leader, err)
		}
	}
}

func (f *Forwarder) reserveCredit(ctx context.Context, queue *holdQueue, costBytes int) (leader cluster.NodeID, err error) {
	var calledNodes, unreachableNodes []cluster.NodeID
	err = f.router.CallLeader(ctx, queue.partition, func(ctx context.Context, node cluster.NodeID) error {
		request := &ReserveRequest{Partition: queue.partition, CostBytes: costBytes, AwaitsElection: slices.Contains(calledNodes, node), UnreachableNodes: unreachableNodes}
		_, err := ReserveMethod.Call(ctx, f.transport, transport.To(node), request)
		if err == nil {
			leader = node
			return nil
		}
		if transport.IsUnreachable(err) && !slices.Contains(unreachableNodes, node) {
			unreachableNodes = append(unreachableNodes, node)
		}
		if !request.AwaitsElection {
			calledNodes = append(calledNodes, node)
		}
		f.holdMutex.Lock()
		defer f.holdMutex.Unlock()
		if ctx.Err() == nil {
			queue.routingError = err
		}
		return err
	})
	return leader, err
}
