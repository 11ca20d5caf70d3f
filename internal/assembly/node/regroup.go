package node

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/regroup"
)

func (n *node) registerRegroupDriver(role *controllerRole) {
	router := routing.NewRouter(n.agent)
	role.rounds = regroup.NewDriver(n.env, regroup.DriverConfig{
		Transport: n.transport, Registry: role.registry, Clock: n.identity.Clock(), GetLinkRules: role.ledger.Links.GetLinkRules, IsDown: n.agent.IsDown,
		Interval:    func() time.Duration { return n.getSettings().RegroupInterval },
		Delay:       func() time.Duration { return n.getSettings().RegroupDelay },
		Window:      func() time.Duration { return n.getSettings().GetWindow() },
		LinkHorizon: n.getLinkRowHorizon, MinLargeNodeCount: n.MinLargeNodeCount,
		FlushPartition: func(ctx context.Context, id cluster.PartitionID, maxCutDelay time.Duration) (logpos.Offset, error) {
			return partitionrpc.Flush(ctx, router, n.transport, &partitionrpc.FlushRequest{Partition: id, MaxCutDelay: maxCutDelay})
		},
	})
	control.HandleOnLeader(role.group, regroup.CompactMethod, role.rounds.RequestCompaction)
	role.group.RunWhileLeader(role.rounds.Run)
}

func (n *node) startRegroupHost() {
	n.onClose(regroup.StartHost(n.env, regroup.HostConfig{
		Transport: n.transport, Layouts: n.layouts, Replicas: discoveryCopies{n}, Shards: n.shards, Stores: n.stores, Tombstones: n.tombstones,
		Clock: n.identity.Clock(), GetSpareBytes: n.disk.SpareBytes, IsDown: n.agent.IsDown, MaxDescribedPartCount: n.MaxDescribedPartCount,
	}).Close)
}
