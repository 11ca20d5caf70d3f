package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
)

// bulkRequestBytes is the size from which a request uses the bulk connection.
const bulkRequestBytes = 1 << 20

// pendingCall is the calling side of a call or a stream. Whoever removes it
// from connection.pending calls finish, or is the caller itself.
type pendingCall struct {
	name        string
	canFailOver bool
	// startedAt is zero without a phase trace.
	startedAt time.Time
	// stream is nil for a call.
	stream *streamReader

	done     chan struct{}
	response *bufferpool.Buffer
	err      error
}

func (p *pendingCall) finish(response *bufferpool.Buffer, err error) {
	if p.stream != nil {
		response.Release()
		p.stream.finish(err)
		return
	}
	p.response, p.err = response, err
	close(p.done)
}

// encodeRequest returns the payload of a request frame.
func encodeRequest[Request any](ctx context.Context, t *Transport, name string, request *Request) (*bufferpool.Buffer, error) {
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), 1)
	}
	h := t.getSizeHint(name)
	buffer := h.getBuffer()
	buffer.Bytes = appendRequestPrefix(buffer.Bytes, requestHeader{timeout, t.getClusterID(), t.ClusterVersion()}, name)
	return buffer, appendPayload(buffer, h, name, request, t.ClusterVersion())
}

// appendPayload appends the encoding of value to buffer and checks the size.
func appendPayload[T any](buffer *bufferpool.Buffer, h *sizeHint, name string, value *T, clusterVersion version.Version) error {
	encoded, err := AppendEncoded(buffer.Bytes, value, clusterVersion)
	if _, isCoded := errors.AsType[*status.Error](err); isCoded {
		return err // It blames the value, and its message is meant for a client.
	} else if err != nil {
		return fmt.Errorf("encode %T of %s: %w", value, name, err)
	}
	if len(encoded) > MaxPayloadBytes {
		return status.Errorf(status.TooLarge, "%T of %s has %d bytes, maximum %d", value, name, len(encoded), MaxPayloadBytes)
	}
	buffer.Bytes = encoded
	h.record(cap(encoded), len(encoded))
	return nil
}

// startCall queues request on the connection of key and registers call.
func (t *Transport) startCall(ctx context.Context, key route, call *pendingCall, request *bufferpool.Buffer) (*connection, uint64, error) {
	if err := ctx.Err(); err != nil {
		return nil, 0, newContextError(key.target, call.name, err)
	}
	call.canFailOver, call.startedAt = ctx.Value(failoverKey{}) != nil, t.env.Phases.StartSpan()
	for {
		c, err := t.getConnection(key)
		if err != nil {
			return nil, 0, err
		}
		id, err := c.registerCall(call, request)
		if err != errIdle { //nolint:errorlint // registerCall returns the sentinel itself.
			return c, id, err
		}
	}
}

// registerCall returns errIdle if the monitor has just retired c.
func (c *connection) registerCall(call *pendingCall, request *bufferpool.Buffer) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isReplaceable.Load() && c.monitor.isEstablished && !c.monitor.isProbing:
		return 0, errIdle
	case c.closeErr != nil:
		return 0, c.closeErr
	case call.canFailOver && c.monitor.silence >= failoverTimeout && !c.hasReceived.Load():
		return 0, newUnreachableError(c.route.target, errUnresponsive)
	case c.queuedBytes.Load() >= maxQueuedRequestBytes:
		return 0, status.Errorf(status.Unavailable, "the send queue for node %s exceeds %d bytes", c.route.target, maxQueuedRequestBytes)
	}
	c.lastID++
	c.pending[c.lastID] = call
	if call.stream != nil {
		call.stream.connection, call.stream.id = c, c.lastID
	}
	c.enqueueLocked(frame{kind: frameRequest, id: c.lastID, payload: request.Bytes, buffer: request})
	c.expectTrafficLocked()
	return c.lastID, nil
}

// call sends request and returns the encoded response.
func (t *Transport) call(ctx context.Context, target Target, name string, request *bufferpool.Buffer) (*bufferpool.Buffer, error) {
	class := classCalls
	if len(request.Bytes) >= bulkRequestBytes {
		class = classBulk
	}
	call := &pendingCall{name: name, done: make(chan struct{})}
	c, id, err := t.startCall(ctx, route{target: target, class: class}, call, request)
	if err != nil {
		return nil, err
	}
	select {
	case <-call.done:
		return call.response, call.err
	case <-ctx.Done():
		c.cancelCall(id)
		return nil, newContextError(target, name, ctx.Err())
	}
}

func (c *connection) cancelCall(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelCallLocked(id)
}

func (c *connection) cancelCallLocked(id uint64) {
	if _, ok := c.pending[id]; !ok {
		return
	}
	c.recordCall(id, c.pending[id], true)
	delete(c.pending, id)
	if c.monitor.isEstablished {
		c.enqueueLocked(frame{kind: frameCancel, id: id})
		return
	}
	// Nothing is written before the handshake ends, so the request is still queued.
	index := slices.IndexFunc(c.queue, func(f frame) bool { return f.id == id })
	c.queuedBytes.Add(-int64(len(c.queue[index].payload) + frameOverheadBytes))
	c.queue = slices.Delete(c.queue, index, index+1)
}

// receiveFromCallee handles a frame on an outgoing connection.
func (c *connection) receiveFromCallee(reader io.Reader, header frameHeader) error {
	if header.kind < frameData {
		return fmt.Errorf("%w: frame of kind %d from a callee", errProtocol, header.kind)
	}
	payload, err := readPayload(reader, header)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	call := c.pending[header.id]
	if header.kind != frameData {
		c.recordCall(header.id, call, header.kind != frameResponse)
		delete(c.pending, header.id)
		c.monitor.isExpecting = false
		c.stopProbingIfIdleLocked()
	}
	c.mutex.Unlock()

	switch {
	case call == nil: // The caller has canceled it.
		payload.Release()
	case header.kind == frameResponse:
		call.finish(payload, nil)
	case header.kind == frameError:
		call.finish(nil, decodeError(payload.Bytes))
		payload.Release()
	case header.kind == frameUnknownMethod:
		call.finish(nil, newUnknownMethodError(c.route.target, call.name))
	case header.kind == frameOtherCluster:
		call.finish(nil, newOtherClusterError(c.route.target, c.transport.getClusterID(), payload.Bytes))
		payload.Release()
	case call.stream == nil:
		return fmt.Errorf("%w: data frame for call %s", errProtocol, call.name)
	default:
		return call.stream.push(payload)
	}
	return nil
}
