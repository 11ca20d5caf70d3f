package partition

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	// fullSpillTimeout ends a report that is not repeated, so a follower that is down stops no ingest.
	fullSpillTimeout = 5 * probeInterval
	// A follower's spill leaves half of the disk reserve to the log, at most maxLogHeadroomBytes.
	// The durable offset that shrinks the spill is a log entry.
	maxLogHeadroomBytes = 64 << 20
)

var errNoSpillSpace = fmt.Errorf("the remaining disk space is kept for the log, not for the spill: %w", syscall.ENOSPC)

// fullSpillMethod tells the leader that a follower holds records for storage and has no space for more.
var fullSpillMethod = transport.NewMethod[fullSpillRequest, fullSpillResponse]("partition.full_spill")

type fullSpillRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Epoch     cluster.Epoch       `json:"epoch"`
	// Through is the last offset that is in the spill of the follower, or did not fit there.
	Through uint64 `json:"through"`
	// IsAtLimit is set if the spills of the node exceed the quota, or are the cause of its lack of space.
	IsAtLimit bool `json:"is_at_limit"`
}

type fullSpillResponse struct {
	// Durable is the committed durable offset of the log with RecoveryCount.
	Durable       uint64 `json:"durable"`
	RecoveryCount uint64 `json:"recovery_count"`
}

// fullSpillReport is the last fullSpillRequest of a follower.
type fullSpillReport struct {
	fullSpillRequest
	node      cluster.NodeID
	expiresAt time.Time
}

// checkSpillSpace fails if a segment of sizeBytes would take the space that the log of a follower needs.
func (r *replica) checkSpillSpace(sizeBytes int) error {
	if r.host.Disk.AvailableBytes()-int64(sizeBytes) < r.getLogHeadroomBytes() {
		return errNoSpillSpace
	}
	return nil
}

func (r *replica) getLogHeadroomBytes() int64 {
	return min(r.host.Disk.ReserveBytes()/2, maxLogHeadroomBytes)
}

// checkResendSpace is checkSpillSpace for the entry and the segment of the resent request. Overwritten
// batches, which have no position, are few and block erasures, so they may take most of the headroom too.
func (r *replica) checkResendSpace(request *AppendRequest) error {
	sizeBytes := 2 * request.getBodyBytes()
	if first, _, err := idempotency.DecodeRecord(request.resentOutcome); err == nil && first.Offset == 0 || sizeBytes == 0 {
		sizeBytes -= int(r.getLogHeadroomBytes() * 7 / 8)
	}
	return r.checkSpillSpace(sizeBytes)
}

// reportFullSpill tells the leader if r follows it and has no space for further segments. It then drops
// from the spill what storage holds: a full disk keeps the log from delivering that offset.
func (r *replica) reportFullSpill(ctx context.Context) {
	h, raftStatus, spillStatus := r.host, r.group.Status(), r.spill.Status()
	request := &fullSpillRequest{Partition: r.partition, Epoch: r.epoch, Through: r.unspilledThrough.Load()}
	isBlocked := request.Through > 0
	if spillStatus.Start < spillStatus.Through {
		request.Through = max(request.Through, spillStatus.Through)
	}
	leader, isKnown := r.resolveNode(raftStatus.Leader)
	if !isKnown || raftStatus.IsLeader || request.Through == 0 || !isBlocked && h.checkSpace() == nil {
		return
	}
	request.IsAtLimit = h.isOverQuota.Load() || (isBlocked || !h.Disk.CanRewrite(0)) && h.Disk.CanRewrite(-h.countSpillBytes())
	response, err := fullSpillMethod.Call(ctx, h.Transport, transport.To(leader), request)
	// The next probe repeats a call that has failed.
	if err == nil && response.RecoveryCount == r.recoveryCount && !h.MayHaveDiverged(r.partition) {
		r.leaderDurable.Store(response.Durable)
		r.changed.Notify()
	}
}

// runSpillRelease drops from the spill what the leader has declared durable. It is
// separate from runMaintenance, which waits for the log while the disk is full.
func (r *replica) runSpillRelease() {
	for r.changed.WaitUntil(r.ctx, func() bool { return r.leaderDurable.Load() > 0 }) == nil {
		if r.spillSemaphore.Acquire(r.ctx) != nil {
			return
		}
		if durable := r.leaderDurable.Swap(0); !r.mayBecomeSeed() {
			// After an error, the next report supplies the offset again.
			_ = r.spill.DropThrough(durable)
		}
		r.spillSemaphore.Release()
	}
}

func (h *Host) handleFullSpill(_ context.Context, follower cluster.NodeID, request *fullSpillRequest) (*fullSpillResponse, error) {
	r, err := h.findReplica(request.Partition)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leadership == nil {
		return nil, r.newNotLeaderError()
	}
	r.leadership.fullSpills[request.Epoch] = fullSpillReport{fullSpillRequest: *request, node: follower, expiresAt: time.Now().Add(fullSpillTimeout)}
	return &fullSpillResponse{Durable: r.state.Durable, RecoveryCount: r.state.RecoveryCount}, nil
}

// describeFullFollowerLocked returns why a follower makes the leader refuse batches, or "". A follower whose
// disk is full of other files does so only if the quorum needs it. The caller holds r.mutex.
func (r *replica) describeFullFollowerLocked(l *leadership) string {
	if len(l.fullSpills) == 0 {
		return ""
	}
	raftStatus := r.group.Status()
	var blocking *fullSpillReport
	for epoch, report := range l.fullSpills {
		if report.Through <= l.durable || time.Now().After(report.expiresAt) {
			delete(l.fullSpills, epoch)
		} else if slices.Contains(raftStatus.Voters, uint64(epoch)) && (blocking == nil || report.IsAtLimit) {
			blocking = &report
		}
	}
	voterWithSpaceCount := 0
	for _, voter := range raftStatus.Voters {
		if _, isFull := l.fullSpills[cluster.Epoch(voter)]; !isFull && slices.Contains(raftStatus.CaughtUp, voter) {
			voterWithSpaceCount++
		}
	}
	if blocking == nil || !blocking.IsAtLimit && voterWithSpaceCount > len(raftStatus.Voters)/2 {
		return ""
	}
	name := blocking.node.String()
	if node := r.host.View.Map().FindNode(blocking.node); node != nil {
		name = node.Name
	}
	return fmt.Sprintf("the follower %s has reached its spill quota or disk reserve, because storage lags", name)
}
