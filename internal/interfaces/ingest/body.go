package ingest

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// A body must arrive within readTimeout plus one second for each
	// minBytesPerSecond received, and never pause for longer than readTimeout.
	// A Collector divides its uplink among 30 concurrent uploads, and each must reach this rate.
	readTimeout       = 30 * time.Second
	minBytesPerSecond = 1 << 10
	// maxInitialBytes bounds what a declared length reserves before any byte has arrived.
	maxInitialBytes = 256 << 10
	// defaultInitialBytes is the first buffer for a body of unknown length.
	defaultInitialBytes = 32 << 10
	// A buffer above largeBufferBytes is charged largeBufferFactor times. Otherwise several
	// would be filled at once, although the budget lets only one of them be parsed.
	largeBufferBytes  = 32 << 20
	largeBufferFactor = 3
	// The unread body of a refused request is discarded within these bounds, so
	// that a sender which is still writing receives the answer and not a reset.
	// discardTimeout applies to each chunk.
	discardTimeout    = 2 * time.Second
	discardChunkBytes = 4 << 20
	maxDiscardBytes   = 4 * MaxBodyBytes
)

var errLimitExceeded = errors.New("the body exceeds its limit")

// bodyBuffer is a growing pooled buffer whose capacity is reserved.
type bodyBuffer struct {
	memory *reservation
	pooled *bufferpool.Buffer
	// reservedBytes is the charge for pooled.
	reservedBytes int
	// admitGrowth, unless nil, can refuse each buffer of the upload.
	admitGrowth func(bufferBytes int, isFirst bool) error
}

func (b *bodyBuffer) getBytes() []byte {
	if b.pooled == nil {
		return nil
	}
	return b.pooled.Bytes
}

// resize gives b at least capacity and keeps its content.
func (b *bodyBuffer) resize(capacity int) error {
	reservedBytes := bufferpool.RoundUp(capacity)
	if reservedBytes > largeBufferBytes {
		reservedBytes *= largeBufferFactor
	}
	if err := b.memory.grow(reservedBytes); err != nil {
		return err
	}
	larger := bufferpool.GetEmpty(capacity)
	larger.Bytes = append(larger.Bytes, b.getBytes()...)
	b.release()
	b.pooled, b.reservedBytes = larger, reservedBytes
	return nil
}

func (b *bodyBuffer) release() {
	b.pooled.Release()
	b.memory.shrink(b.reservedBytes)
	b.pooled, b.reservedBytes = nil, 0
}

// readAll reads source to its end. It starts with a buffer for initialBytes, and
// fails with errLimitExceeded after limitBytes.
func (b *bodyBuffer) readAll(source io.Reader, initialBytes, limitBytes int) error {
	// One spare byte lets the last read see the end of the input, or its excess.
	for capacity := min(initialBytes, limitBytes) + 1; ; capacity = min(4*cap(b.pooled.Bytes), limitBytes+1) {
		if b.admitGrowth != nil {
			if err := b.admitGrowth(bufferpool.RoundUp(capacity), b.pooled == nil); err != nil {
				return err
			}
		}
		if err := b.resize(capacity); err != nil {
			return err
		}
		for data := b.pooled.Bytes; len(data) < cap(data); {
			count, err := source.Read(data[len(data):cap(data)])
			data = data[:len(data)+count]
			b.pooled.Bytes = data
			switch {
			case len(data) > limitBytes:
				return errLimitExceeded
			case err == io.EOF:
				return nil
			case err != nil:
				return err
			}
		}
	}
}

// requestBody reads the body of a request and times out a slow sender.
type requestBody struct {
	// decompressedBytes is set once the body is submitted.
	decompressedBytes int
	request           *http.Request
	controller        *http.ResponseController
	start             time.Time
	readBytes         int
	// err is the first error of the body, io.EOF included.
	err error
}

func newRequestBody(w http.ResponseWriter, r *http.Request, start time.Time) *requestBody {
	return &requestBody{request: r, controller: http.NewResponseController(w), start: start}
}

func (b *requestBody) Read(destination []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	// Without a body, net/http is already watching the connection, and a
	// deadline would cancel the request. It clears the deadline at the end of a body.
	if b.request.Body != http.NoBody {
		deadline := b.start.Add(readTimeout)
		if b.readBytes > 0 {
			credit := time.Duration(b.readBytes/minBytesPerSecond) * time.Second
			deadline = deadline.Add(min(credit, time.Since(b.start)))
		}
		_ = b.controller.SetReadDeadline(deadline) // A test recorder has no deadlines.
	}
	count, b.err = b.request.Body.Read(destination)
	b.readBytes += count
	return count, b.err
}

// hasUnreadBytes is false for a sender that waits for 100 Continue.
func (b *requestBody) hasUnreadBytes() bool {
	return b.err == nil && b.request.Body != http.NoBody && (b.readBytes > 0 || b.request.Header.Get("Expect") == "")
}

// discard consumes what the sender is still writing.
func (b *requestBody) discard() {
	if !b.hasUnreadBytes() {
		return
	}
	for range maxDiscardBytes / discardChunkBytes {
		_ = b.controller.SetReadDeadline(time.Now().Add(discardTimeout))
		if _, err := io.CopyN(io.Discard, b.request.Body, discardChunkBytes); err != nil {
			return // Unless that is the end of the body, the connection closes after the answer.
		}
	}
}

// readBody reads a body of declaredBytes, or -1 if that is unknown, from source into the empty body.
func (s *Service) readBody(body *bodyBuffer, source io.Reader, declaredBytes int64) error {
	initialBytes, limitBytes := defaultInitialBytes, s.config.MaxBodyBytes
	if declaredBytes >= 0 {
		initialBytes, limitBytes = maxInitialBytes, int(declaredBytes)
	}
	switch err := body.readAll(source, initialBytes, limitBytes); {
	case errors.Is(err, errLimitExceeded) && declaredBytes < 0:
		return s.newTooLargeError("the body")
	case errors.Is(err, errLimitExceeded) || (err == nil && int64(len(body.getBytes())) < declaredBytes):
		return status.Errorf(status.InvalidArgument, "the body does not have its declared length of %d bytes", declaredBytes)
	case errors.Is(err, errQueueFull):
		return err
	case err != nil:
		return status.Errorf(status.Unavailable, "read the body: %v", err)
	}
	return nil
}

// decompressBody replaces the content of body with its decoded form.
func (s *Service) decompressBody(body *bodyBuffer, encoding compression) error {
	if encoding == compressionNone || len(body.getBytes()) == 0 {
		return nil
	}
	received := *body
	defer received.release()
	*body = bodyBuffer{memory: body.memory}
	switch err := s.decompressors.decompress(body, received.getBytes(), encoding, s.config.MaxBodyBytes); {
	case errors.Is(err, errLimitExceeded):
		return s.newTooLargeError("the decompressed body")
	case err == nil || status.Is(err, status.Unavailable):
		return err
	default:
		return status.Errorf(status.InvalidArgument, "the body is not valid %s data: %v", encoding, err)
	}
}
