package protocol

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// A congested leader schedules the batches that it receives. Each forwarder holds its batches for that partition, and
// one small call for each caller waits at the leader for credit, so no body is sent in vain. journal/decisions/credits.md has the measurements.
const (
	// MaxGrantBytes bounds the credit of one reservation, and so that of one batch.
	MaxGrantBytes = 512 << 10
	// Above maxHeldBytes on a node, each caller and partition is limited to an equal share. A batch counts
	// with its decompressed size plus heldOverheadBytes, and takes up to seven times that of the ingest budget.
	maxHeldBytes      = 16 << 20
	heldOverheadBytes = 6 << 10
)

// ReserveMethod returns once the leader of a partition can take batches. It fails with status.NotLeader on another replica.
var ReserveMethod = transport.NewMethod[ReserveRequest, ReserveResponse]("partition.reserve")

// ReserveRequest asks for the credit to send batches of one caller.
type ReserveRequest struct {
	Partition  cluster.PartitionID `json:"partition"`
	CallerHash uint32              `json:"caller_hash"`
	// CreditBytes is the sum of Credit.Bytes of the batches, and CostBytes that of ComputeCost.
	CreditBytes int64 `json:"credit_bytes"`
	CostBytes   int64 `json:"cost_bytes"`
}

// ReserveResponse is the response of ReserveMethod.
type ReserveResponse struct {
	GrantID uint64 `json:"grant_id"`
}

// Credit is the part of a grant that one batch uses. The zero value is none.
type Credit struct {
	GrantID uint64
	Bytes   int64
}

// HoldObserver is told when a batch starts to wait for one of few congested partitions.
type HoldObserver interface{ ObserveHold() }

// holdQueue holds the batches of one caller for one partition. It exists, with one goroutine, while it has a batch.
type holdQueue struct {
	batches   []*heldBatch
	heldBytes int64
	cancel    context.CancelFunc
	// routingError is the last failure of the current reservation.
	routingError error
}

type heldBatch struct {
	costBytes, heldBytes int64
	// released is closed when the batch has left the queue, with a leader and its credit, or else with err.
	released chan struct{}
	leader   cluster.NodeID
	credit   Credit
	err      error
}

func (b *heldBatch) getCreditBytes() int64 { return min(b.costBytes, MaxGrantBytes) }

func (q *holdQueue) newRefusal(partition cluster.PartitionID) error {
	if q.routingError != nil {
		return status.Errorf(status.Unavailable, "partition %d has no reachable leader: %v", partition, q.routingError)
	}
	return NewOverloadedError(partition)
}

// waitForCredit returns the leader that has granted credit for request.
func (f *Forwarder) waitForCredit(ctx context.Context, route *partitionRoute, request *AppendRequest, deadline time.Time) (cluster.NodeID, Credit, error) {
	bodyBytes := request.GetBodyBytes()
	batch := &heldBatch{costBytes: ComputeCost(bodyBytes), heldBytes: heldOverheadBytes + int64(bodyBytes), released: make(chan struct{})}
	isCommon, err := f.holdBatch(route, request.CallerHash, batch)
	if err != nil {
		return 0, Credit{}, err
	}
	if request.HoldObserver != nil && !isCommon {
		request.HoldObserver.ObserveHold()
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-batch.released:
	case <-ctx.Done():
		f.mutex.Lock()
		if queue := route.holdQueues[request.CallerHash]; queue != nil && slices.Contains(queue.batches, batch) {
			batch.err = queue.newRefusal(route.partition)
			f.releaseBatchLocked(route, request.CallerHash, slices.Index(queue.batches, batch))
		}
		f.mutex.Unlock()
	}
	return batch.leader, batch.credit, batch.err
}

// holdBatch adds batch to the queue of its caller. isCommon is set if batches are held for most partitions.
func (f *Forwarder) holdBatch(route *partitionRoute, callerHash uint32, batch *heldBatch) (isCommon bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queue := route.holdQueues[callerHash]
	if queue == nil {
		ctx, cancel := context.WithCancel(context.Background())
		queue = &holdQueue{cancel: cancel}
		if route.holdQueues[callerHash] = queue; len(route.holdQueues) == 1 {
			f.heldPartitionCount++
		}
		f.holdQueueCount++
		go f.runReservations(ctx, route, callerHash, queue)
	} else if f.heldBytes >= maxHeldBytes && queue.heldBytes >= maxHeldBytes/f.holdQueueCount {
		return false, queue.newRefusal(route.partition)
	}
	queue.batches, queue.heldBytes, f.heldBytes = append(queue.batches, batch), queue.heldBytes+batch.heldBytes, f.heldBytes+batch.heldBytes
	return 2*f.heldPartitionCount > len(f.routes), nil
}

func (f *Forwarder) releaseBatchLocked(route *partitionRoute, callerHash uint32, index int) {
	queue := route.holdQueues[callerHash]
	batch := queue.batches[index]
	queue.batches, queue.heldBytes, f.heldBytes = slices.Delete(queue.batches, index, index+1), queue.heldBytes-batch.heldBytes, f.heldBytes-batch.heldBytes
	if len(queue.batches) == 0 {
		queue.cancel()
		if delete(route.holdQueues, callerHash); len(route.holdQueues) == 0 {
			f.heldPartitionCount--
		}
		f.holdQueueCount--
	}
	close(batch.released)
}

// runReservations releases the batches of queue until ctx ends, which is when queue is empty.
// A reservation so keeps its turn at the leader although the oldest batches time out.
func (f *Forwarder) runReservations(ctx context.Context, route *partitionRoute, callerHash uint32, queue *holdQueue) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for ctx.Err() == nil {
		request := ReserveRequest{Partition: route.partition, CallerHash: callerHash}
		for _, batch := range queue.batches {
			if request.CreditBytes+batch.getCreditBytes() > MaxGrantBytes {
				break
			}
			request.CreditBytes, request.CostBytes = request.CreditBytes+batch.getCreditBytes(), request.CostBytes+batch.costBytes
		}
		f.mutex.Unlock()
		leader, grantID, err := f.reserveCredit(ctx, queue, &request)
		f.mutex.Lock()
		for queue.routingError = nil; ctx.Err() == nil && request.CreditBytes > 0; {
			batch := queue.batches[0]
			batch.leader, batch.credit, batch.err = leader, Credit{GrantID: grantID, Bytes: batch.getCreditBytes()}, err
			request.CreditBytes -= batch.credit.Bytes
			f.releaseBatchLocked(route, callerHash, 0)
		}
	}
}

func (f *Forwarder) reserveCredit(ctx context.Context, queue *holdQueue, request *ReserveRequest) (leader cluster.NodeID, grantID uint64, err error) {
	err = f.router.CallLeader(ctx, request.Partition, func(ctx context.Context, node cluster.NodeID) error {
		response, err := ReserveMethod.Call(ctx, f.transport, transport.To(node), request)
		if err == nil {
			leader, grantID = node, response.GrantID
			return nil
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		queue.routingError = err
		return err
	})
	return leader, grantID, err
}
