package control

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
)

// HandleOnLeader serves method with handler while this replica leads, and with
// status.NotLeader otherwise. The handler's context ends with the leadership.
// A handler that must be linearizable calls ReadIndex or Propose.
func HandleOnLeader[Request, Response any](g *Group, method transport.Method[Request, Response], handler func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error)) {
	method.Handle(g.transport, func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error) {
		current, err := g.getLeadership()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(current.ctx, cancel)()
		response, err := handler(ctx, from, request)
		if err != nil && current.ctx.Err() != nil && isRetryable(err) {
			return nil, g.newNotLeaderError()
		}
		return response, err
	})
}

// HandleCommand registers apply under the name and the gate of method, and serves method by proposing its request.
func HandleCommand[Request, Response any](g *Group, method transport.Method[Request, Response], apply func(*Tx, *Request) (*Response, error)) Command[Request, Response] {
	command := RegisterCommand(g, method.Name(), apply).WithGate(method.Gate())
	HandleOnLeader(g, method, func(ctx context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
		return command.Propose(ctx, request)
	})
	return command
}

// HandleRead serves method with ReadLinearizably.
func HandleRead[Request, Response any](g *Group, method transport.Method[Request, Response], read func(Reader, *Request) (*Response, error)) {
	HandleOnLeader(g, method, func(ctx context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
		return ReadLinearizably(ctx, g, func(reader Reader) (*Response, error) { return read(reader, request) })
	})
}

// ReadLinearizably calls read with one version of the state, which includes every
// command that was committed before the call.
func ReadLinearizably[Result any](ctx context.Context, g *Group, read func(Reader) (Result, error)) (result Result, err error) {
	if err := g.ReadIndex(ctx); err != nil {
		return result, err
	}
	err = g.View(func(reader Reader) (err error) {
		result, err = read(reader)
		return err
	})
	return result, err
}
