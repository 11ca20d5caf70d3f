package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const (
	// leaderDelay spans an election and a cut. A pass waits up to erasureEntryTimeout, because
	// the next one would ask a partition that lags for a later entry and a later cut.
	leaderDelay         = 8 * time.Second
	erasureEntryTimeout = time.Minute
	minRetryDelay       = 100 * time.Millisecond
	maxRetryDelay       = time.Second
)

// ErrBuildsLag is the cause of a SourceError if the partition has a leader that has not built its segments in time.
var ErrBuildsLag = errors.New("the leader has not built the segments of its log yet")

// leaderStep is a call to the leader of each partition: readUnstoredMethod if Traces is set,
// a flush if TraceHashes is, and else the wait for the erasure entry with Sequence.
type leaderStep struct {
	Traces      []byte          `json:"-"`
	TraceHashes []uint64        `json:"trace_hashes,omitempty"`
	Sequence    logpos.Sequence `json:"sequence,omitempty"`
}

// partitionStart names a partition, and the offset after which a pass reads it.
type partitionStart struct {
	ID    cluster.PartitionID `json:"id"`
	After logpos.Offset       `json:"after,omitempty"`
}

// leaderResult is the response of Leader to a leaderStep. The segments of Partition reach Offset.
type leaderResult struct {
	Partition cluster.PartitionID `json:"partition,omitempty"`
	Leader    cluster.NodeID      `json:"leader,omitempty"`
	Offset    logpos.Offset       `json:"offset"`
	// Frames has the link rows of leaderStep.Traces in all acknowledged batches after the offset UnreadThrough.
	Frames        []byte        `json:"frames,omitempty"`
	UnreadThrough logpos.Offset `json:"unread_through,omitempty"`
	// Latency is the time for which a delegate has waited for this result.
	Latency time.Duration `json:"latency,omitempty"`
}

func (s *leaderStep) callLeader(ctx context.Context, t *transport.Transport, leader cluster.NodeID, partition partitionStart) (result leaderResult, _ error) {
	switch target := transport.To(leader); {
	case s.Traces != nil:
		response, err := readUnstoredMethod.Call(ctx, t, target, &unstoredRequest{Partition: partition, Traces: s.Traces})
		if err != nil {
			return result, err
		}
		result = *response
	case s.TraceHashes != nil:
		response, err := partitionrpc.FlushMethod.Call(ctx, t, target, &partitionrpc.FlushRequest{Partition: partition.ID, TraceHashes: s.TraceHashes})
		if err != nil {
			return result, err
		}
		result.Offset = response.Offset
	default:
		response, err := partitionrpc.WaitForErasureMethod.Call(ctx, t, target, &partitionrpc.WaitForErasureRequest{Partition: partition.ID, Sequence: s.Sequence})
		if err != nil {
			return result, err
		}
		result.Offset = response.Offset
	}
	result.Partition, result.Leader = partition.ID, leader
	return result, nil
}

// waitForErasureEntries sets p.offsets and p.leaders.
func (p *pass) waitForErasureEntries(ctx context.Context) error {
	_, err := p.callLeaders(ctx, erasureEntryTimeout, fmt.Sprintf("wait for erasure entry %d", p.Through), leaderStep{Sequence: p.Through})
	return err
}

// flushLogs sets p.offsets and p.leaders. hashes is partitionrpc.FlushRequest.TraceHashes, and not empty.
func (p *pass) flushLogs(ctx context.Context, hashes []uint64) error {
	_, err := p.callLeaders(ctx, leaderDelay, "flush the log", leaderStep{TraceHashes: hashes})
	return err
}

// callLeaders returns the result of step for each partition, and sets p.offsets and p.leaders. action describes step in a *SourceError.
func (p *pass) callLeaders(ctx context.Context, timeout time.Duration, action string, step leaderStep) ([]leaderResult, error) {
	partitions, results := make([]partitionStart, len(p.Map.Partitions)), make([]leaderResult, len(p.Map.Partitions))
	defer p.startPhase("leaders")()
	partitionsByLeader, current := map[cluster.NodeID][]partitionStart{}, p.GetLayout()
	for _, placement := range p.Map.Partitions {
		partitions[placement.ID] = partitionStart{placement.ID, max(placement.LostThrough, current.GetFrontier(placement.ID))}
		if leader := p.router.GuessLeader(placement.ID); leader != 0 {
			partitionsByLeader[leader] = append(partitionsByLeader[leader], partitions[placement.ID])
		}
	}
	cluster.CallDelegates(p.View, slices.Sorted(maps.Keys(partitionsByLeader)), p.MaxDirectCallCount, func(delegate cluster.NodeID, members []cluster.NodeID) {
		delegate = p.leaderLatencies.selectDelegate(p.View, delegate, members)
		request := &leaderStepRequest{Step: step}
		for _, member := range members {
			request.Partitions = append(request.Partitions, partitionsByLeader[member]...)
		}
		ctx, cancel := context.WithTimeout(transport.WithFailover(ctx), delegateTimeout+maxRetryDelay)
		defer cancel()
		startedAt := time.Now()
		response, err := leaderStepMethod.Call(ctx, p.Transport, transport.To(delegate), request)
		// The latency of a delegate towards itself says little, so it does not get the next turn.
		defer p.leaderLatencies.recordResults([]cluster.NodeID{delegate}, nil)
		if err != nil {
			return
		}
		// The other steps wait for cuts.
		if step.Traces != nil {
			p.leaderLatencies.recordResults(members, *response)
		}
		for _, result := range *response {
			if int(result.Partition) < len(results) {
				results[result.Partition] = result
				p.recordPhase("leaders.node", result.Leader, startedAt, result.Latency)
			}
		}
	})
	if err := p.callRemainingLeaders(ctx, timeout, action, &step, partitions, results); err != nil {
		return nil, err
	}
	p.offsets, p.leaders = make([]logpos.Offset, len(results)), make([]cluster.NodeID, len(results))
	for id, result := range results {
		p.offsets[id], p.leaders[id] = result.Offset, result.Leader
	}
	return results, nil
}

// callRemainingLeaders sets those of results that have no Leader.
func (p *pass) callRemainingLeaders(ctx context.Context, timeout time.Duration, action string, step *leaderStep, partitions []partitionStart, results []leaderResult) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The calls wait for cuts, so all run at once.
	group, ctx := errgroup.WithContext(ctx)
	isPending := make([]atomic.Bool, len(partitions))
	for _, partition := range partitions {
		if results[partition.ID].Leader != 0 {
			continue
		}
		isPending[partition.ID].Store(true)
		group.Go(func() (err error) {
			defer isPending[partition.ID].Store(false)
			if results[partition.ID], err = p.callLeader(ctx, step, partition); err != nil {
				return p.newLogError(partition.ID, action, err)
			}
			return nil
		})
	}
	result := make(chan error)
	go func() { result <- group.Wait() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(leaderDelay):
		}
		for index := range isPending {
			if p.ReportDelay != nil && isPending[index].Load() {
				p.ReportDelay(p.newLogError(cluster.PartitionID(index), action, context.DeadlineExceeded))
				break
			}
		}
	}
}

func (p *pass) callLeader(ctx context.Context, step *leaderStep, partition partitionStart) (result leaderResult, _ error) {
	deadline, _ := ctx.Deadline()
	for backoff := (platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ; {
		var isLagging bool
		err := p.router.CallLeader(ctx, partition.ID, func(ctx context.Context, leader cluster.NodeID) (err error) {
			startedAt := time.Now()
			result, err = step.callLeader(ctx, p.Transport, leader, partition)
			if err == nil {
				p.recordPhase("leaders.node", leader, startedAt, time.Since(startedAt))
			}
			// A call ends sooner if its node is silent or loses the leadership.
			isLagging = err != nil && time.Until(deadline) < minRetryDelay && time.Since(startedAt) > leaderDelay/2
			return err
		})
		if isLagging {
			return result, ErrBuildsLag
		}
		if !status.Is(err, status.Unavailable) || backoff.Wait(ctx) != nil {
			return result, err
		}
	}
}

func (p *pass) newLogError(id cluster.PartitionID, action string, cause error) error {
	return &SourceError{
		Consumer: cluster.Consumer{Kind: cluster.ConsumerLog, Node: cmp.Or(p.router.GuessLeader(id), p.Map.Partitions[id].GetPreferredNode()), Partition: &id},
		Cause:    fmt.Errorf("%s in partition %d: %w", action, id, cause),
	}
}
