package platform

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSocketCallBytes bounds one system call, during which the goroutine cannot be preempted.
const maxSocketCallBytes = 512 << 10

// NewSocketStream returns the Read and Write of socket. For a socket of the kernel they do not
// announce their system calls, which never block, to the scheduler: in an idle process each
// announcement wakes the monitor thread. One Read and one Write may run at a time.
func NewSocketStream(socket net.Conn) io.ReadWriter {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return socket
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return socket
	}
	s := &socketStream{raw: raw}
	s.readOnce, s.writeOnce = s.input.receive, s.output.send
	return s
}

type socketStream struct {
	raw           syscall.RawConn
	input, output socketTransfer
	// These method values are kept, so that a call allocates nothing.
	readOnce, writeOnce func(descriptor uintptr) (isFinished bool)
}

// socketTransfer holds the argument and the results of a Read or a Write.
type socketTransfer struct {
	data      []byte
	byteCount int
	err       error
}

func (t *socketTransfer) callKernel(trap, descriptor, flags uintptr) (byteCount int, errno syscall.Errno) {
	for remaining := t.data[t.byteCount:]; ; {
		result, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(remaining))), uintptr(min(len(remaining), maxSocketCallBytes)), flags|unix.MSG_DONTWAIT, 0, 0)
		if errno != unix.EINTR {
			return int(result), errno
		}
	}
}

func (t *socketTransfer) receive(descriptor uintptr) (isFinished bool) {
	switch byteCount, errno := t.callKernel(unix.SYS_RECVFROM, descriptor, 0); {
	case errno == unix.EAGAIN:
		return false
	case errno != 0:
		t.err = os.NewSyscallError("read", errno)
	case byteCount == 0:
		t.err = io.EOF
	default:
		t.byteCount = byteCount
	}
	return true
}

func (t *socketTransfer) send(descriptor uintptr) (isFinished bool) {
	for t.byteCount < len(t.data) && t.err == nil {
		switch byteCount, errno := t.callKernel(unix.SYS_SENDTO, descriptor, unix.MSG_NOSIGNAL); errno {
		case 0:
			t.byteCount += byteCount
		case unix.EAGAIN:
			return false
		default:
			t.err = os.NewSyscallError("write", errno)
		}
	}
	return true
}

// takeResult resets t. waitErr is that of a deadline or of a closed socket.
func (t *socketTransfer) takeResult(waitErr error) (byteCount int, err error) {
	if byteCount, err, *t = t.byteCount, t.err, (socketTransfer{}); waitErr != nil {
		err = waitErr
	}
	return byteCount, err
}

func (s *socketStream) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	s.input.data = destination
	return s.input.takeResult(s.raw.Read(s.readOnce))
}

func (s *socketStream) Write(data []byte) (int, error) {
	s.output.data = data
	return s.output.takeResult(s.raw.Write(s.writeOnce))
}
