//go:build !linux

package platform

import (
	"io"
	"net"
)

// NewSocketIO returns socket.
func NewSocketIO(socket net.Conn) io.ReadWriter { return socket }
