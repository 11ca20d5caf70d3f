package node

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/platform"
)

// polledSocket is a prototype without deadlines. One loop polls all sockets at a fixed interval,
// so no packet wakes a thread, and no read finds an empty socket.
type polledSocket struct {
	net.Conn
	descriptor int
	isDrained  bool
	isClosed   atomic.Bool
	readable   chan struct{}
}

var (
	pollInterval  = time.Duration(platform.X("LOOP")) * time.Millisecond
	polledSockets [1 << 16]atomic.Pointer[polledSocket]
	startPoller   = sync.OnceValue(func() int {
		poller, _ := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		go func() {
			for events := make([]unix.EpollEvent, 4096); ; time.Sleep(pollInterval) {
				count, _ := unix.EpollWait(poller, events, 0)
				for _, event := range events[:max(count, 0)] {
					polledSockets[event.Fd].Load().notifyReader()
				}
			}
		}()
		return poller
	})
)

func newPolledSocket(socket *limitedSocket) net.Conn {
	s := &polledSocket{Conn: socket, readable: make(chan struct{}, 1)}
	raw, _ := socket.SyscallConn()
	_ = raw.Control(func(descriptor uintptr) { s.descriptor, _ = unix.Dup(int(descriptor)) })
	_ = socket.Close()
	polledSockets[s.descriptor].Store(s)
	_ = unix.EpollCtl(startPoller(), unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(s.descriptor)})
	return s
}

func (s *polledSocket) notifyReader() {
	select {
	case s.readable <- struct{}{}:
	default:
	}
}

func (s *polledSocket) transfer(call uintptr, data []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return int(count), errno
}

func (s *polledSocket) Read(data []byte) (int, error) {
	for {
		if s.isDrained && !s.isClosed.Load() {
			<-s.readable
		}
		if s.isClosed.Load() {
			return 0, net.ErrClosed
		}
		count, errno := s.transfer(unix.SYS_RECVFROM, data)
		switch s.isDrained = count < len(data); {
		case errno == unix.EAGAIN:
		case errno != 0:
			return 0, errno
		case count == 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
}

func (s *polledSocket) Write(data []byte) (int, error) {
	count, errno := s.transfer(unix.SYS_SENDTO, data)
	if errno != 0 || count < len(data) {
		return 0, io.ErrShortWrite
	}
	return count, nil
}

func (s *polledSocket) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	defer s.notifyReader()
	return unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
}

func (*polledSocket) SetReadDeadline(time.Time) error { return nil }

// Detach moves s from the poller of the runtime to the loop.
func (s *limitedSocket) Detach() net.Conn {
	if pollInterval == 0 {
		return s
	}
	return newPolledSocket(s)
}
