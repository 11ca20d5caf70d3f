// Package socketpoll lets one goroutine read many busy sockets at intervals. Their packets then wake no
// thread, and no read finds an empty socket; journal/phone-requests.md has the measurements.
//
// A Socket is either attached to the poller of the Go runtime or detached in a Poller. Each operation
// that would block or that changes a deadline attaches it again, so all waiting stays with package net.
package socketpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// ErrWouldBlock is the result of Read in a Poller when no byte has arrived. A tls.Conn stays usable after it.
var ErrWouldBlock error = syscall.EAGAIN

var errWriteInVisit = errors.New("the peer reads no data, and a poller cannot wait for it")

// Socket is a TCP connection that can move to a Poller.
type Socket struct {
	// Nothing that runs under mutex waits for the network.
	mutex sync.Mutex
	// attached is closed while the socket is detached.
	attached *net.TCPConn
	// poller is nil unless the socket is detached. Then descriptor is open.
	poller     *Poller
	descriptor int
	// onAttach is closed when poller becomes nil.
	onAttach chan struct{}
	// isMember is set during Poller.Serve, and isVisited during its callback.
	isMember, isVisited bool
	// isReadable is set from an event until a read has emptied the socket.
	isReadable bool
}

// NewSocket takes over connection.
func NewSocket(connection *net.TCPConn) *Socket { return &Socket{attached: connection} }

// FindSocket returns the Socket beneath wrappers that have the method NetConn or Unwrap, or nil.
func FindSocket(connection net.Conn) *Socket {
	for {
		switch typed := connection.(type) {
		case interface{ getSocket() *Socket }:
			return typed.getSocket()
		case interface{ NetConn() net.Conn }:
			connection = typed.NetConn()
		case interface{ Unwrap() net.Conn }:
			connection = typed.Unwrap()
		default:
			return nil
		}
	}
}

func (s *Socket) getSocket() *Socket { return s }

// detach moves s to poller, whose events for it carry key.
func (s *Socket) detach(poller *Poller, key int32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor, err := poller.events.addDuplicate(s.attached, key)
	if err != nil {
		return err
	}
	_ = s.attached.Close() // The duplicate keeps the connection open.
	s.poller, s.descriptor, s.onAttach, s.isMember, s.isReadable = poller, descriptor, make(chan struct{}), true, false
	return nil
}

func (s *Socket) attach() *net.TCPConn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attachLocked()
}

// attachLocked returns a closed connection if the process has no free descriptor.
func (s *Socket) attachLocked() *net.TCPConn {
	if s.poller != nil {
		s.poller.events.remove(s.descriptor)
		file := os.NewFile(uintptr(s.descriptor), "socket")
		if connection, err := net.FileConn(file); err == nil {
			s.attached = connection.(*net.TCPConn)
		}
		_ = file.Close() // FileConn has made a duplicate.
		s.poller = nil
		close(s.onAttach)
	}
	return s.attached
}

// Read does not block during Poller.Serve.
func (s *Socket) Read(destination []byte) (int, error) {
	s.mutex.Lock()
	if connection := s.attached; !s.isMember {
		s.mutex.Unlock()
		return connection.Read(destination)
	}
	defer s.mutex.Unlock()
	if s.poller == nil || !s.isReadable || len(destination) == 0 {
		return 0, ErrWouldBlock
	}
	count, err := receiveBytes(s.descriptor, destination)
	if s.isReadable = count == len(destination); count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write fails instead of blocking during a callback of Poller.Serve, in which a read of TLS can write.
func (s *Socket) Write(data []byte) (int, error) {
	sentCount := 0
	s.mutex.Lock()
	if s.poller != nil {
		// After an error, the second attempt fails too.
		if sentCount, _ = sendBytes(s.descriptor, data); sentCount == len(data) {
			s.mutex.Unlock()
			return sentCount, nil
		}
	}
	connection, isVisited := s.attachLocked(), s.isVisited
	s.mutex.Unlock()
	if isVisited {
		return sentCount, errWriteInVisit
	}
	count, err := connection.Write(data[sentCount:])
	return sentCount + count, err
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	// Without the mutex, detach could duplicate the descriptor before it is closed.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attachLocked().Close()
}

// CloseWrite is that of net.TCPConn.
func (s *Socket) CloseWrite() error { return s.attach().CloseWrite() }

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.attach().LocalAddr() }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.attach().RemoteAddr() }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error { return s.attach().SetDeadline(deadline) }

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	return s.attach().SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	return s.attach().SetWriteDeadline(deadline)
}

// SetLinger is that of net.TCPConn.
func (s *Socket) SetLinger(seconds int) error { return s.attach().SetLinger(seconds) }

// SyscallConn implements syscall.Conn.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.attach().SyscallConn() }
