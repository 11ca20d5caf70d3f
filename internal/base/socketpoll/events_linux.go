package socketpoll

import (
	"errors"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventQueue is an edge-triggered epoll instance. None of the system calls in this
// file blocks, so the frequent ones bypass the scheduler.
type eventQueue struct {
	descriptor int
	events     [maxEventCount]unix.EpollEvent
}

func newEventQueue() (*eventQueue, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &eventQueue{descriptor: descriptor}, nil
}

func (q *eventQueue) close() { _ = unix.Close(q.descriptor) }

// addDuplicate adds and returns a new descriptor of connection.
func (q *eventQueue) addDuplicate(connection *net.TCPConn, key int32) (duplicate int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	if controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return 0, errors.Join(controlErr, err)
	}
	if err := unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_ADD, duplicate, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: key}); err != nil {
		return 0, errors.Join(err, unix.Close(duplicate))
	}
	return duplicate, nil
}

// remove cannot fail for a descriptor of addDuplicate.
func (q *eventQueue) remove(descriptor int) {
	_ = unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// forEachEvent visits up to maxEventCount pending events, and returns their number.
func (q *eventQueue) forEachEvent(visit func(key int32, isInputClosed bool)) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.descriptor), uintptr(unsafe.Pointer(&q.events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	for _, event := range q.events[:count] {
		visit(event.Fd, event.Events&^unix.EPOLLIN != 0)
	}
	return int(count)
}

func receiveBytes(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, data, unix.MSG_DONTWAIT)
}

func sendBytes(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func transferBytes(trap uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
