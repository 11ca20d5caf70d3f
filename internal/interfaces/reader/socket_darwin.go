package reader

import (
	"net"

	"golang.org/x/sys/unix"
)

// readSendQueueBytes returns the bytes that are unsent or unacknowledged.
func readSendQueueBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

// limitStallTime does nothing: macOS has no timeout for a closed receive window.
func limitStallTime(net.Conn) {}
