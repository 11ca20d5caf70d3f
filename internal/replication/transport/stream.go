package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/platform"
)

// streamWindowBytes bounds the data of a stream that is sent but not yet read.
const streamWindowBytes = 1 << 20

// servedCall is the serving side of a call or a stream. It is the io.Writer of
// a stream handler.
type servedCall struct {
	connection *connection
	id         uint64
	ctx        context.Context
	cancel     context.CancelFunc

	usedWindow atomic.Int64
	credited   platform.Notifier
}

func (s *servedCall) addCredit(credit int64) {
	s.usedWindow.Add(-credit)
	s.credited.Notify()
}

func (s *servedCall) Write(data []byte) (int, error) {
	for written := 0; written < len(data); {
		length := min(len(data)-written, maxChunkBytes)
		cost := int64(length + frameOverheadBytes)
		hasRoom := func() bool { return s.usedWindow.Load()+cost <= streamWindowBytes }
		if !hasRoom() {
			_ = s.credited.WaitUntil(s.ctx, hasRoom) // Its error is that of s.ctx.
		}
		if err := s.ctx.Err(); err != nil {
			return written, fmt.Errorf("write to stream: %w", err)
		}
		s.usedWindow.Add(cost)
		chunk := bufferpool.Get(length)
		written += copy(chunk.Bytes, data[written:])
		s.connection.enqueue(frame{kind: frameData, id: s.id, payload: chunk.Bytes, buffer: chunk})
	}
	return len(data), nil
}

// streamReader is the calling side of a stream. Close may run during Read.
type streamReader struct {
	connection *connection
	id         uint64
	// stopWatching ends the watch on the context of the caller.
	stopWatching func() bool
	readable     chan struct{}

	mutex  sync.Mutex
	chunks []*bufferpool.Buffer
	// offset is the number of bytes of chunks[0] that Read has returned.
	offset int
	// usedWindow counts received bytes, of which credit are read, until they are
	// returned to the sender.
	usedWindow, credit int
	// err is what Read returns after the chunks.
	err error
}

func (r *streamReader) push(chunk *bufferpool.Buffer) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.usedWindow += len(chunk.Bytes) + frameOverheadBytes; r.usedWindow > streamWindowBytes {
		return fmt.Errorf("%w: stream exceeds its window of %d bytes", errProtocol, streamWindowBytes)
	}
	if r.err == nil {
		r.chunks = append(r.chunks, chunk)
		r.wakeReader()
	}
	return nil
}

// finish ends the stream after the received data. A nil err is success.
func (r *streamReader) finish(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		err = io.EOF
	}
	if r.err == nil {
		r.err = err
	}
	r.wakeReader()
}

// abort cancels the handler, discards unread data and makes Read return err.
func (r *streamReader) abort(err error) {
	r.connection.cancelCall(r.id)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.chunks, r.err = nil, err
	r.wakeReader()
}

func (r *streamReader) wakeReader() {
	select {
	case r.readable <- struct{}{}:
	default:
	}
}

func (r *streamReader) Read(destination []byte) (int, error) {
	for len(destination) > 0 {
		count, credit, err := r.takeData(destination)
		if credit > 0 {
			r.connection.enqueue(frame{kind: frameCredit, id: r.id, payload: binary.LittleEndian.AppendUint32(nil, uint32(credit))})
		}
		if count > 0 || err != nil {
			return count, err
		}
		<-r.readable
	}
	return 0, nil
}

// takeData copies received data and returns the credit to send, if any is due.
func (r *streamReader) takeData(destination []byte) (count, credit int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.chunks) > 0 && count < len(destination) {
		chunk := r.chunks[0]
		copied := copy(destination[count:], chunk.Bytes[r.offset:])
		count += copied
		if r.offset += copied; r.offset == len(chunk.Bytes) {
			r.credit += len(chunk.Bytes) + frameOverheadBytes
			r.chunks[0], r.chunks, r.offset = nil, r.chunks[1:], 0
			chunk.Release()
		}
	}
	if r.credit >= streamWindowBytes/4 && r.err == nil {
		credit, r.credit = r.credit, 0
		r.usedWindow -= credit
	}
	if count == 0 {
		err = r.err
	}
	return count, credit, err
}

func (r *streamReader) Close() error {
	r.stopWatching()
	r.abort(io.ErrClosedPipe)
	return nil
}

// localStreamReader is the calling side of a stream from this node.
type localStreamReader struct {
	*io.PipeReader
	cancel context.CancelFunc
}

func (r localStreamReader) Close() error {
	r.cancel()
	return r.PipeReader.Close()
}
