package partition

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// After announcementTimeout, the heartbeats carry the same news.
	announcementTimeout = time.Second
	// maxAnnouncementDialCount bounds the TLS handshakes with which a leader starts its term. A collector
	// that forwards batches has connections to the others, and a sender that routes needs no announcement.
	maxAnnouncementDialCount = 64
)

// announceMethod states that the caller has become the leader of a partition.
var announceMethod = transport.NewMethod[announcement, struct{}]("partition.announce_leader")

type announcement struct {
	Partition cluster.PartitionID `json:"partition"`
}

// announceLeadership informs the collectors if the partition has recent batches. The retry of a batch that a
// frozen leader has failed reaches another forwarder, which would otherwise send it to that leader again.
func (r *replica) announceLeadership(ctx context.Context) {
	r.mutex.Lock()
	isIdle := r.uncut == nil && len(r.unbuilt) == 0
	r.mutex.Unlock()
	if isIdle {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	var calls sync.WaitGroup
	nodes, dialCount := r.host.View.Map().Nodes, 0
	// The random order spreads the handshakes of many new leaders over the collectors.
	for _, index := range rand.Perm(len(nodes)) {
		node := &nodes[index]
		if !node.HasRole(cluster.RoleCollector) || node.Decommissioned || r.host.View.IsDown(node.ID) {
			continue
		}
		if r.host.Transport.NeedsDial(transport.To(node.ID)) {
			if dialCount++; dialCount > maxAnnouncementDialCount {
				continue
			}
		}
		calls.Go(func() {
			_, _ = announceMethod.Call(ctx, r.host.Transport, transport.To(node.ID), &announcement{r.partition})
		})
	}
	calls.Wait()
}

func (f *Forwarder) handleAnnouncement(_ context.Context, leader cluster.NodeID, request *announcement) (*struct{}, error) {
	f.router.ConfirmLeader(request.Partition, leader)
	queue := f.getHoldQueue(request.Partition)
	f.holdMutex.Lock()
	defer f.holdMutex.Unlock()
	// The reservation may be waiting for the previous leader.
	if len(queue.batches) > 0 {
		queue.stopReserving()
		f.startReservationsLocked(queue)
	}
	return &struct{}{}, nil
}
