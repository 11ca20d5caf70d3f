package partition

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// fullSpillTimeout ends a report that is not repeated, so a follower that is down stops no ingest.
const fullSpillTimeout = 5 * probeInterval

// fullSpillMethod tells the leader that a follower spills and has no space for more.
var fullSpillMethod = transport.NewMethod[fullSpillRequest, struct{}]("partition.full_spill")

type fullSpillRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	// Through is the last offset in the spill of the follower.
	Through uint64 `json:"through"`
}

// fullSpillReport combines the recent fullSpillRequests of a term.
type fullSpillReport struct {
	node      cluster.NodeID
	through   uint64
	expiresAt time.Time
}

// reportFullSpill has the leader refuse batches if r follows it and has no space for their segments.
func (r *replica) reportFullSpill(ctx context.Context) {
	if r.host.checkSpace() == nil {
		return
	}
	raftStatus, spillStatus := r.group.Status(), r.spill.Status()
	if leader, isKnown := r.resolveNode(raftStatus.Leader); isKnown && !raftStatus.IsLeader && spillStatus.Start < spillStatus.Through {
		request := &fullSpillRequest{Partition: r.partition, Through: spillStatus.Through}
		_, _ = fullSpillMethod.Call(ctx, r.host.Transport, transport.To(leader), request) // The next probe repeats it.
	}
}

func (h *Host) handleFullSpill(_ context.Context, follower cluster.NodeID, request *fullSpillRequest) (*struct{}, error) {
	r, err := h.findReplica(request.Partition)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if l := r.leadership; l != nil && (request.Through >= l.fullSpill.through || time.Until(l.fullSpill.expiresAt) < fullSpillTimeout/2) {
		l.fullSpill = fullSpillReport{node: follower, through: request.Through, expiresAt: time.Now().Add(fullSpillTimeout)}
	}
	return &struct{}{}, nil
}

// checkFollowerSpace refuses a new batch while a follower has no space for its segment. A follower
// spills nothing while storage keeps up, so a full disk alone stops no partition that it only follows.
func (r *replica) checkFollowerSpace(l *leadership) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if l.fullSpill.through > l.durable && time.Now().Before(l.fullSpill.expiresAt) {
		return status.Errorf(status.Unavailable, "node %s, a follower of partition %d, has reached its spill quota or disk reserve, because storage lags", l.fullSpill.node, r.partition)
	}
	return nil
}
