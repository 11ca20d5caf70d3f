package protocol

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
	maxAnnouncementDialCount = 32
)

// announceMethod states that the caller has been elected the leader of a partition.
var announceMethod = transport.NewMethod[cluster.PartitionID, struct{}]("partition.announce_leader")

// AnnounceLeadership tells the collectors that this node has replaced a leader of partition that cannot redirect them.
// The retry of a batch that a frozen leader has failed reaches another forwarder, which would send it to that leader again.
func AnnounceLeadership(ctx context.Context, view cluster.View, t *transport.Transport, partition cluster.PartitionID) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	nodes, dialCount := view.Map().Nodes, 0
	// The random order spreads the handshakes of many new leaders over the collectors.
	for _, index := range rand.Perm(len(nodes)) {
		node := &nodes[index]
		if !node.HasRole(cluster.RoleCollector) || node.Decommissioned || view.IsDown(node.ID) {
			continue
		}
		if t.NeedsDial(transport.To(node.ID)) {
			if dialCount++; dialCount > maxAnnouncementDialCount {
				continue
			}
		}
		calls.Go(func() { _, _ = announceMethod.Call(ctx, t, transport.To(node.ID), &partition) })
	}
}

func (f *Forwarder) handleAnnouncement(_ context.Context, leader cluster.NodeID, partition *cluster.PartitionID) (*struct{}, error) {
	previous := f.router.GuessLeader(*partition)
	if f.router.ConfirmLeader(*partition, leader); previous != leader {
		f.transport.FailOverIfSilent(transport.To(previous))
	}
	return &struct{}{}, nil
}
