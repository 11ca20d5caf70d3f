package reader

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stallTimeout ends a connection whose peer has accepted no byte for this long.
const stallTimeout = 5 * time.Minute

// readSendQueueBytes returns the bytes that are unsent or unacknowledged.
func readSendQueueBytes(descriptor int) (int, error) {
	queuedBytes, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
	if err != nil || queuedBytes == 0 {
		return 0, err
	}
	// After a reset or a timeout the queue is gone, but SIOCOUTQ keeps its value.
	if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.State == unix.BPF_TCP_CLOSE {
		return 0, nil
	}
	return queuedBytes, nil
}

// limitStallTime frees the resources of an abandoned response. No erasure depends on it.
func limitStallTime(socket net.Conn) {
	if tcp, ok := socket.(syscall.Conn); ok {
		_ = controlSocket(tcp, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
		})
	}
}
