package platform

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxRawBytes bounds one system call, which the runtime cannot preempt.
const maxRawBytes = 256 << 10

// rawSocket reads and writes a non-blocking socket without telling the scheduler.
type rawSocket struct {
	socket      *net.TCPConn
	raw         syscall.RawConn
	read, write rawOperation
}

type rawOperation struct {
	mutex  sync.Mutex
	trap   uintptr
	buffer []byte
	count  int
	errno  syscall.Errno
	// attempt is the method tryCall, bound once.
	attempt func(descriptor uintptr) bool
}

// NewRawStream returns the Read and Write of connection.
func NewRawStream(connection net.Conn) io.ReadWriter {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return connection
	}
	s := &rawSocket{socket: socket, raw: raw}
	s.read.trap, s.read.attempt, s.write.trap, s.write.attempt = syscall.SYS_READ, s.read.tryCall, syscall.SYS_WRITE, s.write.tryCall
	return s
}

func (o *rawOperation) tryCall(descriptor uintptr) (isDone bool) {
	for {
		remaining := o.buffer[o.count:]
		count, _, errno := syscall.RawSyscall(o.trap, descriptor, uintptr(unsafe.Pointer(&remaining[0])), uintptr(min(len(remaining), maxRawBytes)))
		switch errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		case 0:
			if o.count += int(count); o.trap == syscall.SYS_READ || o.count == len(o.buffer) {
				return true
			}
		default:
			o.errno = errno
			return true
		}
	}
}

func (s *rawSocket) runOperation(o *rawOperation, name string, buffer []byte, wait func(func(uintptr) bool) error) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.buffer, o.count, o.errno = buffer, 0, 0
	err := wait(o.attempt)
	if o.buffer = nil; o.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Source: s.socket.LocalAddr(), Addr: s.socket.RemoteAddr(), Err: os.NewSyscallError(name, o.errno)}
	}
	return o.count, err
}

func (s *rawSocket) Read(destination []byte) (int, error) {
	count, err := s.runOperation(&s.read, "read", destination, s.raw.Read)
	if count == 0 && err == nil && len(destination) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (int, error) {
	return s.runOperation(&s.write, "write", data, s.raw.Write)
}
