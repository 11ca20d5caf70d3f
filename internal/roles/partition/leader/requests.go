package leader

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// A commit is slow if it takes commitAllowance longer than the commit delay.
const commitAllowance = 20 * time.Millisecond

func (l *Leader) handleAppend(ctx context.Context, request *protocol.AppendRequest) (*protocol.AppendResponse, error) {
	response, err := l.appendBatch(ctx, request, nil)
	err = l.confirmConflict(ctx, request.ID, err, conflictTimeout)
	if target, isFound := l.findRedirection(request.ID, err); isFound && !request.IsRedirected {
		redirected := *request
		redirected.Partition, redirected.IsRedirected, redirected.Credit = target, true, protocol.Credit{}
		return protocol.Append(ctx, l.log.Router, l.log.Transport, &redirected)
	}
	return response, err
}

func (l *Leader) handleResend(ctx context.Context, request *protocol.ResendRequest) (*protocol.AppendResponse, error) {
	response, err := l.appendBatch(ctx, &request.Batch, request)
	if target, isFound := l.findRedirection(request.Batch.ID, err); isFound && !request.Batch.IsRedirected {
		redirected := *request
		redirected.Batch.Partition, redirected.Batch.IsRedirected = target, true
		return protocol.Resend(ctx, l.log.Router, l.log.Transport, &redirected)
	}
	return response, err
}

func (l *Leader) handleLookup(ctx context.Context, request *protocol.LookupRequest) (*protocol.AppendResponse, error) {
	response, err := l.lookUpID(ctx, request)
	if target, isFound := l.findRedirection(request.ID, err); isFound && !request.IsRedirected {
		redirected := *request
		redirected.Partition, redirected.IsRedirected = target, true
		return protocol.Lookup(ctx, l.log.Router, l.log.Transport, &redirected)
	}
	return response, err
}

// findRedirection returns, if err states that the slot of id is closed here, the partition that the slot
// comes from or has moved to. A caller without the controllers cannot learn that.
func (l *Leader) findRedirection(id protocol.Digest, err error) (target cluster.PartitionID, isFound bool) {
	if err == nil || !status.Is(err, status.OutOfRange) {
		return 0, false
	}
	assignments := l.log.View.Map().Slots
	switch index := slices.IndexFunc(assignments, func(assignment cluster.SlotAssignment) bool { return assignment.Contains(idempotency.GetSlot(id)) }); {
	case index >= 0 && assignments[index].Partition != l.log.Partition:
		return assignments[index].Partition, true
	case index >= 0 && assignments[index].MovingFrom != nil:
		return *assignments[index].MovingFrom, true
	}
	return 0, false
}

func (l *Leader) lookUpID(ctx context.Context, request *protocol.LookupRequest) (*protocol.AppendResponse, error) {
	first, isDuplicate, err := l.claimID(ctx, request.ID)
	if err != nil {
		return nil, err
	}
	if !isDuplicate {
		l.releaseClaim(request.ID)
		return nil, status.Errorf(status.NotFound, "the ingest ID is unused")
	}
	if first.IsBinding() {
		return new(l.newBindingResponse(&first)), nil
	}
	if first.PayloadDigest != request.PayloadDigest {
		return nil, l.confirmConflict(ctx, request.ID, errOtherPayload, conflictTimeout)
	}
	response, err := l.replayResponse(ctx, &first)
	return &response, err
}

// appendBatch stores the batch of request once, and returns when two disks hold it (I1). resend is as in appendAttempt.
func (l *Leader) appendBatch(ctx context.Context, request *protocol.AppendRequest, resend *protocol.ResendRequest) (*protocol.AppendResponse, error) {
	creditBytes, receivedAt := l.credits.takeCredit(request.Credit), time.Now()
	if request.Rows != nil {
		reservedBytes, err := l.reserveAsLeader(ctx, request)
		if err != nil {
			l.credits.releaseCredit(request.CallerHash, creditBytes)
			return nil, err
		}
		defer l.node.forwardedBudget.Release(request.CallerHash, reservedBytes)
	}
	attempt := appendAttempt{leader: l, request: request, resend: resend, arrivedAt: time.Now()}
	defer l.observeCommitLatency(attempt.arrivedAt)
	err := attempt.start(ctx)
	l.credits.releaseCredit(request.CallerHash, creditBytes)
	proposedAt := time.Now()
	isCongested := l.credits.finishArrival(request.GetBodyBytes(), proposedAt.Sub(receivedAt))
	if err != nil {
		return nil, err
	}
	response, err := attempt.finish(ctx)
	if err != nil {
		return nil, err
	}
	response.IsCongested, response.CommitWait, response.QueueDelay = isCongested, time.Since(proposedAt), l.reportQueueDelay(request.CallerHash)
	response.RecordPhase(l.log.Env.Phases, "append", 0, receivedAt)
	response.RecordPhase(l.log.Env.Phases, "commit", 0, proposedAt)
	return &response, nil
}

// appendGroup proposes every batch of members before it waits for the first.
func (l *Leader) appendGroup(ctx context.Context, members []protocol.AppendRequest) (*protocol.GroupResponse, error) {
	total := protocol.AppendRequest{Partition: l.log.Partition, CallerHash: members[0].CallerHash, Rows: new(protocol.EncodedRows)}
	receivedAt := time.Now()
	releaseCredits := func() {
		for index := range members {
			l.credits.releaseCredit(members[index].CallerHash, members[index].Credit.Bytes)
		}
	}
	for index := range members {
		members[index].Credit.Bytes = l.credits.takeCredit(members[index].Credit)
		if member := &members[index]; member.Rows != nil {
			total.RecordCount += member.RecordCount
			total.Rows.BodyBytes += member.GetBodyBytes()
		}
	}
	reservedBytes, err := l.reserveAsLeader(ctx, &total)
	if err != nil {
		releaseCredits()
		return nil, err
	}
	defer l.node.forwardedBudget.Release(total.CallerHash, reservedBytes)

	attempts, results, arrivedAt := make([]appendAttempt, len(members)), make([]protocol.MemberResult, len(members)), time.Now()
	defer l.observeCommitLatency(arrivedAt)
	for index := range members {
		attempts[index] = appendAttempt{leader: l, request: &members[index], arrivedAt: arrivedAt}
		if err := attempts[index].start(ctx); err != nil {
			results[index].Failure = status.FromError(l.confirmConflict(ctx, members[index].ID, err, 0))
		}
	}
	releaseCredits()
	proposedAt := time.Now()
	isCongested := l.credits.finishArrival(total.GetBodyBytes(), proposedAt.Sub(receivedAt))
	for index := range members {
		if results[index].Failure != nil {
			continue
		}
		if results[index].Response, err = attempts[index].finish(ctx); err != nil {
			results[index].Failure = status.FromError(err)
		}
	}
	commitWait, queueDelay := time.Since(proposedAt), l.reportQueueDelay(total.CallerHash)
	for index := range results {
		response := &results[index].Response
		response.IsCongested, response.CommitWait, response.QueueDelay = isCongested, commitWait, queueDelay
	}
	return &protocol.GroupResponse{Results: results}, nil
}

// observeCommitLatency slows the background work of the node if the batches of arrivedAt are acknowledged late.
func (l *Leader) observeCommitLatency(arrivedAt time.Time) {
	if time.Since(arrivedAt) > l.log.Group.GetCommitDelay()+commitAllowance {
		l.log.Stores.RecordSlowCommit()
	}
}

func newResponse(first *idempotency.Record) protocol.AppendResponse {
	return protocol.AppendResponse{
		Partition: first.Partition, Offset: first.Offset, DroppedCount: first.DroppedCount,
		ErasedCount: first.ErasedCount, MalformedCount: first.MalformedCount, MalformedCause: first.MalformedCause,
	}
}

// replayResponse returns the response to a retry of the batch of first, with the fields that recovery.Restorer needs.
func (l *Leader) replayResponse(ctx context.Context, first *idempotency.Record) (response protocol.AppendResponse, err error) {
	response = newResponse(first)
	response.Replayed = true
	if origin := l.log.View.Map().FindPartition(first.Partition); origin != nil {
		response.Offset, response.PartialLossCount = recovery.GetReportedOffset(origin, first.Offset), origin.CountPartialLosses(first.Offset)
	}
	if response.PartialLossCount > 0 {
		response.ArrivalSeconds, response.LogPartition = first.ArrivalSeconds, l.log.Partition
		response.LogOffset, err = l.table.FindLogOffset(ctx, first.ID)
	}
	return response, err
}
