package platform

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// SetSendTimeout makes the kernel end socket once its peer has taken none of the pending bytes for timeout.
// A peer that reads slowly is not affected.
func SetSendTimeout(socket *net.TCPConn, timeout time.Duration) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}
