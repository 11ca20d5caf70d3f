package unaryhttp

import (
	"sync/atomic"

	"golang.org/x/net/http2"
)

const (
	// streamBytes is the state of a stream with the stack of its handler.
	streamBytes = 16 << 10
	// headerExpansionFactor gives the memory of a header field from its size in RFC 7541.
	headerExpansionFactor = 3
	// maxExemptStreamBytes is the largest stream that a connection without one can always open.
	maxExemptStreamBytes = 2 * streamBytes
)

// memoryUsage is what the connections of a Server hold for their requests.
type memoryUsage struct{ streamBytes, unreadBytes atomic.Int64 }

func (s *Server) exceedsBudget(usedBytes int64) bool {
	return s.BudgetBytes > 0 && usedBytes > s.BudgetBytes
}

func estimateStreamBytes(frame *http2.MetaHeadersFrame) int64 {
	sizeBytes := int64(streamBytes)
	for _, field := range frame.Fields {
		sizeBytes += headerExpansionFactor * int64(field.Size())
	}
	return sizeBytes
}

// admitsStream reports whether c may open a stream of sizeBytes. The caller holds c.mutex.
func (c *connection) admitsStream(sizeBytes int64) bool {
	return len(c.streams) == 0 && sizeBytes <= maxExemptStreamBytes || !c.server.exceedsBudget(c.server.usage.streamBytes.Load()+sizeBytes)
}

// sendOverloadResponse ends the stream of frame without a handler. REFUSED_STREAM would not do: grpc-go
// repeats such a call at once, and can report the second refusal as a permanent error. The caller holds c.mutex.
func (c *connection) sendOverloadResponse(frame *http2.MetaHeadersFrame) {
	refused := stream{connection: c, id: frame.StreamID, header: c.server.OverloadHeader}
	if refused.sendHeaders(false, true); !frame.StreamEnded() {
		c.resetStream(frame.StreamID, http2.ErrCodeNo)
	}
}

// addUnreadBytes records a change in the capacity of the chunks of c. The caller holds c.mutex.
func (c *connection) addUnreadBytes(byteCount int) {
	c.server.usage.unreadBytes.Add(int64(byteCount))
	if c.unreadBytes += byteCount; c.unreadBytes == 0 && c.isReadPaused {
		c.writable.Broadcast()
	}
}

// mustPauseRead reports whether c must leave further frames in its socket. Its handlers end
// that by reading or returning, so it never waits for another connection. The caller holds c.mutex.
func (c *connection) mustPauseRead() bool {
	return c.output.Len() > maxOutputBytes || c.unreadBytes > 0 && c.server.exceedsBudget(c.server.usage.unreadBytes.Load())
}
