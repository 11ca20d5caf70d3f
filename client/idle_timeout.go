package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// defaultIdleTimeout exceeds every timeout of a node's handlers.
const defaultIdleTimeout = 2 * time.Minute

var errIdleTimeout = fmt.Errorf("the node has transferred no data within the idle timeout: %w", context.DeadlineExceeded)

// idleTimer cancels a request that has waited for its node for timeout.
type idleTimer struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

// endWait stops the timer. It returns err, or errIdleTimeout if that has caused err.
func (t *idleTimer) endWait(err error) error {
	t.timer.Stop()
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(t.ctx), errIdleTimeout) {
		return errIdleTimeout
	}
	return err
}

// sendWithIdleTimeout is httpClient.Do, except that it and each read of the response fail after timeout without progress.
func sendWithIdleTimeout(httpClient *http.Client, request *http.Request, timeout time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := &idleTimer{ctx: ctx, cancel: cancel, timeout: timeout, timer: time.AfterFunc(timeout, func() { cancel(errIdleTimeout) })}
	if request = request.WithContext(ctx); request.Body != nil && request.Body != http.NoBody {
		request.Body = timedRequestBody{request.Body, timer}
	}
	response, err := httpClient.Do(request)
	if err = timer.endWait(err); err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = timedResponseBody{response.Body, timer}
	return response, nil
}

type timedRequestBody struct {
	io.ReadCloser
	*idleTimer
}

// Read suspends the timer: a slow source is no fault of the node.
func (b timedRequestBody) Read(destination []byte) (int, error) {
	if b.timer.Stop() {
		defer b.timer.Reset(b.timeout)
	}
	return b.ReadCloser.Read(destination)
}

// ResponseReadError is the failure of a connection within the body of a response.
type ResponseReadError struct{ Err error }

func (e *ResponseReadError) Error() string { return e.Err.Error() }

func (e *ResponseReadError) Unwrap() error { return e.Err }

type timedResponseBody struct {
	io.ReadCloser
	*idleTimer
}

func (b timedResponseBody) Read(destination []byte) (int, error) {
	b.timer.Reset(b.timeout)
	byteCount, err := b.ReadCloser.Read(destination)
	if err = b.endWait(err); err != nil && !errors.Is(err, io.EOF) {
		err = &ResponseReadError{Err: err}
	}
	return byteCount, err
}

func (b timedResponseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
