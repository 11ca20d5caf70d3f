package leader

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// server dispatches the calls of a node to its leaders.
type server struct {
	transport  *transport.Transport
	findLeader func(cluster.PartitionID) (*Leader, error)
}

// serveMethod serves method with the leader of the partition that a request names.
func serveMethod[Request, Response any](s server, method transport.Method[Request, Response],
	handle func(*Leader, context.Context, *Request) (*Response, error), getPartition func(*Request) cluster.PartitionID,
) {
	method.Handle(s.transport, func(ctx context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
		l, err := s.findLeader(getPartition(request))
		if err != nil {
			return nil, err
		}
		return handle(l, ctx, request)
	})
}

// Serve registers the methods of leaders. findLeader fails with status.NotLeader if the node does not lead a partition.
func Serve(t *transport.Transport, findLeader func(cluster.PartitionID) (*Leader, error)) {
	type id = cluster.PartitionID
	s := server{transport: t, findLeader: findLeader}
	serveMethod(s, protocol.AppendMethod, (*Leader).handleAppend, func(r *protocol.AppendRequest) id { return r.Partition })
	serveMethod(s, protocol.ReserveMethod, (*Leader).handleReserve, func(r *protocol.ReserveRequest) id { return r.Partition })
	serveMethod(s, protocol.BindMethod, (*Leader).handleBind, func(r *protocol.BindRequest) id { return r.Partition })
	serveMethod(s, fenceMethod, (*Leader).handleFence, func(r *fenceRequest) id { return r.Partition })
	serveMethod(s, protocol.LookupMethod, (*Leader).handleLookup, func(r *protocol.LookupRequest) id { return r.Partition })
	serveMethod(s, protocol.ResendMethod, (*Leader).handleResend, func(r *protocol.ResendRequest) id { return r.Batch.Partition })
	serveMethod(s, partitionrpc.FlushMethod, (*Leader).handleFlush, func(r *partitionrpc.FlushRequest) id { return r.Partition })
	serveMethod(s, partitionrpc.WaitForErasureMethod, (*Leader).waitForErasure, func(r *partitionrpc.WaitForErasureRequest) id { return r.Partition })
	serveMethod(s, partitionrpc.DropCountMethod, (*Leader).handleDropCount, func(r *partitionrpc.DropCountRequest) id { return r.Partition })
	serveMethod(s, partitionrpc.PollMethod, (*Leader).handlePoll, func(r *partitionrpc.PollRequest) id { return r.Partition })
	serveMethod(s, protocol.HistoryMethod, (*Leader).handleHistory, func(partition *id) id { return *partition })
	serveMethod(s, releaseMethod, (*Leader).releaseSlots, func(r *releaseRequest) id { return r.Partition })
	serveMethod(s, recovery.IsKeptMethod, (*Leader).handleIsKept, func(r *recovery.KeptRequest) id { return r.Partition })
	protocol.FullSpillMethod.Handle(t, func(_ context.Context, follower cluster.NodeID, request *protocol.FullSpillRequest) (*protocol.FullSpillResponse, error) {
		l, err := findLeader(request.Partition)
		if err != nil {
			return nil, err
		}
		return l.handleFullSpill(follower, request)
	})
	protocol.AppendGroupMethod.Handle(t, func(ctx context.Context, _ cluster.NodeID, request *protocol.GroupRequest) (*protocol.GroupResponse, error) {
		members, err := request.DecodeMembers()
		if err != nil || len(members) == 0 {
			return nil, err
		}
		l, err := findLeader(members[0].Partition)
		if err != nil {
			return nil, err
		}
		return l.appendGroup(ctx, members)
	})
}
