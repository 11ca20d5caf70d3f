package transport

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/version"
)

// Method is a typed call. Its types are encoded by AppendEncoded.
type Method[Request, Response any] struct {
	name string
	gate version.Gate
}

// NewMethod returns the method with name, which must be unique.
func NewMethod[Request, Response any](name string) Method[Request, Response] {
	return Method[Request, Response]{name: name}
}

// WithGate returns m as a method whose calls fail with the error of gate.Check until gate is open.
func (m Method[Request, Response]) WithGate(gate version.Gate) Method[Request, Response] {
	m.gate = gate
	return m
}

// Gate returns the gate of m, or the zero Gate.
func (m Method[Request, Response]) Gate() version.Gate { return m.gate }

// Name returns the name of m.
func (m Method[Request, Response]) Name() string { return m.name }

// Handle makes t serve m with handle, replacing any earlier handler. The context
// ends when the caller cancels, times out or becomes unreachable. In a local
// call, handle shares the request and the response with the caller.
func (m Method[Request, Response]) Handle(t *Transport, handle func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error)) {
	if inner := handle; t.env.ObserveStep != nil {
		handle = func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error) {
			t.env.BeginStep(m.name)
			defer t.env.EndStep(m.name)
			return inner(ctx, from, request)
		}
	}
	responseSize := new(sizeHint)
	serve := func(ctx context.Context, from cluster.NodeID, payload *bufferpool.Buffer, body []byte, _ io.Writer) (*bufferpool.Buffer, error) {
		request, err := decodeRequestBody[Request](m.name, body)
		if err != nil {
			return nil, err
		}
		defer releaseRequest(request, payload)
		response, err := handle(ctx, from, request)
		if err != nil {
			return nil, err
		}
		encoded := responseSize.getBuffer()
		return encoded, appendPayload(encoded, responseSize, m.name, response, t.ClusterVersion())
	}
	t.handlers.Store(m.name, &handler{local: handle, name: m.name, serve: serve})
}

// Call runs the handler of m on target. A handler's error arrives as a
// *status.Error; see also IsUnreachable. Call does not use request after it
// returns. A call to the local node runs the handler on the calling goroutine.
func (m Method[Request, Response]) Call(ctx context.Context, t *Transport, target Target, request *Request) (*Response, error) {
	if err := m.gate.Check(t.ClusterVersion()); err != nil {
		return nil, err
	}
	if t.isLocal(target) {
		return m.callLocally(ctx, t, target, request)
	}
	encoded, err := encodeRequest(ctx, t, m.name, request)
	if err != nil {
		return nil, err
	}
	t.callCounts.WithLabelValues(m.name).Inc()
	payload, err := t.call(ctx, target, m.name, encoded)
	if err != nil {
		return nil, err
	}
	response, err := Decode[Response](payload.Bytes)
	if err != nil {
		return nil, fmt.Errorf("decode the response of %s from node %s: %w", m.name, target, err)
	}
	if !canAliasInput(response) {
		payload.Release()
	}
	return response, nil
}

func (m Method[Request, Response]) callLocally(ctx context.Context, t *Transport, target Target, request *Request) (*Response, error) {
	handle, err := findLocalHandler[func(context.Context, cluster.NodeID, *Request) (*Response, error)](ctx, t, target, m.name)
	if err != nil {
		return nil, err
	}
	if request == nil {
		request = new(Request)
	}
	response, err := handle(ctx, t.config.LocalID, request)
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, newContextError(target, m.name, ctx.Err())
	case err != nil:
		return nil, status.FromError(err)
	case response == nil:
		return new(Response), nil
	}
	return response, nil
}

// StreamMethod is a typed request that is answered by a byte stream.
type StreamMethod[Request any] struct {
	name string
	gate version.Gate
}

// NewStreamMethod returns the stream method with name, which must be unique.
func NewStreamMethod[Request any](name string) StreamMethod[Request] {
	return StreamMethod[Request]{name: name}
}

// WithGate is Method.WithGate for a stream.
func (m StreamMethod[Request]) WithGate(gate version.Gate) StreamMethod[Request] {
	m.gate = gate
	return m
}

// Handle makes t serve m with handle, replacing any earlier handler. Each write
// to w is sent at once, and blocks while the reader is a window behind. w is not
// safe for concurrent use.
func (m StreamMethod[Request]) Handle(t *Transport, handle func(ctx context.Context, from cluster.NodeID, request *Request, w io.Writer) error) {
	if inner := handle; t.env.ObserveStep != nil {
		handle = func(ctx context.Context, from cluster.NodeID, request *Request, w io.Writer) error {
			t.env.BeginStep(m.name)
			defer t.env.EndStep(m.name)
			return inner(ctx, from, request, w)
		}
	}
	serve := func(ctx context.Context, from cluster.NodeID, payload *bufferpool.Buffer, body []byte, stream io.Writer) (*bufferpool.Buffer, error) {
		request, err := decodeRequestBody[Request](m.name, body)
		if err != nil {
			return nil, err
		}
		defer releaseRequest(request, payload)
		return nil, handle(ctx, from, request, stream)
	}
	t.handlers.Store(m.name, &handler{local: handle, name: m.name, serve: serve})
}

// Open starts the handler of m on target without waiting for it. Read returns
// what the handler wrote, then its error, or io.EOF if it succeeded. The stream
// is canceled by Close, which the caller must call, or when ctx ends. A local
// handler shares request with the caller.
func (m StreamMethod[Request]) Open(ctx context.Context, t *Transport, target Target, request *Request) (io.ReadCloser, error) {
	if err := m.gate.Check(t.ClusterVersion()); err != nil {
		return nil, err
	}
	if t.isLocal(target) {
		return m.openLocally(ctx, t, target, request)
	}
	encoded, err := encodeRequest(ctx, t, m.name, request)
	if err != nil {
		return nil, err
	}
	t.callCounts.WithLabelValues(m.name).Inc()
	reader := &streamReader{readable: make(chan struct{}, 1)}
	if _, _, err := t.startCall(ctx, route{target: target, class: classBulk}, &pendingCall{name: m.name, stream: reader}, encoded); err != nil {
		return nil, err
	}
	reader.stopWatching = context.AfterFunc(ctx, func() { reader.abort(newContextError(target, m.name, ctx.Err())) })
	return reader, nil
}

func (m StreamMethod[Request]) openLocally(ctx context.Context, t *Transport, target Target, request *Request) (io.ReadCloser, error) {
	handle, err := findLocalHandler[func(context.Context, cluster.NodeID, *Request, io.Writer) error](ctx, t, target, m.name)
	if err != nil {
		return nil, err
	}
	if request == nil {
		request = new(Request)
	}
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	isStarted := t.startGoroutine(func() {
		defer cancel()
		defer context.AfterFunc(t.ctx, cancel)()
		defer context.AfterFunc(ctx, func() { writer.CloseWithError(newContextError(target, m.name, ctx.Err())) })()
		if err := handle(ctx, t.config.LocalID, request, writer); err != nil {
			writer.CloseWithError(status.FromError(err))
		}
		_ = writer.Close() // It keeps an earlier error.
	})
	if !isStarted {
		cancel()
		return nil, newUnreachableError(target, errClosed)
	}
	return localStreamReader{PipeReader: reader, cancel: cancel}, nil
}

func findLocalHandler[Function any](ctx context.Context, t *Transport, target Target, name string) (function Function, err error) {
	if err := ctx.Err(); err != nil {
		return function, newContextError(target, name, err)
	}
	if t.ctx.Err() != nil {
		return function, newUnreachableError(target, errClosed)
	}
	registered := t.findHandler(name)
	if registered == nil {
		return function, newUnknownMethodError(target, name)
	}
	return registered.local.(Function), nil
}

func decodeRequestBody[Request any](name string, body []byte) (*Request, error) {
	request, err := Decode[Request](body)
	if err == nil {
		return request, nil
	}
	// The decoder's own code survives; any other failure, such as a version
	// mismatch, is not the fault of the end user and is Unavailable.
	return nil, fmt.Errorf("decode the request of %s: %w", name, err)
}

func releaseRequest(request any, payload *bufferpool.Buffer) {
	releaser, isReleaser := request.(Releaser)
	if isReleaser {
		releaser.Release()
	}
	if isReleaser || !canAliasInput(request) {
		payload.Release()
	}
}

// sizeHint predicts the buffer that encoding a value needs from recent values.
type sizeHint struct {
	capacity atomic.Int64
}

func (t *Transport) getSizeHint(name string) *sizeHint {
	hint, ok := t.requestSizes.Load(name)
	if !ok {
		hint, _ = t.requestSizes.LoadOrStore(name, new(sizeHint))
	}
	return hint.(*sizeHint)
}

func (h *sizeHint) getBuffer() *bufferpool.Buffer { return bufferpool.GetEmpty(int(h.capacity.Load())) }

// record keeps the capacity that an encoder used, since it may reserve more
// than length, but no more than a multiple of length.
func (h *sizeHint) record(capacity, length int) {
	h.capacity.Store(int64(min(capacity, 8*length, bulkRequestBytes)))
}
