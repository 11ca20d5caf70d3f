package platform

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewSocketIO returns the Read and Write of socket without their notice to the scheduler, which a system call that
// cannot block does not need. On an idle process each notice wakes the monitor thread of the runtime for several rounds.
// Wrappers of a socket that expose SyscallConn are bypassed. journal/decisions/packets-of-a-node.md has the measurements.
func NewSocketIO(socket net.Conn) io.ReadWriter {
	if system, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := system.SyscallConn(); err == nil {
			return rawSocket{raw}
		}
	}
	return socket
}

type rawSocket struct{ raw syscall.RawConn }

func transferBytes(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (s rawSocket) Read(destination []byte) (int, error) {
	var count int
	var errno syscall.Errno
	err := s.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(unix.SYS_READ, descriptor, destination)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0 && len(destination) > 0:
		return 0, io.EOF
	}
	return count, nil
}

func (s rawSocket) Write(data []byte) (int, error) {
	var writtenBytes int
	var errno syscall.Errno
	err := s.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; writtenBytes < len(data) && errno == 0; {
			var count int
			count, errno = transferBytes(unix.SYS_WRITE, descriptor, data[writtenBytes:])
			writtenBytes += count
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenBytes, err
}
