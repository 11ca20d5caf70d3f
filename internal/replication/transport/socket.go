package transport

import (
	"io"
	"net"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/bufferpool"
)

// socketBufferBytes is the unit of reads and writes on a busy connection.
const socketBufferBytes = 256 << 10

// bufferedSocket lies beneath TLS, which reads and writes one record of at most
// 16 KiB at a time, and merges those into large system calls. An idle socket
// holds no buffer.
type bufferedSocket struct {
	net.Conn
	// socketIO replaces the Read and Write of Conn.
	socketIO  io.ReadWriter
	transport *Transport
	// hasReceived is set by each successful read.
	hasReceived *atomic.Bool

	// hasBacklog is set when the last read filled its buffer, so that the next
	// one probably does not block.
	hasBacklog bool
	input      *bufferpool.Buffer
	unread     []byte

	// output is not nil between beginBatch and endBatch. Only the write loop
	// calls those, but TLS may write an alert from the read loop, so access is
	// serialized by taking the pointer.
	output atomic.Pointer[bufferpool.Buffer]
}

func (s *bufferedSocket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if !s.hasBacklog {
			return s.readSocket(destination)
		}
		s.input = bufferpool.Get(socketBufferBytes)
		count, err := s.readSocket(s.input.Bytes)
		if count == 0 {
			return 0, err
		}
		s.unread = s.input.Bytes[:count]
	}
	count := copy(destination, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.input.Release()
		s.input, s.unread = nil, nil
	}
	return count, nil
}

func (s *bufferedSocket) readSocket(destination []byte) (int, error) {
	count, err := s.socketIO.Read(destination)
	s.hasBacklog = count == len(destination)
	if count > 0 {
		s.hasReceived.Store(true)
		s.transport.receivedBytes.Add(float64(count))
	}
	return count, err
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	output := s.output.Swap(nil)
	if output == nil {
		return len(data), s.writeSocket(data)
	}
	var err error
	if len(output.Bytes)+len(data) > cap(output.Bytes) {
		err = s.writeSocket(output.Bytes)
		output.Bytes = output.Bytes[:0]
	}
	output.Bytes = append(output.Bytes, data...)
	s.output.Store(output)
	return len(data), err
}

// beginBatch defers writes until endBatch, or until the buffer is full.
func (s *bufferedSocket) beginBatch() { s.output.Store(bufferpool.GetEmpty(socketBufferBytes)) }

func (s *bufferedSocket) endBatch() error {
	output := s.output.Swap(nil)
	if output == nil {
		return net.ErrClosed // The read loop is sending a fatal alert.
	}
	defer output.Release()
	return s.writeSocket(output.Bytes)
}

func (s *bufferedSocket) writeSocket(data []byte) error {
	count, err := s.socketIO.Write(data)
	s.transport.writeCount.Inc()
	s.transport.sentBytes.Add(float64(count))
	return err
}
