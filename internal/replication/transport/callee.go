package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// maxRequestBytes bounds the cost of the requests that a node is serving.
	// Requests of at most smallRequestBytes, such as heartbeats and ledger reads,
	// have a reserve beyond it, so that ingest cannot crowd them out.
	maxRequestBytes          = 192 << 20
	smallRequestReserveBytes = 64 << 20
	smallRequestBytes        = 4 << 10
	// handlerOverheadBytes is the cost of a request beyond its payload: mostly a stack.
	handlerOverheadBytes = 8 << 10
)

// handler is a registered method.
type handler struct {
	// local is the typed function that the method was registered with.
	local any
	name  string
	// serve decodes body, which aliases payload, and runs the function. It
	// returns the encoded response of a call, and writes that of a stream to stream.
	serve func(ctx context.Context, from cluster.NodeID, payload *bufferpool.Buffer, body []byte, stream io.Writer) (*bufferpool.Buffer, error)
}

func (t *Transport) findHandler(name string) *handler {
	value, _ := t.handlers.Load(name)
	found, _ := value.(*handler)
	return found
}

// receiveFromCaller handles a frame on an incoming connection.
func (c *connection) receiveFromCaller(reader io.Reader, header frameHeader) error {
	if header.kind == frameRequest {
		return c.receiveRequest(reader, header)
	}
	c.mutex.Lock()
	call := c.serving[header.id]
	c.mutex.Unlock()
	switch {
	case header.kind == frameCancel:
		if call != nil {
			call.cancel()
		}
	case header.kind == frameCredit && header.length == 4:
		var credit [4]byte
		if _, err := io.ReadFull(reader, credit[:]); err != nil {
			return err
		}
		if call != nil {
			call.addCredit(int64(binary.LittleEndian.Uint32(credit[:])))
		}
	default:
		return fmt.Errorf("%w: frame of kind %d and length %d from a caller", errProtocol, header.kind, header.length)
	}
	return nil
}

func (c *connection) receiveRequest(reader io.Reader, header frameHeader) error {
	t := c.transport
	cost, limit := int64(header.length+handlerOverheadBytes), int64(maxRequestBytes)
	if header.length <= smallRequestBytes {
		limit += smallRequestReserveBytes
	}
	if t.requestBytes.Add(cost) > limit {
		t.requestBytes.Add(-cost)
		overload := status.Errorf(status.Unavailable, "node %s is overloaded: its requests in flight exceed %d bytes", t.config.LocalID, limit)
		c.enqueue(frame{kind: frameError, id: header.id, payload: encodeError(overload)})
		_, err := io.CopyN(io.Discard, reader, int64(header.length))
		return err
	}
	isStarted, err := c.startHandler(reader, header, cost)
	if !isStarted {
		t.requestBytes.Add(-cost)
	}
	return err
}

// startHandler reads a request. If it starts the handler, that refunds cost.
func (c *connection) startHandler(reader io.Reader, header frameHeader, cost int64) (isStarted bool, err error) {
	t := c.transport
	payload, err := readPayload(reader, header)
	if err != nil {
		return false, err
	}
	caller, name, body, err := decodeRequest(payload.Bytes)
	if err != nil {
		return false, err
	}
	// Each request is checked, because either side can join a cluster while the connection is open.
	if clusterID := t.getClusterID(); caller.clusterID != 0 && caller.clusterID != clusterID {
		c.enqueue(frame{kind: frameOtherCluster, id: header.id, payload: binary.LittleEndian.AppendUint64(nil, clusterID)})
		return false, nil
	}
	// The caller may know of a finalization first, and expect a gated response.
	if caller.clusterID != 0 {
		t.RaiseClusterVersion(caller.clusterVersion)
	}
	method := t.findHandler(string(name))
	if method == nil {
		c.enqueue(frame{kind: frameUnknownMethod, id: header.id})
		return false, nil
	}
	call := &servedCall{connection: c, id: header.id}
	if caller.timeout > 0 {
		call.ctx, call.cancel = context.WithTimeout(context.Background(), caller.timeout)
	} else {
		call.ctx, call.cancel = context.WithCancel(context.Background())
	}
	if err := c.registerHandler(call); err != nil {
		call.cancel()
		return false, err
	}
	receivedAt := t.env.Phases.StartSpan()
	t.workers.Start(func() {
		response, err := method.serve(call.ctx, c.peer.id, payload, body, call)
		t.env.Phases.Record(phasetrace.Span{Kind: "serve", Name: method.name, Peer: uint64(c.peer.id), Key: call.id, Value: phasetrace.EncodeFailure(err), StartedAt: receivedAt})
		call.cancel()
		t.requestBytes.Add(-cost)
		c.finishHandler(call.id, response, err)
	})
	return true, nil
}

func (c *connection) registerHandler(call *servedCall) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr != nil {
		return c.closeErr
	}
	if c.serving[call.id] != nil {
		return fmt.Errorf("%w: request ID %d is in use", errProtocol, call.id)
	}
	c.serving[call.id] = call
	if !c.monitor.isProbing {
		c.monitor.isProbing = true
		c.monitor.timer.Reset(c.getProbeInterval())
	}
	return nil
}

func (c *connection) finishHandler(id uint64, response *bufferpool.Buffer, err error) {
	reply := frame{kind: frameResponse, id: id}
	if err != nil {
		reply.kind, reply.payload = frameError, encodeError(err)
	} else if response != nil {
		reply.payload, reply.buffer = response.Bytes, response
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.serving, id)
	c.enqueueLocked(reply)
	c.stopProbingIfIdleLocked()
}
