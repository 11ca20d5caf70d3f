package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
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

// offsetCall asks leader for the offset through which a pass reads partition id.
type offsetCall func(ctx context.Context, id cluster.PartitionID, leader transport.Target) (uint64, error)

// waitForErasureEntries sets p.offsets and p.leaders.
func (p *pass) waitForErasureEntries(ctx context.Context) error {
	action := fmt.Sprintf("wait for erasure entry %d", p.Through)
	return p.callLeaders(ctx, erasureEntryTimeout, action, func(ctx context.Context, id cluster.PartitionID, leader transport.Target) (uint64, error) {
		response, err := partitionrpc.WaitForErasureMethod.Call(ctx, p.Transport, leader, &partitionrpc.WaitForErasureRequest{Partition: id, Sequence: p.Through})
		if err != nil {
			return 0, err
		}
		return response.Offset, nil
	})
}

// callLeaders sets p.offsets and p.leaders with call. action describes it in a *SourceError.
func (p *pass) callLeaders(ctx context.Context, timeout time.Duration, action string, call offsetCall) error {
	p.offsets, p.leaders = make([]uint64, len(p.Map.Partitions)), make([]cluster.NodeID, len(p.Map.Partitions))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The calls wait for cuts, so all run at once.
	group, ctx := errgroup.WithContext(ctx)
	isDone := make([]atomic.Bool, len(p.Map.Partitions))
	for _, placement := range p.Map.Partitions {
		group.Go(func() error {
			defer isDone[placement.ID].Store(true)
			if err := p.callLeader(ctx, placement.ID, call); err != nil {
				return p.newLogError(placement.ID, action, err)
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
		for index := range isDone {
			if p.ReportDelay != nil && !isDone[index].Load() {
				p.ReportDelay(p.newLogError(cluster.PartitionID(index), action, context.DeadlineExceeded))
				break
			}
		}
	}
}

func (p *pass) callLeader(ctx context.Context, id cluster.PartitionID, call offsetCall) error {
	deadline, _ := ctx.Deadline()
	for backoff := (platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}); ; {
		var isLagging bool
		err := p.router.CallLeader(ctx, id, func(ctx context.Context, leader cluster.NodeID) (err error) {
			p.leaders[id] = leader
			startedAt := time.Now()
			p.offsets[id], err = call(ctx, id, transport.To(leader))
			// A call ends sooner if its node is silent or loses the leadership.
			isLagging = err != nil && time.Until(deadline) < minRetryDelay && time.Since(startedAt) > leaderDelay/2
			return err
		})
		if isLagging {
			return ErrBuildsLag
		}
		if !status.Is(err, status.Unavailable) || backoff.Wait(ctx) != nil {
			return err
		}
	}
}

func (p *pass) newLogError(id cluster.PartitionID, action string, cause error) error {
	return &SourceError{
		Consumer: cluster.Consumer{Kind: cluster.ConsumerLog, Node: cmp.Or(p.router.GuessLeader(id), p.Map.Partitions[id].GetPreferredNode()), Partition: &id},
		Cause:    fmt.Errorf("%s in partition %d: %w", action, id, cause),
	}
}
